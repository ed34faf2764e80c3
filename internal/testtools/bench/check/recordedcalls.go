package check

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
)

var recorderCode = common.FromHex(contracts.CallRecorderMetaData.Bin)

// findRecordedInput returns the input of the view of Dolmen Lend that transaction records, with its padding, or nil.
func (c *contractChecker) findRecordedInput(transaction *userTransaction) []byte {
	// The constructor's arguments are the target, and the offset, length and bytes of the input.
	const inputOffset = 3 * common.HashLength
	arguments, isRecorder := bytes.CutPrefix(transaction.signed.Data(), recorderCode)
	if transaction.signed.To() != nil || !isRecorder || len(arguments) < inputOffset || common.BytesToAddress(arguments[:common.HashLength]) != c.book.Lend {
		return nil
	}
	return arguments[inputOffset:]
}
