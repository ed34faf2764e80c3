package load

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// The sequences of random numbers that the scenario's seed determines. Each stream has its own of the first two.
const (
	transactionSequence = iota + 1
	readSequence
	feedSequence
)

// stream is the schedule of a scenario.Stream. Its arrival times, operations and senders depend on no other stream.
type stream struct {
	// index is the position in scenario.Scenario.ListStreams.
	index int
	// The stream sends from keyCount accounts that begin at firstAccount, or from the shared ones if keyCount is 0.
	firstAccount, keyCount int
	wallet                 scenario.WalletLibrary
	stages                 []*stage
}

// arrival is one scheduled request.
type arrival struct {
	offset    time.Duration
	stage     *stage
	operation Operation
	sender    int
	// serial counts the earlier draws of operation in all streams. Competing liquidations share one.
	serial int
	// seed determines the content of the request.
	seed uint64
	// bid is the tip that the auction has set, in wei. It is 0 unless the fee policy is scenario.OutbidFees.
	bid float64
}

// arrivalTime is an arrival whose content is still to be drawn from random.
type arrivalTime struct {
	offset time.Duration
	stage  *stage
	random *rand.Rand
}

// listTransactions yields the valid and invalid submissions of all streams in the order of their arrival.
func (p *Plan) listTransactions(yield func(arrival) bool) {
	randoms := p.createRandoms(transactionSequence)
	// The price of the genesis state is stale.
	first := p.streams[0].stages[0]
	if !yield(arrival{offset: first.From, stage: first, operation: SetPrice, sender: p.dataset.OperatorIndex(), seed: randoms[0].Uint64()}) {
		return
	}
	var serials [Invalid + 1]int
	submissionCounts := make([]int, len(p.streams))
	for next := range p.mergeStreams(randoms, (*stage).listTransactionTimes) {
		drawn := Operation(next.stage.operations.selectIndex(next.random.Float64()))
		previous := arrival{operation: Invalid}
		for _, operation := range next.stage.expandArrival(drawn, next.random) {
			current := arrival{offset: next.offset, stage: next.stage, operation: operation, serial: serials[operation]}
			current.sender = p.drawSender(current, next.random)
			owner := next.stage.stream
			if owner.wallet != "" { // A wallet takes its nonce from the node, so it cannot send two transactions at once.
				current.sender = owner.firstAccount + submissionCounts[owner.index]%owner.keyCount
				submissionCounts[owner.index]++
			} else if owner.keyCount > 0 && previous.operation == Liquidate {
				current.sender = owner.firstAccount + (previous.sender-owner.firstAccount+1)%owner.keyCount // Each competitor has another key.
			}
			current.seed = next.random.Uint64()
			if !yield(current) {
				return
			}
			previous = current
		}
		serials[drawn]++
	}
}

// listReads yields the read-only requests of all streams in the order of their arrival.
func (p *Plan) listReads(yield func(arrival) bool) {
	for next := range p.mergeStreams(p.createRandoms(readSequence), (*stage).listReadTimes) {
		read := arrival{offset: next.offset, stage: next.stage, operation: Read}
		read.sender = p.drawSender(read, next.random)
		read.seed = next.random.Uint64()
		if !yield(read) {
			return
		}
	}
}

// createRandoms returns the source of sequence for each stream.
func (p *Plan) createRandoms(sequence uint64) (randoms []*rand.Rand) {
	for index := range p.streams {
		randoms = append(randoms, rand.New(rand.NewPCG(p.seed, uint64(index)<<32|sequence)))
	}
	return randoms
}

// mergeStreams yields the results of listTimes for every stage, in time order. A stream draws its next time only after
// the consumer has handled the previous one, so the order of the draws from its source does not depend on other streams.
func (p *Plan) mergeStreams(randoms []*rand.Rand, listTimes func(*stage, *rand.Rand) iter.Seq[time.Duration]) iter.Seq[arrivalTime] {
	type cursor struct {
		arrivalTime
		getNext func() (arrivalTime, bool)
	}
	return func(yield func(arrivalTime) bool) {
		var cursors []cursor
		for index, stream := range p.streams {
			getNext, stop := iter.Pull(stream.listTimes(randoms[index], listTimes))
			defer stop()
			if first, exists := getNext(); exists {
				cursors = append(cursors, cursor{first, getNext})
			}
		}
		for len(cursors) > 0 {
			earliest := 0
			for index := range cursors {
				if cursors[index].offset < cursors[earliest].offset {
					earliest = index
				}
			}
			if !yield(cursors[earliest].arrivalTime) {
				return
			}
			next, exists := cursors[earliest].getNext()
			cursors[earliest].arrivalTime = next
			if !exists {
				cursors = slices.Delete(cursors, earliest, earliest+1)
			}
		}
	}
}

func (s *stream) listTimes(random *rand.Rand, listStageTimes func(*stage, *rand.Rand) iter.Seq[time.Duration]) iter.Seq[arrivalTime] {
	return func(yield func(arrivalTime) bool) {
		for _, stage := range s.stages {
			for offset := range listStageTimes(stage, random) {
				if !yield(arrivalTime{offset, stage, random}) {
					return
				}
			}
		}
	}
}

func (s *stream) hasReads() bool {
	return slices.ContainsFunc(s.stages, func(s *stage) bool { return s.Clients.ReadRate > 0 })
}

// findStage returns the stage that contains offset, or the nearest one.
func (s *stream) findStage(offset time.Duration) *stage {
	for _, stage := range s.stages {
		if offset < stage.To {
			return stage
		}
	}
	return s.stages[len(s.stages)-1]
}

func (s *stage) listReadTimes(random *rand.Rand) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		offset := s.drawNextTime(s.From, s.Clients.ReadRate, random)
		for offset < s.To && yield(offset) {
			offset = s.drawNextTime(offset, s.Clients.ReadRate, random)
		}
	}
}

// listTransactionTimes merges the bursts with a Poisson process, whose varying rate comes from thinning.
func (s *stage) listTransactionTimes(random *rand.Rand) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		peakRate, burstArrivalCount := s.GetPeakRate(), 0
		getBurstTime := func() time.Duration {
			return s.From + time.Duration(burstArrivalCount/s.BurstSize)*s.BurstInterval.Duration
		}
		for offset := s.From; offset < s.To; {
			offset = s.drawNextTime(offset, peakRate, random)
			for ; s.BurstSize > 0 && getBurstTime() < offset; burstArrivalCount++ {
				if !yield(getBurstTime()) {
					return
				}
			}
			if offset < s.To && random.Float64()*peakRate < s.GetRate(offset) && !yield(offset) {
				return
			}
		}
	}
}

// drawNextTime returns the next event after offset of a Poisson process, or s.To if that is earlier.
func (s *stage) drawNextTime(offset time.Duration, rate float64, random *rand.Rand) time.Duration {
	return offset + time.Duration(math.Min(random.ExpFloat64()/rate*float64(time.Second), float64(s.To-offset)))
}

// expandArrival returns the submissions that one arrival of operation causes.
func (s *stage) expandArrival(operation Operation, random *rand.Rand) []Operation {
	operations := []Operation{operation}
	if operation == Liquidate {
		operations = slices.Repeat(operations, s.Operations.LiquidatorCount)
	}
	if random.Float64() < s.Clients.InvalidShare {
		operations = append(operations, Invalid)
	}
	return operations
}
