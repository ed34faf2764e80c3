package tracker

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Report is a claim that a validator expects of this one as the leader.
type Report struct {
	From  quorum.ValidatorIndex
	Claim protocol.AnchorClaim
}

// GetBacklog returns the highest anchor that is deep under the executed pin, and that the executed state lacks.
func (c Claims) GetBacklog(tree *headertree.Tree) duty.Backlog {
	pin := tree.Get(c.executed.Pin.Hash)
	if pin == nil {
		return duty.Backlog{}
	}
	var best candidate
	for _, candidate := range c.candidates {
		if candidate.Height > best.Height && !candidate.isConflict(c.executed.Height) && c.isDeep(candidate, pin, pin.Height()) {
			best = candidate
		}
	}
	if best.block == nil {
		return duty.Backlog{}
	}
	return duty.Backlog{
		SettledHeight: c.executed.Height, ReorgCount: c.executed.Pin.ReorgCount,
		IncludedHeight: uint64(c.frontier.Height), AvailableHeight: uint64(best.Height),
		IsIncludedIn: func(proposal *protocol.Payload) bool { return best.isClaimedBy(proposal.AnchorClaim) },
		EncodeReport: func() []byte { return protocol.MustEncodeRLP(best.claim) },
	}
}

// ObserveReports adds the reported anchors that view, which answers at pin, confirms. A report costs a pairing
// check only if its output exists and no candidate is as good, and a failed check silences its sender.
func (t *Tracker) ObserveReports(reports []Report, pin *headertree.Node, view bitcoin.View) error {
	decodeScript := func(report Report) anchorscript.Anchor {
		decoded, _ := t.decodeScript(report.Claim.Script)
		return decoded
	}
	slices.SortStableFunc(reports, func(a, b Report) int { return cmp.Compare(decodeScript(b).Height, decodeScript(a).Height) })
	for _, report := range reports {
		certified, sender := decodeScript(report), &t.announcers[report.From]
		if certified.Height <= t.frontier.Height || sender.isFaulty {
			continue
		}
		output, err := view.GetOutput(report.Claim.Outpoint)
		if err != nil {
			return fmt.Errorf("read reported anchor output %s: %w", report.Claim.Outpoint, err)
		}
		isAsGood := func(c candidate) bool {
			return c.Height >= certified.Height && c.block.Height() <= output.Height && pin.Contains(c.block) &&
				(t.frontier.IsRaisedBy(c.Anchor, c.block.Height()) || !t.frontier.IsRaisedBy(certified, output.Height)) &&
				pin.Height()-c.block.Height() < bitcoin.Height(t.network.External.SpentWindow)
		}
		if output.ScriptHash != sha256.Sum256(report.Claim.Script) || output.Height <= t.GetRetentionFloor() || slices.ContainsFunc(t.candidates, isAsGood) {
			continue
		}
		if err := t.verifyClaim(pin.Ancestor(output.Height), certified, report.Claim, []*announcer{sender}); err != nil {
			return err
		}
	}
	return nil
}
