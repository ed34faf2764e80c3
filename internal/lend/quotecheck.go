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
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/protocol"
)

// probeTimeout bounds the wait for the receipt of one probe, because a lying node may withhold its refusal.
const probeTimeout = 5 * time.Second

// QuoteChecker compares the nonce and the base fee of a client's own node with those of other nodes. False ones could
// reserve the account's balance in the mempools. It serves the clients of one account, one at a time.
type QuoteChecker struct {
	// Nodes is nil if there is nothing to compare with.
	Nodes Node
	// nextNonce follows that of the last receipt.
	nextNonce uint64
}

// CheckQuotesWith must precede every operation of c.
func (c *Client) CheckQuotesWith(checker *QuoteChecker) { c.sender.checker = checker }

// agreesWith reports whether the quotes have one nonce, and the fee cap of each covers the base fee of the other.
func (q quote) agreesWith(other quote) bool {
	isCovered := func(a, b quote) bool { return a.baseFee.Cmp(new(big.Int).Lsh(b.baseFee, 1)) <= 0 }
	return q.nonce == other.nonce && isCovered(q, other) && isCovered(other, q)
}

// markDispute sets q.disputing to quotes, unless all of them, or more than liarCount, agree with q.
func (q quote) markDispute(quotes []quote, liarCount int) quote {
	if agreeing := slices.DeleteFunc(slices.Clone(quotes), func(other quote) bool { return !q.agreesWith(other) }); len(agreeing) <= liarCount && len(agreeing) < len(quotes) {
		q.disputing = quotes
	}
	return q
}

// buildProbe returns an empty call, which does no harm whenever it executes.
func (s *sender) buildProbe() ethereum.CallMsg {
	return ethereum.CallMsg{From: s.address, To: new(common.Address)}
}

// checkQuote compares q with the quotes of the checker's nodes, unless neither its nonce nor its base fee can be too high.
func (s *sender) checkQuote(ctx context.Context, q quote) quote {
	if s.checker.Nodes == nil || (q.nonce <= s.checker.nextNonce && q.baseFee.Cmp(new(big.Int).SetUint64(protocol.GetCurrentRules().MinBaseFee)) <= 0) {
		return q
	}
	probe, minHeight := s.buildProbe(), s.receiptHeight
	p := runPoll(ctx, s.checker.Nodes, false, func(ctx context.Context, node Node) (quote, error) {
		return fetchNodeQuote(ctx, node, probe, minHeight)
	})
	checked := q.markDispute(p.results, p.group.countToleratedLiars())
	if checked.disputing != nil {
		checked.disputing = append(checked.disputing, q)
	}
	return checked
}

// settleDispute returns q with a nonce and a base fee from the receipt of a probe.
// It tries the lowest quotes first, so it signs none above an honest one that works.
func (s *sender) settleDispute(ctx context.Context, q quote) (_ quote, failures error) {
	candidates := slices.SortedFunc(slices.Values(q.disputing), func(a, b quote) int { return cmp.Or(cmp.Compare(a.nonce, b.nonce), a.baseFee.Cmp(b.baseFee)) })
	for _, candidate := range slices.CompactFunc(candidates, func(a, b quote) bool { return a.nonce == b.nonce && a.baseFee.Cmp(b.baseFee) == 0 }) {
		candidate.gas, candidate.tip = params.TxGas, q.tip
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		_, err := s.executeMessage(probeContext, s.buildProbe(), candidate)
		cancel()
		if err == nil {
			q.nonce, q.baseFee = candidate.nonce+1, s.receiptGasPrice
			return q, nil
		}
		failures = errors.Join(failures, err)
	}
	// The operation is not signed yet, so the errors of the probes must not read as its outcome.
	return q, fmt.Errorf("the nodes disagree on the nonce or the base fee, and no empty transaction with their values executed: %s", failures.Error())
}
