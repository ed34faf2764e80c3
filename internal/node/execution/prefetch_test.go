package execution_test

import (
	"context"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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

// barrier opens once arrivalCount reaches a threshold.
type barrier struct {
	threshold    int64
	arrivalCount atomic.Int64
	opened       chan struct{}
}

func (b *barrier) recordArrival() {
	if b.arrivalCount.Add(1) == b.threshold {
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

func (v *barrierViews) GetView(pinHash chainhash.Hash) (bitcoin.View, error) {
	view, err := v.Chain.GetView(pinHash)
	return barrierView{view, v, nil}, err
}

func (v *barrierViews) WaitView(ctx context.Context, pinHash chainhash.Hash) (bitcoin.View, error) {
	view, err := v.Chain.GetView(pinHash)
	return barrierView{view, v, ctx}, err
}

func (v barrierView) ExceedsMemory() bool { return true }

func (v barrierView) StartConfirmationReads([]chainhash.Hash) func() { return nil }

func (v barrierView) StartOutputReads([]bitcoin.OutputID) func() {
	v.views.recordArrival()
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
	for name, test := range map[string]struct{ transactionCount, queriesPerTransaction int }{
		"short transactions": {24, 1}, "one long transaction": {1, 200},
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
				payload.Transactions = append(payload.Transactions, h.SignCall(h.Accounts[0], &valueAdder, packSingleQueries(queried)))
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

// newSlowTableFS returns a file system on which a read of a state table takes 20 ms once isSlow is set, and the peak number of such reads.
func newSlowTableFS(isSlow *atomic.Bool) (fileSystem vfs.FS, getPeakReadCount func() int) {
	var (
		mutex                    sync.Mutex
		readCount, peakReadCount int
	)
	addReads := func(count int) int {
		mutex.Lock()
		defer mutex.Unlock()
		readCount += count
		peakReadCount = max(peakReadCount, readCount)
		return peakReadCount
	}
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isSlow.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
			addReads(1)
			time.Sleep(20 * time.Millisecond)
			addReads(-1)
		}
		return nil
	})), func() int { return addReads(0) }
}

func TestStateReadsOverlapOnceTheyWaitForTheDisk(t *testing.T) {
	const slotCount, transactionCount = 20_000, 32
	slotLogger := common.Address{0xc3}
	addSlots := func(genesis *protocol.Genesis) {
		slots := make([]protocol.StorageSlot, slotCount)
		for index := range slots {
			key := abiword.FromUint(uint64(index))
			slots[index] = protocol.StorageSlot{Key: key, Value: crypto.Keccak256Hash(key[:])}
		}
		code := program.New().Op(vm.PUSH0, vm.CALLDATALOAD, vm.SLOAD, vm.PUSH0, vm.PUSH0, vm.LOG1).Bytes()
		genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: slotLogger, Code: code, Storage: slots})
	}
	h, replica := executiontest.NewHarness(t, addSlots), executiontest.NewHarness(t, addSlots)
	var isSlow atomic.Bool
	fileSystem, getPeakReadCount := newSlowTableFS(&isSlow)
	replica.Config.FS, replica.Config.ThreadCount = fileSystem, 1
	replica.Reopen()
	replica.Chain.WaitForPreload()
	isSlow.Store(true)
	// The first block waits for the disk, the second observes that, and the third is prefetched.
	for height, count := range []int{2, 0, transactionCount} {
		payload := h.NewPayload(h.GetHeadPayload(), nil)
		for index := range count {
			slot := abiword.FromUint(uint64(slotCount - 1 - index*slotCount/(transactionCount+1) - height*100))
			payload.Transactions = append(payload.Transactions, h.SignCall(h.Accounts[0], &slotLogger, slot[:]))
		}
		requireEqualBlocks(t, h.ExecutePayload(payload.Seal()), replica.ExecutePayload(payload.Seal()))
	}
	require.Greater(t, getPeakReadCount(), 4)
}

// BenchmarkColdQueries times blocks of uniformly random queries on an index of which no table stays in the page cache.
// One iteration is one block. The variants with and without the prefetch alternate.
func BenchmarkColdQueries(b *testing.B) {
	chain := bitcointest.NewChain(1024)
	views, pin, ids := indexOutputs(b, chain, 1)
	h := executiontest.NewHarness(b, addSingleQueryContracts, func(genesis *protocol.Genesis) { genesis.External.SetPin(pin.Ref) })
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
		{"OneTransaction", 1, 2000, valueAdder, drawStoredID},
		{"Unpredictable", 1, 2000, valueChecker, drawStoredID},
		{"Absent", 1, 2000, valueAdder, drawAbsentID},
	} {
		for _, variant := range []struct {
			name  string
			views execution.Views
		}{{"serial", withoutPrefetch}, {"prefetch", views}} {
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
