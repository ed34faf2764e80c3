package rpc

import (
	"math/big"

	"github.com/ethereum/go-ethereum/params"
)

const (
	// idleTip is the suggested tip in wei while everything fits, and otherwise the step by which it outbids.
	idleTip = params.GWei / 1000
	// maxRaisedRewardAge is the age in blocks up to which a fee history counts as a request for the current tip.
	maxRaisedRewardAge = 16
)

// suggestTip returns a tip with which a transaction enters the tip list of a full block, unless that exceeds the base fee.
func (s *Server) suggestTip() (tip *big.Int, isCongested bool) {
	competing := s.config.Pool.GetCompetingTip()
	if competing == nil {
		return big.NewInt(idleTip), false
	}
	return new(big.Int).Add(competing, big.NewInt(idleTip)), true
}

// computeBudgetShare returns the share of the budget of elapsedMilliseconds that usedMicroseconds is, at most 1.
func computeBudgetShare(usedMicroseconds, elapsedMilliseconds int64) float64 {
	return min(1, float64(usedMicroseconds)/float64(1000*max(1, elapsedMilliseconds)))
}
