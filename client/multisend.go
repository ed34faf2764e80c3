package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
)

const (
	// attemptTimeout exceeds a node's own timeout for a receipt. Hedges detect a stalled node much sooner.
	attemptTimeout = 30 * time.Second
	// A backlog of maxMovableBacklogAge shows an overload of the network, so a refusal does not move its sender.
	// Successive faulty leaders cause a shorter wait.
	maxMovableBacklogAge = 6 * time.Second
)

var errLagging = errors.New("the node did not deliver a receipt that another node had delivered")

// SendOptions adjusts MultiClient.SendTransactionVerified. The zero value suits most callers.
type SendOptions struct {
	Route
	// Sender, if set, must be the transaction's sender. It saves recovering that from the signature.
	Sender common.Address
	// DisableHedgeBudget leaves only the one hedge a second for each node that detects a stall.
	DisableHedgeBudget bool
	// IsDuplicated sends to a second node at once, outside the hedge budget.
	IsDuplicated bool
	// ShouldAbandon, if set, is called for every failure except that of a hedge, and with ErrSenderBacklog
	// while the transaction is held back. Only that error shows an overload of the network: after a node's
	// refusal, another may accept. If it returns true, the send ends with err. Unless mayBeAccepted,
	// no honest node has accepted the transaction, so the caller can shed load by using its nonce for a later
	// one. A lying node may still submit it: only a receipt for that nonce proves which of the two executed.
	ShouldAbandon func(err error, mayBeAccepted bool) bool
	// ObserveAttempt, if set, gets the outcome of every request. Calls are concurrent, and may follow
	// the end of the send. A request that has become unnecessary ends with context.Canceled.
	ObserveAttempt func(nodeIndex int, receipt *types.Receipt, err error)
}

// attempt is one request to one node. receipt and err are set before done is closed.
type attempt struct {
	node    *endpoint
	cancel  context.CancelCauseFunc
	done    chan struct{}
	receipt *types.Receipt
	err     error
}

// getDone returns nil for no attempt, which blocks in a select statement.
func (a *attempt) getDone() <-chan struct{} {
	if a == nil {
		return nil
	}
	return a.done
}

func (a *attempt) cancelRequest() {
	if a != nil {
		a.cancel(nil)
	}
}

// send is one call of MultiClient.SendTransactionVerified, and belongs to that goroutine.
type send struct {
	SendOptions
	client      *MultiClient
	transaction *types.Transaction
	createdAt   time.Time
	shard       *senderShard
	queue       *senderQueue
	// isOutsideWindow, under the mutex of shard, asks queue to signal queueChanged.
	isOutsideWindow bool
	queueChanged    chan struct{}

	// primary is the attempt at the sender's node. hedge is a second attempt, or a former primary.
	primary, hedge *attempt
	primaryCount   int
	firstSentAt    time.Time
	hedgeDelay     time.Duration
	// hedgedAt is the time of the last hedge as the sender's lowest nonce, and usualDelay the hedgeDelay before the first.
	hedgedAt   time.Time
	usualDelay time.Duration
	// resumeAt ends the one pause for which this send waits. Otherwise the refusal of a higher nonce that
	// resumed first would start another.
	resumeAt time.Time
	// hedgeDue and pauseEnded are nil or fire once.
	hedgeDue, pauseEnded <-chan time.Time
	// rejections holds the attempts whose errors are not retryable.
	rejections []*attempt
	// wasRefused is set by an overload refusal of a primary attempt.
	wasRefused    bool
	mayBeAccepted bool
	lastErr       error
}

// SendTransactionVerified is Client.SendTransactionVerified with retries. It returns a receipt, a refusal,
// or the error of ctx joined with the last failure. It returns a refusal only after it has tried every node of
// the route, and f+1 or all of them have refused. Call it concurrently for consecutive nonces.
//
// The unfinished transactions of one sender go to one node. After an overload refusal the sender moves
// to another. If that refuses too, it pauses, and then sends only its lowest nonces until their receipts arrive.
func (m *MultiClient) SendTransactionVerified(ctx context.Context, transaction *types.Transaction, options SendOptions) (receipt *types.Receipt, err error) {
	if err := m.checkRoute(options.Route); err != nil {
		return nil, err
	}
	if options.Sender == (common.Address{}) {
		// An invalid signature yields the zero address here, and its error from the nodes.
		options.Sender, _ = types.Sender(m.verifier.Signer(), transaction)
	}
	shard := &m.shards[int(options.Sender[common.AddressLength-1])%senderShardCount]
	s := &send{SendOptions: options, client: m, shard: shard, transaction: transaction, createdAt: time.Now(), queueChanged: make(chan struct{}, 1)}
	shard.mutex.Lock()
	if s.queue = shard.queueBySender[s.Sender]; s.queue == nil {
		s.queue = &senderQueue{window: maxSenderWindow}
		shard.queueBySender[s.Sender] = s.queue
	}
	s.queue.addSend(s)
	shard.mutex.Unlock()

	receipt, err = s.waitForReceipt(ctx)
	s.primary.cancelRequest()
	s.hedge.cancelRequest()
	if s.primaryCount > 0 {
		err = markOutcomeUnknown(transaction, err)
	}

	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if s.queue.removeSend(s, err == nil); len(s.queue.sends) == 0 {
		delete(shard.queueBySender, s.Sender)
	}
	return receipt, err
}

func (s *send) waitForReceipt(ctx context.Context) (*types.Receipt, error) {
	for {
		if err := s.checkInterruption(ctx); err != nil {
			return nil, err
		}
		if len(s.rejections) > 1 {
			return s.confirmRefusal(ctx)
		}
		availabilityChanged, isHeldBack := s.updatePrimary()
		if isHeldBack && !s.mayBeAccepted && s.hedge == nil && s.recordFailure(ErrSenderBacklog) {
			return nil, ErrSenderBacklog
		}
		select {
		case <-s.primary.getDone():
			finished := s.primary
			if s.primary = nil; finished.err == nil {
				return s.acceptReceipt(finished, finished.node), nil
			}
			s.mayBeAccepted = s.mayBeAccepted || !isRefusal(finished.err)
			switch {
			case s.shard.lifetime.Err() != nil:
			case s.recordFailure(finished.err):
				return nil, finished.err
			case !s.handlePrimaryError(finished):
				return s.confirmRefusal(ctx)
			}
		case <-s.hedge.getDone():
			finished := s.hedge
			if s.hedge = nil; finished.err == nil {
				return s.acceptHedgeReceipt(finished), nil
			}
			s.mayBeAccepted = s.mayBeAccepted || !isRefusal(finished.err)
		case <-s.hedgeDue:
			s.handleLatePrimary()
		case <-availabilityChanged:
		case <-s.queueChanged:
		case <-s.pauseEnded:
		case <-s.shard.lifetime.Done():
		case <-ctx.Done():
		}
	}
}

// updatePrimary starts a primary attempt if there is none, or if its node was suspended. isHeldBack
// means that an overload of the sender prevents that.
func (s *send) updatePrimary() (availabilityChanged <-chan struct{}, isHeldBack bool) {
	m, q := s.client, s.queue
	s.shard.mutex.Lock()
	defer s.shard.mutex.Unlock()
	if s.primary != nil {
		isAvailable, changed := s.primary.node.isAvailable.Watch()
		if isAvailable || !s.selectPrimaryNode().isAvailable.Load() || !m.moveTokens.takeToken() {
			return changed, false
		}
		s.hedge.cancelRequest()
		s.primary, s.hedge, s.mayBeAccepted = nil, s.primary, true
	}
	if s.isOutsideWindow = q.getRank(s) >= q.window; s.isOutsideWindow {
		return nil, true
	}
	s.resumeAt = cmp.Or(s.resumeAt, q.resumeAt)
	if pause := time.Until(s.resumeAt); pause > 0 {
		s.pauseEnded = time.After(pause)
		return nil, q.window < maxSenderWindow
	}
	s.resumeAt = time.Time{}
	s.primary = s.startAttempt(s.selectPrimaryNode())
	s.hedgeDelay = m.latencies.getHedgeDelay(lagTolerance)
	s.hedgeDue = time.After(s.hedgeDelay)
	if s.primaryCount++; s.primaryCount == 1 {
		s.firstSentAt, s.usualDelay = time.Now(), s.hedgeDelay
		if s.IsDuplicated {
			s.startHedge(m.selectEndpoint(s.Route, s.primary.node))
		}
	}
	_, changed := s.primary.node.isAvailable.Watch()
	return changed, false
}

// selectPrimaryNode requires the mutex of shard.
func (s *send) selectPrimaryNode() *endpoint {
	q := s.queue
	if q.node == nil || !q.node.isAvailable.Load() || !s.permitsNode(q.node) {
		q.node = s.client.selectEndpoint(s.Route, nil)
	}
	if s.isRejectedBy(q.node) {
		return s.client.selectEndpoint(s.Route, q.node)
	}
	return q.node
}

// startAttempt requires the mutex of shard.
func (s *send) startAttempt(node *endpoint) *attempt {
	ctx, cancel := context.WithCancelCause(s.shard.lifetime)
	a := &attempt{node: node, cancel: cancel, done: make(chan struct{})}
	if ctx.Err() != nil {
		return a
	}
	s.client.goroutines.Go(func() {
		defer cancel(nil)
		requestContext, cancelTimeout := context.WithTimeout(ctx, attemptTimeout)
		defer cancelTimeout()
		a.err = node.runCall(requestContext, func(connection *Client) (err error) {
			a.receipt, err = connection.requestReceipt(requestContext, s.transaction)
			return err
		})
		switch {
		case a.err == nil:
			node.deliveredAt.advanceTo(time.Now(), 0)
		case errors.Is(context.Cause(ctx), errLagging):
			a.err = errLagging
			s.client.suspendForDelay(node)
		case ctx.Err() != nil:
			a.err = context.Canceled
		}
		close(a.done)
		if s.ObserveAttempt != nil {
			s.ObserveAttempt(node.index, a.receipt, a.err)
		}
	})
	return a
}

// startHedge requires the mutex of shard.
func (s *send) startHedge(node *endpoint) {
	s.hedge.cancelRequest()
	s.hedge = s.startAttempt(node)
}

// handleLatePrimary counts the wait so far against the node, since a stalled one yields no other sample.
func (s *send) handleLatePrimary() {
	if s.primary == nil {
		return
	}
	m := s.client
	s.shard.mutex.Lock()
	defer s.shard.mutex.Unlock()
	m.recordNodeLatency(s.primary.node, s.hedgeDelay)
	if s.hedge != nil {
		m.recordNodeLatency(s.hedge.node, s.hedgeDelay)
	}
	node := m.selectEndpoint(Route{NodeIndexes: s.NodeIndexes}, s.primary.node)
	isUseful := node != s.primary.node && (node.isAvailable.Load() || !s.primary.node.isAvailable.Load())
	if isUseful && m.takeHedgeToken(s) {
		s.mayBeAccepted = s.mayBeAccepted || s.hedge != nil
		s.startHedge(node)
		if s.queue.getRank(s) == 0 {
			s.hedgedAt = time.Now()
		}
		s.hedgeDelay = min(2*s.hedgeDelay, attemptTimeout/4)
	}
	s.hedgeDue = time.After(s.hedgeDelay)
}

// handlePrimaryError prepares the next primary attempt, and reports whether a node remains for it.
func (s *send) handlePrimaryError(failed *attempt) (hasNode bool) {
	m, q := s.client, s.queue
	s.shard.mutex.Lock()
	defer s.shard.mutex.Unlock()
	switch alternative := m.selectEndpoint(s.Route, failed.node); {
	case IsOverloaded(failed.err):
		s.handleOverloadRefusal(failed.node, alternative)
	case !IsRetryable(failed.err):
		s.recordRejection(failed)
		return !s.isRejectedBy(alternative)
	case failed.node.isAvailable.Load():
		// A timeout suspends no node, and a faulty one can report it before any hedge is due.
		m.recordNodeLatency(failed.node, m.latencies.getMean()+maxRetryDelay)
		if q.node == failed.node && s.shouldMoveAfterTimeout() {
			q.node = alternative
		}
		q.pauseSends()
	case !alternative.isAvailable.Load() || s.isRejectedBy(alternative):
		q.pauseSends()
	}
	return true
}

// shouldMoveAfterTimeout is false if a second available node has not executed the transaction either, or if it waits for a lower nonce.
// A retry at the same node costs the network nothing, whereas a move adds copies of the sender's whole backlog. It requires the mutex of shard.
func (s *send) shouldMoveAfterTimeout() bool {
	return (s.hedge == nil || !s.hedge.node.isAvailable.Load()) && s.queue.getRank(s) == 0
}

// handleOverloadRefusal moves the sender to alternative unless the overload extends beyond node. One node may
// lie, or may only have a low limit for a sender that has just arrived. It requires the mutex of shard.
func (s *send) handleOverloadRefusal(node, alternative *endpoint) {
	m, q := s.client, s.queue
	m.recordNodeLatency(node, m.latencies.getMean()+maxRetryDelay)
	m.recordRefusal(s.Route, node)
	isSenderOverloaded := s.wasRefused || q.window < maxSenderWindow || alternative.refusedAt.isAfter(time.Now().Add(-minRetryDelay)) ||
		time.Since(q.sends[0].createdAt) >= maxMovableBacklogAge
	s.wasRefused = true
	if isSenderOverloaded || alternative == node || !alternative.isAvailable.Load() || !m.moveTokens.takeToken() {
		if q.recordRefusal(s); q.node == nil {
			q.node = alternative
		}
		return
	}
	if q.node == node {
		q.node = alternative
	}
}

// recordFailure reports whether the caller abandons the send.
func (s *send) recordFailure(err error) (isAbandoned bool) {
	s.lastErr = err
	return s.ShouldAbandon != nil && s.ShouldAbandon(err, s.mayBeAccepted || s.hedge != nil)
}

// isRefusal reports whether err states that the node has not accepted the transaction. After an
// eviction, or without a proof, the same codes have the transaction's hash as their data.
func isRefusal(err error) bool {
	reply, hasData := errors.AsType[rpc.DataError](err)
	return (IsOverloaded(err) || IsSyncing(err)) && (!hasData || reply.ErrorData() == nil)
}

// acceptHedgeReceipt leaves the primary attempt running, to learn whether its node lags.
func (s *send) acceptHedgeReceipt(finished *attempt) *types.Receipt {
	lagging := s.primary
	if s.primary = nil; lagging == nil {
		return s.acceptReceipt(finished, nil)
	}
	time.AfterFunc(max(s.client.latencies.getMean()/4, lagTolerance), func() { lagging.cancel(errLagging) })
	return s.acceptReceipt(finished, lagging.node)
}

// acceptReceipt attributes the latency to primaryNode. It ignores that of a retry, which may have found
// the transaction executed.
func (s *send) acceptReceipt(finished *attempt, primaryNode *endpoint) *types.Receipt {
	m := s.client
	for _, rejection := range s.rejections {
		if rejection.node != finished.node {
			rejection.node.suspend(minSuspension)
		}
	}
	m.hedgeTokens.addReceipt()
	m.moveTokens.addReceipt()
	m.answeredSentAt.advanceTo(s.firstSentAt, 0)
	if s.primaryCount == 1 && primaryNode != nil {
		s.recordLatency(primaryNode, time.Since(s.firstSentAt))
	}
	return finished.receipt
}

// recordLatency suspects node of dropping the transaction if the receipt took the usual time after a hedge. Such a
// node may still be the first to deliver it. After a long wait that can be chance, and so must happen twice in a row.
func (s *send) recordLatency(node *endpoint, latency time.Duration) {
	m, sinceHedge := s.client, time.Since(s.hedgedAt)
	isSuspected := sinceHedge >= s.usualDelay/3 && sinceHedge < s.usualDelay
	switch wasSuspected := node.isSuspected.Swap(isSuspected); {
	case !isSuspected:
		if latency < s.usualDelay {
			node.receiptCount.Add(1)
		}
		m.latencies.addSample(latency)
		m.recordNodeLatency(node, latency)
	case wasSuspected || latency < 2*s.usualDelay:
		s.client.suspendForDelay(node)
	}
}
