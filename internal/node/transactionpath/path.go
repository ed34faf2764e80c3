// Package transactionpath connects the parts that carry a transaction from its entry node into a payload, and that
// judge the leader for it. The node and the deterministic simulation both call New, so they run the same wiring.
package transactionpath

import (
	"math/big"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/ordering"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Path is one node's part of a design of the transaction path. It starts no goroutine, reads no clock but
// mempool.Config.Now, and outlasts an epoch.
type Path interface {
	// SubmitTransaction accepts a client's transaction. A refusal for load wraps mempool.ErrOverloaded.
	SubmitTransaction(raw []byte) (Submission, error)
	// GetCompetingTip returns the tip that a client must outbid, or nil while blocks have room.
	GetCompetingTip() *big.Int
	// ReceiveMessage takes what a peer passed to mempool.Environment.Send.
	ReceiveMessage(from quorum.ValidatorIndex, message []byte) error
	// Tick returns the latest time for its next call. It is also due when the chain's head changes.
	Tick() (deadline time.Time, err error)

	// EnterEpoch replaces mempool.Config.Network and mempool.Config.Self.
	EnterEpoch(network *protocol.Network, self quorum.ValidatorIndex)
	// NewOrdering returns what the consensus engine of one epoch needs.
	NewOrdering(epoch Epoch) Ordering
	// IsUnfitToLead makes a leader resign.
	IsUnfitToLead() bool

	// ObserveConnection reports a new link to peer.
	ObserveConnection(peer quorum.ValidatorIndex)
	// ObserveLeaders reports a change of the term or of mempool.Config.NextLeaders.
	ObserveLeaders(term uint64)
}

// Submission is an accepted transaction.
type Submission interface {
	// Done is closed when the outcome is known.
	Done() <-chan struct{}
	// Err is then nil if the transaction is executed. Otherwise the client is told that its outcome is unknown.
	Err() error
}

// Pins is what a path needs of pin.Service.
type Pins interface {
	ordering.Pins
	duty.Source
}

// Anchors is what a path needs of anchoring.Service.
type Anchors interface {
	ordering.Anchors
	duty.Source
}

// Changes is what a path needs of epochs.Service.
type Changes interface {
	GetPendingChange() *protocol.SignedChange
	duty.Source
}

// Acknowledgements is what a path needs of checkpoint.Acknowledgements.
type Acknowledgements interface {
	GetAcknowledgement() protocol.CertifiedCheckpoint
	duty.Source
}

// Epoch holds the services that a node builds anew for each epoch.
type Epoch struct {
	Network *protocol.Network
	// Self is not below the number of validators on a follower.
	Self             quorum.ValidatorIndex
	Log              ordering.Log
	Executor         ordering.Executor
	Pins             Pins
	Anchors          Anchors
	Changes          Changes
	Acknowledgements Acknowledgements
	// GetCertified returns the highest checkpoint with f+1 votes whose block this node has executed.
	GetCertified func() protocol.CertifiedCheckpoint
	// GetNetworkTime is the clock of payload timestamps.
	GetNetworkTime func() time.Time
}

// Ordering is the side of a Path that faces the consensus engine of one epoch.
type Ordering struct {
	Application *ordering.Application
	// FindOldestDuty is called by one goroutine, periodically, with readings of a monotonic clock.
	FindOldestDuty func(now time.Duration) consensus.Duty
}

// Constructor returns the Path of one node.
type Constructor func(mempool.Config, mempool.Environment) Path
