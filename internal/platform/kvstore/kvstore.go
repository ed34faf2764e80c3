// Package kvstore opens Pebble databases that record their format and their network.
//
// Damage to synced data is errkind.ErrCorrupt, never a silent loss. A failed commit, flush or
// compaction ends the process with a log message, because Pebble cannot continue after it. A Monitor
// receives corruption instead, so that its owner can repair the database.
package kvstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// identityKey holds | format version, 4 big-endian | network hash, 32 |. No other key may start
// with a zero byte.
var identityKey = []byte("\x00identity")

// Identity says which data a database holds.
type Identity struct {
	FormatVersion uint32
	// OldestFormatVersion, unless 0, is the lowest version whose records the caller also reads. Open
	// raises the stored version, so that an older program refuses the database.
	OldestFormatVersion uint32
	// NetworkHash is the genesis hash of the chain to which the data belongs.
	NetworkHash [32]byte
}

// Open opens or creates the database in directory, and refuses one with another identity.
// With options.ReadOnly it modifies no file and takes no lock, so the caller must exclude writers.
func Open(directory string, identity Identity, options *pebble.Options, logger *slog.Logger) (*pebble.DB, error) {
	options = completeOptions(options, logger.With("directory", directory))
	if !options.ReadOnly {
		if err := installSalvaged(options.FS, directory); err != nil {
			return nil, fmt.Errorf("open %s: %w", directory, err)
		}
	}
	if err := verifyFiles(options.FS, directory, options.ReadOnly); err != nil {
		return nil, fmt.Errorf("open %s: %w", directory, err)
	}
	db, err := pebble.Open(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", directory, classifyOpenError(err))
	}
	if err = checkIdentity(db, identity, options.ReadOnly); err == nil && !options.ReadOnly {
		err = extendLineage(options.FS, directory)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", directory, err), db.Close())
	}
	return db, nil
}

// TuneForRandomKeys configures a database whose writes are spread over all its keys, and whose reads are lookups.
//
// Each compaction of level 0 then rewrites the whole next level, so it waits for 8 flushes instead of Pebble's 2.
// Bloom filters keep the further tables cheap for a lookup. See journal/decisions/payload-files.md.
func TuneForRandomKeys(options *pebble.Options) {
	const flushesPerCompaction, bloomBitsPerKey = 8, 10
	options.L0CompactionThreshold = 2 * flushesPerCompaction // Pebble compares it with twice the number of sublevels.
	options.L0StopWritesThreshold = 3 * flushesPerCompaction
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey) // Deeper levels inherit it.
}

// ProcessExiter is a simulated filesystem that also simulates the exit of its process.
type ProcessExiter interface {
	// ExitProcess does not return.
	ExitProcess(cause error)
}

// BackgroundErrorRecorder is a simulated filesystem whose process continues after a failed background
// job, which Pebble then retries. A simulated exit could not stop the goroutine of the test.
type BackgroundErrorRecorder interface {
	RecordBackgroundError(cause error)
}

// completeOptions returns a copy of options with this package's filesystem and failure handling.
func completeOptions(options *pebble.Options, logger *slog.Logger) *pebble.Options {
	options = options.Clone()
	filesystem := cmp.Or(options.FS, vfs.Default)
	exitProcess := func(cause error) {
		logger.Error("stopping after a database failure", "error", cause)
		os.Exit(1)
	}
	if exiter, isSimulated := filesystem.(ProcessExiter); isSimulated {
		exitProcess = exiter.ExitProcess
	}
	options.Logger = pebbleLogger{logger, exitProcess}
	// On a full disk Pebble would panic, or retry a flush for ever while writers block.
	options.FS = &markingFS{FS: vfs.OnDiskFull(filesystem, func() { exitProcess(syscall.ENOSPC) }), exitProcess: exitProcess}
	if options.ReadOnly {
		options.FS = unlockedFS{options.FS}
	}
	listener := *cmp.Or(options.EventListener, &pebble.EventListener{})
	monitored, _ := filesystem.(*monitoredFS)
	reportFailure := exitProcess
	if recorder, isSimulated := filesystem.(BackgroundErrorRecorder); isSimulated {
		reportFailure = recorder.RecordBackgroundError
	}
	listener.BackgroundError = newBackgroundErrorHandler(monitored, reportFailure)
	// Pebble's default listener exits the process. A read returns the error, and a compaction passes it to BackgroundError.
	corruptionLog := &rate.Sometimes{Interval: time.Minute}
	listener.DataCorruption = func(info pebble.DataCorruptionInfo) {
		corruptionLog.Do(func() { logger.Error("database file is corrupt", "path", info.Path, "error", info.Details) })
		if monitored != nil {
			monitored.reportCorruption(errkind.Corruptf("%s: %w", info.Path, info.Details))
		}
	}
	options.EventListener = &listener
	return options
}

// unlockedFS omits Pebble's lock file, which Pebble truncates even in read-only mode.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func checkIdentity(db *pebble.DB, expected Identity, isReadOnly bool) error {
	value, found, err := Get(db, identityKey)
	if err != nil {
		return err
	}
	if !found {
		if err := checkEmpty(db); err != nil {
			return err
		}
		return writeIdentity(db, expected)
	}
	isOlder, err := compareIdentity(value, expected)
	if isOlder && !isReadOnly {
		return writeIdentity(db, expected)
	}
	return err
}

// checkEmpty applies to a database without an identity, which is the first record that Open writes.
func checkEmpty(db *pebble.DB) error {
	iterator, err := db.NewIter(nil)
	if err != nil {
		return ClassifyError(err)
	}
	if iterator.First() {
		err = errkind.Corruptf("the database has records, but no identity record")
	}
	return errors.Join(err, ClassifyError(iterator.Close()))
}

// compareIdentity reports whether the identity record value is acceptable, and has an older format version.
func compareIdentity(value []byte, expected Identity) (isOlder bool, err error) {
	var stored struct {
		FormatVersion uint32
		NetworkHash   [32]byte
	}
	if _, err := binary.Decode(value, binary.BigEndian, &stored); err != nil {
		return false, errkind.Corruptf("identity record: %w", err)
	}
	if stored.FormatVersion < cmp.Or(expected.OldestFormatVersion, expected.FormatVersion) || stored.FormatVersion > expected.FormatVersion {
		return false, fmt.Errorf("the data has format version %d, expected %d", stored.FormatVersion, expected.FormatVersion)
	}
	if stored.NetworkHash != expected.NetworkHash {
		return false, fmt.Errorf("the data belongs to the network with genesis hash %#x, not %#x", stored.NetworkHash, expected.NetworkHash)
	}
	return stored.FormatVersion < expected.FormatVersion, nil
}

func writeIdentity(db *pebble.DB, identity Identity) error {
	return db.Set(identityKey, append(binary.BigEndian.AppendUint32(nil, identity.FormatVersion), identity.NetworkHash[:]...), pebble.Sync)
}

// Get returns a copy of the value at key.
func Get(reader pebble.Reader, key []byte) (value []byte, found bool, err error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	}
	if err != nil {
		return nil, false, ClassifyError(err)
	}
	value = slices.Clone(value)
	return value, true, closer.Close()
}

// ClassifyError wraps errkind.ErrCorrupt around a corruption error of Pebble.
func ClassifyError(err error) error {
	if pebble.IsCorruptionError(err) {
		return errkind.Corruptf("%w", err)
	}
	return err
}

type pebbleLogger struct {
	logger      *slog.Logger
	exitProcess func(cause error)
}

func (l pebbleLogger) Infof(format string, args ...any) { l.logger.Debug(fmt.Sprintf(format, args...)) }

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error(fmt.Sprintf(format, args...))
}

// Fatalf must not return: Pebble calls it after a failed log write, and would then report the
// write as committed.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.exitProcess(fmt.Errorf(format, args...))
}
