package check

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

var (
	getConfirmationsSelector = crypto.Keccak256([]byte("getConfirmations(bytes32)"))[:4]
	getBalanceSelector       = crypto.Keccak256([]byte("getBalance(bytes32,uint32)"))[:4]
)

// countRecordedQueries returns the number of queries of the view that transaction records, or calls directly.
func (c *contractChecker) countRecordedQueries(transaction *userTransaction) uint64 {
	if to := transaction.signed.To(); to != nil && *to == systemAddress && bytes.HasPrefix(transaction.signed.Data(), getBalanceSelector) {
		return 1
	}
	if bytes.HasPrefix(findRecordedInput(transaction, systemAddress), getConfirmationsSelector) {
		return 1
	}
	return c.model.CountViewQueries(findRecordedInput(transaction, c.book.Lend))
}

// findRecordedInput returns the input of the view of target that transaction records, with its padding, or nil.
// Such a transaction is a creation whose constructor arguments are the target, and the offset, length and bytes of the input.
func findRecordedInput(transaction *userTransaction, target common.Address) []byte {
	argumentHead := slices.Concat(common.LeftPadBytes(target[:], common.HashLength), common.LeftPadBytes([]byte{2 * common.HashLength}, common.HashLength))
	_, argumentTail, isRecorder := bytes.Cut(transaction.signed.Data(), argumentHead)
	if transaction.signed.To() != nil || !isRecorder || len(argumentTail) < common.HashLength {
		return nil
	}
	return argumentTail[common.HashLength:]
}
