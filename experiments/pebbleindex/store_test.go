package pebbleindex

import (
	"encoding/binary"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

func newConfig() Config {
	return Config{FileSystem: vfs.NewMem(), Directory: "index", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
}

func TestPartitionsCoverEveryRecordOfAMultiTableCommitOnce(t *testing.T) {
	const recordCount = 2 * minRecordsPerTable
	store, err := Open(newConfig())
	require.NoError(t, err)
	defer store.Close()
	records := make([]*recordstore.Record, recordCount)
	for index := range records {
		records[index] = &recordstore.Record{Height: 1, Value: uint64(index)}
		binary.BigEndian.PutUint32(records[index].ID[:], uint32(index)*(1<<32/recordCount))
	}
	require.NoError(t, store.Commit(7, records, []byte("metadata")))

	visitedCount, mismatchCount := 0, 0
	for range partitionCount {
		require.NoError(t, store.Compact(1, func(versions []recordstore.Version, position int) bool {
			if versions[position] != (recordstore.Version{Record: *records[visitedCount], Branch: 7}) {
				mismatchCount++
			}
			visitedCount++
			return false
		}))
	}
	require.Equal(t, recordCount, visitedCount)
	require.Zero(t, mismatchCount)
}

func TestOpenRefusesAnotherNetworkAndKeepsTheData(t *testing.T) {
	config := newConfig()
	store, err := Open(config)
	require.NoError(t, err)
	require.NoError(t, store.Commit(0, nil, []byte("metadata")))
	require.NoError(t, store.Close())

	otherNetwork := config
	otherNetwork.NetworkHash[0]++
	_, err = Open(otherNetwork)
	require.ErrorContains(t, err, "belongs to the network")

	store, err = Open(config)
	require.NoError(t, err)
	defer store.Close()
	metadata, err := store.ReadMetadata()
	require.NoError(t, err)
	require.Equal(t, "metadata", string(metadata))
}
