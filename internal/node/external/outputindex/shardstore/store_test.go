package shardstore

import (
	"cmp"
	"encoding/binary"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

func newConfig() Config {
	return Config{FileSystem: vfs.NewMem(), Directory: "/data/index", ShardCount: 3, MaxRotationCommits: 3, Logger: slog.New(slog.DiscardHandler)}
}

func openStore(t require.TestingT, config Config) *Store {
	store, err := Open(config)
	require.NoError(t, err)
	return store
}

func isNeverObsolete([]recordstore.Version, int) bool { return false }

// model holds the expected versions of each id.
type model map[bitcoin.OutputID][]recordstore.Version

// commitRecords commits records, which may be in any order, to store and to m.
func (m model) commitRecords(t require.TestingT, store *Store, branch recordstore.BranchID, records []*recordstore.Record) {
	slices.SortFunc(records, recordstore.CompareRecords)
	records = slices.CompactFunc(records, func(a, b *recordstore.Record) bool { return recordstore.CompareRecords(a, b) == 0 })
	require.NoError(t, store.Commit(branch, records, []byte("metadata")))
	compareKeys := func(a, b recordstore.Version) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Branch, b.Branch))
	}
	for _, record := range records {
		versions := append([]recordstore.Version{{Record: *record, Branch: branch}}, m[record.ID]...)
		slices.SortStableFunc(versions, compareKeys)
		m[record.ID] = slices.CompactFunc(versions, func(a, b recordstore.Version) bool { return compareKeys(a, b) == 0 })
	}
}

func (m model) selectRange(ids recordstore.IDRange) model {
	selected := maps.Clone(m)
	maps.DeleteFunc(selected, func(id bitcoin.OutputID, _ []recordstore.Version) bool {
		return isLess(&id, &ids.First) || isLess(&ids.Last, &id)
	})
	return selected
}

func readOutputs(source recordstore.Snapshot, ids ...bitcoin.OutputID) (model, error) {
	result := model{}
	return result, source.ReadOutputs(ids, func(index int, versions []recordstore.Version) { result[ids[index]] = slices.Clone(versions) })
}

func scanRange(t require.TestingT, source recordstore.Snapshot, ids recordstore.IDRange) (model, error) {
	result := model{}
	var previous bitcoin.OutputID
	return result, source.ScanRange(ids, func(versions []recordstore.Version) bool {
		require.True(t, len(result) == 0 || isLess(&previous, &versions[0].ID))
		previous = versions[0].ID
		result[previous] = slices.Clone(versions)
		return true
	})
}

// drawID often returns an id at the boundary of a shard, or one that shares a tag or a txid with others.
func drawID(t *rapid.T) bitcoin.OutputID {
	var id bitcoin.OutputID
	boundary := rapid.OneOf(rapid.SampledFrom([]uint64{0, math.MaxUint64 / 3, 1 << 63}), rapid.Uint64()).Draw(t, "boundary")
	binary.BigEndian.PutUint64(id[:], boundary+uint64(rapid.Int64Range(-1, 1).Draw(t, "offset")))
	id[20], id[31] = rapid.ByteMax(1).Draw(t, "txid"), rapid.ByteMax(9).Draw(t, "vout")
	return id
}

func TestSnapshotsMatchAModel(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		config := newConfig()
		config.ShardCount = rapid.IntRange(1, 20).Draw(t, "shardCount")
		config.MaxCachedBytes = rapid.Uint64Max(1).Draw(t, "maxCachedBytes") // With 1, each base has a filter.
		store, expected := openStore(t, config), model{}
		ids := rapid.SliceOfN(rapid.Custom(drawID), 20, 80).Draw(t, "ids")
		drawRecord := rapid.Custom(func(t *rapid.T) *recordstore.Record {
			record := rapid.Make[recordstore.Record]().Draw(t, "record")
			record.ID, record.Height = rapid.SampledFrom(ids).Draw(t, "id"), record.Height%2
			return &record
		})
		snapshots := map[recordstore.Snapshot]model{}
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(t *rapid.T) {
				branch := recordstore.BranchID(rapid.IntRange(0, 2).Draw(t, "branch"))
				expected.commitRecords(t, store, branch, rapid.SliceOf(drawRecord).Draw(t, "records"))
			},
			"merge": func(t *rapid.T) {
				require.NoError(t, store.Compact(rapid.IntRange(1, config.ShardCount).Draw(t, "count"), isNeverObsolete))
			},
			"restart": func(t *rapid.T) {
				require.NoError(t, store.Close())
				store = openStore(t, config)
			},
			"snapshot": func(*rapid.T) { snapshots[store.NewSnapshot()] = maps.Clone(expected) },
		})
		require.NoError(t, store.Close())

		ranges := []recordstore.IDRange{recordstore.NewPrefixRange(nil), recordstore.NewPrefixRange(ids[0][:28]), {First: ids[1], Last: ids[2]}}
		for held, expected := range snapshots {
			actual, err := readOutputs(held, ids...)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			for _, scanned := range ranges {
				actual, err = scanRange(t, held, scanned)
				require.NoError(t, err)
				require.Equal(t, expected.selectRange(scanned), actual)
			}
			held.Release()
		}
	})
}

// newRecords returns the records of random transactions with two outputs.
func newRecords(random *rand.Rand, count int) []*recordstore.Record {
	records := make([]*recordstore.Record, count)
	for index := range records {
		records[index] = &recordstore.Record{Height: 1, Value: random.Uint64()}
		binary.BigEndian.PutUint64(records[index].ID[:], records[index&^1].Value)
		records[index].ID[31] = byte(index % 2)
	}
	return records
}

func TestRunsAreBounded(t *testing.T) {
	for _, test := range []struct {
		runsCompactions bool
		maxRunCount     int
	}{{true, newConfig().MaxRotationCommits}, {false, maxRunsPerShard}} {
		config, expected, random := newConfig(), model{}, rand.New(rand.NewPCG(1, 1))
		store := openStore(t, config)
		for range maxRunsPerShard + 10 {
			expected.commitRecords(t, store, 0, newRecords(random, 10))
			if test.runsCompactions {
				require.NoError(t, store.Compact(store.ScheduleCompactions(true), isNeverObsolete))
			}
			names, err := config.FileSystem.List(config.Directory)
			require.NoError(t, err)
			require.LessOrEqual(t, len(names), config.ShardCount*(test.maxRunCount+1)+len([]string{manifestName, lockName}))
		}
		actual, err := readOutputs(store.current, slices.Collect(maps.Keys(expected))...)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.NoError(t, store.Close())
	}
}

func TestOpenRefusesALockedDirectoryAndAnotherNetwork(t *testing.T) {
	config := newConfig()
	store := openStore(t, config)
	require.NoError(t, store.Commit(0, nil, []byte("metadata")))
	_, err := Open(config)
	require.ErrorContains(t, err, "another process")
	require.NoError(t, store.Close())

	otherNetwork := config
	otherNetwork.NetworkHash[0]++
	_, err = Open(otherNetwork)
	require.ErrorContains(t, err, "belongs to the network")

	store = openStore(t, config)
	defer store.Close()
	metadata, err := store.ReadMetadata()
	require.NoError(t, err)
	require.Equal(t, "metadata", string(metadata))
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add([]byte(`{"format_version":1,"runs":[[{"number":1}]],"shards":[{"base":{},"run_count":1}]}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		decoded, err := decodeManifest(appendChecksum(content))
		if err != nil {
			return
		}
		encoded, err := encodeManifest(decoded)
		require.NoError(t, err)
		decodedAgain, err := decodeManifest(encoded)
		require.NoError(t, err)
		require.Equal(t, decoded, decodedAgain)
	})
}

func TestLookupSkipsRunsThatOnlyShareItsTag(t *testing.T) {
	const runCount = 40
	store, random, expected := openStore(t, newConfig()), rand.New(rand.NewPCG(2, 2)), model{}
	defer func() { require.NoError(t, store.Close()) }()
	var previous recordstore.Record
	for run := range runCount {
		if run == runCount/2 {
			require.NoError(t, store.Close())
			store = openStore(t, store.directory.Config)
		}
		records := newRecords(random, 20)
		for _, record := range records {
			clear(record.ID[:4])
		}
		if spent := previous; run > 0 {
			spent.SpentHeight++
			records = append(records, &spent)
		}
		previous = *records[0]
		expected.commitRecords(t, store, 0, records)
	}
	for id, versions := range expected {
		actual, err := readOutputs(store.current, id)
		require.NoError(t, err)
		require.Equal(t, versions, actual[id])
		txid := id[:bitcoin.OutputIDPrefixBytes]
		actual, err = scanRange(t, store.current, recordstore.NewPrefixRange(txid))
		require.NoError(t, err)
		require.Equal(t, expected.selectRange(recordstore.NewPrefixRange(txid)), actual)
		entries, err := store.current.shards[0].appendRunEntries(nil, 0, id[:], getVoutBit(&id))
		require.NoError(t, err)
		require.Less(t, len(entries), runCount/4)
	}
}

// BenchmarkGroundPrefix measures the worst case of a lookup: a million txids share one bucket, and
// every run has more of them.
func BenchmarkGroundPrefix(b *testing.B) {
	store, random := openStore(b, newConfig()), rand.New(rand.NewPCG(1, 1))
	defer store.Close()
	commitGroundRecords := func(count int) []*recordstore.Record {
		records := newRecords(random, count)
		for _, record := range records {
			clear(record.ID[:4])
		}
		slices.SortFunc(records, recordstore.CompareRecords)
		records = slices.CompactFunc(records, func(a, b *recordstore.Record) bool { return a.ID == b.ID })
		require.NoError(b, store.Commit(0, records, nil))
		return records
	}
	records := commitGroundRecords(2_000_000)
	require.NoError(b, store.Compact(newConfig().ShardCount, isNeverObsolete))
	runLookups := func(b *testing.B) {
		for b.Loop() {
			actual, err := readOutputs(store.current, records[random.IntN(len(records))].ID)
			require.True(b, err == nil && len(actual) == 1)
		}
	}
	b.Run("base", runLookups)
	for range maxRunsPerShard {
		commitGroundRecords(1000)
	}
	b.Run("base and runs", runLookups)
}
