// Package node wires the parts of a validator together and runs them. It holds no protocol logic.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/pinchain/pinchain/internal/node/checkpoint"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/process"
)

// Version is the release of this program.
const Version = "0.1.0"

// Run runs the validator of config until ctx ends, when it returns nil, or until a local failure.
//
// If its derived data proves corrupt, or its results differ from the certified ones, it discards
// that data and recomputes it from the payload log, once. It discards a corrupt certificate store
// likewise. On any other corruption it stops and deletes nothing.
func Run(ctx context.Context, config Config, logger *slog.Logger) error {
	return RunWithHooks(ctx, config, logger, Hooks{})
}

// RunWithHooks is Run with some parts replaced.
func RunWithHooks(ctx context.Context, config Config, logger *slog.Logger, hooks Hooks) error {
	if hooks.NewEngine == nil {
		hooks.NewEngine = NewEngine
	}
	for _, directory := range slices.Compact([]string{config.DataDirectory, config.DerivedDirectory}) {
		lock, err := process.LockDirectory(directory)
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	isDiscarded := make(map[string]bool)
	for {
		err := runValidator(ctx, config, logger, hooks)
		if errors.Is(err, errkind.ErrIrreplaceable) {
			return fmt.Errorf("%w; check the disk, move %s and %s aside, and restart the node to catch up from its peers",
				err, config.DataDirectory, config.DerivedDirectory)
		}
		paths := []string{config.getChainDirectory(), config.getIndexDirectory()}
		if errors.Is(err, checkpoint.ErrStoreCorrupt) {
			paths = []string{config.GetCheckpointDirectory()}
		}
		if !errors.Is(err, errkind.ErrCorrupt) || isDiscarded[paths[0]] {
			return err
		}
		logger.Error("discarding corrupt data, to recompute it", "directories", paths, "cause", err)
		for _, path := range paths {
			if err := discardDirectory(path); err != nil {
				return fmt.Errorf("discard %s: %w", path, err)
			}
			isDiscarded[path] = true
		}
	}
}

func runValidator(ctx context.Context, config Config, logger *slog.Logger, hooks Hooks) (err error) {
	v := &validator{config: config, logger: logger, hooks: hooks}
	defer func() { err = errors.Join(err, v.closeStores()) }()
	for _, step := range []func() error{v.loadIdentity, v.openStores, v.enterLatestEpoch, v.wireServer, v.wireMonitoring} {
		if err := step(); err != nil {
			return err
		}
	}
	return v.runServices(ctx)
}

// discardDirectory renames before it deletes, so that a crash cannot leave part of a database.
func discardDirectory(path string) error {
	discardedPath := path + ".discarded"
	if err := os.RemoveAll(discardedPath); err != nil {
		return err
	}
	if err := os.Rename(path, discardedPath); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return os.RemoveAll(discardedPath)
}
