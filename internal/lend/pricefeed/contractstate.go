package pricefeed

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/pinchain/pinchain/internal/lend"
)

// contractState is what one node reports of the contract's price.
type contractState struct {
	// price is in whole tokens, and the ages in seconds.
	price       float64
	age, maxAge uint64
	isDisputed  bool
}

// readContractState asks all nodes, so that none can hide a problem or suppress a report. Each field is the median of their
// answers, and of two middle ones the more alarming.
func (f *Feed) readContractState(ctx context.Context) (contractState, error) {
	answers, err := lend.PollAnswers(ctx, f.Client.Reader, func(ctx context.Context, r *lend.Reader) (contractState, error) {
		price, priceErr := r.GetPrice(ctx)
		parameters, parametersErr := r.GetParameters(ctx)
		isDisputed, disputeErr := r.IsPriceDisputed(ctx)
		if err := errors.Join(priceErr, parametersErr, disputeErr); err != nil {
			return contractState{}, err
		}
		units, _ := price.Price.Float64()
		return contractState{units / math.Pow10(lend.TokenDecimals), price.Age, uint64(parameters.MaxPriceAge), isDisputed}, nil
	})
	if err != nil {
		return contractState{}, err
	}
	selectMedian := func(getSeverity func(contractState) float64) contractState {
		return slices.SortedFunc(slices.Values(answers), func(a, b contractState) int { return cmp.Compare(getSeverity(a), getSeverity(b)) })[len(answers)/2]
	}
	undisputed := slices.DeleteFunc(slices.Clone(answers), func(s contractState) bool { return s.isDisputed })
	return contractState{
		price:      selectMedian(func(s contractState) float64 { return math.Abs(s.price - f.sourcePrice) }).price,
		age:        selectMedian(func(s contractState) float64 { return float64(s.age) }).age,
		maxAge:     selectMedian(func(s contractState) float64 { return -float64(s.maxAge) }).maxAge,
		isDisputed: len(undisputed) <= len(answers)/2,
	}, nil
}
