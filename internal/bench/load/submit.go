package load

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/bench/record"
	"github.com/pinchain/pinchain/internal/concurrency"
)

const (
	// The delay before a retry doubles between these bounds. The first failover has no delay.
	minRetryDelay     = 100 * time.Millisecond
	maxRetryDelay     = 3 * time.Second
	maxAttemptTimeout = time.Minute
	// maxErrorKinds and maxErrorBytes bound Result.ErrorCounts.
	maxErrorKinds = 32
	maxErrorBytes = 160
)

var (
	numberPattern = regexp.MustCompile(`0x[0-9a-fA-F]+|[0-9]+`)
	errStalled    = fmt.Errorf("the validator has stopped delivering receipts: %w", context.DeadlineExceeded)
)

// submitTransaction sends transaction, and possibly a duplicate, and stores the outcome in sample.
func (g *generator) submitTransaction(ctx context.Context, r *request, transaction *types.Transaction, sample *Sample) {
	clients, entry := r.stage.Clients, g.selectEntry(r.arrival, nil)
	if r.random.Float64() < clients.DuplicateShare {
		var duplicate sync.WaitGroup
		defer duplicate.Wait()
		secondEntry := g.selectEntry(r.arrival, entry)
		// Only the record has the outcome of a duplicate.
		duplicate.Go(func() { _, _ = g.attemptSubmission(ctx, r, transaction, secondEntry, clients.AttemptTimeout.Duration) })
	}
	sample.SentAt = g.Clock.GetOffset()
	if receipt := g.obtainReceipt(ctx, r, transaction, entry, sample); receipt != nil {
		sample.AnsweredAt, sample.Outcome = g.Clock.GetOffset(), Reverted
		if receipt.Status == types.ReceiptStatusSuccessful {
			sample.Outcome = Succeeded
		}
	}
}

// obtainReceipt repeats attempts until one succeeds. It returns nil if ctx ends, if the transaction
// is invalid by design, or if no validator has accepted it and its nonce can be used again.
func (g *generator) obtainReceipt(ctx context.Context, r *request, transaction *types.Transaction, entry *entry, sample *Sample) *types.Receipt {
	clients, mayBeAccepted := r.stage.Clients, false
	for timeout, delay := clients.AttemptTimeout.Duration, time.Duration(0); concurrency.Sleep(ctx, delay); {
		if sample.AttemptCount++; sample.AttemptCount > 1 {
			entry = g.selectEntry(r.arrival, entry)
		}
		receipt, err := g.attemptSubmission(ctx, r, transaction, entry, timeout)
		switch {
		case err == nil || ctx.Err() != nil:
			return receipt
		case client.IsOverloaded(err):
			sample.IsRejected = true
		case client.IsSyncing(err):
			sample.IsRefused = sample.IsRefused || !mayBeAccepted && sample.AttemptCount > 1
		default:
			sample.IsRejected = sample.IsRejected || !client.IsRetryable(err) && !errors.Is(err, errNotConnected)
			mayBeAccepted = true
		}
		sample.IsRefused = sample.IsRefused || sample.IsRejected
		isAbandonable := sample.IsRefused && !mayBeAccepted && !clients.RetryRefused
		if r.operation == Invalid || isAbandonable && g.nonces.releaseNonce(r.sender, transaction.Nonce()) {
			sample.IsAbandoned = true
			return nil
		}
		if errors.Is(err, context.DeadlineExceeded) {
			timeout = min(2*timeout, maxAttemptTimeout)
		} else if sample.IsRefused || sample.AttemptCount > 1 {
			delay = min(max(2*delay, minRetryDelay), maxRetryDelay)
		}
	}
	return nil
}

// attemptSubmission makes and records one attempt.
func (g *generator) attemptSubmission(ctx context.Context, r *request, transaction *types.Transaction, entry *entry, timeout time.Duration) (receipt *types.Receipt, err error) {
	raw, err := transaction.MarshalBinary()
	if err != nil {
		return nil, err
	}
	err = g.callEntry(ctx, r, entry, timeout, func(ctx context.Context, connection *client.Client) (err error) {
		ctx, stopWatching := g.watchForStall(ctx, entry, r.stage.Clients.StallTimeout.Duration)
		defer stopWatching()
		if receipt, err = connection.SendTransactionVerified(ctx, transaction); errors.Is(err, context.Canceled) {
			return context.Cause(ctx)
		}
		return err
	})
	now := time.Now()
	if err == nil {
		entry.lastReceiptAt.Store(now.UnixNano())
		g.lastReceiptAt.Store(now.UnixNano())
	}
	g.Recorder.Write(&record.Submission{
		Transaction: raw, Sender: r.plan.dataset.Addresses[r.sender], Validator: uint(entry.index),
		ScheduledAt: record.NewTime(g.Clock.Start.Add(r.offset)), AnsweredAt: record.NewTime(now),
		Receipt: record.NewReceipt(receipt), Error: formatError(err),
	})
	return receipt, err
}

// watchForStall returns a context that ends with errStalled if, after timeout, entry has stopped
// delivering receipts while other validators have not. A slow network thus causes no resubmissions.
func (g *generator) watchForStall(ctx context.Context, entry *entry, timeout time.Duration) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() {
		for time.Duration(g.lastReceiptAt.Load()-entry.lastReceiptAt.Load()) < timeout/2 {
			if !concurrency.Sleep(ctx, timeout/4) {
				return
			}
		}
		cancel(errStalled)
	})
	return ctx, func() { timer.Stop(); cancel(nil) }
}

// callEntry runs call on a connection to entry. It suspends entry if the error shows it to be faulty.
func (g *generator) callEntry(ctx context.Context, r *request, entry *entry, timeout time.Duration, call func(context.Context, *client.Client) error) error {
	connection, err := entry.selectConnection()
	if err == nil {
		callContext, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		err = call(callContext, connection)
	}
	if err == nil || r.operation == Invalid {
		return err
	}
	g.countError(err)
	switch {
	case errors.Is(err, client.ErrInvalidProof):
		entry.suspend(maxSuspension)
	case errors.Is(err, errStalled), client.IsRetryable(err) && !client.IsOverloaded(err) && !errors.Is(err, context.DeadlineExceeded):
		entry.suspend(minSuspension)
	}
	return err
}

func (g *generator) countError(err error) {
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
