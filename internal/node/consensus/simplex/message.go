package simplex

import (
	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Message is what validators exchange. It is immutable once sent or decoded.
type Message interface {
	getType() messageType
	// validate applies the checks that need no state and no pairing.
	validate(d *Decoder) error
}

// messageType is the first byte of an encoded message.
type messageType uint8

const (
	typeUpdate messageType = iota
	typeRecoveryRequest
	typeRecoveryReply
	typeBlockRequest
	typeProposal
	typeProposalShard
	typeBlock
	typeSegmentRequest
	typeSegment
)

// Update carries the sender's own votes and any certificates.
type Update struct {
	DeliveredHeight protocol.Height
	// IsWaiting is set if the sender sees no progress. Certificates then holds all of its latest
	// ones, and a peer that has newer ones replies with them.
	IsWaiting bool
	// ResignedTerm, unless 0, is a term that the sender leads and asks to end.
	ResignedTerm leadership.Term
	Certificates []*Certificate
	Votes        []*Vote
	// IsUnfitToLead asks the peers to skip the sender as a successor.
	IsUnfitToLead bool `rlp:"optional"`
}

// RecoveryRequest asks for a RecoveryReply after a start.
type RecoveryRequest struct {
	// Nonce tells the reply from one to an earlier request.
	Nonce uint64
}

// RecoveryReply holds the sender's latest certificates and the votes that it has from the requester.
type RecoveryReply struct {
	Nonce uint64
	// IsRecovering is set if the sender does not vote yet either.
	IsRecovering bool
	// IsStalled is set if the sender has seen no progress for as long as would start its own stall poll.
	IsStalled    bool
	Certificates []*Certificate
	Votes        []*Vote
}

// BlockRequest asks for a recent Block.
type BlockRequest struct {
	Ref BlockRef
}

// SignedHeader is a header with the signature of its leader's notarize vote.
type SignedHeader struct {
	Header    Header
	Signature quorum.Signature
}

// Proposal carries a whole payload from the leader.
type Proposal struct {
	SignedHeader
	Payload []byte
}

// ProposalShard carries shard i from the leader to validator i, and from there to all others.
type ProposalShard struct {
	SignedHeader
	Shard dispersal.Shard
}

// SegmentRequest asks for a Segment with up to BlockCount payloads.
type SegmentRequest struct {
	FirstHeight protocol.Height
	BlockCount  uint64
}

// Segment is a run of finalized blocks that proves itself to anyone who has the genesis.
type Segment struct {
	// Headers is a chain in ascending order, whose last block Finalization certifies.
	Headers      HeaderList
	Finalization *Certificate
	// Payloads belong to the first headers. The remaining headers only link them to Finalization.
	Payloads PayloadList
}

// FirstHeight returns the height of the first payload.
func (s *Segment) FirstHeight() protocol.Height { return s.Headers[0].Height() }

// LastHeight returns the height of the last payload.
func (s *Segment) LastHeight() protocol.Height { return s.Headers[len(s.Payloads)-1].Height() }

func (*Update) getType() messageType          { return typeUpdate }
func (*RecoveryRequest) getType() messageType { return typeRecoveryRequest }
func (*RecoveryReply) getType() messageType   { return typeRecoveryReply }
func (*BlockRequest) getType() messageType    { return typeBlockRequest }
func (*Proposal) getType() messageType        { return typeProposal }
func (*ProposalShard) getType() messageType   { return typeProposalShard }
func (*Block) getType() messageType           { return typeBlock }
func (*SegmentRequest) getType() messageType  { return typeSegmentRequest }
func (*Segment) getType() messageType         { return typeSegment }

var messageConstructors = [...]func() Message{
	typeUpdate:          func() Message { return new(Update) },
	typeRecoveryRequest: func() Message { return new(RecoveryRequest) },
	typeRecoveryReply:   func() Message { return new(RecoveryReply) },
	typeBlockRequest:    func() Message { return new(BlockRequest) },
	typeProposal:        func() Message { return new(Proposal) },
	typeProposalShard:   func() Message { return new(ProposalShard) },
	typeBlock:           func() Message { return new(Block) },
	typeSegmentRequest:  func() Message { return new(SegmentRequest) },
	typeSegment:         func() Message { return new(Segment) },
}
