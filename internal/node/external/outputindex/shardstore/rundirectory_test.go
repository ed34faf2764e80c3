package shardstore

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

func TestOpenReadsNoRecordOfARun(t *testing.T) {
	config := newConfig()
	store, expected := newFilledStore(t, config, 64)
	run := store.current.shards[0].runs[0]
	require.NoError(t, store.Close())
	file, err := config.FileSystem.OpenReadWrite(store.directory.getPath(run.description.Number.getFileName()), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, run.recordCount*recordBytes), 0)
	require.NoError(t, err)
	require.NoError(t, file.Close())

	store = openStore(t, config)
	defer store.Close()
	require.NotNil(t, store.metadata)
	requireNoWrongAnswer(t, store, expected)
}

func TestRunWithoutADirectoryOpensWhole(t *testing.T) {
	config, expected := newConfig(), model{}
	config.ShardCount = 3 * maxGroupCount
	store, records := openStore(t, config), newRecords(rand.New(rand.NewPCG(1, 1)), 500)
	expected.commitRecords(t, store, 0, records)
	stored, err := store.directory.readManifest()
	require.NoError(t, err)
	for index, group := range listGroups(store.current.shards) {
		run, err := store.directory.createTable(func(writer *tableWriter) error {
			for _, record := range selectGroupRecords(group, records) {
				require.NoError(t, writer.addVersion(record, 0))
			}
			return nil
		})
		require.NoError(t, err)
		stored.Runs[index][0] = run.description
	}
	require.NoError(t, store.directory.writeManifest(stored))
	require.NoError(t, store.Close())

	store = openStore(t, config)
	defer store.Close()
	actual, err := readOutputs(store.current, slices.Collect(maps.Keys(expected))...)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	actual, err = scanRange(t, store.current, recordstore.NewPrefixRange(nil))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func FuzzDecodeRunDirectory(f *testing.F) {
	f.Add(uint32(1), uint32(1), []byte{7, 8, 2, 1, 0})
	f.Add(uint32(3), uint32(0), []byte{})
	f.Add(uint32(0), uint32(1<<31), []byte{})
	f.Fuzz(func(t *testing.T, shardIndex, entryCount uint32, rest []byte) {
		words := []uint32{shardIndex, 1, entryCount}
		for _, word := range rest {
			words = append(words, uint32(word))
		}
		if err := costtest.Check(t, 4*len(words), func() error { _, err := decodeRunDirectory(words, 3); return err }); err != nil {
			require.ErrorIs(t, err, errkind.ErrCorrupt)
		}
	})
}
