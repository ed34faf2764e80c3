// Package receiptproof builds and verifies the proof that a transaction has a given receipt in a
// finalized block.
//
// The chain of trust runs from the genesis validator set through a checkpoint certificate of f+1
// signers, the parent hashes of a run of headers, and the first header's two trie roots, to the
// transaction and its receipt at one index. The receipt travels only as a trie leaf, so a proof
// holds no claim that the verifier could forget to check.
package receiptproof

import (
	"errors"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

const (
	formatVersion = 1

	// MaxHeaders bounds BlockProof.Headers. Nearly every block has a certificate of its own.
	MaxHeaders = 1024
	// maxNodes bounds Proof.Nodes: three paths, each of at most 9 nodes for a 4-byte key.
	maxNodes = 27
)

// BlockProof proves that a block is finalized. All receipts of the block share it.
type BlockProof struct {
	// Certificate covers the height and hash of the last header.
	Certificate quorum.Certificate
	// Headers holds the RLP of each header from the proven block to the certified block.
	Headers [][]byte
}

// Proof is the decoded form of:
//
//	| format version, 1 byte | RLP of Proof |
type Proof struct {
	BlockProof
	// Index is the position of the transaction in its block.
	Index uint32
	// Nodes holds the trie nodes on the paths to the transaction, to its receipt, and to the
	// preceding receipt, whose cumulative gas determines the gas that the transaction used.
	Nodes [][]byte
}

// Encode returns the wire format of p.
func (p *Proof) Encode() []byte {
	return append([]byte{formatVersion}, protocol.MustEncodeRLP(p)...)
}

// Decode parses encoding and checks its limits. Every error wraps errkind.ErrInvalid.
func Decode(encoding []byte) (*Proof, error) {
	if len(encoding) == 0 || encoding[0] != formatVersion {
		return nil, errkind.Invalidf("proof does not start with format version %d", formatVersion)
	}
	// The lists stay encoded until their lengths are checked: a one-byte item decodes to 24 bytes.
	var fields struct {
		Block struct {
			Certificate quorum.Certificate
			Headers     rlp.RawList[[]byte]
		}
		Index uint32
		Nodes rlp.RawList[[]byte]
	}
	if err := rlp.DecodeBytes(encoding[1:], &fields); err != nil {
		return nil, errkind.Invalidf("decode proof: %w", err)
	}
	if count := fields.Block.Headers.Len(); count == 0 || count > MaxHeaders {
		return nil, errkind.Invalidf("proof has %d headers, expected 1..%d", count, MaxHeaders)
	}
	if count := fields.Nodes.Len(); count > maxNodes {
		return nil, errkind.Invalidf("proof has %d trie nodes, expected at most %d", count, maxNodes)
	}
	headers, headersErr := fields.Block.Headers.Items()
	nodes, nodesErr := fields.Nodes.Items()
	if err := errors.Join(headersErr, nodesErr); err != nil {
		return nil, errkind.Invalidf("decode proof: %w", err)
	}
	return &Proof{BlockProof: BlockProof{Certificate: fields.Block.Certificate, Headers: headers}, Index: fields.Index, Nodes: nodes}, nil
}
