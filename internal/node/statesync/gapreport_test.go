package statesync

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// deleteSourceRanges leaves the servers without the payloads and blocks of lost, and with all others.
func (h *harness) deleteSourceRanges(lost gaps.Set) {
	var (
		log, limit = h.servers[0].config.Payloads, lost.GetHighest().Last
		payloads   []*protocol.SealedPayload
		blocks     []*execution.Block
	)
	for height := protocol.Height(1); height <= limit; height++ {
		if lost.CheckStored(height, height) == nil {
			payload, err := log.GetPayload(height)
			require.NoError(h.t, err)
			block, err := h.source.Chain.GetBlock(height)
			require.NoError(h.t, err)
			payloads, blocks = append(payloads, payload), append(blocks, block)
		}
	}
	require.NoError(h.t, log.PrunePayloads(limit))
	require.NoError(h.t, h.source.Chain.PruneBlocks(limit))
	for index := range payloads {
		require.NoError(h.t, log.BackfillPayloads(payloads[index:index+1]))
		require.NoError(h.t, h.source.Chain.BackfillBlocks(blocks[index:index+1]))
	}
}

func TestBackfillCopiesTheBlocksBelowLostRangesBeforeItIsCurrent(t *testing.T) {
	t.Parallel()
	lost := gaps.Set{{First: 6, Last: 8}, {First: 15, Last: 20}}
	h := newHarness(t, 1)
	h.extendSource(snapshotInterval)
	h.deleteSourceRanges(lost)
	h.joiner.config.HasFormerValidators = true
	h.startSyncers(append(h.servers, h.joiner)...)
	h.waitForStatus(func(status pinapi.SyncStatus) bool { return status.Stage == pinapi.StageCurrent })
	require.Equal(t, lost, h.joiner.config.Chain.ListGaps())
	require.Equal(t, lost, h.joiner.config.Payloads.ListGaps())
	require.EqualValues(t, 21, h.joiner.GetStatus().FirstRetainedHeight)
	require.Eventually(t, func() bool {
		limit, err := h.joiner.config.Payloads.ReadPruneLimit()
		return err == nil && limit == 20
	}, time.Minute, 20*time.Millisecond, "the loss is recorded for later epochs and runs")
}

func TestValidatorThatLostTheLastCopyOfAColdFileBecomesCurrent(t *testing.T) {
	t.Parallel()
	const prunedHeight = 100
	h := newHarness(t, 1)
	payloads := h.joiner.config.Payloads
	for range coldstore.FileBlocks + 1 {
		payload := h.source.NewPayload(h.source.GetHeadPayload(), h.pin).Seal()
		require.NoError(t, h.servers[0].config.Payloads.Append(payload))
		h.source.ExecutePayload(payload)
	}
	h.copyPayloads(coldstore.FileBlocks + 1)
	h.pruneSource(prunedHeight)
	h.joiner.selector.route = RouteReplay
	h.startSyncers(h.joiner)
	h.waitForJoiner()
	require.NoError(t, h.payloadFS.MkdirAll(coldDirectory, 0o700))
	require.NoError(t, payloads.MovePayloads(t.Context(), coldstore.FileBlocks))
	require.NoError(t, h.payloadFS.RemoveAll(coldDirectory))
	require.NoError(t, h.payloadFS.MkdirAll(coldDirectory, 0o700))
	require.NoError(t, h.joiner.checkColdFiles())

	require.Eventually(t, func() bool { return h.joiner.GetStatus().Stage == pinapi.StageCurrent }, time.Minute, 20*time.Millisecond)
	require.EqualValues(t, prunedHeight, h.joiner.GetStatus().MissingBlockCount)
	require.EqualValues(t, prunedHeight+1, h.joiner.GetStatus().FirstRetainedHeight)
	blockCount, _ := h.joiner.CountMissingHistory()
	require.Zero(t, blockCount)
}

func TestMissingBlocksCountUntilEverySourceHasLostThem(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.extendSource(30)
	h.deleteSourceRanges(gaps.Set{{First: 1, Last: 20}})
	buildReport := func(pruneLimit, first, last protocol.Height) gapReport {
		missing := gaps.Set{{First: first, Last: last}}
		return gapReport{pruneLimit, missing, missing, missing, missing, nil}
	}
	s, pruned, skipped, holder := h.servers[0], buildReport(25, 1, 25), buildReport(0, 1, 20), buildReport(20, 11, 20)
	for name, test := range map[string]struct {
		reports             gapReports
		upstreamCount       int
		hasFormerValidators bool
		expectedCount       uint64
		expectedStage       pinapi.SyncStage
	}{
		"a peer holds blocks below its gap":    {gapReports{1: pruned, 2: pruned, 3: holder}, 0, true, 10, pinapi.StageBackfilling},
		"a peer does not reply":                {gapReports{1: pruned, 2: pruned, 3: {}}, 0, false, 20, pinapi.StageBackfilling},
		"all have skipped the blocks":          {gapReports{1: skipped, 2: skipped, 3: skipped}, 0, false, 0, pinapi.StageCurrent},
		"a former validator may hold them":     {gapReports{1: skipped, 2: skipped, 3: pruned}, 0, true, 20, pinapi.StageBackfilling},
		"the only upstream has pruned them":    {gapReports{1: pruned}, 1, false, 20, pinapi.StageCurrent},
		"the only upstream still fetches them": {gapReports{1: skipped}, 1, false, 20, pinapi.StageBackfilling},
		"one of two upstreams is offline":      {gapReports{1: pruned}, 2, false, 20, pinapi.StageBackfilling},
	} {
		s.config.UpstreamCount, s.config.HasFormerValidators = test.upstreamCount, test.hasFormerValidators
		s.lastPoll.Store(s.combineGapReports(test.reports))
		blockCount, _ := s.CountMissingHistory()
		require.Equal(t, test.expectedCount, blockCount, name)
		require.Equal(t, test.expectedStage, s.GetStatus().Stage, name)
	}
	require.EqualValues(t, 10, findResumeHeight(gaps.Range{First: 1, Last: 20}, gapReports{1: {}, 2: pruned, 3: holder}))
}

func TestGapReportDecodesAPruneLimitAndRefusesInvalidSets(t *testing.T) {
	pruned := gaps.Set{{First: 1, Last: 300}}
	report, err := decodeMessage[gapReport](protocol.MustEncodeRLP(protocol.Height(300)))
	require.NoError(t, err)
	require.Equal(t, gapReport{300, pruned, pruned, pruned, pruned, nil}, report)

	var largest gaps.Set
	for index := range protocol.Height(maxReportedGaps) {
		largest = append(largest, gaps.Range{First: 1<<62 + 2*index, Last: 1<<62 + 2*index})
	}
	require.LessOrEqual(t, len(protocol.MustEncodeRLP(gapReport{1 << 62, largest, largest, largest, largest, slices.Repeat([]retention{fullRetention}, quorum.MaxValidators+p2p.MaxGuests)})), maxGapReportBytes)
	for _, invalid := range []gaps.Set{{{Last: 1}}, {{First: 2, Last: 1}}, {pruned[0], pruned[0]}, {{First: 1, Last: 1 << 63}}, largest.AddSet(pruned)} {
		_, err := decodeMessage[gapReport](protocol.MustEncodeRLP(gapReport{Blocks: invalid}))
		require.ErrorIs(t, err, errkind.ErrInvalid)
	}
}

// certificatelessTracker is the Checkpoints of a node whose missing blocks are in an earlier epoch.
type certificatelessTracker struct{ Checkpoints }

func (certificatelessTracker) FetchHighestCertificate(context.Context, gaps.Range) (protocol.CertifiedCheckpoint, error) {
	return protocol.CertifiedCheckpoint{}, errkind.ErrUnavailable
}

func TestHeadersOfLostBlocksVerifyTheBlocksThatTheStateDoesNotRecord(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1, func(genesis *protocol.Genesis) { genesis.InitialRulesVersion = 0 })
	for range params.HistoryServeWindow + 30 {
		payload := h.source.NewPayload(h.source.GetHeadPayload(), h.pin).Seal()
		h.source.ExecutePayload(payload)
		if payload.Height <= 20 {
			_, err := h.joiner.config.Chain.Execute(t.Context(), payload)
			require.NoError(t, err)
		}
	}
	h.source.Reopen() // This empties the block cache.
	s := h.servers[0]
	s.config.Chain = h.source.Chain
	require.NoError(t, s.config.Chain.PruneBlocks(20)) // Only the joiner keeps these headers.
	s.config.Checkpoints = certificatelessTracker{s.config.Checkpoints}
	lost := gaps.Set{{First: 15, Last: 20}}
	shared := gapReport{Blocks: lost, Certificates: gaps.Set{{First: 1, Last: 20}}}
	require.Empty(t, s.listUnverifiableBlocks(shared))
	shared.Headers = lost
	require.Equal(t, gaps.Set{{First: 1, Last: 14}}, s.listUnverifiableBlocks(shared))

	// The other validators hold the blocks that this one cannot verify.
	shared.PruneLimit, shared.Retentions = 20, []retention{fullRetention}
	reports := gapReports{}
	for index := range quorum.ValidatorIndex(s.countOtherValidators()) {
		reports[index+1] = shared
	}
	require.Equal(t, gaps.Set{{First: 1, Last: 20}}, s.storePoll(reports, s.losses.countConnections()).Blocks)
	require.Equal(t, lost, s.getPeerLoss(1))

	h.cluster.Start()
	for _, height := range []protocol.Height{14, 5, 10} {
		block, err := s.findVerifiableBlock(t.Context(), gaps.Range{First: 1, Last: height})
		require.NoError(t, err)
		expected, err := h.joiner.config.Chain.GetHeader(height)
		require.NoError(t, err)
		require.Equal(t, protocol.Checkpoint{Height: height, BlockHash: expected.Hash()}, block)
	}
}

func TestPollDuringTheBackoffFindsBlocksThatAPeerHoldsAgain(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.extendSource(20)
	h.copyPayloads(20)
	h.deleteSourceRanges(gaps.Set{{First: 1, Last: 10}})
	h.cluster.Start()
	s := h.servers[0]
	s.lastPoll.Store(gapPoll{gapReport: gapReport{Payloads: s.config.Payloads.ListGaps()}, peerCount: len(h.servers)})
	require.True(t, s.pollRestoredBlocks(t.Context()))
	blockCount, _ := s.CountMissingHistory()
	require.EqualValues(t, 10, blockCount)
}
