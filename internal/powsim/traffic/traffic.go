// Package traffic generates the simulator's background transactions without storing their
// unspent set.
//
// Every background output belongs to one of QueueCount FIFO queues, in chain order. A cursor for
// each queue separates its spent outputs from its unspent ones, so the whole state at a block is
// its Cursors, and the outputs are read from the ancestors' bodies on demand. That holds on any
// branch, with no undo data.
//
// Inputs and outputs rotate over the queues, so each queue keeps the length that Seeder gave it,
// and that length sets the age at which its outputs are spent.
//
// A transaction carries all that a spender needs. Its lock time, which consensus ignores because
// the sequences are final, holds each output's queue in 2 bits. Each output pays to a P2WSH script
// that pushes a tag, and the tag derives from the transaction's first input. The upper half of the
// lock time, unless it is 0, is the rank of a shared address that output 0 pays instead.
package traffic

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

const (
	// QueueCount is the number of output queues.
	QueueCount = 1 << queueBits
	// MaxTransactionsPerBlock is the number of background transactions in a full block.
	MaxTransactionsPerBlock = 4000

	outputScriptBytes = 34
	shortScriptBytes  = 10
	queueBits         = 2
	maxOutputCount    = 8
	// addressRankShift is the position of the address rank in the lock time.
	addressRankShift = queueBits * maxOutputCount
)

// Cursor locates a queue's oldest unspent output: Offset counts the queue's outputs in the block
// at Height.
type Cursor struct {
	Height bitcoin.Height
	Offset uint32
}

// Cursors is the state of the background traffic after a block.
type Cursors [QueueCount]Cursor

// Tag selects an anyone-can-spend P2WSH script. It must be odd, so that the script evaluates to true.
type Tag uint64

// BuildWitness returns the witness that spends an output with the script of t.
func (t Tag) BuildWitness() wire.TxWitness {
	script := t.buildWitnessScript()
	return wire.TxWitness{script[:]}
}

// BuildOutputScript returns the output script of t.
func (t Tag) BuildOutputScript() []byte {
	return t.appendOutputScript(make([]byte, 0, outputScriptBytes))
}

func (t Tag) appendOutputScript(buffer []byte) []byte {
	witnessScript := t.buildWitnessScript()
	hash := sha256.Sum256(witnessScript[:])
	return append(append(buffer, txscript.OP_0, txscript.OP_DATA_32), hash[:]...)
}

// appendShortScript appends a witness program of an undefined version, which any witness can spend (BIP 141).
func (t Tag) appendShortScript(buffer []byte) []byte {
	program := t.buildWitnessScript()
	return append(append(buffer, txscript.OP_16), program[:]...)
}

func (t Tag) buildWitnessScript() [9]byte {
	script := [9]byte{txscript.OP_DATA_8}
	binary.LittleEndian.PutUint64(script[1:], uint64(t))
	return script
}

// Coin is an output with the script of Tag.
type Coin struct {
	Outpoint wire.OutPoint
	Value    int64
	Tag      Tag
}

// Outputs holds one block's background outputs by queue.
type Outputs [QueueCount][]Coin

func (o *Outputs) addTransaction(txid chainhash.Hash, added *transaction) {
	if added.version == unqueuedVersion {
		return
	}
	for vout := range added.values {
		queue := added.lockTime >> (queueBits * vout) % QueueCount
		o[queue] = append(o[queue], added.getCoin(txid, vout))
	}
}

// Batch is the background traffic of one block.
type Batch struct {
	Encoding Encoding
	Txids    []chainhash.Hash
	Created  Outputs
	// Growth is the number of outputs less the number of inputs.
	Growth  int
	Cursors Cursors
}

// batchBuilder builds the Batch at height.
type batchBuilder struct {
	Batch
	height      bitcoin.Height
	random      *rand.Rand
	loadOutputs func(bitcoin.Height) (*Outputs, error)
	// cursorOutputs has, for each queue, the outputs of the ancestor at its cursor, or nil.
	cursorOutputs [QueueCount]*Outputs
	weight        int64
	// addressReuse is Profile.AddressReuse.
	addressReuse float64
}

// takeCoin dequeues the oldest output of queue, which may be in the batch itself. It returns nil
// if the queue is empty.
func (b *batchBuilder) takeCoin(queue int) (*Coin, error) {
	for cursor := &b.Cursors[queue]; ; *cursor, b.cursorOutputs[queue] = (Cursor{Height: cursor.Height + 1}), nil {
		outputs := &b.Created
		if cursor.Height < b.height {
			if b.cursorOutputs[queue] == nil {
				var err error
				if b.cursorOutputs[queue], err = b.loadOutputs(cursor.Height); err != nil {
					return nil, err
				}
			}
			outputs = b.cursorOutputs[queue]
		}
		if int(cursor.Offset) < len(outputs[queue]) {
			cursor.Offset++
			return &outputs[queue][cursor.Offset-1], nil
		}
		if cursor.Height >= b.height {
			return nil, nil
		}
	}
}

// appendTransaction gives added one output for each element of queues. It pays no fee, so the
// background value never runs out.
func (b *batchBuilder) appendTransaction(added *transaction, queues []int) {
	added.values = make([]int64, 0, len(queues))
	var remainingValue int64
	for _, coin := range added.inputs {
		remainingValue += coin.Value
	}
	if b.addressReuse > 0 && b.random.Float64() < b.addressReuse {
		// A log-uniform rank approximates a Zipf distribution with exponent 1.
		added.lockTime = uint32(math.Pow(math.MaxUint16, b.random.Float64())) << addressRankShift
	}
	for index, queue := range queues {
		value := remainingValue
		if remainingCount := int64(len(queues) - index); remainingCount > 1 {
			mean := remainingValue / remainingCount
			value = mean/2 + b.random.Int64N(mean+1)
		}
		remainingValue -= value
		added.values = append(added.values, value)
		added.lockTime |= uint32(queue) << (queueBits * index)
	}
	start := len(b.Encoding)
	b.Encoding = b.Encoding.appendTransaction(added)
	encoded := b.Encoding[start:].getFirstTransaction()
	txid := encoded.computeTxid()
	b.Created.addTransaction(txid, added)
	b.Txids, b.Growth, b.weight = append(b.Txids, txid), b.Growth+len(queues)-len(added.inputs), b.weight+encoded.getWeight()
}
