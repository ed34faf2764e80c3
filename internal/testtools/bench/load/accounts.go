package load

import (
	"math"
	"math/rand/v2"
	"slices"
)

// getCohort spaces each cohort evenly over the accounts, so that a small one has none of the hottest.
func (p *Plan) getCohort(a arrival) Cohort {
	_, position := math.Modf(float64(a.sender+1) * math.Phi)
	switch end := p.dataset.HealthyCount; {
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
func (p *Plan) locateAccount(account int) (regionIndex int, uniform float64) {
	random := rand.New(rand.NewPCG(p.seed, uint64(account)))
	uniform = random.Float64()
	return p.regionWeights.selectIndex(random.Float64()), uniform
}

// getHome returns the region and the home node of the sender of a.
func (p *Plan) getHome(a arrival) (regionIndex, nodeIndex int) {
	regionIndex, uniform := p.locateAccount(a.sender)
	entries := a.stage.regionEntries[regionIndex]
	return regionIndex, entries[a.stage.entries[:len(entries)].selectIndex(uniform)]
}

// selectGenerator returns the generator that sends for account. If there is one for each region,
// generator i sends only for region i modulo the region count.
func (p *Plan) selectGenerator(account, generatorCount int) int {
	regionCount := len(p.regionWeights)
	if generatorCount < regionCount {
		return account % generatorCount
	}
	regionIndex, _ := p.locateAccount(account)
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
