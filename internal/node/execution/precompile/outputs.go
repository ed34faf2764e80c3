package precompile

import (
	"encoding/binary"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution/abiword"
)

const bitsPerWord = 8 * abiword.Size

func (c *Contract) getOutput(arguments []byte) ([]byte, error) {
	vout, isValid := parseUint[uint32](arguments[abiword.Size:])
	if !isValid {
		return nil, errMalformedInput
	}
	c.queryCount++
	output, err := c.view.GetOutput(decodeOutpoint(arguments, vout))
	if err != nil {
		return nil, err
	}
	return c.encodeOutput(&output), nil
}

func (c *Contract) getOutputByID(id []byte) ([]byte, error) {
	outputs, err := c.lookUpIDs(id)
	if err != nil {
		return nil, err
	}
	return c.encodeOutput(&outputs[0]), nil
}

func (c *Contract) isUnspent(id []byte) ([]byte, error) {
	outputs, err := c.lookUpIDs(id)
	if err != nil {
		return nil, err
	}
	return c.encodeTuple(abiword.FromBool(outputs[0].Status == bitcoin.StatusUnspent)), nil
}

func (c *Contract) getConfirmations(txid []byte) ([]byte, error) {
	confirmations, err := c.lookUpConfirmations(txid)
	if err != nil {
		return nil, err
	}
	return c.encodeTuple(abiword.FromUint(confirmations), abiword.FromBool(confirmations > 0)), nil
}

func (c *Contract) getOutputBatch(outpoints []byte) ([]byte, error) {
	c.outpoints = c.outpoints[:0]
	for outpoint := range slices.Chunk(outpoints, outpointBytes) {
		c.outpoints = append(c.outpoints, decodeOutpoint(outpoint, binary.BigEndian.Uint32(outpoint[abiword.Size:])))
	}
	outputs := c.prepareOutputs(len(c.outpoints))
	if err := c.view.GetOutputs(c.outpoints, outputs); err != nil {
		return nil, err
	}
	return c.encodePackedOutputs(outputs), nil
}

func (c *Contract) getOutputByIDBatch(ids []byte) ([]byte, error) {
	outputs, err := c.lookUpIDs(ids)
	if err != nil {
		return nil, err
	}
	return c.encodePackedOutputs(outputs), nil
}

func (c *Contract) isUnspentBatch(ids []byte) ([]byte, error) {
	outputs, err := c.lookUpIDs(ids)
	if err != nil {
		return nil, err
	}
	encoding, bitmap := buildDynamicResult(&c.result, (len(outputs)+bitsPerWord-1)/bitsPerWord, abiword.Size)
	for index := range outputs {
		if outputs[index].Status == bitcoin.StatusUnspent {
			word, bit := bitmap[index/bitsPerWord*abiword.Size:], index%bitsPerWord
			word[abiword.Size-1-bit/8] |= 1 << (bit % 8)
		}
	}
	return encoding, nil
}

func (c *Contract) getConfirmationsBatch(txids []byte) ([]byte, error) {
	count := len(txids) / abiword.Size
	encoding, words := buildDynamicResult(&c.result, count, abiword.Size)
	hashes, confirmations := make([]chainhash.Hash, count), make([]uint32, count)
	for index := range hashes {
		hashes[index] = bitcoin.FromDisplayOrder([32]byte(txids[index*abiword.Size:]))
	}
	c.queryCount += uint64(count)
	if err := c.view.GetConfirmationsBatch(hashes, confirmations); err != nil {
		return nil, err
	}
	for index := range confirmations {
		putWord(words, index, abiword.FromUint(confirmations[index]))
	}
	return encoding, nil
}

// decodeOutpoint reads the txid from the first word of encoding.
func decodeOutpoint(encoding []byte, vout uint32) wire.OutPoint {
	return wire.OutPoint{Hash: bitcoin.FromDisplayOrder([32]byte(encoding)), Index: vout}
}

func (c *Contract) lookUpConfirmations(txid []byte) (uint32, error) {
	c.queryCount++
	return c.view.GetConfirmations(bitcoin.FromDisplayOrder([32]byte(txid)))
}

// lookUpIDs returns the outputs of concatenated ids, in a buffer that the next call overwrites.
func (c *Contract) lookUpIDs(ids []byte) ([]bitcoin.Output, error) {
	c.ids = c.ids[:0]
	for id := range slices.Chunk(ids, abiword.Size) {
		c.ids = append(c.ids, bitcoin.OutputID(id))
	}
	return c.readOutputs()
}

// readOutputs returns the outputs of c.ids, in a buffer that the next call overwrites.
func (c *Contract) readOutputs() ([]bitcoin.Output, error) {
	outputs := c.prepareOutputs(len(c.ids))
	return outputs, c.view.GetOutputsByID(c.ids, outputs)
}

// prepareOutputs counts lookupCount lookups, and returns the zeroed buffer for their answers.
func (c *Contract) prepareOutputs(lookupCount int) []bitcoin.Output {
	c.outputs = append(c.outputs[:0], make([]bitcoin.Output, lookupCount)...)
	c.queryCount += uint64(lookupCount)
	return c.outputs
}

// encodeOutput returns output as IExternalChain.Output.
func (c *Contract) encodeOutput(output *bitcoin.Output) []byte {
	return c.encodeTuple(
		output.ID,
		abiword.FromUint(output.Status),
		abiword.FromUint(output.Value),
		output.ScriptHash,
		abiword.FromUint(output.Height),
		abiword.FromUint(output.Confirmations),
		abiword.FromBool(output.Coinbase),
		abiword.FromUint(output.SpentHeight),
	)
}

func (c *Contract) encodePackedOutputs(outputs []bitcoin.Output) []byte {
	encoding, packed := buildDynamicResult(&c.result, 2*len(outputs), abiword.Size)
	for index := range outputs {
		putPackedOutput(packed, index, &outputs[index])
	}
	return encoding
}

// putPackedOutput stores the two words of a batch answer: the summary, then the script hash. The summary is
//
//	| zero, 10 | coinbase, 1 | status, 1 | spent height, 4 | confirmations, 4 | height, 4 | value, 8 |
func putPackedOutput(packed []byte, index int, output *bitcoin.Output) {
	var summary [abiword.Size]byte
	if output.Coinbase {
		summary[10] = 1
	}
	summary[11] = byte(output.Status)
	binary.BigEndian.PutUint32(summary[12:], uint32(output.SpentHeight))
	binary.BigEndian.PutUint32(summary[16:], output.Confirmations)
	binary.BigEndian.PutUint32(summary[20:], uint32(output.Height))
	binary.BigEndian.PutUint64(summary[24:], output.Value)
	putWord(packed, 2*index, summary)
	putWord(packed, 2*index+1, output.ScriptHash)
}
