package rpc

import (
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// idleTip is the suggested tip in wei while everything fits, and otherwise the step by which it outbids.
	idleTip = params.GWei / 1000
	// The suggestion follows the last blocks. Their window spans several repayments of the largest overdraft.
	minTipWindowMilliseconds = 250
	maxTipWindowMilliseconds = 1000
	maxTipWindowBlocks       = 16
	// congestedPercent is the use of the work budget, or of this node's time, from which on tips decide what is included.
	congestedPercent = 75
	// tipHoldMilliseconds keeps the suggestion from falling as soon as those who follow it no longer wait.
	tipHoldMilliseconds = 3000
)

// tipOracle follows the tip of the load that fills the blocks. The zero value is ready.
type tipOracle struct {
	mutex  sync.Mutex
	height protocol.Height
	// tip is nil without a congestion.
	tip       *big.Int
	heldUntil protocol.Timestamp
}

// suggestTip returns a tip with which a transaction precedes the load that does not fit, if there is any.
func (s *Server) suggestTip(chain snapshot) (tip *big.Int, isCongested bool) {
	competing := s.tips.getCompetingTip(chain, s.config.Pool.GetCompetingTip() != nil, s.config.Pool.GetWaitingTip)
	if competing == nil {
		return big.NewInt(idleTip), false
	}
	return new(big.Int).Add(competing, big.NewInt(idleTip)), true
}

// getCompetingTip examines each height once.
func (o *tipOracle) getCompetingTip(chain snapshot, hasWaitingTransactions bool, getWaitingTip func() *big.Int) *big.Int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if chain.latest <= o.height {
		return o.tip
	}
	o.height = chain.latest
	blocks, areFull := listTipWindow(chain)
	if o.tip != nil && (len(blocks) == 0 || blocks[0].Payload.Timestamp > o.heldUntil) {
		// Empty blocks, as of a lagging or lying leader, do not show that the load has ended.
		if waitingTip := getWaitingTip(); waitingTip == nil || waitingTip.Cmp(o.tip) < 0 {
			o.tip = waitingTip
		}
	}
	if areFull || hasWaitingTransactions {
		if tip := computeMedianTip(blocks); tip != nil && (o.tip == nil || tip.Cmp(o.tip) >= 0) {
			o.tip, o.heldUntil = tip, blocks[0].Payload.Timestamp+tipHoldMilliseconds
		}
	}
	return o.tip
}

// listTipWindow returns the last blocks from the newest, and whether any prefix of them shows a congestion.
// It ends at a block that is no longer in memory, because only there it has the work of each transaction.
func listTipWindow(chain snapshot) (blocks []*execution.Block, areFull bool) {
	var (
		usedMicroseconds    int64
		executionTime       time.Duration
		elapsedMilliseconds int64
	)
	for height := chain.latest; height > 0 && elapsedMilliseconds < maxTipWindowMilliseconds && len(blocks) < maxTipWindowBlocks; height-- {
		block, err := chain.executed.GetBlock(height)
		if err != nil || len(block.Works) != len(block.Receipts) {
			break
		}
		blocks = append(blocks, block)
		usage := block.ExtractHeader().GetUsage()
		usedMicroseconds += chain.getCapacity(block.Payload).ComputeUsedMicroseconds(usage)
		executionTime, elapsedMilliseconds = executionTime+block.ExecutionTime, elapsedMilliseconds+usage.ElapsedMilliseconds
		// A machine counts as at most maxSlowdown times slower than the budget, so that a pause is no congestion.
		const maxSlowdown = 4
		budgetShare := computeBudgetShare(usedMicroseconds, elapsedMilliseconds)
		timeShare := min(float64(executionTime.Milliseconds())/float64(max(1, elapsedMilliseconds)), maxSlowdown*budgetShare)
		areFull = areFull || elapsedMilliseconds >= minTipWindowMilliseconds && 100*max(budgetShare, timeShare) >= congestedPercent
	}
	return blocks, areFull
}

// computeMedianTip weights the transactions of blocks by their work. It returns nil if they have none.
func computeMedianTip(blocks []*execution.Block) *big.Int {
	type bid struct {
		tip    *big.Int
		weight int64
	}
	var (
		bids        []bid
		totalWeight int64
	)
	for _, block := range blocks {
		baseFee := block.BaseFee()
		for index, receipt := range block.Receipts {
			weight := block.Works[index].Total
			bids, totalWeight = append(bids, bid{new(big.Int).Sub(receipt.EffectiveGasPrice, baseFee), weight}), totalWeight+weight
		}
	}
	slices.SortFunc(bids, func(a, b bid) int { return b.tip.Cmp(a.tip) })
	var countedWeight int64
	for _, next := range bids {
		if countedWeight += next.weight; 2*countedWeight > totalWeight {
			return next.tip
		}
	}
	return nil
}

// computeBudgetShare returns the share of the budget of elapsedMilliseconds that usedMicroseconds is, at most 1.
func computeBudgetShare(usedMicroseconds, elapsedMilliseconds int64) float64 {
	return min(1, float64(usedMicroseconds)/float64(1000*max(1, elapsedMilliseconds)))
}
