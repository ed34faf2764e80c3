package pathcheck

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// Property is a guarantee of the transaction path. docs/testing/simulation.md states each with its limits.
type Property int

const (
	// TruthfulAnswers means that a transaction executes at most once, and that its sender gets an answer that is true.
	TruthfulAnswers Property = iota + 1
	// BoundedWait means that a transaction executes in time, or waits behind paid work with at least its tip while the
	// base fee rises, or the leader loses its term.
	BoundedWait
	// NoHonestLeaderReplaced covers each honest leader whose machine has the network's capacity.
	NoHonestLeaderReplaced
	// NoRefusalWithRoom means that nothing is refused while blocks have room, apart from the limits on memory and on one sender.
	NoRefusalWithRoom
	// FairOverload means that an overload keeps the peak throughput, and that a few senders cannot crowd the others out.
	FairOverload
)

const (
	// checkStep is the distance between the starts of the intervals that a check examines.
	checkStep = 500 * time.Millisecond
	// A wait in one term needs an excuse after waitMargin and two windows. excusingShare of the capacity in that time is one.
	waitMargin    = 2800 * time.Millisecond
	excusingShare = 1.0 / 3
	// Blocks have room unless paid work used fullShare of the capacity in one second of the last roomMemory.
	fullShare  = 0.5
	roomMemory = 3 * time.Second
	// An entry node may refuse beyond these numbers of unanswered transactions.
	maxEntryPendingCount, maxSenderPendingCount = 32_768, 4096
	// An overload offers overloadShare of the capacity. After overloadOnset, blocks must use peakShare of it in each overloadPeriod.
	overloadShare, peakShare      = 1.2, 0.9
	overloadOnset, overloadPeriod = 2 * time.Second, 3 * time.Second
	// If all but the heavySenderCount heaviest senders offer at most lightShare of the capacity, 99% of their transactions execute
	// within lightWaitIntervals and a window, or those senders get lightShare in that time.
	heavySenderCount   = 16
	lightShare         = 0.4
	lightWaitIntervals = 9

	never = time.Duration(math.MaxInt64)
)

// ListProperties returns all five.
func ListProperties() []Property {
	return []Property{TruthfulAnswers, BoundedWait, NoHonestLeaderReplaced, NoRefusalWithRoom, FairOverload}
}

// Limits replaces the constants of the same names, for a run that is known to miss one. A zero field keeps its constant.
type Limits struct {
	WaitMargin         time.Duration
	PeakShare          float64
	LightWaitIntervals int
}

// Check returns an error for each of properties that r violates. Each starts with "property N: ".
func (r *Record) Check(properties ...Property) error { return r.CheckWithin(Limits{}, properties...) }

// CheckWithin is Check with other limits.
func (r *Record) CheckWithin(limits Limits, properties ...Property) (err error) {
	c := &checker{Record: r, limits: limits, executedAt: make(map[common.Hash]time.Duration)}
	for _, block := range r.Blocks {
		for _, paid := range block.Transactions {
			if _, isExecuted := c.executedAt[paid.Hash]; isExecuted {
				c.repeated = append(c.repeated, paid.Hash)
			}
			c.executedAt[paid.Hash] = block.ExecutedAt
		}
	}
	checks := map[Property]func() error{
		TruthfulAnswers: c.checkAnswers, BoundedWait: c.checkWaits, NoHonestLeaderReplaced: c.checkTerms, NoRefusalWithRoom: c.checkRefusals, FairOverload: c.checkOverloads,
	}
	for _, property := range properties {
		if violation := checks[property](); violation != nil {
			err = errors.Join(err, fmt.Errorf("property %d: %w", property, violation))
		}
	}
	return err
}

type checker struct {
	*Record
	limits     Limits
	executedAt map[common.Hash]time.Duration
	repeated   []common.Hash
}

func (c *checker) getExecutionTime(s *Submission) time.Duration {
	if executedAt, isExecuted := c.executedAt[s.Hash]; isExecuted {
		return executedAt
	}
	return never
}

func (s *Submission) String() string {
	return fmt.Sprintf("nonce %d of sender %d (%s, tip %d, submitted at %s)", s.Nonce, s.Sender, s.Stream, s.Tip, s.SubmittedAt.Round(time.Millisecond))
}

func (c *checker) listBlocks(during interval) []Block {
	findIndex := func(at time.Duration) int {
		return sort.Search(len(c.Blocks), func(index int) bool { return c.Blocks[index].ExecutedAt >= at })
	}
	return c.Blocks[findIndex(during.start):findIndex(during.end)]
}

// measureUse returns the share of the capacity that executed work with at least minTip has used.
func (c *checker) measureUse(during interval, minTip int64) float64 {
	return c.measureShare(during, func(paid PaidTransaction) bool { return paid.Tip >= minTip })
}

func (c *checker) measureShare(during interval, isCounted func(PaidTransaction) bool) float64 {
	var work time.Duration
	for _, block := range c.listBlocks(during) {
		for _, paid := range block.Transactions {
			if isCounted(paid) {
				work += paid.Work
			}
		}
	}
	return c.computeShare(work, during)
}

func (c *checker) computeShare(work time.Duration, during interval) float64 {
	return work.Seconds() / (during.end - during.start).Seconds() / c.Capacity
}

func (c *checker) checkAnswers() error {
	if len(c.repeated) > 0 {
		return fmt.Errorf("transaction %s executed twice", c.repeated[0])
	}
	for _, s := range c.Submissions {
		switch executedAt := c.getExecutionTime(s); {
		case s.Outcome == Pending:
			return fmt.Errorf("%s got no answer", s)
		case s.Outcome == Receipt && executedAt > s.AnsweredAt:
			return fmt.Errorf("%s got a receipt, but was in no certified block", s)
		case s.Outcome == Refused && executedAt != never:
			return fmt.Errorf("%s was refused, but executed at %s", s, executedAt)
		}
	}
	return nil
}

// wait is the time in which a transaction and its sender's lower nonces were all at honest entry nodes or executed.
type wait struct {
	interval
	*Submission
	// minTip is the lowest tip of the transaction and of the lower nonces that it waited for.
	minTip int64
}

// listWaits returns the waits of at least maxWait.
func (c *checker) listWaits(maxWait time.Duration) (waits []wait) {
	accepted := slices.DeleteFunc(slices.Clone(c.Submissions), func(s *Submission) bool { return s.AcceptedAt == 0 })
	slices.SortStableFunc(accepted, func(a, b *Submission) int {
		return cmp.Or(cmp.Compare(a.Sender, b.Sender), cmp.Compare(a.Nonce, b.Nonce))
	})
	var lower, previous wait
	for _, s := range accepted {
		if previous.Submission == nil || previous.Sender != s.Sender {
			lower = wait{}
		} else if previous.Nonce != s.Nonce {
			lower = previous
		}
		next := wait{interval{max(s.AcceptedAt, min(lower.start, lower.end)), c.getExecutionTime(s)}, s, s.Tip}
		if lower.end > s.AcceptedAt {
			next.minTip = min(s.Tip, lower.minTip)
		}
		if s.Outcome == Refused || s.Outcome == Unknown {
			next.end = min(next.end, s.AnsweredAt)
		}
		previous = next
		if next.end-next.start >= maxWait && !s.IsEntrySlow {
			waits = append(waits, next)
		}
	}
	return waits
}

func (c *checker) checkWaits() error {
	maxWait := cmp.Or(c.limits.WaitMargin, waitMargin) + 2*c.Window
	waits := c.listWaits(maxWait)
	slices.SortStableFunc(waits, func(a, b wait) int { return cmp.Compare(b.minTip, a.minTip) })
	for _, term := range c.Terms {
		for start := term.StartedAt; start+maxWait <= term.EndedAt; start += checkStep {
			during := interval{start, start + maxWait}
			index := slices.IndexFunc(waits, func(w wait) bool { return w.start <= during.start && during.end <= w.end })
			if index < 0 {
				continue
			}
			blocks, use := c.listBlocks(during), c.measureUse(during, waits[index].minTip)
			if use < excusingShare {
				return fmt.Errorf("%s waited for leader %d during %s, while paid work with at least its tip used %.0f%% of the capacity", waits[index].Submission, term.Leader, during, 100*use)
			}
			if first, last := blocks[0].BaseFee, blocks[len(blocks)-1].BaseFee; last <= first {
				return fmt.Errorf("%s waited for leader %d during %s, while the base fee went from %d to %d", waits[index].Submission, term.Leader, during, first, last)
			}
		}
	}
	return nil
}

func (c *checker) checkTerms() error {
	replaced := slices.DeleteFunc(slices.Clone(c.Terms), func(term Term) bool { return !term.isHonestLeaderReplaced() })
	if len(replaced) == 0 {
		return nil
	}
	first := replaced[0]
	return fmt.Errorf("%d honest leaders were replaced, first validator %d after %s with the cause %s", len(replaced), first.Leader, interval{first.StartedAt, first.EndedAt}, first.EndCause)
}

func (c *checker) checkRefusals() error {
	// isFull is keyed by the multiples of checkStep.
	isFull := make(map[time.Duration]bool)
	for _, block := range c.Blocks {
		if c.measureUse(interval{block.ExecutedAt - time.Second, block.ExecutedAt + 1}, 0) >= fullShare {
			// An entry node can execute a block before f+1 validators have.
			for at := block.FinalizedAt.Truncate(checkStep); at < block.ExecutedAt+roomMemory-time.Second; at += checkStep {
				isFull[at] = true
			}
		}
	}
	refused := slices.DeleteFunc(slices.Clone(c.Submissions), func(s *Submission) bool {
		isAtLimit := s.EntryPendingCount >= maxEntryPendingCount || s.SenderPendingCount >= maxSenderPendingCount
		return s.Outcome != Refused || s.IsEntrySlow || isAtLimit || isFull[s.AnsweredAt.Truncate(checkStep)]
	})
	if len(refused) == 0 {
		return nil
	}
	return fmt.Errorf("%d transactions were refused while blocks had room, first %s", sumWeights(refused), refused[0])
}

func (c *checker) checkOverloads() error {
	for start := overloadOnset; start+overloadPeriod <= c.Duration; start += checkStep {
		during, onset := interval{start, start + overloadPeriod}, interval{start - overloadOnset, start}
		if !c.isOverloaded(interval{onset.start, during.end}) || slices.ContainsFunc(c.Terms, func(term Term) bool {
			return (term.IsFaulty || term.IsSlow) && term.StartedAt < during.end && term.EndedAt > onset.start
		}) {
			continue
		}
		if use := c.measureUse(during, 0); use < cmp.Or(c.limits.PeakShare, peakShare) {
			return fmt.Errorf("in an overload, paid work used %.0f%% of the capacity during %s", 100*use, during)
		}
		if err := c.checkLightSenders(during); err != nil {
			return err
		}
	}
	return nil
}

// isOverloaded reports whether each second of during is.
func (c *checker) isOverloaded(during interval) bool {
	for start := during.start; start < during.end; start += time.Second {
		second := interval{start, start + time.Second}
		if c.computeShare(sumWork(c.listSubmissions(second)), second) < overloadShare {
			return false
		}
	}
	return true
}

func (c *checker) checkLightSenders(during interval) error {
	offered, workBySender := c.listSubmissions(during), make(map[uint64]time.Duration)
	for _, s := range offered {
		workBySender[s.Sender] += s.Work
	}
	senders := slices.SortedFunc(maps.Keys(workBySender), func(a, b uint64) int {
		return cmp.Or(cmp.Compare(workBySender[b], workBySender[a]), cmp.Compare(a, b))
	})
	heavy := senders[:min(len(senders), heavySenderCount)]
	light := slices.DeleteFunc(slices.Clone(offered), func(s *Submission) bool { return slices.Contains(heavy, s.Sender) })
	if c.computeShare(sumWork(light), during) > lightShare {
		return nil
	}
	maxLightWait := time.Duration(cmp.Or(c.limits.LightWaitIntervals, lightWaitIntervals))*c.BlockInterval + c.Window
	isLight := func(paid PaidTransaction) bool { return !slices.Contains(heavy, paid.Sender) }
	lateCount := sumWeights(slices.DeleteFunc(slices.Clone(light), func(s *Submission) bool {
		allowed := interval{s.SubmittedAt, s.SubmittedAt + maxLightWait}
		return s.IsEntrySlow || c.getExecutionTime(s) <= allowed.end || c.measureShare(allowed, isLight) >= lightShare
	}))
	if count := sumWeights(light); lateCount > count/100 {
		return fmt.Errorf("%d senders crowded the others out during %s: %d of their %d transactions did not execute within %s", len(heavy), during, lateCount, count, maxLightWait)
	}
	return nil
}

func (r *Record) listSubmissions(during interval) []*Submission {
	findIndex := func(at time.Duration) int {
		return sort.Search(len(r.Submissions), func(index int) bool { return r.Submissions[index].SubmittedAt >= at })
	}
	return r.Submissions[findIndex(during.start):findIndex(during.end)]
}

func sumWork(submissions []*Submission) (work time.Duration) {
	for _, s := range submissions {
		work += s.Work
	}
	return work
}

func sumWeights(submissions []*Submission) (count int) {
	for _, s := range submissions {
		count += s.Weight
	}
	return count
}
