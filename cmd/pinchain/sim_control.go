package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/powsim/ledger"
)

// simCall is one invocation of a verb on a running simulator.
type simCall struct {
	*powsim.Controller
	// status is the state before the verb.
	status    powsim.Status
	arguments []string
}

// bindAction makes command connect to the simulator, run action and print its result.
func (s *simCommands) bindAction(command *cobra.Command, action func(context.Context, simCall) (string, error)) *cobra.Command {
	command.RunE = func(command *cobra.Command, arguments []string) error {
		controller, err := powsim.OpenController(s.directory.SimulatorDirectory())
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("no simulator found in %q: start one with `pinchain devnet` or `pinchain sim run`, or set --dir", s.directory)
		} else if err != nil {
			return err
		}
		status, err := controller.GetStatus(command.Context())
		if err != nil {
			return err
		}
		output, err := action(command.Context(), simCall{controller, status, arguments})
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), strings.TrimSpace(output))
		}
		return err
	}
	return command
}

func (s *simCommands) newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the settings, the active faults and each node's tip", Args: checkArguments}
	return s.bindAction(command, func(_ context.Context, call simCall) (string, error) { return formatSimStatus(call.status), nil })
}

func formatSimStatus(status powsim.Status) string {
	var text strings.Builder
	table, settings := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0), status.Settings
	fmt.Fprintf(table, "network\t%s\nblock interval\t%s\ntransactions per block\t%d\n", status.Network, settings.BlockInterval, settings.TransactionsPerBlock)
	fmt.Fprintf(table, "delivery delay\t%s\nfork rate\t%g\n", settings.DeliveryDelay, settings.ForkRate)
	fmt.Fprintf(table, "anchor policy\t%s\ntransaction shapes\t%s\n", settings.AnchorPolicy, settings.Traffic.Shapes)
	fmt.Fprintf(table, "spend age\t%s\naddress reuse\t%g\n", settings.Traffic.SpendAge, settings.Traffic.AddressReuse)
	fmt.Fprintf(table, "paused\t%t\nwithholding\t%t\n", settings.MiningPaused, status.Withholding)
	for group, names := range status.SplitGroups {
		if group == 0 {
			names = []string{"all other observers"}
		}
		fmt.Fprintf(table, "split group %d\t%s\n", group, strings.Join(names, ","))
	}
	fmt.Fprint(table, "\nNODE\tGROUP\tOBSERVERS\tMEMPOOL\tTIP\n")
	for index, node := range status.Nodes {
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%s\n", index, index%max(1, len(status.SplitGroups)), len(node.Observers), node.MempoolCount, node.Tip)
	}
	_ = table.Flush() // A strings.Builder cannot fail.
	return text.String()
}

// addSimSettingFlags binds a flag to each field of settings, with the current value as default.
func addSimSettingFlags(flags *pflag.FlagSet, settings *powsim.Settings) {
	flags.DurationVar(&settings.BlockInterval, "block-interval", settings.BlockInterval, "mean time between blocks")
	flags.IntVar(&settings.TransactionsPerBlock, "transactions-per-block", settings.TransactionsPerBlock, "background transactions in a block, 0..4000")
	flags.DurationVar(&settings.DeliveryDelay, "delivery-delay", settings.DeliveryDelay, "delay before a block is announced to observers")
	flags.Float64Var(&settings.ForkRate, "fork-rate", settings.ForkRate, "fraction of blocks that get a competing sibling, 0..1")
	flags.BoolVar(&settings.MiningPaused, "paused", settings.MiningPaused, "mine only on request; --paused=false resumes")
	flags.StringVar((*string)(&settings.AnchorPolicy), "anchor-policy", string(settings.AnchorPolicy), "what miners do with anchors: mine, delay or evict")
	flags.StringVar(&settings.Traffic.Shapes, "transaction-shapes", settings.Traffic.Shapes, "input and output counts: mixed, narrow, wide or extreme")
	flags.StringVar(&settings.Traffic.SpendAge, "spend-age", settings.Traffic.SpendAge, "age of spent outputs: mixed, old or recent")
	flags.Float64Var(&settings.Traffic.AddressReuse, "address-reuse", settings.Traffic.AddressReuse, "fraction of transactions that pay a shared address, 0..1")
}

func (s *simCommands) newSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set",
		Short:   "Change the given settings until the simulator stops",
		Example: "  pinchain sim set --block-interval 500ms --transactions-per-block 4000",
		Args:    checkArguments,
	}
	addSimSettingFlags(command.Flags(), &powsim.Settings{})
	return s.bindAction(command, func(ctx context.Context, call simCall) (string, error) {
		var current pflag.FlagSet
		addSimSettingFlags(&current, &call.status.Settings)
		command.Flags().Visit(func(given *pflag.Flag) {
			_ = current.Set(given.Name, given.Value.String()) // It fails only for --dir, which is no setting.
		})
		if current.NFlag() == 0 {
			return "", errors.New("no setting given: see `pinchain sim set --help`")
		}
		if err := call.Configure(ctx, call.status.Settings); err != nil {
			return "", err
		}
		status, err := call.GetStatus(ctx)
		return formatSimStatus(status), err
	})
}

func (s *simCommands) newPayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "pay ADDRESS AMOUNT",
		Short: "Pay AMOUNT coins from the faucet, and print the output as TXID:VOUT",
		Args:  checkArguments,
	}
	return s.bindAction(command, func(ctx context.Context, call simCall) (string, error) {
		params, err := call.status.Network.Params()
		if err != nil {
			return "", err
		}
		script, err := lend.ParseExternalAddress(call.arguments[0], params)
		if err != nil {
			return "", err
		}
		value, err := lend.ParseDecimal(call.arguments[1], lend.CoinDecimals)
		if err != nil {
			return "", err
		}
		if !value.IsInt64() || value.Int64() > btcutil.MaxSatoshi {
			return "", fmt.Errorf("AMOUNT is %s, which exceeds the coin supply", call.arguments[1])
		}
		outpoints, err := call.Pay(ctx, []wire.TxOut{{Value: value.Int64(), PkScript: script}})
		if err != nil {
			return "", err
		}
		return outpoints[0].String(), nil
	})
}

func (s *simCommands) newMineCommand() *cobra.Command {
	command := &cobra.Command{Use: "mine [COUNT]", Short: "Mine COUNT blocks now (default 1)", Args: checkArguments}
	group := command.Flags().Int("group", 0, "during a split, the group whose chain to extend")
	return s.bindAction(command, func(ctx context.Context, call simCall) (_ string, err error) {
		count := 1
		if len(call.arguments) > 0 {
			if count, err = parseSimInteger("COUNT", call.arguments[0]); err != nil {
				return "", err
			}
		}
		tip, err := call.MineInGroup(ctx, *group, count)
		return "tip " + tip.String(), err
	})
}

func (s *simCommands) newReorgCommand() *cobra.Command {
	var request powsim.ReorgRequest
	command := &cobra.Command{Use: "reorg DEPTH", Short: "Replace the last DEPTH blocks by a branch with more work", Args: checkArguments}
	command.Flags().IntVar(&request.ReplacementLength, "length", 0, "blocks in the new branch (default DEPTH+1)")
	drop := command.Flags().Bool("drop", false, "discard the orphaned submitted transactions instead of mining them again")
	return s.bindAction(command, func(ctx context.Context, call simCall) (_ string, err error) {
		if request.Depth, err = parseSimInteger("DEPTH", call.arguments[0]); err != nil {
			return "", err
		}
		if *drop {
			request.DropOrphaned = ledger.Payments | ledger.Anchors
		}
		result, err := call.Reorg(ctx, request)
		return fmt.Sprintf("old tip    %s\nfork point %s\nnew tip    %s", result.OldTip, result.ForkPoint, result.NewTip), err
	})
}

func (s *simCommands) newSplitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "split GROUP...",
		Short: "Give groups of observers their own branches until `heal`",
		Long: "Each GROUP is a comma-separated list of observer names, and gets a branch of its own.\n" +
			"All other observers form group 0, which keeps the current chain.",
		Example: "  pinchain sim split --fork-depth 3 validator-2,validator-3",
		Args:    checkArguments,
	}
	forkDepth := command.Flags().Int("fork-depth", 0, "depth of the reorg that each GROUP sees")
	return s.bindAction(command, func(ctx context.Context, call simCall) (string, error) {
		groups, connected := [][]string{nil}, call.status.Nodes[0].Observers
		for _, argument := range call.arguments {
			names := strings.Fields(strings.ReplaceAll(argument, ",", " "))
			for _, name := range names {
				if !slices.Contains(connected, name) {
					return "", fmt.Errorf("observer %q is not connected; the connected observers are %q", name, connected)
				}
			}
			groups = append(groups, names)
		}
		tips, err := call.Split(ctx, groups, *forkDepth)
		var text strings.Builder
		for group, tip := range tips {
			fmt.Fprintf(&text, "group %d tip %s\n", group, tip)
		}
		return text.String(), err
	})
}

func (s *simCommands) newHealCommand() *cobra.Command {
	command := &cobra.Command{Use: "heal", Short: "End a split; the branch with the most work wins", Args: checkArguments}
	return s.bindAction(command, func(ctx context.Context, call simCall) (string, error) {
		tip, err := call.Heal(ctx)
		return "tip " + tip.String(), err
	})
}

func (s *simCommands) newWithholdCommand() *cobra.Command {
	command := &cobra.Command{Use: "withhold", Short: "Hide new blocks from observers until `release`", Args: checkArguments}
	return s.bindAction(command, func(ctx context.Context, call simCall) (string, error) {
		return "new blocks are withheld", call.Withhold(ctx)
	})
}

func (s *simCommands) newReleaseCommand() *cobra.Command {
	command := &cobra.Command{Use: "release", Short: "Announce the withheld blocks", Args: checkArguments}
	return s.bindAction(command, func(ctx context.Context, call simCall) (string, error) {
		return "all blocks are released", call.Release(ctx)
	})
}
