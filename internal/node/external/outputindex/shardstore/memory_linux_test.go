package shardstore

import (
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

const limitedRecordCount = 20_000

// openLimitedStore returns a store on disk that has only bases.
func openLimitedStore(t *testing.T, maxCachedBytes uint64) (*Store, Config, model) {
	config, expected := newConfig(), model{}
	config.FileSystem, config.Directory, config.MaxCachedBytes = vfs.Default, t.TempDir(), maxCachedBytes
	store := openStore(t, config)
	expected.commitRecords(t, store, 0, newRecords(rand.New(rand.NewPCG(1, 1)), limitedRecordCount))
	require.NoError(t, store.Compact(config.ShardCount, isNeverObsolete))
	return store, config, expected
}

func countCachedPages(t *testing.T, mapped *table) (count int) {
	flags := make([]byte, (len(mapped.data)-1)/os.Getpagesize()+1)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped.data[0])), uintptr(len(mapped.data)), uintptr(unsafe.Pointer(&flags[0])))
	require.Zero(t, errno)
	for _, flag := range flags {
		count += int(flag & 1)
	}
	return count
}

func TestOnlyTheTablesBeyondTheLimitLeaveThePageCache(t *testing.T) {
	store, config, expected := openLimitedStore(t, limitedRecordCount*recordBytes/2)
	defer store.Close()
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Statfs(config.Directory, &fileSystem))
	if fileSystem.Type == unix.TMPFS_MAGIC {
		t.Skip("the files of tmpfs cannot leave the page cache")
	}
	shards := store.current.shards
	require.True(t, store.current.ExceedsMemory())
	require.Equal(t, []*table{shards[1].base, shards[2].base}, store.evictor.tables)
	require.Eventually(t, func() bool { return countCachedPages(t, shards[1].base)+countCachedPages(t, shards[2].base) == 0 }, time.Minute, 10*time.Millisecond)

	store.evictor.stop()
	id := *shards[2].base.getRecord(0).getID()
	require.NoError(t, store.directory.evictPages(shards[2].base))
	store.current.StartReads([]bitcoin.OutputID{id})()
	require.Eventually(t, func() bool { return countCachedPages(t, shards[2].base) == 1 }, time.Minute, time.Millisecond)

	actual, err := readOutputs(store.current, slices.Collect(maps.Keys(expected))...)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestFilterSparesAbsentTxidsTheDiskAndOnlyALargeStoreHasOne(t *testing.T) {
	countReadingLookups := func(store *Store, expected model) (count int) {
		for id := range expected {
			id[27]++ // The bucket of a stored txid is the worst case.
			if store.current.StartReads([]bitcoin.OutputID{id}) != nil {
				count++
			}
			actual, err := scanRange(t, store.current, recordstore.NewPrefixRange(id[:bitcoin.OutputIDPrefixBytes]))
			require.NoError(t, err)
			require.Empty(t, actual)
		}
		return count
	}
	store, config, expected := openLimitedStore(t, 0)
	require.Empty(t, store.current.shards[0].baseFilter)
	require.NoError(t, store.Close())

	config.MaxCachedBytes = 1
	store = openStore(t, config)
	require.Equal(t, len(expected), countReadingLookups(store, expected))
	require.NoError(t, store.Compact(config.ShardCount, isNeverObsolete))
	require.NoError(t, store.Close())
	store = openStore(t, config)
	require.Less(t, countReadingLookups(store, expected), len(expected)/50)

	path := store.directory.getPath(store.current.shards[0].base.description.Number.getFileName())
	require.NoError(t, store.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)-1] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	store = openStore(t, config)
	require.Nil(t, store.metadata, "a damaged filter must discard the store")
	require.NoError(t, store.Close())
}
