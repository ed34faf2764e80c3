package check

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

const (
	// queriesPerScriptRead counts the balance, the page and the spender.
	queriesPerScriptRead = 3
	// cachedScriptCount covers the scripts that the monitor queries at two pins. Every validator is asked for the same ones.
	cachedScriptCount = 128
)

type scriptAtPin struct{ scriptHash, pinHash common.Hash }

func (c *checker) checkScriptRead(read *record.ScriptRead) {
	c.addChecked(ScriptAnswers, queriesPerScriptRead)
	if !c.selectPin(ScriptAnswers, read.Validator, read.LocalHeight, read.PinHash) {
		return
	}
	reportDifference := func(query string, actual, expected any) {
		c.addViolation(ScriptAnswers, "validator %d answered %+v for %s in block %d, expected %+v", read.Validator, actual, query, read.LocalHeight, expected)
	}
	unspent := c.listUnspentOutputs(scriptAtPin{read.ScriptHash, read.PinHash})
	var value, outputCount uint64
	for index := range unspent {
		if output := &unspent[index]; output.Confirmations >= read.MinConfirmations {
			value, outputCount = value+output.Value, outputCount+1
		}
	}
	if actual, expected := [...]uint64{read.Value, read.OutputCount}, [...]uint64{value, outputCount}; actual != expected {
		reportDifference("the value and count of script "+read.ScriptHash.Hex(), actual, expected)
	}
	start, _ := slices.BinarySearchFunc(unspent, read.Cursor, func(output pinapi.ListedOutput, cursor common.Hash) int { return computeCursor(output).Cmp(cursor) })
	listed := unspent[start:]
	var nextCursor common.Hash
	if uint64(len(listed)) > read.PageLength {
		listed, nextCursor = listed[:read.PageLength], computeCursor(listed[read.PageLength])
	}
	if !slices.Equal(read.Outputs, listed) {
		reportDifference("a page of script "+read.ScriptHash.Hex(), read.Outputs, listed)
	}
	if read.NextCursor != nextCursor {
		reportDifference("the next cursor of script "+read.ScriptHash.Hex(), read.NextCursor, nextCursor)
	}
	if status, spender := c.predictOutput(read.Outpoint).Status, c.external.GetSpender(read.Outpoint); read.Status != status || read.Spender != spender {
		reportDifference("the spender of an output of "+read.Outpoint.Txid.Hex(), []any{read.Status, read.Spender}, []any{status, spender})
	}
}

// listUnspentOutputs returns the outputs in the order of their cursors. The model must be at the pin of key.
func (c *checker) listUnspentOutputs(key scriptAtPin) []pinapi.ListedOutput {
	unspent, isCached := c.unspentByScript.Get(key)
	if isCached {
		return unspent
	}
	for _, outpoint := range c.external.ListScriptOutpoints(key.scriptHash) {
		if output := c.predictOutput(outpoint); output.Status == pinapi.StatusUnspent {
			unspent = append(unspent, pinapi.ListedOutput{Outpoint: outpoint, Output: output})
		}
	}
	slices.SortFunc(unspent, func(a, b pinapi.ListedOutput) int { return computeCursor(a).Cmp(computeCursor(b)) })
	c.unspentByScript.Add(key, unspent)
	return unspent
}

// computeCursor returns the height, the first 24 bytes of the txid, and vout.
func computeCursor(output pinapi.ListedOutput) common.Hash {
	cursor := append(binary.BigEndian.AppendUint32(make([]byte, 0, common.HashLength), output.Height), output.Txid[:24]...)
	return common.Hash(binary.BigEndian.AppendUint32(cursor, output.Vout))
}
