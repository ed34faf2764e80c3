// Package meter counts the work of a transaction on an unmodified EVM, and charges for it.
//
// A tracer would slow every opcode, so the meter observes only what leaves the interpreter: calls of the state
// database and of precompiles. For those it replaces gas by the rates of protocol.WorkRates. All other gas is work
// of the same amount. The count depends only on the transaction's execution, never on a cache or a schedule.
package meter

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/execution/state"
	"github.com/pinchain/pinchain/internal/protocol"
)

// ErrOutOfWork is the failure of a transaction whose work exceeds its gas limit.
var ErrOutOfWork = fmt.Errorf("%w: the metered work exceeds the gas limit", vm.ErrOutOfGas)

// Meter is the vm.StateDB of one EVM. It is not safe for concurrent use.
type Meter struct {
	*state.Overlay
	rates *protocol.WorkRates
	evm   *vm.EVM
	// loadedContracts has the accounts whose code is in counts.codeBytes.
	loadedContracts map[common.Address]struct{}
	counts
}

// counts describes the current transaction.
type counts struct {
	gasLimit int64
	// work excludes plain gas, which is known only after the transaction.
	work protocol.Work
	// inOrderWork is the part of work.Serial that no worker can do.
	inOrderWork int64
	// replacedGas is the gas of the operations in work. It never exceeds what the EVM charged for them.
	replacedGas int64
	// confirmedGas is the value of replacedGas after the last failed frame.
	confirmedGas int64
	codeBytes    int64
	// precompileWork is the part of work in standard precompiles.
	precompileWork int64
	// topSnapshot precedes the outermost frame, and follows the purchase of gas and the nonce change.
	topSnapshot    int
	hasTopSnapshot bool
}

// New returns a meter on overlay. The caller must call Attach before ApplyMessage.
func New(rates *protocol.WorkRates, overlay *state.Overlay) *Meter {
	return &Meter{Overlay: overlay, rates: rates, loadedContracts: make(map[common.Address]struct{}), counts: counts{gasLimit: maxGasLimit}}
}

// maxGasLimit applies outside a transaction.
const maxGasLimit = 1 << 62

// ApplyMessage is core.ApplyMessage with the larger of gas and work as the gas used. The returned work may exceed
// the gas limit; its Parallel is all that a worker could do. After ErrOutOfWork the EVM may be canceled.
func (m *Meter) ApplyMessage(message *core.Message, gasPool *core.GasPool) (*core.ExecutionResult, protocol.TransactionWork, error) {
	m.counts = counts{gasLimit: int64(min(message.GasLimit, maxGasLimit))}
	clear(m.loadedContracts)
	result, err := core.ApplyMessage(m.evm, message, gasPool)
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
	m.chargeWork(message, result)
	work := protocol.TransactionWork{Work: m.work, Parallel: m.work.Serial - m.inOrderWork}
	work.Serial = m.inOrderWork
	return result, work, nil
}

func (m *Meter) addIntrinsicWork(message *core.Message) {
	addressCount, keyCount := int64(len(message.AccessList)), int64(message.AccessList.StorageKeys())
	m.addWork(m.rates.Transaction)
	m.inOrderWork += m.rates.Transaction.Serial
	m.addWork(m.rates.EntryByte.Scale(int64(len(message.Data)) + (addressCount+keyCount)*(1+common.HashLength)))
	m.addWork(m.rates.Authorization.Scale(int64(len(message.SetCodeAuthorizations))))
	m.addReads(addressCount, m.rates.ColdAccount)
	m.addReads(keyCount, m.rates.ColdSlot)
}

// chargeWork makes the sender pay for the work beyond the gas of result, and fails a message whose gas limit is too low for that.
func (m *Meter) chargeWork(message *core.Message, result *core.ExecutionResult) {
	chargedGas := max(result.UsedGas, uint64(min(m.work.Total, m.gasLimit)))
	unpaidGas, untippedGas := chargedGas-result.UsedGas, chargedGas-result.UsedGas
	if m.work.Total > m.gasLimit {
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

// addWork stops the EVM at its next jump once the gas limit is exceeded.
func (m *Meter) addWork(work protocol.Work) {
	if m.work = m.work.Add(work); m.work.Total > m.gasLimit {
		m.evm.Cancel()
	}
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
