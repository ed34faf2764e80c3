package load

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// maxAuditQueries bounds the mean size of an audit, so that the largest stays within the gas limit
// of one transaction.
const maxAuditQueries = 2800

// The streams of random numbers that the scenario's seed determines.
const (
	transactionStream = iota + 1
	readStream
	feedStream
)

// Plan is the deterministic schedule of a scenario's requests. All generators of a run compute the same.
type Plan struct {
	seed    uint64
	dataset *dataset.Dataset
	stages  []*stage
	// liquidatable and releasable list the deposits that liquidations and releases name, in order.
	liquidatable, releasable []dataset.Deposit
	// regionWeights has the sizes of the regions. A scenario without regions has one.
	regionWeights distribution
}

// stage adds the distributions and sizes that follow from a scenario.Stage.
type stage struct {
	scenario.Stage
	operations, readKinds distribution
	// An account's rank in a skewed distribution is its index, so the hot accounts are borrowers.
	accounts, borrowers distribution
	// regionEntries has the part of entryGroup in each region, or all of it if there is none.
	entryGroup    []int
	regionEntries [][]int
	// entries has a weight for each element of entryGroup. A region uses a prefix.
	entries distribution

	auditedPositions, watchlists, keySources, unspentKeys, spentKeys distribution
	// The mean numbers of queries in an audit. The single queries are among those from calldata.
	auditStoredCount, auditCalldataCount, auditSingleCount float64
}

// arrival is one scheduled request.
type arrival struct {
	offset    time.Duration
	stage     *stage
	operation Operation
	sender    int
	// serial counts the earlier draws of operation. Competing liquidations share one.
	serial int
	// seed determines the content of the request.
	seed uint64
}

// NewPlan returns the plan of s.
func NewPlan(s *scenario.Scenario, data *dataset.Dataset) (*Plan, error) {
	plan, zipfs := &Plan{seed: s.Seed, dataset: data}, make(zipfCache)
	regions, err := s.ListRegionMembers()
	if err != nil {
		return nil, err
	}
	plan.regionWeights = weighRegions(regions)
	for _, source := range s.ListStages() {
		entryGroup, err := s.ListMembers(source.Clients.EntryGroup)
		if err != nil {
			return nil, err
		}
		selectKeys := func(count int) distribution {
			return zipfs.getZipf(min(count, cmp.Or(source.Queries.WorkingSet, count)), source.Queries.Skew)
		}
		next := &stage{
			Stage:            source,
			operations:       newDistribution(source.Mix.ListWeights()),
			readKinds:        newDistribution(source.Reads.Mix.ListWeights()),
			accounts:         zipfs.getZipf(data.Config.AccountCount, source.Clients.AccountSkew),
			borrowers:        zipfs.getZipf(data.HealthyCount, source.Clients.AccountSkew),
			entryGroup:       entryGroup,
			regionEntries:    splitEntryGroup(entryGroup, regions),
			entries:          zipfs.getZipf(len(entryGroup), source.Clients.EntrySkew),
			auditedPositions: selectKeys(len(data.Positions)),
			watchlists:       selectKeys(data.Config.WatchlistCount),
			keySources:       newDistribution(source.Queries.Keys.ListWeights()),
			unspentKeys:      selectKeys(data.UnspentSample.Len()),
			spentKeys:        selectKeys(data.SpentSample.Len()),
		}
		if err := cmp.Or(next.sizeAudits(data.Positions),
			scenario.CheckRange("load.operations.hot_liquidators", source.Operations.HotLiquidatorCount, 0, data.HealthyCount)); err != nil {
			return nil, err
		}
		plan.stages = append(plan.stages, next)
	}
	// The positions with the least traffic are released first.
	healthy := slices.Clone(data.Positions[:data.HealthyCount])
	slices.Reverse(healthy)
	plan.liquidatable, plan.releasable = interleaveDeposits(data.Positions[data.HealthyCount:]), interleaveDeposits(healthy)
	return plan, nil
}

// interleaveDeposits takes one deposit of each position in turn, so that the next operation on a
// position sees the previous one.
func interleaveDeposits(positions []dataset.Position) (deposits []dataset.Deposit) {
	for depositIndex := range lend.MaxPositionDeposits {
		for _, position := range positions {
			if depositIndex < len(position.Deposits) {
				deposits = append(deposits, position.Deposits[depositIndex])
			}
		}
	}
	return deposits
}

// sizeAudits gives audits the queries that the other operations leave of the stage's targets.
func (s *stage) sizeAudits(positions []dataset.Position) error {
	getShare := func(operation Operation) float64 { return s.operations.getProbability(int(operation)) }
	if getShare(Audit) == 0 {
		return nil
	}
	var meanDepositCount float64
	for index := range s.borrowers {
		meanDepositCount += s.borrowers.getProbability(index) * float64(len(positions[index].Deposits))
	}
	getRemainder := func(targetShare, otherCount float64) float64 {
		return max(0, targetShare*s.Queries.PerTransaction-otherCount) / getShare(Audit)
	}
	// A claim makes one single query with its key in calldata.
	s.auditStoredCount = getRemainder(1-s.Queries.CalldataShare, (getShare(CheckCollateral)+getShare(Borrow))*meanDepositCount)
	s.auditCalldataCount = getRemainder(s.Queries.CalldataShare, getShare(Claim))
	s.auditSingleCount = getRemainder(s.Queries.SingleShare, getShare(Claim))
	if count := s.auditStoredCount + s.auditCalldataCount; count > maxAuditQueries {
		return fmt.Errorf("from %s an audit needs %.0f queries, expected at most %d: lower load.queries.per_transaction or raise load.mix.audit",
			s.From, count, maxAuditQueries)
	}
	return nil
}

// listTransactions yields the valid and invalid submissions in the order of their arrival.
func (p *Plan) listTransactions(yield func(arrival) bool) {
	random := rand.New(rand.NewPCG(p.seed, transactionStream))
	// The price of the genesis state is stale.
	if first := p.stages[0]; !yield(arrival{first.From, first, SetPrice, p.dataset.OperatorIndex(), 0, random.Uint64()}) {
		return
	}
	var serials [Invalid + 1]int
	for _, stage := range p.stages {
		for offset := range stage.listArrivalTimes(random) {
			operation := Operation(stage.operations.selectIndex(random.Float64()))
			for _, operation := range stage.expandArrival(operation, random) {
				if !yield(arrival{offset, stage, operation, p.drawSender(stage, operation, serials[operation], random), serials[operation], random.Uint64()}) {
					return
				}
			}
			serials[operation]++
		}
	}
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

func (p *Plan) drawSender(stage *stage, operation Operation, serial int, random *rand.Rand) int {
	switch operation {
	case SetPrice:
		return p.dataset.OperatorIndex()
	case Release:
		return p.releasable[serial%len(p.releasable)].AccountIndex
	case Borrow, Repay, Liquidate:
		if count := stage.Operations.HotLiquidatorCount; count > 0 && operation == Liquidate {
			return p.dataset.HealthyCount - 1 - random.IntN(count)
		}
		return stage.borrowers.selectIndex(random.Float64())
	default:
		return stage.accounts.selectIndex(random.Float64())
	}
}

func (p *Plan) hasReads() bool {
	return slices.ContainsFunc(p.stages, func(s *stage) bool { return s.Clients.ReadRate > 0 })
}

// listReads yields the read-only requests in the order of their arrival.
func (p *Plan) listReads(yield func(arrival) bool) {
	random := rand.New(rand.NewPCG(p.seed, readStream))
	for _, stage := range p.stages {
		rate := stage.Clients.ReadRate
		for offset := stage.drawNextTime(stage.From, rate, random); offset < stage.To; offset = stage.drawNextTime(offset, rate, random) {
			if !yield(arrival{offset, stage, Read, p.drawSender(stage, Read, 0, random), 0, random.Uint64()}) {
				return
			}
		}
	}
}

// listArrivalTimes merges the bursts with a Poisson process, whose varying rate comes from thinning.
func (s *stage) listArrivalTimes(random *rand.Rand) iter.Seq[time.Duration] {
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

// findStage returns the stage that contains offset, or the nearest one.
func (p *Plan) findStage(offset time.Duration) *stage {
	for _, stage := range p.stages {
		if offset < stage.To {
			return stage
		}
	}
	return p.stages[len(p.stages)-1]
}
