package node

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestConfiguredAddressAppliesUntilAChangeMovesItsValidator(t *testing.T) {
	for hasPeerFile, expectedByEpoch := range map[bool][][]string{
		true:  {{"proxy:1", "proxy:2"}, {"proxy:1", "moved:2"}, {"moved:1", "moved:2"}, {"public:1", "moved:2"}},
		false: {{"proxy:1", "proxy:2"}, {"proxy:1", "proxy:2"}, {"moved:1", "proxy:2"}, {"public:1", "proxy:2"}},
	} {
		fixture, config := protocoltest.NewFixture(t, 2), Config{GenesisFile: filepath.Join(t.TempDir(), "genesis.json")}
		config.Validators.PeerAddresses = expectedByEpoch[0]
		if validators := fixture.Network.Validators; hasPeerFile {
			peers := []Peer{{"a", "public:1", validators[0].IdentityKey}, {"b", "public:2", validators[1].IdentityKey}}
			require.NoError(t, WritePeerFile(GetPeerFilePath(config.GenesisFile), peers))
		}
		locator, err := config.loadLocator(fixture.Network)
		require.NoError(t, err)
		require.Equal(t, hasPeerFile, config.CanDetectMove(fixture.Network))
		require.Equal(t, hasPeerFile, locator.GetRoster(fixture.Network).GetProposedAddress(0) == "public:1")
		for index, signed := range [][]string{{"public:1", "moved:2"}, {"moved:1", "moved:2"}, {"public:1", "moved:2"}} {
			fixture = fixture.EndEpoch(t, protocol.Height(5*(index+1)), fixture.Keys, func(change *protocol.NetworkChange) {
				change.Validators[0].Address, change.Validators[1].Address = signed[0], signed[1]
			})
			require.NoError(t, fixture.Network.Epochs.Append(fixture.Network.PreviousEnd, nil))
			roster := locator.GetRoster(fixture.Network)
			require.Equal(t, expectedByEpoch[index+1], roster.Addresses, "epoch %d, peer file %t", index+1, hasPeerFile)
			require.Equal(t, signed, []string{roster.GetProposedAddress(0), roster.GetProposedAddress(1)}, "the next change must move nobody")
			require.True(t, config.CanDetectMove(fixture.Network))
		}
	}
}
