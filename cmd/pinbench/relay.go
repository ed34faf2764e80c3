package main

import (
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/powsim/relay"
	"github.com/pinchain/pinchain/internal/testtools/bench/hosts"
)

func init() { subcommands = append(subcommands, newRelayCommand()) }

func newRelayCommand() *cobra.Command {
	var hostsPath string
	var index int
	command := &cobra.Command{
		Use:   "relay",
		Short: "Deliver the simulator's blocks to a share of the validators, until interrupted",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			file, err := hosts.ReadFile(hostsPath)
			if err != nil {
				return err
			}
			if index < 0 || index >= len(file.Relays) {
				return fmt.Errorf("--index is %d, but %s has %d relays", index, hostsPath, len(file.Relays))
			}
			proxy := relay.New(slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
			upstreamAddresses := file.Coordinator.ListServiceAddresses(hosts.SimulatorNodeCount)
			group, ctx := errgroup.WithContext(command.Context())
			for node, address := range file.Relays[index].GetListenAddress().ListServiceAddresses(hosts.SimulatorNodeCount) {
				listener, err := net.Listen("tcp", address)
				if err != nil {
					return err
				}
				group.Go(func() error { return proxy.Serve(ctx, listener, upstreamAddresses[node]) })
			}
			return group.Wait()
		},
	}
	command.Flags().StringVar(&hostsPath, "hosts", "", "TOML file with the address of every role")
	command.Flags().IntVar(&index, "index", 0, "position of this machine in the file's relays")
	cobra.CheckErr(command.MarkFlagRequired("hosts"))
	return command
}
