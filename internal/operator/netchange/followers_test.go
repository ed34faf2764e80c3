package netchange

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestChangeKeepsAnUpstreamForEachConnectedFollower(t *testing.T) {
	successor, follower, other := newValidator("successor", 1), newValidator("", 2).IdentityKey, newValidator("", 3).IdentityKey
	for name, test := range map[string]struct {
		// connected is of the departing validator, and allowed of its successor.
		connected, allowed []hexutil.Bytes
		isRefused          bool
	}{
		"no follower is connected":      {nil, nil, false},
		"the successor lists it":        {[]hexutil.Bytes{follower}, []hexutil.Bytes{other, follower}, false},
		"it becomes a validator":        {[]hexutil.Bytes{successor.IdentityKey}, nil, false},
		"the successor lists another":   {[]hexutil.Bytes{other, follower}, []hexutil.Bytes{other}, true},
		"a liar reports oversized keys": {slices.Repeat([]hexutil.Bytes{slices.Repeat(follower, 100)}, 100), nil, true},
	} {
		departing, staying := buildState(0, pinapi.HistoryReport{}), buildState(0, pinapi.HistoryReport{})
		departing.AllowedFollowers, departing.ConnectedFollowers = []hexutil.Bytes{follower, other}, test.connected
		staying.AllowedFollowers = test.allowed
		readiness := Readiness{
			change: &protocol.NetworkChange{Validators: []protocol.NamedValidator{successor}}, validators: []validatorState{staying}, departing: []validatorState{departing},
		}
		if err := readiness.CheckQuorum(); test.isRefused {
			require.ErrorIs(t, err, ErrFollowerUnserved, name)
			require.ErrorContains(t, err, follower.String()+" of v", name)
			require.NotContains(t, err.Error(), other.String(), name)
			require.Less(t, len(err.Error()), 2000, name)
			require.NoError(t, readiness.waiver.ParseGivenUp("pruned, Followers"))
		}
		require.NoError(t, readiness.CheckQuorum(), name)
	}
}
