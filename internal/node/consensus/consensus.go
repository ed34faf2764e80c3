// Package consensus defines the boundary between the engine that orders payloads and the
// application that gives them meaning. An engine treats a payload as opaque bytes.
package consensus

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Application builds, verifies and stores payloads. In every method, parent is the encoding of
// the preceding payload, or nil at height 1; it need not be finalized or executed. Calls of
// BuildPayload and VerifyPayload are sequential, as are those of DeliverPayload; all others may overlap.
type Application interface {
	// BuildPayload returns a valid child of parent. It does not wait: the engine paces blocks.
	BuildPayload(ctx context.Context, parent []byte) ([]byte, error)
	// VerifyPayload returns nil if this validator may vote for payload. An error that wraps
	// errkind.ErrInvalid or errkind.ErrUnavailable withholds the vote; any other stops the engine.
	VerifyPayload(ctx context.Context, parent, payload []byte) error
	// DeliverPayload receives every finalized payload in height order, including those that this
	// validator never verified. The payloads are durable when it returns. They share their disk syncs,
	// so an engine passes all that it holds. An error stops the engine.
	DeliverPayload(ctx context.Context, payloads ...[]byte) error
	// LastDelivered returns the height and encoding of the last durable payload, or 0 and nil.
	// A snapshot moves it ahead of the deliveries. The engine need not deliver the payloads that it skips.
	LastDelivered() (protocol.Height, []byte)
	// ReadPayload returns the delivered payload at height, so that an engine can serve it without
	// a copy of its own. The error wraps errkind.ErrUnavailable if the payload is not stored.
	ReadPayload(height protocol.Height) ([]byte, error)
}

// Engine orders the payloads of one Application.
type Engine interface {
	// Run takes part in consensus until ctx ends, when it returns nil, or until a local failure.
	Run(ctx context.Context) error
	// NextLeaders returns up to count distinct validators: the current leader, and then its
	// successors. It is safe for concurrent use, also before Run, and never blocks.
	NextLeaders(count int) []quorum.ValidatorIndex
	// GetLeadership is safe for concurrent use.
	GetLeadership() Leadership
	// ListEvidence returns one proof for each validator that was seen to equivocate, by validator
	// index. It is safe for concurrent use.
	ListEvidence() ([]Evidence, error)
	// ListActivity returns an element for each validator. It is safe for concurrent use.
	ListActivity() []Activity
	// WatchVotedHeight is safe for concurrent use, and never blocks. The channel is closed when the result changes.
	WatchVotedHeight() (VotedHeight, <-chan struct{})
	// GetVotingState is safe for concurrent use.
	GetVotingState() pinapi.VotingState
	// Close releases the engine's storage, after Run and all other calls have returned.
	Close() error
}

// VotedHeight bounds the finalize votes that a validator has sent, also before a restart.
type VotedHeight struct {
	// Height counts from the genesis. No finalization that has the validator's vote is above it, and consensus reaches it
	// unless the epoch ends.
	Height protocol.Height
	// IsKnown is false until the validator may vote.
	IsKnown bool
}

// Cause is a reason to end a term.
type Cause string

// docs/design/leaders.md defines the causes.
const (
	CauseTimeout         Cause = "timeout"
	CauseTransaction     Cause = "transaction"
	CausePin             Cause = "pin"
	CauseAnchor          Cause = "anchor"
	CauseChange          Cause = "change"
	CauseAcknowledgement Cause = "acknowledgement"
	CauseInvalid         Cause = "invalid"
	CauseUnreachable     Cause = "unreachable"
	CauseResigned        Cause = "resigned"
	CausePlanned         Cause = "planned"
	// CauseUnknown means that a quorum complained before this validator had a cause of its own.
	CauseUnknown Cause = "unknown"
)

// ListCauses returns every Cause.
func ListCauses() []Cause {
	return []Cause{
		CauseTimeout, CauseTransaction, CausePin, CauseAnchor, CauseChange, CauseAcknowledgement,
		CauseInvalid, CauseUnreachable, CauseResigned, CausePlanned, CauseUnknown,
	}
}

// Duty is something that the leader must include in a block, and that is not finalized yet.
type Duty struct {
	Cause Cause
	// Wait is the time since this validator reported it to the leader.
	Wait time.Duration
}

// Leadership describes the current term. It is zero if the engine does not know of one.
type Leadership struct {
	Term              uint64
	Leader, Successor quorum.ValidatorIndex
	// EndCause is why the previous term ended. It is empty if this node has seen no term end.
	EndCause Cause
}

// Activity is a validator's part in the blocks that an engine has delivered since its start.
type Activity struct {
	// VotedHeight is the last height whose finalization has the validator's vote.
	VotedHeight    protocol.Height
	ProposedHeight protocol.Height
}

// Evidence holds two verified votes of Signer that no honest validator casts both of.
type Evidence struct {
	Signer quorum.ValidatorIndex
	View   uint64
	Votes  [2]Vote
}

// Vote is a signed consensus vote in readable form.
type Vote struct {
	Kind string
	// View, Height and Digest are the signed fields.
	View      uint64
	Height    protocol.Height
	Digest    common.Hash
	Signature quorum.Signature
}
