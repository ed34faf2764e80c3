// Package node wires the parts of a validator together and runs them. It holds no protocol logic.
package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/pinchain/pinchain/internal/node/repair"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/platform/process"
)

// Version is the release of this program.
const Version = "0.2.0"

// Run runs the validator of config until ctx ends, when it returns nil, or until a local failure.
//
// If its derived data proves corrupt, or its results differ from the certified ones, it moves
// that data aside and recomputes it, once. It likewise rebuilds a corrupt payload log or certificate
// store from its intact records. On any other corruption it stops.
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
	repairer := newRepairer(config, logger)
	for {
		err := runValidator(ctx, config, logger, hooks, repairer)
		if err == nil {
			logger.Info("node stopped", "cause", context.Cause(ctx))
		}
		if !errors.Is(err, errkind.ErrCorrupt) {
			return err
		}
		if err := repairer.RepairStore(ctx, err); err != nil {
			return err
		}
	}
}

func runValidator(ctx context.Context, config Config, logger *slog.Logger, hooks Hooks, repairer *repair.Repairer) (err error) {
	v := &validator{config: config, logger: logger, hooks: hooks, storeMonitor: kvstore.NewMonitor()}
	defer func() {
		if errors.Is(err, errkind.ErrCorrupt) && v.payloads != nil {
			repairer.InspectHistory(v.getPayloadHistory())
		}
		err = errors.Join(err, v.closeStores())
	}()
	for _, step := range []func() error{v.loadIdentity, v.openStores, v.enterLatestEpoch, v.wireServer, v.wireMonitoring} {
		if err := step(); err != nil {
			return err
		}
	}
	return v.runServices(ctx)
}
