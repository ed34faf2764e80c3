package statesync

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// searchTimeout is the time after which another height is requested.
	searchTimeout = 2 * time.Minute
	// maxSnapshotAge is the age above which executing the later blocks takes longer than
	// building a new manifest.
	maxSnapshotAge = 100 * time.Second
)

// selectedSnapshot is a verified manifest, with the payload and the block that it names.
type selectedSnapshot struct {
	manifest
	id      snapshotID
	payload *protocol.SealedPayload
	block   *execution.Block
}

// search is one attempt to obtain a certified manifest.
type search struct {
	deadline time.Time
	// minHeight is the lowest acceptable snapshot, unless its download has begun.
	minHeight protocol.Height
	// buildHeight is 0 in the first poll, which finds the snapshots that others have requested.
	buildHeight protocol.Height
}

// selectSnapshot reports the progress of replay, until a snapshot is faster and available.
func (s *Syncer) selectSnapshot(ctx context.Context) (*selectedSnapshot, error) {
	var current search
	for hasChunks := true; concurrency.Sleep(ctx, pollInterval); {
		// Deleting the chunks of an installed snapshot takes seconds, for which execution does not wait.
		if hasChunks && (s.hasInstalledChunks || s.config.Readiness.CheckCurrent() == nil) {
			if err := os.RemoveAll(s.config.Directory); err != nil {
				return nil, err
			}
			hasChunks, s.hasInstalledChunks = false, false
		}
		s.selector.observeReplay(time.Now(), s.measureReplay())
		if !s.selector.prefersSnapshot(manifestDuration) {
			s.reporter.reportStatus(s.selector.status, s.selector.replayDuration, s.selector.isBehind())
			continue
		}
		selected, err := s.advanceSearch(ctx, &current)
		if errors.Is(err, errkind.ErrUnavailable) {
			s.config.Logger.Debug("no snapshot yet", "error", err)
			continue
		}
		if err != nil {
			return nil, err
		}
		if s.selector.snapshotBytes = countBytes(selected.Sections[:]); s.selector.prefersSnapshot(0) {
			return selected, nil
		}
	}
	return nil, ctx.Err()
}

func (s *Syncer) getExecutedHeight() protocol.Height { return s.config.Chain.Head().Load().Height() }

func (s *Syncer) measureReplay() replayProgress {
	executedHeight, observed := s.getExecutedHeight(), s.config.Observer.GetStatus()
	return replayProgress{
		executed:            progress{uint64(executedHeight), uint64(s.config.Readiness.GetHeights().Network)},
		indexed:             progress{uint64(observed.Tip.Height), uint64(observed.HeaderHeight)},
		needsSkippedPayload: s.needsSkippedPayload(),
	}
}

// advanceSearch polls the validators once. It returns errkind.ErrUnavailable until it has a snapshot.
func (s *Syncer) advanceSearch(ctx context.Context, current *search) (*selectedSnapshot, error) {
	networkHeight, threshold := s.config.Readiness.GetHeights().Network, s.config.Network.ValidatorSet.WeakQuorum()
	if time.Now().After(current.deadline) {
		maxLag := max(s.config.Readiness.CountBlocks(maxSnapshotAge), snapshotInterval)
		*current = search{deadline: time.Now().Add(searchTimeout), minHeight: networkHeight - min(networkHeight, maxLag)}
	}
	result := s.pollOffers(ctx, *current)
	signatures := progress{uint64(min(result.signatureCount, threshold-1)), uint64(threshold)}
	s.reporter.reportStatus(signatures.buildStatus(pinapi.StageSnapshotManifest), unknownDuration, true)
	if result.certified != nil {
		return s.fetchManifest(ctx, *result.certified)
	}
	if result.builderCount < threshold {
		current.buildHeight = networkHeight - networkHeight%snapshotInterval
	}
	return nil, errkind.Unavailablef("%d validators hold the requested snapshot, and %d have signed one", result.builderCount, result.signatureCount)
}

type pollResult struct {
	// certified has f+1 signatures, or is nil.
	certified *snapshotID
	// builderCount is the number of validators that hold the requested height, and signatureCount
	// the most signatures on one acceptable snapshot. Neither is verified.
	builderCount, signatureCount int
}

func (s *Syncer) pollOffers(ctx context.Context, current search) (result pollResult) {
	set := s.config.Network.ValidatorSet
	signatures := quorum.NewPool[snapshotID](set, maxHeldSnapshots)
	for peer, offers := range pollPeers[[]offer](ctx, s, s.offerService, current.buildHeight) {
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
		if result.certified != nil {
			break
		}
	}
	return result
}

func (s *Syncer) isAcceptable(id snapshotID, current search) bool {
	return id.ManifestHash != common.Hash{} && id.Height > s.getExecutedHeight() &&
		(id.Height >= current.minHeight || s.hasChunks(id))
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
	if selected.payload, err = s.fetchSkipTarget(ctx, id.Height, selected.PayloadHash); err != nil {
		return nil, err
	}
	blocks, err := s.fetchBlocks(ctx, heights, selected.BlockHash, func(protocol.Height) (*protocol.SealedPayload, error) { return selected.payload, nil })
	if err != nil {
		return nil, err
	}
	selected.block = blocks[0]
	return selected, nil
}
