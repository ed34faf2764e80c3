package history

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// A skip covers from maxSkippedBlocks/2 to maxSkippedBlocks, so that execution waits for few
// payloads, and consensus resumes soon after the heights that it cannot fetch.
const maxSkippedBlocks = 2048

// SkipToCertifiedPayload leaves a gap in the payload log, which backfill fills along the hash chain.
func (k *Keeper) SkipToCertifiedPayload(ctx context.Context, finalizedHeight, networkHeight protocol.Height) (protocol.Height, error) {
	distance := min(networkHeight-finalizedHeight, maxSkippedBlocks)
	certified, err := k.config.Checkpoints.ObtainCertificate(ctx, gaps.Range{First: finalizedHeight + (distance+1)/2, Last: finalizedHeight + distance})
	if err != nil {
		return 0, err
	}
	header, err := k.fetchHeader(ctx, certified.Checkpoint)
	if err != nil {
		return 0, err
	}
	payload, err := k.FetchSkipTarget(ctx, certified.Height, header.MixDigest)
	if err != nil {
		return 0, err
	}
	k.config.Logger.Info("no validator served the next finalization; fetching payloads from a checkpoint certificate",
		"finalized_height", finalizedHeight, "certified_height", payload.Height)
	return payload.Height, k.config.Payloads.SkipTo(payload)
}

// FetchSkipTarget returns the payload with hash, if consensus could verify its child.
func (k *Keeper) FetchSkipTarget(ctx context.Context, height protocol.Height, hash common.Hash) (*protocol.SealedPayload, error) {
	// A node that resumes a snapshot has stored the payload, which its peers may have pruned since.
	if stored, err := k.config.Payloads.GetPayload(height); err == nil && stored.Hash == hash {
		return stored, k.checkPinHeader(stored.Pin)
	}
	payloads, err := k.fetchPayloads(ctx, gaps.Range{First: height, Last: height}, hash)
	if err != nil {
		return nil, err
	}
	return payloads[0], k.checkPinHeader(payloads[0].Pin)
}

func (k *Keeper) checkPinHeader(pin protocol.Pin) error {
	if k.config.Observer.Headers().Get(pin.Hash) == nil {
		k.config.Observer.FetchAncestors(pin.Hash) // the external peers do not announce an orphaned pin
		return errkind.Unavailablef("the header of pin %s is unknown", pin.BlockRef)
	}
	return nil
}

// NeedsSkippedPayload reports whether the payload log has a gap above the executed height.
func (k *Keeper) NeedsSkippedPayload() bool {
	return k.config.Payloads.ListGaps().GetHighest().Last > k.getExecutedHeight()
}

// GetFinalHeight returns the highest height that is known to be final. If no validator has its state, only the payload log shows it.
func (k *Keeper) GetFinalHeight() protocol.Height {
	heights := k.config.Readiness.GetHeights()
	return max(heights.Network, heights.Finalized)
}

// IsPayloadStored reports whether the payload log has height.
func (k *Keeper) IsPayloadStored(height protocol.Height) bool {
	return height <= k.config.Payloads.Last().Load().Height && k.config.Payloads.ListGaps().CheckStored(height, height) == nil
}

// ArePeersRetaining reports whether enough peers claim to hold the blocks of skipped that this node retains, and to keep every later one.
//
// It takes f+1 claims, of which one is honest. One suffices if replay would depend on the claimants too, because only they have the
// payloads that it needs. startHeight is the last payload that the log held at the start: of those, this node may have the only copy.
func (k *Keeper) ArePeersRetaining(ctx context.Context, startHeight protocol.Height, skipped gaps.Range) bool {
	next := skipped.First
	unneededHeight := max(next-1, k.config.Retention.FindPruneLimit(k.config.Readiness.GetHeights().Network))
	neededHeight := k.config.Payloads.ListGaps().AddRange(gaps.Range{First: 1, Last: next - 1}).FindLowestStored(k.config.Payloads.Last().Load().Height).Last + 1
	if !k.IsPayloadStored(next) {
		neededHeight = next
	}
	claimCount := 0
	hasOtherSource := next <= startHeight && k.IsPayloadStored(next) || k.findColdHeight(kindPayload, gaps.Range{First: next, Last: next}) > 0
	buildRequest := func(quorum.ValidatorIndex) any { return gapRequest{ExpectedHeight: skipped.Last} }
	// The zero report of a failed request would claim every block, so the replies are pointers.
	for _, report := range peerpoll.PollPeers[*gapReport](ctx, k.config.Logger, k.gapReportService, k.config.Mesh.ListConnectedPeers(), buildRequest) {
		if report != nil && report.retainsBlocksAbove(unneededHeight, k.config.Retention.CountSteadyBlocks()) {
			if claimCount++; claimCount == k.config.Network.ValidatorSet.WeakQuorum() {
				return true
			}
		} else if report == nil || report.Payloads.CheckStored(neededHeight, neededHeight) == nil {
			hasOtherSource = true
		}
	}
	return claimCount > 0 && !hasOtherSource
}

// retainsBlocksAbove reports whether the sender has every block above height that a node with retainedBlocks needs, and keeps it as long.
func (r *gapReport) retainsBlocksAbove(height protocol.Height, retainedBlocks uint64) bool {
	if r.RetainedBlocks > 0 && (retainedBlocks == 0 || r.RetainedBlocks < retainedBlocks) {
		return false
	}
	if max(len(r.Payloads), len(r.Blocks)) == maxReportedGaps { // The highest gaps may be omitted.
		return false
	}
	return r.Payloads.AddSet(r.Blocks).GetHighest().Last <= max(height, r.PruneLimit)
}
