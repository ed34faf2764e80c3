// Package interpreter runs the message calls of a block's transactions under the Osaka rules, in place of go-ethereum's
// interpreter. It reuses its frames and keeps the hot state of a frame in registers.
// It is not in the node, because it is a second implementation of the EVM. See journal/decisions/interpreter.md.
//
// go-ethereum still validates the transaction, buys and refunds gas, and runs precompiles and contract creations.
//
// Invariant: a message has the same result, gas, state accesses and metered work as on go-ethereum's interpreter, which
// serves eth_call and traces. Only the error of an exceptional halt is less specific.
package interpreter

import (
	"bytes"
	"errors"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/experiments/interpreter/keccakcache"
)

// errExceptionalHalt ends a frame that lacks gas or operands, or has an invalid opcode, jump or write.
var errExceptionalHalt = errors.New("exceptional halt")

// Interpreter belongs to one EVM. It is not safe for concurrent use.
type Interpreter struct {
	evm         *vm.EVM
	state       vm.StateDB
	precompiles vm.PrecompiledContracts
	// entryPoints maps the recipient of the current message to entryPoint.
	entryPoints vm.PrecompiledContracts
	entryPoint  entryPoint
	analyses    analysisCache
	// frames has one frame for each call depth reached so far.
	frames []*frame
	hashes keccakcache.Cache
}

var interpreterPool = sync.Pool{New: func() any {
	return &Interpreter{entryPoints: make(vm.PrecompiledContracts), analyses: analysisCache{local: make(map[common.Hash]jumpTargets)}}
}}

// New returns an interpreter for evm, which uses state and precompiles. No EVM may share analyses. The caller must call Release.
func New(evm *vm.EVM, state vm.StateDB, precompiles vm.PrecompiledContracts, analyses vm.JumpDestCache) *Interpreter {
	in := interpreterPool.Get().(*Interpreter)
	in.evm, in.state, in.precompiles, in.analyses.shared = evm, state, precompiles, analyses
	return in
}

// Release makes the buffers of in available to New.
func (in *Interpreter) Release() {
	in.evm, in.state, in.precompiles, in.entryPoint = nil, nil, nil, entryPoint{}
	interpreterPool.Put(in)
}

// InterceptMessage makes in run the outermost call of message in the next core.ApplyMessage. The caller must then call EndInterception.
//
// go-ethereum has no hook for another interpreter, so the recipient is registered as a precompile until it is called.
func (in *Interpreter) InterceptMessage(message *core.Message) {
	// Under params.MaxTxGas, EIP-150 keeps every call below the depth limit, so that no frame checks it.
	if message.To == nil || in.precompiles[*message.To] != nil || message.GasLimit > params.MaxTxGas {
		return
	}
	intrinsicGas, err := core.IntrinsicGas(message.Data, message.AccessList, message.SetCodeAuthorizations, message.From, message.To, message.Value, in.evm.GetRules())
	if err != nil || intrinsicGas > message.GasLimit {
		return // core.ApplyMessage rejects the message.
	}
	in.entryPoint = entryPoint{interpreter: in, message: message, gas: message.GasLimit - intrinsicGas}
	clear(in.entryPoints)
	in.entryPoints[*message.To] = &in.entryPoint
	in.evm.SetPrecompiles(in.entryPoints)
}

// EndInterception restores the precompiles of the EVM.
func (in *Interpreter) EndInterception() { in.evm.SetPrecompiles(in.precompiles) }

// entryPoint is the outermost frame as a vm.PrecompiledContract. The EVM transfers the value, and reverts after a failure.
type entryPoint struct {
	interpreter *Interpreter
	message     *core.Message
	gas         uint64
	output      []byte
	err         error
}

func (*entryPoint) Name() string { return "INTERPRETER" }

// RequiredGas runs the frame, because its gas is known only afterwards.
func (e *entryPoint) RequiredGas(input []byte) uint64 {
	in := e.interpreter
	in.EndInterception()
	in.analyses.trimLocal()
	f := in.getFrame(0)
	f.callContext = callContext{caller: e.message.From, address: *e.message.To, value: *e.message.Value, input: input, gas: e.gas}
	codeAddress, code := in.resolveCode(f.address, in.state.GetCode(f.address))
	if len(code) > 0 {
		e.output, e.err = f.runCode(code, in.state.GetCodeHash(codeAddress))
	}
	return e.gas - f.gas
}

func (e *entryPoint) Run([]byte) ([]byte, error) { return bytes.Clone(e.output), e.err }

func (in *Interpreter) getFrame(depth int) *frame {
	if depth == len(in.frames) {
		in.frames = append(in.frames, &frame{Interpreter: in, depth: depth})
	}
	return in.frames[depth]
}
