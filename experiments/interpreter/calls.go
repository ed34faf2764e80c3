package interpreter

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
)

// resolveCode follows the EIP-7702 delegation in the code of address, if there is one.
func (in *Interpreter) resolveCode(address common.Address, code []byte) (common.Address, []byte) {
	if delegate, isDelegated := types.ParseDelegation(code); isDelegated {
		return delegate, in.state.GetCode(delegate)
	}
	return address, code
}

func (f *frame) callAccount(opcode vm.OpCode) bool {
	requestedGas, target := f.popWord(), common.Address(f.popWord().Bytes20())
	callee := f.getFrame(f.depth + 1)
	callee.callContext = callContext{caller: f.address, address: target, isStatic: f.isStatic}
	switch opcode {
	case vm.CALL:
		callee.value = *f.popWord()
	case vm.CALLCODE:
		callee.address, callee.value = f.address, *f.popWord()
	case vm.DELEGATECALL:
		callee.caller, callee.address, callee.value = f.caller, f.address, f.value
	default:
		callee.isStatic = true
	}
	hasValue := opcode != vm.DELEGATECALL && !callee.value.IsZero()
	isTransfer := hasValue && opcode == vm.CALL
	inputOffset, inputSize, outputOffset, outputSize := f.popWord(), f.popWord(), f.popWord(), f.popWord()
	switch {
	case isTransfer && f.isStatic,
		exceedsLimit(inputOffset, inputSize, maxRepresentableMemoryBytes), exceedsLimit(outputOffset, outputSize, maxRepresentableMemoryBytes),
		!f.accessAccount(target, coldAccountSurcharge),
		!f.expandMemory(inputOffset, inputSize), !f.expandMemory(outputOffset, outputSize),
		hasValue && !f.chargeGas(params.CallValueTransferGas),
		isTransfer && f.state.Empty(target) && !f.chargeGas(params.CallNewAccountGas):
		return false
	}
	code := f.state.GetCode(target)
	if delegate, isDelegated := types.ParseDelegation(code); isDelegated && (!f.accessAccount(delegate, coldAccountSurcharge) || !f.chargeGas(warmAccessGas)) {
		return false
	}
	if callee.gas = f.getForwardableGas(); requestedGas.LtUint64(callee.gas) {
		callee.gas = requestedGas[0]
	}
	if f.gas -= callee.gas; hasValue {
		callee.gas += params.CallStipend
	}
	callee.input, f.returnData = f.getMemoryRange(inputOffset, inputSize), nil
	err := vm.ErrInsufficientBalance
	if !hasValue && opcode != vm.CALLCODE || f.evm.Context.CanTransfer(f.state, f.address, &callee.value) {
		f.returnData, err = callee.runCall(opcode, target, code)
	}
	f.gas, callee.input = f.gas+callee.gas, nil
	copy(f.getMemoryRange(outputOffset, outputSize), f.returnData)
	setBool(f.pushWord(), err == nil)
	return true
}

// getForwardableGas implements EIP-150.
func (f *frame) getForwardableGas() uint64 { return f.gas - f.gas/64 }

// runCall runs target, which has code, in f.callContext. It reverts the state after a failure.
func (f *frame) runCall(opcode vm.OpCode, target common.Address, code []byte) (output []byte, err error) {
	snapshot, precompile := f.state.Snapshot(), f.precompiles[target]
	if opcode == vm.CALL {
		if !f.state.Exist(target) {
			if precompile == nil && f.value.IsZero() {
				return nil, nil
			}
			f.state.CreateAccount(target)
		}
		f.state.SubBalance(f.caller, &f.value, tracing.BalanceChangeTransfer)
		f.state.AddBalance(target, &f.value, tracing.BalanceChangeTransfer)
	}
	if precompile == nil {
		if codeAddress, code := f.resolveCode(target, code); len(code) > 0 || opcode != vm.CALL {
			output, err = f.runCode(code, f.state.GetCodeHash(codeAddress))
		}
	} else if err = errExceptionalHalt; f.chargeGas(precompile.RequiredGas(f.input)) {
		output, err = precompile.Run(f.input)
	}
	if err != nil {
		f.state.RevertToSnapshot(snapshot)
		if !errors.Is(err, vm.ErrExecutionReverted) {
			output, f.gas = nil, 0
		}
	}
	return output, err
}

// createContract runs the initialization code, and all that it calls, on go-ethereum's interpreter.
func (f *frame) createContract(opcode vm.OpCode) bool {
	value, wordGas := f.popWord(), params.InitCodeWordGas
	if opcode == vm.CREATE2 {
		wordGas += params.Keccak256WordGas
	}
	code, isPaid := f.popMemoryRange()
	if !isPaid || len(code) > params.MaxInitCodeSize || !f.chargeGas(countWords(uint64(len(code)))*wordGas) {
		return false
	}
	var (
		address common.Address
		budget  = vm.NewGasBudget(f.getForwardableGas(), 0)
		err     error
	)
	if f.gas -= budget.ExecutionGas; opcode == vm.CREATE2 {
		f.returnData, address, budget, err = f.evm.Create2(f.address, code, budget, value, f.popWord())
	} else {
		f.returnData, address, budget, err = f.evm.Create(f.address, code, budget, value)
	}
	if f.gas += budget.ExecutionGas; err != nil {
		address = common.Address{}
	}
	if !errors.Is(err, vm.ErrExecutionReverted) {
		f.returnData = nil
	}
	f.pushWord().SetBytes20(address[:])
	return true
}
