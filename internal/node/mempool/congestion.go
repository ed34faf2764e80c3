package mempool

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// An executable submission ages only during full blocks. At maxQueueAge the transactions that would follow it are
	// refused. Those of its own sender already are at half of it, if a block interval of that sender's work waits.
	maxQueueAge = 2 * time.Second
	// congestionMemory is the chain time for which a full block sustains refusals, and counts in the competing tip and the load.
	congestionMemory = time.Second
	// overloadMemory is the chain time for which a refusal shows an overload. It covers the pauses in which a node's backlog builds up again.
	overloadMemory = 3 * maxQueueAge
	// A tip competes for the tip list if it is that of the best-paying 1/topTipDivisor of the recent work.
	topTipDivisor = 3
	// fullLoadRate is the number of transactions a second at which GetLoad is 1.
	fullLoadRate = 12_000
)

var (
	errCongested       = fmt.Errorf("%w: transactions that go first have waited for %s behind full blocks; raise maxPriorityFeePerGas or retry later", ErrOverloaded, maxQueueAge)
	errSenderCongested = fmt.Errorf("%w: an earlier transaction of this sender has waited too long behind full blocks; retry later", ErrOverloaded)
)

// payment is an executed transaction.
type payment struct {
	tip  int64
	cost time.Duration
}

type recentBlock struct {
	// cost is that of the paid work, and executionTime what it took on this node.
	duration, cost, executionTime time.Duration
	transactionCount              int
	// reachesLimit means that the block is full by the limit on gas, bytes or count.
	reachesLimit bool
	// localCost is the forwarding cost of this node's submissions, if isFull.
	localCost time.Duration
	// localWeight is the weight of those submissions, in any block.
	localWeight int
	// payments is nil unless isFull.
	isFull   bool
	payments []payment
}

// congestion is what the executed blocks and the ages of the submissions say about the load.
type congestion struct {
	// unappliedTime sums the durations of the full blocks that the ages do not count yet.
	unappliedTime time.Duration
	// blocks covers congestionMemory, in order of height.
	blocks []recentBlock
	// levels has the payments of blocks from the highest tip on, with cumulative costs. It is nil until it is needed.
	levels []payment
	drain  drainMeter
	// overloadTime is what remains of overloadMemory.
	overloadTime time.Duration
	// oldestAge is the highest age of a submission, and waitingCost the cost of those that await a proposal.
	oldestAge   time.Duration
	waitingCost backlogCost
	// refusedTips has the highest refused tip for each round of the turn list that has a submission of maxQueueAge.
	refusedTips map[int]int64
	// isHeavy has each refused sender, and tells whether a block interval of its work waits.
	isHeavy map[common.Address]bool
	// isRefusing means that an executable submission causes one of those refusals. Only that shows an overload.
	isRefusing bool
	// isRepetition has the requests that would repeat or continue one that a heavy sender had refused since the last block.
	isRepetition map[request]bool
}

// request has what is known of a submission before its sender is recovered.
type request struct {
	clientAddress  any
	class          callClass
	feeCap, tipCap int64
	nonce          uint64
}

func newRequest(client Client, o *offer, nonce uint64) request {
	return request{clientAddress: client.Address, class: o.class, feeCap: o.feeCap, tipCap: o.tipCap, nonce: nonce}
}

func (c *congestion) addBlock(block recentBlock) {
	if block.isFull {
		c.unappliedTime += block.duration
	}
	c.drain.addBlock(&block)
	c.blocks, c.levels = append(c.blocks, block), nil
	for c.sumDurations()-c.blocks[0].duration >= congestionMemory {
		c.blocks = slices.Delete(c.blocks, 0, 1)
	}
	c.overloadTime = max(c.overloadTime-block.duration, 0)
}

func (c *congestion) sumDurations() (sum time.Duration) {
	for _, block := range c.blocks {
		sum += block.duration
	}
	return sum
}

func (c *congestion) hasFullBlock() bool {
	return slices.ContainsFunc(c.blocks, func(block recentBlock) bool { return block.isFull })
}

// usesCapacity reports whether a recent block reached a limit, or all used a third of the rates or of this node's time. Others are
// full only because their leader is slow, and do not show an overload of the network.
func (c *congestion) usesCapacity() bool {
	var cost, executionTime time.Duration
	for _, block := range c.blocks {
		if block.reachesLimit {
			return true
		}
		cost, executionTime = cost+block.cost, executionTime+block.executionTime
	}
	return 3*max(cost, executionTime) >= c.sumDurations()
}

// showsOverload reports whether full blocks, and not an outage, explain the backlog. In a recovery, submissions age behind the
// backlog of the last outage. A further outage then counts only until they reach maxQueueAge, or repeated ones would admit any overload.
func (c *congestion) showsOverload(window time.Duration) bool {
	return c.overloadTime > 0 || c.oldestAge >= maxQueueAge || c.oldestAge >= window/2 && c.drain.recoveryTime == 0
}

// IsCongested implements Load.
func (p *Pool) IsCongested() bool { return p.isCongested.Load() }

// FollowsOutage implements Load.
func (p *Pool) FollowsOutage() bool { return p.followsOutage.Load() }

// updateRefusals follows each change of the head.
func (p *Pool) updateRefusals() {
	c, elapsed := &p.congestion, p.congestion.unappliedTime
	isDraining := c.drain.closeInterval(p.local.weight, c.isRefusing)
	p.followsOutage.Store(c.drain.recoveryTime > 0)
	c.refusedTips, c.isHeavy, c.isRepetition, c.oldestAge, c.waitingCost, c.unappliedTime = nil, nil, nil, 0, backlogCost{}, 0
	c.isRefusing = false
	if p.isCongested.Store(c.hasFullBlock()); !p.IsCongested() || len(p.local.entries) == 0 {
		return
	}
	c.refusedTips, c.isHeavy, c.isRepetition = make(map[int]int64), make(map[common.Address]bool), make(map[request]bool)
	var delayedTip int64
	for _, a := range p.table.accounts {
		if len(a.submissions) > 0 {
			delayedTip = max(delayedTip, p.ageSubmissions(a, elapsed))
			p.ageBlockedSubmissions(a, elapsed)
		}
	}
	if isDraining || c.drain.isRecovering(p.local.weight, c.waitingCost, len(p.peers)) || c.overloadTime == 0 && !c.usesCapacity() {
		clear(c.refusedTips)
		clear(c.isHeavy)
		c.isRefusing = false
	}
	if c.isRefusing {
		c.overloadTime = overloadMemory
	}
	// If higher tips wait too, they exceed what the tip list takes. The suggested tip then keeps rising just above them, and
	// would admit an unlimited backlog, so only a large step is admitted.
	for round, tip := range c.refusedTips {
		if delayedTip > tip {
			c.refusedTips[round] = 2 * min(delayedTip, math.MaxInt64/2)
		}
	}
}

// ageSubmissions counts elapsed only if a third of the recent work paid at least a submission's tip.
// Other full blocks end the leader's term, so they show no overload. It returns the highest tip of a submission
// that has waited for half a window, or 0.
func (p *Pool) ageSubmissions(a *account, elapsed time.Duration) (delayedTip int64) {
	c, chain := &p.congestion, a.startChain(p.findUnorderedNonce(a), p.head.Load())
	if chain.entry == nil {
		return 0
	}
	tip, cost := chain.tip, p.estimateCost(chain.entry)
	waitingCost, round := estimateWaitingCost(&chain, cost), computeRound(&chain, p.estimator.getUsage(a.address)+cost, cost)
	var oldestAge time.Duration
	for outbiddingTip := c.findTip(topTipDivisor); chain.entry != nil && !chain.isRestricted; chain.advance() {
		if e := chain.entry; e.submission != nil {
			if chain.tip <= outbiddingTip {
				e.age += elapsed
			}
			if e.age >= p.capacity.Window/2 {
				delayedTip = max(delayedTip, chain.tip)
			}
			if e.age > oldestAge {
				oldestAge, tip = e.age, chain.tip
			}
		}
	}
	c.oldestAge = max(c.oldestAge, oldestAge)
	c.waitingCost.addSender(cost + waitingCost)
	if oldestAge >= maxQueueAge {
		c.refusedTips[round] = max(c.refusedTips[round], tip)
	}
	c.isRefusing = p.refuseDelayedSender(a, oldestAge, cost+waitingCost) || c.isRefusing
	return delayedTip
}

// ageBlockedSubmissions covers those that are not executable here, for example because a lower nonce is at another entry node. They say
// nothing about other senders. But without an age, their own sender could add any number of them in an overload.
func (p *Pool) ageBlockedSubmissions(a *account, elapsed time.Duration) {
	var oldestAge, waitingCost time.Duration
	for _, e := range a.submissions[a.submissions.findNonce(p.findUnrankedNonce(a)):] {
		if !p.isOrdered(e) {
			e.blockedAge += elapsed
			oldestAge, waitingCost = max(oldestAge, e.blockedAge), waitingCost+p.estimateCost(e)
		}
	}
	p.refuseDelayedSender(a, oldestAge, waitingCost)
}

// refuseDelayedSender starts the refusals of a sender whose submissions have waitingCost, if the oldest has waited too long.
func (p *Pool) refuseDelayedSender(a *account, oldestAge, waitingCost time.Duration) (isRefused bool) {
	isHeavy := waitingCost >= p.capacity.BlockInterval
	if isRefused = oldestAge >= maxQueueAge || isHeavy && oldestAge >= p.getMaxHeavyAge(); isRefused {
		p.congestion.isHeavy[a.address] = isHeavy || p.congestion.isHeavy[a.address]
	}
	return isRefused
}

// getMaxHeavyAge returns the age at which a heavy sender is refused. Ages follow the executed blocks, so they grow slowly on a node
// whose admissions keep its execution a window behind.
func (p *Pool) getMaxHeavyAge() time.Duration {
	if p.payloads.finalizedHeight > p.payloads.executedHeight+p.capacity.CountWindowBlocks() {
		return min(p.capacity.Window, maxQueueAge) / 2
	}
	return maxQueueAge / 2
}

// checkCongestion refuses a transaction that would follow an old submission in both lists. It needs no sender, so an
// overload takes little CPU time from execution.
func (p *Pool) checkCongestion(next request, o *offer, tip int64) error {
	if p.congestion.isRepetition[next] {
		p.congestion.addRefusal(next)
		return errSenderCongested
	}
	ownRound := getRound(p.capacity.ComputeCost(p.estimator.estimateUse(common.Address{}, o).Work.Work))
	for round, refusedTip := range p.congestion.refusedTips {
		if round <= ownRound && tip <= refusedTip {
			return errCongested
		}
	}
	return nil
}

// checkSenderCongestion admits a replacement and a missing nonce, which shorten the sender's wait.
func (p *Pool) checkSenderCongestion(client Client, candidate *Entry) error {
	isHeavy, isRefused := p.congestion.isHeavy[candidate.Sender]
	if a := p.table.accountByAddress[candidate.Sender]; !isRefused || a == nil || candidate.nonce <= a.getLastNonce() {
		return nil
	}
	if isHeavy {
		p.congestion.addRefusal(newRequest(client, &candidate.offer, candidate.nonce))
	}
	return errSenderCongested
}

// addRefusal lets a bot that keeps sending cost about one sender recovery in each block.
func (c *congestion) addRefusal(refused request) {
	if len(c.isRepetition) < maxLocalWeight {
		c.isRepetition[refused] = true
		refused.nonce++
		c.isRepetition[refused] = true
	}
}

// GetCompetingTip returns nil while blocks have room. Otherwise it returns the lowest tip of the better-paying half of
// the work in the recent full blocks, which is the half that goes by tip. The result is at most the base fee, so
// that bots which bid a multiple of it cannot raise it without bound.
func (p *Pool) GetCompetingTip() *big.Int {
	head, err := p.syncHead(p.clientLocks)
	if err != nil {
		return nil // Tick reports it.
	}
	p.clientLocks.table.Lock()
	defer p.clientLocks.table.Unlock()
	if !p.congestion.hasFullBlock() {
		return nil
	}
	return big.NewInt(min(p.congestion.findTip(2), head.nextBaseFee))
}

// findTip returns the lowest tip in the best-paying 1/divisor of the work of the recent full blocks.
func (c *congestion) findTip(divisor time.Duration) int64 {
	if c.levels == nil {
		c.levels = []payment{}
		for _, block := range c.blocks {
			c.levels = append(c.levels, block.payments...)
		}
		slices.SortFunc(c.levels, func(a, b payment) int { return cmp.Compare(b.tip, a.tip) })
		for index := 1; index < len(c.levels); index++ {
			c.levels[index].cost += c.levels[index-1].cost
		}
	}
	if len(c.levels) == 0 {
		return 0
	}
	index, _ := slices.BinarySearchFunc(c.levels, c.levels[len(c.levels)-1].cost/divisor, func(level payment, cost time.Duration) int { return cmp.Compare(level.cost, cost) })
	return c.levels[index].tip
}

// GetLoad returns the network's recent transactions a second as a share of fullLoadRate, at most 1.
func (p *Pool) GetLoad() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := 0
	for _, block := range p.congestion.blocks {
		count += block.transactionCount
	}
	return min(float64(count)/max(p.congestion.sumDurations(), congestionMemory).Seconds()/fullLoadRate, 1)
}
