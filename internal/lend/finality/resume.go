package finality

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/protocol"
)

// A service that was absent for longer than its nodes keep headers cannot link the next anchor to the last accepted one.
// It resumes at a recent anchor instead, once every node has pruned those headers and has linked all recent anchors.
// One honest node then rules out a second history, and so does one honest anchor among the recent ones. A thief of a
// quorum's keys gains nothing without either, because it could as well have extended the last accepted anchor.

// recentDepthFactor times the superfinal depth is the number of external blocks whose anchors are recent.
const recentDepthFactor = 2

// resumeAfterGap takes a node that has pruned the headers for the first pending anchor. It sets TrustedBlock once all nodes agree.
func (t *Tracker) resumeAfterGap(ctx context.Context, url string, node verify.HeaderSource) error {
	linked, err := t.linkRecentAnchors(ctx, node)
	if t.linkedBlocksByURL[url] = linked; err != nil {
		return err
	}
	for _, other := range t.config.RPCURLs {
		if !slices.Contains(t.linkedBlocksByURL[other], linked[0]) {
			return fmt.Errorf("%s has not confirmed the anchor of block %d", other, linked[0].Height)
		}
	}
	t.config.Logger.Warn("every node has pruned the headers after the last accepted anchor; resuming with a recent anchor as --trusted-block", "block", linked[0].Height, "hash", linked[0].BlockHash)
	t.TrustedBlock = linked[0]
	for _, anchor := range t.Pending {
		if count := len(t.skippedAnchors); anchor.Unverified == nil && anchor.Height < linked[0].Height && (count == 0 || anchor.Height > t.skippedAnchors[count-1].Height) {
			t.skippedAnchors = append(t.skippedAnchors, anchor)
		}
	}
	return t.ResolveAnchors(ctx, node)
}

// FindFirstAnchor is that of verify.Verifier, but also considers the anchors that this process has skipped. They still date a block.
func (t *Tracker) FindFirstAnchor(height protocol.Height) (verify.Anchor, bool) {
	first, isAnchored := t.Verifier.FindFirstAnchor(height)
	index, _ := slices.BinarySearchFunc(t.skippedAnchors, height, func(a verify.Anchor, height protocol.Height) int { return cmp.Compare(a.Height, height) })
	if index < len(t.skippedAnchors) && (!isAnchored || t.skippedAnchors[index].ExternalHeight < first.ExternalHeight) {
		return t.skippedAnchors[index], true
	}
	return first, isAnchored
}

// linkRecentAnchors returns the blocks of the recent anchors, lowest first, if there are several and node shows that they are on one chain.
func (t *Tracker) linkRecentAnchors(ctx context.Context, node verify.HeaderSource) ([]protocol.Checkpoint, error) {
	recent, err := t.listRecentBlocks(ctx, node)
	if err != nil {
		return nil, err
	} else if len(recent) < 2 || recent[0].Height <= t.TrustedBlock.Height {
		return nil, errors.New("there are too few recent anchors")
	}
	trial, err := t.copyVerifier()
	if err != nil {
		return nil, err
	}
	// The higher tip includes the anchors that are not deep yet.
	trial.TrustedBlock, trial.TipHeight = recent[0], t.TipHeight+bitcoin.Height(t.config.Network.External.SuperfinalDepth())
	if err := trial.ResolveAnchors(ctx, node); err != nil {
		return nil, fmt.Errorf("link the recent anchors: %w", err)
	} else if len(trial.Conflicts) > len(t.Conflicts) {
		return nil, fmt.Errorf("a quorum certified a second history: see %s", trial.Conflicts[len(t.Conflicts)])
	}
	return recent, nil
}

// listRecentBlocks returns the blocks of the certified recent anchors, lowest first. It omits repetitions, which anyone can publish.
func (t *Tracker) listRecentBlocks(ctx context.Context, node verify.EpochSource) (recent []protocol.Checkpoint, _ error) {
	trial, err := t.copyVerifier()
	if err == nil {
		err = trial.FollowEndAnchors(ctx, node)
	}
	if err != nil {
		return nil, err
	}
	// PruneAnchors drops old originals, so only its height identifies the repetition of one. Such an anchor says nothing about the gap.
	if count := len(t.Accepted); count > 0 {
		trial.Pending = slices.DeleteFunc(trial.Pending, func(a verify.Anchor) bool { return a.Height <= t.Accepted[count-1].Height })
	}
	isSeen, recentBlockCount := make(map[protocol.Checkpoint]bool), recentDepthFactor*bitcoin.Height(t.config.Network.External.SuperfinalDepth())
	for _, anchor := range slices.Concat(trial.Accepted, trial.Pending) {
		if anchor.Unverified == nil && !isSeen[anchor.Checkpoint] {
			if isSeen[anchor.Checkpoint] = true; anchor.ExternalHeight+recentBlockCount > t.TipHeight {
				recent = append(recent, anchor.Checkpoint)
			}
		}
	}
	slices.SortFunc(recent, func(a, b protocol.Checkpoint) int { return cmp.Compare(a.Height, b.Height) })
	return recent, nil
}

// copyVerifier omits the hash logs, so that the result rests on the headers of one node.
func (t *Tracker) copyVerifier() (*verify.Verifier, error) {
	return verify.Resume(t.config.Network, &verify.State{
		TipHeight: t.TipHeight, Accepted: slices.Clone(t.Accepted), Conflicts: slices.Clone(t.Conflicts), Pending: slices.Clone(t.Pending), EpochEnds: slices.Clone(t.EpochEnds),
	})
}
