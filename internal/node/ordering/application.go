// Package ordering gives consensus payloads their meaning: it builds them, decides their validity
// and stores the finalized ones.
//
// Validity needs no EVM state and no output index, so reorgs and catch-up stay off the voting path.
// No vote waits for execution: the window of protocol.BlockMeter bounds the work that it has left.
package ordering

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/pin"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

// omittedHeaderPollInterval is the period at which a delivery checks for the headers that a pin proof omits.
const omittedHeaderPollInterval = 250 * time.Millisecond

// Log stores the finalized payloads.
type Log interface {
	Last() *watch.Value[*protocol.SealedPayload]
	Append(payloads ...*protocol.SealedPayload) error
	GetPayload(height protocol.Height) (*protocol.SealedPayload, error)
}

// Pins selects, verifies and stores pins.
type Pins interface {
	SelectPin(parent protocol.PayloadHeader) (protocol.Pin, *protocol.PinProof)
	VerifyPin(parent protocol.PayloadHeader, payload *protocol.Payload) error
	// AddPinHeaders lets VerifyPin verify the children of payload. The headers are durable after the next StorePin.
	AddPinHeaders(payload *protocol.Payload) error
	StorePin(payload *protocol.Payload) error
}

// Anchors selects the anchor that a proposal claims.
type Anchors interface {
	SelectClaim(parent *protocol.SealedPayload, pin bitcoin.BlockRef) *protocol.AnchorClaim
}

// Mempool selects the transactions of a proposal, and learns which ones are already ordered.
type Mempool interface {
	// SelectTransactions returns the entries of the child of parent at timestamp. f+1 validators have executed
	// acknowledgedHeight, which with protocol.Rules.HasWindow is the acknowledged height of that child.
	SelectTransactions(parent *protocol.SealedPayload, timestamp protocol.Timestamp, acknowledgedHeight protocol.Height) protocol.TransactionLists
	ObservePayload(payload *protocol.SealedPayload)
	FinalizePayload(payload *protocol.SealedPayload)
}

// Executor starts executing a payload before it is finalized.
type Executor interface {
	Speculate(payload *protocol.SealedPayload)
	// BuildHints returns protocol.Payload.SenderHints for entries.
	BuildHints(entries [][]byte) []byte
}

// Application implements consensus.Application for the epoch of Network. Each epoch has its own engine, for which
// the epoch's parent payload has height 0. All exported fields but GetPendingChange, GetAcknowledgement and IsSaturated are required.
type Application struct {
	Network  *protocol.Network
	Log      Log
	Pins     Pins
	Anchors  Anchors
	Mempool  Mempool
	Executor Executor
	Now      func() time.Time
	// ObserveProposal receives each payload that this node builds or verifies.
	ObserveProposal func(*protocol.Payload)
	// GetPendingChange returns a change that Network.VerifyChange accepts, or nil.
	GetPendingChange func() *protocol.SignedChange
	// GetAcknowledgement returns the highest checkpoint with f+1 votes of the epoch, or the zero value.
	GetAcknowledgement func() protocol.CertifiedCheckpoint
	// IsSaturated returns protocol.Payload.IsSaturated for a proposal.
	IsSaturated func() bool
	// IsFollower means that every verified payload is finalized. Its voters have checked the signature of its acknowledgement,
	// which would cost a follower that catches up more than the rest of a small block.
	IsFollower bool

	// verifiedHashes holds recent payloads that this node built or verified, by height modulo its length.
	verifiedHashes [16]atomic.Pointer[common.Hash]
	// recentPayloads has the last verified payload of each recent height, which consensus passes again as a parent and for delivery.
	recentPayloads [8]atomic.Pointer[protocol.SealedPayload]
}

// BuildPayload implements consensus.Application.
func (a *Application) BuildPayload(_ context.Context, parentEncoding []byte) ([]byte, error) {
	parent, err := a.decodeParent(parentEncoding)
	if err != nil {
		return nil, err
	}
	if a.Network.IsEndedBy(parent) {
		return parent.Encoding, nil
	}
	sealed := a.buildChild(parent, max(a.getTimestamp(), parent.Timestamp+1)).Seal()
	a.announceProposal(sealed)
	return sealed.Encoding, nil
}

func (a *Application) buildChild(parent *protocol.SealedPayload, timestamp protocol.Timestamp) *protocol.Payload {
	if a.GetPendingChange != nil {
		if change := a.GetPendingChange(); change != nil && change.CheckExpiry(timestamp) == nil {
			return parent.NewLastChild(timestamp, change)
		}
	}
	payload := parent.NewChild(timestamp)
	payload.Pin, payload.PinProof = a.Pins.SelectPin(parent.PayloadHeader)
	payload.AnchorClaim = a.Anchors.SelectClaim(parent, payload.Pin.BlockRef)
	var certified protocol.CertifiedCheckpoint
	if a.GetAcknowledgement != nil {
		certified = a.GetAcknowledgement()
	}
	payload.Acknowledge(certified)
	acknowledgedHeight := payload.AcknowledgedHeight
	if payload.RulesVersion < protocol.MinWindowRulesVersion {
		acknowledgedHeight = max(certified.Height, a.Network.GetFirstHeight()-1)
	}
	payload.IsSaturated = payload.RulesVersion >= protocol.MinWindowRulesVersion && a.IsSaturated != nil && a.IsSaturated()
	payload.SetLists(a.Mempool.SelectTransactions(parent, payload.Timestamp, acknowledgedHeight))
	if payload.RulesVersion >= protocol.MinWindowRulesVersion && len(payload.Transactions) > 0 {
		payload.SenderHints = a.Executor.BuildHints(payload.Transactions)
	}
	return payload
}

// VerifyPayload implements consensus.Application.
func (a *Application) VerifyPayload(_ context.Context, parentEncoding, encoding []byte) error {
	parent, err := a.decodeParent(parentEncoding)
	if err != nil {
		return err
	}
	if a.Network.IsEndedBy(parent) {
		return checkRepetition(parent, encoding)
	}
	sealed, err := a.Network.DecodePayload(encoding)
	if err != nil {
		return err
	}
	if err := CheckChild(a.Network, parent, sealed); err != nil {
		return err
	}
	if err := checkLimits(a.Network.Limits, &sealed.Payload); err != nil {
		return err
	}
	if !a.IsFollower {
		if err := verifyAcknowledgement(a.Network, &sealed.Payload); err != nil {
			return err
		}
	}
	if err := a.Pins.VerifyPin(parent.PayloadHeader, &sealed.Payload); err != nil {
		return err
	}
	// The clock comes last, because a *consensus.ClockError implies that the payload is valid.
	if err := CheckClock(parent.Timestamp, &sealed.Payload, a.getTimestamp()); err != nil {
		return err
	}
	a.announceProposal(sealed)
	return nil
}

// DeliverPayload implements consensus.Application.
func (a *Application) DeliverPayload(ctx context.Context, encodings ...[]byte) error {
	payloads, err := a.decodeFinalized(ctx, encodings)
	if err != nil {
		return err
	}
	// The pins' headers must be durable before the payloads that need them.
	for _, sealed := range slices.Backward(payloads) {
		if err := a.Pins.StorePin(&sealed.Payload); err != nil {
			return fmt.Errorf("store the pin of payload %d: %w", sealed.Height, err)
		}
		if sealed.PinProof != nil {
			break
		}
	}
	// Appending starts execution, which the mempool expects only for a payload that it knows.
	for _, sealed := range payloads {
		a.Mempool.FinalizePayload(sealed)
	}
	return a.Log.Append(payloads...)
}

// decodeFinalized verifies and adds the pins of encodings. It omits the repetitions of the epoch's last payload.
func (a *Application) decodeFinalized(ctx context.Context, encodings [][]byte) (payloads []*protocol.SealedPayload, err error) {
	last := a.Log.Last().Load()
	for _, encoding := range encodings {
		if a.Network.IsEndedBy(last) {
			if err := checkDeliveryAfterEnd(a.Network, last, encoding); err != nil {
				return nil, err
			}
			continue
		}
		sealed, err := a.decodeKnownPayload(encoding)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if err := a.verifyFinalizedPin(ctx, last, sealed); err != nil {
			return nil, fmt.Errorf("verify the pin of payload %d: %w", sealed.Height, err)
		}
		if err := a.Pins.AddPinHeaders(&sealed.Payload); err != nil {
			return nil, fmt.Errorf("add the pin of payload %d: %w", sealed.Height, err)
		}
		if payloads = append(payloads, sealed); sealed.ParentHash == last.Hash {
			last = sealed
		}
	}
	return payloads, nil
}

// verifyFinalizedPin covers a payload on which this node did not vote, so that it executes no unverified pin.
func (a *Application) verifyFinalizedPin(ctx context.Context, parent, payload *protocol.SealedPayload) error {
	verifiedHash := a.getVerifiedHash(payload.Height).Load()
	if parent.Hash != payload.ParentHash || (verifiedHash != nil && *verifiedHash == payload.Hash) {
		return nil // The log appends only a child of its last payload.
	}
	for {
		if err := a.Pins.VerifyPin(parent.PayloadHeader, &payload.Payload); !errors.Is(err, pin.ErrOmittedHeaders) {
			return err
		}
		if !concurrency.Sleep(ctx, omittedHeaderPollInterval) {
			return ctx.Err()
		}
	}
}

func (a *Application) getVerifiedHash(height protocol.Height) *atomic.Pointer[common.Hash] {
	return &a.verifiedHashes[height%protocol.Height(len(a.verifiedHashes))]
}

// LastDelivered implements consensus.Application.
func (a *Application) LastDelivered() (protocol.Height, []byte) {
	last := a.Log.Last().Load()
	return last.Height + 1 - a.Network.GetFirstHeight(), last.Encoding
}

// ReadPayload implements consensus.Application.
func (a *Application) ReadPayload(height protocol.Height) ([]byte, error) {
	height += a.Network.GetFirstHeight() - 1
	last := a.Log.Last().Load()
	if next, err := a.Network.Epochs.Get(a.Network.Epoch() + 1); err == nil {
		last = next.GetParentPayload()
	}
	if height > last.Height && a.Network.IsEndedBy(last) {
		return last.Encoding, nil
	}
	payload, err := a.Log.GetPayload(height)
	if err != nil {
		return nil, err
	}
	return payload.Encoding, nil
}

func (a *Application) announceProposal(payload *protocol.SealedPayload) {
	a.getVerifiedHash(payload.Height).Store(new(payload.Hash))
	a.recentPayloads[payload.Height%protocol.Height(len(a.recentPayloads))].Store(payload)
	a.Executor.Speculate(payload)
	a.Mempool.ObservePayload(payload)
	a.ObserveProposal(&payload.Payload)
}

func (a *Application) decodeParent(encoding []byte) (*protocol.SealedPayload, error) {
	if len(encoding) == 0 {
		return a.Network.GetParentPayload(), nil
	}
	if last := a.Log.Last().Load(); bytes.Equal(encoding, last.Encoding) {
		return last, nil
	}
	return a.decodeKnownPayload(encoding)
}

// decodeKnownPayload is protocol.DecodePayload for a payload that has probably been verified.
func (a *Application) decodeKnownPayload(encoding []byte) (*protocol.SealedPayload, error) {
	for index := range a.recentPayloads {
		if recent := a.recentPayloads[index].Load(); recent != nil && bytes.Equal(encoding, recent.Encoding) {
			return recent, nil
		}
	}
	return protocol.DecodePayload(encoding)
}

func (a *Application) getTimestamp() protocol.Timestamp {
	return protocol.Timestamp(a.Now().UnixMilli())
}
