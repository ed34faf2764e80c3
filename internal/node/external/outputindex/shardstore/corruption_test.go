package shardstore

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// newFilledStore returns a store whose runs add records to its bases, and overwrite some.
func newFilledStore(t *testing.T, config Config, recordCount int) (*Store, model) {
	store, expected := openStore(t, config), model{}
	records := newRecords(rand.New(rand.NewPCG(1, 1)), recordCount)
	expected.commitRecords(t, store, 0, slices.Clone(records[:recordCount*3/4]))
	require.NoError(t, store.Compact(config.ShardCount, isNeverObsolete))
	for _, record := range records {
		record.SpentHeight = 2
	}
	expected.commitRecords(t, store, 0, records[recordCount/2:])
	return store, expected
}

// requireNoWrongAnswer reads each output by both methods, and requires that a full scan fails.
func requireNoWrongAnswer(t *testing.T, store *Store, expected model) {
	requireAnswer := func(expected, actual model, err error) {
		if !errors.Is(err, errkind.ErrCorrupt) {
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
	for id, versions := range expected {
		actual, err := readOutputs(store.current, id)
		requireAnswer(model{id: versions}, actual, err)
		actual, err = scanRange(t, store.current, recordstore.IDRange{First: id, Last: id})
		requireAnswer(model{id: versions}, actual, err)
	}
	_, err := scanRange(t, store.current, recordstore.NewPrefixRange(nil))
	require.ErrorIs(t, err, errkind.ErrCorrupt)
	require.ErrorIs(t, err, ErrTableCorrupt)
}

func TestFlippedBitInAnyByteOfARecordIsNeverAnAnswer(t *testing.T) {
	store, expected := newFilledStore(t, newConfig(), 16)
	defer store.Close()
	for _, damaged := range store.current.listTables() {
		for offset := range damaged.recordCount * recordBytes {
			mask := byte(1) << ((offset + offset/recordBytes) % 8)
			damaged.data[offset] ^= mask
			requireNoWrongAnswer(t, store, expected)
			damaged.data[offset] ^= mask
		}
	}
}

func TestMisdirectedRecordIsNeitherAnAnswerNorMerged(t *testing.T) {
	store, expected := newFilledStore(t, newConfig(), 64)
	defer store.Close()
	shards := store.current.shards
	for _, source := range []*encodedRecord{shards[0].base.getRecord(1), shards[1].base.getRecord(0)} {
		*shards[0].base.getRecord(0) = *source
		requireNoWrongAnswer(t, store, expected)
		require.ErrorIs(t, store.Compact(len(shards), isNeverObsolete), errkind.ErrCorrupt)
	}
}

func TestTruncationOfAMappedTableIsNeitherAnAnswerNorMerged(t *testing.T) {
	config := newConfig()
	config.FileSystem, config.Directory = vfs.Default, t.TempDir()
	store, expected := newFilledStore(t, config, 400)
	defer store.Close()
	path := filepath.Join(config.Directory, store.current.shards[0].base.description.Number.getFileName())
	// The rest of the last page reads as zeros, and later pages raise SIGBUS.
	require.NoError(t, os.Truncate(path, 1000))
	requireNoWrongAnswer(t, store, expected)
	require.NoError(t, os.Truncate(path, 0))
	err := store.Compact(1, isNeverObsolete)
	require.ErrorIs(t, err, errkind.ErrCorrupt)
	require.ErrorContains(t, err, "memory fault")
}

func TestOpenDiscardsAStoreWithADamagedFile(t *testing.T) {
	for name, damageContent := range map[string]func([]byte) []byte{
		"truncated":   func(content []byte) []byte { return content[:len(content)-1] },
		"flipped bit": func(content []byte) []byte { return append(content[:len(content)-1], content[len(content)-1]^1) },
	} {
		for fileIndex := range 3 {
			config := newConfig()
			config.FileSystem, config.Directory = vfs.Default, t.TempDir()
			store, _ := newFilledStore(t, config, 64)
			first := store.current.shards[0]
			fileName := []string{manifestName, first.base.description.Number.getFileName(), first.runs[0].description.Number.getFileName()}[fileIndex]
			require.NoError(t, store.Close())
			content, err := os.ReadFile(store.directory.getPath(fileName))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(store.directory.getPath(fileName), damageContent(content), 0o600))

			store = openStore(t, config)
			require.Nil(t, store.metadata, "%s %s", name, fileName)
			names, err := config.FileSystem.List(config.Directory)
			require.NoError(t, err)
			require.Equal(t, []string{lockName}, names)
			require.NoError(t, store.Close())
		}
	}
}
