package execution

import "github.com/pinchain/pinchain/internal/node/execution/senderhint"

// GetHint returns the verified sender hint, or nil. The caller must not modify it.
func (t *Transaction) GetHint() *senderhint.Hint { return t.hint }

// DecodeBatch returns the result of Decode for each of encodings, or nil for an invalid one.
// hints is empty, or has an untrusted senderhint.Hint for each.
func (c *TransactionCache) DecodeBatch(encodings [][]byte, hints []byte) []*Transaction {
	batch := make([]*payloadEntry, len(hints)/senderhint.Size)
	for index := range batch {
		batch[index] = &payloadEntry{raw: encodings[index], hint: getHint(hints, index)}
	}
	(&entryDecoder{cache: c, threadCount: 1}).verifyHints(batch)
	transactions := make([]*Transaction, len(encodings))
	for index, raw := range encodings {
		if index < len(batch) && batch[index].transaction != nil {
			if transactions[index] = batch[index].transaction; !batch[index].isCached {
				c.addTransaction(transactions[index])
			}
		} else {
			transactions[index], _ = c.Decode(raw)
		}
	}
	return transactions
}
