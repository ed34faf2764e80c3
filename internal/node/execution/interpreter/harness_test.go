package interpreter_test

import (
	"errors"
	"log/slog"
	"math"
	"math/big"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/execution/interpreter"
	"github.com/pinchain/pinchain/internal/node/execution/precompile"
	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/protocol"
)

// harness runs messages on an otherwise empty state.
type harness struct {
	emptyState *state.Snapshot
	view       bitcoin.View
}

func newHarness(t testing.TB) *harness {
	config := state.Config{FS: vfs.NewMem(), Directory: "state", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
	_, err := state.ImportGenesis(config, func(func(protocol.Account) error) error { return nil })
	require.NoError(t, err)
	database, err := state.Open(config, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	database.WaitForPreload()
	chain := bitcointest.NewChain(10)
	return &harness{database.GetHead(), chain.NewView(chain.MineEmptyBlocks(chain.Genesis, 3))}
}

// testCase is a message with everything that it can read.
type testCase struct {
	accounts     types.GenesisAlloc
	header       *types.Header
	message      core.Message
	rulesVersion uint32
	isSimulation bool
}

// tier selects the parts of the interpreter that a run uses.
type tier struct {
	name                              string
	cacheBytes, gasPerStep, creditGas int64
}

var (
	baselineTier = tier{"baseline", math.MaxInt64, 0, math.MinInt64}
	traceTier    = tier{"traces", math.MaxInt64, 0, 0}
	// mixedTier often changes between the other two, and evicts its cache during a message.
	mixedTier = tier{"mixed", 60_000, 1, -20}
)

// observation is everything about a message on which a block or a client depends.
type observation struct {
	Rejection, Failure string
	Output             []byte
	UsedGas, PeakGas   uint64
	Work               protocol.TransactionWork
	Queries            precompile.Summary
	Effects            state.Effects
}

func (h *harness) newTransition(accounts types.GenesisAlloc) *state.Transition {
	transition := h.emptyState.BeginTransition()
	overlay := transition.NewOverlay()
	for address, account := range accounts {
		overlay.SetNonce(address, account.Nonce, 0)
		overlay.SetCode(address, account.Code, 0)
		if account.Balance != nil {
			overlay.AddBalance(address, uint256.MustFromBig(account.Balance), 0)
		}
		for slot, value := range account.Storage {
			overlay.SetState(address, slot, value)
		}
	}
	var effects state.Effects
	overlay.ExtractEffects(&effects)
	transition.ApplyEffects(&effects)
	return transition
}

func (h *harness) newInterpreter(t testing.TB, c *testCase, overlay *state.Overlay, programs *interpreter.ProgramCache) *interpreter.Interpreter {
	rules, err := protocol.GetRules(c.rulesVersion)
	require.NoError(t, err)
	return interpreter.New(interpreter.Config{
		Rules: rules, ChainConfig: params.MergedTestChainConfig, Header: c.header, View: h.view, SpentWindow: 10, Programs: programs, IsSimulation: c.isSimulation,
	}, overlay)
}

// observeRun uses go-ethereum's interpreter if selected is nil.
func (h *harness) observeRun(t testing.TB, c *testCase, transition *state.Transition, selected *tier) (observed observation) {
	var (
		result    core.ExecutionResult
		rejection error
		in        *interpreter.Interpreter
		overlay   = transition.NewOverlay()
	)
	if selected == nil {
		in = h.newInterpreter(t, c, overlay, interpreter.NewProgramCache())
		result, observed.Work, rejection = in.TraceMessage(t.Context(), c.message, c.header.GasLimit, new(tracing.Hooks))
	} else {
		in = h.newInterpreter(t, c, overlay, interpreter.NewProgramCacheWithLimits(selected.cacheBytes, selected.gasPerStep))
		in.SetTranslationCredit(selected.creditGas)
		result, observed.Work, rejection = in.ApplyMessage(&c.message, c.header.GasLimit)
	}
	defer in.Release()
	require.NoError(t, errors.Join(overlay.CheckReads(), in.Queries.Err()))
	if rejection != nil {
		return observation{Rejection: rejection.Error()}
	}
	if errors.Is(result.Err, vm.ErrOutOfGas) { // go-ethereum appends the cause in some cases.
		observed.Failure = vm.ErrOutOfGas.Error()
	} else if result.Failed() {
		observed.Failure = result.Err.Error()
	}
	in.FinalizeState()
	overlay.ExtractEffects(&observed.Effects)
	observed.Output, observed.Queries = append(append([]byte{}, result.Return()...), result.Revert()...), in.Queries.TakeSummary()
	observed.UsedGas, observed.PeakGas = result.UsedGas, result.MaxUsedGas
	return observed
}

// requireEqualRuns compares each tier with go-ethereum.
func (h *harness) requireEqualRuns(t testing.TB, c *testCase) observation {
	transition := h.newTransition(c.accounts)
	expected := h.observeRun(t, c, transition, nil)
	for _, selected := range []*tier{&baselineTier, &traceTier, &mixedTier} {
		if actual := h.observeRun(t, c, transition, selected); !reflect.DeepEqual(expected, actual) {
			require.Equal(t, expected, actual, "tier %s, rules version %d, gas limit %d", selected.name, c.rulesVersion, c.message.GasLimit)
		}
	}
	return expected
}

func newHeader() *types.Header {
	return &types.Header{
		Coinbase: common.Address{0xcb}, GasLimit: 1e9, Number: big.NewInt(288), Time: 1234, Difficulty: new(big.Int), BaseFee: big.NewInt(7), MixDigest: common.Hash{0xaa},
	}
}
