package epochs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestJoinerStaysAdmittedAfterARestart(t *testing.T) {
	t.Parallel()
	fixture, keys, addresses := protocoltest.NewFixture(t, 1), protocoltest.DeriveKeys(0, 2), reserveAddresses(t, 2)
	stopped := newService(t, fixture.Network, nil, keys[0], 0, addresses)
	require.NoError(t, stopped.AnnounceChange(&fixture.SignChange(keys).NetworkChange))
	startService(t, newService(t, fixture.Network, nil, keys[0], 0, addresses, func(config *Config) { config.Store = stopped.config.Store }))
	joiner := newService(t, fixture.Network, nil, keys[1], 1, addresses)
	startService(t, joiner)
	waitUntil(t, func() bool { return len(joiner.config.Mesh.ListConnectedPeers()) == 1 })
}
