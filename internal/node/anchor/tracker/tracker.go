// Package tracker finds anchors in external blocks and verifies them ahead of the pin, so that a
// leader can claim one in the payload whose pin makes it deep.
//
// Tracker is a deterministic state machine with no clock, goroutine or stored state: after a
// restart its owner scans the blocks above GetRetentionFloor again. Its invariants:
//
//   - Every candidate has a verified certificate.
//   - Scripts that a validator announced are always verified. All others share a fixed budget of
//     pairings for each block, so junk can displace only an anchor that nobody announced or reports.
//   - A leader reads an immutable Claims snapshot, and so never waits for a scan.
package tracker

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// retentionBlocks is the number of external blocks for which an anchor of this history is kept after it became
// deep under the executed pin. Later anchors cover an older one that nobody claimed.
const retentionBlocks = 64

// History reads this node's executed blocks.
type History interface {
	// GetBlockHash returns false if the node does not hold the block at height.
	GetBlockHash(height protocol.Height) (hash common.Hash, isKnown bool, err error)
}

// relation is how a checkpoint relates to this node's history.
type relation uint8

const (
	relationUnknown relation = iota
	relationMatches
	relationConflicts
)

// candidate is a certified anchor in an external block of any branch.
type candidate struct {
	anchorscript.Anchor
	claim    protocol.AnchorClaim
	block    *headertree.Node
	relation relation
	// isArchived is set if the executed state keeps the hash of the local block for good.
	isArchived bool
}

// Tracker holds the verified anchors near and above the pin. It is not safe for concurrent use.
type Tracker struct {
	network *protocol.Network
	codec   anchorscript.Codec
	history History

	announcers []announcer // by validator index
	// candidates is in scan order. The verification budget bounds it for each retained block.
	candidates []candidate

	// These describe the last executed block.
	executed protocol.PayloadHeader
	frontier anchor.Frontier
	// recordHeight is the external height of the last accepted anchor, or that of the genesis pin.
	recordHeight bitcoin.Height
}

// New returns a tracker at the genesis state.
func New(network *protocol.Network, history History) *Tracker {
	return &Tracker{
		network:      network,
		codec:        anchorscript.NewCodec(network),
		history:      history,
		announcers:   make([]announcer, network.ValidatorSet.Size()),
		executed:     network.GenesisPayload().PayloadHeader,
		recordHeight: network.External.PinHeight,
	}
}

// ObserveState updates the tracker to the last executed block, whose system storage is storage.
func (t *Tracker) ObserveState(head protocol.PayloadHeader, storage anchor.Reader) error {
	frontier, superfinalHeight := anchor.GetFrontier(storage), anchor.GetSuperfinalHeight(storage)
	if frontier != t.frontier {
		if count := anchor.CountRecords(storage); count > 0 {
			t.recordHeight = anchor.GetRecord(storage, count-1).ExternalHeight
		}
	}
	t.executed, t.frontier = head, frontier
	t.candidates = slices.DeleteFunc(t.candidates, func(c candidate) bool {
		if next := t.getEpoch(c.Epoch + 1); next != nil && anchor.IsRetired(c.Checkpoint, next, superfinalHeight) {
			return true
		}
		// During a catch-up thousands of candidates are above the pin; they cost no storage read.
		mayBeRecorded := c.relation != relationMatches && c.block.Height() <= t.executed.Pin.Height
		floor := t.GetClaimFloor()
		if c.relation == relationMatches {
			floor = t.GetRetentionFloor()
		}
		return c.block.Height() <= floor || mayBeRecorded && anchor.HasConflict(storage, c.Checkpoint)
	})
	for index, c := range t.candidates {
		if c.relation != relationMatches && !c.isArchived && c.Height < head.Height {
			// The state also decides for a block whose header this node has pruned or skipped.
			if hash, isArchived := anchor.GetArchivedBlockHash(storage, c.Height); isArchived {
				if c.isArchived = true; c.relation == relationUnknown {
					c.relation = compareHashes(hash, c.BlockHash)
				}
				t.candidates[index] = c
			}
		}
		if c.relation != relationUnknown {
			continue
		}
		var err error
		if t.candidates[index].relation, err = t.compareWithHistory(c.Anchor); err != nil {
			return err
		}
	}
	return nil
}

// GetClaimFloor returns the external height at and below which no claim is valid, so that the tracker ignores blocks.
func (t *Tracker) GetClaimFloor() bitcoin.Height {
	return t.executed.Pin.Height - min(t.executed.Pin.Height, bitcoin.Height(t.network.External.SpentWindow))
}

// GetRetentionFloor returns the external height at and below which the tracker keeps only possible conflicts.
func (t *Tracker) GetRetentionFloor() bitcoin.Height {
	retainedCount := bitcoin.Height(t.network.External.ConfirmationDepth + retentionBlocks)
	return max(t.GetClaimFloor(), t.executed.Pin.Height-min(t.executed.Pin.Height, retainedCount))
}

// MinedAnchor locates an anchor in both chains.
type MinedAnchor struct {
	Height         protocol.Height
	ExternalHeight bitcoin.Height
}

// FindLatestAnchor returns the anchor of the highest local height of this node's history, at any
// depth, in the chain that ends at tip. For blocks that are not retained it relies on the executed state.
func (t *Tracker) FindLatestAnchor(tip *headertree.Node) MinedAnchor {
	frontier, externalHeight := t.frontier, min(t.recordHeight, tip.Height())
	// Each pass finds the highest anchor of one epoch.
	for epoch := frontier.Epoch; epoch <= frontier.Epoch; epoch++ {
		for _, c := range slices.Backward(t.candidates) {
			if frontier.IsRaisedBy(c.Anchor, c.block.Height()) && c.relation == relationMatches && tip.Contains(c.block) {
				frontier, externalHeight = frontier.RaiseTo(c.Anchor, c.block.Height()), c.block.Height()
			}
		}
	}
	return MinedAnchor{frontier.Height, externalHeight}
}

// getEpoch returns nil for an epoch that this node does not know yet.
func (t *Tracker) getEpoch(epoch quorum.Epoch) *protocol.Network {
	if epoch == t.network.Epoch() {
		return t.network
	}
	if known := t.network.Epochs.List(); uint64(epoch) < uint64(len(known)) {
		return known[epoch]
	}
	return nil
}

// decodeScript also returns false for an anchor whose epoch is unknown.
func (t *Tracker) decodeScript(script []byte) (anchorscript.Anchor, bool) {
	if decoded, isAnchor := t.codec.DecodeScript(script); isAnchor && t.getEpoch(decoded.Epoch) != nil {
		return decoded, true
	}
	return anchorscript.Anchor{}, false
}

func (t *Tracker) compareWithHistory(checkpoint anchorscript.Anchor) (relation, error) {
	next := t.getEpoch(checkpoint.Epoch + 1)
	if next != nil && anchorscript.ContradictsEnd(checkpoint.Checkpoint, next) {
		return relationConflicts, nil
	}
	if checkpoint.Height > t.executed.Height || next == nil && checkpoint.IsEnd() {
		return relationUnknown, nil
	}
	hash, isKnown, err := t.history.GetBlockHash(checkpoint.Height)
	if err != nil || !isKnown {
		return relationUnknown, err
	}
	return compareHashes(hash, checkpoint.BlockHash), nil
}

func compareHashes(localHash, anchoredHash common.Hash) relation {
	if localHash == anchoredHash {
		return relationMatches
	}
	return relationConflicts
}
