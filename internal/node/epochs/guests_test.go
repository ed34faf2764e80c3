package epochs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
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

func TestExpiredChangeIsNoDutyAndYieldsToANewOne(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 1)
	s, parent := newService(t, fixture.Network, nil, fixture.Keys[0], 0, reserveAddresses(t, 1)), fixture.Network.GenesisPayload()
	expiring := fixture.SignChange(fixture.Keys, func(change *protocol.NetworkChange) { change.ExpiresAt = parent.Timestamp + 1 })
	require.NoError(t, s.SubmitChange(expiring))
	s.config.Finalized.Store(parent.NewChild(expiring.ExpiresAt + 1).Seal())
	require.Zero(t, s.GetBacklog().AvailableHeight)
	require.NoError(t, s.receiveChange(protocol.MustEncodeRLP(expiring)), "an honest peer may be behind")
	require.ErrorContains(t, s.SubmitChange(expiring), "expired")
	require.ErrorContains(t, s.AnnounceChange(&expiring.NetworkChange), "expired")
	require.NoError(t, s.SubmitChange(fixture.SignChange(fixture.Keys)))
}
