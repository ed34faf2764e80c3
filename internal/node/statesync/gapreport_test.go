package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/inventory"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/node/statesync/history"
	"github.com/pinchain/pinchain/internal/node/statesync/snapshot"
	"github.com/pinchain/pinchain/internal/node/statesync/statesynctest"
	"github.com/pinchain/pinchain/internal/protocol"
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
			block, err := h.Source.Chain.GetBlock(height)
			require.NoError(h.t, err)
			payloads, blocks = append(payloads, payload), append(blocks, block)
		}
	}
	require.NoError(h.t, log.PrunePayloads(limit))
	require.NoError(h.t, h.Source.Chain.PruneBlocks(limit))
	for index := range payloads {
		require.NoError(h.t, log.BackfillPayloads(payloads[index:index+1]))
		require.NoError(h.t, h.Source.Chain.BackfillBlocks(blocks[index:index+1]))
	}
}

func TestBackfillCopiesTheBlocksBelowLostRangesBeforeItIsCurrent(t *testing.T) {
	t.Parallel()
	lost := gaps.Set{{First: 6, Last: 8}, {First: 15, Last: 20}}
	h := newHarness(t, 1)
	h.ExtendSource(snapshot.Interval)
	h.deleteSourceRanges(lost)
	h.startSyncers(append(h.servers, h.joiner)...)
	require.EqualValues(t, 21, h.giveUpMissingBlocks(lost, lost).FirstRetainedHeight)
	require.Equal(t, lost, h.joiner.config.Chain.ListGaps())
	require.Equal(t, lost, h.joiner.config.Payloads.ListGaps())

	restarted := h.joiner.config
	restarted.Mesh = p2ptest.NewCluster(t, h.Source.Fixture).Meshes[0]
	require.EqualValues(t, 21, New(restarted).GetStatus().FirstRetainedHeight, "the record outlasts the epoch and the process")
}

func TestValidatorThatLostTheLastCopyOfAColdFileWaitsForItsOperator(t *testing.T) {
	t.Parallel()
	const prunedHeight = 100
	h := newHarness(t, 1)
	payloads := h.joiner.config.Payloads
	for range coldstore.FileBlocks + 1 {
		payload := h.Source.NewPayload(h.Source.GetHeadPayload(), h.Pin).Seal()
		require.NoError(t, h.servers[0].config.Payloads.Append(payload))
		h.Source.ExecutePayload(payload)
	}
	h.copyPayloads(coldstore.FileBlocks + 1)
	h.pruneSource(prunedHeight)
	h.joiner.selector.route = RouteReplay
	h.startSyncers(h.joiner)
	h.waitForJoiner()
	require.NoError(t, h.Empty.PayloadFS.MkdirAll(statesynctest.ColdDirectory, 0o700))
	require.NoError(t, payloads.MovePayloads(t.Context(), coldstore.FileBlocks))
	require.NoError(t, h.Empty.PayloadFS.RemoveAll(statesynctest.ColdDirectory))
	require.NoError(t, h.Empty.PayloadFS.MkdirAll(statesynctest.ColdDirectory, 0o700))
	require.NoError(t, h.joiner.History.CheckColdFiles())

	status := h.giveUpMissingBlocks(gaps.Set{{First: 1, Last: prunedHeight}}, nil)
	require.EqualValues(t, prunedHeight, status.MissingBlockCount)
	require.EqualValues(t, prunedHeight+1, status.FirstRetainedHeight)
}

func TestGivenUpBlocksReturnOnceAPeerHoldsThem(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.ExtendSource(snapshot.Interval)
	block, err := h.Source.Chain.GetBlock(10)
	require.NoError(t, err)
	payload, err := h.servers[0].config.Payloads.GetPayload(10)
	require.NoError(t, err)
	lost := gaps.Set{{First: 10, Last: 10}}
	h.deleteSourceRanges(lost)
	h.startSyncers(append(h.servers, h.joiner)...)
	h.giveUpMissingBlocks(lost, lost)

	require.NoError(t, h.servers[0].config.Payloads.BackfillPayloads([]*protocol.SealedPayload{payload}))
	require.NoError(t, h.Source.Chain.BackfillBlocks([]*execution.Block{block}))
	h.waitForJoiner()
	require.Zero(t, h.joiner.GetStatus().FirstRetainedHeight)
}

// fixedCoverage replaces the unprovable blocks of a Checkpoints.
type fixedCoverage struct {
	history.Checkpoints
	unprovable gaps.Set
}

func (f fixedCoverage) ListUnprovableBlocks() gaps.Set { return f.unprovable }

func TestMissingCertificatesCountUntilTheyAreGivenUp(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.ExtendSource(30)
	s, lost := h.servers[0], gaps.Set{{First: 1, Last: 10}}
	s.config.Checkpoints = fixedCoverage{s.config.Checkpoints, lost}
	require.Equal(t, pinapi.StageBackfilling, s.GetStatus().Stage)
	require.NoError(t, s.config.GivenUpFile.WriteRanges(inventory.Ranges{inventory.Certificates: lost}))
	h.startSyncers(s)
	require.Eventually(t, func() bool { return s.GetStatus().Stage != pinapi.StageBackfilling }, waitTimeout, 20*time.Millisecond)
	status := s.GetStatus()
	require.Equal(t, pinapi.StageCurrent, status.Stage)
	require.Equal(t, "certificates:1-10", status.History.GivenUp)
	require.EqualValues(t, 10, status.MissingBlockCount)
	require.Zero(t, status.FirstRetainedHeight)
}
