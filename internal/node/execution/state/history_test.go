package state

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/protocol"
)

func compareHeight(database *Database, models []model, height protocol.Height) error {
	snapshot, err := database.GetSnapshot(height)
	if err != nil {
		return err
	}
	return models[height].compareSnapshot(snapshot)
}

func newConstantCount(count uint64) func(protocol.Height) uint64 {
	return func(protocol.Height) uint64 { return count }
}

func TestHistoryIndexStartsAtTheFirstBlockThatNeedsIt(t *testing.T) {
	t.Parallel()
	const firstHeight = 20
	config, models := newConfig(vfs.NewMem()), []model{newModel(modelSlotCount)}
	config.CountHistoryBlocks = func(height protocol.Height) uint64 {
		if height < firstHeight {
			return RecentStateCount
		}
		return math.MaxUint64
	}
	database := models[0].openDatabase(t, config)
	defer func() { require.NoError(t, database.Close()) }()
	models = extendChain(t, database, models, RecentStateCount+2*firstHeight)
	require.ErrorIs(t, compareHeight(database, models, firstHeight-2), ErrPruned)
	for height := protocol.Height(firstHeight - 1); height < 2*firstHeight; height++ {
		require.NoError(t, compareHeight(database, models, height))
	}
}

func TestHistoryMatchesModelAcrossRewindsAndChangesOfItsSpan(t *testing.T) {
	t.Parallel()
	const span, rewoundHeight = RecentStateCount + 30, RecentStateCount + 80
	config, models := newConfig(vfs.NewMem()), []model{newModel(modelSlotCount)}
	config.CountHistoryBlocks, config.CacheBytes = newConstantCount(math.MaxUint64), 1<<20
	database := models[0].openDatabase(t, config)
	defer func() { require.NoError(t, database.Close()) }()
	reopenDatabase := func(historyBlocks uint64) {
		require.NoError(t, database.Close())
		config.CountHistoryBlocks = newConstantCount(historyBlocks)
		var err error
		database, err = Open(config, protocol.Height(len(models)-1))
		require.NoError(t, err)
		database.WaitForPreload()
	}
	requireOldestStates := func(oldestHeight protocol.Height) {
		require.Equal(t, oldestHeight, database.GetOldestHeight())
		for offset := range protocol.Height(20) {
			require.NoError(t, compareHeight(database, models, oldestHeight+offset))
		}
		if oldestHeight > 0 {
			require.ErrorIs(t, compareHeight(database, models, oldestHeight-1), ErrPruned)
		}
	}
	formerHead := database.GetHead()
	models = extendChain(t, database, models, rewoundHeight+10)[:rewoundHeight+1]
	require.NoError(t, models[0].compareSnapshot(formerHead))
	reopenDatabase(math.MaxUint64)
	requireOldestStates(0)

	reopenDatabase(span)
	var reader errgroup.Group
	oldModels, finalOldestHeight := models, protocol.Height(rewoundHeight+50-span+1)
	reader.Go(func() error {
		for height := protocol.Height(0); height < finalOldestHeight; height = database.GetOldestHeight() {
			if err := compareHeight(database, oldModels, height); err != nil && !errors.Is(err, ErrPruned) {
				return err
			}
		}
		return nil
	})
	models = extendChain(t, database, models, 50)
	require.NoError(t, reader.Wait())
	reopenDatabase(span)
	requireOldestStates(finalOldestHeight)

	reopenDatabase(0)
	models = extendChain(t, database, models, 5)
	reopenDatabase(math.MaxUint64)
	requireOldestStates(protocol.Height(len(models) - RecentStateCount))
	remaining, err := seekRecord(database.disk, []byte{prefixChange}, []byte{prefixChangedWords + 1})
	require.NoError(t, err)
	require.Zero(t, remaining)
}

// BenchmarkHistory writes blocks of 1,250 changes among a million slots, and then reads the oldest state.
func BenchmarkHistory(b *testing.B) {
	const slotCount, changeCount, readCount = 1_000_000, 1250, 10_000
	for _, historyBlocks := range []uint64{0, RecentStateCount + 100, math.MaxUint64} {
		b.Run(fmt.Sprint(historyBlocks), func(b *testing.B) {
			config, random := newConfig(vfs.Default), rand.New(rand.NewPCG(1, 1))
			config.Directory, config.CacheBytes, config.CountHistoryBlocks = b.TempDir(), 512<<20, newConstantCount(historyBlocks)
			database := newModel(slotCount).openDatabase(b, config)
			defer database.Close()
			for b.Loop() {
				transition := database.GetHead().BeginTransition()
				overlay := transition.NewOverlay()
				for range changeCount {
					overlay.SetState(contract, deriveSlot(random.Uint64N(slotCount)), abiword.FromUint(random.Uint64()))
				}
				transition.ApplyEffects(extractEffects(overlay))
				require.NoError(b, database.FinalizeSnapshot(transition.Commit()))
			}
			oldest, err := database.GetSnapshot(min(database.GetOldestHeight()+MaxUnwrittenLayers, database.GetHead().Height()))
			require.NoError(b, err)
			overlay, startTime := oldest.NewOverlay(), time.Now()
			for range readCount {
				overlay.GetState(contract, deriveSlot(random.Uint64N(slotCount)))
			}
			require.NoError(b, overlay.CheckReads())
			b.ReportMetric(float64(time.Since(startTime))/readCount, "ns/read")
		})
	}
}
