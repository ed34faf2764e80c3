package simplex

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// View numbers the proposals, from 1. A view adds at most one block to the chain.
//
//	| term, 32 bits | position in the term, 32 bits |
//
// Term 0 holds the views of release 0.1.0, in which every view had another leader. It has always ended.
type View uint64

const viewBitsPerTerm = 32

// GetFirstView returns the view of the first block of term.
func GetFirstView(term leadership.Term) View { return View(term) << viewBitsPerTerm }

// Term returns the term that contains v.
func (v View) Term() leadership.Term { return leadership.Term(v >> viewBitsPerTerm) }

func (v View) startsTerm() bool { return v == GetFirstView(v.Term()) }

func (v View) String() string { return fmt.Sprintf("%d.%d", v.Term(), uint32(v)) }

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
	// Leader and Seed are absent in term 0. Seed is the parent's, except in the view in which the leader renews it.
	Leader quorum.ValidatorIndex `rlp:"optional"`
	Seed   leadership.Seed       `rlp:"optional"`
	// HintedPayload has no effect. Stored headers of an earlier release have it, and their hashes cover it.
	HintedPayload dispersal.Commitment `rlp:"optional"`
	// History is zero below rules version 4.
	History leadership.History `rlp:"optional"`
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
	// Nullify asserts that the signer never votes to finalize in a range of views.
	Nullify
	// Finalize asserts that the block is notarized and that the signer will never nullify the view.
	Finalize
	// Complain asks to end all terms below a view. It restricts no other vote.
	Complain
	voteKindCount
)

var voteKindNames = [voteKindCount]string{"notarize", "nullify", "finalize", "complain"}

func (k VoteKind) String() string { return voteKindNames[k] }

func (k VoteKind) isForBlock() bool { return k == Notarize || k == Finalize }

// Ballot is the subject of a vote. With Nullify and Complain, View is the first view of the new term and
// Digest is zero. Height is then the first nullified view, or zero in a complaint.
type Ballot struct {
	Kind VoteKind
	BlockRef
}

// NewNullifyBallot returns the ballot that skips the views from first to the start of term.
func NewNullifyBallot(first View, term leadership.Term) Ballot {
	return Ballot{Nullify, BlockRef{View: GetFirstView(term), Height: protocol.Height(first)}}
}

// NewComplainBallot returns the ballot that asks for term to start.
func NewComplainBallot(term leadership.Term) Ballot {
	return Ballot{Complain, BlockRef{View: GetFirstView(term)}}
}

// FirstNullifiedView requires that b.Kind is Nullify.
func (b Ballot) FirstNullifiedView() View { return View(b.Height) }

// Statement returns what a validator signs, under a domain that names the kind:
//
//	| view, 8 big-endian | height, 8 big-endian | digest, 32 |
func (b Ballot) Statement() quorum.Statement {
	body := binary.BigEndian.AppendUint64(make([]byte, 0, 48), uint64(b.View))
	body = binary.BigEndian.AppendUint64(body, uint64(b.Height))
	return quorum.Statement{Domain: "pinchain/simplex/" + b.Kind.String(), Body: append(body, b.Digest[:]...)}
}

// conflictsWith reports whether no honest validator signs both ballots. After a loss of its disk, one may finalize
// a view that its lost nullify vote covers, but the recovery keeps it pipelineDepth views from the first of them.
func (b Ballot) conflictsWith(other Ballot) bool {
	switch {
	case b.Kind == Nullify && other.Kind == Finalize:
		return b.FirstNullifiedView() <= other.View && other.View < min(b.View, b.FirstNullifiedView()+pipelineDepth)
	case b.Kind == Finalize && other.Kind == Nullify:
		return other.conflictsWith(b)
	}
	return b.Kind == other.Kind && b.View == other.View && b.Kind.isForBlock() && b != other
}

// Vote is a signed ballot. The context identifies the signer.
type Vote struct {
	Ballot
	Signature quorum.Signature
}

// Certificate holds q votes for a ballot: a notarization, a nullification, a finalization or a complaint certificate.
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
