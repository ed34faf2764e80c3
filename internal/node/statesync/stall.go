package statesync

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// deliveryTimeout is the time for which consensus may deliver no payload while the network is ahead.
	deliveryTimeout = 8 * time.Second
	// coldAdoptionTimeout is the time for which execution waits for a payload that a peer claims to retain, before it uses the cold files.
	coldAdoptionTimeout = 2 * deliveryTimeout
	// A skip covers from maxSkippedBlocks/2 to maxSkippedBlocks, so that execution waits for few
	// payloads, and consensus resumes soon after the heights that it cannot fetch.
	maxSkippedBlocks = 2048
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
		if s.isNextPayloadPruned() && !s.adoptColdPayloads() {
			prunedLog.Do(func() { s.config.Logger.Error("this node cannot catch up", "stage", s.GetStatus().String()) })
		}
		if s.measurePayloadWait(&wait) > coldAdoptionTimeout {
			s.adoptColdPayloads()
		}
		if time.Now().Before(deadline) || s.needsSkippedPayload() {
			continue
		}
		// After a loss of the payload log alone, execution is ahead of it, and needs no payload that it has executed.
		finalizedHeight := max(heights.Finalized, min(heights.Executed, heights.Network-1))
		if s.pollUnservedHeight(ctx) > finalizedHeight {
			continue
		}
		skippedHeight, err := s.skipToCertifiedPayload(ctx, finalizedHeight, heights.Network)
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

// getFinalHeight returns the highest height that is known to be final. If no validator has its state, only the payload log shows it.
func (s *Syncer) getFinalHeight() protocol.Height {
	heights := s.config.Readiness.GetHeights()
	return max(heights.Network, heights.Finalized)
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
	isWaiting := nextHeight <= s.getFinalHeight() && !s.isPayloadStored(nextHeight)
	if !isWaiting || nextHeight != wait.nextHeight || missingCount != wait.missingCount {
		*wait = payloadWait{nextHeight, missingCount, time.Now()}
	}
	return time.Since(wait.startTime)
}

// skipToCertifiedPayload leaves a gap in the payload log, which backfill fills along the hash chain.
func (s *Syncer) skipToCertifiedPayload(ctx context.Context, finalizedHeight, networkHeight protocol.Height) (protocol.Height, error) {
	distance := min(networkHeight-finalizedHeight, maxSkippedBlocks)
	certified, err := s.config.Checkpoints.ObtainCertificate(ctx, gaps.Range{First: finalizedHeight + (distance+1)/2, Last: finalizedHeight + distance})
	if err != nil {
		return 0, err
	}
	header, err := s.fetchHeader(ctx, certified.Checkpoint)
	if err != nil {
		return 0, err
	}
	payload, err := s.FetchSkipTarget(ctx, certified.Height, header.MixDigest)
	if err != nil {
		return 0, err
	}
	s.config.Logger.Info("no validator served the next finalization; fetching payloads from a checkpoint certificate",
		"finalized_height", finalizedHeight, "certified_height", payload.Height)
	return payload.Height, s.config.Payloads.SkipTo(payload)
}

// FetchSkipTarget returns the payload with hash, if consensus could verify its child.
func (s *Syncer) FetchSkipTarget(ctx context.Context, height protocol.Height, hash common.Hash) (*protocol.SealedPayload, error) {
	payloads, err := s.fetchPayloads(ctx, gaps.Range{First: height, Last: height}, hash)
	if err != nil {
		return nil, err
	}
	return payloads[0], s.checkPinHeader(payloads[0].Pin)
}

func (s *Syncer) checkPinHeader(pin protocol.Pin) error {
	if s.config.Observer.Headers().Get(pin.Hash) == nil {
		s.config.Observer.FetchAncestors(pin.Hash) // the external peers do not announce an orphaned pin
		return errkind.Unavailablef("the header of pin %s is unknown", pin.BlockRef)
	}
	return nil
}

// needsSkippedPayload reports whether the payload log has a gap above the executed height.
func (s *Syncer) needsSkippedPayload() bool {
	return s.config.Payloads.ListGaps().GetHighest().Last > s.getExecutedHeight()
}

// isNextPayloadPruned reports whether replay, as the only route, needs a payload that no peer holds.
func (s *Syncer) isNextPayloadPruned() bool {
	return s.config.Route == RouteReplay && s.isReplayImpossible()
}

func (s *Syncer) isReplayImpossible() bool {
	next := s.getExecutedHeight() + 1
	return !s.isPayloadStored(next) && next <= s.unservedHeight.Load()
}
