package peers

import (
	"context"
	"errors"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// serviceCheckInterval is the least time between two handshakes that only read the services of a peer.
const serviceCheckInterval = 30 * time.Second

// errServicesChanged ends a connection, so that the next one has the new services.
var errServicesChanged = errors.New("the peer now advertises other services")

// RecheckServices notes that the caller needs a block that the services of the peer with id do not cover.
// The Set reconnects if they have changed. It ignores calls within serviceCheckInterval of a handshake, and does not block.
func (s *Set) RecheckServices(id ID) {
	if c := s.peers[id].connection.Load(); c != nil {
		trySend(c.serviceChecks, struct{}{})
	}
}

// checkServices carries out RecheckServices until ctx ends. A peer states its services only in the handshake, and
// Bitcoin Core adds NODE_NETWORK once it has the blocks below a UTXO snapshot. The check uses a second connection,
// so that it interrupts no transfer.
func (s *session) checkServices(ctx context.Context) error {
	c := s.connection
	for concurrency.Sleep(ctx, serviceCheckInterval) {
		select {
		case <-c.serviceChecks:
		case <-ctx.Done():
			return nil
		}
		probe, err := dialPeer(ctx, s.dial, c.peer, c.network)
		if err != nil {
			continue // The caller still lacks its block, and asks again.
		}
		probe.close()
		if probe.version.Services != c.version.Services {
			return errServicesChanged
		}
	}
	return nil
}
