package simulation

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/node/ordering"
	"github.com/pinchain/pinchain/internal/protocol"
)

// PayloadLies is a set of ways in which a leader changes valid proposals. They apply to any design of the transaction path.
type PayloadLies int

const (
	// CostlyPayloads puts the liars' own paid transactions of the costliest serial code before all others, as pinbench's costly_payloads does.
	CostlyPayloads PayloadLies = 1 << iota
	// JunkPayloads appends the parent's transactions and invalid entries that use up the budget, as junk_payloads does.
	JunkPayloads
	// Censorship omits every transaction of a client.
	Censorship
	// SlowTimestamps advances the timestamp by 1 ms for each block, until it is maxTimestampLag old.
	SlowTimestamps
	// FastBlocks proposes twice in each block interval.
	FastBlocks
	// StaleAcknowledgements never raises the acknowledged height, which closes the window.
	StaleAcknowledgements
	// DelayedAcknowledgements acknowledges each height acknowledgementDelayBlocks late.
	DelayedAcknowledgements
	// FalseSaturation sets protocol.Payload.IsSaturated in every proposal.
	FalseSaturation
	// PacedPayloads replaces the clients' transactions by the liars' own without a tip, at pacedLoadPercent of the rates.
	PacedPayloads
	// drawnPayloadLies has the lies that DrawScenario combines.
	drawnPayloadLies = FastBlocks<<1 - 1
)

const (
	costlyTransactionCount = 64
	// costlySender is above the senders of all clients.
	costlySender = 1 << 48
	// costlyTimePercent is the CPU time of the costliest code, relative to the same work of the mission mix.
	costlyTimePercent = 133
	// pacedLoadPercent is just enough for a claim of saturation to count.
	pacedLoadPercent = protocol.MinLoadPercent + 1
	// maxTimestampLag is a second below what voters accept.
	maxTimestampLag = 9 * time.Second
	// acknowledgementDelayBlocks is the longest delay with which a leader keeps its term in the three regions.
	acknowledgementDelayBlocks = 7
)

// lyingMempool applies the lies of a host to the selection of its path.
type lyingMempool struct {
	ordering.Mempool
	process *process
}

func (m lyingMempool) SelectTransactions(parent *protocol.SealedPayload, timestamp protocol.Timestamp, acknowledgedHeight protocol.Height) (lists protocol.TransactionLists) {
	p, lies := m.process, m.process.host.payloadLies
	switch {
	case lies&Censorship != 0:
	case lies&PacedPayloads != 0:
		work := p.network.GetCapacity(p.config.BlockInterval).ComputeWork(p.config.BlockInterval * pacedLoadPercent / 100)
		lists[protocol.TipList] = [][]byte{p.ledger.NewTransaction(mempooltest.Transaction{Sender: p.workload.allocateSender(), Work: protocol.Work{Total: work.Total}})}
	case p.host.poolLiar != nil:
		lists[protocol.TipList] = p.selectFalseTransactions()
	default:
		lists = m.Mempool.SelectTransactions(parent, timestamp, acknowledgedHeight)
	}
	if lies&(CostlyPayloads|JunkPayloads) != 0 { // In one list, the liar decides the order.
		lists = protocol.TransactionLists{slices.Concat(lists[:]...)}
	}
	selected := lists[protocol.TipList]
	if lies&CostlyPayloads != 0 {
		selected = slices.Concat(p.listCostlyTransactions(), selected)
	}
	if lies&JunkPayloads != 0 {
		selected = slices.Concat(selected, parent.Transactions[:min(len(parent.Transactions), len(selected))], slices.Repeat([][]byte{encodeJunk(nil)}, junkCount))
	}
	if p.cpu == nil {
		selected = append(selected, p.buildFiller(timestamp-parent.Timestamp))
	} else if p.host.isLiar() {
		selected = truncateToLimits(selected, p.network.Limits)
	}
	lists[protocol.TipList] = selected
	return lists
}

func truncateToLimits(selected [][]byte, limits protocol.BlockLimits) [][]byte {
	var byteCount uint64
	for index, raw := range selected {
		byteCount += uint64(len(raw))
		if byteCount > limits.TransactionBytes || uint64(index) == limits.TransactionCount {
			return selected[:index]
		}
	}
	return selected
}

// listCostlyTransactions continues the nonce that costlySender has at this node's head.
func (p *process) listCostlyTransactions() [][]byte {
	nonce, _ := p.chain.GetState(p.chain.Head().Load().Height()).GetNonce(mempooltest.GetAddress(costlySender)) // The model has no read errors.
	for w := &p.workload; len(w.costly) < int(nonce)+costlyTransactionCount; {
		w.costly = append(w.costly, p.ledger.NewTransaction(mempooltest.Transaction{
			Sender: costlySender, Callee: costlySender, Nonce: uint64(len(w.costly)), GasLimit: params.MaxTxGas, Work: CostliestWork, TimePercent: costlyTimePercent,
		}))
	}
	return p.workload.costly[nonce:][:costlyTransactionCount]
}

// withholdAcknowledgements applies StaleAcknowledgements and DelayedAcknowledgements to getAcknowledgement.
func (p *process) withholdAcknowledgements(getAcknowledgement func() protocol.CertifiedCheckpoint) func() protocol.CertifiedCheckpoint {
	var withheld []protocol.CertifiedCheckpoint
	return func() protocol.CertifiedCheckpoint {
		if p.host.payloadLies&DelayedAcknowledgements != 0 {
			withheld = append(withheld[max(len(withheld)-acknowledgementDelayBlocks, 0):], getAcknowledgement())
			return withheld[0]
		}
		if p.host.payloadLies&StaleAcknowledgements != 0 {
			return protocol.CertifiedCheckpoint{}
		}
		return getAcknowledgement()
	}
}

// getPayloadClock returns the time by which p builds and verifies payloads.
func (p *process) getPayloadClock() time.Time {
	if p.isBuilding && p.host.payloadLies&SlowTimestamps != 0 {
		return p.getMonotonicTime().Add(-maxTimestampLag)
	}
	return p.getMonotonicTime().Add(p.host.clockOffset)
}

func (h *host) isLiar() bool { return h.lie != NoLie || h.isDutyLiar() || h.payloadLies != 0 }
