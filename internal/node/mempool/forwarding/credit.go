package forwarding

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// New submissions arrive no faster than clients send them. Backlogs have no such bound: all entry nodes resend theirs at
// once, and clients may have put each transaction on many of them. So an entry node resends one batch, and then waits
// for the leader's credit, which follows the validation of that batch. So backlogs arrive only as fast as the leader can pool
// them. The batches of all entry nodes share two windows of work, which bounds the queue of the leader's link to about 100 ms at 1 Gbit/s.
//
// A credit is one item: the number of entry nodes that share the two windows, in 2 bytes, big-endian.

// RequestCredit takes a validator's mempool.KindCreditRequest. The credit follows the transactions that it has forwarded so far.
func (r *Receiver) RequestCredit(from quorum.ValidatorIndex) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	requester := &r.peers[from]
	if !requester.awaitsCredit { // A repeated request must not postpone the credit.
		requester.awaitsCredit, requester.uncreditedCount = true, len(requester.forwarded.byTip)/2 // The other half covers the round trip.
	}
	r.grantCredits()
}

// grantCredits answers the requests whose transactions have left the queues.
func (r *Receiver) grantCredits() {
	now, shareCount := r.config.Now(), uint16(0)
	var recipients []quorum.ValidatorIndex
	for index := range r.peers {
		p := &r.peers[index]
		if p.awaitsCredit && p.uncreditedCount <= 0 {
			p.awaitsCredit, p.creditedAt, recipients = false, now, append(recipients, quorum.ValidatorIndex(index))
		}
		if p.awaitsCredit || now.Sub(p.creditedAt) < mempool.RetryInterval/2 {
			shareCount++
		}
	}
	r.environment.SendItems(mempool.KindCredit, [][]byte{binary.BigEndian.AppendUint16(nil, shareCount)}, recipients...)
}

// ReceiveCredit takes the items of a validator's mempool.KindCredit. It does not block.
func (s *Sender) ReceiveCredit(from quorum.ValidatorIndex, items [][]byte) error {
	if len(items) != 1 || len(items[0]) != 2 {
		return errkind.Invalidf("a credit is not one item of 2 bytes")
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.awaitsCredit && slices.Contains(s.recipients, from) {
		// The first credits of a leader precede the requests of most entry nodes, so a share at most doubles.
		s.awaitsCredit, s.shareCount = false, max(int(binary.BigEndian.Uint16(items[0])), s.shareCount/2, 1)
		s.environment.RequestTick()
	}
	return nil
}

// takeResends returns the best of the resends that the leader needs, up to this node's share.
func (s *Sender) takeResends(now time.Time) []*mempool.Entry {
	needed, held, _ := s.pool.SplitBacklog(s.resends)
	count, capacity := 0, s.pool.GetCapacity()
	for allowance := mempool.NewAllowance(2 * capacity.Window / time.Duration(s.shareCount)); count < len(needed) && !allowance.IsExhausted(); count++ {
		allowance.ChargeTransaction(s.pool.EstimateForwardingCost(needed[count].Transaction))
	}
	s.resends = slices.Concat(needed[count:], held)
	if count < len(needed) {
		s.retriedAt = now // A retry would start again with the same entries.
	} else {
		s.nextResendAt = now.Add(capacity.BlockInterval / 2)
	}
	return needed[:count]
}

// sendResends sends a batch if one is due.
func (s *Sender) sendResends(now time.Time) {
	if len(s.resends) > 0 && slices.Contains(s.recipients, s.config.Self) {
		s.pool.MarkForwarded(s.resends)
		s.resends = nil
	}
	for len(s.resends) > 0 && !s.awaitsCredit && !now.Before(s.nextResendAt) {
		if s.sendEntries(s.takeResends(now)) > 0 {
			s.awaitsCredit = true
			s.environment.SendItems(mempool.KindCreditRequest, [][]byte{{}}, s.recipients...)
		}
	}
}
