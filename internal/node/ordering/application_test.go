package ordering

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

// fakeServices implements every dependency of Application.
type fakeServices struct {
	transactions          [][]byte
	pinErr                error
	speculated, finalized []protocol.Height
}

func (*fakeServices) SelectPin(parent protocol.PayloadHeader) (protocol.Pin, *protocol.PinProof) {
	return parent.Pin, nil
}

func (f *fakeServices) VerifyPin(protocol.PayloadHeader, *protocol.Payload) error { return f.pinErr }

func (*fakeServices) AddPinHeaders(*protocol.Payload) error { return nil }

func (f *fakeServices) StorePin(*protocol.Payload) error { return f.pinErr }

func (*fakeServices) SelectClaim(*protocol.SealedPayload, bitcoin.BlockRef) *protocol.AnchorClaim {
	return nil
}

func (f *fakeServices) SelectTransactions(*protocol.SealedPayload, protocol.Timestamp, protocol.Height) protocol.TransactionLists {
	return protocol.TransactionLists{f.transactions}
}
func (*fakeServices) ObservePayload(*protocol.SealedPayload) {}
func (f *fakeServices) FinalizePayload(payload *protocol.SealedPayload) {
	f.finalized = append(f.finalized, payload.Height)
}

func (*fakeServices) BuildHints(entries [][]byte) []byte {
	return make([]byte, len(entries)*protocol.SenderHintBytes)
}

func (f *fakeServices) Speculate(payload *protocol.SealedPayload) {
	f.speculated = append(f.speculated, payload.Height)
}

// omittedRulesVersion is that of a genesis file without rules_version, whose network runs protocol.RulesVersion.
const omittedRulesVersion = 0

var genesisRulesVersions = []uint32{omittedRulesVersion, protocol.CurrentRulesVersion}

func setRulesVersion(rulesVersion uint32) func(*protocol.Genesis) {
	return func(genesis *protocol.Genesis) { genesis.InitialRulesVersion = rulesVersion }
}

func runForEachRulesVersion(t *testing.T, test func(t *testing.T, rulesVersion uint32)) {
	for _, rulesVersion := range genesisRulesVersions {
		t.Run(fmt.Sprint("rules_version=", rulesVersion), func(t *testing.T) { test(t, rulesVersion) })
	}
}

// newApplication returns an application whose genesis has rulesVersion, and whose clock is clockOffset after the genesis timestamp.
func newApplication(t testing.TB, rulesVersion uint32, clockOffset time.Duration) (*Application, *fakeServices) {
	network := protocoltest.NewFixture(t, 4, setRulesVersion(rulesVersion)).Network
	log, err := payloadlog.Open(vfs.NewMem(), "payloads", "", network, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	services := &fakeServices{}
	return &Application{
		ObserveProposal: func(*protocol.Payload) {},
		Network:         network, Log: log, Pins: services, Anchors: services, Mempool: services, Executor: services,
		Now: func() time.Time { return time.UnixMilli(int64(network.Timestamp)).Add(clockOffset) },
	}, services
}

func encodeTransaction(t testing.TB, gas, dataBytes uint64) []byte {
	encoding, err := types.NewTx(&types.DynamicFeeTx{Gas: gas, Data: make([]byte, dataBytes)}).MarshalBinary()
	require.NoError(t, err)
	return encoding
}

func TestBuiltPayloadsAreValidWithAnyClockAndAnUnfinalizedParent(t *testing.T) {
	runForEachRulesVersion(t, func(t *testing.T, rulesVersion uint32) {
		for _, clockOffset := range []time.Duration{-time.Hour, 0, time.Hour} {
			application, services := newApplication(t, rulesVersion, clockOffset)
			services.transactions = [][]byte{encodeTransaction(t, 21000, 0)}
			chain := [][]byte{nil}
			for index := range 2 {
				payload, err := application.BuildPayload(t.Context(), chain[index])
				require.NoError(t, err)
				require.NoError(t, application.VerifyPayload(t.Context(), chain[index], payload))
				chain = append(chain, payload)
			}
			require.NoError(t, application.DeliverPayload(t.Context(), chain[1]))
			require.NoError(t, application.DeliverPayload(t.Context(), chain[2]))
			height, last := application.LastDelivered()
			require.EqualValues(t, 2, height)
			require.Equal(t, chain[2], last)
			require.Equal(t, []protocol.Height{1, 2}, slices.Compact(services.speculated))
			require.Equal(t, []protocol.Height{1, 2}, services.finalized)
		}
	})
}

func TestVerifyPayloadEnforcesHeaderRulesAndLimits(t *testing.T) {
	runForEachRulesVersion(t, func(t *testing.T, rulesVersion uint32) {
		application, services := newApplication(t, rulesVersion, 0)
		limits := application.Network.Limits
		unmeteredError := errkind.ErrInvalid
		if rulesVersion == omittedRulesVersion { // The parent has version 1 too, so the payload is valid, and gets no vote.
			unmeteredError = errkind.ErrUnavailable
		}
		setTransactions := func(count, gas, dataBytes uint64) func(*protocol.Payload) {
			return func(p *protocol.Payload) {
				p.Transactions = slices.Repeat([][]byte{encodeTransaction(t, gas, dataBytes)}, int(count))
			}
		}
		for name, test := range map[string]struct {
			edit          func(*protocol.Payload)
			expectedError error
		}{
			"tolerated skew":   {func(p *protocol.Payload) { p.Timestamp += maxTimestampLead - 1 }, nil},
			"any declared gas": {setTransactions(2, math.MaxUint64, 0), nil},
			"unmetered rules":  {func(p *protocol.Payload) { p.RulesVersion = 1 }, unmeteredError},
			"future timestamp": {func(p *protocol.Payload) { p.Timestamp += maxTimestampLead }, errkind.ErrUnavailable},
			"equal timestamp":  {func(p *protocol.Payload) { p.Timestamp-- }, errkind.ErrInvalid},
			"rules version":    {func(p *protocol.Payload) { p.RulesVersion++ }, errkind.ErrInvalid},
			"epoch":            {func(p *protocol.Payload) { p.Epoch++ }, errkind.ErrInvalid},
			"next validators":  {func(p *protocol.Payload) { p.NextValidatorsHash[0]++ }, errkind.ErrInvalid},
			"height":           {func(p *protocol.Payload) { p.Height++ }, errkind.ErrInvalid},
			"parent hash":      {func(p *protocol.Payload) { p.ParentHash[0]++ }, errkind.ErrInvalid},
			"bytes":            {setTransactions(2, 1, limits.TransactionBytes/2), errkind.ErrInvalid},
			"count":            {setTransactions(limits.TransactionCount+1, 1, 0), errkind.ErrInvalid},
			"no gas limit":     {func(p *protocol.Payload) { p.Transactions = [][]byte{{}} }, errkind.ErrInvalid},
			"anchor script": {func(p *protocol.Payload) {
				p.AnchorClaim = &protocol.AnchorClaim{Script: make([]byte, protocol.MaxAnchorScriptBytes+1)}
			}, errkind.ErrInvalid},
		} {
			services.speculated = nil
			payload := application.Network.GenesisPayload().NewChild(application.Network.Timestamp + 1)
			test.edit(payload)
			require.ErrorIs(t, application.VerifyPayload(t.Context(), nil, payload.Seal().Encoding), test.expectedError, name)
			require.Equal(t, test.expectedError == nil, len(services.speculated) == 1, name)
		}
	})
}

func TestPayloadOfEarlierRulesIsValidWithoutAVoteUntilTheVersionRises(t *testing.T) {
	// Only a genesis without rules_version has children of earlier rules.
	application, _ := newApplication(t, omittedRulesVersion, 0)
	verifyChild := func(parent *protocol.SealedPayload) error {
		child := parent.NewChild(parent.Timestamp + 1)
		child.RulesVersion = protocol.GenesisRulesVersion
		return application.VerifyPayload(t.Context(), parent.Encoding, child.Seal().Encoding)
	}
	genesis := application.Network.GenesisPayload()
	require.Equal(t, &consensus.ClockError{IsStale: true}, verifyChild(genesis))
	require.ErrorIs(t, verifyChild(genesis.NewChild(genesis.Timestamp+1).Seal()), errkind.ErrInvalid)
}

func TestPinFailureStopsTheVoteAndTheDelivery(t *testing.T) {
	runForEachRulesVersion(t, func(t *testing.T, rulesVersion uint32) {
		application, services := newApplication(t, rulesVersion, 0)
		payload, err := application.BuildPayload(t.Context(), nil)
		require.NoError(t, err)
		services.pinErr = errors.New("injected failure")
		require.ErrorIs(t, application.VerifyPayload(t.Context(), nil, payload), services.pinErr)
		require.ErrorIs(t, application.DeliverPayload(t.Context(), payload), services.pinErr)
		height, _ := application.LastDelivered()
		require.Zero(t, height)
	})
}

func TestDeliveryVerifiesThePinOfAPayloadWithoutAnOwnVote(t *testing.T) {
	runForEachRulesVersion(t, func(t *testing.T, rulesVersion uint32) {
		application, services := newApplication(t, rulesVersion, 0)
		services.pinErr = errkind.ErrInvalid
		payload := application.Network.GenesisPayload().NewChild(application.Network.Timestamp + 1).Seal()
		err := application.DeliverPayload(t.Context(), payload.Encoding)
		require.ErrorIs(t, err, errkind.ErrInvalid)
		require.ErrorContains(t, err, "verify the pin of payload 1")
	})
}
