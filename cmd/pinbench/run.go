package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/testtools/bench"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

func init() { subcommands = append(subcommands, newRunCommand(), newPrepareCommand()) }

func newRunCommand() *cobra.Command {
	c := newScenarioCommand("run", "Run a scenario on a network of processes on this machine", runScenario)
	c.addRunFlags()
	c.Flags().BoolVar(&c.options.KeepData, "keep-data", false, "keep the chain data and the record in --dir even if the run passes")
	c.Flags().IntVar(&c.options.CoresPerValidator, "cores", 0, "cores reserved for each validator; the generator and the simulator get the rest")
	c.Flags().Uint64Var(&c.options.MemoryMiB, "memory-mib", 0, "limit on the memory of each validator, including its page cache")
	c.Flags().StringVar(&c.options.CgroupDirectory, "cgroup", "", "directory of a writable memory cgroup, in which each validator gets a child")
	c.MarkFlagsRequiredTogether("memory-mib", "cgroup")
	return c.Command
}

func runScenario(c *scenarioCommand, s *scenario.Scenario) (err error) {
	if c.options.Directory == "" {
		if c.options.Profile {
			return errors.New("--profile needs --dir")
		}
		if c.options.Directory, err = os.MkdirTemp("", "pinbench-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(c.options.Directory)) }()
	}
	result, err := bench.RunLocal(c.Context(), s, c.options)
	if err != nil {
		return err
	}
	return c.writeReport(result)
}

func newPrepareCommand() *cobra.Command {
	var isDatasetOnly bool
	c := newScenarioCommand("prepare", "Build a scenario's history, genesis and synchronized validator data in --dir",
		func(c *scenarioCommand, s *scenario.Scenario) error {
			return bench.Prepare(c.Context(), s, c.options, !isDatasetOnly)
		})
	c.Flags().BoolVar(&isDatasetOnly, "dataset-only", false, "omit the validator data, on a host that runs no validator")
	c.Flags().IntSliceVar(&c.options.HostedValidators, "validator-index", nil, "omit the data that only other validators need: their disk from before dataset.absence_blocks")
	cobra.CheckErr(c.MarkFlagRequired("dir"))
	return c.Command
}
