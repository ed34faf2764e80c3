package statesync

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/node/statesync/snapshot"
	"github.com/pinchain/pinchain/internal/node/statesync/statesynctest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

func TestReplayFetchesThePayloadsOfUnreadableColdFiles(t *testing.T) {
	t.Parallel()
	const movedHeight = 2 * coldstore.FileBlocks
	h := newHarness(t, 1)
	for range movedHeight + 1 {
		payload := h.Source.NewPayload(h.Source.GetHeadPayload(), h.Pin).Seal()
		require.NoError(t, h.servers[0].config.Payloads.Append(payload))
		require.NoError(t, h.joiner.config.Payloads.Append(payload))
		h.Source.ExecutePayload(payload)
	}
	require.NoError(t, h.Empty.PayloadFS.MkdirAll(statesynctest.ColdDirectory, 0o700))
	require.NoError(t, h.joiner.config.Payloads.MovePayloads(t.Context(), movedHeight))
	require.NoError(t, h.Empty.PayloadFS.RemoveAll(statesynctest.ColdDirectory))

	h.joiner.selector.route = RouteReplay
	h.startSyncers(h.servers[0], h.joiner)
	h.waitForJoiner()
}

func TestMissingColdFilesAreReportedAndFetchedOnceTheirDirectoryExists(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	payloads := h.joiner.config.Payloads
	for range coldstore.FileBlocks + 1 {
		payload := h.Source.NewPayload(h.Source.GetHeadPayload(), h.Pin).Seal()
		require.NoError(t, h.servers[0].config.Payloads.Append(payload))
		require.NoError(t, payloads.Append(payload))
		h.Source.ExecutePayload(payload)
	}
	h.joiner.selector.route = RouteReplay
	h.startSyncers(h.servers[0], h.joiner)
	h.waitForJoiner()
	require.NoError(t, h.Empty.PayloadFS.MkdirAll(statesynctest.ColdDirectory, 0o700))
	require.NoError(t, payloads.MovePayloads(t.Context(), coldstore.FileBlocks))
	require.NoError(t, h.Empty.PayloadFS.RemoveAll(statesynctest.ColdDirectory))

	require.NoError(t, h.joiner.History.CheckColdFiles())
	status := h.joiner.GetStatus()
	require.Equal(t, pinapi.StageBackfilling, status.Stage)
	require.EqualValues(t, coldstore.FileBlocks, status.MissingBlockCount)

	require.NoError(t, h.Empty.PayloadFS.MkdirAll(statesynctest.ColdDirectory, 0o700))
	require.NoError(t, h.joiner.History.CheckColdFiles())
	h.waitForJoiner()
	_, err := payloads.GetPayload(1)
	require.NoError(t, err)
}

func TestNewDatabaseRestoresBlocksFromItsColdFilesAboveAMissingOne(t *testing.T) {
	t.Parallel()
	const movedHeight = 3 * coldstore.FileBlocks
	h := newHarness(t, 1)
	server := h.servers[0].config
	// Other databases write the cold files of the joiner, of which only the second remains. The servers keep only headers.
	h.leaveColdPayloads(movedHeight)
	h.Source.Config.ColdDirectory = h.ReceiptDirectory
	h.Source.Reopen()
	require.NoError(t, h.Source.Chain.MoveReceipts(t.Context(), movedHeight))
	h.Source.Config.ColdDirectory = t.TempDir()
	h.Source.Reopen()
	lost := gaps.Set{gaps.AlignRange(1, coldstore.FileBlocks), gaps.AlignRange(movedHeight, coldstore.FileBlocks)}
	for _, heights := range lost {
		getPath := func(directory, name string) string {
			return filepath.Join(directory, fmt.Sprintf("%x/%s/000000/%012d-%012d.zip", server.Network.GenesisHash[:8], name, heights.First, heights.Last))
		}
		require.NoError(t, h.Empty.PayloadFS.Remove(getPath(statesynctest.ColdDirectory, "payloads")))
		require.NoError(t, os.Remove(getPath(h.ReceiptDirectory, "receipts")))
	}
	h.replaceSourceChain()

	h.startSyncers(append(h.servers, h.joiner)...)
	h.giveUpMissingBlocks(lost, lost)
	require.Equal(t, lost, h.joiner.config.Payloads.ListGaps())
	require.Equal(t, lost, h.joiner.config.Chain.ListGaps())
}

// replaceSourceChain follows a Reopen of source, before any Syncer runs.
func (h *harness) replaceSourceChain() {
	h.Current.Chain = h.Source.Chain
	for _, stores := range []*statesynctest.Stores{&h.Current, &h.Empty} {
		stores.Tracker = statesynctest.NewTracker(stores.Chain, h.Source.Chain, stores.Payloads)
	}
	h.createSyncers()
}

// leaveColdPayloads extends source to the next snapshot above movedHeight. Only cold files of joiner keep the payloads up to movedHeight.
func (h *harness) leaveColdPayloads(movedHeight protocol.Height) {
	server := h.servers[0].config
	lostLog, err := payloadlog.Open(h.Empty.PayloadFS, "lost", statesynctest.ColdDirectory, server.Network, server.Logger)
	require.NoError(h.t, err)
	for height := range movedHeight + snapshot.Interval - movedHeight%snapshot.Interval {
		var transactions [][]byte
		if height%500 == 0 {
			transactions = append(transactions, h.Source.SignCall(h.Source.Accounts[0], nil, nil))
		}
		payload := h.Source.NewPayload(h.Source.GetHeadPayload(), h.Pin, transactions...).Seal()
		require.NoError(h.t, server.Payloads.Append(payload))
		require.NoError(h.t, lostLog.Append(payload))
		h.Source.ExecutePayload(payload)
	}
	require.NoError(h.t, h.Empty.PayloadFS.MkdirAll(statesynctest.ColdDirectory, 0o700))
	require.NoError(h.t, lostLog.MovePayloads(h.t.Context(), movedHeight))
	require.NoError(h.t, lostLog.Close())
	require.NoError(h.t, server.Payloads.PrunePayloads(movedHeight))
}

func TestColdPayloadsThatAllPeersHavePrunedAreReplayedBeforeASnapshot(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.leaveColdPayloads(coldstore.FileBlocks)
	require.NoError(t, h.Source.Chain.PruneBlocks(100))
	epochEnd := h.joiner.config.Payloads.FindColdContinuation(h.Source.Network.GenesisPayload().Hash, gaps.Range{First: 1, Last: 50})
	require.NoError(t, h.joiner.config.Payloads.SkipTo(epochEnd))
	h.startSyncers(append(h.servers, h.joiner)...)
	require.Eventually(t, func() bool { return h.joiner.getExecutedHeight() >= coldstore.FileBlocks }, waitTimeout, 20*time.Millisecond)
	_, err := h.joiner.config.Chain.GetBlock(1)
	require.NoError(t, err)
}

func TestColdPayloadsThatPeersClaimButDoNotServeAreReplayed(t *testing.T) {
	t.Parallel()
	for name, restoredCount := range map[string]protocol.Height{"empty log": 0, "restored log": 100} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHarness(t, 1)
			h.leaveColdPayloads(coldstore.FileBlocks)
			log := h.joiner.config.Payloads
			for height := range restoredCount {
				require.NoError(t, log.Append(log.FindColdContinuation(h.Source.Network.GenesisPayload().Hash, gaps.Range{First: 1, Last: height + 1})))
			}
			h.startReplayBesideEmptyPeer(coldstore.FileBlocks)
			require.Eventually(t, func() bool { return h.joiner.getExecutedHeight() >= coldstore.FileBlocks }, waitTimeout, 20*time.Millisecond)
			require.Empty(t, h.joiner.History.ReportHistory().Missing.ListBlocks().LimitHeights(coldstore.FileBlocks))
		})
	}
}

func TestBlockOfAnotherHistoryBelowASnapshotStopsTheNode(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	payload := h.Source.NewPayload(h.Source.GetHeadPayload(), h.Pin).Seal()
	require.NoError(t, h.joiner.config.Payloads.Append(payload))
	_, err := h.joiner.config.Chain.Execute(t.Context(), payload)
	require.NoError(t, err)
	h.ExtendSource(2 * snapshot.Interval)
	h.joiner.config.Route, h.joiner.selector.route = RouteSnapshot, RouteSnapshot // A replay would fail at the next payload.
	h.startSyncers(h.servers...)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.ErrorIs(t, h.joiner.Run(ctx), errkind.ErrIrreplaceable)
}

// leaveForeignColdPayloads is leaveColdPayloads for one file, whose history differs from that of source from forkHeight on.
// Each payload acknowledges its parent. The servers lack the payloads up to pruneLimit.
func (h *harness) leaveForeignColdPayloads(forkHeight, pruneLimit protocol.Height) {
	server := h.servers[0].config
	lostLog, err := payloadlog.Open(h.Empty.PayloadFS, "lost", statesynctest.ColdDirectory, server.Network, server.Logger)
	require.NoError(h.t, err)
	for range coldstore.FileBlocks + 2*snapshot.Interval {
		payload, head := h.Source.NewPayload(h.Source.GetHeadPayload(), h.Pin), h.Source.Chain.Head().Load()
		if head.Height() > 0 {
			payload.Acknowledgement = &protocol.CertifiedCheckpoint{Checkpoint: protocol.Checkpoint{Height: head.Height(), BlockHash: head.Hash()}}
		}
		sealed := payload.Seal()
		require.NoError(h.t, server.Payloads.Append(sealed))
		h.Source.ExecutePayload(sealed)
		if sealed.Height >= forkHeight {
			foreign := h.Source.NewPayload(lostLog.Last().Load(), h.Pin)
			foreign.Timestamp++
			foreign.Acknowledgement = new(*payload.Acknowledgement)
			if sealed.Height > forkHeight {
				foreign.Acknowledgement.BlockHash[0]++
			}
			sealed = foreign.Seal()
		}
		require.NoError(h.t, lostLog.Append(sealed))
	}
	require.NoError(h.t, h.Empty.PayloadFS.MkdirAll(statesynctest.ColdDirectory, 0o700))
	require.NoError(h.t, lostLog.MovePayloads(h.t.Context(), coldstore.FileBlocks))
	require.NoError(h.t, lostLog.Close())
	require.NoError(h.t, server.Payloads.PrunePayloads(pruneLimit))
}

func TestOnlyTheColdPayloadsBelowAForkAreAdopted(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ forkHeight, pruneLimit, verifiedHeight protocol.Height }{
		"a gap follows the file":        {300, coldstore.FileBlocks + 10, 299},
		"peers hold the next payload":   {coldstore.FileBlocks, coldstore.FileBlocks, coldstore.FileBlocks - 2},
		"peers hold a part of the file": {300, 900, 299},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHarness(t, 1)
			h.leaveForeignColdPayloads(test.forkHeight, test.pruneLimit)
			h.cluster.Start()
			require.True(t, h.joiner.History.AdoptColdPayloads(t.Context()))
			require.Equal(t, test.verifiedHeight, h.joiner.config.Payloads.Last().Load().Height)

			for height := range test.verifiedHeight {
				payload, err := h.joiner.config.Payloads.WaitPayload(t.Context(), height+1)
				require.NoError(t, err)
				_, err = h.joiner.config.Chain.Execute(t.Context(), payload)
				require.NoError(t, err)
			}
			expected, err := h.Source.Chain.GetHeader(test.verifiedHeight)
			require.NoError(t, err)
			require.Equal(t, expected.Hash(), h.joiner.config.Chain.Head().Load().Hash())
			require.False(t, h.joiner.History.AdoptColdPayloads(t.Context()))
		})
	}
}

// adoptAndExecuteColdPayloads stands for a replay that has only the cold files, and returns the head at its end.
func (h *harness) adoptAndExecuteColdPayloads() *execution.Block {
	h.cluster.Start()
	chain, log := h.joiner.config.Chain, h.joiner.config.Payloads
	for h.joiner.History.AdoptColdPayloads(h.t.Context()) {
		for height := chain.Head().Load().Height(); height < log.Last().Load().Height; height++ {
			payload, err := log.WaitPayload(h.t.Context(), height+1)
			require.NoError(h.t, err)
			_, err = chain.Execute(h.t.Context(), payload)
			require.NoError(h.t, err)
		}
	}
	return chain.Head().Load()
}

// The peers have pruned the child of the file's last payload, so no hash in any payload covers that one.
func TestColdPayloadAboveTheLastAcknowledgementIsAdoptedOnlyIfItsBlockMatches(t *testing.T) {
	t.Parallel()
	for name, forkHeight := range map[string]protocol.Height{"same history": coldstore.FileBlocks + 1, "other last payload": coldstore.FileBlocks} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHarness(t, 1)
			h.leaveForeignColdPayloads(forkHeight, coldstore.FileBlocks+10)
			expected, err := h.Source.Chain.GetHeader(forkHeight - 1)
			require.NoError(t, err)
			require.Equal(t, expected.Hash(), h.adoptAndExecuteColdPayloads().Hash())
		})
	}
}

// Below rules version 4 no payload has an acknowledgement, and validators sign too few old blocks a second for a check of each.
func TestColdPayloadsOfAnotherHistoryWithoutAcknowledgementsAreNotExecuted(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	server := h.servers[0].config
	lostLog, err := payloadlog.Open(h.Empty.PayloadFS, "lost", statesynctest.ColdDirectory, server.Network, server.Logger)
	require.NoError(t, err)
	for range coldstore.FileBlocks + 1 {
		payload, foreign := h.Source.NewPayload(h.Source.GetHeadPayload(), h.Pin).Seal(), h.Source.NewPayload(lostLog.Last().Load(), h.Pin)
		foreign.Timestamp++
		require.NoError(t, errors.Join(server.Payloads.Append(payload), lostLog.Append(foreign.Seal())))
		h.Source.ExecutePayload(payload)
	}
	h.ExtendSource(2)
	require.NoError(t, h.Empty.PayloadFS.MkdirAll(statesynctest.ColdDirectory, 0o700))
	require.NoError(t, errors.Join(lostLog.MovePayloads(t.Context(), coldstore.FileBlocks), lostLog.Close(), server.Payloads.PrunePayloads(coldstore.FileBlocks+1)))
	height := h.adoptAndExecuteColdPayloads().Height()
	knownbug.ExpectFailure(t, "executed height", func(t testing.TB) { require.Zero(t, height, "executed height") })
}
