// Package receiptproof builds and verifies the proof that a transaction has a given receipt in a
// finalized block.
//
// The chain of trust runs from the genesis validator set through a checkpoint certificate of f+1
// signers, the parent hashes of a run of headers, and the first header's two trie roots, to the
// transaction and its receipt at one index. The receipt travels only as a trie leaf, so a proof
// holds no claim that the verifier could forget to check.
package receiptproof

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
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
	writer := rlp.NewEncoderBuffer(nil)
	defer writer.Flush()      //nolint:errcheck // without a destination, it only releases the buffer
	_ = rlp.Encode(writer, p) // No field of Proof can fail.
	return writer.AppendToBytes([]byte{formatVersion})
}

// Decode parses encoding and checks its limits. The headers and nodes are slices of encoding.
// Every error wraps errkind.ErrInvalid.
func Decode(encoding []byte) (*Proof, error) {
	if len(encoding) == 0 || encoding[0] != formatVersion {
		return nil, errkind.Invalidf("proof does not start with format version %d", formatVersion)
	}
	proof := new(Proof)
	if err := proof.decodeFields(encoding[1:]); err != nil {
		return nil, errkind.Invalidf("decode proof: %w", err)
	}
	return proof, nil
}

func (p *Proof) decodeFields(encoding []byte) error {
	fields, err := splitList(encoding, "fields", 3, 3)
	if err != nil {
		return err
	}
	blockFields, err := splitList(fields[0], "block fields", 2, 2)
	if err != nil {
		return err
	}
	if p.Headers, err = splitStrings(blockFields[1], "headers", 1, MaxHeaders); err != nil {
		return err
	}
	if p.Nodes, err = splitStrings(fields[2], "trie nodes", 0, maxNodes); err != nil {
		return err
	}
	return errors.Join(rlp.DecodeBytes(blockFields[0], &p.Certificate), rlp.DecodeBytes(fields[1], &p.Index))
}

// splitList checks the length of a list before it allocates: a one-byte item takes 24 bytes.
func splitList(encoding []byte, name string, minCount, maxCount int) ([][]byte, error) {
	content, trailing, err := rlp.SplitList(encoding)
	if err != nil || len(trailing) > 0 {
		return nil, cmp.Or(err, rlp.ErrMoreThanOneValue)
	}
	if count, err := rlp.CountValues(content); err != nil {
		return nil, err
	} else if count < minCount || count > maxCount {
		return nil, fmt.Errorf("it has %d %s, expected %d..%d", count, name, minCount, maxCount)
	}
	return rlp.SplitListValues(encoding)
}

func splitStrings(encoding []byte, name string, minCount, maxCount int) ([][]byte, error) {
	items, err := splitList(encoding, name, minCount, maxCount)
	for index := 0; err == nil && index < len(items); index++ {
		items[index], _, err = rlp.SplitString(items[index])
	}
	return items, err
}
