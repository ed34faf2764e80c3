package liar

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/pin"
	"github.com/pinchain/pinchain/internal/powsim/mining"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// maxRememberedAttestations bounds the set that keeps liars from echoing each other without end.
const maxRememberedAttestations = 4096

// installUnknownPin pins a privately mined branch that has no bodies.
func installUnknownPin(l *liar, told *counter) {
	l.proposer.addExclusiveEdit(func(p *proposal) {
		parentPin := l.observer.Headers().Get(p.parent.Pin.Hash)
		if parentPin == nil {
			return
		}
		if branch := l.mineHeaders(parentPin, 1+l.network.External.PinLag); branch != nil {
			l.forgePin(p, parentPin, branch[0], branch[1:])
			told.countLie()
		}
	})
}

// installUnderlaggedPin pins the external tip, with privately mined lag headers or with none.
func installUnderlaggedPin(l *liar, told *counter) {
	l.proposer.addExclusiveEdit(func(p *proposal) {
		parentPin, tip := l.observer.Headers().Get(p.parent.Pin.Hash), l.observer.Tip().Load()
		if parentPin == nil || !tip.Ref().IsSuccessorOf(p.parent.Pin.BlockRef) {
			return
		}
		var lagHeaders []*headertree.Node
		if told.selectVariant(2) == 0 {
			lagHeaders = l.mineHeaders(tip, l.network.External.PinLag)
		}
		l.forgePin(p, parentPin, tip, lagHeaders)
		told.countLie()
	})
}

// installBackwardPin returns to an earlier pin with its genuine proof, or to the parent header of
// the pin with no proof.
func installBackwardPin(l *liar, told *counter) {
	var lastMove, previousMove atomic.Pointer[protocol.SealedPayload]
	l.proposer.addDeliveryObserver(func(payload *protocol.SealedPayload) {
		if payload.PinProof != nil {
			previousMove.Store(lastMove.Swap(payload))
		}
	})
	l.proposer.addExclusiveEdit(func(p *proposal) {
		if earlier := previousMove.Load(); earlier != nil && told.selectVariant(2) == 0 {
			p.Pin, p.PinProof = earlier.Pin, earlier.PinProof
			told.countLie()
		} else if parentPin := l.observer.Headers().Get(p.parent.Pin.Hash); parentPin != nil && parentPin.Height() > 0 {
			p.Pin, p.PinProof = protocol.Pin{BlockRef: parentPin.Parent().Ref(), ReorgCount: p.parent.Pin.ReorgCount}, nil
			told.countLie()
		}
	})
}

// installFrozenPin never moves the pin, and withholds the attestations with which others move it.
func installFrozenPin(l *liar, told *counter) {
	l.proposer.addValidEdit(func(p *proposal) {
		if p.PinProof != nil {
			p.Pin, p.PinProof = p.parent.Pin, nil
			told.countLie()
		}
	})
	l.withholdMessages(p2p.ChannelPinAttestation, told)
}

// installFalseAttestations signs whatever any validator attests, so both sides of a split. With
// each new tip it also attests that tip, which has no lag, and a header that does not exist.
func installFalseAttestations(l *liar, told *counter) {
	signed := lru.NewCache[protocol.PinAttestation, struct{}](maxRememberedAttestations)
	broadcastAttestation := func(attestation protocol.PinAttestation) {
		header, tip := l.observer.Headers().Get(attestation.HeaderHash), l.observer.Tip().Load()
		isTrue := header != nil && tip.Contains(header) && uint32(tip.Height()-header.Height()) >= l.network.External.PinLag
		if isTrue || signed.Contains(attestation) {
			return
		}
		signed.Add(attestation, struct{}{})
		message := protocol.MustEncodeRLP([]pin.Vote{{Attestation: attestation, Signature: l.signer.Sign(attestation.Statement())}})
		for _, peer := range l.listPeers() {
			told.countIfSent(l.sendUnfiltered(p2p.ChannelPinAttestation, peer, message))
		}
	}
	l.addReceiveFilter(p2p.ChannelPinAttestation, func(_ quorum.ValidatorIndex, message []byte, handle func()) {
		var votes []pin.Vote
		if rlp.DecodeBytes(message, &votes) == nil {
			for _, vote := range votes {
				broadcastAttestation(vote.Attestation)
			}
		}
		handle()
	})
	l.services = append(l.services, func(ctx context.Context, parts node.Parts) error {
		return followValue(ctx, l.observer.Tip(), func(tip *headertree.Node) {
			head := parts.Chain.Head().Load().Payload
			attestation := protocol.PinAttestation{HeaderHash: tip.Hash(), ReorgCount: head.Pin.ReorgCount, Slot: head.Timestamp.Slot()}
			broadcastAttestation(attestation)
			attestation.HeaderHash[0]++ // All liars choose the same hash.
			broadcastAttestation(attestation)
		})
	})
}

// forgePin moves the pin of p to pinned. Only this validator has signed the certificate.
func (l *liar) forgePin(p *proposal, parentPin, pinned *headertree.Node, lagHeaders []*headertree.Node) {
	attestation := protocol.PinAttestation{HeaderHash: pinned.Hash(), ReorgCount: p.parent.Pin.ReorgCount, Slot: p.parent.Timestamp.Slot()}
	fork := headertree.FindFork(parentPin, pinned)
	p.Pin = pin.MovePin(p.parent.Pin, fork, pinned)
	p.PinProof = &protocol.PinProof{Slot: attestation.Slot, Certificate: l.forgeCertificate(attestation.Statement(), l.network.ValidatorSet.Quorum())}
	for _, header := range append(headertree.ListPath(fork, pinned), lagHeaders...) {
		p.PinProof.AppendHeader(header.Header())
	}
}

// mineHeaders returns count valid descendants of parent, or nil if the difficulty changes among them.
func (l *liar) mineHeaders(parent *headertree.Node, count uint32) []*headertree.Node {
	var headers []wire.BlockHeader
	header := parent.Header()
	for range count {
		header.PrevBlock = header.BlockHash()
		header.MerkleRoot, header.Timestamp = drawHash(), header.Timestamp.Add(time.Second)
		mining.SolveHeader(&header)
		headers = append(headers, header)
	}
	nodes, err := l.observer.Headers().VerifyHeaders(parent, headers)
	if err != nil {
		return nil
	}
	return nodes
}
