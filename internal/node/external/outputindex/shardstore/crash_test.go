package shardstore

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/testtools/crashtest"
)

const (
	// loadStep replaces the content of the store through a Loader. Every other step commits and merges.
	loadStep = 2
	lastStep = 5
)

func listStepRecords(step int) []*recordstore.Record {
	return slices.SortedFunc(slices.Values(newRecords(rand.New(rand.NewPCG(uint64(step), 1)), 16)), recordstore.CompareRecords)
}

func loadRecords(store *Store, records []*recordstore.Record, metadata []byte) error {
	loader := store.NewLoader(len(store.current.shards))
	defer loader.Release()
	for index := range store.current.shards {
		var copies []recordstore.Record
		for _, record := range selectGroupRecords(store.current.shards[index:index+1], records) {
			copies = append(copies, *record)
		}
		if err := loader.WriteShard(index, 0, copies); err != nil {
			return err
		}
	}
	return loader.Commit(metadata)
}

func writeSteps(store *Store, firstStep int, confirm func(int)) (err error) {
	for step := firstStep; step <= lastStep && err == nil; step++ {
		if metadata := []byte{byte(step)}; step == loadStep {
			err = loadRecords(store, listStepRecords(step), metadata)
		} else {
			err = store.Commit(0, listStepRecords(step), metadata)
		}
		if err == nil {
			confirm(step)
			err = store.Compact(2, isNeverObsolete)
		}
	}
	return err
}

func verifySteps(t *testing.T, fileSystem vfs.FS, confirmedStep int) error {
	var warnings bytes.Buffer
	config := newConfig()
	config.FileSystem, config.Logger = fileSystem, slog.New(slog.NewTextHandler(&warnings, nil))
	store, err := Open(config)
	if err != nil {
		return err
	}
	defer store.Close()
	if warnings.Len() > 0 {
		return errkind.Corruptf("Open discarded the store: %s", &warnings)
	}
	recoveredStep := int(append(store.metadata, 0)[0])
	require.GreaterOrEqual(t, recoveredStep, confirmedStep)
	expected := model{}
	for step := 1; step <= recoveredStep; step++ {
		if step == loadStep {
			clear(expected)
		}
		for _, record := range listStepRecords(step) {
			expected[record.ID] = []recordstore.Version{{Record: *record}}
		}
	}
	actual, err := scanRange(t, store.current, recordstore.NewPrefixRange(nil))
	if err != nil {
		return err
	}
	require.Equal(t, expected, actual)
	return writeSteps(store, recoveredStep+1, func(int) {})
}

func TestDiskFaults(t *testing.T) {
	crashtest.Run(t, crashtest.Subject{
		Write: func(fileSystem vfs.FS, confirm func(int)) error {
			config := newConfig()
			config.FileSystem = fileSystem
			store, err := Open(config)
			if err != nil {
				return err
			}
			return errors.Join(writeSteps(store, 1, confirm), store.Close())
		},
		Verify: verifySteps,
	})
}
