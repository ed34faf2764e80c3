package execution_test

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/longwork"
)

func TestCanceledSimulationStopsInCodeWithoutJumps(t *testing.T) {
	t.Parallel()
	const blake2Address, blake2InputBytes = 9, 213
	state := newHarness(t).GetHeadState()
	// The opcode PC or the long precompile call cancels the context. The final STOP must not be reached.
	for name, code := range map[string]*program.Program{
		"hash":            program.New().Op(vm.PC).Push(32).Push(0).Op(vm.KECCAK256),
		"call":            program.New().Op(vm.PC).StaticCall(nil, 0xaa, 0, 0, 0, 0),
		"long precompile": program.New().Mstore([]byte{0, 0x10, 0, 0}, 0).StaticCall(nil, blake2Address, 0, blake2InputBytes, 0, 0),
	} {
		ctx, cancel := context.WithCancel(t.Context())
		hooks := &tracing.Hooks{
			OnTxStart: func(*tracing.VMContext, *types.Transaction, common.Address) {},
			OnExit:    func(int, []byte, uint64, error, bool) {},
			OnOpcode: func(_ uint64, opcode byte, _, _ uint64, _ tracing.OpContext, _ []byte, _ int, _ error) {
				require.NotEqual(t, vm.STOP, vm.OpCode(opcode), name)
				if vm.OpCode(opcode) == vm.PC {
					cancel()
				}
			},
		}
		err := state.TraceCall(longwork.WithHook(ctx, cancel), ethereum.CallMsg{Data: code.Op(vm.STOP).Bytes()}, hooks)
		require.ErrorIs(t, err, context.Canceled, name)
	}
}
