// Package proposal selects the two lists of a leader's payload.
//
// It runs the meter of execution on estimates, and stops when a block would be full. Execution then enforces the
// budget, the window and the equal shares of the lists, so a wrong estimate costs only a smaller or a cut block.
//
// Invariants:
//   - A proposal continues each sender's nonces without a gap, counting its unexecuted ancestors.
//   - All entries of a sender are in one list, and no waiting entry outbids those of the tip list.
//   - No clock limits a proposal.
package proposal

import (
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/protocol"
)

// reserveDivisor gives the share of the largest budget that a proposal leaves for errors of the estimates. A block is
// full below one half and cut at zero, so both errors have the same margin. The reserve carries over, and costs no throughput.
const reserveDivisor = 4

// toleratedShortBlocks is the number of blocks with room that witnesses tolerate. A leader whose results come later
// than that cannot wait for them, and adds the late entries to one of that many proposals.
const toleratedShortBlocks = 3

// Selector builds proposals from a pool. It is safe for concurrent use.
type Selector struct {
	environment mempool.Environment
	pool        *mempool.Pool

	isUncertain atomic.Bool

	mutex   sync.Mutex
	history history
	// lastTimestamp is that of the last proposal. Other leaders have built the ancestors up to inheritedHeight.
	lastTimestamp   protocol.Timestamp
	inheritedHeight protocol.Height
}

// NewSelector returns a selector of the entries of pool.
func NewSelector(environment mempool.Environment, pool *mempool.Pool) *Selector {
	return &Selector{environment: environment, pool: pool}
}

// request describes the payload to fill.
type request struct {
	parent             *protocol.SealedPayload
	timestamp          protocol.Timestamp
	acknowledgedHeight protocol.Height
	// exempt is the result of findExemptEntry.
	exempt *mempool.Candidate
	// requiresAuthorities excludes the entries whose authorities have not been recovered.
	requiresAuthorities bool
}

// SelectTransactions implements ordering.Mempool.
func (s *Selector) SelectTransactions(parent *protocol.SealedPayload, timestamp protocol.Timestamp, acknowledgedHeight protocol.Height) protocol.TransactionLists {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if parent.Timestamp != s.lastTimestamp {
		s.inheritedHeight = parent.Height
	}
	s.lastTimestamp = timestamp
	next := request{parent: parent, timestamp: timestamp, acknowledgedHeight: acknowledgedHeight, exempt: s.findExemptEntry(parent)}
	filled := s.fillPayload(next)
	if recoverAuthorities(filled.entries, s.pool.GetCapacity()) {
		next.requiresAuthorities = true
		filled = s.fillPayload(next)
	}
	s.history.addProposal(filled.ownProposal)
	s.isUncertain.Store(filled.lacksResults && s.history.hasDoubtfulLimit())
	var lists protocol.TransactionLists
	for _, e := range filled.entries {
		list := filled.listBySender[e.Sender]
		lists[list] = append(lists[list], e.Raw)
	}
	return lists
}

// IsUncertain reports whether estimates that were recently wrong limit the proposals, before the results can correct them. The next
// blocks may then have room that this leader cannot foresee. It does not block.
func (s *Selector) IsUncertain() bool { return s.isUncertain.Load() }

// selection is a payload that is being filled.
type selection struct {
	ownProposal
	// entries is in order of selection.
	entries      []*mempool.Entry
	listBySender map[common.Address]protocol.List
	byteCount    int
	// lacksResults means that this node has not executed the parent.
	lacksResults bool
}

// fillPayload returns an empty selection if the chain cannot be read, which Pool.Tick reports.
func (s *Selector) fillPayload(next request) *selection {
	filled := &selection{ownProposal: ownProposal{height: next.parent.Height + 1}, listBySender: make(map[common.Address]protocol.List)}
	_ = s.pool.Inspect(func(view *mempool.View) {
		expected := forecastAncestors(view, s.environment.Chain, next.parent, s.inheritedHeight)
		if expected == nil {
			return
		}
		last := expected.lastKnown
		wasLimited := s.history.addResult(view.Capacity, last)
		filled.lacksResults = last.Height() < next.parent.Height
		// Witnesses count a block against the leader if it is not full, or if its tip list ran out, whatever the estimates were.
		wasShort := !view.Capacity.IsFull(last.GetUsage()) || last.GetBalance().TipLead < -view.Capacity.BlockInterval/2
		mayBeShort := next.parent.Height >= last.Height()+toleratedShortBlocks && next.parent.Height%toleratedShortBlocks == 0
		filled.addEntries(next, expected, mayBeShort || wasShort && wasLimited)
	})
	return filled
}

// addEntries continues beyond the estimated room with the late entries if addsLate is set. They go into the tip list, unless that is
// ahead: the turn list later gets its lead back in blocks of its own, which witnesses count against the leader.
func (s *selection) addEntries(next request, expected *forecast, addsLate bool) {
	view, capacity := expected.view, expected.view.Capacity
	meter := capacity.BeginBlock(expected.balance, next.timestamp, next.acknowledgedHeight)
	reserve := protocol.Work{Total: capacity.MaxBudget.Total / reserveDivisor, Serial: capacity.MaxBudget.Serial / reserveDivisor, Bytes: capacity.MaxBudget.Bytes / reserveDivisor}
	hasRoom := func() bool { return meter.GetRoom().Subtract(reserve).IsPositive() }
	addCandidate := func(c *mempool.Candidate, list protocol.List) {
		s.estimatedCost += meter.AddPaid(list, c.Estimate).Cost
		s.isOverfilled = s.isLimited
		expected.addEntry(c.Entry)
		s.entries, s.listBySender[c.Sender], s.byteCount = append(s.entries, c.Entry), list, s.byteCount+len(c.Raw)
	}
	if next.exempt != nil && hasRoom() && view.FindEncoding(next.exempt.Raw) != nil {
		addCandidate(next.exempt, meter.SelectList(true, true))
	}

	isTipListAhead := expected.lastKnown.GetBalance().TipLead > capacity.BlockInterval
	schedule := view.NewSchedule(expected.senders)
	for schedule.HasCandidate(protocol.TipList) && uint64(len(s.entries)) < capacity.Limits.TransactionCount {
		if s.isLimited = s.isLimited || !hasRoom(); s.isLimited && !addsLate {
			return
		}
		list := meter.SelectList(true, (!s.isLimited || isTipListAhead) && schedule.HasCandidate(protocol.TurnList))
		c := schedule.GetFirst(list)
		fitsEstimates := !s.isLimited && meter.IsWithinLimits(c.Estimate) || addsLate && view.IsLate(c.Entry)
		isPredictable := view.IsLate(c.Entry) || !expected.getSender(c.Sender).IsUncertain && (!next.requiresAuthorities || !c.HasUnrecoveredAuthorities())
		if !fitsEstimates || !isPredictable || uint64(s.byteCount+len(c.Raw)) > capacity.Limits.TransactionBytes {
			schedule.RemoveSender(c)
			continue
		}
		addCandidate(c, list)
		schedule.Advance(c, list)
	}
}
