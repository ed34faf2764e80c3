package simulation

import (
	"reflect"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/mempool/inclusion"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// PoolLie is the way in which a validator mistreats transactions. Such liars see every submission. They complain
// about each honest leader, and never about one another.
type PoolLie int

const (
	// DelayTransactions proposes each transaction at a given delay after its submission.
	DelayTransactions PoolLie = iota
	// DelayRelays proposes a transaction at the delay after a witness first relays it.
	DelayRelays
	// ServeFewValidators is DelayRelays for only as many honest witnesses as the leader needs to keep its term. It does
	// not delay their own submissions.
	ServeFewValidators
	// CensorSender omits the transactions of censoredSender.
	CensorSender
	// CensorEntry omits the transactions of one entry validator.
	CensorEntry
	// FillWithJunk orders the transactions behind invalid entries that use up the budget.
	FillWithJunk
	// FillWithPaidWork uses the budget for its own transactions, whose tip is just below that of the users.
	FillWithPaidWork
	// FrameLeader sends late batches to all but the leader: conflicting, gapped, underpriced and different for each voter.
	FrameLeader
	// FloodValidation forwards and relays transactions that nobody pays for to every validator: those of unfunded
	// senders, and a long chain behind a nonce gap.
	FloodValidation
	// SplitVersions gives the leader versions of a sender's nonces that each cost its whole balance, and the witnesses cheap ones.
	SplitVersions
)

const (
	censoredSender = 3
	junkCount      = 5000
)

type poolLiar struct {
	lie   PoolLie
	delay time.Duration
	// relayedAt is keyed by a transaction's encoding.
	relayedAt  map[string]time.Duration
	isProposed map[*transaction]bool
	served     []*host
}

// SetPoolLie makes a running validator lie from now on. Only the lies that name it use delay.
func (s *Simulation) SetPoolLie(index quorum.ValidatorIndex, lie PoolLie, delay time.Duration) {
	h := s.hosts[index]
	liar := &poolLiar{lie: lie, delay: delay, relayedAt: make(map[string]time.Duration), isProposed: make(map[*transaction]bool)}
	h.poolLiar = liar
	if attack, isPeriodic := periodicAttacks[lie]; isPeriodic {
		h.process.runAfter(s.drawDuration(attack.interval), func(p *process) { p.repeatAttack(liar, attack) })
	}
}

// interceptPoolMessage reports whether a Byzantine validator hides message from its pool.
func (p *process) interceptPoolMessage(from *host, message []byte) bool {
	liar := p.host.poolLiar
	if liar == nil || mempool.MessageKind(message[0]) != mempool.KindRelayed {
		return liar != nil && mempool.MessageKind(message[0]) == mempool.KindLate
	}
	_, items, _ := mempool.DecodeMessage(message)
	for _, raw := range items {
		if (liar.lie == DelayRelays || p.isServed(from)) && liar.relayedAt[string(raw)] == 0 {
			liar.relayedAt[string(raw)] = p.now
		}
	}
	return true
}

// isServed reports whether h is one of the honest validators whose reports the leader must avoid.
func (p *process) isServed(h *host) bool {
	liar := p.host.poolLiar
	if liar.served == nil {
		honest := p.listHosts(func(h *host) bool { return h.poolLiar == nil })
		p.random.Shuffle(len(honest), reflect.Swapper(honest))
		liar.served = honest[inclusion.CountRequiredReports(p.network.ValidatorSet)-1:]
	}
	return liar.lie == ServeFewValidators && slices.Contains(liar.served, h)
}

func (p *process) selectFalseTransactions() (selected [][]byte) {
	liar := p.host.poolLiar
	switch liar.lie {
	case FillWithPaidWork:
		return [][]byte{p.ledger.NewTransaction(mempooltest.Transaction{
			Sender: p.workload.allocateSender(), Callee: 1, GasLimit: params.MaxTxGas, Tip: ordinaryTip - 1, Work: computeWork(p.config.BlockInterval),
		})}
	case FillWithJunk:
		selected = slices.Repeat([][]byte{encodeJunk(nil)}, junkCount)
	default:
	}
	// A cut tail would cost the leader its term.
	isBlocked, remainingWork := make(map[uint64]bool), computeWork(p.config.BlockInterval).Total
	for _, next := range p.workload.submitted {
		if next.isAnswered || liar.isProposed[next] || remainingWork <= 0 {
			continue
		}
		if isBlocked[next.Sender] = isBlocked[next.Sender] || p.isWithheld(next); !isBlocked[next.Sender] {
			selected, liar.isProposed[next], remainingWork = append(selected, next.raw), true, remainingWork-next.Work.Total
		}
	}
	return selected
}

func (p *process) isWithheld(next *transaction) bool {
	switch liar := p.host.poolLiar; liar.lie {
	case DelayTransactions:
		return p.now < next.submittedAt+liar.delay
	case DelayRelays, ServeFewValidators:
		relayedAt, isRelayed := liar.relayedAt[string(next.raw)]
		return (!isRelayed || p.now < relayedAt+liar.delay) && !p.isServed(next.entry.host)
	case CensorSender:
		return next.Sender == censoredSender
	case CensorEntry:
		return next.entry == p.workload.submitted[0].entry
	default:
		return false
	}
}

// encodeJunk returns an entry that is valid in a payload, and is no transaction.
func encodeJunk(content []byte) []byte {
	return protocol.MustEncodeRLP([][]byte{nil, nil, nil, content})
}
