package simulation

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/checkpoint"
	"github.com/pinchain/pinchain/internal/node/duty"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/node/ordering"
	"github.com/pinchain/pinchain/internal/node/pin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// payloadRegistry decodes each payload once for all validators.
type payloadRegistry struct {
	byEncoding map[string]*protocol.SealedPayload
	byHash     map[common.Hash]*protocol.SealedPayload
}

func newPayloadRegistry(network *protocol.Network) payloadRegistry {
	genesis := network.GenesisPayload()
	return payloadRegistry{
		byEncoding: map[string]*protocol.SealedPayload{"": genesis},
		byHash:     map[common.Hash]*protocol.SealedPayload{genesis.Hash: genesis},
	}
}

func (r payloadRegistry) addPayload(payload *protocol.SealedPayload) {
	if r.byHash[payload.Hash] == nil {
		r.byEncoding[string(payload.Encoding)], r.byHash[payload.Hash] = payload, payload
	}
}

// findPayload returns nil for an encoding that buildPayload did not produce.
func (r payloadRegistry) findPayload(encoding []byte) *protocol.SealedPayload {
	return r.byEncoding[string(encoding)]
}

// application holds the payload rules, the pool and the pin and checkpoint machines of a process. Execution
// takes time and follows nonces and work. The hash of a block is that of its payload.
type application struct {
	ordering      *ordering.Application
	pool          *mempool.Machine
	chain         *mempooltest.Chain
	attester      *pin.Attester
	duties        *duty.Tracker
	certifier     *checkpoint.Certifier
	pendingChange *protocol.SignedChange
	// retiredAttester is the attester that a Byzantine validator keeps from its previous epoch.
	retiredAttester *pin.Attester
	// executedAt holds the time at which the execution of each started payload ends.
	executedAt map[common.Hash]time.Duration
	// executionIdleAt keeps the results in order if a payload starts before its parent.
	executionIdleAt time.Duration
	// receiptHeight is the certified height up to which receipts are issued.
	receiptHeight protocol.Height
	pending       []*transaction

	poolTickAt          time.Duration
	isPoolTickScheduled bool
}

// startApplication keeps the chain, the pool and the submissions of previous, if that is a validator of an earlier epoch.
func (p *process) startApplication(previous *process) {
	getBlockHash := func(height protocol.Height) (common.Hash, error) {
		return buildCheckpoint(p.host.disk.payloads[height-1]).BlockHash, nil
	}
	p.application = application{
		attester:   pin.NewAttester(p.network, p.signers[p.self], p.external.tree),
		certifier:  p.newCertifier(getBlockHash),
		executedAt: make(map[common.Hash]time.Duration),
	}
	if previous != nil && previous.isValidator() {
		p.chain, p.pool, p.pending, p.receiptHeight = previous.chain, previous.pool, previous.pending, previous.receiptHeight
		p.pool.EnterEpoch(p.network, p.self)
	} else {
		p.chain = p.ledger.NewChain()
		p.executeUpTo(p.host.disk.getHeight())
		p.pool = p.newPool()
	}
	if last := p.getLastDelivered(); p.network.IsEndedBy(last) {
		p.runAfter(0, func(p *process) { p.finishExecution(last) })
	}
	p.duties = p.newDutyTracker()
	adapter := services{p, p.pool}
	p.ordering = &ordering.Application{
		Network: p.network, Log: adapter, Pins: adapter, Anchors: adapter, Mempool: adapter, Executor: adapter, ObserveProposal: p.duties.ObserveProposal,
		GetPendingChange: p.selectChange,
		Now:              func() time.Time { return p.getMonotonicTime().Add(p.host.clockOffset) },
	}
	p.schedulePoolTick(0)
}

func (p *process) buildPayload(parentEncoding []byte) []byte {
	if encoding := p.buildSecondChange(parentEncoding); encoding != nil {
		return encoding
	}
	encoding, err := p.ordering.BuildPayload(context.Background(), parentEncoding)
	p.recordViolation(p.host, err)
	return encoding
}

func (p *process) verifyPayload(parentEncoding, encoding []byte) error {
	if p.payloads.findPayload(encoding) == nil {
		return errkind.ErrInvalid
	}
	if !p.host.isHealed && p.random.IntN(100) < p.links.lossPercent {
		return errkind.ErrUnavailable
	}
	return p.ordering.VerifyPayload(context.Background(), parentEncoding, encoding)
}

func (p *process) deliverPayload(encoding []byte) error {
	parent, payload, chainLength := p.getLastDelivered(), p.payloads.findPayload(encoding), len(p.history.chain)
	if err := p.checker.checkDelivery(p.now, parent, payload); err != nil {
		return err
	}
	if err := p.ordering.DeliverPayload(context.Background(), encoding); err != nil || payload == parent {
		return err
	}
	if payload.Change != nil && len(p.history.chain) > chainLength {
		p.scheduleBoundaryFault()
	}
	p.attestPins()
	p.startExecution(payload)
	p.executionIdleAt = max(p.executionIdleAt, p.executedAt[payload.Hash], p.now)
	p.runAfter(p.executionIdleAt-p.now, func(p *process) { p.finishExecution(payload) })
	return nil
}

func (p *process) finishExecution(payload *protocol.SealedPayload) {
	if p.host.disk.gapEnd > 0 || payload.Height < p.network.GetFirstHeight() {
		return
	}
	p.executeUpTo(payload.Height)
	p.schedulePoolTick(0)
	p.voteForCheckpoint(payload)
}

func (p *process) executeUpTo(height protocol.Height) {
	for index := p.chain.Head().Load().Height(); index < height; index++ {
		payload := p.host.disk.payloads[index]
		p.chain.Execute(payload, p.getExecutionTime(payload))
	}
}

func (p *process) getLastDelivered() *protocol.SealedPayload {
	if payloads := p.host.disk.payloads; len(payloads) > 0 {
		return payloads[len(payloads)-1]
	}
	return p.payloads.findPayload(nil)
}

func (p *process) startExecution(payload *protocol.SealedPayload) {
	if _, isStarted := p.executedAt[payload.Hash]; !isStarted {
		p.executedAt[payload.Hash] = max(p.now, p.executedAt[payload.ParentHash]) + p.getExecutionTime(payload)
		p.runAfter(p.executedAt[payload.Hash]-p.now, func(p *process) { p.chain.Speculate(payload) })
	}
}

func (p *process) getExecutionTime(payload *protocol.SealedPayload) time.Duration {
	byteCount := 0
	for _, raw := range payload.Transactions {
		byteCount += len(raw)
	}
	return time.Duration(byteCount*p.config.PayloadScale) * p.config.ExecutionTimePerByte
}

func (p *process) voteForCheckpoint(executed *protocol.SealedPayload) {
	p.recordViolation(p.host, p.certifier.SetExecutedHeight(executed.Height))
	vote := checkpoint.Vote{Checkpoint: buildCheckpoint(executed)}
	if p.host.lie == Equivocate {
		vote.Checkpoint.BlockHash[0]++
	}
	vote.Signature = p.signers[p.self].Sign(vote.Checkpoint.Statement())
	p.recordViolation(p.host, p.certifier.CastVote(p.now, vote))
	p.issueReceipts()
	p.assembleEnd()
}
