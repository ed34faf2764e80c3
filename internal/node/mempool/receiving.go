package mempool

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"

	"github.com/pinchain/pinchain/internal/node/execution/senderhint"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// chunkSize transactions take a few milliseconds to validate, and enter the pool together.
	chunkSize = 32
	// peerLifetime is that of a peer's transaction. Each batch that repeats the transaction renews it.
	peerLifetime = 5 * time.Second
	// A message that starts within queuedMessageGap after its peer's last one has waited in a queue.
	queuedMessageGap = time.Millisecond
)

// ReceiveMessage handles a message of another node's Machine. It blocks for sender recovery and state reads.
// A refusal gets no reply: the entry node retries. An error wraps errkind.ErrInvalid only if no honest node sends message.
func (m *Machine) ReceiveMessage(from quorum.ValidatorIndex, message []byte) error {
	kind, items, hints, err := splitMessage(message)
	switch {
	case err != nil:
		return err
	case !m.isValidator(from) && kind == KindForwarded:
		return m.submitBatch(items)
	case !m.isValidator(from):
		return errkind.Invalidf("a follower sent a message of kind %d", kind)
	}
	switch quotas := &m.quotas.peers[from]; kind {
	case KindForwarded:
		// A wrong hint also makes the verification of other peers' hints fail. And hints wait for a batch, so a
		// peer whose messages already queue would fall further behind with each.
		if quotas.hasSentWrongHint.Load() || time.Duration(m.config.Now().UnixNano()-quotas.forwardHandledAtNanos.Load()) < queuedMessageGap {
			hints = nil
		}
		err := m.admitBatch(items, hints, &quotas.forwarded, nil)
		quotas.forwardHandledAtNanos.Store(m.config.Now().UnixNano())
		quotas.hasSentWrongHint.CompareAndSwap(false, errors.Is(err, errWrongHint))
		return err
	case KindLate:
		return m.receiveLateBatch(from, items)
	case KindWaitReport:
		return m.receiveReport(from, items)
	default:
		return m.admitBatch(items, nil, &quotas.relayed, m.markRelayed)
	}
}

// submitBatch makes this validator the entry node of a follower's transactions, under the rules for clients.
func (m *Machine) submitBatch(items [][]byte) (firstErr error) {
	for _, raw := range items {
		_, err := m.Submit(raw)
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// admitBatch charges items to charged, and returns the first refusal other than a used nonce. It stops at an invalid
// transaction, which no honest peer sends. If markLate is not nil, it gets each pooled entry under the mutex.
func (m *Machine) admitBatch(items [][]byte, hints []byte, charged *quota, markLate func(*entry)) (firstErr error) {
	length := chunkSize
	if len(hints) > 0 {
		length = hintedChunkSize
	}
	items, hints = m.renewPooled(items, hints, charged, markLate)
	for chunk := range slices.Chunk(items, length) {
		chunkHints := hints[:min(len(chunk)*senderhint.Size, len(hints))]
		hints = hints[len(chunkHints):]
		candidates, addresses, err := m.decodeChunk(chunk, chunkHints)
		if err != nil {
			return err
		}
		if err := m.accessSenders(addresses, func(senders map[common.Address]senderState) error {
			for _, candidate := range candidates {
				if err := m.admitReceived(candidate, senders[candidate.Sender], charged, markLate); !errors.Is(err, core.ErrNonceTooLow) {
					firstErr = cmp.Or(firstErr, err)
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return firstErr
}

// renewPooled handles the pooled transactions that no state read could unblock, and returns the others.
func (m *Machine) renewPooled(items [][]byte, hints []byte, charged *quota, markLate func(*entry)) (others [][]byte, otherHints []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index, raw := range items {
		if e := m.table.findEncoding(raw); e != nil && (e.rank.tip != blockedTip || e.account.readHeight == m.payloads.executedHeight) {
			m.renewEntry(e, charged, markLate)
		} else if others = append(others, raw); len(hints) > 0 {
			otherHints = append(otherHints, hints[index*senderhint.Size:][:senderhint.Size]...)
		}
	}
	return others, otherHints
}

func (m *Machine) decodeChunk(chunk [][]byte, hints []byte) (candidates []*entry, addresses []common.Address, err error) {
	if _, err := m.syncHead(); err != nil {
		return nil, nil, err
	}
	for index, transaction := range m.environment.DecodeReceived(chunk, hints) {
		if transaction == nil {
			return nil, nil, errkind.Invalidf("a transaction of %d bytes has an invalid encoding or signature", len(chunk[index]))
		}
		candidate, err := m.newCandidate(transaction)
		if err != nil {
			return nil, nil, err
		}
		candidates, addresses = append(candidates, candidate), append(addresses, candidate.Sender)
	}
	if hasWrongHint(candidates, hints) {
		return nil, nil, errWrongHint
	}
	return candidates, addresses, nil
}

// admitReceived adds candidate, or renews the entry that equals it.
func (m *Machine) admitReceived(candidate *entry, sender senderState, charged *quota, markLate func(*entry)) error {
	// A witness may already have executed the transfer that funds the sender.
	if err := checkSender(candidate, sender); err != nil && (markLate == nil || !errors.Is(err, core.ErrInsufficientFunds)) {
		return err
	}
	e := m.table.entryByHash[candidate.Hash()]
	if e == nil {
		e, candidate.rank = candidate, m.rankCandidate(candidate, sender)
		if err := m.reserveCapacity(charged, e); err != nil {
			return err
		}
		m.table.addEntry(e, sender, charged, m.config.Now())
	}
	m.renewEntry(e, charged, markLate)
	return nil
}

// renewEntry moves an entry that becomes late to the quota of the peer that says so, because it cannot be evicted.
func (m *Machine) renewEntry(e *entry, charged *quota, markLate func(*entry)) {
	if markLate != nil && e.late == nil && e.submission == nil && e.quota != charged {
		if !charged.hasCapacity(e) {
			return
		}
		e.setQuota(charged)
	}
	e.expiresAt = selectLater(e.expiresAt, m.config.Now().Add(peerLifetime))
	if markLate != nil {
		m.table.markTimed(e.account)
		markLate(e)
	}
}
