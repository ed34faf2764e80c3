// Package node wires the parts of a validator together and runs them. It holds no protocol logic.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/process"
)

// Version is the release of this program.
const Version = "0.1.0"

// Run runs the validator of config until ctx ends, when it returns nil, or until a local failure.
//
// If its data proves corrupt, or its results differ from the certified ones, it discards the
// derived data and recomputes it from the payload log, once.
func Run(ctx context.Context, config Config, logger *slog.Logger) error {
	return RunWithHooks(ctx, config, logger, Hooks{})
}

// RunWithHooks is Run with some parts replaced.
func RunWithHooks(ctx context.Context, config Config, logger *slog.Logger, hooks Hooks) error {
	if hooks.NewEngine == nil {
		hooks.NewEngine = NewEngine
	}
	lock, err := process.LockDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	err = runValidator(ctx, config, logger, hooks)
	if !errors.Is(err, errkind.ErrCorrupt) {
		return err
	}
	logger.Error("discarding the output index and the state, to recompute them", "cause", err)
	if err := errors.Join(discardDirectory(config.getChainDirectory()), discardDirectory(config.getIndexDirectory())); err != nil {
		return fmt.Errorf("discard derived data: %w", err)
	}
	return runValidator(ctx, config, logger, hooks)
}

func runValidator(ctx context.Context, config Config, logger *slog.Logger, hooks Hooks) (err error) {
	v := &validator{config: config, logger: logger, hooks: hooks}
	defer func() { err = errors.Join(err, v.closeStores()) }()
	for _, step := range []func() error{v.loadIdentity, v.openStores, v.wireServices} {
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
