package chainstore

import (
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/listtrie"
)

// Block is the result of executing one payload. It is shared between goroutines and never mutated.
type Block struct {
	*types.Block
	// Receipts and Senders have one entry for each transaction.
	Receipts types.Receipts
	Senders  []common.Address
	Payload  protocol.PayloadHeader
	// Skipped lists the payload's transactions that were left out, including repetitions of
	// included ones. It is not stored, so it is nil in a block that was read from disk.
	Skipped []SkippedTransaction
	// Works has one entry for each transaction, which is zero under rules version 1. It is not stored.
	Works []protocol.TransactionWork
	// EntryIndexes has the index in the payload of each transaction except that of the system. It is not stored.
	EntryIndexes []int
	// Charges has one entry for each of EntryIndexes. It is not stored.
	Charges []protocol.Charge
	// Window, TipLead and Surplus are those of GetBalance. They are not stored here: with protocol.Rules.HasWindow, the state has them.
	Window           []protocol.WindowEntry
	TipLead, Surplus time.Duration
	// ExecutionTime is how long this node took to derive the block. It is not stored.
	ExecutionTime time.Duration
	// BatchVerifiedCount is the number of signatures for which hints saved this node a recovery. It is not stored.
	BatchVerifiedCount int
	// QueryCount is the number of output and confirmation lookups, reverted calls included.
	QueryCount uint64
	// TransactionTrie and ReceiptTrie save hashing the block again for proofs. They are nil in a block that was read from disk.
	TransactionTrie, ReceiptTrie *listtrie.Trie
}

// SkippedTransaction is a payload entry that had no effect.
type SkippedTransaction struct {
	// Hash is the Keccak-256 of the entry, which is the transaction hash if the entry decodes.
	Hash common.Hash
	// Reason wraps go-ethereum's error value, such as core.ErrNonceTooLow.
	Reason error
	// IsDeferred means that the entry may execute in a later block: the work budget cut this one, a nonce gap
	// precedes the entry, or its fee cap is below the base fee. Otherwise it was rejected for its own fault.
	IsDeferred bool
	// ByteCount is the length of the entry.
	ByteCount int
	// The remaining fields are zero unless execution has decoded the entry. Cost is the balance that it requires.
	Sender             common.Address
	Nonce              uint64
	Cost               *big.Int
	AuthorizationCount int
}

// Height returns the block number.
func (b *Block) Height() protocol.Height { return b.Payload.Height }

// PayloadHash returns the hash of the payload from which b was derived.
func (b *Block) PayloadHash() common.Hash { return b.MixDigest() }

// Header is a Block without its transactions and receipts. It is never mutated.
type Header struct {
	*types.Header
	Payload          protocol.PayloadHeader
	TransactionCount uint64
	QueryCount       uint64
}

// ExtractHeader returns the Header of b.
func (b *Block) ExtractHeader() *Header {
	return &Header{Header: b.Header(), Payload: b.Payload, TransactionCount: uint64(len(b.Receipts)), QueryCount: b.QueryCount}
}

// IncludedTransaction is a transaction of a block, with its result. It is never mutated.
type IncludedTransaction struct {
	Transaction *types.Transaction
	Sender      common.Address
	Receipt     *types.Receipt
	BlockTime   uint64
}

// ExtractTransaction returns the transaction of b at index.
func (b *Block) ExtractTransaction(index uint) *IncludedTransaction {
	return &IncludedTransaction{Transaction: b.Transactions()[index], Sender: b.Senders[index], Receipt: b.Receipts[index], BlockTime: b.Time()}
}

// TransactionLocation is the position of a transaction in the chain.
type TransactionLocation struct {
	Height protocol.Height
	Index  uint
}
