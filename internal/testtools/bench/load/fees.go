package load

import (
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// maxFeeCap, in wei, is a billion times the lowest base fee. An account's balance covers it for
// every transaction that the account can have pooled.
const maxFeeCap = params.Ether

// replacementShift raises each fee of a replacement by an eighth. A pool requires a tenth.
const replacementShift = 3

// IdleSuggestion has the tip that an idle node suggests. It applies until a node has answered.
var IdleSuggestion = Suggestion{Tip: params.GWei / 1000, GasPrice: maxFeeCap}

// Suggestion holds the results of eth_maxPriorityFeePerGas and eth_gasPrice, in wei.
type Suggestion struct{ Tip, GasPrice float64 }

// Fees is what a transaction offers for each gas, in wei.
type Fees struct{ Tip, Cap *big.Int }

// FetchSuggestion returns the current suggestion of node.
func FetchSuggestion(ctx context.Context, node *client.Client) (suggestion Suggestion, err error) {
	tip, err := node.SuggestGasTipCap(ctx)
	if err != nil {
		return suggestion, err
	}
	gasPrice, err := node.SuggestGasPrice(ctx)
	if err != nil {
		return suggestion, err
	}
	suggestion.Tip, _ = tip.Float64()
	suggestion.GasPrice, _ = gasPrice.Float64()
	return suggestion, nil
}

// ComputeFees multiplies the suggested tip by tipFactor. capFactor is scenario.Fees.CapFactor.
func (s Suggestion) ComputeFees(tipFactor, capFactor float64) Fees {
	return s.addCap(s.Tip*tipFactor, capFactor)
}

func (s Suggestion) addCap(tip, capFactor float64) Fees {
	tip, feeCap := min(tip, maxFeeCap), float64(maxFeeCap)
	if capFactor > 0 {
		feeCap = min(feeCap, s.GasPrice*capFactor+tip)
	}
	return Fees{big.NewInt(int64(tip)), big.NewInt(int64(feeCap))}
}

// outbid returns f, raised to what a pool requires of a replacement of previous. It reports whether
// the tip or the cap of f is that high by itself.
func (f Fees) outbid(previous *types.Transaction) (replacement Fees, isHigher bool) {
	raise := func(current, offered *big.Int) *big.Int {
		required := new(big.Int).Rsh(offered, replacementShift)
		if required.Add(required, offered); current.Cmp(required) > 0 {
			isHigher = true
			return current
		}
		return required
	}
	replacement = Fees{raise(f.Tip, previous.GasTipCap()), raise(f.Cap, previous.GasFeeCap())}
	return replacement, isHigher
}

// selectTip returns the tip of a under suggestion, apart from its bid.
func (p *Plan) selectTip(a arrival, suggestion *Suggestion) float64 {
	fees, tip := a.stage.Fees, suggestion.Tip
	if fees.Policy == scenario.FixedFees {
		tip = fees.TipGwei * params.GWei
	}
	if cohort := p.getCohort(a); cohort == Priority || cohort == Liquidator {
		tip *= fees.PriorityFactor
	}
	return tip
}

// selectFees returns what the sender of a offers now.
func (g *generator) selectFees(a arrival) Fees {
	suggestion := g.suggestion.Load()
	return suggestion.addCap(max(a.bid, g.Plan.selectTip(a, suggestion)), a.stage.Fees.CapFactor)
}
