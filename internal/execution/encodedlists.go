package execution

import (
	"bytes"
	"cmp"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/execution/chainstore"
)

// encodedTransactions is a types.DerivableList of EIP-2718 encodings.
type encodedTransactions [][]byte

func (l encodedTransactions) Len() int                                    { return len(l) }
func (l encodedTransactions) EncodeIndex(index int, buffer *bytes.Buffer) { buffer.Write(l[index]) }

// encodedReceipts is a types.DerivableList of types.ReceiptForStorage encodings. It decodes no log.
type encodedReceipts struct {
	transactions types.Transactions
	receipts     [][]byte
	// err is the first failure of EncodeIndex.
	err error
}

func (l *encodedReceipts) Len() int { return len(l.receipts) }

func (l *encodedReceipts) EncodeIndex(index int, buffer *bytes.Buffer) {
	var stored struct{ Status, CumulativeGas, Logs rlp.RawValue }
	decodeErr := rlp.DecodeBytes(l.receipts[index], &stored)
	bloom, bloomErr := chainstore.ComputeBloom(stored.Logs)
	if transactionType := l.transactions[index].Type(); transactionType != types.LegacyTxType {
		buffer.WriteByte(transactionType)
	}
	l.err = cmp.Or(l.err, decodeErr, bloomErr, rlp.Encode(buffer, []any{stored.Status, stored.CumulativeGas, bloom, stored.Logs}))
}
