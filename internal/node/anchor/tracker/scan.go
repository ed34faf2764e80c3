package tracker

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// MaxAnnouncedScripts is the number of latest announcements kept for each validator. Miners
	// may include any version of a replaced anchor.
	MaxAnnouncedScripts = 8
	// maxUnannouncedVerifications bounds the pairings for one block, for each of two classes of
	// unannounced scripts: those that would raise the anchored height, and the others.
	maxUnannouncedVerifications = 8
)

// announcer holds one validator's announcements.
type announcer struct {
	scripts []string // oldest first
	// isFaulty is set once an announced script has failed verification. Later announcements are
	// ignored, so a lying validator wastes one pairing in all.
	isFaulty bool
}

// taggedOutput is an output that decodes as an anchor, and is not verified.
type taggedOutput struct {
	anchorscript.Anchor
	transaction *wire.MsgTx
	vout        uint32
	script      []byte
}

// ObserveAnnouncement records that validator from has published script.
func (t *Tracker) ObserveAnnouncement(from quorum.ValidatorIndex, script []byte) {
	announcer := &t.announcers[from]
	if announcer.isFaulty || slices.Contains(announcer.scripts, string(script)) {
		return
	}
	if len(announcer.scripts) == MaxAnnouncedScripts {
		announcer.scripts = slices.Delete(announcer.scripts, 0, 1)
	}
	announcer.scripts = append(announcer.scripts, string(script))
}

// ScanBlock adds the certified anchors of block, whose header is node.
func (t *Tracker) ScanBlock(node *headertree.Node, block *wire.MsgBlock) error {
	isScanned := slices.ContainsFunc(t.candidates, func(c candidate) bool { return c.block == node })
	if isScanned || node.Height() <= t.GetClaimFloor() {
		return nil
	}
	announcersByScript := t.indexAnnouncements()
	var unannounced []taggedOutput
	for _, output := range t.listTaggedOutputs(block) {
		announcers := announcersByScript[string(output.script)]
		if !slices.ContainsFunc(announcers, func(a *announcer) bool { return !a.isFaulty }) {
			unannounced = append(unannounced, output)
			continue
		}
		if err := t.verifyOutput(node, output, announcers); err != nil {
			return err
		}
	}
	selected, err := t.selectUnannounced(unannounced)
	if err != nil {
		return err
	}
	for _, output := range selected {
		if err := t.verifyOutput(node, output, nil); err != nil {
			return err
		}
	}
	return nil
}

func (t *Tracker) indexAnnouncements() map[string][]*announcer {
	announcersByScript := make(map[string][]*announcer)
	for index := range t.announcers {
		for _, script := range t.announcers[index].scripts {
			announcersByScript[script] = append(announcersByScript[script], &t.announcers[index])
		}
	}
	return announcersByScript
}

// listTaggedOutputs returns the first output with each distinct anchor script, in block order.
func (t *Tracker) listTaggedOutputs(block *wire.MsgBlock) []taggedOutput {
	var outputs []taggedOutput
	isListed := make(map[string]bool)
	for _, transaction := range block.Transactions {
		for vout, output := range transaction.TxOut {
			if checkpoint, isAnchor := t.decodeScript(output.PkScript); isAnchor && !isListed[string(output.PkScript)] {
				isListed[string(output.PkScript)] = true
				outputs = append(outputs, taggedOutput{checkpoint, transaction, uint32(vout), output.PkScript})
			}
		}
	}
	return outputs
}

// selectUnannounced returns the outputs that fit the verification budget, highest local height first
// in each class. It reorders outputs, and reads each unanchored block hash at most once.
func (t *Tracker) selectUnannounced(outputs []taggedOutput) ([]taggedOutput, error) {
	slices.SortStableFunc(outputs, func(a, b taggedOutput) int { return cmp.Compare(b.Height, a.Height) })
	var advancing, others []taggedOutput
	var executed protocol.Checkpoint
	for _, output := range outputs {
		isUnanchored := output.Height > t.frontier.Height && output.Height <= t.executed.Height
		if isUnanchored && output.Height != executed.Height {
			hash, _, err := t.history.GetBlockHash(output.Height)
			if err != nil {
				return nil, err
			}
			executed = protocol.Checkpoint{Height: output.Height, BlockHash: hash}
		}
		class := &others
		if isUnanchored && output.BlockHash == executed.BlockHash {
			class = &advancing
		}
		if len(*class) < maxUnannouncedVerifications {
			*class = append(*class, output)
		}
	}
	return append(advancing, others...), nil
}

func (t *Tracker) verifyOutput(node *headertree.Node, output taggedOutput, announcers []*announcer) error {
	return t.verifyClaim(node, output.Anchor, protocol.AnchorClaim{
		Outpoint: wire.OutPoint{Hash: output.transaction.TxHash(), Index: output.vout},
		Script:   bytes.Clone(output.script), // the original shares its buffer with other scripts
	}, announcers)
}

// verifyClaim makes claim a candidate if the certificate of its script is valid, and marks announcers as faulty otherwise.
func (t *Tracker) verifyClaim(node *headertree.Node, certified anchorscript.Anchor, claim protocol.AnchorClaim, announcers []*announcer) error {
	if !certified.IsCertifiedBy(t.getEpoch(certified.Epoch)) {
		for _, faulty := range announcers {
			*faulty = announcer{isFaulty: true}
		}
		return nil
	}
	relation, err := t.compareWithHistory(certified)
	if err != nil {
		return err
	}
	t.candidates = append(t.candidates, candidate{Anchor: certified, claim: claim, block: node, relation: relation})
	return nil
}
