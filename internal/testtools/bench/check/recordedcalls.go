package check

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// findRecordedInput returns the input of the view of Dolmen Lend that transaction records, with its padding, or nil.
// Such a transaction is a creation whose constructor arguments are the target, and the offset, length and bytes of the input.
func (c *contractChecker) findRecordedInput(transaction *userTransaction) []byte {
	argumentHead := slices.Concat(common.LeftPadBytes(c.book.Lend[:], common.HashLength), common.LeftPadBytes([]byte{2 * common.HashLength}, common.HashLength))
	_, argumentTail, isRecorder := bytes.Cut(transaction.signed.Data(), argumentHead)
	if transaction.signed.To() != nil || !isRecorder || len(argumentTail) < common.HashLength {
		return nil
	}
	return argumentTail[common.HashLength:]
}
