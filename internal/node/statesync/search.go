package statesync

import (
	"context"
	"errors"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/anchor/endscan"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// MinSnapshotLag is the number of blocks by which a node must be behind to install a snapshot.
	MinSnapshotLag = snapshotInterval
	// searchTimeout is the time after which another height is requested.
	searchTimeout = 2 * time.Minute
	// builderTimeout is the time without a certified manifest after which every validator is asked to build it.
	builderTimeout = 10 * time.Second
	// manifestPollInterval is the period of the polls during a download.
	manifestPollInterval = 250 * time.Millisecond
)

// maxSnapshotAges has the age above which applying the later blocks takes longer than building new manifests.
var maxSnapshotAges = [dataKindCount]time.Duration{indexData: 100 * time.Second, stateData: 20 * time.Second}

// selectedSnapshot is a verified manifest. That of a first part has its payload, and that of the state also its block.
type selectedSnapshot struct {
	manifest
	id      snapshotID
	payload *protocol.SealedPayload
	block   *execution.Block
}

// search is one attempt to obtain a certified manifest of part.
type search struct {
	part      part
	startTime time.Time
	// heights bounds an acceptable snapshot. One below freshHeight is acceptable only if its download has begun.
	heights     gaps.Range
	freshHeight protocol.Height
	// buildHeight is 0 in the first poll, which finds the snapshots that others have requested.
	buildHeight protocol.Height
	// refusedSince is the time from which every poll has shown that too few validators build the snapshot, or zero.
	refusedSince time.Time
}

func (c *search) hasFailed() bool {
	return time.Since(c.startTime) > searchTimeout || !c.refusedSince.IsZero() && time.Since(c.refusedSince) > builderTimeout
}

// newSearch returns a search for a recent snapshot at or above minHeight.
func (s *Syncer) newSearch(needed part, minHeight protocol.Height) search {
	networkHeight := s.config.Readiness.GetHeights().Network
	maxLag := max(s.config.Readiness.CountBlocks(maxSnapshotAges[needed.getKind()]), snapshotInterval)
	return search{
		part: needed, startTime: time.Now(), heights: gaps.Range{First: minHeight, Last: math.MaxUint64}, freshHeight: networkHeight - min(networkHeight, maxLag),
	}
}

// selectSnapshot reports the progress of replay, until a snapshot is faster and available.
func (s *Syncer) selectSnapshot(ctx context.Context) (*selectedSnapshot, error) {
	var (
		current     search
		isPreloaded atomic.Bool
	)
	go func() {
		s.config.Chain.WaitForPreload()
		isPreloaded.Store(true)
	}()
	for hasChunks := true; concurrency.Sleep(ctx, pollInterval); {
		// Deleting the chunks of an installed snapshot takes seconds, for which execution does not wait.
		if hasChunks && (s.hasInstalledChunks || s.config.Readiness.CheckCurrent() == nil) {
			if err := os.RemoveAll(s.config.Directory); err != nil {
				return nil, err
			}
			hasChunks, s.hasInstalledChunks = false, false
		}
		s.selector.observeReplay(time.Now(), s.measureReplay(!isPreloaded.Load()))
		if !s.selector.prefersSnapshot(manifestDuration) || !s.maySkipBlocks(ctx) || !s.snapshotRetry.isDue() && !s.isReplayImpossible() {
			s.reporter.reportStatus(s.selector.status, s.selector.replayDuration, s.selector.isBehind())
			continue
		}
		isExpired := time.Since(current.startTime) > searchTimeout
		if isExpired && !current.startTime.IsZero() {
			s.hasSnapshotFailed.Store(true)
		}
		if needed := s.selector.selectFirstPart(); needed != current.part || isExpired {
			current = s.newSearch(needed, 0)
		}
		selected, err := s.advanceSearch(ctx, &current, func(signatures progress) {
			s.reporter.reportStatus(signatures.buildStatus(pinapi.StageSnapshotManifest), unknownDuration, true)
		})
		if errors.Is(err, errkind.ErrUnavailable) {
			s.config.Logger.Debug("no snapshot yet", "error", err)
			continue
		}
		if err != nil {
			return nil, err
		}
		s.selector.snapshotBytes = selected.estimateSnapshotBytes()
		s.selector.observeReplay(time.Now(), s.measureReplay(!isPreloaded.Load())) // Only now are the headers sure to reach the snapshot's pin.
		if s.selector.shouldInstall(&selected.manifest) {
			return selected, nil
		}
	}
	return nil, ctx.Err()
}

func (s *Syncer) getExecutedHeight() protocol.Height { return s.config.Chain.Head().Load().Height() }

func (s *Syncer) measureReplay(isPreloading bool) replayProgress {
	executedHeight, observed := s.getExecutedHeight(), s.config.Observer.GetStatus()
	return replayProgress{
		executed:            progress{uint64(executedHeight), uint64(s.config.Readiness.GetHeights().Network)},
		indexed:             progress{uint64(observed.Tip.Height), uint64(observed.HeaderHeight)},
		needsSkippedPayload: s.needsSkippedPayload(),
		isPreloading:        isPreloading,
	}
}

// advanceSearch polls the validators once. It returns errkind.ErrUnavailable until it has a snapshot.
func (s *Syncer) advanceSearch(ctx context.Context, current *search, reportSignatures func(progress)) (*selectedSnapshot, error) {
	if err := s.config.Readiness.CheckCurrent(); errors.Is(err, endscan.ErrEpochEnded) {
		return nil, err // Retired keys could sign a false snapshot.
	}
	networkHeight, threshold := s.config.Readiness.GetHeights().Network, s.config.Network.ValidatorSet.WeakQuorum()
	asksAllBuilders := s.needsAllBuilders.Load()
	result := s.pollOffers(ctx, *current)
	reportSignatures(progress{uint64(min(result.signatureCount, threshold-1)), uint64(threshold)})
	if result.certified != nil {
		return s.fetchManifest(ctx, *result.certified)
	}
	isRefused := current.buildHeight > 0 && result.builderCount < threshold
	// A poll can time out behind the chunks of a download, so a missing reply is no refusal.
	if !isRefused || !asksAllBuilders || result.builderCount+result.failureCount >= threshold {
		current.refusedSince = time.Time{}
	} else if current.refusedSince.IsZero() {
		current.refusedSince = time.Now()
	}
	if isRefused && asksAllBuilders {
		current.freshHeight = 0 // This node may have used its quota.
	}
	if isRefused && asksAllBuilders && time.Since(current.startTime) > builderTimeout {
		s.hasSnapshotFailed.Store(true)
	}
	if isRefused || time.Since(current.startTime) > builderTimeout {
		s.needsAllBuilders.Store(true)
	}
	if isFirstPoll := current.buildHeight == 0; result.builderCount < threshold {
		current.buildHeight = min(networkHeight-networkHeight%snapshotInterval, current.heights.Last)
		if isFirstPoll && current.buildHeight > 0 {
			return s.advanceSearch(ctx, current, reportSignatures)
		}
	}
	return nil, errkind.Unavailablef("%d validators hold the requested snapshot, and %d have signed one", result.builderCount, result.signatureCount)
}

// completeSearch returns errkind.ErrUnavailable after searchTimeout, or once the validators have refused for builderTimeout.
func (s *Syncer) completeSearch(ctx context.Context, current search) (*selectedSnapshot, error) {
	for {
		selected, err := s.advanceSearch(ctx, &current, func(progress) {})
		if !errors.Is(err, errkind.ErrUnavailable) || current.hasFailed() || !concurrency.Sleep(ctx, manifestPollInterval) {
			return selected, err
		}
	}
}

// selectBuilders returns the validators to ask for a snapshot at height: a quarter more than must sign it,
// unless those have failed. Nodes that catch up together select the same ones.
func (s *Syncer) selectBuilders(height protocol.Height) []quorum.ValidatorIndex {
	peers, threshold := s.config.Mesh.ListConnectedPeers(), s.config.Network.ValidatorSet.WeakQuorum()
	count := threshold + (threshold+3)/4
	if s.needsAllBuilders.Load() || len(peers) <= count {
		return peers
	}
	slices.Sort(peers)
	first, _ := slices.BinarySearch(peers, quorum.ValidatorIndex(int(height/snapshotInterval)*count%s.config.Network.ValidatorSet.Size()))
	return slices.Concat(peers[first:], peers[:first])[:count]
}

type pollResult struct {
	// certified has f+1 signatures, or is nil.
	certified *snapshotID
	// builderCount is the number of validators that hold the requested height, and signatureCount
	// the most signatures on one acceptable snapshot. Neither is verified.
	builderCount, signatureCount int
	// failureCount is the number of connected validators without a valid reply.
	failureCount int
}

func (s *Syncer) pollOffers(ctx context.Context, current search) (result pollResult) {
	set := s.config.Network.ValidatorSet
	signatures := quorum.NewPool[snapshotID](set, maxHeldSnapshots)
	builders := s.selectBuilders(current.buildHeight)
	// Other validators may have built the interrupted snapshot, so the first certificate does not end that poll.
	isInterrupted := len(s.listChunkDirectories(current.part.getKind())) > 0
	getRequest := func(peer quorum.ValidatorIndex) any {
		if slices.Contains(builders, peer) {
			return offerRequest{current.part, current.buildHeight}
		}
		return offerRequest{Part: current.part}
	}
	for peer, offers := range pollPeers[[]offer](ctx, s, s.offerService, s.config.Mesh.ListConnectedPeers(), getRequest) {
		if offers == nil { // An empty list decodes to a non-nil slice.
			result.failureCount++
		}
		if slices.ContainsFunc(offers, func(held offer) bool { return held.ID.Height == current.buildHeight }) {
			result.builderCount++
		}
		for _, held := range slices.Backward(offers) {
			if !s.isAcceptable(held.ID, current) || !signatures.AddVote(held.ID, peer, held.Signature) {
				continue
			}
			result.signatureCount = max(result.signatureCount, signatures.VoteCount(held.ID))
			if _, isCertified := signatures.Certify(held.ID, set.WeakQuorum()); isCertified && (result.certified == nil || s.hasChunks(held.ID)) {
				result.certified = &held.ID
			}
		}
		if result.certified != nil && (!isInterrupted || s.hasChunks(*result.certified)) {
			break
		}
	}
	return result
}

func (s *Syncer) isAcceptable(id snapshotID, current search) bool {
	return id.ManifestHash != common.Hash{} && id.Part == current.part && id.Height > s.getExecutedHeight() &&
		id.Height >= current.heights.First && id.Height <= current.heights.Last && (id.Height >= current.freshHeight || s.hasChunks(id))
}

// fetchManifest obtains all that an installation needs beside the chunks.
func (s *Syncer) fetchManifest(ctx context.Context, id snapshotID) (*selectedSnapshot, error) {
	encoding, err := fetchByHash(ctx, peerfetch.New(s.config.Mesh, s.chunkService), id.ManifestHash)
	if err != nil {
		return nil, err
	}
	selected, heights := &selectedSnapshot{id: id}, gaps.Range{First: id.Height, Last: id.Height}
	if selected.manifest, err = decodeMessage[manifest](encoding); err != nil {
		return nil, err
	}
	if id.Part > 0 && id.Part < statePart {
		return selected, nil
	}
	if selected.payload, err = s.fetchSkipTarget(ctx, id.Height, selected.PayloadHash); err != nil || id.Part != statePart {
		return selected, err
	}
	blocks, err := s.fetchBlocks(ctx, heights, selected.BlockHash, func(protocol.Height) (*protocol.SealedPayload, error) { return selected.payload, nil })
	if err != nil {
		return nil, err
	}
	selected.block = blocks[0]
	return selected, nil
}
