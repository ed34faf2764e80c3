// Package meter counts the work of a transaction, and charges for it.
//
// An interpreter accesses the state through the meter, and reports its hashes, precompile calls and priced opcodes. For those
// the meter replaces gas by the rates of protocol.WorkRates. All other gas is work of the same amount. The count depends
// only on the transaction's execution, never on a cache, a schedule or the interpreter.
package meter

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/protocol"
)

// ErrOutOfWork is the failure of a transaction whose work exceeds its gas limit, or protocol.WorkRates.MaxSurcharge.
var ErrOutOfWork = fmt.Errorf("%w: the metered work exceeds the gas limit or the maximum surcharge", vm.ErrOutOfGas)

// unmeteredRates apply to rules without a meter.
var unmeteredRates = protocol.WorkRates{CodeBytesPerUnit: math.MaxInt64}

// Meter is the vm.StateDB of one interpreter. Apart from Cancel, it is not safe for concurrent use.
type Meter struct {
	*state.Overlay
	// IsOptimistic makes the meter cancel itself before a long precompile call, which nothing could interrupt.
	IsOptimistic bool
	// ObservePrecompileCall, if set, precedes each run of a standard precompile. It may call Cancel to prevent that.
	ObservePrecompileCall func(gas uint64)

	rates      *protocol.WorkRates
	isCanceled atomic.Bool
	// balance is the result of GetBalance.
	balance uint256.Int
	counts
}

// counts describes the current transaction.
type counts struct {
	gasLimit, maxSurcharge int64
	// work excludes plain gas, which is known only after the transaction.
	work protocol.Work
	// inOrderWork is the part of work.Serial that no worker can do.
	inOrderWork int64
	// replacedGas is the gas of the operations in work. It never exceeds what the EVM charged for them.
	replacedGas int64
	// confirmedGas is the value of replacedGas after the last failed frame.
	confirmedGas int64
	// discountHundredths is the amount by which the work of opcodes is below their gas.
	discountHundredths int64
	// remainingGas is what the outermost frame has left.
	remainingGas uint64
	// keccakGas is the plain gas of KECCAK256, the only plain gas that is known during the transaction.
	keccakGas        int64
	codeBytes        int64
	coldAccountCount int64
	coldSlotCount    int64
	// precompileWork is the part of work in standard precompiles.
	precompileWork int64
	// hasLongCall is set by a precompile call above protocol.WorkRates.MaxParallelPrecompileCall.
	hasLongCall bool
	// topSnapshot precedes the outermost frame, and follows the purchase of gas and the nonce change.
	topSnapshot    int
	hasTopSnapshot bool
	// isRunning is set while MeasureMessage runs a message.
	isRunning bool
}

// New returns a meter on overlay. With nil as rates, it counts no work.
func New(rates *protocol.WorkRates, overlay *state.Overlay) *Meter {
	return &Meter{Overlay: overlay, rates: cmp.Or(rates, &unmeteredRates)}
}

// Cancel stops the current and all later messages soon, with an arbitrary result. Any goroutine may call it.
func (m *Meter) Cancel() { m.isCanceled.Store(true) }

// IsCanceled reports whether Cancel was called.
func (m *Meter) IsCanceled() bool { return m.isCanceled.Load() }

// AbortIfCanceled does not return to a running frame after Cancel.
func (m *Meter) AbortIfCanceled() {
	if m.IsCanceled() && m.isRunning && m.hasTopSnapshot {
		panic(abortSignal{})
	}
}

// MeasureMessage calls run, which applies message through m, and makes the larger of gas and work the gas used. The returned
// work may exceed the gas limit; its Parallel is all that a worker could do.
func (m *Meter) MeasureMessage(
	message *core.Message, forkRules *params.Rules, coinbase common.Address, baseFee *uint256.Int, run func() (core.ExecutionResult, error),
) (core.ExecutionResult, protocol.TransactionWork, error) {
	m.counts = counts{gasLimit: int64(min(message.GasLimit, math.MaxInt64)), maxSurcharge: m.rates.MaxSurcharge}
	if message.GasLimit > params.MaxTxGas { // Only a call outside a block has such a limit.
		m.maxSurcharge = m.gasLimit
	}
	result, isAborted, err := m.runMessage(message, run)
	if err != nil || m.rates == &unmeteredRates {
		return result, protocol.TransactionWork{}, err
	}
	intrinsicGas, err := core.IntrinsicGas(message.Data, message.AccessList, message.SetCodeAuthorizations, message.From, message.To, message.Value, *forkRules)
	if err != nil {
		return result, protocol.TransactionWork{}, err
	}
	m.addIntrinsicWork(message)
	peakGas := result.MaxUsedGas
	if m.rates.ExcludesCallDataFloor {
		peakGas = message.GasLimit - m.remainingGas
	}
	plainGas := max(0, int64(peakGas-intrinsicGas)-m.replacedGas-m.discountHundredths/100)
	m.addComputation(plainGas - min(plainGas, m.rates.DiscountedGas)/2)
	exceedsSurcharge := m.rates.ChecksSurchargeAtEnd && m.work.Total-int64(result.MaxUsedGas) > m.maxSurcharge
	m.chargeWork(message, coinbase, baseFee, &result, isAborted || m.work.Total > m.gasLimit || exceedsSurcharge)
	if m.hasLongCall {
		m.inOrderWork = m.work.Serial
	}
	work := protocol.TransactionWork{Work: m.work, Parallel: m.work.Serial - m.inOrderWork}
	work.Serial = m.inOrderWork
	return result, work, nil
}

// SetRemainingGas follows the outermost frame of a message. gas excludes refunds and the floor of EIP-7623.
func (m *Meter) SetRemainingGas(gas uint64) { m.remainingGas = gas }

// abortSignal unwinds the interpreter to runMessage.
type abortSignal struct{}

// runMessage reports an aborted run as a success that used all gas, without discounts.
func (m *Meter) runMessage(message *core.Message, run func() (core.ExecutionResult, error)) (result core.ExecutionResult, isAborted bool, err error) {
	m.isRunning = true
	defer func() {
		m.isRunning = false
		if value := recover(); value == (abortSignal{}) {
			result, isAborted = core.ExecutionResult{UsedGas: message.GasLimit, MaxUsedGas: message.GasLimit}, true
			m.discountHundredths, m.remainingGas = 0, 0
		} else if value != nil {
			panic(value)
		}
	}()
	result, err = run()
	return result, false, err
}

func (m *Meter) addIntrinsicWork(message *core.Message) {
	addressCount, keyCount := int64(len(message.AccessList)), int64(message.AccessList.StorageKeys())
	m.addWork(m.rates.Transaction)
	m.inOrderWork += m.rates.Transaction.Serial
	m.addWork(m.rates.EntryByte.Scale(int64(len(message.Data)) + (addressCount+keyCount)*(1+common.HashLength)))
	m.addWork(m.rates.Authorization.Scale(int64(len(message.SetCodeAuthorizations))))
	m.addColdAccounts(addressCount)
	m.addColdSlots(keyCount)
}

// chargeWork makes the sender pay for the work beyond the gas of result. If isOutOfWork, it also fails the message.
func (m *Meter) chargeWork(message *core.Message, coinbase common.Address, baseFee *uint256.Int, result *core.ExecutionResult, isOutOfWork bool) {
	chargedGas := max(result.UsedGas, uint64(m.work.Total))
	if isOutOfWork {
		chargedGas = max(result.UsedGas, uint64(m.gasLimit))
	}
	unpaidGas, untippedGas := chargedGas-result.UsedGas, chargedGas-result.UsedGas
	if isOutOfWork {
		if !result.Failed() { // This also undoes the refund of unused gas, and the tip.
			m.Overlay.RevertToSnapshot(m.topSnapshot)
			unpaidGas, untippedGas = 0, chargedGas
		}
		if !errors.Is(result.Err, vm.ErrOutOfGas) {
			result.Err, result.ReturnData = ErrOutOfWork, nil
		}
	}
	if untippedGas > 0 {
		tip := new(uint256.Int).Sub(message.GasPrice, baseFee)
		m.SubBalance(message.From, new(uint256.Int).Mul(message.GasPrice, uint256.NewInt(unpaidGas)), tracing.BalanceDecreaseGasBuy)
		m.AddBalance(coinbase, tip.Mul(tip, uint256.NewInt(untippedGas)), tracing.BalanceIncreaseRewardTransactionFee)
	}
	result.UsedGas, result.MaxUsedGas = chargedGas, max(result.MaxUsedGas, chargedGas)
}

// addWork does not return to a running frame if a limit is exceeded, or if m is canceled.
func (m *Meter) addWork(work protocol.Work) {
	m.work = m.work.Add(work)
	if (m.work.Total > m.gasLimit || m.work.Total-m.replacedGas > m.maxSurcharge && !m.mayRecoverSurcharge() || m.IsCanceled()) && m.isRunning && m.hasTopSnapshot {
		panic(abortSignal{})
	}
}

// mayRecoverSurcharge reports whether the transaction can still succeed, through later operations with more gas than work.
func (m *Meter) mayRecoverSurcharge() bool {
	return m.rates.ChecksSurchargeAtEnd && m.work.Total+m.keccakGas <= m.gasLimit
}

// addComputation adds time that the transaction's own goroutine spends.
func (m *Meter) addComputation(amount int64) {
	m.addWork(protocol.Work{Total: amount, Serial: amount})
}

// addInOrderComputation adds time that the goroutine which applies the block's transactions spends.
func (m *Meter) addInOrderComputation(amount int64) {
	m.inOrderWork += amount
	m.addComputation(amount)
}

func (m *Meter) addReads(count, rate int64) {
	m.addComputation(count * rate)
	m.addInOrderComputation(count * m.rates.ValidatedRead)
}

func (m *Meter) addColdAccounts(count int64) {
	m.coldAccountCount += count
	m.addReads(count, m.rates.ColdAccount)
	m.addComputation(countExcess(count, m.coldAccountCount, m.rates.DiscountedAccounts) * m.rates.ExcessColdAccount)
}

func (m *Meter) addColdSlots(count int64) {
	m.coldSlotCount += count
	m.addReads(count, m.rates.ColdSlot)
	m.addComputation(countExcess(count, m.coldSlotCount, m.rates.DiscountedSlots) * m.rates.ExcessColdSlot)
}

// countExcess returns how many of the last addedCount of totalCount units are beyond the first allowedCount.
func countExcess(addedCount, totalCount, allowedCount int64) int64 {
	return min(addedCount, max(0, totalCount-allowedCount))
}
