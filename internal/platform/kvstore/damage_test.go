package kvstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	storeDirectory = "/data/store"
	// The fixture has tableRecordCount records in one table, and the others in several logs.
	fixtureRecordCount = 1500
	tableRecordCount   = 200
	fixtureValueBytes  = 1000
	reactionTimeout    = 20 * time.Second
)

func buildFixtureRecord(index int) (key, value []byte) {
	key, value = binary.BigEndian.AppendUint16([]byte{'k'}, uint16(index)), make([]byte, fixtureValueBytes)
	_, _ = rand.NewChaCha8([32]byte{key[1], key[2]}).Read(value[:fixtureValueBytes/2])
	return key, value
}

func createFixture(t testing.TB) *vfs.MemFS {
	filesystem := vfs.NewCrashableMem()
	db, err := openDatabase(filesystem)
	require.NoError(t, err)
	for index := range fixtureRecordCount {
		if index == tableRecordCount {
			require.NoError(t, db.Flush())
		}
		key, value := buildFixtureRecord(index)
		require.NoError(t, db.Set(key, value, pebble.NoSync))
	}
	require.NoError(t, db.Close())
	return filesystem
}

func cloneFiles(filesystem *vfs.MemFS) *vfs.MemFS {
	return filesystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func listPaths(t testing.TB, filesystem vfs.FS, suffix string) (paths []string) {
	names, err := filesystem.List(storeDirectory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, filesystem.PathJoin(storeDirectory, name))
		}
	}
	return paths
}

func readFile(t testing.TB, filesystem vfs.FS, path string) []byte {
	var content bytes.Buffer
	_, err := copyPrefix(&content, filesystem, path, math.MaxInt64)
	require.NoError(t, err)
	return content.Bytes()
}

func damageFile(t *testing.T, filesystem vfs.FS, path, damage string) {
	content := readFile(t, filesystem, path)
	switch {
	case damage == "deleted":
		require.NoError(t, filesystem.Remove(path))
		return
	case len(content) == 0:
	case damage == "truncated":
		content = content[:len(content)-1]
	default:
		content[len(content)/3] ^= 1
	}
	require.NoError(t, durablefs.ReplaceFile(filesystem, path, path+".tmp", content))
}

func countMissingRecords(t *testing.T, filesystem vfs.FS) (missingCount int, err error) {
	db, err := openDatabase(NewMonitor().WrapFS(filesystem, errTestStore))
	if err != nil {
		return 0, err
	}
	defer db.Close()
	for index := range fixtureRecordCount {
		key, expected := buildFixtureRecord(index)
		value, found, err := Get(db, key)
		if err != nil {
			return 0, err
		}
		if require.True(t, !found || bytes.Equal(expected, value)); !found {
			missingCount++
		}
	}
	return missingCount, nil
}

var errTestStore = errors.New("test store")

func newSalvage(filesystem vfs.FS) Salvage {
	return Salvage{
		Directory: storeDirectory, Identity: Identity{FormatVersion: 1}, Options: &pebble.Options{FS: filesystem}, Logger: slog.New(slog.DiscardHandler),
		IsValidRecord: func(_, value []byte) bool { return len(value) == fixtureValueBytes },
	}
}

func TestDamageToAnyFileIsHarmlessOrReportedAndSalvaged(t *testing.T) {
	fixture := createFixture(t)
	logPaths, tablePath := listPaths(t, fixture, logSuffix), listPaths(t, fixture, tableSuffix)[0]
	for _, path := range listPaths(t, fixture, "") {
		for _, damage := range []string{"deleted", "truncated", "flipped"} {
			if damage == "deleted" && path == logPaths[len(logPaths)-1] {
				continue // That leaves an earlier state, as an old disk does.
			}
			t.Run(fixture.PathBase(path)+" "+damage, func(t *testing.T) {
				filesystem := cloneFiles(fixture)
				damageFile(t, filesystem, path, damage)
				missingCount, err := countMissingRecords(t, filesystem)
				if require.Zero(t, missingCount); err == nil {
					return
				}
				require.ErrorIs(t, err, errkind.ErrCorrupt)

				damagedDirectory, err := newSalvage(filesystem).ReplaceDatabase(t.Context())
				require.NoError(t, err)
				if path != tablePath {
					require.Equal(t, readFile(t, fixture, tablePath), readFile(t, filesystem, strings.Replace(tablePath, storeDirectory, damagedDirectory, 1)))
				}
				maxMissingCount := 0
				if holdsRecords := path == tablePath || slices.Contains(logPaths, path); holdsRecords && damage == "deleted" {
					maxMissingCount = len(readFile(t, fixture, path)) / (fixtureValueBytes / 2)
				} else if holdsRecords && damage == "flipped" {
					maxMissingCount = 5 // one block of a table
				}
				missingCount, err = countMissingRecords(t, filesystem)
				require.NoError(t, err)
				require.LessOrEqual(t, missingCount, maxMissingCount)
			})
		}
	}
}

func TestPowerLossDuringSalvageLosesNoRecord(t *testing.T) {
	filesystem := createFixture(t)
	damageFile(t, filesystem, listPaths(t, filesystem, tableSuffix)[0], "truncated")
	filesystem = cloneFiles(filesystem)
	var (
		mutex  sync.Mutex
		images []*vfs.MemFS
	)
	_, err := newSalvage(errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename {
			mutex.Lock()
			defer mutex.Unlock()
			images = append(images, filesystem.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))).ReplaceDatabase(t.Context())
	require.NoError(t, err)
	for _, image := range append(images, filesystem.CrashClone(vfs.CrashCloneCfg{})) {
		if _, err := countMissingRecords(t, image); errors.Is(err, errkind.ErrCorrupt) {
			_, err = newSalvage(image).ReplaceDatabase(t.Context())
			require.NoError(t, err)
		}
		missingCount, err := countMissingRecords(t, image)
		require.NoError(t, err)
		require.Zero(t, missingCount)
	}
}

func TestSalvageRefusesAnotherNetworksRecords(t *testing.T) {
	salvage := newSalvage(createFixture(t))
	salvage.Identity.NetworkHash[0] = 1
	_, err := salvage.ReplaceDatabase(t.Context())
	require.ErrorContains(t, err, "belongs to the network")
}

// exitingFS implements ProcessExiter.
type exitingFS struct {
	vfs.FS
	causes chan error
}

func (f exitingFS) ExitProcess(cause error) {
	f.causes <- cause
	select {}
}

func waitForFailure(t *testing.T, failures <-chan error) (err error) {
	select {
	case err = <-failures:
	case <-time.After(reactionTimeout):
		t.Fatalf("no failure was reported within %s", reactionTimeout)
	}
	return err
}

func TestFailedTableWriteEndsTheProcess(t *testing.T) {
	var hasFailed atomic.Bool
	filesystem := exitingFS{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, tableSuffix) && !hasFailed.Swap(true) {
			return syscall.EIO
		}
		return nil
	})), make(chan error, 1)}
	db, err := openDatabase(filesystem)
	require.NoError(t, err)
	_, err = db.AsyncFlush()
	require.NoError(t, err)
	require.ErrorIs(t, waitForFailure(t, filesystem.causes), syscall.EIO)
}

func TestCorruptionThatACompactionFindsReachesTheMonitor(t *testing.T) {
	filesystem, monitor := createFixture(t), NewMonitor()
	damageFile(t, filesystem, listPaths(t, filesystem, tableSuffix)[0], "flipped")
	db, err := openDatabase(monitor.WrapFS(filesystem, errTestStore))
	require.NoError(t, err)
	defer db.Close()
	key, value := buildFixtureRecord(0)
	for range 4 { // Overlapping tables start a compaction.
		require.NoError(t, errors.Join(db.Set(key, value, pebble.NoSync), db.Flush()))
	}
	err = waitForFailure(t, monitor.failures)
	require.ErrorIs(t, err, errkind.ErrCorrupt)
	require.ErrorIs(t, err, errTestStore)
}

func TestTruncationOfAnOpenTableReachesTheMonitor(t *testing.T) {
	directory, monitor := t.TempDir(), NewMonitor()
	db, err := Open(directory, Identity{FormatVersion: 1}, &pebble.Options{FS: monitor.WrapFS(vfs.Default, errTestStore)}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer db.Close()
	var keys [][]byte
	for index := range tableRecordCount {
		key, value := buildFixtureRecord(index)
		require.NoError(t, db.Set(key, value, pebble.NoSync))
		keys = append(keys, key)
	}
	require.NoError(t, db.Flush())
	_, _, err = Get(db, keys[0]) // This opens the table.
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(directory, "*"+tableSuffix))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(paths[0], fixtureValueBytes))

	_, _, err = Get(db, keys[len(keys)-1])
	require.ErrorIs(t, err, errkind.ErrCorrupt)
	require.ErrorIs(t, waitForFailure(t, monitor.failures), errTestStore)
}

func TestDamagedChunkLengthLosesNoRecord(t *testing.T) {
	const lengthOffset = 4
	filesystem := createFixture(t)
	paths := listPaths(t, filesystem, logSuffix)
	path := paths[len(paths)-2]
	logNumber, _ := parseFileNumber(filesystem.PathBase(path), logSuffix)
	countRecords := func(content []byte) (recordCount int) {
		scanLog(content, logNumber, func(_, _ []byte) { recordCount++ })
		return recordCount
	}
	expectedCount := countRecords(readFile(t, filesystem, path))
	require.Greater(t, expectedCount, 2*logBlockBytes/fixtureValueBytes)
	for bit := range 16 {
		content := readFile(t, filesystem, path)
		content[logBlockBytes+lengthOffset+bit/8] ^= 1 << (bit % 8)
		require.Equal(t, expectedCount, countRecords(content), "bit %d", bit)
	}
}

func FuzzScanFile(f *testing.F) {
	filesystem := vfs.NewMem()
	db, err := openDatabase(filesystem)
	require.NoError(f, err)
	require.NoError(f, errors.Join(writeRecords(db, func(int) {}), db.Close()))
	for _, suffix := range []string{logSuffix, tableSuffix} {
		for _, path := range listPaths(f, filesystem, suffix) {
			number, _ := parseFileNumber(filesystem.PathBase(path), suffix)
			f.Add(readFile(f, filesystem, path), number)
		}
	}
	f.Fuzz(func(t *testing.T, content []byte, number uint64) {
		checkRecord := func(key, value []byte) {
			if len(key) == 2 && key[0] == 'k' && len(value) > 100 {
				_, expected := buildRecord(int(key[1]))
				require.Equal(t, expected, value)
			}
		}
		scanLog(content, number, checkRecord)
		scanTable(content, checkRecord)
	})
}
