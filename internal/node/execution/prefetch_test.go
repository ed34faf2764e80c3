package execution_test

import (
	"context"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Both contracts take the input of packSingleQueries, make one call for each id, and log the sum of the values.
var (
	valueAdder = common.Address{0xc1}
	// valueChecker stops at the first output whose value equals the last one's, so it defeats each prediction.
	valueChecker = common.Address{0xc2}
)

func addSingleQueryContracts(genesis *protocol.Genesis) {
	const argumentOffset, resultOffset, valueOffset, sumOffset, lastValueOffset = 4, 64, 128, 512, 544
	for _, address := range []common.Address{valueAdder, valueChecker} {
		// The stack has the calldata offset of the next id.
		code, start := program.New().Push(4).Op(vm.PUSH0, vm.PUSH0, vm.CALLDATACOPY).Push(4).Jumpdest()
		code.Op(vm.DUP1, vm.CALLDATALOAD).Push(argumentOffset).Op(vm.MSTORE).
			Push(256).Push(resultOffset).Push(36).Op(vm.PUSH0).Push(system.Address).Op(vm.GAS, vm.STATICCALL, vm.POP).
			Push(valueOffset).Op(vm.MLOAD).Push(sumOffset).Op(vm.MLOAD, vm.ADD).Push(sumOffset).Op(vm.MSTORE).
			Push(32).Op(vm.ADD, vm.DUP1, vm.CALLDATASIZE, vm.GT)
		if address == valueChecker {
			code.Push(valueOffset).Op(vm.MLOAD, vm.DUP1).Push(lastValueOffset).Op(vm.MLOAD, vm.EQ, vm.ISZERO, vm.SWAP1).Push(lastValueOffset).Op(vm.MSTORE, vm.AND)
		}
		code.Push(start).Op(vm.JUMPI).Push(32).Push(sumOffset).Op(vm.LOG0)
		genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: address, Code: code.Bytes()})
	}
}

func packSingleQueries(ids [][32]byte) []byte {
	input := binding.PackGetOutputById([32]byte{})[:4]
	for _, id := range ids {
		input = append(input, id[:]...)
	}
	return input
}

// barrier opens once the reads of threshold distinct ids have been started.
type barrier struct {
	threshold    int64
	startedIDs   sync.Map
	startedCount atomic.Int64
	opened       chan struct{}
}

func (b *barrier) recordRead(id bitcoin.OutputID) {
	if _, isRepeated := b.startedIDs.LoadOrStore(id, nil); !isRepeated && b.startedCount.Add(1) == b.threshold {
		close(b.opened)
	}
}

// barrierViews has a disk that completes reads only after barrier.threshold have been started. If isFirstReadBlocked
// is false, that affects only the view of the execution.
type barrierViews struct {
	*bitcointest.Chain
	barrier
	isFirstReadBlocked bool
}

type barrierView struct {
	bitcoin.View
	views *barrierViews
	// deadline is nil unless the view is that of the execution.
	deadline context.Context
}

func (v *barrierViews) GetHistoricalView(_ context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
	view, err := v.GetView(pinHash)
	return barrierView{view, v, nil}, err
}

func (v *barrierViews) WaitView(ctx context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
	view, err := v.GetView(pinHash)
	return barrierView{view, v, ctx}, err
}

func (v barrierView) ExceedsMemory() bool { return true }

func (v barrierView) EnableCacheFill() {}

func (v barrierView) StartConfirmationReads([]chainhash.Hash) func() { return nil }

func (v barrierView) StartOutputReads(ids []bitcoin.OutputID) func() {
	v.views.recordRead(ids[0])
	return func() {
		if v.views.isFirstReadBlocked {
			select {
			case <-v.views.opened:
			case <-time.After(time.Minute):
			}
		}
	}
}

func (v barrierView) GetOutputsByID(ids []bitcoin.OutputID, outputs []bitcoin.Output) error {
	if v.deadline != nil {
		select {
		case <-v.views.opened:
		case <-v.deadline.Done():
			return v.deadline.Err()
		}
	}
	return v.View.GetOutputsByID(ids, outputs)
}

func TestSingleQueriesOverlapTheirDiskReadsAndPredictionsNeverReachTheBlock(t *testing.T) {
	for name, test := range map[string]struct {
		transactionCount, queriesPerTransaction int
		contract                                common.Address
	}{
		"short transactions": {24, 1, valueAdder}, "one long transaction": {1, 200, valueAdder}, "wrong predictions": {1, 20, valueChecker},
	} {
		t.Run(name, func(t *testing.T) {
			h, replica := executiontest.NewHarness(t, addSingleQueryContracts), executiontest.NewHarness(t, addSingleQueryContracts)
			queryCount := test.transactionCount * test.queriesPerTransaction
			var (
				funding []*wire.MsgTx
				ids     [][32]byte
			)
			for value := range int64(queryCount) {
				funding = append(funding, bitcointest.NewTransaction(nil, bitcointest.NewOutput(1+value)))
				ids = append(ids, bitcoin.NewOutputID(bitcointest.GetOutpoint(funding[value], 0)))
			}
			replica.Config.ThreadCount, replica.Config.Views = 1, &barrierViews{
				Chain: h.External, barrier: barrier{threshold: int64(queryCount), opened: make(chan struct{})}, isFirstReadBlocked: test.transactionCount > 1,
			}
			replica.Reopen()
			first := h.NewPayload(h.GetHeadPayload(), h.External.MineBlock(h.External.Genesis, funding...)).Seal()
			requireEqualBlocks(t, h.ExecutePayload(first), replica.ExecutePayload(first))

			payload := h.NewPayload(first, nil)
			for queried := range slices.Chunk(ids, test.queriesPerTransaction) {
				payload.Transactions = append(payload.Transactions, h.SignCall(h.Accounts[0], &test.contract, packSingleQueries(queried)))
			}
			sealed := payload.Seal()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			if test.transactionCount > 1 {
				replica.Chain.Speculate(sealed)
			}
			actual, err := replica.Chain.Execute(ctx, sealed)
			require.NoError(t, err)
			require.EqualValues(t, queryCount, actual.QueryCount)
			requireEqualBlocks(t, h.ExecutePayload(sealed), actual)
		})
	}
}

// BenchmarkColdQueries times blocks of uniformly random queries on an index of which no table stays in the page cache.
// One iteration is one block. The variants with and without the prefetch alternate.
func BenchmarkColdQueries(b *testing.B) {
	chain := bitcointest.NewChain(1024)
	views, pin, ids := indexOutputs(b, chain, 1)
	h := executiontest.NewHarness(b, addContracts, addSingleQueryContracts, func(genesis *protocol.Genesis) { genesis.External.SetPin(pin.Ref) })
	withoutPrefetch := viewsFunc(func(ctx context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
		view, err := views(ctx, pinHash)
		return struct{ bitcoin.View }{view}, err
	})
	drawStoredID := func() [32]byte { return ids[rand.N(len(ids))&^1] } // The even ones have distinct values.
	drawAbsentID := func() [32]byte { return crypto.Keccak256Hash(abiword.Join(abiword.FromUint(rand.Uint64()))) }
	for _, workload := range []struct {
		name                         string
		transactionCount, queryCount int
		recipient                    common.Address
		drawID                       func() [32]byte
	}{
		{"Plain", 100, 20, valueAdder, drawStoredID},
		{"PlainUnpredictable", 100, 20, valueChecker, drawStoredID},
		{"OneTransaction", 1, 2000, valueAdder, drawStoredID},
		{"OneUnpredictable", 1, 2000, valueChecker, drawStoredID},
		{"Absent", 1, 2000, valueAdder, drawAbsentID},
		{"NoQueries", 12, 500, infiniteLoop, drawAbsentID},
	} {
		for _, variant := range slices.Repeat([]struct {
			name  string
			views execution.Views
		}{{"serial", withoutPrefetch}, {"prefetch", views}}, 5) {
			b.Run(workload.name+"/"+variant.name, func(b *testing.B) {
				h.Config.Views, h.Config.CacheBytes = variant.views, 64<<20
				h.Reopen()
				h.ExecuteBlock(nil)
				payloads := []*protocol.SealedPayload{h.GetHeadPayload()}
				for index := range b.N {
					payload := h.NewPayload(payloads[index], nil)
					for range workload.transactionCount {
						queried := make([][32]byte, workload.queryCount)
						for position := range queried {
							queried[position] = workload.drawID()
						}
						sender := h.Accounts[rand.N(len(h.Accounts))]
						gasLimit := uint64(30_000 + 4000*len(queried))
						payload.Transactions = append(payload.Transactions, h.SignTransaction(sender, &types.DynamicFeeTx{
							Nonce: sender.Nonce, Gas: gasLimit, GasFeeCap: big.NewInt(executiontest.GasFeeCap), To: &workload.recipient, Data: packSingleQueries(queried),
						}))
						sender.Nonce++
					}
					payloads = append(payloads, payload.Seal())
				}
				executiontest.MeasureExecution(b, h.Chain, payloads[1:])
			})
		}
	}
}
