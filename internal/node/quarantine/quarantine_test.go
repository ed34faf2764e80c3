package quarantine

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/epochs"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Validators 1 to 3 are absent. The change removes 1, renames 2, and gives 3 a new key.
func TestRecordAppliesInEachEpochThatBeganBeforeTheRestore(t *testing.T) {
	first := protocoltest.NewFixture(t, 4)
	second := first.EndEpoch(t, 5, []protocol.ValidatorKeys{first.Keys[0], first.Keys[2], protocoltest.DeriveKeys(9, 1)[0]}, func(change *protocol.NetworkChange) {
		change.Validators[2].Name = "d"
	})
	locator := epochs.Locator{Genesis: epochs.Roster{Names: []string{"a", "b", "c", "d"}}}
	changeTime := second.Network.GetParentPayload().Timestamp
	for restoreTime, expected := range map[protocol.Timestamp]*Record{
		changeTime + 1: {Epoch: 1, Peers: []quorum.ValidatorIndex{1, 2}, Time: changeTime + 1, IsFromEarlierEpoch: true},
		changeTime:     nil,
	} {
		file := LocateFile(vfs.NewMem(), "/")
		require.NoError(t, file.Write(Record{Peers: []quorum.ValidatorIndex{1, 2, 3}, Time: restoreTime}))
		for range 2 { // The second one is after a restart.
			s, err := Open(Config{Network: second.Network, Names: make([]string, 3), Locator: locator, Mesh: p2ptest.NewCluster(t, second).Meshes[0], File: file})
			require.NoError(t, err)
			require.Equal(t, expected, s.GetRecord())
			require.Equal(t, expected != nil, len(s.peers) == 2)
		}
	}
}

// The peer has block 9, which this node lacks. Its own last payload is the genesis, at the network's timestamp.
func TestOnlyARestoredSuccessorReturnsWithLaterBlocks(t *testing.T) {
	network := protocoltest.NewFixture(t, 4).Network
	payloads, err := payloadlog.Open(vfs.NewMem(), "payloads", "", network, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer payloads.Close()
	for name, test := range map[string]struct {
		record                 Record
		isRestored, isReleased bool
	}{
		"restored successor":         {Record{Time: network.Timestamp + 1, IsFromEarlierEpoch: true}, true, true},
		"it has kept its disk":       {Record{Time: network.Timestamp + 1, IsFromEarlierEpoch: true}, false, false},
		"it was named in this epoch": {Record{Time: network.Timestamp + 1}, true, false},
		"this node has a new block":  {Record{Time: network.Timestamp, IsFromEarlierEpoch: true}, true, false},
	} {
		s := &Service{config: Config{Network: network, Payloads: payloads}, record: &test.record}
		isReleased, err := s.mayReturn(lastPayload{Height: 9, IsRestored: test.isRestored})
		require.NoError(t, err)
		require.Equal(t, test.isReleased, isReleased, name)
	}
}
