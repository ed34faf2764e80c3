package history

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestBackfillResumesAtTheHighestBlockThatAnyPeerMayHold(t *testing.T) {
	pruned, holder := gapReport{Blocks: gaps.Set{{First: 1, Last: 25}}}, gapReport{Blocks: gaps.Set{{First: 11, Last: 20}}}
	require.EqualValues(t, 10, findResumeHeight(gaps.Range{First: 1, Last: 20}, []gapReport{{}, pruned, holder}))
}

func TestGapReportRefusesInvalidSets(t *testing.T) {
	pruned := gaps.Set{{First: 1, Last: 300}}
	var largest gaps.Set
	for index := range protocol.Height(maxReportedGaps) {
		largest = append(largest, gaps.Range{First: 1<<62 + 2*index, Last: 1<<62 + 2*index})
	}
	require.LessOrEqual(t, len(protocol.MustEncodeRLP(gapReport{1 << 62, 1 << 62, largest, largest, largest})), maxGapReportBytes)
	for _, invalid := range []gaps.Set{{{Last: 1}}, {{First: 2, Last: 1}}, {pruned[0], pruned[0]}, {{First: 1, Last: 1 << 63}}, largest.AddSet(pruned)} {
		_, err := peerpoll.DecodeMessage[gapReport](protocol.MustEncodeRLP(gapReport{Blocks: invalid}))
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
	h := newHarness(t, func(genesis *protocol.Genesis) { genesis.InitialRulesVersion = 0 })
	for range params.HistoryServeWindow + 30 {
		payload := h.Source.NewPayload(h.Source.GetHeadPayload(), h.Pin).Seal()
		h.Source.ExecutePayload(payload)
		if payload.Height <= 20 {
			_, err := h.joiner.config.Chain.Execute(t.Context(), payload)
			require.NoError(t, err)
		}
	}
	h.Source.Reopen() // This empties the block cache.
	s := h.servers[0]
	s.config.Chain = h.Source.Chain
	require.NoError(t, s.config.Chain.PruneBlocks(20)) // Only the joiner keeps these headers.
	s.config.Checkpoints = certificatelessTracker{s.config.Checkpoints}

	h.cluster.Start()
	for _, height := range []protocol.Height{14, 5, 10} {
		block, err := s.findVerifiableBlock(t.Context(), gaps.Range{First: 1, Last: height})
		require.NoError(t, err)
		expected, err := h.joiner.config.Chain.GetHeader(height)
		require.NoError(t, err)
		require.Equal(t, protocol.Checkpoint{Height: height, BlockHash: expected.Hash()}, block)
		hash, err := s.FetchAncestorHash(t.Context(), height)
		require.NoError(t, err)
		require.Equal(t, expected.Hash(), hash)
	}
	for index := range h.servers {
		h.cluster.StopMesh(index + 1)
	}
	_, err := s.FetchAncestorHash(t.Context(), 5)
	require.ErrorIs(t, err, errkind.ErrUnavailable, "no connected node has the headers above block 5")
}

func TestPayloadIsUnservedOnlyIfEveryPeerLacksIt(t *testing.T) {
	t.Parallel()
	for expected, retentions := range map[protocol.Height][]uint64{0: {10, 10, 0}, 5: {10, 10, 15}} {
		h := newHarness(t)
		h.ExtendSource(20)
		for index, server := range h.servers {
			server.config.Retention = gaps.RetainBlocks(retentions[index])
		}
		h.cluster.Start()
		require.Equal(t, expected, h.joiner.PollUnservedHeight(t.Context()))
	}
}

func TestTruncatedGapReportClaimsNoBlock(t *testing.T) {
	var report gapReport
	for index := range protocol.Height(maxReportedGaps) {
		require.True(t, report.retainsBlocksAbove(1000, 0))
		report.Blocks = append(report.Blocks, gaps.Range{First: 2*index + 1, Last: 2*index + 1})
	}
	require.False(t, report.retainsBlocksAbove(1000, 0))
}
