package lanes

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// reservedBytes of a lane's credit are for the transactions whose home it is.
	reservedBytes = 224 << 10
	// queueTimeout refuses a submission that no lane has taken. homeTimeout ends the wait for a home to order one.
	queueTimeout, homeTimeout = time.Second, 500 * time.Millisecond
	// submissionLifetime is that of the node's pool.
	submissionLifetime = 2 * time.Minute
)

// getOwnPosition returns the position of this node's lane after its signed batches.
func (p *path) getOwnPosition() position {
	next := p.finalized.positions[p.config.Self]
	for _, sent := range p.outboxes[p.config.Self] {
		next = position{sent.sequence + 1, next.size + sent.size}
	}
	return next
}

// isLaneBlocked reports whether the latest payload is full and omits an own batch that the leader had. The lane then signs
// nothing, so that a high tip does not queue behind signed low ones.
func (p *path) isLaneBlocked() bool {
	sentBefore := time.UnixMilli(int64(p.latest.Timestamp)).Add(-p.getDelay(p.config.Self, p.getLeader()))
	return p.latest.isFull() && slices.ContainsFunc(p.outboxes[p.config.Self], func(sent *sentBatch) bool {
		return sent.sequence == p.latest.positions[sent.lane].sequence && sent.sentAt.Before(sentBefore)
	})
}

// computeCredit returns the size that this node's lane may still sign.
func (p *path) computeCredit(now time.Time) int {
	if now.Before(p.signFrom) {
		return 0
	}
	own := p.headState.credits[p.config.Self]
	return own.settled + own.window - p.getOwnPosition().size
}

// selectHome returns the first home that s has not tried: the leader, and then a sequence that depends on the sender.
func (p *path) selectHome(s *submission) quorum.ValidatorIndex {
	for ; ; s.homeCount++ {
		home := p.getLeader()
		if s.homeCount > 0 {
			home = quorum.ValidatorIndex(hashSender(s.Sender, s.homeCount) % uint64(p.validatorCount))
		}
		if !p.isAvoided[home] { // This node never avoids itself.
			return home
		}
	}
}

// prepareSenders sorts the unsigned submissions by descending tip, and then each sender's by nonce among the indexes
// that they have. It resets the fields of their senders for a pass.
func (p *path) prepareSenders() error {
	headState, err := p.environment.GetState(p.head)
	if err != nil {
		return err
	}
	slices.SortStableFunc(p.unsigned, func(a, b *submission) int { return cmp.Compare(b.tip, a.tip) })
	var loads []*senderLoad
	for _, s := range p.unsigned {
		if len(s.load.chain) == 0 {
			loads = append(loads, s.load)
		}
		s.load.chain = append(s.load.chain, s)
	}
	for _, load := range loads {
		slices.SortStableFunc(load.chain, func(a, b *submission) int { return cmp.Compare(a.nonce, b.nonce) })
		sender, err := headState.GetSender(load.chain[0].Sender)
		if err != nil {
			return err
		}
		load.firstGap = sender.Nonce
		for load.nonceCounts[load.firstGap] > 0 {
			load.firstGap++
		}
		_, load.hasGapFailed = load.nonceCounts[load.firstGap]
		load.predecessor = nil
	}
	for index, s := range p.unsigned {
		p.unsigned[index], s.load.chain = s.load.chain[0], s.load.chain[1:]
	}
	return nil
}

// routing is one pass over the unsigned submissions.
type routing struct {
	*path
	now                  time.Time
	age                  time.Duration
	isSendDue, isBlocked bool
	credit               int
	signed               [][]byte
	overflows, refusals  []message
}

// routeSubmissions gives the own lane to the highest tips, and forwards the rest to their homes. It signs only if isSendDue.
func (p *path) routeSubmissions(now time.Time, isSendDue bool) error {
	if err := p.prepareSenders(); err != nil {
		return err
	}
	r := &routing{
		path: p, now: now, isSendDue: isSendDue, isBlocked: p.isLaneBlocked(), credit: p.computeCredit(now), age: p.getAgeClock(),
		overflows: make([]message, p.validatorCount), refusals: make([]message, p.validatorCount),
	}
	for _, s := range p.unsigned {
		if s.stage == stageForwarded && now.Sub(s.forwardedAt) >= p.scaleDuration(homeTimeout) {
			p.isAvoided[s.peer], s.stage, s.mayExecute, s.queuedAt = true, stageQueued, true, p.getAgeClock()
		}
		switch {
		case s.stage == stageForwarded:
			s.load.predecessor = s
		case s.stage == stageQueued && s.done == nil:
			r.routeCopy(s)
		case s.stage == stageQueued && !r.routeSubmission(s):
			s.load.predecessor = s
		}
	}
	p.unsigned = slices.DeleteFunc(p.unsigned, func(s *submission) bool { return s.stage > stageForwarded })
	if isSendDue {
		p.signBatches(r.signed)
	}
	p.sendToEach(kindOverflow, r.overflows)
	p.sendToEach(kindRefusal, r.refusals)
	return nil
}

// takeCredit reports whether the own lane has credit for s, which it then signs as soon as it may.
func (r *routing) takeCredit(s *submission) bool {
	size := r.computeSize(s.Raw)
	if size > r.credit {
		return false
	}
	if r.credit -= size; r.isSendDue && !r.isBlocked {
		s.stage, r.signed = stageSigned, append(r.signed, s.Raw)
	}
	return true
}

// routeCopy signs a transaction whose home this node is, or refuses it before the entry node's timeout.
func (r *routing) routeCopy(s *submission) {
	if r.takeCredit(s); s.stage == stageQueued && r.now.Sub(s.submittedAt) >= r.scaleDuration(homeTimeout)/2 {
		r.completeSubmission(s, nil)
		r.refusals[s.peer].IDs = append(r.refusals[s.peer].IDs, s.id)
	}
}

// routeSubmission reports whether the own lane takes s. An entry that waits in the backlog for a lower nonce uses credit,
// and shrinks its window if it expires. So s follows its predecessor, and behind a nonce gap it uses no reserve, or no
// credit at all if the missing nonce has failed here.
func (r *routing) routeSubmission(s *submission) bool {
	needsReserve, predecessor := r.credit-r.computeSize(s.Raw) < reservedBytes, s.load.predecessor
	home := r.config.Self
	switch isLate := r.age-s.queuedAt >= r.scaleDuration(queueTimeout); {
	case r.now.Sub(s.submittedAt) >= submissionLifetime || (isLate && (s.mayExecute || r.HasChainAge)):
		r.completeSubmission(s, mempool.ErrExpired)
		return false
	case isLate:
		r.completeSubmission(s, fmt.Errorf("%w: no lane had credit for %s", mempool.ErrOverloaded, r.scaleDuration(queueTimeout)))
		return false
	case (predecessor != nil && predecessor.stage != stageForwarded) || (s.nonce > s.load.firstGap && (needsReserve || s.load.hasGapFailed)):
		s.queuedAt = r.age
		return false
	case predecessor != nil:
		home, s.homeCount = predecessor.peer, predecessor.homeCount
	case needsReserve:
		home = r.selectHome(s)
	}
	if home == r.config.Self {
		isTaken := r.takeCredit(s)
		if !isTaken {
			s.homeCount++
		}
		return isTaken
	}
	r.lastID++
	s.stage, s.peer, s.id, s.forwardedAt = stageForwarded, home, r.lastID, r.now
	overflow := &r.overflows[home]
	overflow.IDs, overflow.Transactions = append(overflow.IDs, s.id), append(overflow.Transactions, s.Raw)
	return false
}

// sendToEach sends each validator the element of messages at its index, unless that is empty.
func (p *path) sendToEach(kind messageKind, messages []message) {
	for to, m := range messages {
		if len(m.IDs) > 0 {
			p.sendMessage(kind, quorum.ValidatorIndex(to), m)
		}
	}
}

func (p *path) signBatches(transactions [][]byte) {
	p.lastSignedSize = 0
	for len(transactions) > 0 {
		count, size := 1, p.computeSize(transactions[0])
		for ; count < len(transactions) && size+p.computeSize(transactions[count]) <= maxBatchBytes; count++ {
			size += p.computeSize(transactions[count])
		}
		signed := p.newBatch(int(p.config.Self), p.getOwnPosition().sequence, transactions[:count])
		p.outboxes[p.config.Self], transactions = append(p.outboxes[p.config.Self], &sentBatch{batch: signed}), transactions[count:]
		p.lastSignedSize += size
	}
}

// admitOverflow makes this node the home of a peer's transactions. Before it validates one, it refuses it if the queued
// transactions with at least its claimed tip use up the credit. It then refuses the rest too, which may be higher nonces.
func (p *path) admitOverflow(from quorum.ValidatorIndex, overflow message) {
	credit := max(p.computeCredit(p.config.Now()), p.lastSignedSize)
	var refusal message
	copies := slices.DeleteFunc(slices.Clone(p.unsigned), func(s *submission) bool { return s.done != nil || s.stage != stageQueued })
	for index, raw := range overflow.Transactions {
		var claimed types.Transaction
		if p.submissions[string(raw)] != nil || claimed.UnmarshalBinary(raw) != nil {
			continue
		}
		size, tip := p.computeSize(raw), claimed.GasTipCap().Int64()
		for _, s := range copies {
			if s.tip >= tip {
				size += p.computeSize(s.Raw)
			}
		}
		if size <= credit {
			if transaction := p.environment.DecodeReceived([][]byte{raw}, nil)[0]; transaction != nil && p.checkAdmission(transaction) == nil {
				s := p.addSubmission(transaction)
				s.peer, s.id, copies = from, overflow.IDs[index], append(copies, s)
				continue
			}
		}
		refusal.IDs = overflow.IDs[index:]
		break
	}
	if len(refusal.IDs) > 0 {
		p.sendMessage(kindRefusal, from, refusal)
	}
}

func (p *path) handleRefusal(home quorum.ValidatorIndex, ids []uint64) {
	slices.Sort(ids)
	for _, s := range p.unsigned {
		if _, isRefused := slices.BinarySearch(ids, s.id); isRefused && s.stage == stageForwarded && s.peer == home {
			s.stage = stageQueued
			s.homeCount++
		}
	}
}

// markOrdered restarts homeTimeout for the submissions in a proposal, and ends the routing of those in a finalized payload.
func (p *path) markOrdered(o *order, isFinalized bool) {
	for _, entry := range o.entries {
		if s := p.submissions[string(entry.raw)]; s != nil {
			if s.forwardedAt = p.config.Now(); isFinalized {
				s.stage = stageOrdered
			}
		}
	}
}

// requeueUnordered takes an own batch whose sequence number is finalized, perhaps with a version from before a restart.
func (p *path) requeueUnordered(own *batch) {
	for _, raw := range own.transactions {
		if s := p.submissions[string(raw)]; s != nil && s.stage == stageSigned {
			s.stage, s.queuedAt, p.unsigned = stageQueued, p.getAgeClock(), append(p.unsigned, s)
		}
	}
}
