// Package forwarding moves submissions from their entry node into the pool of the leader. A follower has no link to the
// leader, so it sends them to some of its validators, which become their entry nodes.
//
// A submission is sent again, best first and as the leader grants credit, until a payload holds it.
package forwarding

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// An entry node pauses between its batches, in proportion to the square of the network's load, so only a busy leader trades
	// latency for CPU time. At full load it gets leaderMessageRate batches a second. A submission that follows a longer pause leaves at once.
	leaderMessageRate = 1500
	minBatchInterval  = 5 * time.Millisecond
	// linkBytes is the receive queue of a link, and what a validator reads from a follower in a second. It bounds each
	// periodic retry. A new leader gets twice as much, which is half of the send queue.
	linkBytes = 2 << 20
	// A blocked submission, such as one behind a nonce gap, may never pay for its copies. So the resends of all entry nodes together use at
	// most 1/blockedRateDivisor of the network's byte rate. A new leader gets those below mempool.GapTimeout in any case.
	blockedRateDivisor = 4
	// followerFanout is the number of validators to which a follower forwards.
	followerFanout = 2
)

// Sender is the side of the entry node. It is safe for concurrent use.
type Sender struct {
	config      mempool.Config
	environment mempool.Environment
	pool        *mempool.Pool

	hasReconnected atomic.Bool

	mutex sync.Mutex
	// recipients has the leader, or the validators that a follower uses.
	recipients []quorum.ValidatorIndex
	// queue has the new submissions. resends has those that were held back or that the leader may lack, and is empty on a follower.
	queue, resends []*mempool.Entry
	// The next batch of resends may have 1/shareCount of the work that all entry nodes send at a time.
	shareCount   int
	awaitsCredit bool
	// nextBatchAt is the end of the pause after the last batch.
	nextBatchAt, nextResendAt, retriedAt time.Time
	// blockedBytes is this node's share of the resends of blocked submissions.
	blockedBytes *rate.Limiter
	// upstreamOffset is the number of a follower's validators that precede its recipients.
	upstreamOffset int
	rotatedAt      time.Time
}

// NewSender returns the sender of the submissions of pool.
func NewSender(config mempool.Config, environment mempool.Environment, pool *mempool.Pool) *Sender {
	s := &Sender{config: config, environment: environment, pool: pool, shareCount: config.Network.ValidatorSet.Size()}
	s.EnterEpoch(config.Network, config.Self)
	return s
}

// EnterEpoch replaces the network and this node's index. The next tick sends all waiting submissions to the new leader.
func (s *Sender) EnterEpoch(network *protocol.Network, self quorum.ValidatorIndex) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.config.Network, s.config.Self, s.recipients = network, self, nil
	capacity := network.GetCapacity(s.config.BlockInterval)
	bytesPerSecond := capacity.ComputeWork(time.Second).Bytes / blockedRateDivisor / int64(network.ValidatorSet.Size())
	if !capacity.Rules.IsMetered {
		bytesPerSecond = linkBytes
	}
	s.blockedBytes = rate.NewLimiter(rate.Limit(bytesPerSecond), max(int(bytesPerSecond), mempool.MaxMessageBytes))
}

// listResends is Pool.ListUnordered within the limit on blocked submissions, which exempts those below freeAge. A follower has no such
// limit, because its validators treat it as a client.
func (s *Sender) listResends(now time.Time, minAge, freeAge time.Duration) []*mempool.Entry {
	return s.pool.FilterUnordered(minAge, func(e *mempool.Entry, age time.Duration) bool {
		return s.isFollower() || age < freeAge || s.blockedBytes.AllowN(now, len(e.Raw))
	})
}

// ObserveConnection records a new link to peer, before which messages were lost. It does not block.
func (s *Sender) ObserveConnection(peer quorum.ValidatorIndex) {
	if slices.Contains(s.config.NextLeaders(followerFanout), peer) {
		s.hasReconnected.Store(true)
		s.environment.RequestTick()
	}
}

func (s *Sender) isFollower() bool { return int(s.config.Self) >= s.config.Network.ValidatorSet.Size() }

// Tick sends what is due, and returns the latest time for its next call. It must follow a successful Pool.Tick.
func (s *Sender) Tick() (deadline time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.config.Now()
	recipients := s.selectRecipients(now)
	hasChanged := !slices.Equal(recipients, s.recipients)
	if hasChanged {
		s.recipients = recipients
		s.pool.DiscardProposals()
	}
	if hasReconnected := s.hasReconnected.Swap(false); hasChanged || hasReconnected {
		s.pool.TakeAdmitted()
		s.queue, s.resends, s.retriedAt, s.shareCount = nil, nil, now, s.config.Network.ValidatorSet.Size()
		s.queueResends(s.listResends(now, 0, mempool.GapTimeout), 2*linkBytes)
	}
	s.sendResends(now)
	if now.Before(s.nextBatchAt) {
		return s.nextBatchAt // The pool requests no further tick until TakeAdmitted.
	}
	hasBacklog := len(s.queue) > 0
	s.queue = append(s.queue, s.pool.TakeAdmitted()...)
	if now.Sub(s.retriedAt) >= s.getRetryInterval() {
		s.retriedAt = now
		s.queueRetries(now, hasBacklog)
		s.sendResends(now)
	}
	switch {
	case len(s.queue) > 0:
		s.sendBatch(now)
		return s.nextBatchAt
	case len(s.resends) > 0 && !s.awaitsCredit:
		return s.nextResendAt
	default:
		return s.retriedAt.Add(s.getRetryInterval())
	}
}

// getRetryInterval is longer while blocks are full. The leader then holds seconds of work, and each retry repeats all of it.
func (s *Sender) getRetryInterval() time.Duration {
	if !s.isFollower() && s.pool.IsCongested() {
		return mempool.CongestedRetryInterval
	}
	return mempool.RetryInterval
}

// selectRecipients moves a follower through all of its validators while a submission is overdue, because any
// of them may be cut off from the leader or drop transactions.
func (s *Sender) selectRecipients(now time.Time) []quorum.ValidatorIndex {
	if !s.isFollower() {
		return s.config.NextLeaders(1)
	}
	// The timeout allows for one retry.
	if timeout := 2 * mempool.RetryInterval; now.Sub(s.rotatedAt) >= timeout {
		s.rotatedAt = now
		if len(s.pool.ListWaiting(timeout, 0)) > 0 {
			s.upstreamOffset += followerFanout
		}
	}
	validators := s.config.NextLeaders(s.upstreamOffset + followerFanout)
	if s.upstreamOffset >= len(validators) {
		s.upstreamOffset = 0
	}
	end := min(s.upstreamOffset+followerFanout, len(validators))
	return validators[max(0, end-followerFanout):end]
}

// queueRetries repairs lost batches and evictions, and renews the lifetime of the recipients' copies.
func (s *Sender) queueRetries(now time.Time, hasBacklog bool) {
	maxBytes := linkBytes
	if s.isFollower() {
		if hasBacklog {
			return
		}
		maxBytes = linkBytes / 2 // The other half is for new submissions.
	}
	isQueued := indexEntries(s.queue)
	s.queueResends(slices.DeleteFunc(s.listResends(now, mempool.RetryInterval/2, 0), func(e *mempool.Entry) bool { return isQueued[e] }), maxBytes)
}

// queueResends puts the start of unordered before the other resends. It permits a batch, because a credit may have been lost.
func (s *Sender) queueResends(unordered []*mempool.Entry, maxBytes int) {
	unordered = limitBytes(unordered, maxBytes)
	if s.isFollower() {
		s.queue = append(s.queue, unordered...)
		return
	}
	isListed := indexEntries(unordered)
	s.resends = slices.Concat(unordered, slices.DeleteFunc(s.resends, func(e *mempool.Entry) bool { return isListed[e] }))
	s.shareCount, s.awaitsCredit, s.nextResendAt = min(2*s.shareCount, s.config.Network.ValidatorSet.Size()), false, time.Time{}
}

func indexEntries(entries []*mempool.Entry) map[*mempool.Entry]bool {
	isListed := make(map[*mempool.Entry]bool, len(entries))
	for _, e := range entries {
		isListed[e] = true
	}
	return isListed
}

// limitBytes returns the first entries up to maxBytes, and at least one.
func limitBytes(entries []*mempool.Entry, maxBytes int) []*mempool.Entry {
	for index, e := range entries {
		if maxBytes -= len(e.Raw); maxBytes < 0 {
			return entries[:max(index, 1)]
		}
	}
	return entries
}

func (s *Sender) sendBatch(now time.Time) {
	load := s.pool.GetLoad()
	pause := max(time.Duration(load*load*float64(s.config.Network.ValidatorSet.Size())*float64(time.Second)/leaderMessageRate), minBatchInterval)
	var batch []*mempool.Entry
	var isLimited bool
	if s.isFollower() {
		batch = s.selectUpstreamBatch()
		s.queue = s.queue[len(batch):]
	} else if slices.Contains(s.recipients, s.config.Self) { // Nothing is sent, so the leader need not rank its pool.
		batch, s.queue = s.queue, nil
	} else if batch, s.queue, isLimited = s.pool.SplitBacklog(s.queue); isLimited {
		s.queue, s.resends = nil, append(s.resends, s.queue...)
		pause = max(pause, s.pool.GetCapacity().BlockInterval/2) // Each split ranks the backlog again.
	}
	byteCount := s.sendEntries(batch)
	if s.isFollower() {
		pause = max(pause, time.Duration(byteCount)*time.Second/(linkBytes*15/16)) // The rest is for requests.
	}
	s.nextBatchAt = now.Add(pause)
}

// sendEntries omits those that need no forwarding any more.
func (s *Sender) sendEntries(batch []*mempool.Entry) (byteCount int) {
	var transactions []*execution.Transaction
	for _, e := range s.pool.MarkForwarded(batch) {
		transactions = append(transactions, e.Transaction)
	}
	peers := slices.DeleteFunc(slices.Clone(s.recipients), func(to quorum.ValidatorIndex) bool { return to == s.config.Self })
	return s.environment.SendTransactions(mempool.KindForwarded, transactions, peers...)
}

// selectUpstreamBatch returns the start of the queue. If the rest must wait, it first sorts the queue, so that a high tip overtakes a burst.
func (s *Sender) selectUpstreamBatch() []*mempool.Entry {
	if batch := limitBytes(s.queue, mempool.MaxMessageBytes); len(batch) == len(s.queue) {
		return batch
	}
	isQueued := indexEntries(s.queue)
	s.queue = slices.DeleteFunc(s.pool.ListUnordered(0), func(e *mempool.Entry) bool { return !isQueued[e] })
	return limitBytes(s.queue, mempool.MaxMessageBytes)
}
