// In a race build Pebble captures a stack trace on each read, which makes TestDiskFaults about 40
// times slower. `make test` also runs this package without the race detector.

//go:build !race

package state

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/crashtest"
)

// writeBlocks finalizes and syncs the blocks of extendChain, and moves the first half into sorted tables.
func writeBlocks(t *testing.T, database *Database, models []model, confirm func(step int)) error {
	for height := 1; height < len(models); height++ {
		_, snapshot := models[height-1].executeBlock(database.GetHead(), rand.New(rand.NewPCG(uint64(height), 0)))
		if err := database.FinalizeSnapshot(snapshot); err != nil {
			return err
		}
		export, err := database.OpenExport(t.Context(), snapshot.Height()) // waits for the writer
		if err != nil {
			return err
		}
		durableHeight, err := database.Sync()
		if err := cmp.Or(export.Close(), err); err != nil {
			return err
		}
		if confirm(1 + int(durableHeight)); height == len(models)/2 {
			if err := database.disk.Flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Step 1 is the genesis import, and each later step is a block.
func TestDiskFaults(t *testing.T) {
	t.Parallel()
	initial := newModel(modelSlotCount)
	reference := initial.openDatabase(t, newConfig(vfs.NewMem()))
	models := extendChain(t, reference, []model{initial}, 6)
	require.NoError(t, reference.Close())
	crashtest.Run(t, crashtest.Subject{
		MaxCaseCount: 100,
		Write: func(fs vfs.FS, confirm func(step int)) error {
			if _, err := ImportGenesis(newConfig(fs), initial.buildSource()); err != nil {
				return err
			}
			confirm(1)
			database, err := Open(newConfig(fs), 0)
			if err != nil {
				return err
			}
			return errors.Join(writeBlocks(t, database, models, confirm), database.Close())
		},
		Verify: func(t *testing.T, fs vfs.FS, confirmedStep int) error {
			if confirmedStep < 1 {
				if _, err := ImportGenesis(newConfig(fs), initial.buildSource()); err != nil {
					return err
				}
			}
			database, err := Open(newConfig(fs), math.MaxUint64)
			if err != nil {
				return err
			}
			require.GreaterOrEqual(t, len(database.recent), confirmedStep)
			for height, snapshot := range database.recent {
				err = errors.Join(err, models[height].compareSnapshot(snapshot))
			}
			require.NotErrorIs(t, err, errWrongValue)
			return errors.Join(err, database.Close())
		},
	})
}

// retryingFS implements kvstore.BackgroundErrorRecorder: an injected error can also hit a background job of Pebble.
type retryingFS struct {
	vfs.FS
	t *testing.T
}

func (f retryingFS) RecordBackgroundError(cause error) { f.t.Logf("background job failed: %v", cause) }

func TestFailedDiskReadIsReportedAndNotCached(t *testing.T) {
	initial, failures := newModel(modelSlotCount), &errorfs.Toggle{Injector: errorfs.ErrInjected.If(errorfs.Reads)}
	config := newConfig(retryingFS{errorfs.Wrap(vfs.NewMem(), failures), t})
	config.CacheBytes = blockCacheDivisor * (1 - 2*memTableBytes) // This leaves Pebble a cache of one byte, which keeps nothing of the preload.
	database := initial.openDatabase(t, config)
	defer database.Close()
	// A read would share the error of a background job that is opening its table, even after failures.Off.
	database.WaitForPreload()
	require.Eventually(t, func() bool { return database.disk.Metrics().Table.InitialStatsCollectionComplete }, time.Minute, time.Millisecond)
	failures.On()
	require.ErrorAs(t, initial.compareSnapshot(database.GetHead()), new(errorfs.LabelledError))
	failures.Off()
	require.NoError(t, initial.compareSnapshot(database.GetHead()))
}
