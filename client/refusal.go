package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// codeRefused is the code with which a node refuses an invalid transaction.
	codeRefused = -32000
	// minRefusalDelay is the least time in which a node that has not answered can disprove a refusal with a receipt.
	minRefusalDelay = 3 * time.Second
)

// ErrUnconfirmedRefusal is part of the error of a send that was interrupted after only possibly faulty nodes had rejected it.
var ErrUnconfirmedRefusal = errors.New("too few nodes confirm the error")

// recordRejection notes an attempt that failed with an error that is not retryable, once for each node.
func (s *send) recordRejection(failed *attempt) {
	if !IsRetryable(failed.err) && !errors.Is(failed.err, context.Canceled) && !s.isRejectedBy(failed.node) {
		s.rejections = append(s.rejections, failed)
	}
}

func (s *send) isRejectedBy(node *endpoint) bool {
	return slices.ContainsFunc(s.rejections, func(rejection *attempt) bool { return rejection.node.firstIndex == node.firstIndex })
}

// summarizeRejections returns the number of nodes that call the transaction invalid, and the last such error if there is
// one. Other rejections, such as pruned history or HTTP 403, describe only their node. It requires a rejection.
func (s *send) summarizeRejections() (refusalCount int, err error) {
	err = s.rejections[0].err
	for _, rejection := range s.rejections {
		if hasCode(rejection.err, codeRefused) || hasCode(rejection.err, pinapi.CodeInvalidParams) {
			refusalCount, err = refusalCount+1, rejection.err
		}
	}
	return refusalCount, err
}

// getMaxFaulty also considers the number of nodes, because the set may have grown since the verifier's last epoch.
func (m *MultiClient) getMaxFaulty() int {
	validators := m.verifier.trust.Load().network.Epochs.Latest().Load().ValidatorSet
	return max(validators.MaxFaulty(), quorum.ComputeMaxFaulty(len(m.endpoints)), 1)
}

// confirmRefusal sends the transaction to all nodes of the route that have not rejected it. It returns a rejection once
// all have, or once f+1 have refused it and each other node has failed or had the time for a receipt.
func (s *send) confirmRefusal(ctx context.Context) (*types.Receipt, error) {
	retryContext, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan *attempt)
	undecided := slices.DeleteFunc(slices.Clone(s.client.listEndpoints(s.Route)), s.isRejectedBy)
	for _, node := range undecided {
		go s.repeatAttempts(retryContext, node, outcomes)
	}
	var delayEnded <-chan time.Time
	for unanswered := slices.Clone(undecided); ; {
		refusalCount, rejection := s.summarizeRejections()
		hasHonestRefusal := refusalCount > s.client.getMaxFaulty()
		if len(undecided) == 0 || hasHonestRefusal && len(unanswered) == 0 {
			return nil, rejection
		}
		if err := s.checkInterruption(ctx); err != nil {
			return nil, err
		}
		if hasHonestRefusal && delayEnded == nil {
			delayEnded = time.After(max(minRefusalDelay, s.client.latencies.getHedgeDelay(lagTolerance)))
		}
		select {
		case finished := <-outcomes:
			if finished.err == nil {
				return s.acceptReceipt(finished, nil), nil
			}
			s.recordRejection(finished)
			undecided = slices.DeleteFunc(undecided, s.isRejectedBy)
			unanswered = slices.DeleteFunc(unanswered, func(node *endpoint) bool { return node == finished.node })
			if s.mayBeAccepted = true; s.shard.lifetime.Err() == nil && s.recordFailure(finished.err) {
				return nil, finished.err
			}
		case <-delayEnded:
			unanswered = nil
		case <-s.shard.lifetime.Done():
		case <-ctx.Done():
		}
	}
}

// repeatAttempts delivers each attempt at node to outcomes, until one is not retryable or ctx ends.
func (s *send) repeatAttempts(ctx context.Context, node *endpoint, outcomes chan<- *attempt) {
	for delay := time.Duration(0); concurrency.Sleep(ctx, delay); delay = min(max(2*delay, minRetryDelay), maxRetryDelay) {
		s.shard.mutex.Lock()
		started := s.startAttempt(node)
		s.shard.mutex.Unlock()
		select {
		case <-started.done:
		case <-ctx.Done():
			started.cancelRequest()
			return
		}
		select {
		case outcomes <- started:
		case <-ctx.Done():
		}
		if !IsRetryable(started.err) {
			return
		}
	}
}

// checkInterruption returns an error once ctx has ended or the client is closed. It only quotes an unconfirmed
// rejection, so that the caller cannot take it for final.
func (s *send) checkInterruption(ctx context.Context) error {
	err := ctx.Err()
	if err == nil && s.shard.lifetime.Err() != nil {
		err = rpc.ErrClientQuit
	}
	if err == nil {
		return nil
	}
	if IsRetryable(s.lastErr) {
		err = errors.Join(err, s.lastErr)
	}
	if len(s.rejections) > 0 {
		_, rejection := s.summarizeRejections()
		err = fmt.Errorf("%w; %w %q", err, ErrUnconfirmedRefusal, rejection.Error())
	}
	return err
}
