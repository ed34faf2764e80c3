package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/connection"
	"github.com/pinchain/pinchain/internal/lend/custodian"
	"github.com/pinchain/pinchain/internal/lend/keystore"
)

func init() { subcommands = append(subcommands, newCustodianCommand()) }

type custodianFlags struct {
	serviceFlags
	metricsAddress        string
	keyPaths, signerFlags []string
	acknowledgedThefts    []string
	config                custodian.Config
}

func newCustodianCommand() *cobra.Command {
	f := &custodianFlags{config: custodian.Config{Fees: custodian.DefaultFeePolicy()}}
	command := &cobra.Command{
		Use:   "custodian",
		Short: "Claim Dolmen Lend's deposits, audit positions, and relay the payments that the signers sign",
		Args:  checkArguments,
		RunE:  func(command *cobra.Command, _ []string) error { return f.runCustodian(command) },
	}
	f.addServiceFlags(command, "directory of the state file (default: DIR/custodian)")
	flags := command.Flags()
	flags.StringArrayVar(&f.keyPaths, "key-file", nil, "file with a hex key. The first pays the gas and controls the fee wallet; "+
		"any may be the single key of a key version (default: the devnet's)")
	flags.StringSliceVar(&f.config.SignerURLs, "signer-url", nil, "URL of a \"pinchain signer\"; repeatable (default: the devnet's, or none with --deployment)")
	flags.StringArrayVar(&f.signerFlags, "signer", nil, "KEY_VERSION=COMMAND: a shell command that signs the base64 PSBT on its standard input with the single key of that version; repeatable")
	flags.StringVar(&f.metricsAddress, "metrics-address", "127.0.0.1:0", "host:port that serves /healthz and /metrics; port 0 selects a free one, which is logged")
	flags.StringVar(&f.config.AccountsPath, "accounts", "", "file of accounts whose deposits are claimed, beside those registered in the contract; one on each line (default: the devnet's, or none with --deployment)")
	flags.StringArrayVar(&f.acknowledgedThefts, "acknowledge-theft", nil, "TXID:VOUT of a stolen deposit that /healthz and the metrics no longer report; repeatable")
	flags.Int64Var(&f.config.Fees.MinFeeRate, "min-fee-rate", f.config.Fees.MinFeeRate, "lowest fee rate of a payment with a child, in satoshis per virtual byte")
	flags.Int64Var(&f.config.Fees.MaxFee, "max-fee", f.config.Fees.MaxFee, "highest fee of a child, in satoshis")
	flags.Uint64Var(&f.config.Fees.DailyLimit, "daily-fee-limit", f.config.Fees.DailyLimit, "highest sum of the children's fees in any 24 hours, in satoshis")
	return command
}

func (f *custodianFlags) runCustodian(command *cobra.Command) (err error) {
	config := &f.config
	f.dataDirectory = cmp.Or(f.dataDirectory, f.directory.CustodianDirectory())
	var verifier *client.Verifier
	if config.Config, verifier, err = f.openService(command); err != nil {
		return err
	}
	defer config.Chain.Stop()
	if f.deploymentPath == "" {
		config.AccountsPath = cmp.Or(config.AccountsPath, f.directory.RegisteredAccountsPath())
	}
	if err := cmp.Or(f.loadKeys(), f.resolveSignerURLs()); err != nil {
		return err
	}
	if config.AcknowledgedThefts, err = lend.ParseOutpoints(f.acknowledgedThefts); err != nil {
		return fmt.Errorf("--acknowledge-theft: %w", err)
	}
	nodes, err := connection.DialGroup(config.RPCURLs, verifier)
	if err != nil {
		return err
	}
	defer nodes.Close()
	verifierByURL := copyVerifiers(verifier, config.RPCURLs)
	config.AllNodes = nodes.NodeGroup
	config.Dial = func(ctx context.Context, url string) (custodian.Node, error) {
		return nodes.DialMember(ctx, url, verifierByURL[url])
	}
	if f.metricsAddress != "" {
		if config.Monitoring, err = net.Listen("tcp", f.metricsAddress); err != nil {
			return fmt.Errorf("--metrics-address: %w", err)
		}
		defer config.Monitoring.Close()
	}
	return custodian.Run(command.Context(), *config)
}

func (f *custodianFlags) resolveSignerURLs() (err error) {
	if len(f.config.SignerURLs) == 0 && f.deploymentPath == "" {
		f.config.SignerURLs, err = f.directory.ReadSignerURLs()
	}
	for index, text := range f.config.SignerURLs {
		f.config.SignerURLs[index] = strings.TrimRight(strings.TrimSpace(text), "/")
		if parsed, err := url.Parse(f.config.SignerURLs[index]); err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return fmt.Errorf("--signer-url is %q, expected http://HOST:PORT or https://HOST:PORT", text)
		}
	}
	return err
}

func (f *custodianFlags) loadKeys() error {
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
			f.config.SingleKeys = append(f.config.SingleKeys, keystore.NewMemoryStore(key))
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
		keys, err := lend.ParseKeySet(f.config.Deployment.CustodianKeys[keyVersion])
		if err != nil {
			return err
		} else if !keys.IsSingleKey() {
			return fmt.Errorf("--signer: key version %d is a quorum, which needs --signer-url", keyVersion)
		}
		f.config.SingleKeys = append(f.config.SingleKeys, keystore.NewCommandStore(keys.Signers.Keys[0], shellCommand))
	}
	return nil
}
