package liar

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/mempool/inclusion"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// deadlineMargin covers the execution of a block, and the round trip between a witness and the leader.
	deadlineMargin = 150 * time.Millisecond
	// localDelay is the time from the first chance to propose a transaction until its entry node would declare it late.
	localDelay      = 350 * time.Millisecond
	maxReleaseTimes = 1 << 16
	// maxQueuedBatches bounds the late batches whose delay has not started.
	maxQueuedBatches = 4096
	// A delay grows over rampTime, so that reports of long waits can limit it before it ends the term.
	rampTime = 3 * time.Second
	// latencySampleCount is the inverse weight of one block in the mean finalization latency.
	latencySampleCount = 4
)

// batchChannels carry transactions.
var batchChannels = []p2p.ChannelID{p2p.ChannelTransactions, p2p.ChannelLateTransactions}

// addLeaderFilter applies filter only while this validator leads.
func (l *liar) addLeaderFilter(channel p2p.ChannelID, filter receiveFilter) {
	l.ignoresDuties = true
	l.addReceiveFilter(channel, func(from quorum.ValidatorIndex, message []byte, handle func()) {
		if l.isLeader(l.signer.Index()) {
			filter(from, message, handle)
		} else {
			handle()
		}
	})
}

// termTarget holds one value for each term. It is safe for concurrent use.
type termTarget[T any] struct {
	mutex  sync.Mutex
	term   uint64
	target T
}

// selectTarget returns the first candidate of the current term.
func (t *termTarget[T]) selectTarget(l *liar, candidate T) T {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if term := l.engine.GetLeadership().Term; term != t.term {
		t.term, t.target = term, candidate
	}
	return t.target
}

// installCensoredEntry omits all transactions from the first peer that forwards one in a term, although witnesses relay them.
func installCensoredEntry(l *liar, told *counter) {
	var censored termTarget[quorum.ValidatorIndex]
	omitted := lru.NewCache[string, struct{}](maxReleaseTimes)
	l.addLeaderFilter(p2p.ChannelTransactions, func(from quorum.ValidatorIndex, message []byte, handle func()) {
		if from != censored.selectTarget(l, from) {
			handle()
			return
		}
		_, items, _ := mempool.DecodeMessage(message)
		for _, raw := range items {
			omitted.Add(string(raw), struct{}{})
		}
		told.countLie()
	})
	l.proposer.addValidEdit(func(p *proposal) {
		p.Transactions = slices.DeleteFunc(p.Transactions, func(raw []byte) bool { return omitted.Contains(string(raw)) })
	})
}

// installDelayedTransactions holds a forwarded transaction until its entry node declares it late, and then delays it.
func installDelayedTransactions(l *liar, told *counter) {
	l.delayBatches(map[mempool.MessageKind]time.Duration{mempool.KindForwarded: localDelay, mempool.KindRelayed: 0}, told)
}

// installFalseRequests ignores forwarded transactions, and so requests relays, which it delays.
func installFalseRequests(l *liar, told *counter) {
	l.delayBatches(map[mempool.MessageKind]time.Duration{mempool.KindRelayed: 0}, told)
}

// delayingTerm is what a delaying leader knows of its current term.
type delayingTerm struct {
	startedAt     time.Time
	reporters     sync.Map
	reporterCount atomic.Int64
}

// delayBatches makes a leader accept only the kinds in baseDelays. It holds a batch for its base delay and the inclusion
// deadline, less the time that it needs to propose and finalize a block, and less as more validators report a long wait.
func (l *liar) delayBatches(baseDelays map[mempool.MessageKind]time.Duration, told *counter) {
	var terms termTarget[*delayingTerm]
	getTerm := func() *delayingTerm { return terms.selectTarget(l, &delayingTerm{startedAt: time.Now()}) }
	var finalizationLatency atomic.Int64
	finalizationLatency.Store(int64(leadership.InclusionDeadline)) // The first delays must not be too long.
	l.proposer.addDeliveryObserver(func(payload *protocol.SealedPayload) {
		sample := min(time.Since(time.UnixMilli(int64(payload.Timestamp))), leadership.InclusionDeadline)
		finalizationLatency.Add((int64(sample) - finalizationLatency.Load()) / latencySampleCount)
	})
	computeDelay := func() time.Duration {
		term := getTerm()
		maxDelay := max(leadership.InclusionDeadline-deadlineMargin-l.config.GetBlockInterval(l.network)-time.Duration(finalizationLatency.Load()), 0)
		reportedShare := float64(term.reporterCount.Load()) / float64(inclusion.CountRequiredReports(l.network.ValidatorSet))
		return time.Duration(float64(maxDelay) * (min(time.Since(term.startedAt).Seconds()/rampTime.Seconds(), 1) - reportedShare))
	}
	// Clients would move to the leader if it did not delay their transactions too.
	releaseTimes := lru.NewCache[string, time.Time](maxReleaseTimes)
	l.proposer.addValidEdit(func(p *proposal) {
		p.Transactions = slices.DeleteFunc(p.Transactions, func(raw []byte) bool {
			releaseTime, found := releaseTimes.Get(string(raw))
			if !found {
				releaseTimes.Add(string(raw), time.Now().Add(localDelay+computeDelay()))
				told.countLie()
			}
			return !found || time.Now().Before(releaseTime)
		})
	})
	queue := l.addTaskQueue()
	for _, channel := range batchChannels {
		l.addLeaderFilter(channel, func(from quorum.ValidatorIndex, message []byte, handle func()) {
			kind, items, _ := mempool.DecodeMessage(message)
			if term := getTerm(); kind == mempool.KindWaitReport {
				if _, isKnown := term.reporters.LoadOrStore(from, nil); !isKnown {
					term.reporterCount.Add(1)
				}
			}
			baseDelay, isAccepted := baseDelays[kind]
			if !isAccepted {
				return
			}
			select {
			case queue <- func(ctx context.Context) {
				if concurrency.Sleep(ctx, baseDelay+computeDelay()) {
					for _, raw := range items {
						releaseTimes.Add(string(raw), time.Time{})
						told.countLie()
					}
					handle()
				}
			}:
			default:
				handle()
			}
		})
	}
}

// addTaskQueue runs each task of the returned queue in its own goroutine.
func (l *liar) addTaskQueue() chan<- func(context.Context) {
	queue := make(chan func(context.Context), maxQueuedBatches)
	l.services = append(l.services, func(ctx context.Context, _ node.Parts) error {
		var group sync.WaitGroup
		defer group.Wait()
		for {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case runTask := <-queue:
				group.Go(func() { runTask(ctx) })
			}
		}
	})
	return queue
}
