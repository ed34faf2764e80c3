package proposal

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// An estimate is wrong if it differs from the block's cost by more than 1/errorDivisor of a block interval.
	errorDivisor = 4
	// errorMemoryWindows is the number of windows for which a wrong estimate makes the following ones doubtful.
	errorMemoryWindows = 8
)

// ownProposal is what this leader expected of one of its payloads.
type ownProposal struct {
	height protocol.Height
	// isLimited means that the estimates left entries waiting.
	isLimited bool
	// estimatedCost is that of all entries. It predicts nothing if isOverfilled.
	estimatedCost time.Duration
	isOverfilled  bool
}

// history compares this leader's recent proposals with their results. The zero value has none.
type history struct {
	// proposals ascend in height, from the last known result on.
	proposals []ownProposal
	// Estimates are doubtful below doubtfulHeight.
	doubtfulHeight protocol.Height
}

// addResult takes the latest executed ancestor of the next proposal, and reports whether the estimates had limited it.
func (h *history) addResult(capacity *protocol.Capacity, block *execution.Block) (wasLimited bool) {
	h.proposals = slices.DeleteFunc(h.proposals, func(own ownProposal) bool { return own.height < block.Height() })
	if len(h.proposals) == 0 || h.proposals[0].height != block.Height() {
		return false
	}
	own := h.proposals[0]
	if !own.isOverfilled && (own.estimatedCost-capacity.ComputeCost(block.GetUsage().Paid)).Abs() > capacity.BlockInterval/errorDivisor {
		h.doubtfulHeight = own.height + errorMemoryWindows*capacity.CountWindowBlocks()
	}
	return own.isLimited
}

// addProposal replaces the proposals from the height of next on.
func (h *history) addProposal(next ownProposal) {
	h.proposals = append(slices.DeleteFunc(h.proposals, func(own ownProposal) bool { return own.height >= next.height }), next)
}

// hasDoubtfulLimit reports whether doubtful estimates have limited a recent proposal.
func (h *history) hasDoubtfulLimit() bool {
	return slices.ContainsFunc(h.proposals, func(own ownProposal) bool { return own.isLimited && own.height < h.doubtfulHeight })
}
