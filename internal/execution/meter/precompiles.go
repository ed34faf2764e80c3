package meter

import (
	"math"

	"github.com/ethereum/go-ethereum/core/vm"

	"github.com/pinchain/pinchain/internal/execution/precompile"
)

// Attach connects m to evm, whose state database it is, and wraps the values of precompiles, which is the map that evm uses.
func (m *Meter) Attach(evm *vm.EVM, precompiles vm.PrecompiledContracts) {
	m.evm, evm.Config.EnablePreimageRecording = evm, true
	wrappers := make([]meteredPrecompile, 0, len(precompiles))
	for address, contract := range precompiles {
		wrappers = append(wrappers, meteredPrecompile{contract, m, m.rates.PrecompilePercent[address]})
		precompiles[address] = &wrappers[len(wrappers)-1]
	}
}

// meteredPrecompile keeps the gas of its contract below protocol.WorkRates.RepricingThreshold, so that a caller who passes a fixed amount is not affected.
type meteredPrecompile struct {
	vm.PrecompiledContract
	meter       *Meter
	workPercent int64
}

func (p *meteredPrecompile) RequiredGas(input []byte) uint64 {
	gas := p.PrecompiledContract.RequiredGas(input)
	if p.meter.precompileWork < p.meter.rates.RepricingThreshold {
		return gas
	}
	return max(gas, uint64(p.computeStandardWork(input)))
}

// computeStandardWork returns 0 for the external chain precompile.
func (p *meteredPrecompile) computeStandardWork(input []byte) int64 {
	return int64(min(p.PrecompiledContract.RequiredGas(input), math.MaxUint32)) * p.workPercent / 100
}

func (p *meteredPrecompile) Run(input []byte) ([]byte, error) {
	m, gas := p.meter, int64(p.RequiredGas(input))
	work := p.computeStandardWork(input)
	m.precompileWork += work
	if _, isQuery := p.PrecompiledContract.(*precompile.Contract); isQuery {
		work = m.rates.Query + m.rates.QueryItem*int64(precompile.CountItems(input))
	}
	// A call that the gas limit does not cover is not run, so it counts only as far as it fails the transaction.
	m.replacedGas += gas
	if m.addComputation(min(work, max(0, m.gasLimit+1-m.work.Total))); m.evm.Cancelled() {
		// Any other error would consume the call's gas, which would count as work.
		return nil, vm.ErrExecutionReverted
	}
	return p.PrecompiledContract.Run(input)
}
