package liar

import (
	"context"
	"io"
	"net"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/process"
)

// splitEngineLinks gives each twin half of the links of CometBFT, which does not use the mesh.
// Inbound connections alternate between the twins.
func splitEngineLinks(ctx context.Context, group *errgroup.Group, first, second *node.PeerConfig, closedAddress string) error {
	targets, err := process.ReserveAddresses(2)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", first.ListenAddress)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for parity, config := range []*node.PeerConfig{first, second} {
		config.ListenAddress, config.PeerAddresses = targets[parity], slices.Clone(config.PeerAddresses)
		for index := parity; index < len(config.PeerAddresses); index += 2 {
			config.PeerAddresses[index] = closedAddress
		}
	}
	group.Go(func() error {
		for linkCount := 0; ; {
			inbound, err := listener.Accept()
			if ctx.Err() != nil {
				return nil
			} else if err != nil {
				return err
			}
			outbound, err := net.Dial("tcp", targets[linkCount%2])
			if err != nil {
				_ = inbound.Close() // That twin does not listen yet. The peer dials again.
				continue
			}
			linkCount++
			go copyStream(inbound, outbound)
			go copyStream(outbound, inbound)
		}
	})
	return nil
}

func copyStream(target, source net.Conn) {
	defer target.Close()
	_, _ = io.Copy(target, source) // Any result ends the link.
}
