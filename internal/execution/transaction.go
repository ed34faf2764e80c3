package execution

import (
	"bytes"
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// transactionCacheBytes holds about 50,000 transactions of 200 bytes: 15 s at 3,000 tx/s.
	transactionCacheBytes = 64 << 20
	// transactionOverheadBytes estimates the memory of a decoded transaction apart from its data.
	transactionOverheadBytes = 900
)

// Transaction is a decoded transaction with a valid signature. It is shared and never mutated.
type Transaction struct {
	*types.Transaction
	// Raw is the EIP-2718 encoding.
	Raw    []byte
	Sender common.Address
}

// TransactionCache decodes transactions and keeps the recent results, so that the mempool and
// execution recover a sender once between them. It is safe for concurrent use.
type TransactionCache struct {
	signer  types.Signer
	decoded *sizedCache[common.Hash, *Transaction]
}

// NewTransactionCache returns an empty cache for the transactions of network.
func NewTransactionCache(network *protocol.Network) *TransactionCache {
	return &TransactionCache{
		signer: types.LatestSigner(NewChainConfig(network)),
		decoded: newSizedCache[common.Hash](transactionCacheBytes, func(transaction *Transaction) int {
			return 2*len(transaction.Raw) + transactionOverheadBytes
		}),
	}
}

// Decode parses raw, which it does not retain, and recovers the sender. It refuses blob
// transactions and those of the system sender. Every error wraps errkind.ErrInvalid.
func (c *TransactionCache) Decode(raw []byte) (*Transaction, error) {
	hash := crypto.Keccak256Hash(raw)
	if transaction, found := c.decoded.getValue(hash); found {
		return transaction, nil
	}
	decoded := new(types.Transaction)
	if err := decoded.UnmarshalBinary(raw); err != nil {
		return nil, errkind.Invalidf("decode transaction: %w", err)
	}
	if decoded.Type() == types.BlobTxType {
		return nil, errkind.Invalidf("%w: blob transaction", types.ErrTxTypeNotSupported)
	}
	sender, err := types.Sender(c.signer, decoded)
	if err != nil {
		return nil, errkind.Invalidf("%w: %w", txpool.ErrInvalidSender, err)
	}
	if sender == system.Sender {
		return nil, errkind.Invalidf("%w: %s is reserved for system transactions", txpool.ErrInvalidSender, sender)
	}
	transaction := &Transaction{Transaction: decoded, Raw: bytes.Clone(raw), Sender: sender}
	c.decoded.addValue(hash, transaction)
	return transaction, nil
}

// decodeAll decodes a payload's transactions in parallel, and keeps their order.
func (c *TransactionCache) decodeAll(ctx context.Context, encodings [][]byte) ([]*Transaction, []SkippedTransaction, error) {
	decoded, errs := make([]*Transaction, len(encodings)), make([]error, len(encodings))
	runInParallel(ctx, runtime.GOMAXPROCS(0), len(encodings), func(index int) {
		decoded[index], errs[index] = c.Decode(encodings[index])
	})
	if err := ctx.Err(); err != nil {
		return nil, nil, err
	}
	var skipped []SkippedTransaction
	transactions := decoded[:0]
	for index, err := range errs {
		if err != nil {
			skipped = append(skipped, SkippedTransaction{Hash: crypto.Keccak256Hash(encodings[index]), Reason: err})
		} else {
			transactions = append(transactions, decoded[index])
		}
	}
	return transactions, skipped, nil
}

// runInParallel starts runTask for each index below taskCount in ascending order, until ctx ends,
// and waits for the started tasks.
func runInParallel(ctx context.Context, workerCount, taskCount int, runTask func(index int)) {
	var (
		workers      sync.WaitGroup
		startedCount atomic.Int64
	)
	for range min(workerCount, taskCount) {
		workers.Go(func() {
			for ctx.Err() == nil {
				index := int(startedCount.Add(1)) - 1
				if index >= taskCount {
					return
				}
				runTask(index)
			}
		})
	}
	workers.Wait()
}

// ReadGasLimit returns the gas limit of an encoded transaction without allocating. It succeeds,
// with the same value, for every encoding that Decode accepts. Every error wraps errkind.ErrInvalid.
func ReadGasLimit(raw []byte) (uint64, error) {
	const firstLegacyByte = 0x80 // EIP-2718 types are below it
	var precedingFieldCount int
	switch {
	case len(raw) == 0 || raw[0] >= firstLegacyByte:
		precedingFieldCount = 2 // nonce, gas price
	case raw[0] == types.AccessListTxType:
		raw, precedingFieldCount = raw[1:], 3 // chain id, nonce, gas price
	case raw[0] == types.DynamicFeeTxType || raw[0] == types.SetCodeTxType:
		raw, precedingFieldCount = raw[1:], 4 // chain id, nonce, tip cap, fee cap
	default:
		return 0, errkind.Invalidf("%w: type %d", types.ErrTxTypeNotSupported, raw[0])
	}
	gasLimit, err := readUint64Field(raw, precedingFieldCount)
	if err != nil {
		return 0, errkind.Invalidf("read gas limit of transaction: %w", err)
	}
	return gasLimit, nil
}

// readUint64Field returns the integer at fieldIndex of an RLP list.
func readUint64Field(list []byte, fieldIndex int) (uint64, error) {
	fields, _, err := rlp.SplitList(list)
	for ; err == nil && fieldIndex > 0; fieldIndex-- {
		_, fields, err = rlp.SplitString(fields)
	}
	if err != nil {
		return 0, err
	}
	value, _, err := rlp.SplitUint64(fields)
	return value, err
}
