package lend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// catchUpTimeout is the lag beyond which an honest node stops answering.
	catchUpTimeout      = 5 * time.Second
	catchUpPollInterval = 50 * time.Millisecond
)

// quote holds the fields of a transaction that come from nodes.
type quote struct {
	nonce, gas   uint64
	tip, baseFee *big.Int
	// disputing holds the quotes of all nodes if too few of them confirm the nonce and the base fee.
	disputing []quote
}

// refusedEstimate retains the nonce and the base fee of a node that estimates no gas, so that it still disputes false ones.
type refusedEstimate struct {
	error
	quote quote
}

func (r *refusedEstimate) Unwrap() error { return r.error }

// fetchQuote combines the quotes of all nodes that have reached minHeight. While they disagree on the
// nonce or on a refusal, it gives those that lag time to catch up.
func fetchQuote(ctx context.Context, node Node, message ethereum.CallMsg, minHeight uint64) (quote, error) {
	for deadline := time.Now().Add(catchUpTimeout); ; {
		p := runPoll(ctx, node, false, func(ctx context.Context, node Node) (quote, error) {
			return fetchNodeQuote(ctx, node, message, minHeight)
		})
		if len(p.results) == 0 {
			return quote{}, p.selectError()
		}
		combined, err := combineQuotes(p.results, p.group.countToleratedLiars()), p.getError()
		isSettled := err == nil && !slices.ContainsFunc(p.results, func(q quote) bool { return q.nonce > combined.nonce })
		if isSettled || time.Now().After(deadline) {
			quotes := p.results
			for _, refusal := range p.refusals {
				if refused, hasQuote := errors.AsType[*refusedEstimate](refusal); hasQuote {
					quotes = append(quotes, refused.quote)
				}
			}
			return combined.markDispute(quotes, p.group.countToleratedLiars()), err
		}
		if !concurrency.Sleep(ctx, catchUpPollInterval) {
			return quote{}, ctx.Err()
		}
	}
}

// combineQuotes selects the highest nonce that an honest node has reached, because a transaction with
// a higher one would execute at some later time. Gas and fees are medians.
func combineQuotes(quotes []quote, liarCount int) quote {
	selectQuote := func(index int, compare func(a, b quote) int) quote {
		return slices.SortedFunc(slices.Values(quotes), compare)[index]
	}
	medianIndex := len(quotes) / 2
	return quote{
		nonce:   selectQuote(max(0, len(quotes)-1-liarCount), func(a, b quote) int { return cmp.Compare(a.nonce, b.nonce) }).nonce,
		gas:     selectQuote(medianIndex, func(a, b quote) int { return cmp.Compare(a.gas, b.gas) }).gas,
		tip:     selectQuote(medianIndex, func(a, b quote) int { return a.tip.Cmp(b.tip) }).tip,
		baseFee: selectQuote(medianIndex, func(a, b quote) int { return a.baseFee.Cmp(b.baseFee) }).baseFee,
	}
}

func fetchNodeQuote(ctx context.Context, node Node, message ethereum.CallMsg, minHeight uint64) (q quote, _ error) {
	header, err := waitForHeight(ctx, node, minHeight)
	if err != nil {
		return q, err
	}
	if q.baseFee = header.BaseFee; q.baseFee == nil {
		return q, errors.New("the node's latest header has no base fee")
	}
	if q.nonce, err = node.PendingNonceAt(ctx, message.From); err != nil {
		return q, err
	}
	if q.gas, err = node.EstimateGas(ctx, message); err != nil {
		return q, &refusedEstimate{convertRevert(err), q}
	}
	q.tip, err = node.SuggestGasTipCap(ctx)
	return q, err
}

// waitForHeight returns the latest header of node once it has at least minHeight.
func waitForHeight(ctx context.Context, node Node, minHeight uint64) (*types.Header, error) {
	for deadline := time.Now().Add(catchUpTimeout); ; {
		header, err := node.HeaderByNumber(ctx, nil)
		if err != nil || header.Number.Uint64() >= minHeight {
			return header, err
		}
		if time.Now().After(deadline) || !concurrency.Sleep(ctx, catchUpPollInterval) {
			return nil, fmt.Errorf("%w: its height is %d, expected at least %d", errNodeBehind, header.Number, minHeight)
		}
	}
}
