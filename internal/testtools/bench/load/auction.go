package load

import (
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// auction sets the tips of the policy scenario.OutbidFees. Each generator passes it every transaction of the
// schedule, including those that it does not send, so bots on different hosts outbid each other without a message.
type auction struct{ highestTip float64 }

// recordArrival returns the bid of a, or 0 if a has another policy. tip is what a offers without a bid.
func (b *auction) recordArrival(a arrival, tip float64) (bid float64) {
	b.highestTip = max(b.highestTip, tip)
	if a.stage.Fees.Policy != scenario.OutbidFees {
		return 0
	}
	b.highestTip += a.stage.Fees.StepGwei * params.GWei
	return b.highestTip
}
