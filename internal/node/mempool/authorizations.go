package mempool

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

// An EIP-7702 authorization in any sender's transaction uses a nonce of its signer, and may give it code. The signer's
// entries are then likely to be skipped, unpaid, so none is selected until the authorization's outcome is known.
// Only execution pays for the recovery of a signer, so only the leader recovers it, and only for an entry that it has selected.

// recoverAuthorities runs without the mutex. It ignores the entries that an earlier one of selected invalidates, and
// those that follow more authorizations than a block can execute.
func recoverAuthorities(selected []*entry, rules *protocol.Rules) (hasRecovered bool) {
	if !slices.ContainsFunc(selected, (*entry).HasUnrecoveredAuthorities) {
		return false
	}
	isInvalidated, budget := make(map[execution.Authority]bool), rules.MaxBudget
	for _, e := range selected {
		if isInvalidated[execution.Authority{Address: e.Sender, Nonce: e.nonce}] {
			isInvalidated[execution.Authority{Address: e.Sender, Nonce: e.nonce + 1}] = true
			continue
		}
		if e.HasUnrecoveredAuthorities() && budget.IsPositive() {
			budget = budget.Subtract(rules.Rates.Authorization.Scale(int64(len(e.SetCodeAuthorizations()))))
			e.ListAuthorities()
		}
		for _, authority := range e.ListRecoveredAuthorities() {
			isInvalidated[authority] = true
		}
	}
	return true
}

// forecastAuthorizations takes an entry that precedes the proposal's further entries. f must already count its nonce.
func (m *Machine) forecastAuthorizations(f *forecast, e *entry) {
	for _, authority := range e.ListRecoveredAuthorities() {
		if a := m.table.accountByAddress[authority.Address]; a != nil && f.getNonce(a) == authority.Nonce {
			f.isAuthorized[a] = true
		}
	}
}

// applyAuthorizations follows the execution of e. Until their next state read, the signers count as delegated.
func (t *table) applyAuthorizations(e *entry, now time.Time) {
	for _, authority := range e.ListRecoveredAuthorities() {
		if a := t.accountByAddress[authority.Address]; a != nil && a.nonce == authority.Nonce {
			a.isDelegated, a.isStale = true, true
			t.markTimed(a)
			t.advanceNonce(a, authority.Nonce+1, now)
		}
	}
}
