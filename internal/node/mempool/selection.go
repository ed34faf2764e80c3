package mempool

import (
	"time"

	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// maxBlockPercent bounds the execution time of a proposal, relative to the block interval. A leader has at most two
	// such blocks left to execute.
	maxBlockPercent = 125
	// maxLeaderLag is the number of block intervals of its own time up to which a busy leader adds work, while others are faster.
	maxLeaderLag = 6
	// maxNetworkLag is the number of finalized blocks that f+1 validators may have left to execute.
	maxNetworkLag = 5
	// maxProposalLead bounds the height of a proposal with transactions above what they have executed. Voters enforce
	// toleratedProposalLead, because they may learn that height later.
	maxProposalLead       = 12
	toleratedProposalLead = maxProposalLead + 5
)

// forecast is the expected state after the unexecuted ancestors of a proposal.
type forecast struct {
	// nonces has the next nonce of the accounts that the ancestors advance.
	nonces map[*account]uint64
	// isAuthorized has the accounts whose next nonce an authorization uses.
	isAuthorized map[*account]bool
	budget       protocol.Work
	// queued is the work of the ancestors that this node has not executed even speculatively.
	queued protocol.Work
	// height is that of the proposal, and shareDebt the debt of the arrival share before it.
	height    protocol.Height
	shareDebt shareDebts
	// requiresAuthorities excludes the entries with unrecovered authorities, unless they are overdue.
	requiresAuthorities bool
}

func (f *forecast) getNonce(a *account) uint64 { return max(f.nonces[a], a.nonce) }

// isUnpredictable reports whether an authorization may invalidate e, or one of e an unknown account.
func (f *forecast) isUnpredictable(e *entry) bool {
	return f.isAuthorized[e.account] || (f.requiresAuthorities && e.HasUnrecoveredAuthorities())
}

// SelectTransactions returns the transactions for a child of parent with timestamp, in the order of their ranks.
func (m *Machine) SelectTransactions(parent *protocol.SealedPayload, timestamp protocol.Timestamp) [][]byte {
	head, err := m.syncHead()
	if err != nil {
		return nil // Tick reports it.
	}
	exempt := m.findExemptEntry(head, parent)
	selected, rules := m.selectEntries(parent, timestamp, exempt, false)
	if recoverAuthorities(selected, rules) {
		selected, _ = m.selectEntries(parent, timestamp, exempt, true)
	}
	return listEncodings(selected)
}

func listEncodings(entries []*entry) (encodings [][]byte) {
	for _, e := range entries {
		encodings = append(encodings, e.Raw)
	}
	return encodings
}

// selectEntries also returns the current rules, which the mutex guards. exempt is the result of findExemptEntry.
func (m *Machine) selectEntries(parent *protocol.SealedPayload, timestamp protocol.Timestamp, exempt *entry, requiresAuthorities bool) ([]*entry, *protocol.Rules) {
	networkHeight := m.config.GetNetworkHeight()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	backlogBase := m.payloads.emptyHeights.skipEmptyPayloads(networkHeight)
	if m.isExecutionFarBehind() || countBlocksAbove(m.payloads.finalizedHeight, backlogBase) > maxNetworkLag ||
		countBlocksAbove(parent.Height+1, backlogBase) > maxProposalLead {
		return nil, m.capacity.rules
	}
	expected := m.forecastAncestors(parent, timestamp)
	expected.requiresAuthorities = requiresAuthorities
	maxTime := m.computeAccrualLimit(expected, networkHeight, timestamp.CountMillisecondsSince(parent.Timestamp))
	ranked := m.rankCandidates(expected, maxTime)
	return m.fillPayload(m.prependArrivalShare(ranked, exempt, expected), expected, maxTime), m.capacity.rules
}

// computeAccrualLimit returns the most work, as accrual time, that a proposal may add to what validators execute.
// A leader is the busiest node, so it may fall further behind while f+1 validators are ahead of it.
func (m *Machine) computeAccrualLimit(expected *forecast, networkHeight protocol.Height, elapsedMilliseconds int64) time.Duration {
	interval, queued := m.config.BlockInterval, m.capacity.computeAccrualTime(expected.queued)
	limit := min(max(time.Duration(elapsedMilliseconds)*time.Millisecond, interval), 3*interval) * maxBlockPercent / 100
	if networkHeight > m.payloads.executedHeight {
		if queued == 0 {
			return limit
		}
		return min(limit, maxLeaderLag*interval*100/time.Duration(m.capacity.slowdownPercent)-queued)
	}
	limit = limit * 100 / time.Duration(m.capacity.slowdownPercent)
	return min(limit, 2*limit-queued)
}

func countBlocksAbove(height, base protocol.Height) protocol.Height {
	return height - min(base, height)
}

// forecastAncestors takes the results of speculative execution where they exist, so that a wrong estimate is
// corrected, and a cut tail proposed again, before its block is finalized.
func (m *Machine) forecastAncestors(parent *protocol.SealedPayload, timestamp protocol.Timestamp) *forecast {
	head, rules := m.head.Load(), m.capacity.rules
	f := &forecast{
		nonces: make(map[*account]uint64), isAuthorized: make(map[*account]bool),
		budget: head.GetWorkReport().Remaining, height: parent.Height + 1, shareDebt: m.capacity.shareDebt,
	}
	previous := head.Payload.Timestamp
	for _, ancestor := range m.payloads.listUnexecuted(parent) {
		elapsed := ancestor.Timestamp.CountMillisecondsSince(previous)
		if block := m.environment.Chain.FindSpeculatedBlock(ancestor.Hash); block != nil {
			for index, transaction := range block.Transactions() {
				if a := m.table.accountByAddress[block.Senders[index]]; a != nil {
					f.nonces[a] = transaction.Nonce() + 1
				}
				if len(transaction.SetCodeAuthorizations()) > 0 && m.table.entryByHash[transaction.Hash()] != nil {
					m.forecastAuthorizations(f, m.table.entryByHash[transaction.Hash()])
				}
			}
			f.budget, f.queued = block.GetWorkReport().Remaining, protocol.Work{}
			f.shareDebt = m.computeShareDebt(f.shareDebt, m.sumPromotedWork(block), elapsed)
		} else {
			work, promoted := m.forecastPayload(f, ancestor)
			f.budget, f.queued = rules.AccrueBudget(f.budget, elapsed).Subtract(work), f.queued.Add(work)
			f.shareDebt = m.computeShareDebt(f.shareDebt, promoted, elapsed)
		}
		previous = ancestor.Timestamp
	}
	f.budget = rules.AccrueBudget(f.budget, timestamp.CountMillisecondsSince(previous))
	return f
}

// forecastPayload advances f.nonces by the pooled transactions of payload, and returns their estimated work, and that of its arrival share.
func (m *Machine) forecastPayload(f *forecast, payload *protocol.SealedPayload) (protocol.Work, promotedWork) {
	sum, promoted := m.capacity.newLoad(), m.newPromotedWork()
	for _, raw := range payload.Transactions {
		if e := m.table.findEncoding(raw); e != nil && e.nonce == f.getNonce(e.account) {
			f.nonces[e.account] = e.nonce + 1
			m.forecastAuthorizations(f, e)
			work := m.estimator.estimateWork(&e.offer)
			if sum.addEntry(&e.offer, work); e.promotedHeight == payload.Height {
				promoted[e.promotedClass].addEntry(&e.offer, work)
			}
		}
	}
	return sum.tally.Sum, promoted
}

// fillPayload takes a prefix of ranked, which may repeat entries, without those that exceed the remaining gas or bytes. It then adds the overdue entries whatever the estimates: if those
// are too high, the voters see no paid work that excuses an omission.
func (m *Machine) fillPayload(ranked []rankedEntry, expected *forecast, maxTime time.Duration) (selected []*entry) {
	sum, limits := m.capacity.newLoad(), m.config.Network.Limits
	// Overdue entries would use up a reserve in each block, and so take that share from higher tips.
	allowance := expected.budget
	if !hasOverdueEntry(ranked) {
		allowance = allowance.Subtract(m.computeReserve())
	}
	// A budget at its cap accrues no further, so an entry that does not fit gains nothing by waiting.
	mayOverdraw, isFull := expected.budget == m.capacity.rules.MaxBudget, false
	remainingBytes := int(limits.TransactionBytes)
	for _, next := range ranked {
		e := next.entry
		if e.nonce != expected.getNonce(e.account) || ((isFull || expected.isUnpredictable(e)) && !e.isOverdue()) {
			continue
		}
		if len(selected) == int(limits.TransactionCount) {
			break
		}
		if e.byteCount > remainingBytes || (!e.isOverdue() && !m.capacity.hasRoom(sum.gasUsed, sum.byteCount, &e.offer)) {
			m.recordLackOfRoom(next, selected, expected.height)
			continue
		}
		if !isFull {
			hasTime := m.capacity.computeAccrualTime(sum.tally.Sum) < maxTime
			if !hasTime && len(selected) == 0 {
				break
			}
			sum.addEntry(&e.offer, m.estimator.estimateWork(&e.offer))
			isFull = !hasTime || !allowance.Subtract(sum.tally.Sum).IsPositive()
			// A long entry of the arrival share would keep all higher tips waiting while the budget accrues.
			isLongPromoted := next.isPromoted && next.getSizeClass() == longClass && expected.budget.IsPositive()
			if isFull && (!hasTime || (!mayOverdraw && !isLongPromoted)) && !e.isOverdue() {
				continue
			}
		}
		if next.isPromoted {
			e.promotedHeight, e.promotedClass = expected.height, next.getSizeClass()
		}
		selected, remainingBytes, expected.nonces[e.account] = append(selected, e), remainingBytes-e.byteCount, e.nonce+1
		m.forecastAuthorizations(expected, e)
	}
	return selected
}

// computeReserve returns the budget that a proposal leaves for errors of the estimates. It is half of what can
// carry over to the next block, and so costs no throughput.
func (m *Machine) computeReserve() protocol.Work {
	rules := m.capacity.rules
	carried := rules.MaxBudget.Subtract(rules.AccrueBudget(protocol.Work{}, m.config.BlockInterval.Milliseconds()))
	return protocol.Work{Total: carried.Total / 2, Serial: carried.Serial / 2, Bytes: carried.Bytes / 2}
}
