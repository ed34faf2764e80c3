package statesync

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/inventory"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/node/statesync/history"
	"github.com/pinchain/pinchain/internal/node/statesync/snapshot"
	"github.com/pinchain/pinchain/internal/node/statesync/statesynctest"
	"github.com/pinchain/pinchain/internal/protocol"
)

// waitTimeout only ends a stuck test.
const waitTimeout = 5 * time.Minute

// harness connects Syncers over real meshes. The servers share the current stores.
type harness struct {
	*statesynctest.Fixture
	t       testing.TB
	cluster *p2ptest.Cluster
	servers []*Syncer
	joiner  *Syncer
	// importedCount counts the index records that joiner imported.
	importedCount atomic.Int64
}

func newHarness(t testing.TB, recordsPerSection int, edits ...func(*protocol.Genesis)) *harness {
	h := &harness{Fixture: statesynctest.NewFixture(t, recordsPerSection, edits...), t: t}
	h.createSyncers()
	return h
}

func (h *harness) createSyncers() {
	// Cleanups run in reverse order, so the meshes stop serving requests before the stores close.
	h.cluster, h.servers = p2ptest.NewCluster(h.t, h.Source.Fixture), nil
	for index := range executiontest.ValidatorCount - 1 {
		h.servers = append(h.servers, h.newSyncer(index, h.Current))
	}
	h.joiner = h.newSyncer(len(h.servers), h.Empty)
}

func (h *harness) newSyncer(index int, stores statesynctest.Stores) *Syncer {
	chain, payloads := stores.Chain, stores.Payloads
	historyConfig := history.Config{
		ServeMiBPerSecond: DefaultSettings().ServeMiBPerSecond, ColdAfter: DefaultSettings().ColdAfter.Duration,
		Network: h.Source.Network, Signer: h.Source.Signers[index], Mesh: h.cluster.Meshes[index], GivenUpFile: inventory.NewGivenUpFile(h.t.TempDir()),
		Payloads: payloads, Observer: stores.Observer, Chain: chain, Checkpoints: stores.Tracker, Readiness: stores.Tracker, Logger: h.Logger,
	}
	return New(Config{
		Config: historyConfig, Route: RouteAuto, Directory: h.t.TempDir(), GetLoad: func() snapshot.Load { return snapshot.Load{} },
		ObserveOutputs: func(records []recordstore.Record) { h.importedCount.Add(int64(len(records))) },
		ExecutePayloads: func(ctx context.Context) error {
			for chain != h.Source.Chain {
				payload, err := payloads.WaitPayload(ctx, chain.Head().Load().Height()+1)
				if err == nil {
					_, err = chain.Execute(ctx, payload)
				}
				if err != nil {
					return err
				}
			}
			<-ctx.Done()
			return nil
		},
	})
}

func (h *harness) startSyncers(syncers ...*Syncer) {
	h.cluster.Start()
	var running sync.WaitGroup
	h.t.Cleanup(running.Wait)
	for _, syncer := range syncers {
		running.Go(func() { assert.ErrorIs(h.t, syncer.Run(h.t.Context()), context.Canceled) })
	}
}

func (h *harness) waitForJoiner() {
	require.Eventually(h.t, func() bool {
		return h.joiner.config.Readiness.CheckCurrent() == nil && h.joiner.GetStatus().MissingBlockCount == 0
	}, waitTimeout, 20*time.Millisecond)
	require.Equal(h.t, h.Source.Chain.Head().Load().Hash(), h.joiner.config.Chain.Head().Load().Hash())
}

// giveUpMissingBlocks waits until the joiner is current and misses exactly the payloads and receipts of these sets.
// It requires the stage backfilling until it has given them up, as the operator's command does.
func (h *harness) giveUpMissingBlocks(payloads, receipts gaps.Set) pinapi.SyncStatus {
	require.EventuallyWithT(h.t, func(t *assert.CollectT) {
		require.NoError(t, h.joiner.config.Readiness.CheckCurrent())
		missing := h.joiner.History.ReportHistory().Missing
		require.Equal(t, []gaps.Set{payloads, receipts}, missing[:inventory.Certificates])
	}, waitTimeout, 20*time.Millisecond)
	h.joiner.History.PollUnservedHeight(h.t.Context())
	status := h.joiner.GetStatus()
	require.Equal(h.t, pinapi.StageBackfilling, status.Stage)
	require.Zero(h.t, status.FirstRetainedHeight)

	require.NoError(h.t, h.joiner.config.GivenUpFile.WriteRanges(inventory.Ranges{inventory.Payloads: payloads, inventory.Receipts: receipts}))
	h.waitForStatus(func(status pinapi.SyncStatus) bool { return status.Stage == pinapi.StageCurrent })
	return h.joiner.GetStatus()
}
