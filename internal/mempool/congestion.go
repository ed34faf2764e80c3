package mempool

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// targetDelay is the time that a submission spends in a congested pool: by Little's law, the
	// backlog is limited to the submissions that were executed in the last targetDelay.
	targetDelay = 2 * time.Second
	// The lower bound of the limit lets an idle or stalled entry node accept transactions. It is a share
	// of minNetworkBacklogLimit, since the backlogs of all entry nodes add up, and at least minBacklogLimit.
	minNetworkBacklogLimit = 512
	minBacklogLimit        = 2 * priorityNonceCount
	// The limit refuses nothing while no recent submission has waited for minRefusalDelay. Otherwise a
	// hot sender that moves to a node with a low limit would prolong its refusals in a healthy network.
	minRefusalDelay = targetDelay * 3 / 4
	// A backlog above the limit is congestion once a part of it has waited for congestionDelay and
	// for congestionBlockCount blocks. So a burst, a gap between blocks, or a sequence of faulty
	// leaders refuses nothing.
	congestionDelay      = 6 * time.Second
	congestionBlockCount = 4
	// A backlog above both the executions of the last historyDuration and minStallBacklog is congestion
	// after only stallDelay, with or without blocks. Steady traffic reaches that in a gap of half of
	// historyDuration. minStallBacklog covers a hot sender that fails over to a node without history.
	historyDuration = 10 * time.Second
	minStallBacklog = 2048
	stallDelay      = time.Second
	// The network is saturated once payloads have been full, or execution has lagged, for saturationDelay
	// with no break of saturationBreak. The limit then measures this node's share of its capacity. So a
	// backlog above saturationPercent of the limit is congestion after saturationWait, however small that share.
	// Only priority nonces count, because a hot sender may have just arrived. Liars can fill payloads and
	// clients can move, so saturationWait exceeds the wait that a run of censoring leaders causes.
	saturationWait    = 3 * time.Second
	saturationDelay   = 2 * time.Second
	saturationBreak   = time.Second
	saturationPercent = 150
	// saturatedCongestionDelay replaces congestionDelay and congestionBlockCount in a saturated network.
	saturatedCongestionDelay = 4 * time.Second
	// A gap of outageDuration between blocks explains any wait. So until congestionDelay after its end,
	// only minStallBacklog applies.
	outageDuration = 4 * time.Second
	// Failed views explain a wait, and the full payloads after them, up to their duration in the last
	// historyDuration. An overload can make views fail too, so they explain at most maxFailedViewDelay.
	maxFailedViewDelay = 3 * time.Second
	// limitUpdateInterval is the longest time between updates while submissions arrive.
	limitUpdateInterval = 100 * time.Millisecond
	// congestionHoldTime keeps the limit in force after the last refusal. Without it, each end of
	// congestion would admit another congestionDelay of overload.
	congestionHoldTime = 10 * time.Second
)

var errCongested = fmt.Errorf("%w: transactions arrive faster than the network executes them", ErrOverloaded)

// backlog counts the local submissions that wait only for the network: those without a nonce gap
// that pay the base fee. Other submissions cost their senders nothing, so they must not cause refusals.
type backlog struct {
	totalCount int
	// priorityCount covers the first priorityNonceCount nonces of each sender.
	priorityCount int
	// maxDelay and maxBlockCount are the longest wait so far.
	maxDelay      time.Duration
	maxBlockCount protocol.Height
}

type executionSample struct {
	time  time.Time
	count int
	// maxDelay is the longest time from submission to execution.
	maxDelay time.Duration
}

type failedView struct {
	endedAt  time.Time
	duration time.Duration
}

// congestionControl limits the admission of local submissions to the rate at which they are
// executed, whichever resource bounds that rate. The pool's mutex guards it.
type congestionControl struct {
	// executions and failedViews cover the last historyDuration.
	executions                  []executionSample
	failedViews                 []failedView
	updatedAt, limitedUntil     time.Time
	saturatedSince, saturatedAt time.Time
	finalizedAt, outageEndedAt  time.Time
	minLimit, limit             int
	backlog                     backlog

	// isClosed means that a new transaction is refused whoever sent it. These flags need no mutex.
	isLimited, isClosed, hasRefused atomic.Bool
}

func (c *congestionControl) recordExecutions(now time.Time, executed []*entry) {
	if len(executed) > 0 {
		oldest := slices.MinFunc(executed, func(a, b *entry) int { return a.submission.admittedAt.Compare(b.submission.admittedAt) })
		c.executions = append(c.executions, executionSample{now, len(executed), now.Sub(oldest.submission.admittedAt)})
	}
}

func (c *congestionControl) sumExecutionsAfter(start time.Time) (sum executionSample) {
	for _, sample := range c.executions {
		if sample.time.After(start) {
			sum.count, sum.maxDelay = sum.count+sample.count, max(sum.maxDelay, sample.maxDelay)
		}
	}
	return sum
}

func (c *congestionControl) recordFailedView(now time.Time, duration time.Duration) {
	c.failedViews = append(c.failedViews, failedView{now, duration})
}

func (c *congestionControl) sumFailedViewDelay() (sum time.Duration) {
	for _, view := range c.failedViews {
		sum += view.duration
	}
	return min(sum, maxFailedViewDelay)
}

func (c *congestionControl) recordSaturation(now time.Time) {
	if now.Sub(c.saturatedAt) >= saturationBreak {
		c.saturatedSince = now
	}
	c.saturatedAt = now
}

func (c *congestionControl) recordFinalization(now time.Time) {
	if c.isInOutage(now) {
		c.outageEndedAt = now
	}
	c.finalizedAt = now
}

func (c *congestionControl) isInOutage(now time.Time) bool {
	return now.Sub(c.finalizedAt) >= outageDuration
}

func (c *congestionControl) isCongested(now time.Time) bool {
	backlog, unexplainedDelay := c.backlog, c.backlog.maxDelay-c.sumFailedViewDelay()
	isSaturated := now.Sub(c.saturatedAt) < saturationBreak && c.saturatedAt.Sub(c.saturatedSince) >= saturationDelay
	switch {
	case backlog.maxDelay < stallDelay:
		return false
	case c.isInOutage(now) || now.Sub(c.outageEndedAt) < congestionDelay:
	case unexplainedDelay >= congestionDelay && backlog.maxBlockCount >= congestionBlockCount,
		unexplainedDelay >= saturatedCongestionDelay && isSaturated:
		return backlog.totalCount > c.limit
	case isSaturated && unexplainedDelay >= saturationWait && backlog.priorityCount > c.limit*saturationPercent/100:
		return true
	}
	return backlog.totalCount > max(c.sumExecutionsAfter(now.Add(-historyDuration)).count, minStallBacklog)
}

// updateLimit calls measureBacklog only if localCount, its upper bound, could matter.
func (c *congestionControl) updateLimit(now time.Time, localCount int, measureBacklog func() backlog) {
	c.executions = slices.DeleteFunc(c.executions, func(sample executionSample) bool { return now.Sub(sample.time) >= historyDuration })
	c.failedViews = slices.DeleteFunc(c.failedViews, func(view failedView) bool { return now.Sub(view.endedAt) >= historyDuration })
	// The mean holds the limit while a large block executes, and the recent count lets it rise quickly.
	meanCount := c.sumExecutionsAfter(now.Add(-historyDuration)).count / int(historyDuration/targetDelay)
	recent := c.sumExecutionsAfter(now.Add(-targetDelay))
	c.updatedAt, c.limit, c.backlog = now, max(recent.count, meanCount, c.minLimit), backlog{}
	if now.Before(c.limitedUntil) || localCount > c.limit {
		c.backlog = measureBacklog()
	}
	isCongested := c.isCongested(now)
	if c.hasRefused.Swap(false) || isCongested {
		c.limitedUntil = now.Add(congestionHoldTime)
	}
	c.isLimited.Store(isCongested || (now.Before(c.limitedUntil) && max(recent.maxDelay, c.backlog.maxDelay) >= minRefusalDelay))
	c.publishState()
}

func (c *congestionControl) publishState() {
	c.isClosed.Store(c.isLimited.Load() && c.backlog.priorityCount >= c.limit)
}

// checkOpen is the part of admitSubmission that needs neither the sender nor the mutex.
func (c *congestionControl) checkOpen() error {
	if c.isClosed.Load() {
		return c.refuseSubmission()
	}
	return nil
}

// admitSubmission lets a sender's first nonces pass the backlog of hot senders.
func (c *congestionControl) admitSubmission(hasPriority bool) error {
	if c.isClosed.Load() || (c.isLimited.Load() && !hasPriority && c.backlog.totalCount >= c.limit) {
		return c.refuseSubmission()
	}
	c.backlog.totalCount++
	if hasPriority {
		c.backlog.priorityCount++
		c.publishState()
	}
	return nil
}

func (c *congestionControl) refuseSubmission() error {
	c.hasRefused.Store(true)
	return errCongested
}

// reserveBacklog does not rely on the updates of Run, whose goroutine an overload delays.
func (p *Pool) reserveBacklog(hasPriority bool) error {
	if p.getTime().Sub(p.congestion.updatedAt) >= limitUpdateInterval {
		p.updateCongestion()
	}
	return p.congestion.admitSubmission(hasPriority)
}

// updateCongestion requires the mutex.
func (p *Pool) updateCongestion() {
	if weakQuorumHeight, _ := p.config.GetVotedHeights(); p.payloads.isSaturated(weakQuorumHeight) {
		p.congestion.recordSaturation(p.getTime())
	}
	wasLimited := p.congestion.isLimited.Load()
	p.congestion.updateLimit(p.getTime(), p.table.origins[p.config.Self].usage.entryCount, p.measureBacklog)
	if c := &p.congestion; c.isLimited.Load() != wasLimited {
		p.config.Logger.Info("congestion changed", "is_congested", c.isLimited.Load(), "backlog", c.backlog.totalCount, "limit", c.limit,
			"longest_wait", c.backlog.maxDelay, "failed_view_delay", c.sumFailedViewDelay())
	}
}

func (p *Pool) measureBacklog() (measured backlog) {
	now, baseFee := p.getTime(), p.head.Load().nextBaseFee
	isVisited := make(map[*account]bool)
	for element := p.table.origins[p.config.Self].entries.Front(); element != nil; element = element.Next() {
		account := element.Value.(*entry).account
		if isVisited[account] {
			continue
		}
		isVisited[account] = true
		for e := account.entryByNonce[account.nonce]; e != nil && e.GasFeeCapIntCmp(baseFee) >= 0; e = account.entryByNonce[e.Nonce()+1] {
			if e.submission == nil {
				continue
			}
			measured.totalCount++
			if e.Nonce()-account.nonce < priorityNonceCount {
				measured.priorityCount++
			}
			measured.maxDelay = max(measured.maxDelay, now.Sub(e.submission.admittedAt))
			measured.maxBlockCount = max(measured.maxBlockCount, p.payloads.finalizedHeight-e.submittedHeight)
		}
	}
	return measured
}
