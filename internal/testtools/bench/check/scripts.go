package check

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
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
	var (
		value, outputCount uint64
		listed             []pinapi.ListedOutput
		nextCursor         common.Hash
	)
	cursorHeight, pinHeight := binary.BigEndian.Uint32(read.Cursor[:]), c.external.GetPinHeight()
	for output := range c.external.IterateUnspentOutputs(read.ScriptHash) {
		if pinHeight-output.Creator.Height+1 >= read.MinConfirmations {
			value, outputCount = value+output.Value, outputCount+1
		}
		if output.Creator.Height < cursorHeight || nextCursor != (common.Hash{}) {
			continue
		}
		switch cursor := computeCursor(output); {
		case cursor.Cmp(read.Cursor) < 0:
		case uint64(len(listed)) < read.PageLength:
			listed = append(listed, pinapi.ListedOutput{Outpoint: output.Outpoint, Output: c.predictOutput(output.Outpoint)})
		default:
			nextCursor = cursor
		}
	}
	if actual, expected := [...]uint64{read.Value, read.OutputCount}, [...]uint64{value, outputCount}; actual != expected {
		reportDifference("the value and count of script "+read.ScriptHash.Hex(), actual, expected)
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
func computeCursor(output *chainmodel.ScriptOutput) common.Hash {
	cursor := append(binary.BigEndian.AppendUint32(make([]byte, 0, common.HashLength), output.Creator.Height), output.Txid[:24]...)
	return common.Hash(binary.BigEndian.AppendUint32(cursor, output.Vout))
}
