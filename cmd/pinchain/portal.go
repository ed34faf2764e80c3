package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/portal"
)

func init() { subcommands = append(subcommands, newPortalCommand()) }

// portalStartTimeout bounds the comparison of the deployment record with the nodes.
const portalStartTimeout = time.Minute

type portalFlags struct {
	endpointFlags
	trustFlags
	listenAddress, deploymentPath, keyPath string
	config                                 portal.Config
}

func newPortalCommand() *cobra.Command {
	f := new(portalFlags)
	command := &cobra.Command{
		Use:   "portal",
		Short: "Serve the web app with which borrowers use Dolmen Lend from a browser wallet",
		Args:  checkArguments,
		RunE:  func(command *cobra.Command, _ []string) error { return f.runPortal(command) },
	}
	flags := command.Flags()
	f.addNetworkFlags(flags)
	f.addTrustFlags(flags)
	flags.StringVar(&f.listenAddress, "listen", portal.DefaultListenAddress, "host:port of the web app; port 0 selects a free one, which is logged")
	flags.StringSliceVar(&f.config.RPCURLs, "rpc", nil, "HTTP URL of a node; repeatable, in the order of preference (default: all validators of the devnet)")
	flags.StringVar(&f.deploymentPath, "deployment", "", "deployment record (default: the devnet's)")
	flags.StringVar(&f.keyPath, "key-file", "", "file with the hex key that pays for the first claims of accounts without gas (default: the devnet's, or none with --deployment)")
	flags.StringSliceVar(&f.config.AllowedHosts, "allowed-host", nil, "host name under which browsers reach the portal, beside localhost and IP addresses; repeatable")
	flags.StringSliceVar(&f.config.TrustedProxies, "trusted-proxy", nil, "IP address or CIDR prefix of a proxy in front of the portal, whose X-Forwarded-For names each user; repeatable")
	return command
}

func (f *portalFlags) runPortal(command *cobra.Command) (err error) {
	config := &f.config
	config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	if config.RPCURLs, err = f.resolveRPCURLs(config.RPCURLs...); err != nil {
		return err
	}
	if config.Deployment, err = lend.LoadDeployment(cmp.Or(f.deploymentPath, f.directory.LendPath())); err != nil {
		return fmt.Errorf("read the deployment record (see --deployment): %w", err)
	}
	genesisText, err := os.ReadFile(f.getGenesisPath())
	if err != nil {
		return err
	}
	config.GenesisText = string(genesisText)
	nodes, err := f.dialLendNode(command.Context(), config.RPCURLs, f.getGenesisPath())
	if err != nil {
		return err
	}
	defer nodes.Close()
	if err := cmp.Or(f.loadSponsor(nodes), f.checkDeployment(command.Context(), nodes)); err != nil {
		return err
	}
	handler, err := portal.NewHandler(*config)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", f.listenAddress)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	config.Logger.Info("serving the portal", "url", "http://"+listener.Addr().String(), "has_sponsor", config.Sponsor != nil)
	return portal.Serve(command.Context(), listener, handler, config.TrustedProxies)
}

// checkDeployment refuses a record that would give wrong deposit addresses. The page itself hides the address of an outdated one.
func (f *portalFlags) checkDeployment(ctx context.Context, nodes lend.Node) error {
	ctx, cancel := context.WithTimeout(ctx, portalStartTimeout)
	defer cancel()
	if err := f.config.Deployment.CheckCurrent(ctx, nodes); !errors.Is(err, lend.ErrRecordOutdated) {
		return err
	}
	f.config.Logger.Warn("the portal shows no deposit address", "error", lend.ErrRecordOutdated)
	return nil
}

func (f *portalFlags) loadSponsor(nodes lend.Node) error {
	if f.keyPath == "" && f.deploymentPath != "" {
		return nil
	}
	key, err := lend.LoadKey(cmp.Or(f.keyPath, f.directory.SponsorKeyPath()))
	if f.keyPath == "" && errors.Is(err, fs.ErrNotExist) {
		return nil // An earlier release created the devnet.
	} else if err != nil {
		return fmt.Errorf("read the sponsor's key (see --key-file): %w", err)
	}
	f.config.Sponsor = lend.NewClient(nodes, f.config.Deployment, key)
	return nil
}
