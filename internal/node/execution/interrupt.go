package execution

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/vm"

	"github.com/pinchain/pinchain/internal/node/execution/system"
)

// Each of these is about 10 ms: of the slowest precompile, and of signature recovery.
const (
	longPrecompileGas      = 250_000
	longAuthorizationCount = 200
)

type longWorkHookKey struct{}

// WithLongWorkHook makes each simulation under the returned context call hook before long work that cannot be
// interrupted, such as a large precompile call. hook may cancel ctx to prevent it.
func WithLongWorkHook(ctx context.Context, hook func()) context.Context {
	return context.WithValue(ctx, longWorkHookKey{}, hook)
}

// interruption is the panic that unwinds a simulation. EVM.Cancel takes effect only at a jump, and a
// client's code needs none to run for seconds.
type interruption struct{}

func interruptIfDone(ctx context.Context) {
	if ctx.Err() != nil {
		panic(interruption{})
	}
}

// applyInterruptibly is applyMessage, except that it returns nothing at the next call frame or Keccak hash after
// the end of ctx. m is then unusable.
func (m *machine) applyInterruptibly(ctx context.Context, message *core.Message) (result *core.ExecutionResult, rejection error) {
	m.StateDB = interruptingStateDB{m.StateDB, ctx}
	if hook, hasHook := ctx.Value(longWorkHookKey{}).(func()); hasHook {
		if len(message.SetCodeAuthorizations) >= longAuthorizationCount {
			hook()
		}
		for address, contract := range m.queries.Precompiles {
			if address != system.Address { // Its largest call takes under a millisecond.
				m.queries.Precompiles[address] = announcedPrecompile{contract, ctx, hook}
			}
		}
	}
	defer func() {
		if cause := recover(); cause != nil && cause != (interruption{}) {
			panic(cause)
		}
	}()
	interruptIfDone(ctx)
	return m.applyMessage(message, nil)
}

type interruptingStateDB struct {
	vm.StateDB
	ctx context.Context
}

func (s interruptingStateDB) Snapshot() int {
	interruptIfDone(s.ctx)
	return s.StateDB.Snapshot()
}

func (s interruptingStateDB) AddPreimage(hash common.Hash, preimage []byte) {
	interruptIfDone(s.ctx)
	s.StateDB.AddPreimage(hash, preimage)
}

type announcedPrecompile struct {
	vm.PrecompiledContract
	ctx          context.Context
	announceCall func()
}

func (p announcedPrecompile) Run(input []byte) ([]byte, error) {
	if p.RequiredGas(input) >= longPrecompileGas {
		p.announceCall()
		interruptIfDone(p.ctx)
	}
	return p.PrecompiledContract.Run(input)
}
