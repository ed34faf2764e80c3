package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/audit/replay"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/platform/configfile"
)

func init() { subcommands = append(subcommands, newReplayCommand()) }

type replayOptions struct {
	replay.Config
	configPath, reportPath string
	tracesQueries          bool
}

func newReplayCommand() *cobra.Command {
	var options replayOptions
	command := &cobra.Command{
		Use:   "replay",
		Short: "Execute a stopped node's history again and compare the results",
		Long: "Execute a stopped node's payloads from genesis with a new output index and a new state, and compare every\n" +
			"block with the node's stored and certified results. The node's data is only read.\n" +
			"The exit status is 1 if a block differs.",
		Example: "  pinchain replay --config devnet/validator-0/node.toml\n" +
			"  pinchain replay --from 120 --to 130 --trace-queries > queries.jsonl",
		Args: checkArguments,
		RunE: func(command *cobra.Command, _ []string) error { return runReplay(command, options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.configPath, "config", "node.toml", "configuration file of the node")
	flags.Uint64Var((*uint64)(&options.From), "from", 0, "first `height` to compare and trace; execution always starts at genesis")
	flags.Uint64Var((*uint64)(&options.To), "to", 0, "last `height` to execute (default: the node's last payload)")
	flags.BoolVar(&options.tracesQueries, "trace-queries", false, "print each query with its answer, one JSON object per line")
	flags.StringVar(&options.reportPath, "report", "", "write the result to this JSON `file`")
	flags.StringVar(&options.ScratchDirectory, "scratch", "", "existing `directory` for the temporary index and state (default: $TMPDIR)")
	flags.DurationVar(&options.FetchTimeout, "fetch-timeout", 30*time.Second, "longest wait for an external block that the node has pruned")
	return command
}

func runReplay(command *cobra.Command, options replayOptions) (err error) {
	if lowest := max(options.From, 1); command.Flags().Changed("to") && options.To < lowest {
		return fmt.Errorf("--to is %d and --from is %d: expected --to of at least %d", options.To, options.From, lowest)
	}
	if options.FetchTimeout <= 0 {
		return fmt.Errorf("--fetch-timeout is %s, expected a positive duration", options.FetchTimeout)
	}
	if err := configfile.CheckReplaceable("--report", options.reportPath, configfile.MatchJSONKeys("block_hash", "stored_height")); err != nil {
		return err
	}
	if options.Node, err = node.LoadConfig(options.configPath); err != nil {
		return fmt.Errorf("--config: %w", err)
	}
	options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	summaryOutput := command.OutOrStdout()
	if options.tracesQueries {
		options.QueryTrace, summaryOutput = command.OutOrStdout(), command.ErrOrStderr()
	}
	signal.Ignore(syscall.SIGPIPE) // A closed pipe then fails the write, so the scratch files are deleted.
	result, err := replay.Run(command.Context(), options.Config)
	if err == nil {
		printReplaySummary(summaryOutput, result)
	}
	if options.reportPath != "" {
		err = errors.Join(err, configfile.WriteJSON(options.reportPath, result, 0o644))
	}
	return err
}

func printReplaySummary(output io.Writer, result replay.Result) {
	fmt.Fprintf(output, "Replayed %d blocks: %d transactions, %d queries, %d external reorgs.\n",
		result.Height, result.TransactionCount, result.QueryCount, result.ReorgCount)
	fmt.Fprintf(output, "Block %d has hash %s and state root %s, in epoch %d.\n", result.Height, result.BlockHash, result.StateRoot, result.Epoch)
	if result.StoredHeight > 0 {
		fmt.Fprintf(output, "The node's stored blocks match through height %d.\n", result.StoredHeight)
	}
	if result.CertifiedHeight > 0 {
		fmt.Fprintf(output, "The validators' certificates match through height %d.\n", result.CertifiedHeight)
	}
	if comparedHeight := max(result.StoredHeight, result.CertifiedHeight); comparedHeight < result.Height {
		fmt.Fprintf(output, "Blocks %d to %d were not compared with a stored block or a certificate.\n", comparedHeight+1, result.Height)
	}
}
