package rpc

import (
	"math"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestEpochProofsArePagedAlsoWhileSyncing(t *testing.T) {
	node := startNode(t)
	fixture, proofs := node.Fixture, []any{}
	for height := range protocol.Height(3) {
		fixture = fixture.EndEpoch(t, 10+height, fixture.Keys)
		require.NoError(t, node.Network.Epochs.Append(fixture.Network.PreviousEnd, nil))
		proofs = append(proofs, hexutil.Encode(protocol.MustEncodeRLP(fixture.Network.PreviousEnd)))
	}
	node.currentError.Store(newError(pinapi.CodeSyncing, "syncing"))
	for page, expected := range map[[2]uint64][]any{
		{0, 1000}: proofs, {1, 1}: proofs[1:2], {2, 2}: proofs[2:], {0, 0}: {}, {3, 1}: {}, {math.MaxUint64, 2}: {},
	} {
		require.Equal(t, expected, mustSucceed(node.callMethod("pin_getEpochProofs", page[0], page[1]))(t), "firstEpoch and count %v", page)
	}
	requireCode(t, pinapi.CodeInvalidParams, "count", getError(node.callMethod("pin_getEpochProofs", 0, 1001)))
}

func TestStatusFollowsTheEpoch(t *testing.T) {
	var epoch watch.Value[Epoch]
	node := startNode(t, func(config *Config) {
		epoch.Store(config.GetEpoch())
		config.GetEpoch = epoch.Load
	})
	next := node.EndEpoch(t, 10, protocoltest.DeriveKeys(2, 7), func(change *protocol.NetworkChange) { change.Limits.Gas = 1 << 30 }).Network
	change := next.GetParentPayload().Change
	epoch.Store(Epoch{Network: next, Self: 5, Validators: change.Validators})

	status := mustSucceed(node.client.GetStatus(t.Context()))(t)
	require.Equal(t, []int{1, 5, 7, 5}, []int{int(status.Epoch), status.ValidatorIndex, status.ValidatorCount, status.Quorum})
	described := mustSucceed(node.client.GetEpoch(t.Context()))(t)
	require.Equal(t, []any{uint64(11), change.Hash(), uint64(1 << 30)}, []any{described.FirstHeight, described.ChangeHash, described.Limits.Gas})
	require.Equal(t, change.Validators[6].IdentityKey, described.Validators[6].IdentityKey)

	epoch.Store(Epoch{Network: next, Self: 7})
	require.Equal(t, -1, mustSucceed(node.client.GetStatus(t.Context()))(t).ValidatorIndex)
}
