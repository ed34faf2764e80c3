package main

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

// lendSession is the state of one `pinchain lend` invocation.
type lendSession struct {
	dial lendDialer

	endpointFlags
	lendOutput
	rpcURLs            []string
	deploymentPath     string
	contract           string
	accountName        string
	defaultAccountName string
	accountsPath       string
	keyPath            string
	safe               string
	maxFee             uint64
	timeout            time.Duration

	// These are set before a verb's action runs; client only for a verb that sends transactions.
	command *cobra.Command
	node    lendNode
	reader  *lend.Reader
	client  *lend.Client
}

func (s *lendSession) connectNode(ctx context.Context) error {
	urls, err := s.resolveRPCURLs(s.rpcURLs...)
	if err != nil {
		return err
	}
	s.node, err = s.dial(ctx, urls, s.getGenesisPath())
	return err
}

func (s *lendSession) getDeploymentPath() string {
	return cmp.Or(s.deploymentPath, s.directory.LendPath())
}

func (s *lendSession) loadDeployment(ctx context.Context) error {
	deployment, err := s.resolveDeployment(ctx)
	s.reader = lend.NewReader(s.node, deployment)
	return err
}

func (s *lendSession) resolveDeployment(ctx context.Context) (lend.Deployment, error) {
	if s.contract != "" {
		address, err := lend.ParseAddress(s.contract)
		if err != nil {
			return lend.Deployment{}, fmt.Errorf("--contract: %w", err)
		}
		return lend.FetchDeployment(ctx, s.node, address)
	}
	deployment, err := lend.LoadDeployment(s.getDeploymentPath())
	if err != nil {
		return lend.Deployment{}, fmt.Errorf("read the deployment record (see --deployment and --contract): %w", err)
	}
	return deployment, deployment.CheckCurrent(ctx, s.node)
}

func (s *lendSession) loadSigningKey() (*ecdsa.PrivateKey, error) {
	if s.keyPath != "" {
		return lend.LoadKey(s.keyPath)
	}
	return s.loadNamedKey(cmp.Or(s.accountName, s.defaultAccountName))
}

func (s *lendSession) loadNamedKey(name string) (*ecdsa.PrivateKey, error) {
	key, err := lend.LoadKey(s.directory.AccountKeyPath(strings.TrimSpace(name)))
	if err != nil {
		return nil, fmt.Errorf("devnet account %q (outside a devnet, give --key-file or a hex address): %w", name, err)
	}
	return key, nil
}

// parseAccount accepts a hex address or the name of a devnet account.
func (s *lendSession) parseAccount(text string) (common.Address, error) {
	if strings.HasPrefix(text, "0x") || len(text) > common.AddressLength {
		return lend.ParseAddress(text)
	}
	return deriveLendAddress(s.loadNamedKey(text))
}

// parseOptionalAccount returns the Safe or the signing account if args is empty.
func (s *lendSession) parseOptionalAccount(args []string) (common.Address, error) {
	if len(args) == 0 && s.safe != "" {
		return s.parseAccount(s.safe)
	}
	if len(args) == 0 {
		return deriveLendAddress(s.loadSigningKey())
	}
	return s.parseAccount(args[0])
}

func deriveLendAddress(key *ecdsa.PrivateKey, err error) (common.Address, error) {
	if err != nil {
		return common.Address{}, err
	}
	return crypto.PubkeyToAddress(key.PublicKey), nil
}

// findDeposit returns the credit of an OUTPUT argument.
func (s *lendSession) findDeposit(ctx context.Context, text string) (contracts.DepositView, error) {
	outpoint, err := lend.ParseOutpoint(text)
	if err != nil {
		return contracts.DepositView{}, err
	}
	return s.reader.GetDeposit(ctx, outpoint)
}

// lendTransaction sends a verb's transaction through lendSession.client. It returns no receipt and
// no error if the transaction has become unnecessary.
type lendTransaction func(ctx context.Context, args []string) (*types.Receipt, error)

// newTransactionVerb returns a subcommand that runs send and prints the receipt's events.
func (s *lendSession) newTransactionVerb(usage, summary string, send lendTransaction) *cobra.Command {
	return s.newVerb(usage, summary, func(ctx context.Context, args []string) error { return s.runTransaction(ctx, args, send) })
}

// newPayoutVerb is newTransactionVerb for a transaction that creates the payout of its first argument.
func (s *lendSession) newPayoutVerb(usage, summary string, send lendTransaction) *cobra.Command {
	verb := s.newVerb(usage, summary, func(ctx context.Context, args []string) error {
		if err := s.runTransaction(ctx, args, send); err != nil || !s.isWaiting() {
			return err
		}
		return s.waitForPayment(ctx, args)
	})
	verb.Flags().Bool("wait", false, "show progress until the custodian has paid")
	return s.addSpendFlags(verb)
}

// openClient sets s.client once. With --contract, it replaces the node's description of the deployment with a verified one.
func (s *lendSession) openClient(ctx context.Context) error {
	if s.client != nil {
		return nil
	}
	key, err := s.loadSigningKey()
	if err != nil {
		return err
	}
	s.client = lend.NewClient(s.node, s.reader.Deployment, key)
	if s.client.Proposal, err = s.createProposal(); err == nil && s.contract != "" {
		s.client.Deployment, err = s.client.NewVerifiedReader().FetchDeployment(ctx)
		s.reader = s.client.Reader
	}
	return err
}

func (s *lendSession) runTransaction(ctx context.Context, args []string, send lendTransaction) error {
	if err := s.openClient(ctx); err != nil {
		return err
	}
	receipt, err := send(ctx, args)
	if err == nil && receipt != nil {
		s.printReceipt(receipt)
	}
	return err
}

func (s *lendSession) printReceipt(receipt *types.Receipt) {
	s.printItem("transactions", func() {
		s.printResult(fmt.Sprintf("Transaction %s is final in block %d (receipt verified).\n", receipt.TxHash, receipt.BlockNumber),
			jsonObject{"hash": receipt.TxHash, "block": receipt.BlockNumber})
		s.startList("", "events")
		for _, event := range s.client.Deployment.DecodeEvents(receipt) {
			s.printElement("  "+event.Description+"\n", "events", event)
		}
		if operation := s.client.FindScheduledOperation(receipt); operation != nil {
			readyTime := formatUnixTime(operation.ReadyAt)
			s.printResult(fmt.Sprintf("Nothing has changed yet: the timelock delays this operation. Repeat the command after %s.\n", readyTime),
				jsonObject{"delayed_until": readyTime})
		}
	})
}

func (s *lendSession) getExternalNetwork() bitcoin.Network {
	return bitcoin.Network(s.node.Verifier().ExternalParams().Name)
}
