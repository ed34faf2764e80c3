package protocol_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestLimitsWithoutTheFieldsOfVersion4KeepTheirReleasedEncodings(t *testing.T) {
	limits := protocol.BlockLimits{Gas: 1, TransactionCount: 2, TransactionBytes: 3}
	require.Equal(t, []byte{0xc3, 1, 2, 3}, protocol.MustEncodeRLP(limits))
	text, err := json.Marshal(limits)
	require.NoError(t, err)
	require.JSONEq(t, `{"gas":1,"transaction_count":2,"transaction_bytes":3}`, string(text))
}

func TestEpochHasTheCapacityOfItsChange(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4, func(genesis *protocol.Genesis) { genesis.InitialRulesVersion = 3 })
	require.Equal(t, time.Second, fixture.Network.GetCapacity(time.Second).BlockInterval, "the node's setting applies below version 4")
	next := fixture.EndEpoch(t, 7, fixture.Keys, func(change *protocol.NetworkChange) {
		change.RulesVersion, change.Limits = 4, change.Limits.ApplyEdits(protocol.BlockLimits{BlockIntervalMilliseconds: 250, SerialWorkRate: 5000})
	}).Network
	capacity, rate := next.GetCapacity(time.Second), protocol.GetCurrentRules().WorkPerMillisecond
	rate.Serial = 5000
	require.Equal(t, &protocol.Capacity{
		Rules: capacity.Rules, Limits: next.Limits, BlockInterval: 250 * millisecond, Window: 1500 * millisecond, WorkPerMillisecond: rate, MaxBudget: rate.Scale(500),
	}, capacity)
	require.EqualValues(t, 7, next.GetParentPayload().NewChild(1).AcknowledgedHeight, "an epoch starts with an empty window")
}

func TestChangeWithUnusableLimitsIsInvalid(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4, func(genesis *protocol.Genesis) { genesis.InitialRulesVersion = 3 })
	check := func(rulesVersion uint32, edits protocol.BlockLimits) error {
		return fixture.Network.CheckChange(&fixture.SignChange(fixture.Keys, func(change *protocol.NetworkChange) {
			change.RulesVersion, change.Limits = rulesVersion, change.Limits.ApplyEdits(edits)
		}).NetworkChange)
	}
	require.ErrorContains(t, check(3, protocol.BlockLimits{WindowMilliseconds: 600}), "limits from rules version 4 on, but rules_version is 3")
	for expected, edits := range map[string]protocol.BlockLimits{
		"limits.block_interval_ms is 10001, expected 1..10000":        {BlockIntervalMilliseconds: 10_001},
		"limits.window_ms is 600, expected 3000..600000":              {BlockIntervalMilliseconds: 1000, WindowMilliseconds: 600},
		"limits.total_work_per_ms is 6000000, expected 1000..5368709": {TotalWorkRate: 6_000_000},
		"limits.serial_work_per_ms is 999":                            {SerialWorkRate: 999},
		"limits.stored_bytes_per_ms is 18446744073709551615":          {ByteRate: 1<<64 - 1},
	} {
		err := check(4, edits)
		require.ErrorIs(t, err, errkind.ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
}

func TestPayloadWithListsAndAnAcknowledgementHasOneEncoding(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	payload := fixture.Network.GenesisPayload().NewChild(1).Seal().NewChild(2)
	plain := payload.Seal().Encoding
	payload.SetLists(protocol.TransactionLists{{{1}}, {{2}, {3}}})
	withLists := payload.Seal()
	checkpoint := protocol.Checkpoint{Height: 1}
	payload.Acknowledge(protocol.CertifiedCheckpoint{Checkpoint: checkpoint, Certificate: fixture.SignCertificate(checkpoint.Statement(), 2)})
	require.EqualValues(t, 1, payload.AcknowledgedHeight)
	for _, sealed := range []*protocol.SealedPayload{withLists, payload.Seal()} {
		decoded, err := protocol.DecodePayload(sealed.Encoding)
		require.NoError(t, err)
		require.Equal(t, sealed, decoded)
	}

	payload.TurnCount = 4
	_, err := protocol.DecodePayload(payload.Seal().Encoding)
	require.ErrorContains(t, err, "a turn list of 4 entries, but 3 transactions")
	fields, _, err := rlp.SplitList(plain[1:])
	require.NoError(t, err)
	for _, zeroFields := range []rlp.RawValue{{0xc0}, {0xc0, 0xc0}, {0xc0, 0xc0, 0x80}} {
		_, err := protocol.DecodePayload(append([]byte{plain[0]}, protocol.MustEncodeRLP([]rlp.RawValue{fields, zeroFields})...))
		require.ErrorContains(t, err, "canonical encoding")
	}
}

func TestDefaultByteLimitOfAGenesisGrowsWithItsBlockInterval(t *testing.T) {
	for edits, expectedBytes := range map[protocol.BlockLimits]uint64{
		{}: 1536 << 10, {BlockIntervalMilliseconds: 20}: 1536 << 10, {BlockIntervalMilliseconds: 200}: 3 << 20, {BlockIntervalMilliseconds: 2000}: 4 << 20,
		{BlockIntervalMilliseconds: 2000, TransactionBytes: 1 << 20}: 1 << 20,
	} {
		network := protocoltest.NewFixture(t, 1, func(genesis *protocol.Genesis) { genesis.SetLimits(edits) }).Network
		require.Equal(t, expectedBytes, network.Limits.TransactionBytes)
		require.Equal(t, edits.BlockIntervalMilliseconds, network.Limits.BlockIntervalMilliseconds)
	}
}
