package load

import (
	"math"
	"math/rand/v2"
	"slices"
)

func (p *Plan) countReservedAccounts() int { return p.dataset.HealthyCount - p.sharedBorrowerCount }

func (p *Plan) isReserved(account int) bool {
	return account >= p.sharedBorrowerCount && account < p.dataset.HealthyCount
}

func (p *Plan) drawSharedAccount(stage *stage, random *rand.Rand) int {
	rank := stage.accounts.selectIndex(random.Float64())
	if rank < p.sharedBorrowerCount {
		return rank
	}
	return rank + p.countReservedAccounts()
}

func (p *Plan) drawSender(a arrival, random *rand.Rand) int {
	stage := a.stage
	if stage.stream.keyCount > 0 {
		return stage.stream.firstAccount + stage.ownAccounts.selectIndex(random.Float64())
	}
	switch a.operation {
	case SetPrice:
		return p.dataset.OperatorIndex()
	case Release:
		return p.releasable[a.serial%len(p.releasable)].AccountIndex
	case Borrow, Repay, Liquidate:
		if count := stage.Operations.HotLiquidatorCount; count > 0 && a.operation == Liquidate {
			return p.sharedBorrowerCount - 1 - random.IntN(count)
		}
		return stage.borrowers.selectIndex(random.Float64())
	default:
		return p.drawSharedAccount(stage, random)
	}
}

// getCohort spaces each cohort evenly over the accounts, so that a small one has none of the hottest.
func (p *Plan) getCohort(a arrival) Cohort {
	_, position := math.Modf(float64(a.sender+1) * math.Phi)
	switch end := p.sharedBorrowerCount; {
	case a.stage.stream.wallet != "":
		return Wallet
	case a.sender >= end-a.stage.Operations.HotLiquidatorCount && a.sender < end:
		return Liquidator
	case position < a.stage.Fees.PriorityShare:
		return Priority
	case position >= 1-a.stage.Clients.StockShare:
		return Stock
	}
	return Ordinary
}

// locateAccount returns the region of account, and a uniform value that selects its home node there.
// Reserved accounts take the regions in turn, so that a few busy keys load the generators evenly.
func (p *Plan) locateAccount(account int) (regionIndex int, uniform float64) {
	random := rand.New(rand.NewPCG(p.seed, uint64(account)))
	uniform = random.Float64()
	if p.isReserved(account) {
		return account % len(p.regionWeights), uniform
	}
	return p.regionWeights.selectIndex(random.Float64()), uniform
}

// getHome returns the region and the home node of the sender of a.
func (p *Plan) getHome(a arrival) (regionIndex, nodeIndex int) {
	regionIndex, uniform := p.locateAccount(a.sender)
	entries := a.stage.regionEntries[regionIndex]
	return regionIndex, entries[a.stage.entries[:len(entries)].selectIndex(uniform)]
}

// retriesRefused reports whether the sender of a resends every refused transaction.
func (p *Plan) retriesRefused(a arrival) bool {
	_, home := p.getHome(a)
	return a.stage.Clients.RetryRefused && slices.Contains(a.stage.retryGroup, home)
}

// selectGenerator returns the generator that sends for account. If there is one for each region,
// generator i sends only for region i modulo the region count.
func (p *Plan) selectGenerator(account, generatorCount int) int {
	regionCount := len(p.regionWeights)
	if generatorCount < regionCount {
		return account % generatorCount
	}
	regionIndex, _ := p.locateAccount(account)
	if p.isReserved(account) {
		account /= regionCount // The remainder has selected the region.
	}
	return regionIndex + regionCount*(account%((generatorCount-1-regionIndex)/regionCount+1))
}

func weighRegions(regions [][]int) distribution {
	weights := slices.Repeat([]float64{1}, max(1, len(regions)))
	for index, members := range regions {
		weights[index] = float64(len(members))
	}
	return newDistribution(weights)
}

func splitEntryGroup(entryGroup []int, regions [][]int) [][]int {
	parts := slices.Repeat([][]int{entryGroup}, max(1, len(regions)))
	for index, members := range regions {
		if part := slices.DeleteFunc(slices.Clone(members), func(member int) bool { return !slices.Contains(entryGroup, member) }); len(part) > 0 {
			parts[index] = part
		}
	}
	return parts
}
