package execution

import (
	"context"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/execution/senderhint"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/keccak"
	"github.com/pinchain/pinchain/internal/platform/rlpencode"
)

// parseChunkLength is the number of entries that one goroutine parses together. It has enough long transactions to fill
// the lanes of package keccak.
const parseChunkLength = 128

// parsedTransaction is a transaction before its sender is known.
type parsedTransaction struct {
	raw []byte
	// entry is set only by parseUncached.
	entry *payloadEntry

	// Either transaction or err is nil. The transaction's Raw is raw itself, and it has no Sender.
	transaction *Transaction
	err         error
	// signature and isWellFormed are the results of senderhint.ParseSignature.
	signature    senderhint.Signature
	isWellFormed bool
}

// hashBuffers is the scratch memory of parseTransactions.
type hashBuffers struct {
	signedData []byte
	inputs     [][]byte
	hashes     []common.Hash
}

var hashBufferPool = sync.Pool{New: func() any { return new(hashBuffers) }}

// parseTransactions sets the results of each element of batch. go-ethereum accepts only canonical encodings, so both
// hashes of a transaction follow from its raw bytes, and those of the whole batch are computed together.
func parseTransactions(signer types.Signer, batch []parsedTransaction) {
	buffers := hashBufferPool.Get().(*hashBuffers)
	defer hashBufferPool.Put(buffers)
	inputs, signedData, chainID := buffers.inputs[:0], buffers.signedData[:0], signer.ChainID().Bytes()
	for index := range batch {
		parsed := &batch[index]
		if parsed.transaction, parsed.err = parseTransaction(parsed.raw); parsed.err == nil {
			start := len(signedData)
			signedData = appendSignedData(signedData, parsed.raw, chainID)
			inputs = append(inputs, parsed.raw, signedData[start:])
		}
	}
	hashes := slices.Grow(buffers.hashes[:0], len(inputs))[:len(inputs)]
	keccak.ComputeHashes(inputs, hashes)
	clear(inputs)
	*buffers = hashBuffers{signedData, inputs, hashes}
	for index := range batch {
		if parsed := &batch[index]; parsed.err == nil {
			parsed.transaction.hash = hashes[0]
			parsed.signature, parsed.isWellFormed = senderhint.ParseSignatureOfHash(signer, parsed.transaction.Transaction, hashes[1])
			hashes = hashes[2:]
		}
	}
}

func parseTransaction(raw []byte) (*Transaction, error) {
	allocated := new(struct {
		outer Transaction
		inner types.Transaction
	})
	if err := allocated.inner.UnmarshalBinary(raw); err != nil {
		return nil, errkind.Invalidf("decode transaction: %w", err)
	}
	if allocated.inner.Type() == types.BlobTxType {
		return nil, errkind.Invalidf("%w: blob transaction", types.ErrTxTypeNotSupported)
	}
	allocated.outer.Transaction, allocated.outer.Raw = &allocated.inner, raw
	return &allocated.outer, nil
}

// appendSignedData appends what the sender of raw signed, if raw is valid and for the chain with the big-endian chainID.
// That is raw without the three last fields v, r and s. In a legacy transaction, chainID, 0 and 0 replace them (EIP-155).
func appendSignedData(buffer, raw, chainID []byte) []byte {
	var replacement []byte
	if raw[0] >= firstLegacyByte {
		replacement = rlp.AppendUint64(rlp.AppendUint64(rlpencode.AppendString(make([]byte, 0, 16), chainID), 0), 0)
	} else {
		buffer, raw = append(buffer, raw[0]), raw[1:]
	}
	fields, _, _ := rlp.SplitList(raw) // Neither this call nor those below fail for a valid raw.
	var lastOffsets [3]int
	for remaining := fields; len(remaining) > 0; _, _, remaining, _ = rlp.Split(remaining) {
		lastOffsets = [3]int{lastOffsets[1], lastOffsets[2], len(fields) - len(remaining)}
	}
	signedFields := fields[:lastOffsets[0]]
	buffer = rlpencode.AppendListHeader(buffer, len(signedFields)+len(replacement))
	return append(append(buffer, signedFields...), replacement...)
}

// parseUncached sets the transaction of each cached entry of batch, and returns the other well-formed ones.
func (d *entryDecoder) parseUncached(batch []*payloadEntry) []*parsedTransaction {
	results := make([]parsedTransaction, len(batch))
	runInParallel(context.Background(), d.threadCount, (len(batch)+parseChunkLength-1)/parseChunkLength, func(chunkIndex int) {
		start := chunkIndex * parseChunkLength
		uncached := results[start:start]
		for _, entry := range batch[start:min(start+parseChunkLength, len(batch))] {
			entry.transaction = d.cache.findTransaction(entry.raw)
			if entry.isCached = entry.transaction != nil; !entry.isCached {
				uncached = append(uncached, parsedTransaction{raw: entry.raw, entry: entry})
			}
		}
		parseTransactions(d.cache.signer, uncached)
	})
	wellFormed := make([]*parsedTransaction, 0, len(results))
	for index := range results {
		if results[index].isWellFormed {
			wellFormed = append(wellFormed, &results[index])
		}
	}
	return wellFormed
}
