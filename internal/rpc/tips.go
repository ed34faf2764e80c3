package rpc

import (
	"math/big"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// idleTip is the suggested tip in wei while everything fits, and otherwise the step by which it outbids.
	idleTip = params.GWei / 1000
	// The suggestion follows the last blocks. The window exceeds the time in which the largest overdraft is repaid.
	tipWindowMilliseconds = 600
	maxTipWindowBlocks    = 16
	// congestedPercent is the use of the work budget from which on tips decide what is included.
	congestedPercent = 75
)

// tipOracle computes the competing tip of recent blocks once for each height. The zero value is ready.
type tipOracle struct {
	mutex  sync.Mutex
	height protocol.Height
	tip    *big.Int
}

// suggestTip returns a tip with which a transaction precedes the load that does not fit, if there is any.
func (s *Server) suggestTip(chain snapshot) (tip *big.Int, isCongested bool) {
	competing := s.tips.getCompetingTip(chain)
	// Leaders whose execution lags leave transactions waiting although the budget has room.
	if waiting := s.config.Pool.GetCompetingTip(); competing == nil || waiting != nil && waiting.Cmp(competing) > 0 {
		competing = waiting
	}
	if competing == nil {
		return big.NewInt(idleTip), false
	}
	return new(big.Int).Add(competing, big.NewInt(idleTip)), true
}

func (o *tipOracle) getCompetingTip(chain snapshot) *big.Int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if chain.latest > o.height {
		o.height, o.tip = chain.latest, computeCompetingTip(listTipWindow(chain))
	}
	return o.tip
}

// listTipWindow ends at a block that is no longer in memory, because only there it has the work of each transaction.
func listTipWindow(chain snapshot) (blocks []*execution.Block, elapsedMilliseconds int64) {
	for height := chain.latest; height > 0 && elapsedMilliseconds < tipWindowMilliseconds && len(blocks) < maxTipWindowBlocks; height-- {
		block, err := chain.executed.GetBlock(height)
		if err != nil || len(block.Works) != len(block.Receipts) {
			break
		}
		blocks = append(blocks, block)
		elapsedMilliseconds += block.GetWorkReport().ElapsedMilliseconds
	}
	return blocks, elapsedMilliseconds
}

// computeCompetingTip returns nil unless blocks are congested. It then returns the tip above which they used less
// than half of their budget, so that those who outbid it do not raise it.
func computeCompetingTip(blocks []*execution.Block, elapsedMilliseconds int64) (tip *big.Int) {
	type bid struct {
		tip        *big.Int
		work       protocol.TransactionWork
		blockTally *protocol.WorkTally
	}
	var (
		paid protocol.Work
		bids []bid
	)
	for _, block := range blocks {
		paid = paid.Add(block.GetWorkReport().Paid)
	}
	if 100*computeBudgetShare(paid, elapsedMilliseconds) < congestedPercent {
		return nil
	}
	for _, block := range blocks {
		baseFee, tally := block.BaseFee(), protocol.GetCurrentRules().NewWorkTally()
		for index, receipt := range block.Receipts {
			bids = append(bids, bid{new(big.Int).Sub(receipt.EffectiveGasPrice, baseFee), block.Works[index], tally})
		}
	}
	slices.SortFunc(bids, func(a, b bid) int { return b.tip.Cmp(a.tip) })
	for used := (protocol.Work{}); len(bids) > 0 && computeBudgetShare(used, elapsedMilliseconds) < 0.5; bids = bids[1:] {
		tally := bids[0].blockTally
		others := used.Subtract(tally.Sum)
		tally.AddEntry(0, bids[0].work)
		tip, used = bids[0].tip, others.Add(tally.Sum)
	}
	return tip
}

// computeBudgetShare returns the share of the budget of elapsedMilliseconds that work uses, at most 1.
func computeBudgetShare(work protocol.Work, elapsedMilliseconds int64) float64 {
	return min(1, float64(protocol.GetCurrentRules().ComputeAccrualMicroseconds(work))/float64(1000*max(1, elapsedMilliseconds)))
}
