package template

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bench/supervisor"
	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/process"
)

const progressInterval = 15 * time.Second

func (t *Template) build(ctx context.Context, config Config) error {
	lock, err := process.LockDirectory(t.directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	scratch, external, derived := filepath.Join(t.directory, "build"), filepath.Join(t.directory, externalName), filepath.Join(t.directory, derivedName)
	if err := errors.Join(os.RemoveAll(scratch), os.RemoveAll(external), os.RemoveAll(derived)); err != nil {
		return err
	}
	config.Logger.Info("synchronizing a validator", "template", t.directory)
	validator, err := synchronizeValidator(ctx, config, layout.Directory(scratch))
	if err != nil {
		return err
	}
	return errors.Join(
		os.Rename(filepath.Join(validator.Config.DataDirectory, externalName), external),
		os.Rename(validator.Config.DerivedDirectory, derived),
		os.RemoveAll(scratch),
	)
}

// synchronizeValidator runs validator 0 until it has indexed the history. Alone, it finalizes no block.
func synchronizeValidator(ctx context.Context, config Config, directory layout.Directory) (*supervisor.Validator, error) {
	data := config.Dataset
	verifier, err := client.LoadVerifier(data.Directory().GenesisPath())
	if err != nil {
		return nil, err
	}
	simulator, err := powsim.StartCluster(ctx, powsim.ClusterConfig{
		Executable: config.SimulatorExecutable, Directory: directory.SimulatorDirectory(), HistoryDirectory: data.Directory().HistoryDirectory(),
		NodeCount: 1, Settings: powsim.Settings{MiningPaused: true},
	})
	if err != nil {
		return nil, err
	}
	defer simulator.Stop()
	topology, err := devnet.ReserveTopology(data.Config.ValidatorCount, simulator.PeerAddresses())
	if err != nil {
		return nil, err
	}
	validator := supervisor.NewValidator(config.Node, data, directory, topology, 0)
	if err := validator.Start(); err != nil {
		return nil, err
	}
	defer supervisor.Stop(validator)
	progress := rate.Sometimes{Interval: progressInterval}
	return validator, validator.WaitForStatus(ctx, verifier, func(status pinapi.NodeStatus) error {
		if status.ObserverTip.Height == uint32(data.HistoryTip.Height) {
			return nil
		}
		progress.Do(func() {
			config.Logger.Info("indexing", "height", status.ObserverTip.Height, "tip", data.HistoryTip.Height)
		})
		return fmt.Errorf("it has indexed height %d of %d", status.ObserverTip.Height, data.HistoryTip.Height)
	})
}
