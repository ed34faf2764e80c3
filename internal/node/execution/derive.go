package execution

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/big"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution/chainstore"
	"github.com/pinchain/pinchain/internal/node/execution/interpreter"
	"github.com/pinchain/pinchain/internal/node/execution/precompile"
	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/protocol"
)

// processor implements the state transition function. It is safe for concurrent use.
type processor struct {
	network      *protocol.Network
	chainConfig  *params.ChainConfig
	transactions *TransactionCache
	views        Views
	threadCount  int
	// Calls and traces use queryPrograms, so that they evict none of the programs of execution.
	programs, queryPrograms *interpreter.ProgramCache
	traceQuery              func(common.Hash, precompile.Call)
	unpaidRuns              *unpaidRunLimiter
	priority                priority
	// workers counts the goroutines of schedulers, which may outlive their blocks.
	workers sync.WaitGroup

	prefetcher *prefetcher
}

func (p *processor) newEnvironment(rules *protocol.Rules, header *types.Header, view bitcoin.View) environment {
	return environment{rules: rules, chainConfig: p.chainConfig, programs: p.programs, header: header, view: view, spentWindow: p.network.External.SpentWindow}
}

// newQueryEnvironment is newEnvironment for messages that pay no fee.
func (p *processor) newQueryEnvironment(rules *protocol.Rules, header *types.Header, view bitcoin.View) environment {
	result := p.newEnvironment(rules, header, view)
	result.programs = p.queryPrograms
	return result
}

// newHeader returns the header fields that payload determines by itself.
func newHeader(network *protocol.Network, payload *protocol.SealedPayload) *types.Header {
	return &types.Header{
		Number:           new(big.Int).SetUint64(uint64(payload.Height)),
		Time:             payload.Timestamp.Seconds(),
		GasLimit:         network.Limits.Gas,
		MixDigest:        payload.Hash,
		ParentBeaconRoot: new(common.Hash(bitcoin.ToDisplayOrder(payload.Pin.Hash))),
		Difficulty:       new(big.Int),
		BlobGasUsed:      new(uint64),
		ExcessBlobGas:    new(uint64),
		RequestsHash:     &types.EmptyRequestsHash,
	}
}

// derivedBlock is a block with the state after it.
type derivedBlock struct {
	*Block
	state *state.Snapshot

	encodeOnce sync.Once
	encoding   chainstore.EncodedBlock
}

func (b *derivedBlock) getEncoding(store *chainstore.Store, payload *protocol.SealedPayload) chainstore.EncodedBlock {
	b.encodeOnce.Do(func() { b.encoding = store.EncodeBlock(b.Block, payload) })
	return b.encoding
}

// deriveBlock executes payload on parent, and stores nothing. Every error is a local failure or that
// of ctx: no content of a verified payload causes one.
func (p *processor) deriveBlock(ctx context.Context, parent *derivedBlock, payload *protocol.SealedPayload, decoder *entryDecoder) (block *derivedBlock, err error) {
	rules, err := protocol.GetRules(payload.RulesVersion)
	if err != nil {
		return nil, err
	}
	view, err := p.views.WaitView(ctx, payload.Pin.Hash)
	if err != nil {
		return nil, fmt.Errorf("wait for the view at pin %s: %w", payload.Pin.BlockRef, err)
	}
	p.prefetcher.observeBlock(view, parent.state)

	network, err := p.network.Epochs.Get(payload.Epoch)
	if err != nil {
		return nil, err
	}
	header, capacity := newHeader(network, payload), protocol.NewCapacity(rules, network.Limits, 0)
	header.ParentHash, header.BaseFee = parent.Hash(), ComputeNextBaseFee(capacity, parent.ExtractHeader())
	environment, transition := p.newEnvironment(rules, header, view), parent.state.BeginTransition()
	builder := &blockBuilder{
		environment: environment,
		processor:   p,
		transition:  transition,
		machine:     environment.newMachine(ctx, transition.NewOverlay()),
		queryDigest: sha256.New(),
		hasher:      startBodyHasher(header, p.transactions.signer, 1+len(payload.Transactions)),
		block:       &Block{Payload: payload.PayloadHeader},
	}
	defer builder.finishRuns()
	defer builder.hasher.waitUntilDone()
	defer builder.machine.releaseResources()
	if err := builder.applySystemStep(parent.Payload.Pin, payload); err != nil {
		return nil, err
	}
	if builder.budget, err = newBlockBudget(capacity, parent.Block, transition, payload); err != nil {
		return nil, err
	}
	startTime := time.Now()
	if err := builder.applyTransactions(ctx, &payload.Payload, decoder); err != nil {
		return nil, err
	}
	block = builder.sealBlock()
	block.ExecutionTime, block.BatchVerifiedCount = time.Since(startTime), int(decoder.verifiedCount.Load())
	return block, nil
}
