package simulation

import (
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// This file stands in for the goroutines of epochs.Service and for the backfill of statesync. A follower is a
// process without state machines, which copies finalized payloads.

// In each exchangeInterval, a process compares its epoch and its history with those of one validator.
const exchangeInterval = 100 * time.Millisecond

// keyID identifies a validator key in all epochs. In epoch 0 it equals the validator index.
type keyID = quorum.ValidatorIndex

// epoch holds what all hosts in one epoch share.
type epoch struct {
	network *protocol.Network
	// keys and signers are indexed by validator.
	keys    []keyID
	signers []*quorum.Signer
	decoder *simplex.Decoder
	codec   *dispersal.Codec
	checker *checker
	// changes holds the changes that the operators have signed.
	changes []*protocol.SignedChange
}

func (s *Simulation) addEpoch(network *protocol.Network, keys []keyID) *epoch {
	set := network.ValidatorSet
	e := &epoch{
		network: network, keys: keys, signers: set.NewSchemeSigners(chargingScheme{simulation: s}.Sign),
		decoder: simplex.NewDecoder(network), codec: dispersal.NewCodec(set), checker: newChecker(set, &s.history),
	}
	s.epochs = append(s.epochs, e)
	return e
}

func (s *Simulation) getLatestEpoch() *epoch { return s.epochs[len(s.epochs)-1] }

// findIndex returns the size of the set for the key of a follower.
func (e *epoch) findIndex(key keyID) quorum.ValidatorIndex {
	if index := slices.Index(e.keys, key); index >= 0 {
		return quorum.ValidatorIndex(index)
	}
	return quorum.ValidatorIndex(len(e.keys))
}

func (p *process) isValidator() bool { return int(p.self) < len(p.keys) }

func buildHeader(payload *protocol.SealedPayload) *types.Header {
	return &types.Header{Number: big.NewInt(int64(payload.Height)), Difficulty: new(big.Int), MixDigest: payload.Hash}
}

// buildCheckpoint hashes a header only for the last block of an epoch, whose proof contains it.
func buildCheckpoint(payload *protocol.SealedPayload) protocol.Checkpoint {
	if payload.Change == nil {
		return protocol.Checkpoint{Height: payload.Height, BlockHash: payload.Hash}
	}
	return protocol.Checkpoint{Height: payload.Height, BlockHash: buildHeader(payload).Hash(), ChangeHash: payload.GetChangeHash()}
}

// assembleEnd enters the next epoch once q validators have voted for the last block.
func (p *process) assembleEnd() {
	last, certified := p.getLastDelivered(), p.certifier.QuorumCertified()
	if p.isLeaving || !p.network.IsEndedBy(last) || certified.Height != last.Height {
		return
	}
	end := &protocol.EpochEnd{Payload: last.Encoding, Header: protocol.MustEncodeRLP(buildHeader(last)), Certificate: certified.Certificate}
	err := p.network.Epochs.Append(end, func(next *protocol.Network) error {
		p.addEpoch(next, listKeys(last.Change))
		return nil
	})
	if p.recordViolation(p.host, err); err == nil {
		p.enterEpoch(p.network.Epoch() + 1)
	}
}

// enterEpoch replaces p with a process of a later epoch, after an fsync of the ends that lead to it.
func (p *process) enterEpoch(number quorum.Epoch) {
	if p.isLeaving || number <= p.network.Epoch() {
		return
	}
	p.isLeaving = true
	p.runAfter(p.drawSyncTime(), func(p *process) {
		h := p.host
		h.disk.enterEpoch(number, p.history.chain[:p.epochs[number].network.GetParentPayload().Height])
		p.startProcess(h, p)
		h.process.replayEpoch(p)
	})
}

// openLinks connects a validator with those that entered the epoch before it. Like the engine's first poll, it reports the missing links.
func (p *process) openLinks() {
	if !p.isValidator() {
		return
	}
	p.runAfter(simplex.DutyPollInterval, func(p *process) {
		for index, key := range p.keys {
			if key != p.host.key && !p.areLinked(p.host, p.hosts[key]) {
				p.stepMachine(simplex.Disconnected{Peer: quorum.ValidatorIndex(index)})
			}
		}
	})
	for _, h := range p.hosts {
		if peer := h.process; peer != nil && peer.epoch == p.epoch && peer.isValidator() && peer.self != p.self {
			handoverTime := p.config.GetDelay(p.host.key, h.key)
			p.runAfter(handoverTime, func(p *process) { p.reportConnection(peer.self) })
			peer.runAfter(handoverTime, func(peer *process) { peer.reportConnection(p.self) })
		}
	}
}

// exchangeHistory passes ends and finalized payloads in both directions, whatever the epochs. Byzantine hosts pass none.
func (p *process) exchangeHistory() {
	p.runAfter(exchangeInterval, (*process).exchangeHistory)
	p.transmitToHost(p.host, p.hosts[drawElement(p.random, p.keys...)], 0, func(peer *process) {
		peer.receiveHistory(p.host)
		p.transmitToHost(peer.host, p.host, 0, func(p *process) { p.receiveHistory(peer.host) })
	})
}

func (p *process) receiveHistory(source *host) {
	if source.lie != NoLie {
		return
	}
	p.enterEpoch(source.disk.epoch)
	d, height := p.host.disk, source.disk.getContiguousHeight()
	if !p.isValidator() && source.disk.epoch == d.epoch && height > d.getHeight() {
		d.payloads = append(d.payloads, source.disk.payloads[d.getHeight():height]...)
	}
	if d.fillGap(height) && p.isValidator() {
		p.finishExecution(p.getLastDelivered())
	}
}

// confirmEpochIsOpen asks until q validators claim not to have finalized the last payload. A Byzantine one always does.
func (p *process) confirmEpochIsOpen() {
	const pollInterval = 500 * time.Millisecond
	if p.firstUnstartedEpoch > 0 {
		return
	}
	p.runAfter(pollInterval, (*process).confirmEpochIsOpen)
	recordClaim := func(index quorum.ValidatorIndex) {
		if p.isOpenAt[index] = true; len(p.isOpenAt) >= p.network.ValidatorSet.Quorum() {
			p.firstUnstartedEpoch = p.network.Epoch() + 1
		}
	}
	if p.isValidator() && p.claimsOpenEpoch() {
		recordClaim(p.self)
	}
	p.transmit(p.host, allPeers, 0, func(peer *process) {
		if index := peer.self; peer.claimsOpenEpoch() {
			p.transmitToHost(peer.host, p.host, 0, func(*process) { recordClaim(index) })
		}
	})
}

func (p *process) claimsOpenEpoch() bool {
	return p.host.lie != NoLie || !p.network.IsEndedBy(p.getLastDelivered())
}

func (h *host) String() string {
	if h.disk.epoch == 0 && h.index == h.key {
		return fmt.Sprintf("validator %d", h.index)
	}
	return fmt.Sprintf("validator %d of epoch %d (key %d)", h.index, h.disk.epoch, h.key)
}
