package interpreter

import (
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/node/execution/system"
)

// runMessage is Ethereum's state transition for a message without blobs. Its errors have go-ethereum's texts, on which clients match.
func (in *Interpreter) runMessage(message *core.Message, remainingGas uint64) (result core.ExecutionResult, rejection error) {
	if err := in.checkSender(message); err != nil {
		return result, err
	}
	if err := in.checkFields(message, remainingGas); err != nil {
		return result, err
	}
	if err := in.buyGas(message); err != nil {
		return result, err
	}
	intrinsicGas, floorGas, err := in.computeLeastGas(message)
	if err != nil {
		return result, err
	}
	if !message.Value.IsZero() && !in.canTransfer(message.From, message.Value) {
		return result, fmt.Errorf("%w: address %v", core.ErrInsufficientFundsForTransfer, message.From)
	}
	in.overlay.Prepare(in.forkRules, message.From, in.config.Header.Coinbase, message.To, vm.PrecompiledAddressesOsaka, message.AccessList)
	in.overlay.AddAddressToAccessList(system.Address)

	f, nonce := in.getFrame(0), in.overlay.GetNonce(message.From)
	f.callContext = callContext{caller: message.From, value: *message.Value, gas: message.GasLimit - intrinsicGas}
	if message.To == nil {
		f.address = crypto.CreateAddress(message.From, nonce)
		result.ReturnData, result.Err = f.runCreation(message.Data)
	} else {
		in.overlay.SetNonce(message.From, nonce+1, tracing.NonceChangeEoACall)
		for index := range message.SetCodeAuthorizations {
			in.applyAuthorization(&message.SetCodeAuthorizations[index])
		}
		f.address, f.input = *message.To, message.Data
		result.ReturnData, result.Err = f.runOutermostCall()
	}

	in.Meter.SetRemainingGas(f.gas)
	peakGas := message.GasLimit - f.gas
	result.UsedGas = max(floorGas, peakGas-min(peakGas/params.RefundQuotientEIP3529, in.overlay.GetRefund()))
	result.MaxUsedGas = max(floorGas, peakGas)
	var amount, tip uint256.Int
	in.overlay.AddBalance(message.From, amount.Mul(amount.SetUint64(message.GasLimit-result.UsedGas), message.GasPrice), tracing.BalanceIncreaseGasReturn)
	amount.Mul(amount.SetUint64(result.UsedGas), tip.Sub(message.GasPrice, &in.baseFee))
	in.overlay.AddBalance(in.config.Header.Coinbase, &amount, tracing.BalanceIncreaseRewardTransactionFee)
	return result, nil
}

func (in *Interpreter) checkSender(message *core.Message) error {
	if in.config.IsSimulation {
		if in.isDelegated(message.From) { // Loading its code is work, as in a transaction.
			in.Meter.GetCode(message.From)
		}
		return nil
	}
	switch nonce := in.overlay.GetNonce(message.From); {
	case nonce < message.Nonce:
		return fmt.Errorf("%w: address %v, tx: %d state: %d", core.ErrNonceTooHigh, message.From, message.Nonce, nonce)
	case nonce > message.Nonce:
		return fmt.Errorf("%w: address %v, tx: %d state: %d", core.ErrNonceTooLow, message.From, message.Nonce, nonce)
	case nonce == math.MaxUint64:
		return fmt.Errorf("%w: address %v, nonce: %d", core.ErrNonceMax, message.From, nonce)
	case message.GasLimit > params.MaxTxGas:
		return fmt.Errorf("%w (cap: %d, tx: %d)", core.ErrGasLimitTooHigh, params.MaxTxGas, message.GasLimit)
	}
	if code := in.Meter.GetCode(message.From); len(code) > 0 && !in.isDelegated(message.From) {
		return fmt.Errorf("%w: address %v, len(code): %d", core.ErrSenderNoEOA, message.From, len(code))
	}
	return nil
}

func (in *Interpreter) isDelegated(address common.Address) bool {
	_, isDelegated := types.ParseDelegation(in.overlay.GetCode(address))
	return isDelegated
}

func (in *Interpreter) checkFields(message *core.Message, remainingGas uint64) error {
	switch {
	case message.GasFeeCap.Lt(message.GasTipCap):
		return fmt.Errorf("%w: address %v, maxPriorityFeePerGas: %s, maxFeePerGas: %s", core.ErrTipAboveFeeCap, message.From, message.GasTipCap, message.GasFeeCap)
	case message.GasFeeCap.Lt(&in.baseFee):
		return fmt.Errorf("%w: address %v, maxFeePerGas: %s, baseFee: %s", core.ErrFeeCapTooLow, message.From, message.GasFeeCap, &in.baseFee)
	case message.SetCodeAuthorizations != nil && message.To == nil:
		return fmt.Errorf("%w (sender %v)", core.ErrSetCodeTxCreate, message.From)
	case message.SetCodeAuthorizations != nil && len(message.SetCodeAuthorizations) == 0:
		return fmt.Errorf("%w (sender %v)", core.ErrEmptyAuthList, message.From)
	case message.To == nil && len(message.Data) > params.MaxInitCodeSize:
		return vm.CheckMaxInitCodeSize(&in.forkRules, uint64(len(message.Data)))
	case message.GasLimit > remainingGas:
		return core.ErrGasLimitReached
	}
	return nil
}

func (in *Interpreter) buyGas(message *core.Message) error {
	var fee, maxCost uint256.Int
	gasLimit := uint256.Int{message.GasLimit}
	_, isFeeOverflow := fee.MulOverflow(&gasLimit, message.GasPrice)
	_, isCapOverflow := maxCost.MulOverflow(&gasLimit, message.GasFeeCap)
	if _, isCostOverflow := maxCost.AddOverflow(&maxCost, message.Value); isFeeOverflow || isCapOverflow || isCostOverflow {
		return fmt.Errorf("%w: address %v required balance exceeds 256 bits", core.ErrInsufficientFunds, message.From)
	}
	if balance := in.Meter.GetBalance(message.From); balance.Lt(&maxCost) {
		return fmt.Errorf("%w: address %v have %s want %s", core.ErrInsufficientFunds, message.From, balance, maxCost.Dec())
	}
	in.overlay.SubBalance(message.From, &fee, tracing.BalanceDecreaseGasBuy)
	return nil
}

// computeLeastGas returns the intrinsic gas and the floor of EIP-7623, or an error if the gas limit is below one of them.
func (in *Interpreter) computeLeastGas(message *core.Message) (intrinsicGas, floorGas uint64, err error) {
	intrinsicGas, err = core.IntrinsicGas(message.Data, message.AccessList, message.SetCodeAuthorizations, message.From, message.To, message.Value, in.forkRules)
	if err == nil && message.GasLimit < intrinsicGas {
		err = fmt.Errorf("%w: have %d, want %d", core.ErrIntrinsicGas, message.GasLimit, intrinsicGas)
	}
	if err != nil {
		return 0, 0, err
	}
	floorGas, err = core.FloorDataGas(in.forkRules, message.From, message.To, message.Value, message.Data, message.AccessList)
	if err == nil && message.GasLimit < floorGas {
		err = fmt.Errorf("%w: have %d, want %d", core.ErrFloorDataGas, message.GasLimit, floorGas)
	}
	return intrinsicGas, floorGas, err
}

// applyAuthorization implements EIP-7702, which ignores an invalid authorization.
func (in *Interpreter) applyAuthorization(authorization *types.SetCodeAuthorization) {
	if !authorization.ChainID.IsZero() && authorization.ChainID.CmpBig(in.config.ChainConfig.ChainID) != 0 || authorization.Nonce == math.MaxUint64 {
		return
	}
	authority, err := authorization.Authority()
	if err != nil {
		return
	}
	in.overlay.AddAddressToAccessList(authority)
	code := in.Meter.GetCode(authority)
	delegate, isDelegated := types.ParseDelegation(code)
	if len(code) > 0 && !isDelegated || in.overlay.GetNonce(authority) != authorization.Nonce {
		return
	}
	if in.overlay.Exist(authority) {
		in.overlay.AddRefund(params.CallNewAccountGas - params.TxAuthTupleGas)
	}
	in.overlay.SetNonce(authority, authorization.Nonce+1, tracing.NonceChangeAuthorization)
	switch isCleared := authorization.Address == (common.Address{}); {
	case isCleared && isDelegated:
		in.Meter.SetCode(authority, nil, tracing.CodeChangeAuthorizationClear)
	case !isCleared && authorization.Address != delegate:
		in.Meter.SetCode(authority, types.AddressToDelegation(authorization.Address), tracing.CodeChangeAuthorization)
	}
}

// runOutermostCall calls f.address in f.callContext.
func (f *frame) runOutermostCall() ([]byte, error) {
	target := f.loadAccountCode(&f.address)
	if delegate, isDelegated := types.ParseDelegation(target.code); isDelegated {
		f.overlay.AddAddressToAccessList(delegate)
	}
	if !f.canPayCall(vm.CALL) {
		return nil, vm.ErrInsufficientBalance
	}
	return f.runCall(vm.CALL, &target)
}
