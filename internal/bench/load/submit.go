package load

import (
	"context"
	"errors"
	"regexp"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/bench/record"
	"github.com/pinchain/pinchain/internal/concurrency"
)

const (
	// rejectionDelay precedes the next send of a valid transaction that validators have called invalid.
	rejectionDelay = time.Second
	// maxErrorKinds and maxErrorBytes bound Result.ErrorCounts.
	maxErrorKinds = 32
	maxErrorBytes = 160
)

var numberPattern = regexp.MustCompile(`0x[0-9a-fA-F]+|[0-9]+`)

// submitTransaction sends transaction and stores the outcome in sample. It gives up if ctx ends, if the
// transaction is invalid by design, or if no validator has accepted it and its nonce can be used again.
func (g *generator) submitTransaction(ctx context.Context, r *request, transaction *types.Transaction, sample *Sample) error {
	raw, err := transaction.MarshalBinary()
	if err != nil {
		return err
	}
	clients, wasAccepted := r.stage.Clients, false
	options := client.SendOptions{
		DisableHedgeBudget: !clients.Hedging, IsDuplicated: r.random.Float64() < clients.DuplicateShare,
		ObserveAttempt: func(nodeIndex int, receipt *types.Receipt, err error) {
			g.countError(r, err)
			g.Recorder.Write(&record.Submission{
				Transaction: raw, Sender: r.plan.dataset.Addresses[r.sender], Validator: uint(nodeIndex),
				ScheduledAt: record.NewTime(g.Clock.Start.Add(r.offset)), AnsweredAt: record.Now(),
				Receipt: record.NewReceipt(receipt), Error: formatError(err),
			})
		},
		ShouldAbandon: func(err error, mayBeAccepted bool) bool {
			isHeldBack := errors.Is(err, client.ErrSenderBacklog)
			if isHeldBack && !sample.IsRejected {
				g.countError(r, err)
			}
			wasAccepted = wasAccepted || mayBeAccepted
			sample.recordFailure(err, wasAccepted)
			// A node's overload refusal fails the sample, but only the client decides whether to try another node.
			isAbandonable := sample.IsRefused && (isHeldBack || !client.IsOverloaded(err)) && !wasAccepted && !clients.RetryRefused
			sample.IsAbandoned = r.operation == Invalid || isAbandonable && g.nonces.releaseNonce(r.sender, transaction.Nonce())
			if !sample.IsAbandoned && !isHeldBack {
				sample.AttemptCount++
			}
			return sample.IsAbandoned
		},
	}
	if r.operation != Invalid { // A defect may change the sender.
		options.Sender = r.plan.dataset.Addresses[r.sender]
	}
	sample.SentAt, sample.AttemptCount = g.Clock.GetOffset(), 1
	send := g.sendOnRoute
	if sample.Cohort == Stock {
		send = g.sendToHome
	}
	receipt, err := send(ctx, r.arrival, transaction, options)
	for err != nil && !sample.IsAbandoned && concurrency.Sleep(ctx, rejectionDelay) {
		receipt, err = send(ctx, r.arrival, transaction, options)
	}
	if receipt != nil {
		sample.AnsweredAt, sample.Outcome = g.Clock.GetOffset(), Reverted
		if receipt.Status == types.ReceiptStatusSuccessful {
			sample.Outcome = Succeeded
		}
	}
	return nil
}

func (s *Sample) recordFailure(err error, mayBeAccepted bool) {
	s.IsRejected = s.IsRejected || client.IsOverloaded(err) || !client.IsRetryable(err)
	s.IsRefused = s.IsRefused || s.IsRejected || client.IsSyncing(err) && !mayBeAccepted && s.AttemptCount > 1
}

// countError ignores the errors of invalid submissions, and requests that the client has canceled.
func (g *generator) countError(r *request, err error) {
	if err == nil || r.operation == Invalid || errors.Is(err, context.Canceled) {
		return
	}
	message := err.Error()
	message = numberPattern.ReplaceAllString(message[:min(len(message), maxErrorBytes)], "N")
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if counts := g.result.ErrorCounts; len(counts) < maxErrorKinds || counts[message] > 0 {
		counts[message]++
	}
}

func formatError(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
