package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/finality"
	"github.com/pinchain/pinchain/internal/protocol"
)

// serviceFlags are the flags of a service that verifies superfinality by itself.
type serviceFlags struct {
	endpointFlags
	trustFlags
	deploymentPath, trustedBlock, dataDirectory string
	rpcURLs                                     []string
}

func (f *serviceFlags) addServiceFlags(command *cobra.Command, dataDirectoryUsage string) {
	flags := command.Flags()
	f.addNetworkFlags(flags)
	f.addExternalPeerFlag(flags)
	f.addTrustFlags(flags)
	flags.StringSliceVar(&f.rpcURLs, "rpc", nil, "RPC URL; repeatable (default: all validators of the devnet)")
	flags.StringVar(&f.deploymentPath, "deployment", "", "deployment record (default: the devnet's)")
	flags.StringVar(&f.dataDirectory, "data-dir", "", dataDirectoryUsage)
	flags.StringVar(&f.trustedBlock, "trusted-block", "", "HEIGHT:HASH of a recent block from a node that you trust; replaces the headers below it if every node has pruned them")
}

// openService applies the devnet's defaults and reads the files that the flags name. It returns the verifier that trusts
// the anchored epoch. The caller must stop config.Chain.
func (f *serviceFlags) openService(command *cobra.Command) (config finality.Config, verifier *client.Verifier, err error) {
	config.Logger, config.Directory = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)), f.dataDirectory
	if config.RPCURLs, err = f.resolveRPCURLs(f.rpcURLs...); err != nil {
		return config, nil, err
	}
	config.RPCURLs = slices.Compact(slices.Sorted(slices.Values(config.RPCURLs)))
	if config.Deployment, err = lend.LoadDeployment(cmp.Or(f.deploymentPath, f.directory.LendPath())); err != nil {
		return config, nil, fmt.Errorf("read the deployment record (see --deployment): %w", err)
	}
	if config.TrustedBlock, err = parseTrustedBlock(f.trustedBlock); err != nil {
		return config, nil, err
	}
	if config.Network, err = protocol.LoadNetwork(f.getGenesisPath()); err != nil {
		return config, nil, err
	}
	if verifier, err = f.openVerifier(f.getGenesisPath(), config.Directory); err != nil {
		return config, nil, err
	}
	config.TrustCheckpoint = verifier.TrustCheckpoint
	config.Chain, err = f.startChainReader(config.Network, command.Name(), config.Logger)
	return config, verifier, err
}

// copyVerifiers gives each node's old receipts their own verifier, so that one node's forged epochs cannot affect another's.
func copyVerifiers(verifier *client.Verifier, urls []string) map[string]*client.Verifier {
	verifierByURL := make(map[string]*client.Verifier)
	for _, url := range urls {
		verifierByURL[url] = verifier.CopyAtGenesis()
	}
	return verifierByURL
}

// parseTrustedBlock returns zero for an empty text.
func parseTrustedBlock(text string) (protocol.Checkpoint, error) {
	if text == "" {
		return protocol.Checkpoint{}, nil
	}
	heightText, hashText, _ := strings.Cut(text, ":")
	height, heightErr := strconv.ParseUint(strings.TrimSpace(heightText), 10, 64)
	hash, hashErr := lend.ParseHash(hashText)
	if err := cmp.Or(heightErr, hashErr); err != nil {
		return protocol.Checkpoint{}, fmt.Errorf("--trusted-block is %q, expected HEIGHT:HASH: %w", text, err)
	}
	return protocol.Checkpoint{Height: protocol.Height(height), BlockHash: hash}, nil
}
