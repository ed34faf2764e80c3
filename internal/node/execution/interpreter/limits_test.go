package interpreter_test

import (
	"bytes"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/interpreter"
)

// newScatteredEntryCase enters code with 3,000 exits at a different offset in each iteration, and leaves it at once.
func newScatteredEntryCase(gasLimit uint64) *testCase {
	const firstEntryOffset, entryCount = 32, 3000
	entry := program.New().Op(vm.JUMPDEST, vm.ADDRESS, vm.PUSH0, vm.JUMPI, vm.PC, vm.PC).Bytes()
	code := program.New().Op(vm.JUMPDEST).Push(entryCount).Op(vm.GAS, vm.MOD).Push(len(entry)).Op(vm.MUL).Push(firstEntryOffset).Op(vm.ADD, vm.JUMP)
	return newCase(gasLimit, code.Append(make([]byte, firstEntryOffset-code.Size())).Append(bytes.Repeat(entry, entryCount)).Bytes())
}

func (h *harness) runCase(t testing.TB, c *testCase, programs *interpreter.ProgramCache) (usedGas uint64) {
	in := h.newInterpreter(t, c, h.newTransition(c.accounts).NewOverlay(), programs)
	defer in.Release()
	in.SetTranslationCredit(0)
	result, _, rejection := in.ApplyMessage(&c.message, c.message.GasLimit)
	assert.NoError(t, rejection)
	return result.UsedGas
}

func TestGasBoundsTheTranslationOfCodeThatRunsOnce(t *testing.T) {
	t.Parallel()
	programs := interpreter.NewProgramCache()
	newHarness(t).runCase(t, newScatteredEntryCase(params.MaxTxGas), programs)
	require.Greater(t, programs.CountTraces(), 1)
	require.Less(t, programs.CountTraces(), 30)
}

func TestHotCodeIsTranslatedOnce(t *testing.T) {
	t.Parallel()
	programs := interpreter.NewProgramCache()
	newHarness(t).runCase(t, newCase(params.MaxTxGas, program.New().Op(vm.PUSH0, vm.JUMPDEST, vm.NOT).Push(1).Op(vm.JUMP).Bytes()), programs)
	require.Equal(t, 2, programs.CountTraces())
}

func TestConcurrentInterpretersKeepTheCacheWithinItsLimit(t *testing.T) {
	t.Parallel()
	const maxBytes = 1 << 20
	h, programs := newHarness(t), interpreter.NewProgramCacheWithLimits(maxBytes, 0)
	var runs sync.WaitGroup
	for range 4 {
		runs.Go(func() {
			for index := range uint64(5) {
				c := newScatteredEntryCase(100_000 + index)
				assert.Equal(t, c.message.GasLimit, h.runCase(t, c, programs))
			}
		})
	}
	runs.Wait()
	require.LessOrEqual(t, programs.GetUsedBytes(), int64(maxBytes))
}

func TestCancellationStopsEachTier(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	for name, code := range map[string][]byte{
		"loop":         program.New().Op(vm.JUMPDEST, vm.PUSH0, vm.JUMP).Bytes(),
		"without jump": bytes.Repeat(program.New().Op(vm.PUSH0, vm.BLOCKHASH, vm.POP).Bytes(), 10),
	} {
		for _, selected := range []tier{baselineTier, traceTier} {
			c := newCase(0)
			in := h.newInterpreter(t, c, h.newTransition(c.accounts).NewOverlay(), interpreter.NewProgramCacheWithLimits(selected.cacheBytes, selected.gasPerStep))
			in.SetTranslationCredit(selected.creditGas)
			require.ErrorContains(t, in.RunCanceled(code), "canceled", "%s in tier %s", name, selected.name)
			in.Release()
		}
	}
}
