package state

import (
	"math/big"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/execution/abiword"
)

// keyRange is one word, or consecutive slots of one account.
type keyRange struct {
	first wordKey
	count uint32
}

// AssumeSender makes a transaction that has not started see nonce, and a balance of at least cost, in the account of
// sender, whose earlier transactions may be missing from the state. Transition.ValidateSender checks the assumption.
// The transaction's further reads go to monitor.
func (o *Overlay) AssumeSender(sender common.Address, nonce uint64, cost *big.Int, monitor *ReadMonitor) {
	word := o.loadField(kindNonce, &sender)
	word.original, word.current = abiword.FromUint(nonce), abiword.FromUint(nonce)
	if word, least := o.loadField(kindBalance, &sender), common.BigToHash(cost); word.current.Cmp(least) < 0 {
		word.original, word.current = least, least
	}
	o.monitor = monitor
}

// ValidateSender reports whether sender now has the given nonce, and a balance of at least cost.
func (t *Transition) ValidateSender(sender common.Address, nonce uint64, cost *big.Int) (bool, error) {
	overlay := t.senderOverlay
	defer overlay.Reset()
	isValid := overlay.GetNonce(sender) == nonce && overlay.GetBalance(sender).CmpBig(cost) >= 0
	return isValid, overlay.CheckReads()
}

// IsCodelessSinceFork reports whether address has had no code at any time since Fork.
func (t *Transition) IsCodelessSinceFork(address common.Address) (bool, error) {
	overlay := t.senderOverlay
	defer overlay.Reset()
	hasCode := overlay.loadField(kindCode, &address).current != (common.Hash{})
	return !hasCode && !t.isWrittenSinceFork(&overlay.words.entries[overlay.lastIndex].key), overlay.CheckReads()
}

// IsIndependent reports whether no word on which a transaction of sender depends has been written since Fork.
// If so, and it passes ValidateSender, it has the same effects now as in an overlay of Fork after AssumeSender.
// The result is the same for the effects of either run, and does not depend on key hashes.
func (t *Transition) IsIndependent(effects *Effects, sender common.Address) bool {
	for _, read := range effects.reads {
		for key := &read.first; read.count > 0; key.advanceSlot(1) {
			if read.count--; t.isWrittenSinceFork(key) {
				return false
			}
		}
	}
	for index := range effects.writes {
		write := &effects.writes[index]
		isAssumed := write.key.getKind() == kindNonce && *write.key.getAddress() == sender
		if !isAssumed && !isCommutative(write) && t.isWrittenSinceFork(&write.key) {
			return false
		}
	}
	return true
}

func (t *Transition) isWrittenSinceFork(key *wordKey) bool {
	if !t.layer.mayContainHash(key.hash) {
		return false
	}
	changed := t.layer.changes.findValue(key)
	return changed != nil && !changed.isForked
}

func (t *Transition) hasWriteSinceFork(keyHash uint32) bool {
	if !t.layer.mayContainHash(keyHash) {
		return false
	}
	changes := &t.layer.changes
	for link := changes.getFirstLink(keyHash); link != 0; link = changes.entries[link-1].next {
		if changed := &changes.entries[link-1]; changed.key.hash == keyHash && !changed.value.isForked {
			return true
		}
	}
	return false
}

// ReadMonitor shares the reads of a running transaction with the goroutine of its Transition. The zero value is ready.
type ReadMonitor struct {
	mutex  sync.Mutex
	hashes []hashRange
	// checkHash is set during Transition.WaitUnlessStale.
	checkHash func(keyHash uint32)
}

// hashRange is consecutive key hashes, as those of consecutive slots. end is exclusive, and may have wrapped around.
type hashRange struct{ start, end uint32 }

// addReads does nothing on a nil monitor.
func (m *ReadMonitor) addReads(keys ...wordKey) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range keys {
		switch hash, lastIndex := keys[index].hash, len(m.hashes)-1; {
		case m.checkHash != nil:
			m.checkHash(hash)
		case lastIndex >= 0 && m.hashes[lastIndex].end == hash:
			m.hashes[lastIndex].end++
		default:
			m.hashes = append(m.hashes, hashRange{hash, hash + 1})
		}
	}
}

// setCheck returns the hashes of the reads so far.
func (m *ReadMonitor) setCheck(checkHash func(uint32)) []hashRange {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.checkHash = checkHash
	return m.hashes
}

// WaitUnlessStale waits for done, which ends the transaction of monitor in an overlay of Fork. It returns false as soon as that
// may have read a word written since, because from then on it can do any amount of work that the transaction will not pay for.
func (t *Transition) WaitUnlessStale(monitor *ReadMonitor, done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
	}
	stale := make(chan struct{})
	reportStale := sync.OnceFunc(func() { close(stale) })
	earlierHashes := monitor.setCheck(func(keyHash uint32) {
		if t.hasWriteSinceFork(keyHash) {
			reportStale()
		}
	})
	defer monitor.setCheck(nil)
	for _, hashes := range earlierHashes {
		for hash := hashes.start; hash != hashes.end; hash++ {
			if t.hasWriteSinceFork(hash) {
				return false
			}
		}
	}
	select {
	case <-done:
		return true
	case <-stale:
		return false
	}
}
