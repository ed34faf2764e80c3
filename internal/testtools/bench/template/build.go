package template

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

const (
	progressInterval = 15 * time.Second
	// indexName and chainName are the parts of a node's derived directory.
	indexName = "index"
	chainName = "chain"
	// importCacheMiB is small, because a node fills its state cache at start.
	importCacheMiB = 64
)

func (t *Template) buildFiles(ctx context.Context, config Config) error {
	lock, err := process.LockDirectory(t.directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	scratch, external, derived := filepath.Join(t.directory, "build"), filepath.Join(t.directory, externalName), filepath.Join(t.directory, derivedName)
	if err := errors.Join(os.RemoveAll(scratch), os.RemoveAll(external), os.RemoveAll(derived)); err != nil {
		return err
	}
	var indexer, importer *supervisor.Validator
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		config.Logger.Info("indexing the external history", "template", t.directory)
		indexer, err = indexHistory(ctx, config, layout.Directory(filepath.Join(scratch, "indexer")))
		return err
	})
	group.Go(func() (err error) {
		select {
		case <-config.DatasetComplete:
		case <-ctx.Done():
			return ctx.Err()
		}
		config.Logger.Info("importing the genesis state", "template", t.directory)
		importer, err = importGenesis(ctx, config, layout.Directory(filepath.Join(scratch, "importer")))
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return errors.Join(
		os.Rename(filepath.Join(indexer.Config.DataDirectory, externalName), external),
		os.Mkdir(derived, 0o700),
		os.Rename(filepath.Join(indexer.Config.DerivedDirectory, indexName), filepath.Join(derived, indexName)),
		os.Rename(filepath.Join(importer.Config.DerivedDirectory, chainName), filepath.Join(derived, chainName)),
		os.RemoveAll(scratch),
	)
}

// indexHistory runs validator 0 on the empty genesis until it has indexed the history. The output
// index does not depend on the accounts, so it need not wait for them.
func indexHistory(ctx context.Context, config Config, directory layout.Directory) (*supervisor.Validator, error) {
	data := config.Dataset
	genesisPath, omittedCount := data.GetEmptyGenesisPath(), 0
	if config.IsBeforeAbsence {
		genesisPath, omittedCount = data.GetAbsenceGenesisPath(), data.Config.AbsenceBlockCount
	}
	tipHeight := uint32(data.HistoryTip.Height) - uint32(omittedCount)
	simulator, err := powsim.StartCluster(ctx, powsim.ClusterConfig{
		Executable: config.SimulatorExecutable, Directory: directory.SimulatorDirectory(), HistoryDirectory: data.Directory().HistoryDirectory(),
		OmittedBlockCount: omittedCount, NodeCount: 1, Settings: powsim.Settings{MiningPaused: true},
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
	validator.Config.GenesisFile = genesisPath
	validator.Overrides = maps.Clone(config.NodeOverrides)
	maps.DeleteFunc(validator.Overrides, func(table string, _ any) bool { return table != "cache" && table != "sync" })
	if config.Base != nil {
		// The chain of Base belongs to the complete genesis.
		if err := errors.Join(config.Base.CopyTo(validator.Config), os.RemoveAll(filepath.Join(validator.Config.DerivedDirectory, chainName))); err != nil {
			return nil, err
		}
	}
	progress := rate.Sometimes{Interval: progressInterval}
	return validator, runUntilStatus(ctx, validator, func(status pinapi.NodeStatus) error {
		if status.ObserverTip.Height == tipHeight {
			if height := status.ScriptIndexHeight; height != nil && *height < status.Pin.Height {
				return errors.New("it is building the script index")
			}
			return nil
		}
		progress.Do(func() {
			config.Logger.Info("indexing", "height", status.ObserverTip.Height, "tip", tipHeight)
		})
		return fmt.Errorf("it has indexed height %d of %d", status.ObserverTip.Height, tipHeight)
	})
}

// importGenesis runs validator 0 until it has started. Its external peer is a reserved port without
// a listener, so it indexes nothing.
func importGenesis(ctx context.Context, config Config, directory layout.Directory) (*supervisor.Validator, error) {
	unusedAddresses, err := process.ReserveAddresses(1)
	if err != nil {
		return nil, err
	}
	topology, err := devnet.ReserveTopology(config.Dataset.Config.ValidatorCount, unusedAddresses)
	if err != nil {
		return nil, err
	}
	validator := supervisor.NewValidator(config.Node, config.Dataset, directory, topology, 0)
	validator.Config.Cache.StateMiB = importCacheMiB
	return validator, runUntilStatus(ctx, validator, func(pinapi.NodeStatus) error { return nil })
}

// runUntilStatus runs validator until checkStatus succeeds. Alone, it finalizes no block.
func runUntilStatus(ctx context.Context, validator *supervisor.Validator, checkStatus func(pinapi.NodeStatus) error) error {
	verifier, err := client.LoadVerifier(validator.Config.GenesisFile)
	if err != nil {
		return err
	}
	if err := validator.Start(); err != nil {
		return err
	}
	defer supervisor.Stop(validator)
	return validator.WaitForStatus(ctx, verifier, checkStatus)
}
