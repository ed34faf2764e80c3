// Package anchor defines the superfinality rule of the state transition.
//
// An anchor is an external OP_RETURN output that carries a checkpoint with a quorum certificate.
// Execution never scans for anchors: it applies the leader's claim with ApplyClaim, and a branch
// switch of the pin with ApplyReorg. Both are deterministic and maintain these invariants:
//
//   - The superfinal height never falls, and is at least the anchored height.
//   - The anchored height is that of the last accepted anchor that is still on the pinned chain.
//   - Accepted anchors that are still on the pinned chain are in ascending local height. Their
//     external heights may be in any order.
//   - A conflicting checkpoint is recorded once, however many outputs carry it.
//   - An accepted anchor on the pinned chain follows the end anchors of all earlier epochs.
package anchor

import (
	"crypto/sha256"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// EventKind is the name of an anchor event in IExternalChain.
type EventKind string

const (
	// EventAccepted means that the record's block and its ancestors are superfinal.
	EventAccepted EventKind = "AnchorAccepted"
	// EventOrphaned means that a reorg removed an accepted anchor.
	EventOrphaned EventKind = "AnchorOrphaned"
	// EventConflict means that a deep, certified anchor contradicts this chain's history.
	EventConflict EventKind = "AnchorConflict"
)

// Event is a state change that execution emits as a system log.
type Event struct {
	Kind EventKind
	Record
}

// BlockContext is the executing local block, as the superfinality rule sees it.
type BlockContext struct {
	// Network is the epoch of the block. Later epochs must not affect the result.
	Network *protocol.Network
	Height  protocol.Height
	Storage Storage
	// View answers at the block's pin.
	View bitcoin.View
	// GetBlockHash returns the hash of the ancestor at height, which is below Height, or false if
	// the state no longer holds it.
	GetBlockHash func(height protocol.Height) (common.Hash, bool)
}

// ApplyClaim applies the claim of a payload, after ApplyReorg. It returns one event, or none if
// claim is nil, fails a check or adds nothing to the state; the storage is then unchanged. It
// verifies at most one certificate, after every cheaper check. An error is a local failure of the view.
func ApplyClaim(block BlockContext, claim *protocol.AnchorClaim) ([]Event, error) {
	if claim == nil {
		return nil, nil
	}
	certified, isAnchor := anchorscript.NewCodec(block.Network).DecodeScript(claim.Script)
	if !isAnchor || certified.Epoch > block.Network.Epoch() {
		return nil, nil
	}
	signers, next, err := block.getEpochs(certified.Epoch)
	if err != nil {
		return nil, err
	}
	kind, isNew := block.classifyAnchor(certified, next)
	if !isNew {
		return nil, nil
	}
	output, err := block.View.GetOutput(claim.Outpoint)
	if err != nil {
		return nil, fmt.Errorf("read claimed anchor output %s: %w", claim.Outpoint, err)
	}
	if output.Confirmations < block.Network.External.ConfirmationDepth || output.ScriptHash != sha256.Sum256(claim.Script) {
		return nil, nil
	}
	if kind == EventAccepted && !GetFrontier(block.Storage).IsRaisedBy(certified, output.Height) || !certified.IsCertifiedBy(signers) {
		return nil, nil
	}

	record := Record{
		Checkpoint:     certified.Checkpoint,
		Outpoint:       claim.Outpoint,
		ExternalHeight: output.Height,
		PinHeight:      block.View.Pin().Height,
	}
	if kind == EventConflict {
		recordConflict(block.Storage, record)
	} else {
		acceptAnchor(block.Storage, record)
	}
	return []Event{{Kind: kind, Record: record}}, nil
}

// getEpochs returns epoch and its successor, which is nil for the epoch of the block.
func (b BlockContext) getEpochs(epoch quorum.Epoch) (signers, next *protocol.Network, err error) {
	if epoch == b.Network.Epoch() {
		return b.Network, nil, nil
	}
	if signers, err = b.Network.Epochs.Get(epoch); err != nil || epoch+1 == b.Network.Epoch() {
		return signers, b.Network, err
	}
	next, err = b.Network.Epochs.Get(epoch + 1)
	return signers, next, err
}

// classifyAnchor returns the event that claimed causes if it is valid, and false if it is ignored or
// the state already reflects it.
//
// A checkpoint at or above the executing height conflicts: those blocks commit to a pin above the
// anchor, so the anchor cannot contain their hashes. A checkpoint whose block hash had left the
// state before the rules archived it is accepted on its certificate alone.
func (b BlockContext) classifyAnchor(claimed anchorscript.Anchor, next *protocol.Network) (EventKind, bool) {
	checkpoint, contradictsEpoch := claimed.Checkpoint, claimed.IsEnd()
	if next != nil {
		if IsRetired(checkpoint, next, GetSuperfinalHeight(b.Storage)) {
			return EventConflict, false
		}
		contradictsEpoch = anchorscript.ContradictsEnd(checkpoint, next)
	}
	if checkpoint.Height < b.Height && !contradictsEpoch {
		if hash, isKnown := b.GetBlockHash(checkpoint.Height); !isKnown || hash == checkpoint.BlockHash {
			return EventAccepted, checkpoint.Height > GetAnchoredHeight(b.Storage)
		}
	}
	return EventConflict, !HasConflict(b.Storage, checkpoint)
}

func acceptAnchor(storage Storage, record Record) {
	acceptedList.appendRecord(storage, record)
	storeUint64(storage, deriveKey(anchoredHeightName), uint64(record.Height))
	storeUint64(storage, deriveKey(superfinalHeightName), uint64(max(record.Height, GetSuperfinalHeight(storage))))
	if epoch := getAnchoredEpoch(storage); record.ChangeHash != (common.Hash{}) {
		storeUint64(storage, deriveEpochEndKey(epoch), uint64(record.ExternalHeight))
		storeUint64(storage, deriveKey(anchoredEpochName), uint64(epoch+1))
	}
}

func recordConflict(storage Storage, record Record) {
	conflictList.appendRecord(storage, record)
	storeUint64(storage, deriveConflictMarkerKey(record.Checkpoint), 1)
}

// ApplyReorg marks the accepted anchors above forkHeight as orphaned and lowers the anchored
// height to that of the last remaining one. It returns their events, newest first.
func ApplyReorg(storage Storage, forkHeight bitcoin.Height) []Event {
	var events []Event
	var anchoredHeight protocol.Height
	for index := CountRecords(storage); index > 0; index-- {
		record := GetRecord(storage, index-1)
		if !record.IsOrphaned && record.ExternalHeight > forkHeight {
			record.IsOrphaned = true
			acceptedList.storeRecord(storage, index-1, record)
			events = append(events, Event{Kind: EventOrphaned, Record: record})
		}
		if !record.IsOrphaned {
			anchoredHeight = max(anchoredHeight, record.Height)
		}
		// The pin's height never falls, so PinHeight bounds the external height of all earlier records.
		if anchoredHeight > 0 && record.PinHeight <= forkHeight {
			break
		}
	}
	for frontier := GetFrontier(storage); frontier.EpochExternalHeight > forkHeight; frontier = GetFrontier(storage) {
		storeUint64(storage, deriveKey(anchoredEpochName), uint64(frontier.Epoch-1))
	}
	if len(events) > 0 {
		storeUint64(storage, deriveKey(anchoredHeightName), uint64(anchoredHeight))
	}
	return events
}
