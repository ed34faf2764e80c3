package mempooltest

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

// BlockBuilder is a block that a Ledger is deriving.
type BlockBuilder struct {
	Payload *protocol.SealedPayload
	Meter   *protocol.BlockMeter
	BaseFee int64

	ledger   *Ledger
	block    *derivedBlock
	included []*types.Transaction
}

// FindTransaction returns nil unless raw is a result of Ledger.NewTransaction.
func (b *BlockBuilder) FindTransaction(raw []byte) *execution.Transaction {
	return b.ledger.transactions[string(raw)]
}

// GetNonce returns the nonce of address after the transactions so far.
func (b *BlockBuilder) GetNonce(address common.Address) uint64 {
	return b.ledger.getNonce(b.block, address)
}

// AddLoad adds work that takes CPU time and uses no budget.
func (b *BlockBuilder) AddLoad(work protocol.Work) { b.block.load = b.block.load.Add(work) }

// ExecuteTransaction executes transaction, or returns the reason why it is invalid now. It does not check Meter for room.
func (b *BlockBuilder) ExecuteTransaction(transaction *execution.Transaction) error {
	_, err := b.ledger.checkTransaction(b.block, transaction)
	if err == nil {
		b.addPaid(protocol.TipList, transaction)
	}
	return err
}

func (b *BlockBuilder) executeLists() {
	block, cursor := b.block, b.Payload.NewEntryCursor()
	for range b.Payload.Transactions {
		index, list := cursor.TakeEntry(b.Meter)
		raw := b.Payload.Transactions[index]
		transaction := b.FindTransaction(raw)
		skipped := execution.SkippedTransaction{Reason: execution.CheckRoom(b.Meter), IsDeferred: true, ByteCount: len(raw)}
		if skipped.Reason == nil {
			if skipped.IsDeferred, skipped.Reason = b.ledger.checkTransaction(block, transaction); skipped.Reason != nil {
				b.AddLoad(b.Meter.AddSkipped(protocol.Entry{ByteCount: len(raw)}))
				if transaction != nil {
					skipped.Sender, skipped.Nonce, skipped.Cost = transaction.Sender, transaction.Nonce(), transaction.Cost()
				}
			}
		}
		if skipped.Reason != nil {
			skipped.Hash = crypto.Keccak256Hash(raw)
			block.Skipped = append(block.Skipped, skipped)
			continue
		}
		block.EntryIndexes = append(block.EntryIndexes, index)
		b.addPaid(list, transaction)
	}
}

func (b *BlockBuilder) addPaid(list protocol.List, transaction *execution.Transaction) {
	block, spec := b.block, b.ledger.specs[transaction]
	work, timePercent := spec.Work, cmp.Or(spec.TimePercent, 100)
	b.AddLoad(protocol.Work{Total: work.Total * timePercent / 100, Serial: work.Serial * timePercent / 100})
	entry := protocol.Entry{Work: protocol.TransactionWork{Work: work}, GasUsed: min(uint64(work.Total), transaction.Gas()), ByteCount: len(transaction.Raw)}
	block.Charges = append(block.Charges, b.Meter.AddPaid(list, entry))
	b.included, block.nonces[transaction.Sender] = append(b.included, transaction.Transaction), transaction.Nonce()+1
	block.Senders, block.Works = append(block.Senders, transaction.Sender), append(block.Works, entry.Work)
	block.Receipts, block.gasUsed = append(block.Receipts, &types.Receipt{TxHash: transaction.Hash(), GasUsed: entry.GasUsed}), block.gasUsed+entry.GasUsed
}
