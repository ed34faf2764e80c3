package traffic

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
)

// The parts of a background transaction have these sizes, in bytes:
//
//	| version, 4 | 0x0001 | count, 1 or 3 | inputs | count, 1 | outputs | witnesses | lock time, 4 |
//	input:   | txid, 32 | vout, 4 | 0x00 | sequence, 4 |
//	output:  | value, 8 | length, 1 | script, 34 or 10 |
//	witness: | 0x01 | length, 1 | OP_DATA_8 | tag, 8 |
//	padded:  | 0x02 | length, 1 | OP_DATA_8 | tag, 8 | length, 1 to 5 | zeros |
//
// The packed form omits all that can be derived, and has less than half the size:
//
//	| input count, 1 | output count, 1 | lock time, 4 | inputs | one uvarint value for each output |
//	input: | txid, 32 | vout, 1 | tag, 8 |
//
// For a transaction of the extreme shapes, | 0x00 | version, 1 | input count, 2 | padding bytes, 4 | replaces the input count.
const (
	// The version of a transaction selects the script of its outputs. Those of unqueuedVersion are short, and in no queue.
	shortScriptVersion = 1
	standardVersion    = 2
	unqueuedVersion    = 3

	versionBytes         = 4
	valueBytes           = 8
	inputCountOffset     = 6
	inputBytes           = 41
	outputBytes          = 43
	witnessBytes         = 11
	lockTimeBytes        = 4
	packedHeaderBytes    = 5
	packedExtensionBytes = 8
	packedInputBytes     = 41
)

// transaction is the content of a background transaction.
type transaction struct {
	version uint32
	// paddingBytes is the length of a second witness item, which only a transaction with one input may have.
	paddingBytes int
	// The values of inputs are not encoded.
	inputs   []Coin
	values   []int64
	lockTime uint32
}

func (t *transaction) deriveTag(vout int) Tag {
	if rank := t.lockTime >> addressRankShift; rank != 0 && vout == 0 {
		return Tag(rank)<<1 | 1
	}
	first := &t.inputs[0].Outpoint
	return Tag(binary.LittleEndian.Uint64(first.Hash[:])+uint64(first.Index)<<16+uint64(vout)<<1) | 1
}

func (t *transaction) getCoin(txid chainhash.Hash, vout int) Coin {
	return Coin{wire.OutPoint{Hash: txid, Index: uint32(vout)}, t.values[vout], t.deriveTag(vout)}
}

// appendCount appends count as a CompactSize integer.
func appendCount(buffer []byte, count int) []byte {
	if wire.VarIntSerializeSize(uint64(count)) == 1 {
		return append(buffer, byte(count))
	}
	extended := bytes.NewBuffer(buffer)
	_ = wire.WriteVarInt(extended, 0, uint64(count)) // A bytes.Buffer does not fail.
	return extended.Bytes()
}

// splitCount returns the result of appendCount that starts encoded, and the rest.
func splitCount(encoded []byte) (count int, rest []byte) {
	if wire.VarIntSerializeSize(uint64(encoded[0])) == 1 {
		return int(encoded[0]), encoded[1:]
	}
	value, _ := wire.ReadVarInt(bytes.NewReader(encoded), 0) // An Encoding is well formed.
	return int(value), encoded[wire.VarIntSerializeSize(value):]
}

// Encoding is a sequence of background transactions in Bitcoin's format, with witnesses. Its methods
// panic on other data.
type Encoding []byte

func (e Encoding) appendTransaction(t *transaction) Encoding {
	e = appendCount(append(binary.LittleEndian.AppendUint32(e, t.version), wire.TxFlagMarker, wire.WitnessFlag), len(t.inputs))
	for index := range t.inputs {
		outpoint := &t.inputs[index].Outpoint
		e = binary.LittleEndian.AppendUint32(append(e, outpoint.Hash[:]...), outpoint.Index)
		e = binary.LittleEndian.AppendUint32(append(e, 0), wire.MaxTxInSequenceNum)
	}
	e = append(e, byte(len(t.values)))
	for vout, value := range t.values {
		e = binary.LittleEndian.AppendUint64(e, uint64(value))
		if t.version == standardVersion {
			e = t.deriveTag(vout).appendOutputScript(append(e, outputScriptBytes))
		} else {
			e = t.deriveTag(vout).appendShortScript(append(e, shortScriptBytes))
		}
	}
	for index := range t.inputs {
		script := t.inputs[index].Tag.buildWitnessScript()
		e = append(append(e, 1, byte(len(script))), script[:]...)
	}
	if t.paddingBytes > 0 {
		e[len(e)-witnessBytes]++
		e = append(appendCount(e, t.paddingBytes), make([]byte, t.paddingBytes)...)
	}
	return binary.LittleEndian.AppendUint32(e, t.lockTime)
}

// encodedTransaction is one transaction of an Encoding, and its variable parts.
type encodedTransaction struct {
	all, inputs, outputs, witnesses []byte
	// outputBytes is the size of one output.
	outputBytes, paddingBytes int
}

func (e Encoding) getFirstTransaction() (first encodedTransaction) {
	inputCount, rest := splitCount(e[inputCountOffset:])
	first.inputs, rest = rest[:inputCount*inputBytes], rest[inputCount*inputBytes:]
	first.outputBytes = valueBytes + 1 + int(rest[1+valueBytes])
	first.outputs = rest[1:][:int(rest[0])*first.outputBytes]
	rest = rest[1+len(first.outputs):]
	first.witnesses = rest[:inputCount*witnessBytes]
	if isPadded := rest[0] > 1; isPadded {
		var padding []byte
		first.paddingBytes, padding = splitCount(rest[witnessBytes:])
		first.witnesses = rest[:len(rest)-len(padding)+first.paddingBytes]
	}
	first.all = e[:len(e)-len(rest)+len(first.witnesses)+lockTimeBytes]
	return first
}

func (e Encoding) iterateTransactions() iter.Seq[encodedTransaction] {
	return func(yield func(encodedTransaction) bool) {
		for rest := e; len(rest) > 0; {
			first := rest.getFirstTransaction()
			if rest = rest[len(first.all):]; !yield(first) {
				return
			}
		}
	}
}

func (e encodedTransaction) appendWithoutWitnesses(buffer []byte) []byte {
	end := len(e.all) - lockTimeBytes
	buffer = append(buffer, e.all[:versionBytes]...)
	return append(append(buffer, e.all[inputCountOffset:end-len(e.witnesses)]...), e.all[end:]...)
}

func (e encodedTransaction) computeTxid() chainhash.Hash {
	var buffer [maxOutputCount * (inputBytes + outputBytes)]byte
	return chainhash.DoubleHashH(e.appendWithoutWitnesses(buffer[:0]))
}

func (e encodedTransaction) getWeight() int64 {
	baseBytes := len(e.all) - len(e.witnesses) - 2
	return int64(baseBytes*(blockchain.WitnessScaleFactor-1) + len(e.all))
}

// decodeInto reuses the slices of t.
func (e encodedTransaction) decodeInto(t *transaction) {
	*t = transaction{
		version: binary.LittleEndian.Uint32(e.all), paddingBytes: e.paddingBytes, inputs: t.inputs[:0], values: t.values[:0],
		lockTime: binary.LittleEndian.Uint32(e.all[len(e.all)-lockTimeBytes:]),
	}
	for input := range slices.Chunk(e.inputs, inputBytes) {
		t.inputs = append(t.inputs, Coin{
			Outpoint: wire.OutPoint{Hash: chainhash.Hash(input), Index: binary.LittleEndian.Uint32(input[chainhash.HashSize:])},
			Tag:      Tag(binary.LittleEndian.Uint64(e.witnesses[(len(t.inputs)+1)*witnessBytes-8:])),
		})
	}
	for output := range slices.Chunk(e.outputs, e.outputBytes) {
		t.values = append(t.values, int64(binary.LittleEndian.Uint64(output)))
	}
}

// AppendWithoutWitnesses appends the transactions to buffer, in the format from before BIP 144.
func (e Encoding) AppendWithoutWitnesses(buffer []byte) []byte {
	buffer = slices.Grow(buffer, len(e))
	for encoded := range e.iterateTransactions() {
		buffer = encoded.appendWithoutWitnesses(buffer)
	}
	return buffer
}

// AppendWitnessHashes appends the wtxid of each transaction to hashes.
func (e Encoding) AppendWitnessHashes(hashes []chainhash.Hash) []chainhash.Hash {
	for encoded := range e.iterateTransactions() {
		hashes = append(hashes, chainhash.DoubleHashH(encoded.all))
	}
	return hashes
}

// ListOutputs returns the outputs of all transactions.
func (e Encoding) ListOutputs() *Outputs {
	var outputs Outputs
	var decoded transaction
	for encoded := range e.iterateTransactions() {
		encoded.decodeInto(&decoded)
		outputs.addTransaction(encoded.computeTxid(), &decoded)
	}
	return &outputs
}

// Pack returns the packed form of e.
func (e Encoding) Pack() []byte {
	packed := make([]byte, 0, len(e)/2)
	var decoded transaction
	for encoded := range e.iterateTransactions() {
		encoded.decodeInto(&decoded)
		if decoded.version == standardVersion && decoded.paddingBytes == 0 && len(decoded.inputs) <= math.MaxUint8 {
			packed = append(packed, byte(len(decoded.inputs)))
		} else {
			packed = binary.LittleEndian.AppendUint16(append(packed, 0, byte(decoded.version)), uint16(len(decoded.inputs)))
			packed = binary.LittleEndian.AppendUint32(packed, uint32(decoded.paddingBytes))
		}
		packed = binary.LittleEndian.AppendUint32(append(packed, byte(len(decoded.values))), decoded.lockTime)
		for _, input := range decoded.inputs {
			packed = append(append(packed, input.Outpoint.Hash[:]...), byte(input.Outpoint.Index))
			packed = binary.LittleEndian.AppendUint64(packed, uint64(input.Tag))
		}
		for _, value := range decoded.values {
			packed = binary.AppendUvarint(packed, uint64(value))
		}
	}
	return packed
}

// AppendUnpacked appends the Encoding for which Pack returned packed to buffer.
func AppendUnpacked(buffer, packed []byte) []byte {
	encoding := Encoding(slices.Grow(buffer, len(packed)*9/4))
	var decoded transaction
	for len(packed) > 0 {
		decoded = transaction{version: standardVersion, inputs: decoded.inputs[:0], values: decoded.values[:0]}
		inputCount := int(packed[0])
		if inputCount > 0 {
			packed = packed[1:]
		} else {
			decoded.version, decoded.paddingBytes = uint32(packed[1]), int(binary.LittleEndian.Uint32(packed[4:]))
			inputCount, packed = int(binary.LittleEndian.Uint16(packed[2:])), packed[packedExtensionBytes:]
		}
		outputCount := packed[0]
		decoded.lockTime, packed = binary.LittleEndian.Uint32(packed[1:]), packed[packedHeaderBytes:]
		for range inputCount {
			decoded.inputs = append(decoded.inputs, Coin{
				Outpoint: wire.OutPoint{Hash: chainhash.Hash(packed), Index: uint32(packed[chainhash.HashSize])},
				Tag:      Tag(binary.LittleEndian.Uint64(packed[chainhash.HashSize+1:])),
			})
			packed = packed[packedInputBytes:]
		}
		for range outputCount {
			value, length := binary.Uvarint(packed)
			decoded.values, packed = append(decoded.values, int64(value)), packed[length:]
		}
		encoding = encoding.appendTransaction(&decoded)
	}
	return encoding
}
