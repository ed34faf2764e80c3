package rpc

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/epochs"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

type fakeChanges struct {
	network           *protocol.Network
	announcementCount atomic.Int64
}

func (c *fakeChanges) AnnounceChange(change *protocol.NetworkChange) error {
	c.announcementCount.Add(1)
	return c.network.CheckChange(change)
}

func (*fakeChanges) ProbeValidators(context.Context, *protocol.NetworkChange) ([]epochs.ValidatorStatus, error) {
	return []epochs.ValidatorStatus{{Err: errors.New("refused")}, {NodeStatus: epochs.NodeStatus{Height: 7, IsCurrent: true, MaxRulesVersion: 3}}}, nil
}

func (c *fakeChanges) SubmitChange(signed *protocol.SignedChange) error {
	return c.network.VerifyChange(signed)
}

func TestOnlyTheOperatorAdmitsValidatorsAndOnlyAQuorumSubmits(t *testing.T) {
	var changes fakeChanges
	node := startNode(t, func(config *Config) {
		changes.network = config.Network
		config.GetEpoch = func() Epoch { return Epoch{Network: changes.network, Self: 1, Changes: &changes} }
	})
	signed := node.SignChange(node.Keys[:2])
	var validators []pinapi.ValidatorReadiness
	checkChange := func(signature quorum.CompressedSignature) error {
		return node.client.Client.Client().CallContext(t.Context(), &validators, "pin_checkNetworkChange", hexutil.Bytes(protocol.MustEncodeRLP(signed.NetworkChange)), signature)
	}
	requireCode(t, pinapi.CodeInvalidParams, "signature", checkChange(node.Signers[0].SignCompressed(signed.ProbeStatement())))
	requireCode(t, pinapi.CodeInvalidParams, "signature", checkChange(node.Signers[1].SignCompressed(signed.Statement())))
	require.Zero(t, changes.announcementCount.Load())
	require.NoError(t, checkChange(node.Signers[1].SignCompressed(signed.ProbeStatement())))
	require.Equal(t, []pinapi.ValidatorReadiness{{Error: "refused"}, {Current: true, Height: 7, MaxRulesVersion: 3}}, validators)

	encoding := hexutil.Bytes(protocol.MustEncodeRLP(signed))
	require.Equal(t, signed.Hash().Hex(), mustSucceed(node.callMethod("pin_submitNetworkChange", encoding))(t))
	signed.Certificate = node.SignCertificate(signed.ProbeStatement(), 4)
	for _, invalid := range []hexutil.Bytes{protocol.MustEncodeRLP(signed), encoding[:100], make([]byte, protocol.MaxChangeBytes+1)} {
		requireCode(t, pinapi.CodeInvalidParams, "change", getError(node.callMethod("pin_submitNetworkChange", invalid)))
	}
}
