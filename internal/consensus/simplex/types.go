package simplex

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

// View numbers the leaders' turns, from 1. A view adds at most one block to the chain.
type View uint64

// BlockRef identifies a block. The zero value is the genesis block.
type BlockRef struct {
	View   View
	Height protocol.Height
	// Digest is the SHA-256 of the RLP of the Header.
	Digest common.Hash
}

// Header links a payload to its parent.
type Header struct {
	View    View
	Parent  BlockRef
	Payload dispersal.Commitment
}

// Height returns the height of the block.
func (h Header) Height() protocol.Height { return h.Parent.Height + 1 }

// ComputeRef hashes h.
func (h Header) ComputeRef() BlockRef {
	return BlockRef{View: h.View, Height: h.Height(), Digest: sha256.Sum256(protocol.MustEncodeRLP(&h))}
}

// Block is a header with its payload. As a Message it answers a BlockRequest.
type Block struct {
	Header  Header
	Payload []byte
}

// VoteKind says what a vote asserts about a view.
type VoteKind uint8

const (
	// Notarize asserts that the block is valid and on the signer's disk.
	Notarize VoteKind = iota
	// Nullify asserts that the signer will never vote to finalize in the view.
	Nullify
	// Finalize asserts that the block is notarized and that the signer will never nullify the view.
	Finalize
	voteKindCount
)

var voteDomains = [voteKindCount]string{"pinchain/simplex/notarize", "pinchain/simplex/nullify", "pinchain/simplex/finalize"}

func (k VoteKind) String() string { return [voteKindCount]string{"notarize", "nullify", "finalize"}[k] }

// Ballot is the subject of a vote. With Nullify, Height and Digest are zero.
type Ballot struct {
	Kind VoteKind
	BlockRef
}

// NewNullifyBallot returns the ballot that skips view.
func NewNullifyBallot(view View) Ballot { return Ballot{Kind: Nullify, BlockRef: BlockRef{View: view}} }

// Statement returns what a validator signs, under a domain that names the kind:
//
//	| view, 8 big-endian | height, 8 big-endian | digest, 32 |
func (b Ballot) Statement() quorum.Statement {
	body := binary.BigEndian.AppendUint64(make([]byte, 0, 48), uint64(b.View))
	body = binary.BigEndian.AppendUint64(body, uint64(b.Height))
	return quorum.Statement{Domain: voteDomains[b.Kind], Body: append(body, b.Digest[:]...)}
}

// conflictsWith reports whether no honest validator signs both ballots, which are of one view.
func (b Ballot) conflictsWith(other Ballot) bool {
	if b.Kind == other.Kind {
		return b != other
	}
	return b.Kind != Notarize && other.Kind != Notarize
}

// Vote is a signed ballot. The context identifies the signer.
type Vote struct {
	Ballot
	Signature quorum.Signature
}

// Certificate holds q votes for a ballot: a notarization, a nullification or a finalization.
type Certificate struct {
	Ballot
	Votes quorum.Certificate
}

// Verify costs one pairing check. An error wraps errkind.ErrInvalid.
func (c *Certificate) Verify(set *quorum.Set) error {
	return set.VerifyCertificate(c.Statement(), c.Votes, set.Quorum())
}

// Evidence proves that Signer equivocated: both votes are verified, and they conflict.
type Evidence struct {
	Signer        quorum.ValidatorIndex
	First, Second Vote
}

// Record is an entry of the write-ahead log. Exactly one field is set.
type Record struct {
	// Vote is this validator's own.
	Vote        *Vote        `rlp:"nil"`
	Certificate *Certificate `rlp:"nil"`
	Block       *Block       `rlp:"nil"`
}

// View returns the view by which r is pruned.
func (r Record) View() View {
	switch {
	case r.Vote != nil:
		return r.Vote.View
	case r.Certificate != nil:
		return r.Certificate.View
	default:
		return r.Block.Header.View
	}
}

// subtractOrZero returns minuend - subtrahend, or 0 instead of wrapping around.
func subtractOrZero[T ~uint64](minuend, subtrahend T) T { return max(minuend, subtrahend) - subtrahend }
