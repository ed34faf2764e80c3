package statesync

import (
	"encoding/binary"
	"flag"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

var (
	benchmarkRecordCount = flag.Int("snapshot.records", 1_000_000, "index records in BenchmarkSnapshot")
	benchmarkWordCount   = flag.Int("snapshot.words", 100_000, "storage words in BenchmarkSnapshot")
)

func addStorage(wordCount int) func(*protocol.Genesis) {
	return func(genesis *protocol.Genesis) {
		account := protocol.Account{Address: common.Address{0xaa}, Code: []byte{0}}
		for index := range uint64(wordCount) {
			slot := hashChunk(binary.BigEndian.AppendUint64(nil, index))
			account.Storage = append(account.Storage, protocol.StorageSlot{Key: slot, Value: slot})
		}
		genesis.Accounts = append(genesis.Accounts, account)
	}
}

func requestBuild(t *testing.T, s *server, from quorum.ValidatorIndex, height protocol.Height) {
	_, err := s.serveOffers(from, protocol.MustEncodeRLP(height))
	require.NoError(t, err)
}

// waitForManifest requests the snapshot at snapshotInterval from a running syncer.
func waitForManifest(t *testing.T, syncer *Syncer) (id snapshotID) {
	requestBuild(t, syncer.server, 0, snapshotInterval)
	require.Eventually(t, func() bool {
		syncer.server.mutex.Lock()
		defer syncer.server.mutex.Unlock()
		id = syncer.server.snapshots[0].offer.ID
		return id.ManifestHash != common.Hash{}
	}, waitTimeout, 10*time.Millisecond)
	return id
}

func TestInstalledSnapshotHasTheSameManifest(t *testing.T) {
	t.Parallel()
	const recordsPerSection = 50
	h := newHarness(t, recordsPerSection, addStorage(30_000))
	h.extendSource(snapshotInterval)
	h.startSyncers(append(h.servers, h.joiner)...)
	h.waitForJoiner()
	require.EqualValues(t, stateSection*recordsPerSection+extraRecordCount, h.importedCount.Load())
	require.Equal(t, waitForManifest(t, h.servers[0]), waitForManifest(t, h.joiner))
}

func TestReplayContinuesWhenAnInterruptedSnapshotIsGone(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.extendSource(snapshotInterval)
	require.NoError(t, h.joiner.config.Payloads.SkipTo(h.servers[0].config.Payloads.Last().Load()))
	h.startSyncers(h.servers[0], h.joiner) // one signature is not enough
	h.waitForJoiner()
	require.Zero(t, h.joiner.GetStatus().SnapshotHeight)
}

func TestManifestNeedsValidSignaturesOfMoreThanTheFaultyValidators(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.cluster.Start()
	valid, other := snapshotID{2 * snapshotInterval, common.Hash{1}}, snapshotID{2 * snapshotInterval, common.Hash{2}}
	addOffer := func(index int, offered, signed snapshotID) {
		s := h.servers[index].server
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.snapshots = append(s.snapshots, &heldSnapshot{offer: offer{offered, s.config.Signer.Sign(signed.Statement())}})
	}
	addOffer(0, valid, valid)
	addOffer(0, valid, valid)
	addOffer(1, valid, other)
	addOffer(1, other, other)
	require.Nil(t, h.joiner.pollOffers(t.Context(), search{}).certified)
	addOffer(2, valid, valid)
	require.Nil(t, h.joiner.pollOffers(t.Context(), search{minHeight: valid.Height + 1}).certified, "the snapshot is stale")
	require.Eventually(t, func() bool {
		certified := h.joiner.pollOffers(t.Context(), search{}).certified
		return certified != nil && *certified == valid
	}, waitTimeout, 10*time.Millisecond)
}

func TestOneValidatorExhaustsOnlyItsOwnQuotas(t *testing.T) {
	t.Parallel()
	const greedy, honest = 1, 2
	h := newHarness(t, 1)
	s := h.servers[0].server
	h.extendSource((buildBurst + 1) * snapshotInterval)
	for height := range protocol.Height(8 * snapshotInterval) {
		requestBuild(t, s, greedy, height)
	}
	require.Len(t, s.buildQueue, buildBurst)
	requestBuild(t, s, honest, (buildBurst+1)*snapshotInterval)
	require.Len(t, s.buildQueue, buildBurst+1)

	held := <-s.buildQueue
	require.NoError(t, s.buildManifest(t.Context(), held))
	hash := held.manifest.Sections[0][0].Hash
	for range downloadQuota * (len(held.positions) + 1) {
		chunk, err := s.serveChunk(greedy, hash[:])
		require.NoError(t, err)
		require.Equal(t, hash, hashChunk(chunk))
	}
	_, err := s.serveChunk(greedy, hash[:])
	require.ErrorIs(t, err, errkind.ErrUnavailable)
	_, err = s.serveChunk(honest, hash[:])
	require.NoError(t, err)

	held.openTime = held.openTime.Add(-maxSnapshotLifetime)
	require.NoError(t, s.expireSnapshots())
	_, err = s.serveChunk(honest, hash[:])
	require.ErrorIs(t, err, errkind.ErrUnavailable)
}

func TestNoSnapshotIsHeldOnAnAlmostFullDisk(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	s, freeBytes := h.servers[0].server, uint64(minFreeBytes)
	s.getDiskUsage = func(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{AvailBytes: freeBytes}, nil }
	h.extendSource(2 * snapshotInterval)
	requestBuild(t, s, 1, snapshotInterval)
	requestBuild(t, s, 1, 2*snapshotInterval)
	built, queued := <-s.buildQueue, <-s.buildQueue
	require.NoError(t, s.buildManifest(t.Context(), built))
	hash := built.manifest.Sections[0][0].Hash
	require.NoError(t, s.expireSnapshots())
	readChunk, err := s.reserveChunk(1, hash)
	require.NoError(t, err)

	freeBytes--
	require.NoError(t, s.expireSnapshots())
	_, err = readChunk()
	require.ErrorIs(t, err, errkind.ErrUnavailable)
	require.NoError(t, s.buildManifest(t.Context(), queued))
	require.Nil(t, queued.positions, "the build continued after the drop")
	requestBuild(t, s, 2, snapshotInterval)
	require.Empty(t, s.snapshots)

	freeBytes++
	requestBuild(t, s, 2, snapshotInterval)
	require.NoError(t, s.buildManifest(t.Context(), <-s.buildQueue))
	chunk, err := s.serveChunk(2, hash[:])
	require.NoError(t, err)
	require.Equal(t, hash, hashChunk(chunk))
	require.NoError(t, s.dropSnapshots(matchAnySnapshot))
}

func FuzzDecodeOutputRecords(f *testing.F) {
	f.Add(appendOutputRecord(nil, &generateRecords(1, 1)[0]))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		if records, err := decodeOutputRecords(nil, chunk); err == nil {
			var encoding []byte
			for index := range records {
				encoding = appendOutputRecord(encoding, &records[index])
			}
			require.Equal(t, string(chunk), string(encoding))
		}
	})
}

// BenchmarkSnapshot times one catch-up, from the start of the joiner until it is current. Its CPU
// time includes that of the three servers.
func BenchmarkSnapshot(b *testing.B) {
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	h := newHarness(b, *benchmarkRecordCount/stateSection, addStorage(*benchmarkWordCount))
	h.extendSource(snapshotInterval)
	startCPUTime := readCPUTime()
	b.ResetTimer()
	h.startSyncers(append(h.servers, h.joiner)...)
	h.waitForJoiner()
	b.ReportMetric((readCPUTime() - startCPUTime).Seconds(), "cpu-s")
}
