package execution

import (
	"bytes"
	"cmp"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/execution/chainstore"
	"github.com/pinchain/pinchain/internal/platform/rlpencode"
)

// encodedTransactions is a types.DerivableList of EIP-2718 encodings.
type encodedTransactions [][]byte

func (l encodedTransactions) Len() int                                    { return len(l) }
func (l encodedTransactions) EncodeIndex(index int, buffer *bytes.Buffer) { buffer.Write(l[index]) }

// encodedReceipts is a types.DerivableList of types.ReceiptForStorage encodings. It decodes no log.
type encodedReceipts struct {
	transactions types.Transactions
	receipts     [][]byte
	blooms       chainstore.BloomHasher
	// err is the first failure of EncodeIndex.
	err error
}

func (l *encodedReceipts) Len() int { return len(l.receipts) }

// EncodeIndex writes the list of status, cumulative gas, Bloom filter and logs. Unlike rlp.Encode, it copies the logs only once.
func (l *encodedReceipts) EncodeIndex(index int, buffer *bytes.Buffer) {
	fields, _, listErr := rlp.SplitList(l.receipts[index])
	_, afterStatus, statusErr := rlp.SplitString(fields)
	_, logs, gasErr := rlp.SplitString(afterStatus)
	bloom, bloomErr := l.blooms.ComputeBloom(logs)
	l.err = cmp.Or(l.err, listErr, statusErr, gasErr, bloomErr)
	buffer.Write(appendReceiptStart(buffer.AvailableBuffer(), l.transactions[index].Type(), fields[:len(fields)-len(logs)], &bloom, len(logs)))
	buffer.Write(logs)
}

// appendReceiptStart appends the consensus encoding of a receipt up to its logs, whose encoded list has logListBytes.
func appendReceiptStart(buffer []byte, transactionType byte, encodedStatusAndGas []byte, bloom *types.Bloom, logListBytes int) []byte {
	if transactionType != types.LegacyTxType {
		buffer = append(buffer, transactionType)
	}
	buffer = rlpencode.AppendListHeader(buffer, len(encodedStatusAndGas)+int(rlp.BytesSize(bloom[:]))+logListBytes)
	return rlpencode.AppendString(append(buffer, encodedStatusAndGas...), bloom[:])
}

// consensusReceipts is types.Receipts without reflection, for receipts that have a status.
type consensusReceipts types.Receipts

func (l consensusReceipts) Len() int { return len(l) }

func (l consensusReceipts) EncodeIndex(index int, buffer *bytes.Buffer) {
	receipt := l[index]
	statusAndGas := chainstore.AppendStatusAndGas(make([]byte, 0, 16), receipt)
	encoding := appendReceiptStart(buffer.AvailableBuffer(), receipt.Type, statusAndGas, &receipt.Bloom, chainstore.CountLogListBytes(receipt.Logs))
	buffer.Write(chainstore.AppendLogList(encoding, receipt.Logs))
}
