package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/testtools/bench/liar"
)

func init() { subcommands = append(subcommands, newLiarCommand()) }

func newLiarCommand() *cobra.Command {
	var config liar.Config
	command := &cobra.Command{
		Use:   "liar",
		Short: "Run a lying validator in place of `pinchain node`",
		Long: "Run a validator that deviates from the protocol, and count each lie in lies.json beside its configuration.\n\n" +
			"Lies:\n  " + strings.Join(liar.ListLies(), "\n  "),
		Example: "  pinbench liar --config devnet/validator-3/node.toml --lies unknown_pin,false_receipts --after 10s --for 1m",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if config.Delay < 0 || config.Duration < 0 {
				return fmt.Errorf("--after is %s and --for is %s: neither may be negative", config.Delay, config.Duration)
			}
			for index, name := range config.Lies {
				config.Lies[index] = strings.TrimSpace(name)
			}
			if err := liar.CheckLies(config.Lies); err != nil && !config.IsControlled {
				return fmt.Errorf("--lies: %w", err)
			}
			nodeConfig, err := node.LoadConfig(config.ConfigPath)
			if err != nil {
				return err
			}
			process.AddSchedulerHeadroom()
			process.AdviseHugeHeap()
			logger := nodeConfig.NewLogger(command.ErrOrStderr())
			return liar.Run(command.Context(), config, nodeConfig, logger)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.ConfigPath, "config", "node.toml", "configuration file of the node")
	flags.StringSliceVar(&config.Lies, "lies", nil, "comma-separated `names` of the lies")
	flags.DurationVar(&config.Delay, "after", 0, "time for which the validator is honest at first")
	flags.DurationVar(&config.Duration, "for", 0, "time for which it lies before it is honest again (default: until it stops)")
	flags.BoolVar(&config.IsControlled, "controlled", false, "take the lies from control.json beside the configuration, and apply its changes without a restart")
	for _, name := range []string{"lies", "after", "for"} {
		command.MarkFlagsMutuallyExclusive("controlled", name)
	}
	return command
}
