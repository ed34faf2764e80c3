package mempool

import (
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// A batch is an RLP list with two elements for each transaction: its raw bytes, and its age in milliseconds.
const (
	maxBatchTransactions = 256
	// maxBatchBytes bounds the summed sizes of a batch's transactions.
	maxBatchBytes        = maxTransactionBytes
	maxRLPPrefixBytes    = 4
	maxAgeBytes          = 3
	maxBatchMessageBytes = maxBatchBytes + maxBatchTransactions*(maxRLPPrefixBytes+maxAgeBytes) + maxRLPPrefixBytes
	// maxAge is the highest age that a batch can state. It fits maxAgeBytes.
	maxAge = time.Minute
)

// batchItem is a forwarded transaction. age is the time since its submission, as its entry node claims.
type batchItem struct {
	raw []byte
	age time.Duration
}

// encodeBatches splits items, each of at most maxTransactionBytes, into messages.
func encodeBatches(items []batchItem) (messages [][]byte) {
	for len(items) > 0 {
		var elements []any
		count, byteCount := 0, 0
		for count < min(len(items), maxBatchTransactions) && (count == 0 || byteCount+len(items[count].raw) <= maxBatchBytes) {
			elements = append(elements, items[count].raw, uint64(min(items[count].age, maxAge).Milliseconds()))
			byteCount += len(items[count].raw)
			count++
		}
		messages, items = append(messages, protocol.MustEncodeRLP(elements)), items[count:]
	}
	return messages
}

// decodeBatch returns slices of message.
func decodeBatch(message []byte) (items []batchItem, err error) {
	content, trailing, err := rlp.SplitList(message)
	if err != nil || len(trailing) > 0 {
		return nil, errkind.Invalidf("transaction batch is not one RLP list")
	}
	for len(content) > 0 {
		var raw []byte
		var ageMilliseconds uint64
		if raw, content, err = rlp.SplitString(content); err == nil {
			ageMilliseconds, content, err = rlp.SplitUint64(content)
		}
		switch {
		case err != nil:
			return nil, errkind.Invalidf("transaction %d of a batch: %w", len(items), err)
		case ageMilliseconds > uint64(maxAge.Milliseconds()):
			return nil, errkind.Invalidf("transaction %d of a batch has an age of %d ms, the limit is %s", len(items), ageMilliseconds, maxAge)
		case len(items) == maxBatchTransactions:
			return nil, errkind.Invalidf("batch has more than %d transactions", maxBatchTransactions)
		}
		items = append(items, batchItem{raw, time.Duration(ageMilliseconds) * time.Millisecond})
	}
	return items, nil
}
