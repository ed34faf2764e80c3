package load

import (
	"context"
	"errors"
	"regexp"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/bench/record"
)

const (
	// The delay before a retry doubles between these bounds. The first failover has no delay.
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 3 * time.Second
	// maxErrorKinds and maxErrorBytes bound Result.ErrorCounts.
	maxErrorKinds = 32
	maxErrorBytes = 160
)

var numberPattern = regexp.MustCompile(`0x[0-9a-fA-F]+|[0-9]+`)

// submitTransaction sends transaction until it has a verified receipt or ctx ends. An Invalid
// operation has one attempt.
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
	for timeout, delay := clients.AttemptTimeout.Duration, time.Duration(0); Sleep(ctx, delay); {
		sample.AttemptCount++
		receipt, err := g.attemptSubmission(ctx, r, transaction, entry, timeout)
		if err == nil {
			sample.AnsweredAt, sample.Outcome = g.Clock.GetOffset(), Reverted
			if receipt.Status == types.ReceiptStatusSuccessful {
				sample.Outcome = Succeeded
			}
			return
		}
		sample.IsRefused = sample.IsRefused || client.IsOverloaded(err) || isFinalRefusal(err) || !clients.Failover && client.IsSyncing(err)
		if r.operation == Invalid {
			return
		}
		if errors.Is(err, context.DeadlineExceeded) {
			timeout *= 2
		} else if sample.IsRefused || sample.AttemptCount > 1 || !clients.Failover {
			delay = min(max(2*delay, minRetryDelay), maxRetryDelay)
		}
		entry = g.selectEntry(r.arrival, entry)
	}
}

func isFinalRefusal(err error) bool {
	return !client.IsRetryable(err) && !errors.Is(err, errNotConnected)
}

// attemptSubmission makes and records one attempt.
func (g *generator) attemptSubmission(ctx context.Context, r *request, transaction *types.Transaction, entry *entry, timeout time.Duration) (receipt *types.Receipt, err error) {
	raw, err := transaction.MarshalBinary()
	if err != nil {
		return nil, err
	}
	err = g.callEntry(ctx, r, entry, timeout, func(ctx context.Context, connection *client.Client) (err error) {
		receipt, err = connection.SendTransactionVerified(ctx, transaction)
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
	case errors.Is(err, context.DeadlineExceeded):
		// A stall of the whole network is not the fault of entry.
		if time.Duration(g.lastReceiptAt.Load()-entry.lastReceiptAt.Load()) > timeout {
			entry.suspend(longSuspension)
		}
	case errors.Is(err, client.ErrInvalidProof):
		entry.suspend(longSuspension)
	case client.IsRetryable(err) && !client.IsOverloaded(err):
		entry.suspend(shortSuspension)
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
