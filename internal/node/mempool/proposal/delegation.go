package proposal

import (
	"cmp"
	"slices"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/protocol"
)

// recoverAuthorities recovers the signers of the EIP-7702 authorizations in selected. Only execution pays for that, so it
// ignores the entries that an earlier one invalidates, and those that follow more authorizations than a block can execute.
func recoverAuthorities(selected []*mempool.Entry, capacity *protocol.Capacity) (hasRecovered bool) {
	if !slices.ContainsFunc(selected, (*mempool.Entry).HasUnrecoveredAuthorities) {
		return false
	}
	isInvalidated, budget := make(map[execution.Authority]bool), capacity.MaxBudget
	for _, e := range selected {
		if isInvalidated[execution.Authority{Address: e.Sender, Nonce: e.Nonce()}] {
			isInvalidated[execution.Authority{Address: e.Sender, Nonce: e.Nonce() + 1}] = true
			continue
		}
		if e.HasUnrecoveredAuthorities() && budget.IsPositive() {
			budget = budget.Subtract(capacity.Rules.Rates.Authorization.Scale(int64(len(e.SetCodeAuthorizations()))))
			e.ListAuthorities()
		}
		for _, authority := range e.ListRecoveredAuthorities() {
			isInvalidated[authority] = true
		}
	}
	return true
}

// findExemptEntry returns an entry that a restriction of delegated senders holds back, and that is valid on the state after
// parent, if that state is known. No transaction can invalidate it at the start of a payload. A block holds only one,
// so blocks alternate between the highest tip and the oldest.
func (s *Selector) findExemptEntry(parent *protocol.SealedPayload) *mempool.Candidate {
	var restricted []mempool.Candidate
	var head *execution.Block
	if err := s.pool.Inspect(func(view *mempool.View) { restricted, head = view.ListRestricted(), view.Head }); err != nil || len(restricted) == 0 {
		return nil
	}
	state := s.findState(head, parent)
	if state == nil {
		return nil
	}
	if parent.Height%2 == 0 {
		slices.SortStableFunc(restricted, func(a, b mempool.Candidate) int { return cmp.Compare(b.Tip, a.Tip) })
	}
	for _, c := range restricted[:min(len(restricted), mempool.MaxSenderReads)] {
		if sender, err := mempool.ReadSender(state, c.Sender); err == nil && sender.Nonce == c.Nonce() && mempool.CheckSender(c.Entry, sender) == nil {
			return &c
		}
	}
	return nil
}

// findState returns the state after parent, or nil.
func (s *Selector) findState(head *execution.Block, parent *protocol.SealedPayload) mempool.State {
	if parent.Hash != head.PayloadHash() {
		if state, isFound := s.environment.FindSpeculatedState(parent.Hash); isFound {
			return state
		}
	} else if state, err := s.environment.GetState(head.Height()); err == nil {
		return state
	}
	return nil
}
