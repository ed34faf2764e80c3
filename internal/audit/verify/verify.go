// Package verify decides which local history is superfinal, from the genesis file and its own scan
// of the external chain. It trusts neither the validators' pin nor the node that supplies headers.
//
// Deep anchors with a quorum certificate are resolved in the order of the external chain. The first
// is accepted. A later one is accepted if its block and the highest accepted block are on one
// chain, and is a conflict otherwise. A verdict rests on hash-linked headers alone, so a lying node
// can delay it but cannot change it.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node/external"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
)

// ErrContradiction means that a node's history lacks a block that an anchor establishes.
var ErrContradiction = errors.New("the node's history contradicts the external chain")

// Anchor is an external output that carries a checkpoint with a valid quorum certificate.
type Anchor struct {
	protocol.Checkpoint
	Outpoint       wire.OutPoint
	ExternalHeight external.Height
}

func (a Anchor) String() string {
	return fmt.Sprintf("the anchor of block %d at external height %d (%s)", a.Height, a.ExternalHeight, a.Outpoint)
}

// State is the part of a Verifier that can be stored. Its lists are in the order of the external chain.
type State struct {
	TipHeight external.Height
	// Accepted holds the anchors that raised the superfinal height.
	Accepted []Anchor
	// Conflicts holds the anchors that lost to an earlier one.
	Conflicts []Anchor
	// Pending holds the anchors that are not resolved yet.
	Pending []Anchor
}

// Verifier is a follower.Scanner that collects and resolves anchors. It is not safe for concurrent use.
type Verifier struct {
	*State
	network *protocol.Network
	codec   anchorscript.Codec
	// ancestorHashes maps a block to the hashes of its nearest ancestors, parent first. It lets a
	// long walk resume after a failure.
	ancestorHashes lru.BasicLRU[protocol.Checkpoint, []common.Hash]
}

// New returns a Verifier that continues from state, and updates it.
func New(network *protocol.Network, state *State) *Verifier {
	return &Verifier{
		State: state, network: network, codec: anchorscript.NewCodec(network),
		ancestorHashes: lru.NewBasicLRU[protocol.Checkpoint, []common.Hash](maxCachedPages),
	}
}

// ConnectBlock implements follower.Scanner. Each output with the network's tag costs one pairing.
func (v *Verifier) ConnectBlock(height external.Height, block *btcutil.Block) {
	v.TipHeight = height
	type candidate struct {
		Anchor
		isCertified bool
	}
	var candidates []*candidate
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for _, transaction := range block.Transactions() {
		for vout, output := range transaction.MsgTx().TxOut {
			if certified, isAnchor := v.codec.DecodeScript(output.PkScript); isAnchor {
				next := &candidate{Anchor: Anchor{certified.Checkpoint, wire.OutPoint{Hash: *transaction.Hash(), Index: uint32(vout)}, height}}
				candidates = append(candidates, next)
				checks.Go(func() error { next.isCertified = anchorscript.IsCertified(v.network, certified); return nil })
			}
		}
	}
	_ = checks.Wait()
	for _, next := range candidates {
		if next.isCertified {
			v.Pending = append(v.Pending, next.Anchor)
		}
	}
}

// DisconnectBlocks implements follower.Scanner.
func (v *Verifier) DisconnectBlocks(forkHeight external.Height) {
	v.TipHeight = forkHeight
	for _, anchors := range []*[]Anchor{&v.Accepted, &v.Conflicts, &v.Pending} {
		*anchors = slices.DeleteFunc(*anchors, func(a Anchor) bool { return a.ExternalHeight > forkHeight })
	}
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
	if len(v.Accepted) == 0 {
		v.Accepted = append(v.Accepted, next)
		return nil
	}
	higher, lower := next, v.Accepted[len(v.Accepted)-1]
	covering, isCovered := v.findCoveringAnchor(next.Height)
	if isCovered {
		higher, lower = covering, next
	}
	hash, err := v.findAncestorHash(ctx, source, higher.Checkpoint, lower.Height)
	switch {
	case err != nil:
		return fmt.Errorf("%w; see %s", err, higher)
	case hash != lower.BlockHash:
		v.Conflicts = append(v.Conflicts, next)
	case !isCovered:
		v.Accepted = append(v.Accepted, next)
	}
	return nil
}

// PruneAnchors keeps only the last accepted anchor in each past interval of intervalBlocks external
// blocks, except in the last two intervals. Every block stays superfinal, but takes more headers to check.
func (v *Verifier) PruneAnchors(intervalBlocks external.Height) {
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
	if err != nil {
		return fmt.Errorf("%w; see %s", err, superfinal)
	}
	return nil
}
