package ordering

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestDescendantsOfTheLastPayloadOrderNothing(t *testing.T) {
	runForEachRulesVersion(t, func(t *testing.T, rulesVersion uint32) {
		application, services := newApplication(t, rulesVersion, 0)
		signed := protocoltest.NewFixture(t, 4, setRulesVersion(rulesVersion)).SignChange(protocoltest.DeriveKeys(1, 4))
		application.GetPendingChange = func() *protocol.SignedChange { return signed }
		services.transactions = [][]byte{encodeTransaction(t, 21000, 0)}
		last, err := application.BuildPayload(t.Context(), nil)
		require.NoError(t, err)
		require.NoError(t, application.VerifyPayload(t.Context(), nil, last))
		descendant, err := application.BuildPayload(t.Context(), last)
		require.NoError(t, err)
		require.NoError(t, application.VerifyPayload(t.Context(), last, descendant))
		require.NoError(t, application.DeliverPayload(t.Context(), last))
		require.NoError(t, application.DeliverPayload(t.Context(), descendant))
		require.Equal(t, []protocol.Height{1}, services.finalized)
		require.Equal(t, []protocol.Height{1, 1}, services.speculated)
		served, err := application.ReadPayload(2)
		require.NoError(t, err)
		require.Equal(t, descendant, served)

		parent := application.Log.Last().Load()
		require.Empty(t, parent.Transactions)
		first := parent.NewChild(parent.Timestamp + 1).Seal().Encoding
		require.ErrorIs(t, application.VerifyPayload(t.Context(), last, first), errkind.ErrInvalid, "the old validators order no block of the next epoch")

		application.Network, err = application.Network.NewNextEpoch(parent)
		require.NoError(t, err)
		require.ErrorIs(t, application.VerifyPayload(t.Context(), nil, last), errkind.ErrInvalid)
		require.ErrorIs(t, application.VerifyPayload(t.Context(), nil, parent.NewLastChild(parent.Timestamp+1, signed).Seal().Encoding), errkind.ErrInvalid, "a replayed change")
		require.NoError(t, application.VerifyPayload(t.Context(), nil, first))
		require.NoError(t, application.DeliverPayload(t.Context(), first))
		height, _ := application.LastDelivered()
		require.EqualValues(t, 1, height)
		served, err = application.ReadPayload(1)
		require.NoError(t, err)
		require.Equal(t, first, served)
	})
}

func TestLastPayloadHasOnlyAValidChange(t *testing.T) {
	runForEachRulesVersion(t, func(t *testing.T, rulesVersion uint32) {
		application, _ := newApplication(t, rulesVersion, 0)
		fixture, parent := protocoltest.NewFixture(t, 4, setRulesVersion(rulesVersion)), application.Network.GenesisPayload()
		for name, edit := range map[string]func(*protocol.Payload){
			"transaction":         func(p *protocol.Payload) { p.Transactions = [][]byte{encodeTransaction(t, 21000, 0)} },
			"anchor claim":        func(p *protocol.Payload) { p.AnchorClaim = &protocol.AnchorClaim{} },
			"old validators hash": func(p *protocol.Payload) { p.NextValidatorsHash = parent.NextValidatorsHash },
			"no change":           func(p *protocol.Payload) { p.Change = nil },
			"parent's timestamp":  func(p *protocol.Payload) { p.Timestamp = parent.Timestamp },
			"q-1 signers":         func(p *protocol.Payload) { p.Change.Certificate = fixture.SignCertificate(p.Change.Statement(), 2) },
		} {
			payload := parent.NewLastChild(parent.Timestamp+1, fixture.SignChange(protocoltest.DeriveKeys(1, 4)))
			edit(payload)
			require.ErrorIs(t, application.VerifyPayload(t.Context(), nil, payload.Seal().Encoding), errkind.ErrInvalid, name)
		}
	})
}

func TestDeliveryContinuesAfterASkipToTheLastPayload(t *testing.T) {
	runForEachRulesVersion(t, func(t *testing.T, rulesVersion uint32) {
		application, services := newApplication(t, rulesVersion, 0)
		parent := application.Network.GenesisPayload()
		skipped := parent.NewChild(parent.Timestamp + 1).Seal()
		last := skipped.NewLastChild(skipped.Timestamp+1, protocoltest.NewFixture(t, 4, setRulesVersion(rulesVersion)).SignChange(protocoltest.DeriveKeys(1, 4))).Seal()
		require.NoError(t, application.Log.Append(skipped))
		require.NoError(t, application.Log.Append(last))
		require.NoError(t, application.DeliverPayload(t.Context(), skipped.Encoding))
		require.Empty(t, services.finalized)
		require.ErrorIs(t, application.VerifyPayload(t.Context(), last.Encoding, skipped.Encoding), errkind.ErrInvalid)
		require.ErrorIs(t, application.DeliverPayload(t.Context(), last.NewChild(last.Timestamp+1).Seal().Encoding), errkind.ErrInvalid)
	})
}
