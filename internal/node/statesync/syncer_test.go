package statesync

import (
	"encoding/binary"
	"flag"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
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
	requestOffers(t, s, from, offerRequest{BuildHeight: height})
}

func requestOffers(t *testing.T, s *server, from quorum.ValidatorIndex, request offerRequest) []offer {
	reply, err := s.serveOffers(from, protocol.MustEncodeRLP(request))
	require.NoError(t, err)
	offers, err := decodeMessage[[]offer](reply)
	require.NoError(t, err)
	return offers
}

// waitForManifests requests every part at snapshotInterval from a running syncer.
func waitForManifests(t *testing.T, syncer *Syncer) (ids [statePart + 1]snapshotID) {
	for requested := range statePart + 1 {
		require.Eventually(t, func() bool {
			ids[requested] = requestOffers(t, syncer.server, 0, offerRequest{requested, snapshotInterval})[0].ID
			return ids[requested].ManifestHash != common.Hash{}
		}, waitTimeout, 10*time.Millisecond)
	}
	return ids
}

func listHeldKinds(s *server) (kinds []dataKind) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, held := range s.snapshots {
		kinds = append(kinds, held.first.Part.getKind())
	}
	return kinds
}

func TestStateIsSelectedDuringTheDownloadOfTheIndex(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.extendSource(snapshotInterval)
	h.startSyncers(h.servers...)
	h.joiner.selector.route = RouteSnapshot
	selected, err := h.joiner.selectSnapshot(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, snapshotInterval, selected.Height)
	h.extendSource(snapshotInterval)
	require.NoError(t, h.joiner.installSnapshot(t.Context(), selected))
	require.Equal(t, h.source.Chain.Head().Load().Hash(), h.joiner.config.Chain.Head().Load().Hash())
}

func TestStateSnapshotHashesAndImportsNoIndex(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.extendSource(snapshotInterval)
	h.startSyncers(h.servers...)
	selected, err := h.joiner.completeSearch(t.Context(), h.joiner.newSearch(statePart, 0))
	require.NoError(t, err)
	require.NoError(t, h.joiner.installSnapshot(t.Context(), selected))
	require.EqualValues(t, snapshotInterval, h.joiner.getExecutedHeight())
	require.Zero(t, h.importedCount.Load())
	for _, syncer := range h.servers {
		require.NotContains(t, listHeldKinds(syncer.server), indexData)
	}
}

func TestStaleStateIsAcceptedOnceTheBuildQuotaIsUsed(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.extendSource((buildBurst + 2) * snapshotInterval)
	h.startSyncers(h.servers...)
	for _, syncer := range h.servers {
		for count := range protocol.Height(buildBurst) {
			requestOffers(t, syncer.server, h.joiner.config.Signer.Index(), offerRequest{statePart, (count + 1) * snapshotInterval})
		}
	}
	selected, err := h.joiner.completeSearch(t.Context(), h.joiner.newSearch(statePart, buildBurst*snapshotInterval))
	require.NoError(t, err)
	require.EqualValues(t, buildBurst*snapshotInterval, selected.Height)
}

func TestOnlyAFewMoreThanAWeakQuorumAreAskedToBuild(t *testing.T) {
	t.Parallel()
	fixture := protocoltest.NewFixture(t, 10)
	cluster := p2ptest.NewCluster(t, fixture)
	cluster.Start()
	syncer := &Syncer{config: Config{Network: fixture.Network, Mesh: cluster.Meshes[0]}}
	require.Eventually(t, func() bool { return len(cluster.Meshes[0].ListConnectedPeers()) == 9 }, waitTimeout, 10*time.Millisecond)
	require.Equal(t, []quorum.ValidatorIndex{5, 6, 7, 8, 9}, syncer.selectBuilders(snapshotInterval))
	require.Equal(t, []quorum.ValidatorIndex{1, 2, 3, 4, 5}, syncer.selectBuilders(2*snapshotInterval))
	syncer.needsAllBuilders.Store(true)
	require.Len(t, syncer.selectBuilders(snapshotInterval), 9)
}

func TestInstalledSnapshotHasTheSameManifest(t *testing.T) {
	t.Parallel()
	const recordsPerSection = 50
	h := newHarness(t, recordsPerSection, addStorage(30_000))
	h.extendSource(snapshotInterval)
	h.startSyncers(append(h.servers, h.joiner)...)
	h.waitForJoiner()
	require.EqualValues(t, stateSection*recordsPerSection+extraRecordCount, h.importedCount.Load())
	require.Equal(t, waitForManifests(t, h.servers[0]), waitForManifests(t, h.joiner))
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
	valid, other := snapshotID{2 * snapshotInterval, 0, common.Hash{1}}, snapshotID{2 * snapshotInterval, 0, common.Hash{2}}
	addOffer := func(index int, offered, signed snapshotID) {
		s := h.servers[index].server
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.snapshots = append(s.snapshots, &heldSnapshot{offers: map[part]offer{0: {offered, s.config.Signer.Sign(signed.Statement())}}})
	}
	addOffer(0, valid, valid)
	addOffer(0, valid, valid)
	addOffer(1, valid, other)
	addOffer(1, other, other)
	require.Nil(t, h.joiner.pollOffers(t.Context(), h.joiner.newSearch(0, 0)).certified)
	otherPart := snapshotID{valid.Height, 1, valid.ManifestHash}
	for index := range h.servers {
		addOffer(index, otherPart, otherPart)
	}
	require.Nil(t, h.joiner.pollOffers(t.Context(), h.joiner.newSearch(0, 0)).certified, "the manifest is of another part")
	addOffer(2, valid, valid)
	require.Nil(t, h.joiner.pollOffers(t.Context(), search{heights: gaps.Range{Last: valid.Height}, freshHeight: valid.Height + 1}).certified, "the snapshot is stale")
	require.Eventually(t, func() bool {
		certified := h.joiner.pollOffers(t.Context(), h.joiner.newSearch(0, 0)).certified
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
	require.Len(t, s.buildQueues[indexData], buildBurst)
	requestBuild(t, s, honest, (buildBurst+1)*snapshotInterval)
	require.Len(t, s.buildQueues[indexData], buildBurst+1)

	held := <-s.buildQueues[indexData]
	require.NoError(t, s.buildManifests(t.Context(), held))
	hash := slices.Collect(maps.Keys(held.positions))[0]
	for range downloadQuota * (len(held.positions) + indexPartCount) {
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
	built, queued := <-s.buildQueues[indexData], <-s.buildQueues[indexData]
	require.NoError(t, s.buildManifests(t.Context(), built))
	hash := slices.Collect(maps.Keys(built.positions))[0]
	require.NoError(t, s.expireSnapshots())
	readChunk, err := s.reserveChunk(1, hash)
	require.NoError(t, err)

	freeBytes--
	require.NoError(t, s.expireSnapshots())
	_, err = readChunk()
	require.ErrorIs(t, err, errkind.ErrUnavailable)
	require.NoError(t, s.buildManifests(t.Context(), queued))
	require.Empty(t, queued.positions, "the build continued after the drop")
	requestBuild(t, s, 2, snapshotInterval)
	require.Empty(t, s.snapshots)

	freeBytes++
	requestBuild(t, s, 2, snapshotInterval)
	require.NoError(t, s.buildManifests(t.Context(), <-s.buildQueues[indexData]))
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
