package liar

import (
	"context"
	"math"
	"sync/atomic"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/btcsuite/btcd/txscript/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/checkpoint"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// installFalseCheckpointVotes replaces each vote. The variant depends only on the height and the
// recipient, so that the false votes of all liars add up.
func installFalseCheckpointVotes(l *liar, told *counter) {
	l.addSendFilter(p2p.ChannelCheckpointVote, func(send p2p.SendFunc, to quorum.ValidatorIndex, message []byte) bool {
		var decoded checkpoint.Message
		if err := rlp.DecodeBytes(message, &decoded); err != nil || decoded.Vote == nil {
			return send(to, message) // It is a certificate, or another lie has corrupted it.
		}
		vote := decoded.Vote
		variant := (uint64(vote.Checkpoint.Height) + uint64(to)) % 3
		if variant == 0 {
			vote.Signature = l.forgeSignature()
		} else {
			vote.Checkpoint.BlockHash[0]++
			if variant == 1 {
				vote.Checkpoint.Height = math.MaxUint64
			}
			vote.Signature = l.signStatement(vote.Checkpoint.Statement())
		}
		return told.countIfSent(send(to, protocol.MustEncodeRLP(&decoded)))
	})
}

// installOmittedAnchors claims no anchor.
func installOmittedAnchors(l *liar, told *counter) {
	l.proposer.addValidEdit(func(p *proposal) {
		if p.AnchorClaim != nil {
			p.AnchorClaim = nil
			told.countLie()
		}
	})
}

// installFalseAnchors makes the real publisher announce and publish anchors of false block hashes.
// Each proposal claims such an anchor once it is deep, or a genuine checkpoint that was never mined.
func installFalseAnchors(l *liar, told *counter) {
	if l.hooks.AnchorCheckpoints == nil {
		l.hooks.AnchorCheckpoints = new(watch.Value[protocol.CertifiedCheckpoint])
	}
	l.addSendFilter(p2p.ChannelAnchor, func(send p2p.SendFunc, to quorum.ValidatorIndex, message []byte) bool {
		return told.countIfSent(send(to, message))
	})
	var unminedClaim, uncertifiedClaim atomic.Pointer[protocol.AnchorClaim]
	l.proposer.addValidEdit(func(p *proposal) {
		claim := uncertifiedClaim.Swap(nil)
		if claim == nil {
			claim = unminedClaim.Load()
		}
		if p.AnchorClaim = claim; claim != nil {
			told.countLie()
		}
	})
	falsifyCheckpoints := func(ctx context.Context, parts node.Parts) error {
		return followValue(ctx, parts.Checkpoints.QuorumCertified(), func(certified protocol.CertifiedCheckpoint) {
			if certified.Height == 0 {
				return
			}
			unminedClaim.Store(&protocol.AnchorClaim{Outpoint: wire.OutPoint{Hash: drawHash()}, Script: anchorscript.NewCodec(l.network).EncodeScript(certified)})
			certified.BlockHash[0]++
			if certified.Height%2 == 0 {
				certified.Certificate = l.forgeCertificate(certified.Statement(), 1)
			}
			l.hooks.AnchorCheckpoints.Store(certified)
		})
	}
	findClaims := func(ctx context.Context, parts node.Parts) error {
		var scanned bitcoin.BlockRef
		return followValue(ctx, parts.Chain.Head(), func(head *execution.Block) {
			if head.Payload.Pin.Hash != scanned.Hash {
				scanned = head.Payload.Pin.BlockRef
				uncertifiedClaim.CompareAndSwap(nil, findUncertifiedAnchor(parts, scanned))
			}
		})
	}
	l.services = append(l.services, falsifyCheckpoints, findClaims)
}

// findUncertifiedAnchor searches the external block that has exactly the confirmation depth at pin.
func findUncertifiedAnchor(parts node.Parts, pin bitcoin.BlockRef) *protocol.AnchorClaim {
	header, depth := parts.Observer.Headers().Get(pin.Hash), bitcoin.Height(parts.Network.External.ConfirmationDepth)
	if header == nil || pin.Height < depth {
		return nil
	}
	block, err := parts.Observer.FilterBlock(header.Ancestor(pin.Height-depth+1).Hash(), txscript.IsUnspendable)
	if err != nil {
		return nil
	}
	codec := anchorscript.NewCodec(parts.Network)
	for _, transaction := range block.Transactions {
		for vout, output := range transaction.TxOut {
			if certified, isAnchor := codec.DecodeScript(output.PkScript); isAnchor && !certified.IsCertifiedBy(parts.Network.Epochs.GetByHeight(certified.Height)) {
				return &protocol.AnchorClaim{Outpoint: wire.OutPoint{Hash: transaction.TxHash(), Index: uint32(vout)}, Script: output.PkScript}
			}
		}
	}
	return nil
}
