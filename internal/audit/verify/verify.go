// Package verify decides which local history is superfinal, from the genesis file and its own scan
// of the external chain. It trusts neither the validators' pin nor the node that supplies headers.
//
// Deep anchors with a quorum certificate are resolved in the order of the external chain. The first
// is accepted. A later one is accepted if its block and the highest accepted block are on one
// chain, and is a conflict otherwise. A verdict rests on hash-linked headers alone, so a lying node
// can delay it but cannot change it.
//
// An accepted end anchor replaces the validator set. From then on, an anchor of the retired keys
// above that block is a conflict, and needs no headers.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// ErrContradiction means that a node's history lacks a block that an anchor establishes.
var ErrContradiction = errors.New("the node's history contradicts the external chain")

// Anchor is an external output that carries a checkpoint with a quorum certificate.
type Anchor struct {
	protocol.Checkpoint
	Epoch          quorum.Epoch
	Outpoint       wire.OutPoint
	ExternalHeight bitcoin.Height
	// Unverified is the certificate of a pending anchor whose epoch is not known yet. Otherwise it is nil.
	Unverified *quorum.Certificate
}

// AnchoredEnd is an end anchor with the RLP of its protocol.EpochEnd.
type AnchoredEnd struct {
	Anchor
	Proof []byte
}

func (a Anchor) isEnd() bool { return a.ChangeHash != common.Hash{} }

func (a Anchor) String() string {
	return fmt.Sprintf("the anchor of block %d at external height %d (%s)", a.Height, a.ExternalHeight, a.Outpoint)
}

// State is the part of a Verifier that can be stored. Its lists are in the order of the external chain.
type State struct {
	TipHeight bitcoin.Height
	// Accepted holds the anchors that raised the superfinal height.
	Accepted []Anchor
	// Conflicts holds the anchors that lost to an earlier one.
	Conflicts []Anchor
	// Pending holds the anchors that are not resolved yet.
	Pending []Anchor
	// EpochEnds is indexed by epoch.
	EpochEnds []AnchoredEnd
}

// Verifier is a chainreader.Scanner that collects and resolves anchors. It is not safe for concurrent use.
type Verifier struct {
	*State
	// TrustedBlock, unless zero, is a block that the operator knows to be in the true history. No anchor
	// below it is accepted, so no header below it is needed.
	TrustedBlock protocol.Checkpoint
	// HashLogs link anchors without headers.
	HashLogs []HashLog

	network *protocol.Network
	// epochs has epoch 0, and the epoch that each of EpochEnds starts.
	epochs []*protocol.Network
	codec  anchorscript.Codec
	// ancestorHashes maps a block to the hashes of its nearest ancestors, parent first. It lets a
	// long walk resume after a failure.
	ancestorHashes lru.BasicLRU[protocol.Checkpoint, []common.Hash]
}

// New returns a Verifier at the genesis of network.
func New(network *protocol.Network) *Verifier {
	v, _ := Resume(network, &State{}) // Only a stored epoch end can fail.
	return v
}

// Resume returns a Verifier that continues from state, and updates it.
func Resume(network *protocol.Network, state *State) (*Verifier, error) {
	v := &Verifier{
		State: state, network: network, epochs: []*protocol.Network{network}, codec: anchorscript.NewCodec(network),
		ancestorHashes: lru.NewBasicLRU[protocol.Checkpoint, []common.Hash](maxCachedPages),
	}
	for _, end := range state.EpochEnds {
		if err := v.appendEpoch(end); err != nil {
			return nil, err
		}
	}
	return v, nil
}

// ConnectBlock implements chainreader.Scanner. Each output with the network's tag costs one pairing.
func (v *Verifier) ConnectBlock(height bitcoin.Height, block *btcutil.Block) {
	v.TipHeight = height
	firstIndex := len(v.Pending)
	for _, transaction := range block.Transactions() {
		for vout, output := range transaction.MsgTx().TxOut {
			if decoded, isAnchor := v.codec.DecodeScript(output.PkScript); isAnchor {
				outpoint := wire.OutPoint{Hash: *transaction.Hash(), Index: uint32(vout)}
				v.Pending = append(v.Pending, Anchor{decoded.Checkpoint, decoded.Epoch, outpoint, height, new(decoded.Certificate)})
			}
		}
	}
	// A miner may put an end anchor after an anchor of the next epoch.
	slices.SortStableFunc(v.Pending[firstIndex:], func(a, b Anchor) int { return cmp.Compare(a.Epoch, b.Epoch) })
	v.checkCertificates(firstIndex)
}

// DisconnectBlocks implements chainreader.Scanner.
func (v *Verifier) DisconnectBlocks(forkHeight bitcoin.Height) {
	v.TipHeight = forkHeight
	for _, anchors := range []*[]Anchor{&v.Accepted, &v.Conflicts, &v.Pending} {
		*anchors = slices.DeleteFunc(*anchors, func(a Anchor) bool { return a.ExternalHeight > forkHeight })
	}
	v.EpochEnds = slices.DeleteFunc(v.EpochEnds, func(end AnchoredEnd) bool { return end.ExternalHeight > forkHeight })
	v.epochs = v.epochs[:len(v.EpochEnds)+1]
}

func (v *Verifier) isDeep(a Anchor) bool {
	return uint32(v.TipHeight-a.ExternalHeight)+1 >= v.network.External.SuperfinalDepth()
}

// ResolveAnchors accepts or rejects every pending anchor that is deep, with headers from the first
// of sources that has them. It stops at an anchor for which none has: that anchor may be the winner.
// The error is that of the first source.
func (v *Verifier) ResolveAnchors(ctx context.Context, sources ...HeaderSource) error {
	for ; len(v.Pending) > 0 && v.isDeep(v.Pending[0]); v.Pending = v.Pending[1:] {
		err := v.resolveAnchor(ctx, sources[0], v.Pending[0])
		resolves := func(source HeaderSource) bool { return v.resolveAnchor(ctx, source, v.Pending[0]) == nil }
		if err != nil && !slices.ContainsFunc(sources[1:], resolves) {
			return err
		}
	}
	return nil
}

func (v *Verifier) resolveAnchor(ctx context.Context, source HeaderSource, next Anchor) error {
	hasEnded := next.Epoch < v.getEpoch().Epoch()
	covering, isCovered := v.findCoveringAnchor(next.Height)
	switch {
	case next.Unverified != nil:
		return nil // Its epoch has not begun at this point of the external chain.
	case hasEnded && anchorscript.ContradictsEnd(next.Checkpoint, v.epochs[next.Epoch+1]), !hasEnded && isCovered && next.isEnd():
		v.Conflicts = append(v.Conflicts, next)
		return nil
	case isCovered:
		isLinked, err := v.areLinked(ctx, source, next.Checkpoint, covering)
		if client.IsPruned(err) {
			return nil // It cannot win, and anyone can publish an old anchor again.
		}
		if err == nil && !isLinked {
			v.Conflicts = append(v.Conflicts, next)
		}
		return err
	case hasEnded:
		return nil // Its end anchor is below TrustedBlock.
	default:
		return v.resolveHigherAnchor(ctx, source, next)
	}
}

// resolveHigherAnchor resolves an anchor of the current epoch that is above every accepted one.
func (v *Verifier) resolveHigherAnchor(ctx context.Context, source HeaderSource, next Anchor) error {
	base, precedesTrusted := v.TrustedBlock, next.Height < v.TrustedBlock.Height
	if count := len(v.Accepted); count > 0 && v.Accepted[count-1].Height >= base.Height {
		base = v.Accepted[count-1].Checkpoint
	}
	if base != (protocol.Checkpoint{}) && !precedesTrusted {
		if isLinked, err := v.areLinked(ctx, source, base, next); err != nil {
			return err
		} else if !isLinked {
			v.Conflicts = append(v.Conflicts, next)
			return nil
		}
	}
	if next.isEnd() {
		if err := v.endEpoch(ctx, source, next); err != nil {
			return err
		}
	}
	if !precedesTrusted {
		v.Accepted = append(v.Accepted, next)
	}
	return nil
}

// areLinked reports whether lower is the block of higher or one of its ancestors.
func (v *Verifier) areLinked(ctx context.Context, source HeaderSource, lower protocol.Checkpoint, higher Anchor) (bool, error) {
	if slices.ContainsFunc(v.HashLogs, func(log HashLog) bool { return log.linksBlocks(lower, higher.Checkpoint) }) {
		return true, nil
	}
	hash, err := v.findAncestorHash(ctx, source, higher.Checkpoint, lower.Height)
	if err != nil {
		return false, fmt.Errorf("%w; see %s", err, higher)
	}
	return hash == lower.BlockHash, nil
}

// PruneAnchors keeps only the last accepted anchor in each past interval of intervalBlocks external
// blocks, except in the last two intervals. Every block stays superfinal, but takes more headers to check.
func (v *Verifier) PruneAnchors(intervalBlocks bitcoin.Height) {
	kept := v.Accepted[:0]
	for index, a := range v.Accepted {
		interval := a.ExternalHeight / intervalBlocks
		if index == len(v.Accepted)-1 || v.Accepted[index+1].ExternalHeight/intervalBlocks > interval || interval+1 >= v.TipHeight/intervalBlocks {
			kept = append(kept, a)
		}
	}
	v.Accepted = kept
}

// findCoveringAnchor returns the earliest accepted anchor at or above height.
func (v *Verifier) findCoveringAnchor(height protocol.Height) (Anchor, bool) {
	index, _ := slices.BinarySearchFunc(v.Accepted, height, func(a Anchor, height protocol.Height) int { return cmp.Compare(a.Height, height) })
	if index == len(v.Accepted) {
		return Anchor{}, false
	}
	return v.Accepted[index], true
}

// FindFirstAnchor returns the earliest accepted or pending certified anchor at or above height.
func (v *Verifier) FindFirstAnchor(height protocol.Height) (Anchor, bool) {
	if covering, isCovered := v.findCoveringAnchor(height); isCovered {
		return covering, true
	}
	if index := slices.IndexFunc(v.Pending, func(a Anchor) bool { return a.Height >= height && a.Unverified == nil }); index >= 0 {
		return v.Pending[index], true
	}
	return Anchor{}, false
}

// GetSuperfinalAnchor returns the highest accepted anchor that is deep, or false if there is none.
func (v *Verifier) GetSuperfinalAnchor() (Anchor, bool) {
	for _, accepted := range slices.Backward(v.Accepted) {
		if v.isDeep(accepted) {
			return accepted, true
		}
	}
	return Anchor{}, false
}

// CheckSuperfinal returns the earliest accepted anchor that makes block superfinal. The error wraps
// errkind.ErrUnavailable if no deep anchor has reached its height.
func (v *Verifier) CheckSuperfinal(ctx context.Context, source HeaderSource, block protocol.Checkpoint) (Anchor, error) {
	covering, isCovered := v.findCoveringAnchor(block.Height)
	if !isCovered || !v.isDeep(covering) {
		superfinal, _ := v.GetSuperfinalAnchor()
		return Anchor{}, errkind.Unavailablef("block %d is above the superfinal height %d", block.Height, superfinal.Height)
	}
	hash, err := v.findAncestorHash(ctx, source, covering.Checkpoint, block.Height)
	if err == nil {
		err = compareHashes(block.Height, block.BlockHash, hash)
	}
	if err != nil {
		return Anchor{}, fmt.Errorf("%w; see %s", err, covering)
	}
	return covering, nil
}

// CheckHead checks that head and the superfinal block are on one chain.
func (v *Verifier) CheckHead(ctx context.Context, source HeaderSource, head protocol.Checkpoint) error {
	superfinal, exists := v.GetSuperfinalAnchor()
	if !exists {
		return errkind.Unavailablef("no anchor of this network has %d confirmations at external height %d", v.network.External.SuperfinalDepth(), v.TipHeight)
	}
	if head.Height < superfinal.Height {
		_, err := v.CheckSuperfinal(ctx, source, head)
		return err
	}
	hash, err := v.findAncestorHash(ctx, source, head, superfinal.Height)
	if err == nil {
		err = compareHashes(superfinal.Height, hash, superfinal.BlockHash)
	}
	if err == nil && superfinal.isEnd() {
		err = v.checkSuccession(ctx, source, head, superfinal)
	}
	if err != nil {
		return fmt.Errorf("%w; see %s", err, superfinal)
	}
	return nil
}
