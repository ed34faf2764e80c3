package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/testtools/bench"
	"github.com/pinchain/pinchain/internal/testtools/bench/report"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// scenarioCommand is a command whose argument is a scenario file.
type scenarioCommand struct {
	*cobra.Command
	options    bench.Options
	reportPath string
}

func newScenarioCommand(verb, description string, run func(*scenarioCommand, *scenario.Scenario) error) *scenarioCommand {
	var overrides scenario.Overrides
	var seed uint32
	c := &scenarioCommand{Command: &cobra.Command{Use: verb + " SCENARIO.toml", Short: description, Args: cobra.ExactArgs(1)}}
	c.options.RunName = "last"
	flags := c.Flags()
	flags.IntVar(&overrides.ValidatorCount, "validators", 0, "number of validators; groups scale with it (default: the scenario's)")
	flags.Uint32Var(&seed, "seed", 0, "seed of the load, the faults and the simulator (default: the scenario's)")
	flags.StringArrayVar(&overrides.Assignments, "set", nil, "override a scenario value, such as load.rate=1000 or phase.0.at=5s; repeatable")
	flags.StringVar(&c.options.Directory, "dir", "", "directory that keeps the dataset for later runs, and the logs")
	flags.StringVar(&c.options.Node.Path, "pinchain", "", "binary of the validators (default: the pinchain beside this program)")
	flags.BoolVar(&c.options.Node.UsesCometBFT, "cometbft", false, "give --pinchain the addresses that its CometBFT engine needs")
	flags.StringVar(&c.options.TemplateName, "template", "default", "name of the synchronized validator data in --dir; use one for each storage format")
	c.RunE = func(_ *cobra.Command, arguments []string) error {
		if flags.Changed("seed") {
			overrides.Assignments = append(overrides.Assignments, fmt.Sprintf("seed=%d", seed))
		}
		s, err := scenario.ReadFile(arguments[0], overrides)
		if err != nil {
			return err
		}
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		if _, err := os.Stat(filepath.Dir(c.reportPath)); err != nil {
			return fmt.Errorf("--report: %w", err)
		}
		if err := configfile.CheckReplaceable("--report", c.reportPath, configfile.MatchJSONKeys("passed", "failures")); err != nil {
			return err
		}
		c.options.SimulatorExecutable = filepath.Join(filepath.Dir(executable), "pinchain")
		c.options.Node.Path = cmp.Or(c.options.Node.Path, c.options.SimulatorExecutable)
		c.options.Logger = slog.New(slog.NewTextHandler(c.ErrOrStderr(), nil))
		return run(c, s)
	}
	return c
}

// addRunFlags adds the flags of the commands that run a scenario.
func (c *scenarioCommand) addRunFlags() {
	flags := c.Flags()
	flags.StringVar(&c.reportPath, "report", "", "path of the JSON report")
	flags.StringVar(&c.options.RunName, "name", c.options.RunName, "name of the run, which replaces DIR/runs/NAME")
	flags.BoolVar(&c.options.Profile, "profile", false, "save a CPU profile of validator 0 as DIR/runs/NAME/WINDOW.pprof")
}

// writeReport returns an error if the run failed.
func (c *scenarioCommand) writeReport(result *report.Report) error {
	if err := result.WriteSummary(c.OutOrStdout()); err != nil {
		return err
	}
	if c.reportPath != "" {
		if err := configfile.WriteJSON(c.reportPath, result, 0o644); err != nil {
			return err
		}
	}
	if !result.Passed {
		return fmt.Errorf("FAILED with %d failures", len(result.Failures))
	}
	return nil
}
