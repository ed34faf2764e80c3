package statesync

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// deliveryTimeout is the time for which consensus may deliver no payload while the network is ahead.
	deliveryTimeout = 8 * time.Second
	// coldAdoptionTimeout is the time for which execution waits for a payload that a peer claims to retain, before it uses the cold files.
	coldAdoptionTimeout = 2 * deliveryTimeout
	// prunedLogInterval is the period of the message about pruned peers.
	prunedLogInterval = time.Minute
)

// resolveStalls continues a replay that consensus cannot feed, or reports that nothing can.
//
// Consensus fetches a payload with its header and finalization, which a validator lacks for the
// blocks that it backfilled. A checkpoint certificate proves the same, and can be made again.
func (s *Syncer) resolveStalls(ctx context.Context) error {
	var (
		lastHeight protocol.Height
		deadline   = time.Now().Add(deliveryTimeout)
		prunedLog  = rate.Sometimes{Interval: prunedLogInterval}
		wait       payloadWait
	)
	for concurrency.Sleep(ctx, pollInterval) {
		heights := s.config.Readiness.GetHeights()
		if heights.Finalized != lastHeight || heights.Finalized >= heights.Network {
			lastHeight, deadline = heights.Finalized, time.Now().Add(deliveryTimeout)
		}
		if s.isNextPayloadPruned() && !s.History.AdoptColdPayloads(ctx) {
			prunedLog.Do(func() { s.config.Logger.Error("this node cannot catch up", "stage", s.GetStatus().String()) })
		}
		if s.measurePayloadWait(&wait) > coldAdoptionTimeout {
			s.History.AdoptColdPayloads(ctx)
		}
		if time.Now().Before(deadline) || s.History.NeedsSkippedPayload() {
			continue
		}
		// After a loss of the payload log alone, execution is ahead of it, and needs no payload that it has executed.
		finalizedHeight := max(heights.Finalized, min(heights.Executed, heights.Network-1))
		if s.History.PollUnservedHeight(ctx) > finalizedHeight {
			continue
		}
		skippedHeight, err := s.History.SkipToCertifiedPayload(ctx, finalizedHeight, heights.Network)
		switch {
		case errors.Is(err, errkind.ErrUnavailable):
			s.config.Logger.Debug("no certified payload to skip to", "error", err)
		case err != nil:
			return err
		default:
			lastHeight = skippedHeight // The next skip needs no new timeout, unless consensus resumes.
		}
	}
	return ctx.Err()
}

// payloadWait is the state of measurePayloadWait.
type payloadWait struct {
	nextHeight   protocol.Height
	missingCount uint64
	startTime    time.Time
}

// measurePayloadWait updates wait, and returns the time for which execution has lacked a finalized payload while backfill made no progress.
func (s *Syncer) measurePayloadWait(wait *payloadWait) time.Duration {
	nextHeight, missingCount := s.getExecutedHeight()+1, s.config.Payloads.ListGaps().CountHeights()
	isWaiting := nextHeight <= s.History.GetFinalHeight() && !s.History.IsPayloadStored(nextHeight)
	if !isWaiting || nextHeight != wait.nextHeight || missingCount != wait.missingCount {
		*wait = payloadWait{nextHeight, missingCount, time.Now()}
	}
	return time.Since(wait.startTime)
}

// isNextPayloadPruned reports whether replay, as the only route, needs a payload that no peer holds.
func (s *Syncer) isNextPayloadPruned() bool {
	return s.config.Route == RouteReplay && s.isReplayImpossible()
}

func (s *Syncer) isReplayImpossible() bool {
	next := s.getExecutedHeight() + 1
	return !s.History.IsPayloadStored(next) && next <= s.History.GetUnservedHeight()
}
