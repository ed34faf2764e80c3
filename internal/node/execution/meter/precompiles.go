package meter

import (
	"math"

	"github.com/ethereum/go-ethereum/common"
)

// PrecompilePrice is the price of one call of a standard precompile.
type PrecompilePrice struct {
	// Gas is Ethereum's below protocol.WorkRates.RepricingThreshold, so that a caller who passes a fixed amount is not affected.
	Gas  uint64
	work int64
}

// PricePrecompile returns the price of a call that costs standardGas in Ethereum.
func (m *Meter) PricePrecompile(address *common.Address, standardGas uint64) PrecompilePrice {
	price := PrecompilePrice{standardGas, int64(min(standardGas, math.MaxUint32)) * m.rates.PrecompilePercent[*address] / 100}
	if m.precompileWork+price.work > m.rates.RepricingThreshold {
		price.Gas = max(standardGas, uint64(price.work))
	}
	return price
}

// AddPrecompileCall precedes the run of a standard precompile, once its gas is paid.
func (m *Meter) AddPrecompileCall(price PrecompilePrice) {
	if m.ObservePrecompileCall != nil {
		m.ObservePrecompileCall(price.Gas)
	}
	m.precompileWork += price.work
	m.checkLongCall(price.work)
	m.replacedGas += int64(price.Gas)
	m.addComputation(price.work)
}

// checkLongCall precedes the addComputation of a call that cannot be interrupted.
func (m *Meter) checkLongCall(work int64) {
	if work > m.rates.MaxParallelPrecompileCall {
		if m.hasLongCall = true; m.IsOptimistic {
			m.Cancel() // addComputation then unwinds the run.
		}
	}
}

// AddQuery precedes the answer to a call of the external chain precompile, once its gas is paid. txidCount of its itemCount items are txids.
func (m *Meter) AddQuery(gas uint64, itemCount, txidCount int, searchWork uint64) {
	m.checkLongCall(int64(searchWork))
	m.replacedGas += int64(gas)
	m.addComputation(m.rates.Query + m.rates.QueryItem*int64(itemCount) + m.rates.QueryTransaction*int64(txidCount) + int64(searchWork))
}
