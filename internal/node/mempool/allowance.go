package mempool

import (
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxWeightCost is the most that one unit of weight uses of a limit on forwarding.
const maxWeightCost = time.Millisecond

// computeForwardingCost returns what raw, whose execution takes executionCost, uses of the limits that protect the leader's link and
// validation. Those limits are shares of the chain's time. Code that runs for long is no harder to receive, so the size bounds the
// result. Otherwise one costly transaction would use an entry node's whole share, and hold back all its others.
func computeForwardingCost(raw []byte, executionCost time.Duration) time.Duration {
	return min(executionCost, time.Duration(ComputeWeight(raw))*maxWeightCost)
}

func (c *Candidate) computeForwardingCost(capacity *protocol.Capacity) time.Duration {
	return computeForwardingCost(c.Raw, capacity.ComputeCost(c.Estimate.Work.Work))
}

// Allowance is what remains of a limit on forwarding.
type Allowance struct{ limit, used time.Duration }

// NewAllowance returns an unused limit.
func NewAllowance(limit time.Duration) Allowance { return Allowance{limit: limit} }

// IsExhausted reports whether the limit permits no further transaction.
func (a *Allowance) IsExhausted() bool { return a.used >= a.limit }

// ChargeTransaction takes the forwarding cost of the next transaction in the order of a Schedule. One large transaction can exceed
// an entry node's whole limit, so it counts as at most half. The tip list then leaves the other half to the turn list.
func (a *Allowance) ChargeTransaction(cost time.Duration) { a.used += min(cost, (a.limit+1)/2) }

// EstimateForwardingCost returns what transaction uses of the limits on forwarding and relaying. It need not be pooled.
func (p *Pool) EstimateForwardingCost(transaction *execution.Transaction) time.Duration {
	offered, _ := peekOffer(transaction.Raw)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return computeForwardingCost(transaction.Raw, p.capacity.ComputeCost(p.estimator.estimateUse(transaction.Sender, &offered).Work.Work))
}
