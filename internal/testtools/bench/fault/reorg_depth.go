package fault

import (
	"context"
	"slices"
	"time"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/powsim/ledger"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxAnchorSearchBlocks bounds the search for the newest anchor.
const maxAnchorSearchBlocks = 256

// findRemovedHeight returns the lowest height that the reorg must remove, whatever its depth is, or 0. A late pin
// or a series of blocks without an anchor would otherwise leave it without the evidence that the fault requires.
func (a *reorg) findRemovedHeight(ctx context.Context, run *faultRun) (bitcoin.Height, error) {
	network, err := protocol.LoadNetwork(run.Dataset.Directory().GenesisPath())
	if err != nil {
		return 0, err
	}
	var heights []int
	if err := run.queryNetwork(ctx, func(ctx context.Context, node *client.Client, status pinapi.NodeStatus) (err error) {
		heights, err = listRecordedHeights(ctx, node, status.Pin, run.Min, network.External.ConfirmationDepth)
		if err != nil || a.FromPinAt == nil {
			return err
		}
		pin, err := findPinBefore(ctx, node, status, run.clock.Start.Add(a.FromPinAt.Duration))
		heights = append(heights, int(pin.Height)-a.Depth+1)
		return err
	}); err != nil {
		return 0, err
	}
	if run.Min[orphanedAnchorCount] > 0 {
		height, isFound, err := run.findNewestAnchor(ctx)
		if err != nil {
			return 0, err
		}
		if isFound {
			heights = append(heights, height)
		}
	}
	if len(heights) == 0 {
		return 0, nil
	}
	return bitcoin.Height(max(slices.Min(heights), 1)), nil
}

// listRecordedHeights returns the heights whose removal makes the local chain record each event that required has.
func listRecordedHeights(ctx context.Context, node *client.Client, pin pinapi.Pin, required Evidence, confirmationDepth uint32) (heights []int, err error) {
	if required[reorgEventCount] > 0 {
		heights = append(heights, int(pin.Height))
	}
	if required[deepEventCount] > 0 {
		heights = append(heights, int(pin.Height)-int(confirmationDepth)+1)
	}
	if required[orphanedDeepAnchorCount] == 0 {
		return heights, nil
	}
	anchors, err := listAllPages(ctx, node.GetAnchors)
	for _, anchor := range slices.Backward(anchors) {
		if !anchor.Orphaned {
			return append(heights, int(anchor.ExternalHeight)), err
		}
	}
	return heights, err
}

// findPinBefore returns the pin of the last local block before limit.
func findPinBefore(ctx context.Context, node *client.Client, status pinapi.NodeStatus, limit time.Time) (pin pinapi.Pin, err error) {
	for end := status.CertifiedHeight + 1; end > 0; {
		count := min(end, listPageLength)
		end -= count
		blocks, err := node.GetBlockSummaries(ctx, end, count)
		if err != nil {
			return pin, err
		}
		for _, block := range slices.Backward(blocks) {
			if pin = block.Pin; int64(block.TimestampMs) < limit.UnixMilli() {
				return pin, nil
			}
		}
	}
	return pin, nil
}

// findNewestAnchor returns the height of the highest external block with an anchor.
func (r *faultRun) findNewestAnchor(ctx context.Context) (height int, isFound bool, err error) {
	simulator, err := r.Simulator.GetStatus(ctx)
	if err != nil {
		return 0, false, err
	}
	hash := simulator.Tip.Hash
	for height = int(simulator.Tip.Height); height > max(0, int(simulator.Tip.Height)-maxAnchorSearchBlocks); height-- {
		block, submitted, err := r.readBlock(ctx, hash)
		if err != nil {
			return 0, false, err
		}
		if slices.ContainsFunc(submitted, ledger.Anchors.Contains) {
			return height, true, nil
		}
		hash = block.Header.PrevBlock
	}
	return 0, false, nil
}
