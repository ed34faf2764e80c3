package check

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// queriesPerScriptRead counts the balance, the page and the spender.
const queriesPerScriptRead = 3

func (c *checker) checkScriptRead(read *record.ScriptRead) {
	c.addChecked(ScriptAnswers, queriesPerScriptRead)
	if !c.selectPin(ScriptAnswers, read.Validator, read.LocalHeight, read.PinHash) {
		return
	}
	reportDifference := func(query string, actual, expected any) {
		c.addViolation(ScriptAnswers, "validator %d answered %+v for %s in block %d, expected %+v", read.Validator, actual, query, read.LocalHeight, expected)
	}
	var value, outputCount uint64
	var listed []pinapi.ListedOutput
	for _, outpoint := range c.external.ListScriptOutpoints(read.ScriptHash) {
		output := pinapi.ListedOutput{Outpoint: outpoint, Output: c.predictOutput(outpoint)}
		if output.Status != pinapi.StatusUnspent {
			continue
		}
		if output.Confirmations >= read.MinConfirmations {
			value, outputCount = value+output.Value, outputCount+1
		}
		if computeCursor(output).Cmp(read.Cursor) >= 0 {
			listed = append(listed, output)
		}
	}
	if actual, expected := [...]uint64{read.Value, read.OutputCount}, [...]uint64{value, outputCount}; actual != expected {
		reportDifference("the value and count of script "+read.ScriptHash.Hex(), actual, expected)
	}
	slices.SortFunc(listed, func(a, b pinapi.ListedOutput) int { return computeCursor(a).Cmp(computeCursor(b)) })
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

// computeCursor returns the height, the first 24 bytes of the txid, and vout.
func computeCursor(output pinapi.ListedOutput) common.Hash {
	cursor := append(binary.BigEndian.AppendUint32(make([]byte, 0, common.HashLength), output.Height), output.Txid[:24]...)
	return common.Hash(binary.BigEndian.AppendUint32(cursor, output.Vout))
}
