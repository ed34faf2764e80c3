// Package rawblock reads an external block in place, from its encoding without witnesses.
//
// Parse accepts the same encodings as btcd's decoder. It makes a few allocations for a whole block,
// none of which holds a pointer, and hashes each transaction where it lies.
package rawblock

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/merkle"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// MaxBytes bounds the encoding of a block.
const MaxBytes = wire.MaxBlockPayload

// Sizes of the encoding. A count or length is a canonical variable-length integer.
//
//	transaction: | version, 4 | count | inputs | count | outputs | lock time, 4 |
//	input:       | txid, 32 | vout, 4 | length | script | sequence, 4 |
//	output:      | value, 8 | length | script |
const (
	minTransactionBytes = 10
	minInputBytes       = 41
	minOutputBytes      = 9
)

// span is the indexes from start to end, exclusive.
type span struct{ start, end uint32 }

// Block is an immutable parsed block. Only its encoding is checked.
type Block struct {
	Raw          []byte
	Header       wire.BlockHeader
	Hash         chainhash.Hash
	Transactions []Transaction
	// Inputs and Outputs hold those of all transactions, in block order.
	Inputs  []Input
	Outputs []Output
}

// Transaction locates a transaction in its Block.
type Transaction struct {
	Txid                      chainhash.Hash
	encoding, inputs, outputs span
}

// Input is a transaction input.
type Input struct {
	Outpoint wire.OutPoint
	script   span
}

// Output is a transaction output.
type Output struct {
	Value  int64
	script span
}

// GetInputs returns the inputs of transaction.
func (b *Block) GetInputs(transaction *Transaction) []Input {
	return b.Inputs[transaction.inputs.start:transaction.inputs.end]
}

// GetOutputs returns the outputs of transaction.
func (b *Block) GetOutputs(transaction *Transaction) []Output {
	return b.Outputs[transaction.outputs.start:transaction.outputs.end]
}

// GetScript returns the script of output.
func (b *Block) GetScript(output Output) []byte { return b.getBytes(output.script) }

func (b *Block) getBytes(s span) []byte { return b.Raw[s.start:s.end] }

// DecodeTransaction returns a copy of transaction in btcd's form.
func (b *Block) DecodeTransaction(transaction *Transaction) *wire.MsgTx {
	var decoded wire.MsgTx
	if err := decoded.DeserializeNoWitness(bytes.NewReader(b.getBytes(transaction.encoding))); err != nil {
		panic(err)
	}
	return &decoded
}

// FilterTransactions returns the header, and the transactions that have an output with a matching script.
func (b *Block) FilterTransactions(matchScript func([]byte) bool) *wire.MsgBlock {
	filtered := &wire.MsgBlock{Header: b.Header}
	for index := range b.Transactions {
		transaction := &b.Transactions[index]
		if slices.ContainsFunc(b.GetOutputs(transaction), func(output Output) bool { return matchScript(b.GetScript(output)) }) {
			filtered.Transactions = append(filtered.Transactions, b.DecodeTransaction(transaction))
		}
	}
	return filtered
}

// Parse returns the block in raw, which it retains. A failure wraps errkind.ErrInvalid.
func Parse(raw []byte) (*Block, error) {
	block := &Block{Raw: raw}
	if len(raw) > MaxBytes || block.Header.Deserialize(bytes.NewReader(raw)) != nil {
		return nil, errkind.Invalidf("block has %d bytes, expected %d..%d", len(raw), wire.MaxBlockHeaderPayload, MaxBytes)
	}
	block.Hash = block.Header.BlockHash()
	p := parser{block: block, hasher: merkle.NewHasher(), offset: wire.MaxBlockHeaderPayload}
	count := p.readCount(minTransactionBytes)
	// Transactions average a little more than two of each.
	capacity := min(count*9/4, len(raw)/(minInputBytes+minOutputBytes))
	block.Transactions, block.Inputs, block.Outputs = make([]Transaction, count), make([]Input, 0, capacity), make([]Output, 0, capacity)
	for index := 0; index < count && !p.isMalformed; index++ {
		p.readTransaction(&block.Transactions[index])
	}
	if p.isMalformed || p.offset != len(raw) {
		return nil, errkind.Invalidf("block %s is malformed at offset %d of %d bytes", block.Hash, p.offset, len(raw))
	}
	return block, nil
}

// parser fills block from block.Raw. Once isMalformed is set, every read returns zeros.
type parser struct {
	block       *Block
	hasher      *merkle.Hasher
	offset      int
	isMalformed bool
	zeros       [chainhash.HashSize]byte
}

func (p *parser) readTransaction(transaction *Transaction) {
	block := p.block
	start, firstInput, firstOutput := p.offset, len(block.Inputs), len(block.Outputs)
	p.readField(4)
	for range p.readCount(minInputBytes) {
		outpoint := wire.OutPoint{Hash: chainhash.Hash(p.readField(chainhash.HashSize)), Index: binary.LittleEndian.Uint32(p.readField(4))}
		block.Inputs = append(block.Inputs, Input{outpoint, p.readScript()})
		p.readField(4)
	}
	for range p.readCount(minOutputBytes) {
		block.Outputs = append(block.Outputs, Output{int64(binary.LittleEndian.Uint64(p.readField(8))), p.readScript()})
	}
	p.readField(4)
	*transaction = Transaction{
		Txid:     p.hasher.HashTwice(block.Raw[start:p.offset]),
		encoding: span{uint32(start), uint32(p.offset)},
		inputs:   span{uint32(firstInput), uint32(len(block.Inputs))},
		outputs:  span{uint32(firstOutput), uint32(len(block.Outputs))},
	}
}

// readField returns the next length bytes, at most len(p.zeros).
func (p *parser) readField(length int) []byte {
	if p.isMalformed || length > len(p.block.Raw)-p.offset {
		p.isMalformed = true
		return p.zeros[:length]
	}
	p.offset += length
	return p.block.Raw[p.offset-length : p.offset]
}

func (p *parser) readScript() span {
	length := p.readCount(1)
	p.offset += length
	return span{uint32(p.offset - length), uint32(p.offset)}
}

// readCount returns a number of elements that fit the rest of the block at minElementBytes each.
func (p *parser) readCount(minElementBytes uint64) int {
	count, minCount := uint64(p.readField(1)[0]), uint64(0)
	switch count {
	case 0xfd:
		count, minCount = uint64(binary.LittleEndian.Uint16(p.readField(2))), 0xfd
	case 0xfe:
		count, minCount = uint64(binary.LittleEndian.Uint32(p.readField(4))), 1<<16
	case 0xff: // A canonical value of this form exceeds MaxBytes.
		p.isMalformed = true
	}
	if p.isMalformed || count < minCount || count*minElementBytes > uint64(len(p.block.Raw)-p.offset) {
		p.isMalformed = true
		return 0
	}
	return int(count)
}
