package load

import (
	"context"
	"errors"
	"regexp"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

const (
	// rejectionDelay precedes the next send of a valid transaction that validators have called invalid.
	rejectionDelay = time.Second
	// maxErrorKinds and maxErrorBytes bound Result.ErrorCounts.
	maxErrorKinds = 32
	maxErrorBytes = 160
)

var numberPattern = regexp.MustCompile(`0x[0-9a-fA-F]+|[0-9]+`)

// submission is one transaction of the plan, across its attempts.
type submission struct {
	*generator
	request *request
	sample  *Sample
	// versions has the signed transaction and its replacements. Any of them may execute.
	versions    []*types.Transaction
	wasAccepted bool
}

// submitTransaction sends transaction and stores the outcome in sample. It gives up if ctx ends, if the
// transaction is invalid by design, or if no validator has accepted it and its nonce can be used again.
func (g *generator) submitTransaction(ctx context.Context, r *request, transaction *types.Transaction, sample *Sample) error {
	s := &submission{generator: g, request: r, sample: sample, versions: []*types.Transaction{transaction}}
	sample.SentAt, sample.AttemptCount = g.Clock.GetOffset(), 1
	for index := 0; !s.sendVersion(ctx, s.versions[index]) && !sample.IsAbandoned && ctx.Err() == nil; {
		if fees, isOutbid := s.selectReplacementFees(); isOutbid {
			replacement, err := r.signCall(call{*transaction.To(), transaction.Data(), transaction.Gas()}, transaction.Nonce(), fees)
			if err != nil {
				return err
			}
			index, s.versions = len(s.versions), append(s.versions, replacement)
			continue
		}
		// The nonce is too low if another version has executed. Sending that one returns its receipt.
		if index--; index < 0 {
			index = len(s.versions) - 1
			concurrency.Sleep(ctx, rejectionDelay)
		}
	}
	return nil
}

// sendVersion reports whether transaction has a receipt.
func (s *submission) sendVersion(ctx context.Context, transaction *types.Transaction) bool {
	raw, _ := transaction.MarshalBinary() // It fails only for a negative fee.
	r, sender := s.request, s.Plan.dataset.Addresses[s.request.sender]
	options := client.SendOptions{
		DisableHedgeBudget: !r.stage.Clients.Hedging, IsDuplicated: r.random.Float64() < r.stage.Clients.DuplicateShare, ShouldAbandon: s.handleFailure,
		ObserveAttempt: func(nodeIndex int, receipt *types.Receipt, err error) {
			s.countError(r, err)
			s.recordAttempt(r, raw, nodeIndex, receipt, err)
		},
	}
	if r.operation != Invalid { // A defect may change the sender.
		options.Sender = sender
	}
	send := s.sendOnRoute
	if s.sample.Cohort == Stock || r.stage.Clients.DropRefused {
		send = s.sendDirectly
	}
	receipt, _ := send(ctx, r.arrival, transaction, options) // handleFailure has seen the error.
	s.sample.recordReceipt(receipt, s.Clock.GetOffset())
	return receipt != nil
}

// recordAttempt writes the outcome of one attempt to send raw. It has either a receipt or an error.
func (g *generator) recordAttempt(r *request, raw []byte, nodeIndex int, receipt *types.Receipt, err error) {
	g.Recorder.Write(&record.Submission{
		Transaction: raw, Sender: g.Plan.dataset.Addresses[r.sender], Validator: uint(nodeIndex),
		ScheduledAt: record.NewTime(g.Clock.Start.Add(r.offset)), AnsweredAt: record.Now(),
		Receipt: record.NewReceipt(receipt), Error: formatError(err),
	})
}

// recordReceipt does nothing if receipt is nil.
func (s *Sample) recordReceipt(receipt *types.Receipt, answeredAt time.Duration) {
	if receipt == nil {
		return
	}
	s.AnsweredAt, s.Outcome = answeredAt, Reverted
	if receipt.Status == types.ReceiptStatusSuccessful {
		s.Outcome = Succeeded
	}
}

// handleFailure implements client.SendOptions.ShouldAbandon. It also ends the send of a version that needs a replacement.
func (s *submission) handleFailure(err error, mayBeAccepted bool) bool {
	r, sample, isHeldBack := s.request, s.sample, errors.Is(err, client.ErrSenderBacklog)
	if isHeldBack && !sample.IsRejected {
		s.countError(r, err)
	}
	s.wasAccepted = s.wasAccepted || mayBeAccepted
	sample.recordFailure(err, s.wasAccepted)
	// A node's overload refusal fails the sample, but only the client decides whether to try another node.
	clients := r.stage.Clients
	isAbandonable := sample.IsRefused && (isHeldBack || clients.DropRefused || !client.IsOverloaded(err)) && !s.wasAccepted && !s.Plan.retriesRefused(r.arrival)
	sample.IsAbandoned = r.operation == Invalid || isAbandonable && s.nonces.releaseNonce(r.sender, s.versions[0].Nonce(), clients.DropRefused)
	if !sample.IsAbandoned && !isHeldBack {
		sample.AttemptCount++
	}
	_, isOutbid := s.selectReplacementFees()
	return sample.IsAbandoned || isOutbid
}

// selectReplacementFees reports whether the suggestion has overtaken the last version. A fixed fee cap
// allows no replacement.
func (s *submission) selectReplacementFees() (fees Fees, isOutbid bool) {
	if s.request.stage.Fees.CapFactor == 0 {
		return fees, false
	}
	return s.selectFees(s.request.arrival).outbid(s.versions[len(s.versions)-1])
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
