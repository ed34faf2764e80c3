package simulation

import (
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/protocol"
)

// At an epoch boundary, every Byzantine validator does all of the following in addition to its Lie.

// replayEpoch presents certificates, attestations and changes of the epoch of previous to the validators of this one.
func (p *process) replayEpoch(previous *process) {
	if p.host.lie == NoLie || !p.isValidator() {
		return
	}
	p.retiredAttester = previous.attester
	p.runAfter(p.drawDuration(time.Second), func(p *process) {
		if certificate := previous.checker.lastCertificate; certificate != nil {
			p.sendMessage(p.host, &simplex.Update{Certificates: []*simplex.Certificate{certificate}}, allPeers)
		}
		for _, change := range previous.changes {
			p.transmit(p.host, allPeers, 0, func(peer *process) { peer.receiveChange(change) })
		}
	})
}

// selectChange returns the change for a proposal. A Byzantine leader omits it, or takes a competing one, one of an
// earlier epoch, or one that lacks a signature.
func (p *process) selectChange() *protocol.SignedChange {
	if p.host.isDutyLiar() {
		return nil
	}
	if p.host.lie == NoLie || p.config.MaxValidatorCount == 0 {
		return p.pendingChange
	}
	switch p.host.key % 4 {
	case 0:
		return nil
	case 1:
		if len(p.changes) > 0 && p.checker.quorumSize > 1 {
			return p.signChange([]keyID{p.host.key}, p.network.Limits, p.checker.quorumSize-1)
		}
	default:
		if changes := drawElement(p.random, p.epochs[:p.network.Epoch()+1]...).changes; len(changes) > 0 {
			return drawElement(p.random, changes...)
		}
	}
	return nil
}

// buildSecondChange returns, for a Byzantine leader, a child of the epoch's last payload that has another change. Otherwise it returns nil.
func (p *process) buildSecondChange(parentEncoding []byte) []byte {
	parent := p.payloads.findPayload(parentEncoding)
	if p.host.lie == NoLie || len(p.changes) == 0 || parent == nil || parent.Change == nil {
		return nil
	}
	child := parent.NewLastChild(parent.Timestamp+1, drawElement(p.random, p.changes...)).Seal()
	p.payloads.addPayload(child)
	return child.Encoding
}
