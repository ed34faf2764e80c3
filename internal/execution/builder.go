package execution

import (
	"cmp"
	"context"
	"hash"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/pinchain/pinchain/internal/execution/precompile"
	"github.com/pinchain/pinchain/internal/execution/state"
	"github.com/pinchain/pinchain/internal/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

// blockBuilder applies the transactions of one block in order, and accumulates their results.
type blockBuilder struct {
	environment
	processor  *processor
	transition *state.Transition
	// machine sees every applied effect.
	machine *machine
	// scratch is the outcome of machine's last run.
	scratch outcome

	included    []*types.Transaction
	gasUsed     uint64
	queryDigest hash.Hash
	block       *Block
}

func (b *blockBuilder) applySystemStep(parentPin protocol.Pin, payload *protocol.SealedPayload) error {
	core.ProcessParentBlockHash(b.header.ParentHash, b.machine.EVM, nil)
	logs, err := system.ApplyPayload(b.processor.network, b.machine.StateDB, b.view, parentPin, &payload.Payload)
	if err := cmp.Or(b.machine.checkResults(), err); err != nil {
		return err
	}
	b.machine.overlay.ExtractEffects(&b.scratch.effects)
	b.transition.ApplyEffects(&b.scratch.effects)
	if len(logs) > 0 {
		transaction := system.NewTransaction(b.processor.transactions.signer, b.header)
		b.includeTransaction(transaction, system.Sender, &outcome{status: types.ReceiptStatusSuccessful, effects: state.Effects{Logs: logs}})
	}
	return nil
}

func (b *blockBuilder) applyTransactions(ctx context.Context, encodings [][]byte) error {
	if len(encodings) == 0 {
		return nil
	}
	overlays := b.transition.Fork(min(b.processor.threadCount, len(encodings)))
	scheduler := b.startScheduler(ctx, b.processor.transactions, encodings, overlays)
	defer scheduler.stopWorkers()
	for index := range encodings {
		next := scheduler.waitForTask(index)
		result := b.determineOutcome(next)
		if err := cmp.Or(result.err, ctx.Err()); err != nil {
			return err
		}
		if result.rejection != nil {
			b.block.Skipped = append(b.block.Skipped, SkippedTransaction{Hash: crypto.Keccak256Hash(next.raw), Reason: result.rejection})
			continue
		}
		b.transition.ApplyEffects(&result.effects)
		b.includeTransaction(next.transaction.Transaction, next.transaction.Sender, result)
	}
	return nil
}

// determineOutcome returns the outcome of next on the current state.
func (b *blockBuilder) determineOutcome(next *task) *outcome {
	if next.rejection != nil {
		return &outcome{rejection: next.rejection}
	}
	remainingGas := b.header.GasLimit - b.gasUsed
	if optimistic := next.optimistic; optimistic != nil && optimistic.rejection == nil && next.message.GasLimit <= remainingGas {
		isValid, err := b.transition.ValidateEffects(&optimistic.effects, next.message.From, next.transaction.Cost())
		if optimistic.err = cmp.Or(optimistic.err, err); isValid || optimistic.err != nil {
			return optimistic
		}
	}
	if traceQuery := b.processor.traceQuery; traceQuery != nil {
		b.machine.queries.Trace = func(call precompile.Call) { traceQuery(next.transaction.Hash(), call) }
	}
	b.machine.runTransaction(next.message, remainingGas, &b.scratch)
	return &b.scratch
}

func (b *blockBuilder) includeTransaction(transaction *types.Transaction, sender common.Address, result *outcome) {
	b.gasUsed += result.gasUsed
	b.block.QueryCount += result.queries.LookupCount
	b.queryDigest.Write(result.queries.Digest)
	receipt := &types.Receipt{Status: result.status, GasUsed: result.gasUsed, CumulativeGasUsed: b.gasUsed, Logs: result.effects.Logs}
	if receipt.Logs == nil {
		receipt.Logs = []*types.Log{} // clients refuse a receipt whose logs are JSON null
	}
	b.included = append(b.included, transaction)
	b.block.Senders = append(b.block.Senders, sender)
	b.block.Receipts = append(b.block.Receipts, receipt)
}

// sealBlock computes the three roots concurrently.
func (b *blockBuilder) sealBlock() *derivedBlock {
	header, receipts := types.CopyHeader(b.header), b.block.Receipts
	var hashers sync.WaitGroup
	hashers.Go(func() { header.TxHash = types.DeriveSha(types.Transactions(b.included), trie.NewStackTrie(nil)) })
	b.deriveReceiptFields()
	hashers.Go(func() { header.ReceiptHash = types.DeriveSha(receipts, trie.NewStackTrie(nil)) })
	snapshot := b.transition.Commit()
	header.Root, header.Bloom = snapshot.ComputeRoot(), types.MergeBloom(receipts)
	header.GasUsed, header.Extra, header.Nonce = b.gasUsed, b.queryDigest.Sum(nil), types.EncodeNonce(b.block.QueryCount)
	header.UncleHash, header.WithdrawalsHash = types.EmptyUncleHash, &types.EmptyWithdrawalsHash
	hashers.Wait()

	b.block.Block = types.NewBlockWithHeader(header).WithBody(types.Body{Transactions: b.included, Withdrawals: types.Withdrawals{}})
	for _, receipt := range receipts {
		receipt.BlockHash = b.block.Hash()
		for _, log := range receipt.Logs {
			log.BlockHash = receipt.BlockHash
		}
	}
	return &derivedBlock{Block: b.block, state: snapshot}
}

// receiptChunkLength is the number of receipts in one unit of parallel work: about 0.5 ms of Bloom filters.
const receiptChunkLength = 128

// deriveReceiptFields fills the remaining fields of the receipts and logs, except the block hash.
func (b *blockBuilder) deriveReceiptFields() {
	positions := make([]types.DeriveReceiptContext, len(b.included))
	var logIndex uint
	for index, receipt := range b.block.Receipts {
		positions[index] = types.DeriveReceiptContext{
			BlockNumber: b.header.Number.Uint64(), BlockTime: b.header.Time, BaseFee: b.header.BaseFee,
			GasUsed: receipt.GasUsed, LogIndex: logIndex, Tx: b.included[index], TxIndex: uint(index),
		}
		logIndex += uint(len(receipt.Logs))
	}
	var workers sync.WaitGroup
	for chunk := range slices.Chunk(positions, receiptChunkLength) {
		workers.Go(func() {
			for _, position := range chunk {
				b.block.Receipts[position.TxIndex].DeriveFields(b.processor.transactions.signer, position)
			}
		})
	}
	workers.Wait()
}
