package mempool

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// An executable submission ages only during full blocks. At maxSenderAge its sender's further transactions are refused.
	// At maxQueueAge, counted while it has no waiting predecessor, all that would go behind it are.
	maxSenderAge = time.Second
	maxQueueAge  = 2 * time.Second
	// congestionMemory is the chain time for which a full block sustains refusals, and counts in the competing tip and the load.
	congestionMemory = time.Second
	// fullLoadRate is the number of transactions a second at which GetLoad is 1.
	fullLoadRate = 12_000
)

var (
	errCongested       = fmt.Errorf("%w: transactions with at least this tip have waited for %s behind full blocks; raise maxPriorityFeePerGas or retry later", ErrOverloaded, maxQueueAge)
	errSenderCongested = fmt.Errorf("%w: an earlier transaction of this sender has waited for %s behind full blocks; retry later", ErrOverloaded, maxSenderAge)
)

// payment is an executed transaction.
type payment struct {
	tip  int64
	cost time.Duration
}

type recentBlock struct {
	duration         time.Duration
	transactionCount int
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
	// refusedTips has the highest refused tip, or nil: at index 0 for a transaction that fits the first round of the
	// turn list, and at index 1 for a costlier one. A submission in a later round does not precede the former.
	refusedTips     [2]*int64
	isSenderRefused map[common.Address]bool
	// medianTip is nil until it is computed for the current blocks.
	medianTip *int64
}

func (c *congestion) addBlock(block recentBlock) {
	if block.isFull {
		c.unappliedTime += block.duration
	}
	c.blocks, c.medianTip = append(c.blocks, block), nil
	for c.sumDurations()-c.blocks[0].duration >= congestionMemory {
		c.blocks = slices.Delete(c.blocks, 0, 1)
	}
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

// updateRefusals follows each change of the head.
func (p *Pool) updateRefusals() {
	c, elapsed := &p.congestion, p.congestion.unappliedTime
	c.refusedTips, c.isSenderRefused, c.unappliedTime = [2]*int64{}, nil, 0
	if !c.hasFullBlock() || p.local.count == 0 {
		return
	}
	c.isSenderRefused = make(map[common.Address]bool)
	for _, a := range p.table.accounts {
		if a.hasSubmission() {
			chain := a.startChain(p.findUnorderedNonce(a), p.head.Load())
			p.ageFirstEntry(a, &chain, elapsed)
			p.ageSubmissions(a, &chain, elapsed)
		}
	}
}

// ageFirstEntry counts only blocks whose work mostly outbids the first entry of chain. Other full blocks end the leader's term,
// so they show no overload.
func (p *Pool) ageFirstEntry(a *account, chain *nonceChain, elapsed time.Duration) {
	c, first := &p.congestion, chain.entry
	if first == nil || first.submission == nil || chain.isRestricted {
		return
	}
	if chain.tip <= c.getMedianTip() {
		first.firstAge += elapsed
	}
	if first.firstAge < maxQueueAge {
		return
	}
	cost := p.estimator.getUsage(a.address) + p.estimateCost(first)
	for index := getRefusalIndex(cost); index < len(c.refusedTips); index++ {
		if c.refusedTips[index] == nil || *c.refusedTips[index] < chain.tip {
			c.refusedTips[index] = new(chain.tip)
		}
	}
}

// ageSubmissions refuses a sender only while a block interval of its work waits. So the queue of a bot never runs empty,
// and a light sender is not refused for the delay that others cause.
func (p *Pool) ageSubmissions(a *account, chain *nonceChain, elapsed time.Duration) {
	var oldestAge, waitingCost time.Duration
	for ; chain.entry != nil && !chain.isRestricted; chain.advance() {
		if e := chain.entry; e.submission != nil {
			e.age += elapsed
			oldestAge = max(oldestAge, e.age)
			if waitingCost < p.capacity.BlockInterval {
				waitingCost += p.estimateCost(e)
			}
		}
	}
	if oldestAge >= maxSenderAge && waitingCost >= p.capacity.BlockInterval {
		p.congestion.isSenderRefused[a.address] = true
	}
}

func getRefusalIndex(cost time.Duration) int { return int(min(cost/turnCost, 1)) }

// checkCongestion needs no sender, so that an overload takes little CPU time from execution.
func (p *Pool) checkCongestion(o *offer, tip int64) error {
	cost := p.capacity.ComputeCost(p.estimator.estimateUse(common.Address{}, o).Work.Work)
	if refused := p.congestion.refusedTips[getRefusalIndex(cost)]; refused != nil && tip <= *refused {
		return errCongested
	}
	return nil
}

// checkSenderCongestion admits a replacement and a missing nonce, which shorten the sender's wait.
func (p *Pool) checkSenderCongestion(candidate *Entry) error {
	a := p.table.accountByAddress[candidate.Sender]
	if a != nil && p.congestion.isSenderRefused[a.address] && candidate.nonce > a.entries[len(a.entries)-1].nonce {
		return errSenderCongested
	}
	return nil
}

// GetCompetingTip returns nil while blocks have room. Otherwise it returns the lowest tip of the better-paying half of
// the work in the recent full blocks, which is the half that goes by tip. The result is at most the base fee, so
// that bots which bid a multiple of it cannot raise it without bound.
func (p *Pool) GetCompetingTip() *big.Int {
	head, err := p.syncHead()
	if err != nil {
		return nil // Tick reports it.
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.congestion.hasFullBlock() {
		return nil
	}
	return big.NewInt(min(p.congestion.getMedianTip(), head.nextBaseFee))
}

// getMedianTip covers the recent full blocks.
func (c *congestion) getMedianTip() int64 {
	if c.medianTip == nil {
		var payments []payment
		for _, block := range c.blocks {
			payments = append(payments, block.payments...)
		}
		c.medianTip = new(findMedianTip(payments))
	}
	return *c.medianTip
}

// findMedianTip weights payments by cost, and reorders them.
func findMedianTip(payments []payment) (tip int64) {
	slices.SortFunc(payments, func(a, b payment) int { return cmp.Compare(b.tip, a.tip) })
	var remaining time.Duration
	for _, next := range payments {
		remaining += next.cost
	}
	for _, next := range payments {
		if remaining <= 0 {
			break
		}
		tip, remaining = next.tip, remaining-2*next.cost
	}
	return tip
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
