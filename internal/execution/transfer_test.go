package execution_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/execution"
)

func TestImportedBlockBecomesFirstBlock(t *testing.T) {
	const height = 5
	h := newHarness(t)
	payloads := extendChain(h, height+3)
	block, err := h.Chain.GetBlock(height)
	require.NoError(t, err)
	export, err := h.Chain.ExportState(t.Context(), height)
	require.NoError(t, err)
	defer export.Close()
	firstChunk, nextKey, err := export.ReadRecords(nil, nil, 500)
	require.NoError(t, err)
	lastChunk, nextKey, err := export.ReadRecords(nextKey, nil, 1<<20)
	require.NoError(t, err)
	require.Nil(t, nextKey)

	replica := newReplica(t, h.External)
	replica.CloseChain()
	_, err = execution.OpenImporter(replica.Config)
	require.ErrorContains(t, err, "already holds block 0")
	replica.Config.Directory = t.TempDir()
	importer, err := execution.OpenImporter(replica.Config)
	require.NoError(t, err)
	require.NoError(t, importer.AddRecords(t.Context(), lastChunk))
	require.ErrorIs(t, importer.CommitBlock(block), errkind.ErrInvalid)
	require.NoError(t, importer.Close())

	resumed, err := execution.OpenImporter(replica.Config)
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, resumed.AddRecords(t.Context(), firstChunk))
	}
	require.NoError(t, resumed.CommitBlock(block))
	require.NoError(t, resumed.Close())

	replica.Reopen()
	requireEqualBlocks(t, block, replica.Chain.Head().Load())
	require.Equal(t, block.Payload.Pin.Hash, replica.Chain.DurablePin())
	for _, payload := range payloads[height:] {
		replica.ExecutePayload(payload)
	}
	replica.Reopen()
	requireEqualBlocks(t, h.Chain.Head().Load(), replica.Chain.Head().Load())
	require.EqualValues(t, height, replica.Chain.GetFirstHeight())
	require.NoError(t, checkCounter(replica.Chain, height))
	_, err = replica.Chain.GetBlock(height - 1)
	require.ErrorIs(t, err, errkind.ErrUnavailable)
	_, err = replica.Chain.FilterLogs(t.Context(), execution.LogFilter{From: height - 1, To: height})
	require.ErrorIs(t, err, errkind.ErrUnavailable)
}
