package node

import (
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/epochs"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func TestRefusedKeyOfARemovedValidatorIsNotAdmitted(t *testing.T) {
	first := protocoltest.NewFixture(t, 3)
	next, genesisKeys := first.EndEpoch(t, 5, first.Keys[:1]).Network, first.Network.Validators
	require.NoError(t, next.Epochs.Append(next.PreviousEnd, nil))
	var (
		v   validator
		err error
	)
	v.config.Validators.PeerAddresses, v.config.Follower.RefusedKeys = []string{"a:1", "b:1", "c:1"}, []hexutil.Bytes{genesisKeys[1].IdentityKey}
	v.locator, err = v.config.loadLocator(first.Network)
	require.NoError(t, err)
	require.Equal(t, []hexutil.Bytes{genesisKeys[2].IdentityKey}, v.listRetiredKeys(next))
	require.NoError(t, v.config.Follower.checkRefusedKeys())
	require.Error(t, FollowerConfig{RefusedKeys: []hexutil.Bytes{genesisKeys[1].PublicKey[:]}}.checkRefusedKeys())
}

func TestFollowerFallsBackToTheOtherValidatorsAfterAChange(t *testing.T) {
	roster := epochs.Roster{Names: []string{"a", "b", "c"}, Addresses: []string{"a:1", "b:1", "c:1"}}
	for name, test := range map[string]struct {
		epoch                 quorum.Epoch
		upstream              string
		expectedAddresses     []string
		expectedFallbackPeers []quorum.ValidatorIndex
	}{
		"before a change":     {0, "b", []string{"", "b:1", ""}, nil},
		"its name remains":    {1, "b", roster.Addresses, []quorum.ValidatorIndex{0, 2}},
		"its name is removed": {1, "d", roster.Addresses, nil},
	} {
		addresses, fallbackPeers := Config{Follower: FollowerConfig{Upstream: []string{test.upstream}}}.selectUpstreams(test.epoch, roster)
		require.Equal(t, test.expectedAddresses, addresses, name)
		require.Equal(t, test.expectedFallbackPeers, fallbackPeers, name)
	}
}
