package main

import (
	"context"
	"fmt"
	"net"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/keystore"
	"github.com/pinchain/pinchain/internal/lend/signer"
)

func init() { subcommands = append(subcommands, newSignerCommand()) }

type signerFlags struct {
	serviceFlags
	keyPath, keyCommand, publicKey string
	listenAddress, dailyLimit      string
	custodians                     []string
}

func newSignerCommand() *cobra.Command {
	f := new(signerFlags)
	command := &cobra.Command{
		Use:   "signer",
		Short: "Hold one key of Dolmen Lend's deposits, and sign the payments that are superfinal",
		Args:  checkArguments,
		RunE:  func(command *cobra.Command, _ []string) error { return f.runSigner(command) },
	}
	f.addServiceFlags(command, "directory of the state file and of the record of the daily limit")
	flags := command.Flags()
	flags.StringVar(&f.keyPath, "key-file", "", "file with the hex key")
	flags.StringVar(&f.keyCommand, "key-command", "", "shell command that signs the base64 PSBT on its standard input with the key of --public-key")
	flags.StringVar(&f.publicKey, "public-key", "", "hex public key of --key-command")
	flags.StringVar(&f.listenAddress, "listen", "127.0.0.1:8560", "host:port that serves the custodian, /healthz and /metrics")
	flags.StringVar(&f.dailyLimit, "daily-limit", "", "coins that the signed payments of any 24 hours may take out of custody")
	flags.StringSliceVar(&f.custodians, "custodian", nil, "account of a custodian's first --key-file, whose requests are served; repeatable; required unless --listen is a loopback address")
	requireFlags(command, "data-dir", "daily-limit")
	command.MarkFlagsOneRequired("key-file", "key-command")
	command.MarkFlagsMutuallyExclusive("key-file", "key-command")
	command.MarkFlagsRequiredTogether("key-command", "public-key")
	return command
}

func (f *signerFlags) runSigner(command *cobra.Command) error {
	limit, err := lend.ParseDecimal(f.dailyLimit, lend.CoinDecimals)
	if err != nil {
		return fmt.Errorf("--daily-limit: %w", err)
	} else if !limit.IsInt64() {
		return fmt.Errorf("--daily-limit is %s coins, expected less than 2^63 satoshis", f.dailyLimit)
	}
	var custodians []common.Address
	for _, text := range f.custodians {
		account, err := lend.ParseAddress(text)
		if err != nil {
			return fmt.Errorf("--custodian: %w", err)
		}
		custodians = append(custodians, account)
	}
	key, err := f.openKeyStore()
	if err != nil {
		return err
	}
	config, verifier, err := f.openService(command)
	if err != nil {
		return err
	}
	defer config.Chain.Stop()
	listener, err := net.Listen("tcp", f.listenAddress)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()
	verifierByURL := copyVerifiers(verifier, config.RPCURLs)
	dialNode := func(ctx context.Context, url string) (signer.Node, error) {
		return client.DialWithVerifier(ctx, url, verifierByURL[url])
	}
	return signer.Run(command.Context(), signer.Config{Config: config, Dial: dialNode, Key: key, DailyLimit: limit.Uint64(), Custodians: custodians}, listener)
}

func (f *signerFlags) openKeyStore() (keystore.Store, error) {
	if f.keyCommand != "" {
		publicKey, err := lend.ParsePublicKey(f.publicKey)
		if err != nil {
			return keystore.Store{}, fmt.Errorf("--public-key: %w", err)
		}
		return keystore.NewCommandStore(publicKey, f.keyCommand), nil
	}
	key, err := loadCustodianKey(f.keyPath)
	if err != nil {
		return keystore.Store{}, fmt.Errorf("read the signer's key (see --key-file): %w", err)
	}
	return keystore.NewMemoryStore(key), nil
}
