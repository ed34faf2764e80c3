package simplex

import (
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Event is an input of a Machine.
type Event interface{ isEvent() }

// Tick reports that the time of Machine.GetDeadline has come.
type Tick struct{}

// Received carries a message from a Decoder. The transport has authenticated From, another validator.
type Received struct {
	From    quorum.ValidatorIndex
	Message Message
}

// Connected reports a new link, before which messages to Peer may have been lost.
type Connected struct{ Peer quorum.ValidatorIndex }

// Disconnected reports that the link to Peer has closed.
type Disconnected struct{ Peer quorum.ValidatorIndex }

// DutyPolled carries the application's oldest duty. It is due every DutyPollInterval.
type DutyPolled struct {
	Duty consensus.Duty
	// IsUnfitToLead is set while the application could not fulfill the duties of a leader.
	IsUnfitToLead bool
	// IsCongested is set while a recent block is full.
	IsCongested bool
}

// LogSynced completes a WriteLog.
type LogSynced struct{}

// PayloadBuilt completes a BuildPayload.
type PayloadBuilt struct {
	View    View
	Parent  BlockRef
	Payload []byte
}

// PayloadVerified completes a VerifyPayload. Err is nil, or wraps errkind.ErrInvalid or errkind.ErrUnavailable.
type PayloadVerified struct {
	Ref BlockRef
	Err error
}

// Delivered completes a Deliver whose last payload is at Height.
type Delivered struct{ Height protocol.Height }

// Skipped reports that the application holds the finalized payload at Height, and needs none below it.
type Skipped struct{ Height protocol.Height }

func (Tick) isEvent()            {}
func (Received) isEvent()        {}
func (Connected) isEvent()       {}
func (Disconnected) isEvent()    {}
func (DutyPolled) isEvent()      {}
func (LogSynced) isEvent()       {}
func (PayloadBuilt) isEvent()    {}
func (PayloadVerified) isEvent() {}
func (Delivered) isEvent()       {}
func (Skipped) isEvent()         {}

// Effect is an output of a Machine.
type Effect interface{ isEffect() }

// Send transmits a message to another validator. It may be lost.
type Send struct {
	To      quorum.ValidatorIndex
	Message Message
}

// Multicast is a Send to each of To but the sender, in that order.
type Multicast struct {
	To      []quorum.ValidatorIndex
	Message Message
}

// Broadcast is a Send to every other validator.
type Broadcast struct{ Message Message }

// WriteLog atomically adds Records to the log and deletes those with a view below PruneBelow, and
// then syncs. At most one is incomplete.
type WriteLog struct {
	Records    []Record
	PruneBelow View
	// HasLostVotes and HasLostData are stored with the records, for MachineConfig.
	HasLostVotes, HasLostData bool
}

// BuildPayload asks the application for the payload to propose in View.
type BuildPayload struct {
	View          View
	Parent        BlockRef
	ParentPayload []byte
}

// VerifyPayload asks the application for its verdict. Together with BuildPayload, at most
// maxApplicationCalls are incomplete.
type VerifyPayload struct {
	Ref                    BlockRef
	ParentPayload, Payload []byte
}

// Deliver syncs the headers and the finalization of Segment to the archive, and then delivers its
// payloads. At most maxDeliveries are incomplete, and they complete in order.
type Deliver struct{ Segment *Segment }

// ReportEvidence publishes the first equivocation of a validator since the start.
type ReportEvidence struct{ Evidence Evidence }

// ReportLeaders publishes the current term, or the one that is about to start.
type ReportLeaders struct {
	Term leadership.Term
	// Leaders holds the leader of Term, and then its successors.
	Leaders []quorum.ValidatorIndex
	// EndCause is why the previous term ended.
	EndCause consensus.Cause
}

// ReportRecovery announces that this validator votes from View on.
type ReportRecovery struct {
	View View
	// IsStalled is set if the network could not advance without this validator, which therefore
	// relies on its log and the adopted votes.
	IsStalled bool
}

// ReportRecoveredBlock follows ReportRecovery once. No block that was final at the start is above its block.
type ReportRecoveredBlock struct {
	// Height counts the repetitions of the last payload of an epoch, so only Payload tells the height in the chain.
	Height protocol.Height
	// Payload is nil if the block has been delivered.
	Payload []byte
}

// ReportLostVotes announces that the log lacks a vote of this validator.
type ReportLostVotes struct{}

// ReportCensus recurs while a validator with LogUnverified, LogUnused or LogPermitted waits for others.
type ReportCensus struct {
	// Height is that of the last block which this validator could extend.
	Height protocol.Height
	// SilentPeers have reported no height, and PeersAhead one above Height.
	SilentPeers []quorum.ValidatorIndex
	PeersAhead  []PeerHeight
}

// PeerHeight is what Peer claims. It holds the blocks up to DeliveredHeight, and may only have heard of those up to Height.
type PeerHeight struct {
	Peer                    quorum.ValidatorIndex
	Height, DeliveredHeight protocol.Height
}

func (Send) isEffect()                 {}
func (Broadcast) isEffect()            {}
func (WriteLog) isEffect()             {}
func (BuildPayload) isEffect()         {}
func (VerifyPayload) isEffect()        {}
func (Deliver) isEffect()              {}
func (ReportEvidence) isEffect()       {}
func (ReportLeaders) isEffect()        {}
func (Multicast) isEffect()            {}
func (ReportRecovery) isEffect()       {}
func (ReportCensus) isEffect()         {}
func (ReportLostVotes) isEffect()      {}
func (ReportRecoveredBlock) isEffect() {}
