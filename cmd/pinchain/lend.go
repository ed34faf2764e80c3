package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/reconcile"
)

func init() {
	trust := new(trustFlags)
	command := newLendCommand(trust.dialLendNode)
	trust.addTrustFlags(command.PersistentFlags())
	subcommands = append(subcommands, command)
}

// lendNode is a connection to the network.
type lendNode interface {
	lend.Node
	reconcile.PinSource
	Close()
}

type lendDialer func(ctx context.Context, urls []string, genesisPath string) (lendNode, error)

func newLendCommand(dial lendDialer) *cobra.Command {
	session := &lendSession{dial: dial}
	command := &cobra.Command{
		Use:   "lend",
		Short: "Use and operate Dolmen Lend",
		Long: `Use and operate Dolmen Lend. Each transaction waits for a verified receipt.

ACCOUNT is a hex address or the name of a devnet account (operator, 0, 1, ...).
An optional ACCOUNT defaults to the signing account.
AMOUNT is in whole tokens, such as 1250.75. OUTPUT is TXID:VOUT.`,
		Args: checkArguments,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	flags := command.PersistentFlags()
	session.addNetworkFlags(flags)
	flags.StringArrayVar(&session.rpcURLs, "rpc", nil, "RPC URL; repeatable. A query needs equal answers from more nodes than may lie, and transactions fail over (default: all validators of the devnet)")
	flags.StringVar(&session.deploymentPath, "deployment", "", "deployment record (default: the devnet's)")
	flags.StringVar(&session.contract, "contract", "", "contract address; a query then trusts the nodes for the custodian keys, unlike --deployment")
	flags.StringVar(&session.accountName, "account", "", "devnet account that signs (default: 0, or operator for operator commands)")
	flags.StringVar(&session.keyPath, "key-file", "", "file with the hex private key that signs")
	flags.DurationVar(&session.timeout, "timeout", time.Minute, "timeout of the whole command; commands that wait, or read the whole loan book, have none unless it is given")
	flags.BoolVar(&session.isJSON, "json", false, "print the result as one JSON object")
	command.MarkFlagsMutuallyExclusive("account", "key-file")
	command.MarkFlagsMutuallyExclusive("contract", "deployment")

	addGroup := func(title, defaultAccountName string, verbs []*cobra.Command) {
		command.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, verb := range verbs {
			verb.GroupID = title
			session.addOutputFormats(verb)
			verb.PreRun = func(*cobra.Command, []string) { session.defaultAccountName = defaultAccountName }
		}
		command.AddCommand(verbs...)
	}
	addGroup("Queries:", "0", session.newQueryVerbs())
	addGroup("User commands:", "0", session.newUserVerbs())
	addGroup("New borrowers:", "0", session.newRegistrationVerbs())
	addGroup("Lender commands:", "0", session.newLenderVerbs())
	addGroup("Services:", layout.OperatorAccount, []*cobra.Command{session.newPriceFeedVerb(), session.newLiquidatorVerb()})
	addGroup("Operator commands:", layout.OperatorAccount, slices.Concat(
		[]*cobra.Command{session.newDeployVerb()}, session.addSafeFlag(slices.Concat(session.newOperatorVerbs(), session.newVaultVerbs(), session.newGasGrantVerbs(), session.newRotationVerbs())),
		[]*cobra.Command{session.newCreateKeyVerb(), session.newSignPSBTVerb()}))
	return command
}

const longRunningAnnotation = "long-running"

// markLongRunning removes the default timeout of verb.
func markLongRunning(verb *cobra.Command) *cobra.Command {
	verb.Annotations = map[string]string{longRunningAnnotation: ""}
	return verb
}

// lendAction runs a verb with its positional arguments.
type lendAction func(ctx context.Context, args []string) error

// verbsOfNewestKey need a deployment record with every custodian key. The key commands check that with verified receipts.
var verbsOfNewestKey = []string{"address", "find", "keys", "reconcile"}

// newVerb returns a subcommand that connects to the node and loads the deployment before action.
func (s *lendSession) newVerb(usage, summary string, action lendAction) *cobra.Command {
	return s.newConnectedVerb(usage, summary, func(ctx context.Context, args []string) error {
		err := s.loadDeployment(ctx)
		// A transaction verifies the deployment itself, and the other queries use no key.
		if errors.Is(err, lend.ErrDeploymentDisputed) && !slices.Contains(verbsOfNewestKey, s.command.Name()) {
			err = nil
		}
		if err != nil && (!errors.Is(err, lend.ErrRecordOutdated) || slices.Contains(verbsOfNewestKey, s.command.Name())) {
			return err
		}
		s.warnOfOutdatedContract(ctx)
		return action(ctx, args)
	})
}

// verbsWithoutWarning includes those that print one value, which scripts capture.
var verbsWithoutWarning = []string{"address", "balance", "upgrade"}

// warnOfOutdatedContract ignores a failed read, which the verb's own reads report.
func (s *lendSession) warnOfOutdatedContract(ctx context.Context) {
	if slices.Contains(verbsWithoutWarning, s.command.Name()) {
		return
	}
	if err := s.reader.CheckProgramVersion(ctx); errors.Is(err, lend.ErrContractOutdated) {
		fmt.Fprintf(s.command.ErrOrStderr(), "Warning: %v.\n", err)
	}
}

// newConnectedVerb is newVerb without the deployment.
func (s *lendSession) newConnectedVerb(usage, summary string, action lendAction) *cobra.Command {
	return &cobra.Command{
		Use:   usage,
		Short: summary,
		Args:  checkArguments,
		RunE: func(command *cobra.Command, args []string) error {
			if s.timeout <= 0 {
				return fmt.Errorf("--timeout is %s, expected a positive duration", s.timeout)
			}
			ctx := command.Context()
			if _, isLongRunning := command.Annotations[longRunningAnnotation]; command.Flags().Changed("timeout") || (!isLongRunning && !s.isWaiting()) {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, s.timeout)
				defer cancel()
			}
			if err := s.connectNode(ctx); err != nil {
				return err
			}
			defer s.node.Close()
			return action(ctx, args)
		},
	}
}
