package statesync

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/inventory"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// waitTimeout only ends a stuck test.
	waitTimeout = 5 * time.Minute
	// extraRecordCount gives the first section several chunks.
	extraRecordCount = 2 * targetChunkBytes / outputRecordBytes
	coldDirectory    = "cold"
)

// harness has real stores and meshes, and no consensus. The servers share the stores of source.
type harness struct {
	t       testing.TB
	source  *executiontest.Harness
	pin     *bitcointest.Block
	cluster *p2ptest.Cluster
	servers []*Syncer
	joiner  *Syncer
	// payloadFS holds the payload log of joiner, and its coldDirectory.
	payloadFS vfs.FS
	// receiptDirectory is the cold directory of the chain of joiner.
	receiptDirectory string
	// importedCount counts the index records that joiner imported.
	importedCount atomic.Int64
}

// fakeTracker implements Checkpoints and Readiness. It makes own current when it has reached network.
type fakeTracker struct {
	own, network *execution.Chain
	payloads     *payloadlog.Log
}

func (f fakeTracker) GetHeights() readiness.Heights {
	return readiness.Heights{Finalized: f.payloads.Last().Load().Height, Executed: f.own.Head().Load().Height(), Network: f.network.Head().Load().Height()}
}

func (f fakeTracker) CheckCurrent() error {
	if heights := f.GetHeights(); heights.Executed < heights.Network {
		return errkind.ErrUnavailable
	}
	return nil
}

func (f fakeTracker) GetState() pinapi.NodeState {
	if f.CheckCurrent() != nil {
		return pinapi.StateSyncing
	}
	return pinapi.StateCurrent
}

func (fakeTracker) CountBlocks(duration time.Duration) protocol.Height {
	return protocol.Height(duration / (100 * time.Millisecond))
}

func (f fakeTracker) ObtainCertificate(_ context.Context, heights gaps.Range) (protocol.CertifiedCheckpoint, error) {
	header, err := f.network.GetHeader(heights.Last)
	if err != nil {
		return protocol.CertifiedCheckpoint{}, err
	}
	return protocol.CertifiedCheckpoint{Checkpoint: protocol.Checkpoint{Height: heights.Last, BlockHash: header.Hash()}}, nil
}

func (f fakeTracker) FetchHighestCertificate(ctx context.Context, heights gaps.Range) (protocol.CertifiedCheckpoint, error) {
	return f.ObtainCertificate(ctx, heights)
}

func (fakeTracker) ListUnprovableBlocks() gaps.Set { return nil }

func newHarness(t testing.TB, recordsPerSection int, edits ...func(*protocol.Genesis)) *harness {
	h := &harness{t: t, source: executiontest.NewHarness(t, edits...)}
	h.pin = h.source.External.MineBlock(h.source.External.Genesis)
	shared := h.openStores(h.source.Chain)
	require.NoError(t, shared.Observer.ImportIndex(h.pin.Ref.Hash, func(importer *outputindex.Importer) error {
		require.NoError(t, concurrency.RunParallel(t.Context(), stateSection, downloadWorkerCount, func(_ context.Context, section int) error {
			count := recordsPerSection
			if section == 0 {
				count += extraRecordCount
			}
			return importer.WriteRange(byte(section), generateRecords(byte(section), count))
		}))
		return importer.Commit()
	}))
	replica := executiontest.NewHarness(t, edits...)
	h.receiptDirectory = t.TempDir()
	replica.Config.Views, replica.Config.ColdDirectory = h.source.External, h.receiptDirectory
	replica.Reopen()
	joinerConfig := h.openStores(replica.Chain)
	// Cleanups run in reverse order, so the meshes stop serving requests before the stores close.
	h.cluster = p2ptest.NewCluster(t, h.source.Fixture)
	newSyncer := func(index int, config Config) *Syncer {
		config.Mesh, config.Signer = h.cluster.Meshes[index], h.source.Signers[index]
		config.GivenUpFile = inventory.NewGivenUpFile(t.TempDir())
		return New(config)
	}
	for index := range executiontest.ValidatorCount - 1 {
		h.servers = append(h.servers, newSyncer(index, shared))
	}
	h.joiner = newSyncer(len(h.servers), joinerConfig)
	return h
}

func generateRecords(section byte, count int) []recordstore.Record {
	records, random := make([]recordstore.Record, count), rand.NewChaCha8(sha256.Sum256([]byte{section}))
	for index := range records {
		record := &records[index]
		_, _ = random.Read(record.ID[:])
		binary.BigEndian.PutUint64(record.ID[:], uint64(section)<<56+uint64(index)*(1<<56/uint64(count)))
		record.ScriptHash, record.Value, record.Height = record.ID, uint64(index), 1
	}
	return records
}

func (h *harness) openStores(chain *execution.Chain) Config {
	t, network, logger := h.t, h.source.Network, slog.New(slog.NewTextHandler(h.t.Output(), nil))
	h.payloadFS = vfs.NewMem()
	payloads, err := payloadlog.Open(h.payloadFS, "payloads", coldDirectory, network, logger)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, payloads.Close()) })
	opened, err := observer.Open(observer.Config{
		Params: network.ExternalParams, SpentWindow: network.External.SpentWindow, GenesisPin: network.External.Pin(),
		Directory: t.TempDir(), IndexDirectory: t.TempDir(), Logger: logger,
		FetchFromValidators: func(context.Context, chainhash.Hash) ([]byte, error) { return nil, errkind.ErrUnavailable },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	require.NoError(t, opened.AddCertifiedHeaders(h.pin.ListHeadersAbove(0)))
	tracker := fakeTracker{chain, h.source.Chain, payloads}
	return Config{
		Settings: DefaultSettings(), Network: network, Directory: t.TempDir(), Logger: logger,
		Payloads: payloads, Observer: opened, Chain: chain, Checkpoints: tracker, Readiness: tracker,
		ObserveOutputs: func(records []recordstore.Record) { h.importedCount.Add(int64(len(records))) },
		ExecutePayloads: func(ctx context.Context) error {
			for chain != h.source.Chain {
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
	}
}

// extendSource finalizes and executes blocks that deploy one contract each.
func (h *harness) extendSource(blockCount int) {
	for range blockCount {
		payload := h.source.NewPayload(h.source.GetHeadPayload(), h.pin, h.source.SignCall(h.source.Accounts[0], nil, nil)).Seal()
		require.NoError(h.t, h.servers[0].config.Payloads.Append(payload))
		h.source.ExecutePayload(payload)
	}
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
	require.Equal(h.t, h.source.Chain.Head().Load().Hash(), h.joiner.config.Chain.Head().Load().Hash())
}

// giveUpMissingBlocks waits until the joiner is current and misses exactly the payloads and receipts of these sets.
// It requires the stage backfilling until it has given them up, as the operator's command does.
func (h *harness) giveUpMissingBlocks(payloads, receipts gaps.Set) pinapi.SyncStatus {
	require.EventuallyWithT(h.t, func(t *assert.CollectT) {
		require.NoError(t, h.joiner.config.Readiness.CheckCurrent())
		missing := h.joiner.ReportHistory().Missing
		require.Equal(t, []gaps.Set{payloads, receipts}, missing[:inventory.Certificates])
	}, waitTimeout, 20*time.Millisecond)
	h.joiner.pollGapReports(h.t.Context())
	status := h.joiner.GetStatus()
	require.Equal(h.t, pinapi.StageBackfilling, status.Stage)
	require.Zero(h.t, status.FirstRetainedHeight)

	require.NoError(h.t, h.joiner.config.GivenUpFile.WriteRanges(inventory.Ranges{inventory.Payloads: payloads, inventory.Receipts: receipts}))
	h.waitForStatus(func(status pinapi.SyncStatus) bool { return status.Stage == pinapi.StageCurrent })
	return h.joiner.GetStatus()
}
