package main

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/testtools/bench"
	"github.com/pinchain/pinchain/internal/testtools/bench/hosts"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

func init() { subcommands = append(subcommands, newHostCommand()) }

func newHostCommand() *cobra.Command {
	var hostsPath string
	var role bench.RoleOptions
	c := newScenarioCommand("host", "Play one role of a scenario that runs across machines",
		func(c *scenarioCommand, s *scenario.Scenario) (err error) {
			if role.Hosts, err = hosts.ReadFile(hostsPath); err != nil {
				return err
			}
			result, err := bench.RunRole(c.Context(), s, c.options, role)
			if result == nil {
				return err
			}
			return c.writeReport(result)
		})
	c.addRunFlags()
	flags := c.Flags()
	flags.StringVar(&hostsPath, "hosts", "", "TOML file with the address of every role")
	flags.StringVar(&role.RoleName, "role", "", "coordinator, generator-N or validator-N")
	flags.StringVar(&role.DurableDirectory, "durable-dir", "", "directory for a validator's irreplaceable data (default: under --dir)")
	flags.BoolVar(&role.DiscardDataset, "discard-dataset", false, "on a validator with a --dir of its own, delete the history and the template before the run")
	flags.Func("start", "start of the warm-up, the same for all roles: Unix seconds or RFC 3339 `time`", func(text string) (err error) {
		role.StartTime, err = parseTime(strings.TrimSpace(text))
		return err
	})
	for _, name := range []string{"dir", "hosts", "role", "start"} {
		cobra.CheckErr(c.MarkFlagRequired(name))
	}
	return c.Command
}

func parseTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		return time.Unix(int64(seconds), 0), nil
	}
	if parsed, err := time.Parse(time.RFC3339, text); err == nil {
		return parsed, nil
	}
	return time.Time{}, errors.New("expected Unix seconds, or a time such as 2027-01-08T12:00:00Z")
}
