package mempool

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// usageWindow is the time over which the use of the network's capacity is measured. It exceeds the inclusion
	// deadline, so a leader cannot make a light load look like saturation by ordering it in bursts.
	usageWindow = time.Second
	// The network counts as busy and saturated at these shares of the window. A busy one may be limited by its
	// leader, which is the most loaded machine.
	busyPercent      = 67
	saturatedPercent = 90
	// fullBlockPercent is the share of the block interval from which a block counts as full.
	fullBlockPercent = 70
	// senderShareDivisor gives the part of the window for which one sender can outbid others. The leader may be slower than
	// a voter, which therefore accepts the smaller part of the executed work that toleratedSenderShareDivisor gives.
	senderShareDivisor          = 2
	toleratedSenderShareDivisor = 3
	// blockOverhead is the execution time of a block that its transactions do not explain.
	blockOverhead = 5 * time.Millisecond
	// slowdownPrior is added to both terms of the slowdown, so that small blocks hardly change it.
	slowdownPrior = 10 * time.Millisecond
	// maxSlowdownStep bounds the slowdown of a block relative to that before it, because one pause says nothing about the machine's speed.
	maxSlowdownStep = 4
)

// load sums the entries of a payload.
type load struct {
	tally                 *protocol.WorkTally
	entryCount, byteCount int
	gasUsed               int64
}

func (l *load) addEntry(o *offer, work resourceUse) {
	l.tally.AddEntry(o.gasLimit, work.TransactionWork)
	l.gasUsed += work.gasUsed
	l.entryCount++
	l.byteCount += o.byteCount
}

// paidWork is an executed transaction.
type paidWork struct {
	sender common.Address
	// entry is nil unless the transaction is pooled.
	entry *entry
	offer offer
	tip   int64
	work  resourceUse
}

// tipLevel sums a block's transactions that paid at least tip.
type tipLevel struct {
	tip, gasUsed int64
	byteCount    int
	duration     time.Duration
	// lastForwardedAt is the latest time at which this node first forwarded one of the block's transactions with at most tip.
	lastForwardedAt time.Time
}

// senderUsage covers the transactions of one sender.
type senderUsage struct {
	lowestTip int64
	duration  time.Duration
}

// blockUsage describes a block that has transactions.
type blockUsage struct {
	executedAt time.Time
	// measuredTime is this node's execution time, and accrualTime the chain time for the same work, paid or not.
	measuredTime, accrualTime time.Duration
	// localDuration sums the transactions of this node's clients, without the slowdown, whose noise so cancels in admission.
	localDuration time.Duration
	paidCount     int
	// levels is in descending order of tip.
	levels  []tipLevel
	senders map[common.Address]senderUsage
	// oldestSequence is the lowest of the block's pooled entries, or 0.
	oldestSequence uint64
}

func (u *blockUsage) countLevelsAbove(tip int64) int {
	return sort.Search(len(u.levels), func(index int) bool { return u.levels[index].tip <= tip })
}

// getLevel returns the sums of the transactions that paid at least tip.
func (u *blockUsage) getLevel(tip int64) tipLevel {
	if count := u.countLevelsAbove(tip - 1); count > 0 {
		return u.levels[count-1]
	}
	return tipLevel{}
}

func (u *blockUsage) getDuration(tip int64) time.Duration { return u.getLevel(tip).duration }

// capacityModel expresses load as the time for which it occupies the network, whichever resource is the scarcest.
type capacityModel struct {
	rules                 *protocol.Rules
	limits                protocol.BlockLimits
	blockInterval, window time.Duration
	// slowdownPercent exceeds 100 if this machine is slower than the work budget assumes.
	slowdownPercent int64
	// lastSlowdownPercent is that of the last block alone.
	lastSlowdownPercent int64
	blocks              []blockUsage
	// shareDebt is that of the arrival share after the head.
	shareDebt shareDebts
}

func newCapacityModel(config Config) *capacityModel {
	return &capacityModel{
		rules: protocol.GetCurrentRules(), blockInterval: config.BlockInterval,
		window: max(usageWindow, 2*config.BlockInterval), slowdownPercent: 100,
	}
}

func (c *capacityModel) newLoad() *load { return &load{tally: c.rules.NewWorkTally()} }

func (c *capacityModel) computeAccrualTime(work protocol.Work) time.Duration {
	return time.Duration(c.rules.ComputeAccrualMicroseconds(work)) * time.Microsecond
}

func (c *capacityModel) computeExecutionTime(work protocol.Work) time.Duration {
	return c.computeAccrualTime(work) * time.Duration(c.slowdownPercent) / 100
}

// computeDuration returns the larger of the execution time and the share of a block's limits times the block interval.
func (c *capacityModel) computeDuration(work protocol.Work, entryCount, byteCount int, gasUsed int64) time.Duration {
	interval, budget := c.blockInterval.Microseconds(), c.rules.MaxBudget
	microseconds := max(interval*work.Total/budget.Total, interval*work.Serial/budget.Serial, interval*work.Bytes/budget.Bytes,
		interval*int64(entryCount)/int64(c.limits.TransactionCount), interval*int64(byteCount)/int64(c.limits.TransactionBytes),
		interval*gasUsed/int64(c.limits.Gas))
	return max(c.computeExecutionTime(work), time.Duration(microseconds)*time.Microsecond)
}

// addBlock completes usage with the levels of paid, which it reorders.
func (c *capacityModel) addBlock(usage blockUsage, paid []*paidWork) {
	usage.paidCount, usage.senders = len(paid), make(map[common.Address]senderUsage)
	maxTime := blockOverhead + (usage.accrualTime+slowdownPrior)*time.Duration(maxSlowdownStep*max(c.slowdownPercent, c.lastSlowdownPercent))/100
	c.lastSlowdownPercent = int64(100 * usage.measuredTime / (usage.accrualTime + slowdownPrior))
	usage.measuredTime = min(usage.measuredTime, maxTime)
	c.blocks = append(c.blocks, usage)
	c.updateSlowdown()
	slices.SortStableFunc(paid, func(a, b *paidWork) int { return cmp.Compare(b.tip, a.tip) })
	sum, levels := c.newLoad(), &c.blocks[len(c.blocks)-1].levels
	for index, next := range paid {
		sum.addEntry(&next.offer, next.work)
		usage.senders[next.sender] = senderUsage{next.tip, usage.senders[next.sender].duration + c.computeDuration(next.work.Work, 1, next.offer.byteCount, next.work.gasUsed)}
		if index+1 == len(paid) || paid[index+1].tip != next.tip {
			*levels = append(*levels, tipLevel{next.tip, sum.gasUsed, sum.byteCount, c.computeDuration(sum.tally.Sum, sum.entryCount, sum.byteCount, sum.gasUsed), time.Time{}})
		}
	}
	c.blocks[len(c.blocks)-1].recordAges(paid)
}

// moveWindow forgets the blocks that were executed over usageWindow before end.
func (c *capacityModel) moveWindow(end time.Time) {
	c.blocks = slices.DeleteFunc(c.blocks, func(usage blockUsage) bool { return end.Sub(usage.executedAt) >= c.window })
	c.updateSlowdown()
}

func (c *capacityModel) updateSlowdown() {
	measuredTime, accrualTime := slowdownPrior, slowdownPrior
	for _, usage := range c.blocks {
		measuredTime, accrualTime = measuredTime+max(usage.measuredTime-blockOverhead, 0), accrualTime+usage.accrualTime
	}
	c.slowdownPercent = max(int64(100*measuredTime/accrualTime), 100)
}

// computeUsedPercent returns the share of the window that executed, paid work with at least tip has used.
func (c *capacityModel) computeUsedPercent(tip int64) int64 {
	return c.computeUnavailablePercent(tip, &offer{})
}

// computeUnavailablePercent is computeUsedPercent for a transaction that waits with tip.
func (c *capacityModel) computeUnavailablePercent(tip int64, waiting *offer) int64 {
	var used time.Duration
	for index := range c.blocks {
		used += c.computeUnavailableTime(c.blocks[index].getLevel(tip), waiting)
	}
	return int64(100 * used / c.window)
}

// computeUnavailableTime counts a block as full if level has left no room for waiting.
func (c *capacityModel) computeUnavailableTime(level tipLevel, waiting *offer) time.Duration {
	if c.hasRoom(level.gasUsed, level.byteCount, waiting) {
		return level.duration
	}
	return max(level.duration, c.blockInterval)
}

// sumSenderUsage covers the window.
func (c *capacityModel) sumSenderUsage(sender common.Address) senderUsage {
	sum := senderUsage{lowestTip: math.MaxInt64}
	for index := range c.blocks {
		if usage, hasPaid := c.blocks[index].senders[sender]; hasPaid {
			sum = senderUsage{min(sum.lowestTip, usage.lowestTip), sum.duration + usage.duration}
		}
	}
	return sum
}

// exceedsSenderShare reports whether the tip of a transaction with ownDuration counts as 0. earlierDuration covers its
// queued predecessors, and its sender's transactions in the window.
func (c *capacityModel) exceedsSenderShare(earlierDuration, ownDuration time.Duration) bool {
	return earlierDuration > 0 && earlierDuration+ownDuration > c.window/senderShareDivisor
}

// limitTip returns the lowest of tip and those that sender paid in the window. A transaction has waited for its
// predecessors, and so for all that outranked them. It returns 0 if sender has had its share of the window.
func (c *capacityModel) limitTip(sender common.Address, tip int64) int64 {
	usage := c.sumSenderUsage(sender)
	if usage.duration > 0 && int64(100*toleratedSenderShareDivisor*usage.duration/c.window) >= c.computeUsedPercent(0) {
		return 0
	}
	return min(tip, usage.lowestTip)
}

// hasRoom reports whether the limits of a block that has gasUsed and byteCount admit o.
func (c *capacityModel) hasRoom(gasUsed int64, byteCount int, o *offer) bool {
	return uint64(gasUsed)+o.gasLimit <= c.limits.Gas && byteCount+o.byteCount <= int(c.limits.TransactionBytes)
}

// isOccupied reports whether now is within the duration of a block that paid work with at least tip has filled.
// It covers the start of a burst, which the window shows only later.
func (c *capacityModel) isOccupied(tip int64, waiting *offer, now time.Time) bool {
	for index := range c.blocks {
		usage := &c.blocks[index]
		if duration := c.computeUnavailableTime(usage.getLevel(tip), waiting); duration >= c.blockInterval*fullBlockPercent/100 && now.Sub(usage.executedAt) < duration {
			return true
		}
	}
	return false
}

// hasExecutedSince reports whether paid work with at least tip was executed after start.
func (c *capacityModel) hasExecutedSince(tip int64, start time.Time) bool {
	return slices.ContainsFunc(c.blocks, func(usage blockUsage) bool { return usage.executedAt.After(start) && usage.getDuration(tip) > 0 })
}

// computeTransactionRate returns the executed transactions a second in the window.
func (c *capacityModel) computeTransactionRate() (count int) {
	for index := range c.blocks {
		count += c.blocks[index].paidCount
	}
	return count * 1000 / int(c.window.Milliseconds())
}

// computeLocalThroughput returns how much of period the transactions of this node's clients use, at their rate in the window.
func (c *capacityModel) computeLocalThroughput(period time.Duration) time.Duration {
	var sum time.Duration
	for _, usage := range c.blocks {
		sum += usage.localDuration
	}
	return sum * time.Duration(c.slowdownPercent*period.Milliseconds()) / time.Duration(100*c.window.Milliseconds())
}
