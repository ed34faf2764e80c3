package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/simulation/pathcheck"
)

// recoveryTime is how long a validator counts as faulty after its fault has ended.
const recoveryTime = 5 * time.Second

// observedTerm is a term as the first honest validator reported it.
type observedTerm struct {
	number    leadership.Term
	leader    quorum.ValidatorIndex
	startedAt time.Duration
	// previousCauses counts the causes that honest validators give for the end of the previous term.
	previousCauses map[consensus.Cause]int
	// wasUnfit is set once the leader's path has asked it to resign.
	wasUnfit bool
}

// observer collects what the honest validators publish.
type observer struct {
	terms []*observedTerm
	// executedAt has the time of the first certificate that covers each height, from height 1 on.
	executedAt []time.Duration
}

// observeTerm takes the first report of a term by p.
func (p *process) observeTerm() {
	o, report := &p.observer, p.leaders
	if p.host.isLiar() {
		return
	}
	if len(o.terms) == 0 || o.terms[len(o.terms)-1].number < report.Term {
		o.terms = append(o.terms, &observedTerm{number: report.Term, leader: report.Leaders[0], startedAt: p.now, previousCauses: make(map[consensus.Cause]int)})
	}
	if term := o.terms[len(o.terms)-1]; term.number == report.Term && report.EndCause != consensus.CauseUnknown {
		term.previousCauses[report.EndCause]++
	}
}

// observeProposer corrects the leader of a term whose first report preceded the finalization of a new seed.
func (p *process) observeProposer() {
	if terms := p.observer.terms; len(terms) > 0 && terms[len(terms)-1].number == p.leaders.Term {
		terms[len(terms)-1].leader = p.self
	}
}

func (p *process) observeUnfitness() {
	if terms := p.observer.terms; len(terms) > 0 && terms[len(terms)-1].leader == p.self {
		terms[len(terms)-1].wasUnfit = true
	}
}

func (s *Simulation) observeExecutedHeight(height protocol.Height) {
	for len(s.observer.executedAt) < int(height) {
		s.observer.executedAt = append(s.observer.executedAt, s.now)
	}
}

func (r *scenarioRun) computeAccrualTime(work protocol.Work) time.Duration {
	return r.network.GetCapacity(r.config.BlockInterval).ComputeCost(work)
}

func (r *scenarioRun) isSlow(h *host) bool {
	return r.config.Machines[h.key].computeCapacity(len(r.hosts)) < r.record.Capacity
}

func (r *scenarioRun) recordBlocks() {
	senders := make(map[common.Hash]uint64)
	for _, submission := range r.record.Submissions {
		senders[submission.Hash] = submission.Sender
	}
	for index, executedAt := range r.observer.executedAt {
		finalized := r.history.chain[index]
		if finalized.deliveredAt < warmUpTime {
			continue
		}
		block := r.ledger.DeriveBlock(finalized.SealedPayload)
		recorded := pathcheck.Block{FinalizedAt: finalized.deliveredAt - warmUpTime, ExecutedAt: executedAt - warmUpTime, BaseFee: block.BaseFee().Int64()}
		for index, transaction := range block.Transactions() {
			recorded.Transactions = append(recorded.Transactions, pathcheck.PaidTransaction{
				Hash: transaction.Hash(), Sender: senders[transaction.Hash()],
				Tip: min(transaction.GasTipCap().Int64(), transaction.GasFeeCap().Int64()-recorded.BaseFee), Work: r.computeAccrualTime(block.Works[index].Work),
			})
		}
		r.record.Blocks = append(r.record.Blocks, recorded)
	}
}

func (r *scenarioRun) recordTerms() {
	for index, term := range r.observer.terms {
		leader := r.hosts[term.leader]
		recorded := pathcheck.Term{Leader: int(term.leader), StartedAt: max(term.startedAt-warmUpTime, 0), EndedAt: r.getElapsed(), IsSlow: r.isSlow(leader)}
		if index+1 < len(r.observer.terms) {
			next := r.observer.terms[index+1]
			cause := slices.MaxFunc(append([]consensus.Cause{consensus.CauseUnknown}, consensus.ListCauses()...), func(a, b consensus.Cause) int {
				return cmp.Compare(next.previousCauses[a], next.previousCauses[b])
			})
			recorded.EndedAt, recorded.EndCause = next.startedAt-warmUpTime, string(cause)
			recorded.IsHandover = cause == consensus.CausePlanned || (cause == consensus.CauseResigned && !term.wasUnfit)
		}
		recorded.IsFaulty = slices.ContainsFunc(r.faultTimes[leader], func(fault Fault) bool {
			return fault.From <= recorded.EndedAt && recorded.StartedAt < fault.To+recoveryTime
		})
		if recorded.EndedAt > 0 {
			r.record.Terms = append(r.record.Terms, recorded)
		}
	}
}
