package record

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client/pinapi"
)

// Pin is a pinapi.Pin that RLP can encode.
type Pin struct {
	pinapi.ExternalBlock
	Work       *big.Int
	ReorgCount uint64
}

// ValidatorStatus is one poll of a validator. The fields are those of pinapi.NodeStatus.
type ValidatorStatus struct {
	Validator uint
	// Time is the arrival of the answer.
	Time Time
	// Error is the reason why there was no answer. The fields below are then zero.
	Error string

	Syncing                          bool
	CertifiedHeight, ExecutedHeight  uint64
	Epoch                            uint32
	Term                             uint64
	CertifiedHash                    common.Hash
	SuperfinalHeight, AnchoredHeight uint64
	Pin, ObserverTip                 pinapi.ExternalBlock

	// Leader is valid if HasLeader is set. FollowsPlannedEnd means that the previous term ended as planned.
	Leader                       uint
	HasLeader, FollowsPlannedEnd bool
}

// IsServing reports whether the validator answered, and accepts reads.
func (s *ValidatorStatus) IsServing() bool { return s.Time != 0 && s.Error == "" && !s.Syncing }

// SimulatorStatus is one poll of the simulator.
type SimulatorStatus struct {
	// Time is the arrival of the answer.
	Time Time
	// Tips has the tip of each node, including blocks that are withheld or not yet delivered.
	Tips                   []common.Hash
	IsSplit, IsWithholding bool
	DeliveryDelayMs        uint64
}

// Block is a finalized block, as an honest validator served it after the run.
type Block struct {
	Header *types.Header
	// Hash, TimestampMs, Pin and QueryCount are those of pinapi.BlockSummary.
	Hash         common.Hash
	TimestampMs  uint64
	Pin          Pin
	QueryCount   uint64
	Transactions []Transaction
}

// GetReceipt returns the acknowledgement of the transaction at index.
func (b *Block) GetReceipt(index int) *Receipt {
	transaction := b.Transactions[index]
	return &Receipt{b.Header.Number.Uint64(), b.Hash, uint(index), transaction.Succeeded, transaction.GasUsed, hashLogs(transaction.Logs)}
}

// Transaction is an executed transaction with its outcome.
type Transaction struct {
	// Encoding is the signed transaction in the EIP-2718 encoding.
	Encoding  []byte
	Sender    common.Address
	Succeeded bool
	GasUsed   uint64
	Logs      []Log
}

// NewTransaction combines a signed transaction with its receipt.
func NewTransaction(encoding []byte, sender common.Address, receipt *types.Receipt) Transaction {
	return Transaction{encoding, sender, receipt.Status == types.ReceiptStatusSuccessful, receipt.GasUsed, convertLogs(receipt.Logs)}
}

// ReorgList is the result of pin_getReorgs, up to the last Block. A record has one.
type ReorgList struct {
	Reorgs []pinapi.Reorg
}
