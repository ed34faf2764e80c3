package kvstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// writeFixtureRecords writes the records from firstIndex to below endIndex.
func writeFixtureRecords(t *testing.T, db *pebble.DB, firstIndex, endIndex int) {
	for index := firstIndex; index < endIndex; index++ {
		key, value := buildFixtureRecord(index)
		require.NoError(t, db.Set(key, value, pebble.NoSync))
	}
	require.NoError(t, db.LogData(nil, pebble.Sync))
}

func replaceContent(t *testing.T, filesystem vfs.FS, path string, content []byte) {
	require.NoError(t, durablefs.ReplaceFile(filesystem, path, path+".tmp", content))
}

// copyFilesOver does what cp does to an existing directory.
func copyFilesOver(t *testing.T, source, destination vfs.FS) {
	for _, path := range listPaths(t, source, "") {
		replaceContent(t, destination, path, readFile(t, source, path))
	}
}

// listRecordEnds returns the offsets in the first block at which a log can end without a torn record.
func listRecordEnds(content []byte, logNumber uint64) []int {
	offsets := []int{0}
	for end := 0; end+chunkHeaderBytes <= min(len(content), logBlockBytes); {
		chunk, isIntact := findChunk(content[end:], logNumber)
		if !isIntact || chunk[chunkTypeOffset] != fullChunk {
			break
		}
		end += len(chunk)
		offsets = append(offsets, end)
	}
	return offsets
}

// requirePrefixOrError returns the number of records, which must be the first ones, or false if the database reports damage.
func requirePrefixOrError(t *testing.T, filesystem vfs.FS) (recordCount int, isOpened bool) {
	db, err := openDatabase(NewMonitor().WrapFS(filesystem, errTestStore))
	if err != nil {
		require.ErrorIs(t, err, errkind.ErrCorrupt)
		return 0, false
	}
	defer db.Close()
	for index := range fixtureRecordCount {
		key, expected := buildFixtureRecord(index)
		value, found, err := Get(db, key)
		if err != nil {
			require.ErrorIs(t, err, errkind.ErrCorrupt)
			return 0, false
		}
		if found {
			require.Equal(t, recordCount, index, "the index of the record after the first %d", recordCount)
			require.Equal(t, expected, value)
			recordCount++
		}
	}
	return recordCount, true
}

func TestLogThatEndsAtAnEarlierRecordIsReported(t *testing.T) {
	fixture := createFixture(t)
	paths := listPaths(t, fixture, logSuffix)
	require.Greater(t, len(paths), 1)
	for _, path := range paths {
		content := readFile(t, fixture, path)
		logNumber, _ := parseFileNumber(fixture.PathBase(path), logSuffix)
		ends := listRecordEnds(content, logNumber)
		for _, length := range []int{0, ends[len(ends)/2], ends[max(len(ends)-2, 0)]} {
			filesystem := cloneFiles(fixture)
			replaceContent(t, filesystem, path, content[:length])
			recordCount, isOpened := requirePrefixOrError(t, filesystem)
			require.True(t, !isOpened || recordCount == fixtureRecordCount, "%s with %d bytes has %d records", path, length, recordCount)
		}
	}
}

func TestLogThatIsDeletedWithItsLinkIsReported(t *testing.T) {
	filesystem := createFixture(t)
	paths := listPaths(t, filesystem, logSuffix)
	path := paths[len(paths)-2]
	require.NoError(t, errors.Join(filesystem.Remove(path), filesystem.Remove(getLinkPath(path))))
	_, err := openDatabase(filesystem)
	require.ErrorIs(t, err, errkind.ErrCorrupt)
}

// createBackups returns copies of one database in the order of their age. It is flushed and reopened between some of them.
func createBackups(t *testing.T, random *rand.Rand) (backups []*vfs.MemFS) {
	const backupCount = 6
	filesystem := vfs.NewCrashableMem()
	db, err := openDatabase(filesystem)
	require.NoError(t, err)
	for index := range backupCount {
		writeFixtureRecords(t, db, index*fixtureRecordCount/backupCount, (index+1)*fixtureRecordCount/backupCount)
		backups = append(backups, cloneFiles(filesystem))
		switch random.IntN(5) {
		case 0:
			require.NoError(t, db.Flush())
		case 1:
			require.NoError(t, db.Close())
			db, err = openDatabase(filesystem)
			require.NoError(t, err)
		}
	}
	require.NoError(t, db.Close())
	return append(backups, filesystem)
}

func TestOlderFilesLeaveAPrefixOrAreReported(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			backups := createBackups(t, random)
			latest := backups[len(backups)-1]
			for _, backup := range backups {
				filesystem := cloneFiles(latest)
				copyFilesOver(t, backup, filesystem)
				requirePrefixOrError(t, filesystem)
			}
			backup := backups[random.IntN(len(backups))]
			for _, path := range listPaths(t, backup, "") {
				filesystem := cloneFiles(latest)
				replaceContent(t, filesystem, path, readFile(t, backup, path))
				recordCount, isOpened := requirePrefixOrError(t, filesystem)
				require.True(t, !isOpened || recordCount == fixtureRecordCount, "an older %s leaves %d records", path, recordCount)
			}
		})
	}
}

func TestFilesOfASeparatelyRunCopyAreRefused(t *testing.T) {
	ancestor := createFixture(t)
	first, second := cloneFiles(ancestor), cloneFiles(ancestor)
	for _, filesystem := range []vfs.FS{first, second, first} {
		_, isOpened := requirePrefixOrError(t, filesystem)
		require.True(t, isOpened)
	}
	copyFilesOver(t, ancestor, first)
	recordCount, _ := requirePrefixOrError(t, first)
	require.Equal(t, fixtureRecordCount, recordCount)

	copyFilesOver(t, second, first)
	_, err := openDatabase(first)
	require.ErrorIs(t, err, ErrMixedCopies)
}
