package simulation

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/checkpoint"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/node/pin"
	"github.com/pinchain/pinchain/internal/node/transactionpath"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// payloadRegistry decodes each payload once for all validators.
type payloadRegistry struct {
	byEncoding map[string]*protocol.SealedPayload
	byHash     map[common.Hash]*protocol.SealedPayload
	// isChangeSize has the sizes of the payloads with a change. A shard shows no more of its payload than that.
	isChangeSize map[int]bool
}

func newPayloadRegistry(network *protocol.Network) payloadRegistry {
	genesis := network.GenesisPayload()
	return payloadRegistry{
		byEncoding:   map[string]*protocol.SealedPayload{"": genesis},
		byHash:       map[common.Hash]*protocol.SealedPayload{genesis.Hash: genesis},
		isChangeSize: make(map[int]bool),
	}
}

func (r payloadRegistry) addPayload(payload *protocol.SealedPayload) {
	if r.byHash[payload.Hash] == nil {
		r.byEncoding[string(payload.Encoding)], r.byHash[payload.Hash] = payload, payload
	}
	if payload.Change != nil {
		r.isChangeSize[len(payload.Encoding)] = true
	}
}

// findPayload returns nil for an encoding that buildPayload did not produce.
func (r payloadRegistry) findPayload(encoding []byte) *protocol.SealedPayload {
	return r.byEncoding[string(encoding)]
}

// application holds the transaction path and the pin and checkpoint machines of a process. Execution
// takes time and follows nonces and work. The hash of a block is that of its payload.
type application struct {
	path          transactionpath.Path
	ordering      transactionpath.Ordering
	isBuilding    bool
	recoveries    recoveries
	inboxes       map[inboxID]*inbox
	chain         *mempooltest.Chain
	executor      executor
	attester      *pin.Attester
	certifier     *checkpoint.Certifier
	pendingChange *protocol.SignedChange
	// retiredAttester is the attester that a Byzantine validator keeps from its previous epoch.
	retiredAttester *pin.Attester
	// executionTimes holds the wall time of each payload that has run and is not yet the head.
	executionTimes map[common.Hash]time.Duration
	// f+1 validators have executed networkHeight. receiptHeight is the highest such block that this process has executed too.
	networkHeight, receiptHeight protocol.Height
	pending                      []*transaction

	// tickedHeight is the head at the last tick of the path.
	tickedHeight        protocol.Height
	pathTickAt          time.Duration
	isPathTickScheduled bool
}

// startApplication keeps the chain, the path and the submissions of previous, if that is a validator of an earlier epoch.
func (p *process) startApplication(previous *process) {
	getBlockHash := func(height protocol.Height) (common.Hash, error) {
		return buildCheckpoint(p.host.disk.payloads[height-1]).BlockHash, nil
	}
	p.application = application{
		attester: pin.NewAttester(p.network, p.signers[p.self], p.external.tree), certifier: p.newCertifier(getBlockHash),
		executionTimes: make(map[common.Hash]time.Duration), inboxes: make(map[inboxID]*inbox), networkHeight: p.network.GetFirstHeight() - 1,
	}
	if previous != nil && previous.isValidator() {
		p.chain, p.path, p.pending, p.receiptHeight = previous.chain, previous.path, previous.pending, previous.receiptHeight
		p.path.EnterEpoch(p.network, p.self)
	} else {
		p.chain = p.ledger.NewChain()
		p.executeUpTo(p.host.disk.getHeight())
		p.path = p.newPath()
	}
	p.startRecoveryQueue()
	if last := p.getLastDelivered(); p.network.IsEndedBy(last) {
		p.runAfter(0, func(p *process) { p.finishExecution(last) })
	}
	p.ordering = p.path.NewOrdering(transactionpath.Epoch{
		Network: p.network, Self: p.self, Log: services{p}, Executor: services{p},
		Pins: pinSource{services{p}}, Anchors: emptyAnchors{}, Changes: changeSource{p}, GetNetworkTime: p.getPayloadClock,
		Acknowledgements: checkpoint.Acknowledgements{GetLatest: p.certifier.NetworkCertified, GetFinalized: p.getLastDelivered, Send: p.reportAcknowledgement},
		GetCertified:     p.certifier.Certified,
	})
	p.ordering.Application.Mempool = lyingMempool{p.ordering.Application.Mempool, p}
	p.ordering.Application.GetAcknowledgement = p.withholdAcknowledgements(p.ordering.Application.GetAcknowledgement)
	if isSaturated := p.ordering.Application.IsSaturated; isSaturated != nil {
		p.ordering.Application.IsSaturated = func() bool { return p.host.payloadLies&FalseSaturation != 0 || isSaturated() }
	}
	p.scheduleTick(0)
}

func (p *process) buildPayload(parentEncoding []byte) []byte {
	if encoding := p.buildSecondChange(parentEncoding); encoding != nil {
		return encoding
	}
	p.observeProposer()
	p.isBuilding = true
	encoding, err := p.ordering.Application.BuildPayload(context.Background(), parentEncoding)
	p.isBuilding = false
	p.chargeCPU(time.Duration(len(encoding)*p.config.PayloadScale) * payloadByteTime)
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
	p.chargeCPU(time.Duration(len(encoding)*p.config.PayloadScale) * payloadByteTime)
	return p.ordering.Application.VerifyPayload(context.Background(), parentEncoding, encoding)
}

func (p *process) deliverPayload(encoding []byte) error {
	parent, payload, chainLength := p.getLastDelivered(), p.payloads.findPayload(encoding), len(p.history.chain)
	if err := p.checker.checkDelivery(p.now, parent, payload); err != nil {
		return err
	}
	if err := p.ordering.Application.DeliverPayload(context.Background(), encoding); err != nil || payload == parent {
		return err
	}
	if payload.Change != nil && len(p.history.chain) > chainLength {
		p.scheduleBoundaryFault()
	}
	p.attestPins()
	p.executeFinalized(payload)
	return nil
}

func (p *process) getLastDelivered() *protocol.SealedPayload {
	if payloads := p.host.disk.payloads; len(payloads) > 0 {
		return payloads[len(payloads)-1]
	}
	return p.payloads.findPayload(nil)
}

func (p *process) voteForCheckpoint(executed *protocol.SealedPayload) {
	p.recordViolation(p.host, p.certifier.SetExecutedHeight(executed.Height))
	vote := checkpoint.Vote{Checkpoint: buildCheckpoint(executed)}
	if p.host.lie == Equivocate {
		vote.Checkpoint.BlockHash[0]++
	}
	vote.Signature = p.signers[p.self].Sign(vote.Checkpoint.Statement())
	p.recordViolation(p.host, p.certifier.CastVote(p.now, vote))
	p.publishCertificates()
	p.assembleEnd()
}
