// Package meter counts the work of a transaction on an unmodified EVM, and charges for it.
//
// A tracer would slow every opcode, so the meter observes only what leaves the interpreter: calls of the state
// database and of precompiles. For those it replaces gas by the rates of protocol.WorkRates. All other gas is work
// of the same amount. The count depends only on the transaction's execution, never on a cache or a schedule.
package meter

import (
	"errors"
	"fmt"
	"math"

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

// Meter is the vm.StateDB of one EVM. It is not safe for concurrent use.
type Meter struct {
	*state.Overlay
	rates *protocol.WorkRates
	evm   *vm.EVM
	// loadedContracts has the accounts whose code is in counts.codeBytes.
	loadedContracts map[common.Address]struct{}
	// balance is the result of GetBalance.
	balance uint256.Int
	// isOptimistic is set by PrepareOptimisticRun.
	isOptimistic bool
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
	// keccakGas is that of KECCAK256, the only plain gas that is known during the transaction.
	keccakGas        int64
	codeBytes        int64
	coldAccountCount int64
	// precompileWork is the part of work in standard precompiles.
	precompileWork int64
	// hasLongCall is set by a precompile call above protocol.WorkRates.MaxParallelPrecompileCall.
	hasLongCall bool
	// topSnapshot precedes the outermost frame, and follows the purchase of gas and the nonce change.
	topSnapshot    int
	hasTopSnapshot bool
	// isRunning is set during core.ApplyMessage.
	isRunning bool
}

// New returns a meter on overlay. The caller must call Attach before ApplyMessage.
func New(rates *protocol.WorkRates, overlay *state.Overlay) *Meter {
	return &Meter{Overlay: overlay, rates: rates, loadedContracts: make(map[common.Address]struct{})}
}

// PrepareOptimisticRun makes m cancel its EVM before a long precompile call, which nothing could interrupt. If checksEachOpcode,
// a cancellation also takes effect in code without jumps, at the cost of a tracer.
func (m *Meter) PrepareOptimisticRun(checksEachOpcode bool) {
	m.isOptimistic, m.evm.Config.Tracer = true, nil
	if checksEachOpcode {
		m.evm.Config.Tracer = &tracing.Hooks{OnOpcodeV2: func(uint64, byte, tracing.Gas, tracing.Gas, tracing.OpContext, []byte, int, error) {
			if m.evm.Cancelled() {
				panic(abortSignal{})
			}
		}}
	}
}

// ApplyMessage is core.ApplyMessage with the larger of gas and work as the gas used. The returned work may exceed
// the gas limit; its Parallel is all that a worker could do.
func (m *Meter) ApplyMessage(message *core.Message, gasPool *core.GasPool) (*core.ExecutionResult, protocol.TransactionWork, error) {
	m.counts = counts{gasLimit: int64(min(message.GasLimit, math.MaxInt64)), maxSurcharge: m.rates.MaxSurcharge}
	if message.GasLimit > params.MaxTxGas { // Only a call outside a block has such a limit.
		m.maxSurcharge = m.gasLimit
	}
	clear(m.loadedContracts)
	result, isAborted, err := m.runMessage(message, gasPool)
	if err != nil {
		return nil, protocol.TransactionWork{}, err
	}
	intrinsicGas, err := core.IntrinsicGas(message.Data, message.AccessList, message.SetCodeAuthorizations, message.From, message.To, message.Value, m.evm.GetRules())
	if err != nil {
		return nil, protocol.TransactionWork{}, err
	}
	m.addIntrinsicWork(message)
	plainGas := max(0, int64(result.MaxUsedGas-intrinsicGas)-m.replacedGas)
	m.addComputation(plainGas - min(plainGas, m.rates.DiscountedGas)/2)
	exceedsSurcharge := m.rates.ChecksSurchargeAtEnd && m.work.Total-int64(result.MaxUsedGas) > m.maxSurcharge
	m.chargeWork(message, result, isAborted || m.work.Total > m.gasLimit || exceedsSurcharge)
	if m.hasLongCall {
		m.inOrderWork = m.work.Serial
	}
	work := protocol.TransactionWork{Work: m.work, Parallel: m.work.Serial - m.inOrderWork}
	work.Serial = m.inOrderWork
	return result, work, nil
}

// abortSignal unwinds the EVM to runMessage. EVM.Cancel takes effect only at a jump, and code needs none to use all its gas.
type abortSignal struct{}

// runMessage reports an aborted run as a success that used all gas.
func (m *Meter) runMessage(message *core.Message, gasPool *core.GasPool) (result *core.ExecutionResult, isAborted bool, err error) {
	m.isRunning = true
	defer func() {
		m.isRunning = false
		if value := recover(); value == (abortSignal{}) {
			result, isAborted = &core.ExecutionResult{UsedGas: message.GasLimit, MaxUsedGas: message.GasLimit}, true
		} else if value != nil {
			panic(value)
		}
	}()
	result, err = core.ApplyMessage(m.evm, message, gasPool)
	return result, false, err
}

func (m *Meter) addIntrinsicWork(message *core.Message) {
	addressCount, keyCount := int64(len(message.AccessList)), int64(message.AccessList.StorageKeys())
	m.addWork(m.rates.Transaction)
	m.inOrderWork += m.rates.Transaction.Serial
	m.addWork(m.rates.EntryByte.Scale(int64(len(message.Data)) + (addressCount+keyCount)*(1+common.HashLength)))
	m.addWork(m.rates.Authorization.Scale(int64(len(message.SetCodeAuthorizations))))
	m.addColdAccounts(addressCount)
	m.addReads(keyCount, m.rates.ColdSlot)
}

// chargeWork makes the sender pay for the work beyond the gas of result. If isOutOfWork, it also fails the message.
func (m *Meter) chargeWork(message *core.Message, result *core.ExecutionResult, isOutOfWork bool) {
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
		tip := new(uint256.Int).Sub(message.GasPrice, uint256.MustFromBig(m.evm.Context.BaseFee))
		m.evm.StateDB.SubBalance(message.From, new(uint256.Int).Mul(message.GasPrice, uint256.NewInt(unpaidGas)), tracing.BalanceDecreaseGasBuy)
		m.evm.StateDB.AddBalance(m.evm.Context.Coinbase, tip.Mul(tip, uint256.NewInt(untippedGas)), tracing.BalanceIncreaseRewardTransactionFee)
	}
	result.UsedGas, result.MaxUsedGas = chargedGas, max(result.MaxUsedGas, chargedGas)
}

// addWork does not return to a running frame if a limit is exceeded, or if the EVM is canceled.
func (m *Meter) addWork(work protocol.Work) {
	m.work = m.work.Add(work)
	if (m.work.Total > m.gasLimit || m.work.Total-m.replacedGas > m.maxSurcharge && !m.mayRecoverSurcharge() || m.evm.Cancelled()) && m.isRunning && m.hasTopSnapshot {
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
	m.addComputation(min(count, max(0, m.coldAccountCount-m.rates.DiscountedAccounts)) * m.rates.ExcessColdAccount)
}
