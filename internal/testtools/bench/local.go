package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/report"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

const (
	// startTimeout bounds the time from copying the template until every validator is ready.
	startTimeout = 10 * time.Minute
	// connectDelay lets the generator connect before the warm-up.
	connectDelay = 500 * time.Millisecond
)

// RunLocal plays every role of s on this machine.
func RunLocal(ctx context.Context, s *scenario.Scenario, options Options) (*report.Report, error) {
	cores, err := partitionCores(s.ValidatorCount, options.CoresPerValidator)
	if err != nil {
		return nil, err
	}
	h, err := prepareHost(ctx, s, options, true)
	if err != nil {
		return nil, err
	}
	h.name, h.generatorCount = "local", 1
	lock, err := h.lockRunDirectory()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := errors.Join(h.resetRunDirectory(), cores.remaining.ConfineSelf()); err != nil {
		return nil, err
	}
	result, err := h.runAndCheck(ctx, cores)
	if err == nil && result.Passed && !h.KeepData {
		err = h.removeChainData()
	}
	return result, err
}

// removeChainData leaves the profiles, and the validators' logs and configuration files.
func (h *host) removeChainData() error {
	err := errors.Join(os.RemoveAll(h.runDirectory.SimulatorDirectory()), os.Remove(h.joinPath(recordName)))
	for _, validator := range h.validators {
		for _, directory := range validator.ListStoreDirectories() {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}
	return err
}

func (h *host) runAndCheck(ctx context.Context, cores corePartition) (_ *report.Report, err error) {
	if err := h.startSimulator(ctx, nil); err != nil {
		return nil, err
	}
	defer h.simulator.Stop()
	if h.record, err = record.Create(h.joinPath(recordName)); err != nil {
		return nil, err
	}
	if err := errors.Join(h.runLocalNetwork(ctx, cores), h.record.Close(), cores.all.ConfineSelf()); err != nil {
		return nil, err
	}
	return h.buildReport(ctx, h.joinPath(recordName))
}

func (h *host) runLocalNetwork(ctx context.Context, cores corePartition) error {
	if err := h.addLocalValidators(cores); err != nil {
		return err
	}
	defer h.removeMemoryCgroups()
	if err := h.createMemoryCgroups(); err != nil {
		return err
	}
	if err := h.startInjector(); err != nil {
		return err
	}
	defer h.injector.Close()
	defer supervisor.Stop(h.validators...)
	if err := h.startLocalValidators(ctx); err != nil {
		return err
	}
	h.clock.Start = time.Now().Add(connectDelay + h.scenario.WarmUp.Duration)
	h.Logger.Info("starting the load", "warm_up", h.scenario.WarmUp, "duration", h.scenario.Duration)
	err := h.observeRun(ctx, h.runLocalRoles)
	h.reportExits()
	if index, exists := h.scenario.GetReplayValidator(); exists && err == nil {
		h.record.Write(h.replayChain(ctx, h.validators[index], h.finalHeight))
	}
	return err
}

func (h *host) addLocalValidators(cores corePartition) (err error) {
	if h.topology, err = devnet.ReserveTopology(h.scenario.ValidatorCount, h.simulator.PeerAddresses()); err != nil {
		return err
	}
	if err := h.runDirectory.WriteEndpoints(h.listURLs("http"), h.topology.ExternalPeers); err != nil {
		return err
	}
	for index := range h.scenario.ValidatorCount {
		validator, err := h.addValidator(index)
		if err != nil {
			return err
		}
		validator.Cores = cores.all[index*h.CoresPerValidator:][:h.CoresPerValidator]
		if err := validator.LimitCores(h.scenario.GetCoreShare(index)); err != nil {
			return err
		}
		// Each idle processor spins, and each has collector and pool workers.
		if h.scenario.ValidatorCount > runtime.NumCPU() && len(validator.Cores) != 1 {
			validator.Spec.Environment = append(validator.Spec.Environment, "GOMAXPROCS=2")
		}
	}
	if h.followerAddresses, err = process.ReserveAddresses(h.scenario.FollowerCount); err != nil {
		return err
	}
	return h.addFollowers(h.followerAddresses)
}

func (h *host) startLocalValidators(ctx context.Context) error {
	h.Logger.Info("starting the validators", "directory", h.runDirectory)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := h.forEachValidator(ctx, h.startFromTemplate); err != nil {
		return err
	}
	return h.forEachValidator(ctx, h.waitUntilReady)
}

// corePartition gives the validators the start of all, and the other processes the remaining cores.
// Both sets are empty if nothing is confined.
type corePartition struct {
	all, remaining supervisor.CoreSet
}

func partitionCores(validatorCount, coresPerValidator int) (corePartition, error) {
	if coresPerValidator == 0 {
		return corePartition{}, nil
	}
	all, err := supervisor.GetAllowedCores()
	if err != nil {
		return corePartition{}, err
	}
	if err := scenario.CheckRange("--cores", coresPerValidator, 0, (len(all)-1)/validatorCount); err != nil {
		return corePartition{}, fmt.Errorf("%w for %d validators and the generator on %d cores", err, validatorCount, len(all))
	}
	return corePartition{all, all[validatorCount*coresPerValidator:]}, nil
}
