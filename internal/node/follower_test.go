package node

import (
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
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
