package finality

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/protocol"
)

// A service that was absent for longer than its nodes keep headers cannot link the next anchor to the last accepted one.
// It resumes at a recent anchor instead, once every node has pruned those headers and has linked all recent anchors.
// One honest node then rules out a second history, and so does one honest anchor among the recent ones. A thief of a
// quorum's keys gains nothing without either, because it could as well have extended the last accepted anchor.
//
// Either safeguard suffices, so the service gives up one of them, but never both, if it would otherwise wait without end:
//   - It does not wait for a node that has been silent for the superfinal depth.
//   - It omits a *late* anchor, whose block is pruned and below that of an earlier anchor. Anyone can publish one.

// recentDepthFactor times the superfinal depth is the number of external blocks whose anchors are recent.
const recentDepthFactor = 2

// gapReport is the last result of linkRecentAnchors at one node.
type gapReport struct {
	// linked is empty if the node could not link the recent anchors.
	linked          []protocol.Checkpoint
	omitsLateAnchor bool
	// tipHeight is the scanned external height at that time.
	tipHeight bitcoin.Height
}

// resumeAfterGap takes a node that has pruned the headers for the first pending anchor. It sets TrustedBlock once the nodes agree.
func (t *Tracker) resumeAfterGap(ctx context.Context, url string, node verify.HeaderSource) error {
	if len(t.gapReportByURL) == 0 {
		for _, other := range t.config.RPCURLs {
			t.gapReportByURL[other] = gapReport{tipHeight: t.TipHeight}
		}
	}
	report, err := t.linkRecentAnchors(ctx, node)
	report.tipHeight = t.TipHeight
	if t.gapReportByURL[url] = report; err != nil {
		return err
	}
	linked := report.linked
	for _, other := range t.config.RPCURLs {
		last := t.gapReportByURL[other]
		isSilent := last.tipHeight+bitcoin.Height(t.config.Network.External.SuperfinalDepth()) <= t.TipHeight
		if !slices.Contains(last.linked, linked[0]) && (!isSilent || report.omitsLateAnchor) {
			return fmt.Errorf("%s has not confirmed the anchor of block %d", other, linked[0].Height)
		}
	}
	t.config.Logger.Warn("the nodes have pruned the headers after the last accepted anchor; resuming with a recent anchor as --trusted-block", "block", linked[0].Height, "hash", linked[0].BlockHash)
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
func (t *Tracker) linkRecentAnchors(ctx context.Context, node verify.HeaderSource) (report gapReport, _ error) {
	recent, isLate, err := t.listRecentBlocks(ctx, node)
	if err != nil {
		return gapReport{}, err
	}
	for ; len(recent) > 0 && isLate[recent[0]]; recent, report.omitsLateAnchor = recent[1:], true {
		if _, err := node.GetHeaders(ctx, uint64(recent[0].Height), 1); !client.IsPruned(err) {
			break
		}
	}
	if len(recent) < 2 || recent[0].Height <= t.TrustedBlock.Height {
		return gapReport{}, errors.New("there are too few recent anchors")
	}
	trial, err := t.copyVerifier()
	if err != nil {
		return gapReport{}, err
	}
	// The higher tip includes the anchors that are not deep yet.
	trial.TrustedBlock, trial.TipHeight = recent[0], t.TipHeight+bitcoin.Height(t.config.Network.External.SuperfinalDepth())
	if err := trial.ResolveAnchors(ctx, node); err != nil {
		return gapReport{}, fmt.Errorf("link the recent anchors: %w", err)
	} else if len(trial.Conflicts) > len(t.Conflicts) {
		return gapReport{}, fmt.Errorf("a quorum certified a second history: see %s", trial.Conflicts[len(t.Conflicts)])
	}
	report.linked = recent
	return report, nil
}

// listRecentBlocks returns the blocks of the certified recent anchors, lowest first. It omits repetitions, which anyone can publish.
// isLate is true for each block that is below that of an earlier anchor.
func (t *Tracker) listRecentBlocks(ctx context.Context, node verify.EpochSource) (recent []protocol.Checkpoint, isLate map[protocol.Checkpoint]bool, _ error) {
	trial, err := t.copyVerifier()
	if err == nil {
		err = trial.FollowEndAnchors(ctx, node)
	}
	if err != nil {
		return nil, nil, err
	}
	// PruneAnchors drops old originals, so only its height identifies the repetition of one. Such an anchor says nothing about the gap.
	if count := len(t.Accepted); count > 0 {
		trial.Pending = slices.DeleteFunc(trial.Pending, func(a verify.Anchor) bool { return a.Height <= t.Accepted[count-1].Height })
	}
	isLate = make(map[protocol.Checkpoint]bool)
	recentBlockCount := recentDepthFactor * bitcoin.Height(t.config.Network.External.SuperfinalDepth())
	var maxHeight protocol.Height
	for _, anchor := range slices.Concat(trial.Accepted, trial.Pending) {
		if _, isSeen := isLate[anchor.Checkpoint]; isSeen || anchor.Unverified != nil {
			continue
		}
		isLate[anchor.Checkpoint], maxHeight = anchor.Height < maxHeight, max(maxHeight, anchor.Height)
		if anchor.ExternalHeight+recentBlockCount > t.TipHeight {
			recent = append(recent, anchor.Checkpoint)
		}
	}
	slices.SortFunc(recent, func(a, b protocol.Checkpoint) int { return cmp.Compare(a.Height, b.Height) })
	return recent, isLate, nil
}

// copyVerifier omits the hash logs, so that the result rests on the headers of one node.
func (t *Tracker) copyVerifier() (*verify.Verifier, error) {
	return verify.Resume(t.config.Network, &verify.State{
		TipHeight: t.TipHeight, Accepted: slices.Clone(t.Accepted), Conflicts: slices.Clone(t.Conflicts), Pending: slices.Clone(t.Pending), EpochEnds: slices.Clone(t.EpochEnds),
	})
}
