// Package receiptproof builds and verifies the proof that a transaction has a given receipt in a
// finalized block.
//
// The chain of trust runs from the genesis validator set through the end of each epoch, a checkpoint
// certificate of f+1 signers, the parent hashes of a run of headers, and the first header's two trie roots, to the
// transaction and its receipt at one index. The receipt travels only as a trie leaf, so a proof
// holds no claim that the verifier could forget to check.
package receiptproof

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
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
	// Epoch is that of the signers, and ChangeHash that of the certified checkpoint.
	Epoch      quorum.Epoch `rlp:"optional"`
	ChangeHash common.Hash  `rlp:"optional"`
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
	// EpochEnds is the RLP of the ends of all epochs below Epoch. A node omits it. It lets a verifier that
	// has only the genesis file check the proof.
	EpochEnds []byte `rlp:"optional"`
}

// Encode returns the wire format of p.
func (p *Proof) Encode() []byte { return p.appendEncoding(nil) }

func (p *Proof) appendEncoding(buffer []byte) []byte {
	writer := rlp.NewEncoderBuffer(nil)
	defer writer.Flush()      //nolint:errcheck // without a destination, it only releases the buffer
	_ = rlp.Encode(writer, p) // No field of Proof can fail.
	return writer.AppendToBytes(append(buffer, formatVersion))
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
	fields, err := splitList(encoding, "fields", 3, 4)
	if err != nil {
		return err
	}
	blockFields, err := splitList(fields[0], "block fields", 2, 4)
	if err != nil {
		return err
	}
	if p.Headers, err = splitStrings(blockFields[1], "headers", 1, MaxHeaders); err != nil {
		return err
	}
	if p.Nodes, err = splitStrings(fields[2], "trie nodes", 0, maxNodes); err != nil {
		return err
	}
	return errors.Join(
		decodeField(blockFields, 0, &p.Certificate), decodeField(blockFields, 2, &p.Epoch), decodeField(blockFields, 3, &p.ChangeHash),
		decodeField(fields, 1, &p.Index), decodeField(fields, 3, &p.EpochEnds),
	)
}

// decodeField leaves value unchanged if fields has no item at index.
func decodeField(fields [][]byte, index int, value any) error {
	if index >= len(fields) {
		return nil
	}
	return rlp.DecodeBytes(fields[index], value)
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
