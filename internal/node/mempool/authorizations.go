package mempool

import "time"

// An EIP-7702 authorization in any sender's transaction uses a nonce of its signer, and may give it code. The signer's
// entries are then likely to be skipped, unpaid, so none is selected until the authorization's outcome is known.

// forecastAuthorizations takes an entry that precedes the proposal's further entries. f must already count its nonce.
func (m *Machine) forecastAuthorizations(f *forecast, e *entry) {
	for _, authority := range e.ListAuthorities() {
		if a := m.table.accountByAddress[authority.Address]; a != nil && f.getNonce(a) == authority.Nonce {
			f.isAuthorized[a] = true
		}
	}
}

// applyAuthorizations follows the execution of e. Until their next state read, the signers count as delegated.
func (t *table) applyAuthorizations(e *entry, now time.Time) {
	for _, authority := range e.ListAuthorities() {
		if a := t.accountByAddress[authority.Address]; a != nil && a.nonce == authority.Nonce {
			a.isDelegated, a.isStale = true, true
			t.markTimed(a)
			t.advanceNonce(a, authority.Nonce+1, now)
		}
	}
}
