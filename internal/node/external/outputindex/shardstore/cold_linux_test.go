package shardstore

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/process"
)

var (
	coldDirectory   = flag.String("cold.directory", "", "directory that keeps the store of BenchmarkCold between runs")
	coldBaseRecords = flag.Int("cold.base", 16_000_000, "records in the bases of BenchmarkCold")
	coldRunCount    = flag.Int("cold.runs", 64, "runs of BenchmarkCold")
	coldFillsMemory = flag.Bool("cold.fill", false, "let BenchmarkCold allocate all available memory but half the size of its store; only for a dedicated machine")
)

const (
	// coldRunRecords is a flush of 32 full blocks.
	coldRunRecords = 512_000
	coldShardCount = 256
)

// deriveColdID returns ascending ids for the indexes below count, two for each txid.
func deriveColdID(index, count int, seed uint64) (id bitcoin.OutputID) {
	stride := math.MaxUint64 / uint64(count/2)
	binary.BigEndian.PutUint64(id[:], uint64(index/2)*stride+rand.NewPCG(seed, uint64(index/2)).Uint64()%stride)
	id[len(id)-1] = byte(index % 2)
	return id
}

func fillColdStore(b *testing.B, store *Store) {
	loader, index := store.NewLoader(coldShardCount), 0
	defer loader.Release()
	for shardIndex := range coldShardCount {
		var records []recordstore.Record
		for ; index < *coldBaseRecords; index++ {
			record := recordstore.Record{ID: deriveColdID(index, *coldBaseRecords, 0)}
			if actual, _ := locateID(&record.ID, coldShardCount); actual != shardIndex {
				break
			}
			records = append(records, record)
		}
		require.NoError(b, loader.WriteShard(shardIndex, 0, records))
	}
	require.NoError(b, loader.Commit([]byte("metadata")))
	for run := range uint64(*coldRunCount) {
		records := make([]*recordstore.Record, coldRunRecords)
		for index := range records {
			records[index] = &recordstore.Record{ID: deriveColdID(index, coldRunRecords, run+1)}
		}
		require.NoError(b, store.Commit(0, records, []byte("metadata")))
	}
}

// evictTable removes evicted from the page cache.
func evictTable(b testing.TB, store *Store, evicted *table) {
	require.NoError(b, store.directory.evictPages(evicted))
}

// BenchmarkCold measures a store whose files are not in the page cache. Run it with -benchtime 1x.
func BenchmarkCold(b *testing.B) {
	config := newConfig()
	config.FileSystem, config.Directory, config.ShardCount = vfs.Default, *coldDirectory, coldShardCount
	if config.Directory == "" {
		config.Directory = b.TempDir()
	}
	store := openStore(b, config)
	defer func() { require.NoError(b, store.Close()) }()
	if store.metadata == nil {
		fillColdStore(b, store)
	}
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			for _, member := range store.current.listTables() {
				evictTable(b, store, member)
			}
			require.NoError(b, store.Close())
			startBytes := process.CountDiskReadBytes()
			b.StartTimer()
			store = openStore(b, config)
			b.ReportMetric(float64(process.CountDiskReadBytes()-startBytes)/1e6, "MB-read")
		}
	})
	b.Run("scan", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			store.directory.adviseReadahead(store.current.listTables(), 0)
			for _, member := range store.current.listTables() {
				evictTable(b, store, member)
			}
			b.StartTimer()
			for firstByte := range byte(getGroupSize(coldShardCount)) {
				require.NoError(b, store.current.ScanRange(recordstore.NewPrefixRange([]byte{firstByte}), func([]recordstore.Version) bool { return true }))
			}
		}
	})
	measureLookups := measureHalfCachedLookups
	if *coldFillsMemory {
		fillMemory(b, store)
		measureLookups = measureSustainedLookups
	}
	for _, test := range []struct {
		name                   string
		workerCount, batchSize int
	}{{"workers=1/batch=100", 1, 100}, {"workers=4/batch=100", 4, 100}, {"workers=4/batch=10", 4, 10}, {"workers=1/batch=1", 1, 1}} {
		b.Run(test.name, func(b *testing.B) { measureLookups(b, store, test.workerCount, test.batchSize) })
	}
}

// measureHalfCachedLookups imitates a store of twice the memory: every second base is cached, and the
// lookups are too few to cache much of the others.
func measureHalfCachedLookups(b *testing.B, store *Store, workerCount, batchSize int) {
	const lookupCount = 40_000
	for b.Loop() {
		b.StopTimer()
		store.directory.adviseReadahead(store.current.listTables(), math.MaxUint64)
		for index, member := range store.current.shards {
			if index%2 == 0 {
				evictTable(b, store, member.base)
			} else {
				require.NoError(b, store.directory.prefaultTable(member.base))
			}
		}
		store.directory.adviseReadahead(store.current.listTables(), 0)
		b.StartTimer()
		runColdLookups(b, store, lookupCount, workerCount, batchSize)
	}
	b.ReportMetric(lookupCount*float64(b.N)/b.Elapsed().Seconds(), "queries/s")
}

// fillMemory leaves the page cache half of the size of store.
func fillMemory(b *testing.B, store *Store) {
	byteCount := int(process.ReadAvailableMemory())
	for _, member := range store.current.listTables() {
		byteCount -= len(member.data) / 2
	}
	if byteCount > 0 {
		allocated, err := unix.Mmap(-1, 0, byteCount, unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, unix.Munmap(allocated)) })
	}
	store.directory.adviseReadahead(store.current.listTables(), process.ReadAvailableMemory())
	runColdLookups(b, store, *coldBaseRecords*recordBytes/os.Getpagesize(), 4, 100) // It fills the page cache.
}

// measureSustainedLookups includes the cost of reclaiming pages.
func measureSustainedLookups(b *testing.B, store *Store, workerCount, batchSize int) {
	lookupCount := 100_000 * workerCount
	for b.Loop() {
		runColdLookups(b, store, lookupCount, workerCount, batchSize)
	}
	b.ReportMetric(float64(lookupCount*b.N)/b.Elapsed().Seconds(), "queries/s")
}

func runColdLookups(b *testing.B, store *Store, lookupCount, workerCount, batchSize int) {
	var workers errgroup.Group
	for range workerCount {
		workers.Go(func() (err error) {
			ids := make([]bitcoin.OutputID, batchSize)
			for foundCount := 0; foundCount < lookupCount/workerCount && err == nil; {
				for index := range ids {
					ids[index] = deriveColdID(rand.IntN(*coldBaseRecords), *coldBaseRecords, 0)
				}
				err = store.current.ReadOutputs(ids, func(int, []recordstore.Version) { foundCount++ })
			}
			return err
		})
	}
	require.NoError(b, workers.Wait())
}
