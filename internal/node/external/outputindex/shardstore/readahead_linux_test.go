package shardstore

import (
	"fmt"
	"maps"
	"math"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/process"
)

// hasReadahead reports the kernel's flags of the mapping of mapped.
func hasReadahead(t *testing.T, mapped *table) bool {
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	flags := regexp.MustCompile(fmt.Sprintf(`(?ms)^%x-.*?^VmFlags:(.*?)$`, &mapped.data[0])).FindSubmatch(mappings)
	require.NotNil(t, flags)
	return !slices.Contains(strings.Fields(string(flags[1])), "rr")
}

func TestTablesThatExceedMemoryHaveReadaheadOnlyDuringAScan(t *testing.T) {
	config := newConfig()
	config.FileSystem, config.Directory = vfs.Default, t.TempDir()
	store := openStore(t, config)
	defer store.Close()
	model{}.commitRecords(t, store, 0, []*recordstore.Record{{Height: 1}})
	require.NoError(t, store.Compact(config.ShardCount, isNeverObsolete))
	base := store.current.shards[0].base
	require.True(t, hasReadahead(t, base))
	require.Less(t, process.ReadAvailableMemory(), uint64(math.MaxUint64))

	store.directory.adviseReadahead(store.current.listTables(), uint64(len(base.data))-1)
	require.False(t, hasReadahead(t, base))
	var flagsDuringScan []bool
	require.NoError(t, store.current.ScanRange(recordstore.NewPrefixRange(nil), func([]recordstore.Version) bool {
		flagsDuringScan = append(flagsDuringScan, hasReadahead(t, base))
		return true
	}))
	require.Equal(t, []bool{true}, flagsDuringScan)
	require.False(t, hasReadahead(t, base))

	store.directory.adviseReadahead(store.current.listTables(), uint64(len(base.data)))
	require.True(t, hasReadahead(t, base))
}

func TestOverlappedReadsReturnTheSameVersions(t *testing.T) {
	config := newConfig()
	config.FileSystem, config.Directory = vfs.Default, t.TempDir()
	store, expected := newFilledStore(t, config, 3*diskLookupsPerBatch)
	defer store.Close()
	store.directory.adviseReadahead(store.current.listTables(), 0)
	actual, err := readOutputs(store.current, slices.Collect(maps.Keys(expected))...)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestScanWithoutReadaheadDoesNotFaultForEachPageOfARun(t *testing.T) {
	const recordCount = 10_000
	config := newConfig()
	config.FileSystem, config.Directory, config.ShardCount = vfs.Default, t.TempDir(), 16
	store := openStore(t, config)
	defer store.Close()
	records := make([]*recordstore.Record, recordCount)
	for index := range records {
		records[index] = &recordstore.Record{ID: deriveColdID(index, recordCount, 0)}
	}
	require.NoError(t, store.Commit(0, records, nil))
	store.directory.adviseReadahead(store.current.listTables(), 0)
	for _, member := range store.current.listTables() {
		if member.isMapped {
			evictTable(t, store, member)
		}
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	visitedCount := 0
	require.NoError(t, store.current.ScanRange(recordstore.NewPrefixRange(nil), func([]recordstore.Version) bool {
		visitedCount++
		return true
	}))
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	require.Equal(t, recordCount, visitedCount)
	require.Less(t, int(after.Majflt-before.Majflt), recordCount*recordBytes/os.Getpagesize()/2)
}

func TestCatchUpTradesSpaceForWritesOnlyWhileTheTablesFitInMemory(t *testing.T) {
	config := newConfig()
	config.ShardCount = 256
	store := openStore(t, config)
	defer store.Close()
	countCompactions := func(isCatchingUp bool) int {
		store.mergeBudget = 32 * 16_000 // The records of one flush of full blocks.
		return store.ScheduleCompactions(isCatchingUp)
	}
	store.directory.MaxRotationCommits = config.ShardCount
	require.Less(t, countCompactions(true), countCompactions(false))
	store.directory.exceedsMemory.Store(true)
	require.Equal(t, countCompactions(false), countCompactions(true))
}
