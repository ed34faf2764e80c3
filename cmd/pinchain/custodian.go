package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/custodian"
	"github.com/pinchain/pinchain/internal/protocol"
)

func init() { subcommands = append(subcommands, newCustodianCommand()) }

type custodianFlags struct {
	endpointFlags
	trustFlags
	deploymentPath, metricsAddress string
	trustedBlock                   string
	keyPaths, signerFlags          []string
	acknowledgedThefts             []string
	config                         custodian.Config
}

func newCustodianCommand() *cobra.Command {
	f := &custodianFlags{config: custodian.Config{Fees: custodian.DefaultFeePolicy()}}
	command := &cobra.Command{
		Use:   "custodian",
		Short: "Claim Dolmen Lend's deposits, audit positions, and pay superfinal payouts",
		Args:  checkArguments,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			f.config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			if err := f.completeConfig(); err != nil {
				return err
			}
			nodes, err := f.connectNodes()
			if err != nil {
				return err
			}
			defer nodes.Close()
			if f.config.Chain, err = f.startChainReader(f.config.Network, "custodian", f.config.Logger); err != nil {
				return err
			}
			defer f.config.Chain.Stop()
			if f.metricsAddress != "" {
				if f.config.Monitoring, err = net.Listen("tcp", f.metricsAddress); err != nil {
					return fmt.Errorf("--metrics-address: %w", err)
				}
				defer f.config.Monitoring.Close()
			}
			return custodian.Run(command.Context(), f.config)
		},
	}
	flags := command.Flags()
	f.addNetworkFlags(flags)
	f.addExternalPeerFlag(flags)
	f.addTrustFlags(flags)
	flags.StringSliceVar(&f.config.RPCURLs, "rpc", nil, "RPC URL; repeatable (default: all validators of the devnet)")
	flags.StringVar(&f.deploymentPath, "deployment", "", "deployment record (default: the devnet's)")
	flags.StringArrayVar(&f.keyPaths, "key-file", nil, "file with a hex custodian key; repeatable. The first pays the gas, and may be any other key (default: the devnet's)")
	flags.StringArrayVar(&f.signerFlags, "signer", nil, "KEY_VERSION=COMMAND: a shell command that signs the base64 PSBT on its standard input; repeatable")
	flags.StringVar(&f.metricsAddress, "metrics-address", "127.0.0.1:0", "host:port that serves /healthz and /metrics; port 0 selects a free one, which is logged")
	flags.StringVar(&f.config.AccountsPath, "accounts", "", "file of the accounts whose deposits are claimed, one on each line (default: the devnet's, or none with --deployment)")
	flags.StringVar(&f.config.Directory, "data-dir", "", "directory of the state file (default: DIR/custodian)")
	flags.StringVar(&f.trustedBlock, "trusted-block", "", "HEIGHT:HASH of a recent block from a node that you trust; replaces the headers below it if every node has pruned them")
	flags.StringArrayVar(&f.acknowledgedThefts, "acknowledge-theft", nil, "TXID:VOUT of a stolen deposit that /healthz and the metrics no longer report; repeatable")
	flags.Int64Var(&f.config.Fees.MinFeeRate, "min-fee-rate", f.config.Fees.MinFeeRate, "first fee of a payment, in satoshis per virtual byte")
	flags.Int64Var(&f.config.Fees.MaxFee, "max-fee", f.config.Fees.MaxFee, "highest fee of a payment, in satoshis")
	return command
}

// completeConfig applies the devnet's defaults and reads the files that the flags name.
func (f *custodianFlags) completeConfig() (err error) {
	config := &f.config
	if config.RPCURLs, err = f.resolveRPCURLs(config.RPCURLs...); err != nil {
		return err
	}
	config.RPCURLs = slices.Compact(slices.Sorted(slices.Values(config.RPCURLs)))
	config.Directory = cmp.Or(config.Directory, f.directory.CustodianDirectory())
	if f.deploymentPath == "" {
		f.deploymentPath, config.AccountsPath = f.directory.LendPath(), cmp.Or(config.AccountsPath, f.directory.RegisteredAccountsPath())
	}
	if config.Deployment, err = lend.LoadDeployment(f.deploymentPath); err != nil {
		return fmt.Errorf("read the deployment record (see --deployment): %w", err)
	}
	if err := cmp.Or(f.loadSigners(), f.parseTrustedBlock()); err != nil {
		return err
	}
	if config.AcknowledgedThefts, err = lend.ParseOutpoints(f.acknowledgedThefts); err != nil {
		return fmt.Errorf("--acknowledge-theft: %w", err)
	}
	config.Network, err = protocol.LoadNetwork(f.getGenesisPath())
	return err
}

// connectNodes sets the dialer of f.config. The caller must close the result.
func (f *custodianFlags) connectNodes() (*client.MultiClient, error) {
	verifier, err := f.openVerifier(f.getGenesisPath(), f.config.Directory)
	if err != nil {
		return nil, err
	}
	urls := f.config.RPCURLs
	nodes, err := client.NewMultiClient(urls, verifier, 1)
	// Each node's old receipts have their own verifier, so that one node's forged epochs cannot affect another's.
	verifierByURL := make(map[string]*client.Verifier)
	for _, url := range urls {
		verifierByURL[url] = verifier.CopyAtGenesis()
	}
	f.config.TrustCheckpoint, f.config.AllNodes = verifier.TrustCheckpoint, newNodeGroup(nodes, len(urls), verifier)
	f.config.Dial = func(ctx context.Context, url string) (custodian.Node, error) {
		connection, err := client.DialWithVerifier(ctx, url, verifierByURL[url])
		return &routedNode{connection, nodes, slices.Index(urls, url)}, err
	}
	return nodes, err
}

func (f *custodianFlags) parseTrustedBlock() error {
	if f.trustedBlock == "" {
		return nil
	}
	heightText, hashText, _ := strings.Cut(f.trustedBlock, ":")
	height, heightErr := strconv.ParseUint(strings.TrimSpace(heightText), 10, 64)
	hash, hashErr := lend.ParseHash(hashText)
	if err := cmp.Or(heightErr, hashErr); err != nil {
		return fmt.Errorf("--trusted-block is %q, expected HEIGHT:HASH: %w", f.trustedBlock, err)
	}
	f.config.TrustedBlock = protocol.Checkpoint{Height: protocol.Height(height), BlockHash: hash}
	return nil
}

func (f *custodianFlags) loadSigners() error {
	if len(f.keyPaths) == 0 {
		f.keyPaths = []string{f.directory.CustodianKeyPath()}
	}
	for index, path := range f.keyPaths {
		key, err := loadCustodianKey(path)
		switch {
		case err != nil:
			return fmt.Errorf("read the custodian key (see --key-file): %w", err)
		case index == 0:
			f.config.Key = key
		default:
			f.config.Signers = append(f.config.Signers, custodian.NewKeySigner(key))
		}
	}
	for _, text := range f.signerFlags {
		versionText, shellCommand, _ := strings.Cut(text, "=")
		if strings.TrimSpace(shellCommand) == "" {
			return fmt.Errorf("--signer is %q, expected KEY_VERSION=COMMAND", text)
		}
		keyVersion, err := parseKeyVersion(versionText, f.config.Deployment)
		if err != nil {
			return fmt.Errorf("--signer: %w", err)
		}
		publicKey, err := lend.ParsePublicKey(f.config.Deployment.CustodianKeys[keyVersion].String())
		if err != nil {
			return err
		}
		f.config.Signers = append(f.config.Signers, custodian.NewCommandSigner(publicKey, shellCommand))
	}
	return nil
}
