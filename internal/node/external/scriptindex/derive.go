package scriptindex

import (
	"context"
	"errors"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/longwork"
)

// deriveVersion returns the head plus one layer that leads to pin. It leaves the head unchanged, so that readers of old
// pins cannot delay execution. The scheduler behind longwork.Declare bounds the number of concurrent calls.
func (x *Index) deriveVersion(ctx context.Context, pin *headertree.Node) (*version, error) {
	if found, _ := x.derivedVersions.Get(pin.Hash()); found.isUsable() {
		return found, nil
	}
	head := x.head.Load()
	if !head.isUsable() {
		return nil, errkind.Unavailablef("this node is building its script index")
	}
	// The head moves toward the executed pin, and so away from every earlier one.
	isHeadApproaching := pin.HasMoreWork(head.getBlock()) || pin == x.target.Load()
	entries, err := x.listReaderChanges(ctx, head.getBlock(), pin)
	if isHeadApproaching && errors.Is(err, errkind.ErrNotRetained) {
		return nil, errkind.Unavailablef("the script index is at external height %d, and has not reached the pin at height %d", head.getBlock().Height(), pin.Height())
	} else if err != nil {
		return nil, err
	}
	added, err := x.buildMemoryLayer(pin, entries)
	if err != nil {
		return nil, err
	}
	derived := head.addLayer(added)
	x.derivedVersions.Add(pin.Hash(), derived)
	return derived, nil
}

// listReaderChanges returns the entries that lead from source to pin, or errkind.ErrNotRetained if they exceed limits.maxReaderWeight.
func (x *Index) listReaderChanges(ctx context.Context, source, pin *headertree.Node) (entries []entry, _ error) {
	errTooFar := errkind.NotRetainedf("the script index is at external height %d, too far from the pin at height %d", source.Height(), pin.Height())
	steps, isNear := listSteps(source, pin, x.limits.maxReaderWeight/minReaderBlockWeight)
	// weight is a lower bound until every step has been applied.
	weight, stepWeights := 0, make([]int, len(steps))
	for index, next := range steps {
		changeCount, _ := x.changeCounts.Get(next.block.Hash())
		stepWeights[index] = max(changeCount, minReaderBlockWeight)
		weight += stepWeights[index]
	}
	if !isNear || weight > x.limits.maxReaderWeight {
		return nil, errTooFar
	}
	for index, next := range steps {
		if err := longwork.Declare(ctx); err != nil {
			return nil, err
		}
		changes, err := x.listChanges(ctx, next)
		if err != nil {
			return nil, x.classifyMissingBlock(next.block, err)
		}
		if weight += max(len(changes), minReaderBlockWeight) - stepWeights[index]; weight > x.limits.maxReaderWeight {
			return nil, errTooFar
		}
		entries = append(entries, changes...)
	}
	return entries, nil
}

// classifyMissingBlock replaces errkind.ErrUnavailable by errkind.ErrNotRetained if the node will not download block.
func (x *Index) classifyMissingBlock(block *headertree.Node, err error) error {
	if errors.Is(err, errkind.ErrUnavailable) && !x.config.ExpectsBlock(block.Height()) {
		return errkind.NotRetainedf("the answer needs the body of external block %d", block.Height())
	}
	return err
}
