package simulation

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// framingBatchSize is the number of transactions of each sort in one late batch.
	framingBatchSize = 8
	// floodRate is the number of real transactions a second that a flooding liar sends in each kind of message.
	floodRate, floodInterval = 4000, 100 * time.Millisecond
	splitNonceCount          = 40
)

// periodicAttack is a PoolLie that consists of messages to honest validators.
type periodicAttack struct {
	interval     time.Duration
	sendMessages func(*process)
}

var periodicAttacks = map[PoolLie]periodicAttack{
	FrameLeader:     {500 * time.Millisecond, (*process).frameLeader},
	FloodValidation: {floodInterval, (*process).floodValidation},
	SplitVersions:   {2 * time.Second, (*process).splitVersions},
}

// repeatAttack continues while liar is the lie of the host.
func (p *process) repeatAttack(liar *poolLiar, attack periodicAttack) {
	if p.host.poolLiar == liar {
		attack.sendMessages(p)
		p.runAfter(attack.interval, func(p *process) { p.repeatAttack(liar, attack) })
	}
}

func (p *process) newAttackSpec() mempooltest.Transaction {
	return mempooltest.Transaction{Sender: p.workload.allocateSender(), Tip: ordinaryTip, Work: computeWork(time.Second / budgetTransactionsPerSecond)}
}

func (p *process) listHonestVoters() []*host {
	return p.listHosts(func(h *host) bool { return h.poolLiar == nil && h.index != p.leaders.Leaders[0] })
}

func (p *process) sendAttackBatch(kind mempool.MessageKind, to quorum.ValidatorIndex, batch [][]byte) {
	for _, message := range mempool.EncodeMessages(kind, batch) {
		p.sendPathMessage(kind.GetChannel(), to, message)
	}
}

func (p *process) frameLeader() {
	var shared [][]byte
	var conflicting []mempooltest.Transaction
	for range framingBatchSize {
		gapped, underpriced := p.newAttackSpec(), p.newAttackSpec()
		gapped.Nonce, underpriced.Tip, underpriced.FeeCap = 1, 1, 1
		shared = append(shared, p.ledger.NewTransaction(p.newAttackSpec()), p.ledger.NewTransaction(gapped), p.ledger.NewTransaction(underpriced))
		conflicting = append(conflicting, p.newAttackSpec())
	}
	for _, voter := range p.listHonestVoters() {
		batch := slices.Clip(shared)
		for _, spec := range conflicting {
			batch = append(batch, p.ledger.NewTransaction(spec))
		}
		p.sendAttackBatch(mempool.KindLate, voter.index, batch)
	}
}

func (p *process) floodValidation() {
	for _, kind := range []mempool.MessageKind{mempool.KindForwarded, mempool.KindRelayed} {
		var batch [][]byte
		gapped := p.newAttackSpec()
		for range int(floodRate*floodInterval.Seconds()) / p.config.TransactionScale / 2 {
			unfunded := p.newAttackSpec()
			p.ledger.IsUnfunded[mempooltest.GetAddress(unfunded.Sender)] = true
			gapped.Nonce++
			batch = append(batch, p.ledger.NewTransaction(unfunded), p.ledger.NewTransaction(gapped))
		}
		for _, honest := range p.listHosts(func(h *host) bool { return h.poolLiar == nil }) {
			p.sendAttackBatch(kind, honest.index, batch)
		}
	}
}

func (p *process) splitVersions() {
	var cheap, costly [][]byte
	spec := p.newAttackSpec()
	for spec.ValuePercent = 2; spec.Nonce < splitNonceCount; spec.Nonce++ {
		outbidding := spec
		outbidding.Tip, outbidding.ValuePercent = 2*spec.Tip, 99
		cheap, costly = append(cheap, p.ledger.NewTransaction(spec)), append(costly, p.ledger.NewTransaction(outbidding))
	}
	if leader := p.leaders.Leaders[0]; leader != p.self {
		p.sendAttackBatch(mempool.KindForwarded, leader, costly)
	}
	for _, voter := range p.listHonestVoters() {
		p.sendAttackBatch(mempool.KindLate, voter.index, cheap)
	}
}
