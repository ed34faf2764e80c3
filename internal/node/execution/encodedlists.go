package execution

import (
	"bytes"
	"cmp"
	"math/big"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/execution/chainstore"
	"github.com/pinchain/pinchain/internal/protocol"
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
	const longListTag = 0xf7 // The Bloom filter makes every receipt longer than 55 bytes.
	fields, _, listErr := rlp.SplitList(l.receipts[index])
	_, afterStatus, statusErr := rlp.SplitString(fields)
	_, logs, gasErr := rlp.SplitString(afterStatus)
	bloom, bloomErr := l.blooms.ComputeBloom(logs)
	l.err = cmp.Or(l.err, listErr, statusErr, gasErr, bloomErr)
	if transactionType := l.transactions[index].Type(); transactionType != types.LegacyTxType {
		buffer.WriteByte(transactionType)
	}
	encodedBloom := protocol.MustEncodeRLP(&bloom)
	contentLength := big.NewInt(int64(len(fields) + len(encodedBloom))).Bytes()
	for _, part := range [][]byte{{longListTag + byte(len(contentLength))}, contentLength, fields[:len(fields)-len(logs)], encodedBloom, logs} {
		buffer.Write(part)
	}
}
