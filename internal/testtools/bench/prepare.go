// Package bench runs a scenario against real processes, and reports on it.
//
// A run has three kinds of role: validators, load generators, and one coordinator, which runs the
// simulator and the monitor, checks the record and reports. A host plays any subset of the roles,
// driven only by the scenario and the start time.
package bench

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os/exec"
	"path/filepath"
	"regexp"

	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
	"github.com/pinchain/pinchain/internal/testtools/bench/fault"
	"github.com/pinchain/pinchain/internal/testtools/bench/load"
	"github.com/pinchain/pinchain/internal/testtools/bench/report"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

// namePattern keeps a template or run inside the dataset's directory.
var namePattern = regexp.MustCompile(`^\w[\w.-]*$`)

// Options holds what a run needs beside its scenario.
type Options struct {
	// Node and SimulatorExecutable are pinchain binaries.
	Node                supervisor.Program
	SimulatorExecutable string
	// Directory holds the dataset, and under it the templates and runs by name.
	Directory             string
	TemplateName, RunName string
	// HostedValidators, unless nil, limits the templates to those that these validators need.
	HostedValidators []int
	// CoresPerValidator, unless 0, gives each local validator its own cores.
	CoresPerValidator int
	// MemoryMiB, unless 0, limits the memory and page cache of each local validator, in a child of CgroupDirectory.
	MemoryMiB       uint64
	CgroupDirectory string
	// KeepData keeps the chain data and the record of a local run that has passed.
	KeepData bool
	// Profile saves a CPU profile of validator 0 for each window.
	Profile bool
	Logger  *slog.Logger
}

func (o Options) validate() error {
	for flag, name := range map[string]string{"--template": o.TemplateName, "--name": o.RunName} {
		if !namePattern.MatchString(name) {
			return fmt.Errorf("%s is %q, expected a match of %s", flag, name, namePattern)
		}
	}
	for _, executable := range []string{o.Node.Path, o.SimulatorExecutable} {
		if _, err := exec.LookPath(executable); err != nil {
			return fmt.Errorf("find the pinchain binary: %w", err)
		}
	}
	return nil
}

// Prepare builds the dataset of s, and with withTemplate also the template, unless they exist.
func Prepare(ctx context.Context, s *scenario.Scenario, options Options, withTemplate bool) error {
	_, err := prepareHost(ctx, s, options, withTemplate)
	return err
}

func prepareHost(ctx context.Context, s *scenario.Scenario, options Options, withTemplate bool) (*host, error) {
	schedule, err := fault.BuildSchedule(s)
	if err := cmp.Or(options.validate(), report.CheckBoundNames(s), err); err != nil {
		return nil, err
	}
	h := &host{Options: options, scenario: s, schedule: schedule, datasetComplete: make(chan struct{})}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		config := dataset.Config{Dataset: s.Dataset, ValidatorCount: schedule.CountGenesisValidators()}
		if _, err := dataset.Open(ctx, h.Directory, config, h.Logger, func(data *dataset.Dataset) {
			if h.dataset = data; withTemplate {
				group.Go(func() error { return h.openTemplate(ctx) })
			}
		}); err != nil {
			return err
		}
		close(h.datasetComplete)
		return h.planRun()
	})
	return h, group.Wait()
}

// planRun derives the load from the scenario and the complete dataset.
func (h *host) planRun() (err error) {
	h.runDirectory = layout.Directory(filepath.Join(string(h.dataset.Directory()), "runs", h.RunName))
	if h.plan, err = load.NewPlan(h.scenario, h.dataset); err != nil {
		return err
	}
	if h.verifier, err = client.LoadVerifier(h.dataset.Directory().GenesisPath()); err != nil {
		return err
	}
	h.Logger.Info("the dataset is ready", "genesis", h.verifier.GenesisHash())
	return nil
}
