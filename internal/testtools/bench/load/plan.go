package load

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// maxAuditQueries bounds the mean size of an audit, so that the largest stays within the gas limit
// of one transaction.
const maxAuditQueries = 2800

// Plan is the deterministic schedule of a scenario's requests. All generators of a run compute the same.
type Plan struct {
	seed    uint64
	dataset *dataset.Dataset
	streams []*stream
	// The healthy borrowers from sharedBorrowerCount on are reserved for the streams that have keys.
	sharedBorrowerCount int
	// liquidatable and releasable list the deposits that liquidations and releases name, in order.
	liquidatable, releasable []dataset.Deposit
	// regionWeights has the sizes of the regions. A scenario without regions has one.
	regionWeights distribution
}

// stage adds the distributions and sizes that follow from a scenario.Stage.
type stage struct {
	scenario.Stage
	stream                *stream
	operations, readKinds distribution
	// accounts and borrowers range over the shared accounts, and ownAccounts over those of stream. A rank in a skewed
	// distribution follows the account index, so the hot accounts are borrowers.
	accounts, borrowers, ownAccounts distribution
	// regionEntries has the part of entryGroup in each region, or all of it if there is none.
	entryGroup    []int
	regionEntries [][]int
	// entries has a weight for each element of entryGroup. A region uses a prefix.
	entries    distribution
	retryGroup []int

	auditedPositions, watchlists, keySources, unspentKeys, spentKeys distribution
	// The mean numbers of queries in an audit. The single queries are among those from calldata.
	auditStoredCount, auditCalldataCount, auditSingleCount float64
}

// NewPlan returns the plan of s.
func NewPlan(s *scenario.Scenario, data *dataset.Dataset) (*Plan, error) {
	regions, err := s.ListRegionMembers()
	if err != nil {
		return nil, err
	}
	plan, zipfs := &Plan{seed: s.Seed, dataset: data, regionWeights: weighRegions(regions), sharedBorrowerCount: data.HealthyCount}, make(zipfCache)
	for _, source := range s.Streams {
		plan.sharedBorrowerCount -= source.KeyCount
	}
	if plan.sharedBorrowerCount < 1 {
		return nil, fmt.Errorf("the streams have %d keys, expected fewer than the %d healthy positions: raise dataset.deposits and dataset.accounts",
			plan.countReservedAccounts(), data.HealthyCount)
	}
	firstAccount := plan.sharedBorrowerCount
	for index, source := range s.ListStreams() {
		next := &stream{index: index, firstAccount: firstAccount, keyCount: source.KeyCount, wallet: source.Wallet}
		for _, stageSource := range s.ListStages(source) {
			entryGroup, err := s.ListMembers(stageSource.Clients.EntryGroup)
			if err != nil {
				return nil, err
			}
			retryGroup, err := s.ListMembers(stageSource.Clients.RetryGroup)
			if err != nil {
				return nil, err
			}
			added := &stage{Stage: stageSource, stream: next, entryGroup: entryGroup, retryGroup: retryGroup, regionEntries: splitEntryGroup(entryGroup, regions)}
			if err := plan.completeStage(added, zipfs); err != nil {
				return nil, fmt.Errorf("stream %q: %w", source.Name, err)
			}
			next.stages = append(next.stages, added)
		}
		plan.streams, firstAccount = append(plan.streams, next), firstAccount+source.KeyCount
	}
	// The positions with the least traffic are released first.
	healthy := slices.Clone(data.Positions[:plan.sharedBorrowerCount])
	slices.Reverse(healthy)
	plan.liquidatable, plan.releasable = interleaveDeposits(data.Positions[data.HealthyCount:]), interleaveDeposits(healthy)
	return plan, nil
}

// completeStage sets the distributions and audit sizes of s.
func (p *Plan) completeStage(s *stage, zipfs zipfCache) error {
	data := p.dataset
	selectKeys := func(count int) distribution {
		return zipfs.getZipf(min(count, cmp.Or(s.Queries.WorkingSet, count)), s.Queries.Skew)
	}
	s.operations, s.readKinds = newDistribution(s.Mix.ListWeights()), newDistribution(s.Reads.Mix.ListWeights())
	s.accounts = zipfs.getZipf(data.Config.AccountCount-p.countReservedAccounts(), s.Clients.AccountSkew)
	s.borrowers = zipfs.getZipf(p.sharedBorrowerCount, s.Clients.AccountSkew)
	s.ownAccounts = zipfs.getZipf(s.stream.keyCount, s.Clients.AccountSkew)
	s.entries = zipfs.getZipf(len(s.entryGroup), s.Clients.EntrySkew)
	s.auditedPositions, s.watchlists = selectKeys(len(data.Positions)), selectKeys(data.Config.WatchlistCount)
	s.keySources = newDistribution(s.Queries.Keys.ListWeights())
	s.unspentKeys, s.spentKeys = selectKeys(data.UnspentSample.Len()), selectKeys(data.SpentSample.Len())
	return cmp.Or(s.sizeAudits(data.Positions),
		scenario.CheckRange("load.operations.hot_liquidators", s.Operations.HotLiquidatorCount, 0, p.sharedBorrowerCount))
}

// getStart and getEnd return the offsets at which the load begins and ends.
func (p *Plan) getStart() time.Duration { return p.streams[0].stages[0].From }

func (p *Plan) getEnd() time.Duration { return p.streams[0].findStage(math.MaxInt64).To }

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
