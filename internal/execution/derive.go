package execution

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus/misc/eip1559"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/trie"

	"github.com/pinchain/pinchain/internal/execution/precompile"
	"github.com/pinchain/pinchain/internal/execution/state"
	"github.com/pinchain/pinchain/internal/execution/system"
	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/protocol"
)

// processor implements the state transition function. It is safe for concurrent use.
type processor struct {
	network      *protocol.Network
	chainConfig  *params.ChainConfig
	transactions *TransactionCache
	views        Views
	states       *state.Database
	jumpDests    vm.JumpDestCache
	traceQuery   func(common.Hash, precompile.Call)
}

func (p *processor) newEnvironment(header *types.Header, view external.View) environment {
	return environment{chainConfig: p.chainConfig, jumpDests: p.jumpDests, header: header, view: view}
}

// newHeader returns the header fields that payload determines by itself.
func newHeader(network *protocol.Network, payload *protocol.SealedPayload) *types.Header {
	return &types.Header{
		Number:           new(big.Int).SetUint64(uint64(payload.Height)),
		Time:             payload.Timestamp.Seconds(),
		GasLimit:         network.Limits.Gas,
		MixDigest:        payload.Hash,
		ParentBeaconRoot: new(common.Hash(external.ToDisplayOrder(payload.Pin.Hash))),
		Difficulty:       new(big.Int),
		BlobGasUsed:      new(uint64),
		ExcessBlobGas:    new(uint64),
		RequestsHash:     &types.EmptyRequestsHash,
	}
}

// deriveBlock executes payload on parent and commits the resulting state. Every error is a local
// failure or that of ctx: no content of a verified payload causes one.
func (p *processor) deriveBlock(ctx context.Context, parent *Block, payload *protocol.SealedPayload) (*Block, error) {
	transactions, undecodable, err := p.transactions.decodeAll(ctx, payload.Transactions)
	if err != nil {
		return nil, err
	}
	view, err := p.views.WaitView(ctx, payload.Pin.Hash)
	if err != nil {
		return nil, fmt.Errorf("wait for the view at pin %s: %w", payload.Pin.BlockRef, err)
	}
	defer view.Release()
	transition, err := p.states.BeginTransition(state.Version{Height: parent.Height(), Root: parent.Root()})
	if err != nil {
		return nil, err
	}
	defer transition.Release()

	header := newHeader(p.network, payload)
	header.ParentHash, header.BaseFee = parent.Hash(), eip1559.CalcBaseFee(p.chainConfig, parent.Header())
	environment := p.newEnvironment(header, view)
	builder := &blockBuilder{
		environment: environment,
		signer:      p.transactions.signer,
		transition:  transition,
		machine:     environment.newMachine(ctx, transition.Overlay),
		gasPool:     core.NewGasPool(header.GasLimit),
		block:       &Block{Payload: payload.PayloadHeader, Skipped: undecodable},
	}
	defer builder.machine.releaseResources()
	if p.traceQuery != nil {
		builder.machine.queries.Trace = func(call precompile.Call) { p.traceQuery(builder.executing.Hash(), call) }
	}
	if err := builder.applySystemStep(p.network, parent.Payload.Pin, payload); err != nil {
		return nil, err
	}
	if err := builder.applyTransactions(ctx, transactions); err != nil {
		return nil, err
	}
	return builder.sealBlock(ctx)
}

// blockBuilder accumulates the results of one block.
type blockBuilder struct {
	environment
	signer     types.Signer
	transition *state.Transition
	machine    *machine
	gasPool    *core.GasPool

	executing *Transaction
	included  []*types.Transaction
	block     *Block
}

func (b *blockBuilder) applySystemStep(network *protocol.Network, parentPin protocol.Pin, payload *protocol.SealedPayload) error {
	core.ProcessParentBlockHash(b.header.ParentHash, b.machine.EVM, nil)
	logs, err := system.ApplyPayload(network, b.machine.StateDB, b.view, parentPin, &payload.Payload)
	if err != nil {
		return err
	}
	b.machine.StateDB.Finalise(b.machine.GetRules())
	if len(logs) > 0 {
		b.includeTransaction(system.NewTransaction(b.signer, b.header), system.Sender, types.ReceiptStatusSuccessful, logs)
	}
	return nil
}

func (b *blockBuilder) applyTransactions(ctx context.Context, transactions []*Transaction) error {
	prefetcher := &prefetcher{environment: b.environment, signer: b.signer, parent: b.transition.Parent}
	stopPrefetching := prefetcher.startWorkers(ctx, transactions)
	defer stopPrefetching()
	for index, transaction := range transactions {
		prefetcher.executingIndex.Store(int64(index))
		if reason := b.applyTransaction(transaction); reason != nil {
			b.block.Skipped = append(b.block.Skipped, SkippedTransaction{Hash: transaction.Hash(), Reason: reason})
		}
		if err := b.machine.checkResults(ctx); err != nil {
			return err
		}
	}
	return nil
}

// applyTransaction includes transaction, or has no effect and returns the reason.
func (b *blockBuilder) applyTransaction(transaction *Transaction) error {
	message, err := core.TransactionToMessage(transaction.Transaction, b.signer, b.header.BaseFee)
	if err != nil {
		return err
	}
	b.executing = transaction
	stateDB, index := b.machine.StateDB, len(b.included)
	stateDB.SetTxContext(transaction.Hash(), index, uint32(index+1))
	stateSnapshot, gasSnapshot := stateDB.Snapshot(), b.gasPool.Snapshot()
	result, err := core.ApplyMessage(b.machine.EVM, message, b.gasPool)
	if err != nil {
		// ApplyMessage may have bought gas, but rejects before any code runs, so the query digest is unchanged.
		stateDB.RevertToSnapshot(stateSnapshot)
		b.gasPool.Set(gasSnapshot)
		return err
	}
	stateDB.Finalise(b.machine.GetRules())
	status := types.ReceiptStatusSuccessful
	if result.Failed() {
		status = types.ReceiptStatusFailed
	}
	b.includeTransaction(transaction.Transaction, transaction.Sender, status, b.transition.GetLogs(transaction.Hash()))
	return nil
}

func (b *blockBuilder) includeTransaction(transaction *types.Transaction, sender common.Address, status uint64, logs []*types.Log) {
	if logs == nil {
		logs = []*types.Log{} // clients refuse a receipt whose logs are JSON null
	}
	receipt := &types.Receipt{Type: transaction.Type(), Status: status, CumulativeGasUsed: b.gasPool.CumulativeUsed(), Logs: logs}
	receipt.Bloom = types.CreateBloom(receipt)
	b.included = append(b.included, transaction)
	b.block.Senders = append(b.block.Senders, sender)
	b.block.Receipts = append(b.block.Receipts, receipt)
}

// sealBlock commits the state while it computes the transaction and receipt roots.
func (b *blockBuilder) sealBlock(ctx context.Context) (*Block, error) {
	if err := b.machine.checkResults(ctx); err != nil {
		return nil, err
	}
	assembled := make(chan *types.Block, 1)
	go func() {
		body := &types.Body{Transactions: b.included, Withdrawals: types.Withdrawals{}}
		assembled <- types.NewBlock(b.header, body, b.block.Receipts, trie.NewStackTrie(nil))
	}()
	stateRoot, err := b.transition.Commit(b.machine.GetRules())
	unsealed := <-assembled
	if err != nil {
		return nil, err
	}
	header := unsealed.Header()
	header.Root, header.GasUsed, header.Extra = stateRoot, b.gasPool.Used(), b.machine.queries.Digest().Bytes()
	b.block.Block, b.block.QueryCount = unsealed.WithSeal(header), b.machine.queries.QueryCount()
	return b.block, b.block.DeriveReceiptFields(b.chainConfig)
}
