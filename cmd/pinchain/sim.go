package main

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/powsim"
)

func init() { subcommands = append(subcommands, newSimCommand()) }

// simCommands builds the verbs of `pinchain sim`, which share the --dir flag.
type simCommands struct {
	directory layout.Directory
}

func newSimCommand() *cobra.Command {
	sim := &simCommands{}
	command := &cobra.Command{
		Use:   "sim",
		Short: "Run and control the simulated proof-of-work chain",
		Args:  checkArguments,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.PersistentFlags().StringVar((*string)(&sim.directory), "dir", layout.DefaultDirectory, "devnet directory")
	command.AddCommand(
		sim.newHistoryCommand(), sim.newRunCommand(), newSimNodeCommand(),
		sim.newStatusCommand(), sim.newSetCommand(), sim.newPayCommand(), sim.newMineCommand(),
		sim.newReorgCommand(), sim.newSplitCommand(), sim.newHealCommand(), sim.newWithholdCommand(), sim.newReleaseCommand(),
	)
	return command
}

func (s *simCommands) newHistoryCommand() *cobra.Command {
	var config powsim.HistoryConfig
	command := &cobra.Command{
		Use:     "history",
		Short:   "Build the seeded history in DIR/history",
		Example: "  pinchain sim history --outputs 40000000",
		Args:    checkArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			command.PrintErrf("building %d background outputs in %s\n", config.UnspentOutputCount, s.directory.HistoryDirectory())
			history, err := powsim.BuildHistory(command.Context(), s.directory.HistoryDirectory(), config)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "tip %s\nunspent outputs %d\n", history.Tip(), history.UnspentOutputCount)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.IntVar(&config.UnspentOutputCount, "outputs", 100_000, "number of unspent background outputs")
	flags.Uint64Var(&config.Seed, "seed", 1, "random seed")
	flags.StringVar((*string)(&config.Network), "network", string(bitcoin.Regtest), "regtest or retarget")
	flags.Func("end-time", "timestamp of the tip, such as 2027-01-08T12:00:00Z (default now)", func(text string) error {
		return config.EndTime.UnmarshalText([]byte(strings.TrimSpace(text)))
	})
	return command
}

func (s *simCommands) newRunCommand() *cobra.Command {
	config := powsim.ClusterConfig{Settings: powsim.DefaultSettings()}
	command := &cobra.Command{
		Use:   "run",
		Short: "Run the simulator on DIR/history, without validators",
		Args:  checkArguments,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			config.Directory, config.HistoryDirectory = s.directory.SimulatorDirectory(), s.directory.HistoryDirectory()
			if config.Executable, err = os.Executable(); err != nil {
				return err
			}
			return runSimCluster(command, config)
		},
	}
	command.Flags().IntVar(&config.NodeCount, "nodes", 0, "number of node processes (default: as before, or 3)")
	command.Flags().Uint64Var(&config.Seed, "seed", 1, "random seed")
	addSimSettingFlags(command.Flags(), &config.Settings)
	return command
}

func runSimCluster(command *cobra.Command, config powsim.ClusterConfig) error {
	cluster, err := powsim.StartCluster(command.Context(), config)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w (build one with `pinchain sim history`)", err)
	} else if err != nil {
		return err
	}
	defer cluster.Stop()
	fmt.Fprintln(command.OutOrStdout(), "peer addresses", strings.Join(cluster.PeerAddresses(), " "))
	group, ctx := errgroup.WithContext(command.Context())
	for _, child := range cluster.Children() {
		group.Go(func() error {
			select {
			case <-child.Exited():
				return child.ExitError()
			case <-ctx.Done():
				return nil
			}
		})
	}
	return group.Wait()
}

func newSimNodeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "node CLUSTER_DIRECTORY INDEX",
		Short:   "Run one simulator node, as `pinchain devnet` and `pinchain sim run` do",
		Example: "  pinchain sim node devnet/simulator 1",
		Args:    checkArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			index, err := parseSimInteger("INDEX", arguments[1])
			if err != nil {
				return err
			}
			return powsim.RunNode(command.Context(), arguments[0], index, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
		},
	}
}

func parseSimInteger(name, text string) (int, error) {
	value, err := strconv.Atoi(strings.TrimSpace(text))
	if err != nil {
		return 0, fmt.Errorf("%s is %q, expected an integer", name, text)
	}
	return value, nil
}
