package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/rpc"
)

const statusTimeout = 10 * time.Second

func init() { subcommands = append(subcommands, newStatusCommand()) }

const defaultConfigPath = "node.toml"

func newStatusCommand() *cobra.Command {
	var url, configPath string
	var isJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show a running node's heights, leader, pin, peers and anchor wallet; fail unless it is ready",
		Args:  checkArguments,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if _, err := os.Stat(defaultConfigPath); err == nil && configPath == "" && !command.Flags().Changed("rpc") {
				configPath = defaultConfigPath
			}
			if configPath != "" {
				if url, err = readRPCURL(configPath); err != nil {
					return err
				}
			}
			status, health, err := fetchStatus(command.Context(), url)
			if err != nil {
				return err
			}
			if isJSON {
				err = json.NewEncoder(command.OutOrStdout()).Encode(status)
			} else {
				err = printStatus(command, status, health)
			}
			return cmp.Or(err, checkReadiness(status))
		},
	}
	flags := command.Flags()
	flags.StringVar(&url, "rpc", "http://"+rpc.DefaultListenAddress, "URL of the node")
	flags.StringVar(&configPath, "config", "", "configuration file of a node on this machine, instead of --rpc (default: ./"+defaultConfigPath+" if it exists)")
	flags.BoolVar(&isJSON, "json", false, "print the result of pin_getStatus")
	command.MarkFlagsMutuallyExclusive("rpc", "config")
	return command
}

func readRPCURL(configPath string) (string, error) {
	config, err := node.LoadConfig(configPath)
	return config.RPC.GetLocalURL(), err
}

func fetchStatus(ctx context.Context, url string) (status pinapi.NodeStatus, health pinapi.ExternalHealth, err error) {
	if !strings.Contains(url, "://") {
		url = "http://" + url
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	connection, err := ethrpc.DialContext(ctx, url)
	if err == nil {
		defer connection.Close()
		err = connection.CallContext(ctx, &status, "pin_getStatus")
	}
	if err == nil {
		err = connection.CallContext(ctx, &health, "pin_getExternalHealth")
	}
	if err != nil {
		return status, health, fmt.Errorf("no status from %s (is the node running? see --rpc and --config): %w", url, err)
	}
	return status, health, nil
}

// checkReadiness also requires that a validator votes, because a rolling restart takes the next one down once it succeeds.
func checkReadiness(status pinapi.NodeStatus) error {
	switch voting := status.Sync.Voting; {
	case status.Syncing && voting != pinapi.VotingLostVotes:
		return errors.New("the node is not ready: it is catching up or cut off, or the network has no quorum")
	case voting.IsWithheld():
		return errors.New("the node is not ready: " + voting.Describe())
	default:
		return nil
	}
}

func describeReadiness(status pinapi.NodeStatus) string {
	const warning = ": the values below may be old"
	switch {
	case !status.Syncing && status.Sync.Voting.IsWithheld():
		return "answering, but not voting yet"
	case !status.Syncing:
		return "ready"
	case status.ValidatorIndex >= 0 && status.ValidatorPeerCount+1 < status.Quorum:
		return "no quorum" + warning
	case status.Sync.State == pinapi.StateStalled:
		return "stalled" + warning
	case status.Sync.Stage == pinapi.StageWaiting:
		return "waiting for a quorum" + warning
	default:
		return "syncing" + warning
	}
}

func formatIfKnown(isKnown bool, format string, values ...any) string {
	if !isKnown {
		return "unknown"
	}
	return fmt.Sprintf(format, values...)
}

func printStatus(command *cobra.Command, status pinapi.NodeStatus, health pinapi.ExternalHealth) error {
	table := newTable(command)
	printRow := func(label, format string, values ...any) {
		fmt.Fprintf(table, "%s\t%s\n", label, fmt.Sprintf(format, values...))
	}
	printRow("State", "%s", describeReadiness(status))
	if status.SyncingReason != "" {
		printRow("Reason", "%s", status.SyncingReason)
	}
	printRow("Stage", "%s", status.Sync)
	history := status.Sync.History
	for _, row := range [][2]string{{"Held", history.Held}, {"Missing", history.Missing}, {"Given-up", history.GivenUp}, {"Pruned", history.Pruned}} {
		if row[1] != "" {
			printRow(row[0]+" history", "%s", row[1])
		}
	}
	printRow("Network", "chain ID %d, genesis hash %s", status.ChainID, status.GenesisHash)
	printRow("Epoch", "%d, rules version %d, quorum %d of %d", status.Epoch, status.RulesVersion, status.Quorum, status.ValidatorCount)
	if status.RulesVersion < status.MaxRulesVersion {
		printRow("Outdated rules", "version %d has known bugs; activate the fixes with `pinchain network propose FILE --rules-version %d`", status.RulesVersion, status.MaxRulesVersion)
	}
	otherValidatorCount := status.ValidatorCount
	if status.ValidatorIndex >= 0 {
		printRow("Validator", "index %d of %d", status.ValidatorIndex, status.ValidatorCount)
		otherValidatorCount--
	}
	if status.Sync.Voting != "" {
		printRow("Voting", "%s", status.Sync.Voting)
	}
	if status.Leader != nil && status.NextLeader != nil {
		printRow("Leader", "index %d in term %d, next index %d", *status.Leader, status.Term, *status.NextLeader)
	}
	if status.TermEndCause != "" {
		printRow("Last term ended", "%s", status.TermEndCause)
	}
	printRow("Peers", "%d of %d validators, %d external", status.ValidatorPeerCount, otherValidatorCount, status.ExternalPeerCount)
	for _, problem := range health.PeerProblems {
		printRow(fmt.Sprintf("External peer %d", problem.Peer), "%s: %s", problem.Kind, problem.Detail)
	}
	printRow("Blocks", "finalized %d, executed %d, certified %s", status.OrderedHeight, status.ExecutedHeight, formatIfKnown(status.IsCertifiedKnown(), "%d", status.CertifiedHeight))
	printRow("Superfinal", "%s", formatIfKnown(status.IsSuperfinalKnown(), "%d (anchored %d)", status.SuperfinalHeight, status.AnchoredHeight))
	printRow("External tip", "%s (headers to %d)", formatIfKnown(status.IsObserverTipKnown(), "%d:%x", status.ObserverTip.Height, status.ObserverTip.Hash[:]), status.ObserverHeaderHeight)
	printRow("Pin", "%s", formatIfKnown(status.IsCertifiedKnown(), "%d:%x (reorg count %d)", status.Pin.Height, status.Pin.Hash[:], status.Pin.ReorgCount))
	publisher := status.AnchorPublisher
	balance := "balance unknown"
	if status.IsObserverTipKnown() {
		balance = fmt.Sprint(publisher.Balance, " satoshis")
	}
	switch {
	case status.ValidatorIndex < 0:
		printRow("Anchor wallet", "balance unknown, because only a validator tracks it: run `pinchain withdraw-anchor-wallet` before you destroy a former validator's key")
	case publisher.IsKeyReplaced:
		printRow("Anchor wallet", "of a replaced key, %s: run `pinchain withdraw-anchor-wallet`, and make the current key the key_file", balance)
	default:
		printRow("Anchor wallet", "%s, %s", publisher.Address, balance)
	}
	printRow("Anchors", "%d published, %d confirming, %d skipped for lack of funds", publisher.PublishedCount, publisher.ConfirmingCount, publisher.UnfundedCount)
	if publisher.Rejection != nil {
		printRow("Anchor refused", "by %s: %q", publisher.Rejection.Peer, publisher.Rejection.Reason)
	}
	return table.Flush()
}
