package mempool

import (
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// A batch is the RLP list of raw transactions, each as a byte string.
const (
	maxBatchTransactions = 256
	// maxBatchBytes bounds the summed sizes of a batch's transactions.
	maxBatchBytes        = maxTransactionBytes
	maxRLPPrefixBytes    = 4
	maxBatchMessageBytes = maxBatchBytes + (maxBatchTransactions+1)*maxRLPPrefixBytes
)

// encodeBatches splits transactions, each of at most maxTransactionBytes, into messages.
func encodeBatches(transactions [][]byte) (messages [][]byte) {
	for len(transactions) > 0 {
		count, byteCount := 1, len(transactions[0])
		for count < min(len(transactions), maxBatchTransactions) && byteCount+len(transactions[count]) <= maxBatchBytes {
			byteCount += len(transactions[count])
			count++
		}
		messages, transactions = append(messages, protocol.MustEncodeRLP(transactions[:count])), transactions[count:]
	}
	return messages
}

// decodeBatch returns slices of message.
func decodeBatch(message []byte) (transactions [][]byte, err error) {
	content, trailing, err := rlp.SplitList(message)
	if err != nil || len(trailing) > 0 {
		return nil, errkind.Invalidf("transaction batch is not one RLP list")
	}
	for len(content) > 0 {
		var raw []byte
		if raw, content, err = rlp.SplitString(content); err != nil {
			return nil, errkind.Invalidf("transaction %d of a batch: %w", len(transactions), err)
		}
		if len(transactions) == maxBatchTransactions {
			return nil, errkind.Invalidf("batch has more than %d transactions", maxBatchTransactions)
		}
		transactions = append(transactions, raw)
	}
	return transactions, nil
}
