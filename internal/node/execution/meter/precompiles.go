package meter

import (
	"math"

	"github.com/ethereum/go-ethereum/core/vm"

	"github.com/pinchain/pinchain/internal/node/execution/precompile"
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
	gas, _ := p.computePrice(input)
	return gas
}

// computePrice returns a standardWork of 0 for the external chain precompile.
func (p *meteredPrecompile) computePrice(input []byte) (gas uint64, standardWork int64) {
	gas = p.PrecompiledContract.RequiredGas(input)
	standardWork = int64(min(gas, math.MaxUint32)) * p.workPercent / 100
	if p.meter.precompileWork+standardWork > p.meter.rates.RepricingThreshold {
		gas = max(gas, uint64(standardWork))
	}
	return gas, standardWork
}

func (p *meteredPrecompile) Run(input []byte) ([]byte, error) {
	m := p.meter
	gas, work := p.computePrice(input)
	m.precompileWork += work
	if work > m.rates.MaxParallelPrecompileCall {
		if m.hasLongCall = true; m.isOptimistic {
			m.evm.Cancel() // addComputation then unwinds the run.
		}
	}
	if queries, isQuery := p.PrecompiledContract.(*precompile.Contract); isQuery {
		work = m.rates.Query + m.rates.QueryItem*int64(queries.CountItems(input))
	}
	m.replacedGas += int64(gas)
	m.addComputation(work)
	return p.PrecompiledContract.Run(input)
}
