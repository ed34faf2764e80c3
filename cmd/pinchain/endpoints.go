package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/pflag"

	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/protocol"
)

// endpointFlags locates a network. A devnet directory supplies the value of each flag that is not given.
type endpointFlags struct {
	directory     layout.Directory
	genesisPath   string
	externalPeers []string
}

func (e *endpointFlags) addNetworkFlags(flags *pflag.FlagSet) {
	flags.StringVar((*string)(&e.directory), "dir", layout.DefaultDirectory, "devnet directory that supplies the defaults of the other flags")
	flags.StringVar(&e.genesisPath, "genesis", "", "genesis file (default: the devnet's)")
}

func (e *endpointFlags) addExternalPeerFlag(flags *pflag.FlagSet) {
	flags.StringSliceVar(&e.externalPeers, "external-peer", nil, "host:port of a full node of the external chain; repeatable (default: the devnet's)")
}

func (e *endpointFlags) getGenesisPath() string {
	return cmp.Or(e.genesisPath, e.directory.GenesisPath())
}

// resolveRPCURL returns url, or that of the devnet's first validator if url is empty.
func (e *endpointFlags) resolveRPCURL(url string) (string, error) {
	urls, err := e.resolveRPCURLs(url)
	if err != nil {
		return "", err
	}
	return urls[0], nil
}

// resolveRPCURLs returns urls, or those of the devnet if none is given.
func (e *endpointFlags) resolveRPCURLs(urls ...string) ([]string, error) {
	if len(urls) > 0 && urls[0] != "" {
		return urls, nil
	}
	urls, err := e.directory.ReadRPCURLs()
	if err != nil {
		return nil, fmt.Errorf("--rpc is not given, and %w", err)
	}
	return urls, nil
}

// startChainReader connects to the external peers in the background.
func (e *endpointFlags) startChainReader(network *protocol.Network, name string, logger *slog.Logger) (*chainreader.Reader, error) {
	if len(e.externalPeers) == 0 {
		endpoints, err := e.directory.ReadEndpoints()
		if err != nil {
			return nil, fmt.Errorf("--external-peer is not given, and %w", err)
		}
		e.externalPeers = endpoints.ExternalPeers
	}
	return chainreader.Start(chainreader.Config{Params: network.ExternalParams, Peers: e.externalPeers, Name: name, Logger: logger})
}

// syncChainReader returns the network, and a running follower that has all headers of its peers.
func (e *endpointFlags) syncChainReader(ctx context.Context, name string) (*protocol.Network, *chainreader.Reader, error) {
	network, err := protocol.LoadNetwork(e.getGenesisPath())
	if err != nil {
		return nil, nil, err
	}
	chain, err := e.startChainReader(network, name, slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})))
	if err != nil {
		return nil, nil, err
	}
	if _, err := chain.WaitForHeaders(ctx); err != nil {
		chain.Stop()
		return nil, nil, err
	}
	return network, chain, nil
}
