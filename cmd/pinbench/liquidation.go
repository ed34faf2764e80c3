package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/liquidationbench"
)

// maxLiquidationPositions is ten times the measured size.
const maxLiquidationPositions = 1_000_000

func init() { subcommands = append(subcommands, newLiquidationCommand()) }

func newLiquidationCommand() *cobra.Command {
	var config liquidationbench.Config
	command := &cobra.Command{
		Use: "liquidation DIRECTORY", Args: cobra.ExactArgs(1),
		Short: "Time the price feed and the liquidator on a large loan book after a fall of 30%, in a new DIRECTORY",
		RunE: func(command *cobra.Command, args []string) error {
			executable, err := os.Executable()
			if err := cmp.Or(err,
				scenario.CheckRange("--validators", config.ValidatorCount, 1, quorum.MaxValidators),
				scenario.CheckRange("--positions", config.PositionCount, 100, maxLiquidationPositions),
				scenario.CheckRange("--max-position-deposits", config.MaxPositionDeposits, 1, lend.MaxPositionDeposits),
				scenario.CheckRange("--repayment-rate", config.RepaymentsPerSecond, 1, config.PositionCount),
			); err != nil {
				return err
			}
			if err := os.Mkdir(args[0], 0o700); err != nil {
				return fmt.Errorf("create DIRECTORY: %w", err)
			}
			config.Directory, config.Logger = args[0], slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			config.Executable = cmp.Or(config.Executable, filepath.Join(filepath.Dir(executable), "pinchain"))
			report, err := liquidationbench.Run(command.Context(), config)
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			return errors.Join(err, encoder.Encode(report))
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Executable, "pinchain", "", "binary of the validators and the services (default: the pinchain beside this program)")
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the loan book, the repayments and the simulator")
	flags.IntVar(&config.ValidatorCount, "validators", 4, "number of validators")
	flags.IntVar(&config.PositionCount, "positions", 100_000, "approximate number of positions; about a tenth become liquidatable")
	flags.IntVar(&config.MaxPositionDeposits, "max-position-deposits", 3, "each position has from 1 to this many deposits")
	flags.IntVar(&config.RepaymentsPerSecond, "repayment-rate", 200, "repayments a second; each borrower repays once")
	flags.DurationVar(&config.Timeout, "timeout", 20*time.Minute, "timeout of each wait for a service")
	return command
}
