package ordering

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestGetVoteDelayAppliesBothBounds(t *testing.T) {
	const now = 1_000_000
	for name, test := range map[string]struct {
		parentTimestamp, timestamp protocol.Timestamp
		transactionCount           int
		expectedDelay              time.Duration
		expectedStale              bool
	}{
		"500 ms ahead":                       {timestamp: now + 500, transactionCount: 1},
		"501 ms ahead":                       {timestamp: now + 501, expectedDelay: time.Millisecond},
		"maximum timestamp":                  {timestamp: math.MaxUint64, expectedDelay: time.Hour},
		"minimum step from a future parent":  {parentTimestamp: 2 * now, timestamp: 2*now + 1, transactionCount: 1},
		"longer step from a future parent":   {parentTimestamp: now + 998, timestamp: now + 1000, expectedDelay: 500 * time.Millisecond},
		"10 s old":                           {timestamp: now - 10_000, transactionCount: 1},
		"over 10 s old":                      {timestamp: now - 10_001, transactionCount: 1, expectedStale: true},
		"minimum step from an old parent":    {timestamp: 1, transactionCount: 1, expectedStale: true},
		"30 s old without transactions":      {timestamp: now - 30_000},
		"over 30 s old without transactions": {timestamp: now - 30_001, expectedStale: true},
	} {
		payload := &protocol.Payload{PayloadHeader: protocol.PayloadHeader{RulesVersion: protocol.RulesVersion, Timestamp: test.timestamp}, Transactions: make([][]byte, test.transactionCount)}
		delay, isStale := GetVoteDelay(test.parentTimestamp, payload, now)
		require.Equal(t, test.expectedDelay, delay, name)
		require.Equal(t, test.expectedStale, isStale, name)
	}
}

func TestOldPayloadWithTransactionsGetsNoVoteButIsDelivered(t *testing.T) {
	runForEachRulesVersion(t, func(t *testing.T, rulesVersion uint32) {
		application, services := newApplication(t, rulesVersion, 24*time.Hour)
		payload := application.Network.GenesisPayload().NewChild(application.Network.Timestamp + 1)
		payload.Transactions = [][]byte{encodeTransaction(t, 21000, 0)}
		encoding := payload.Seal().Encoding

		err := application.VerifyPayload(t.Context(), nil, encoding)
		require.Equal(t, &consensus.ClockError{IsStale: true}, err)
		require.ErrorIs(t, err, errkind.ErrUnavailable)
		require.NotErrorIs(t, err, errkind.ErrInvalid)
		require.Empty(t, services.speculated)

		services.pinErr = errkind.ErrInvalid
		require.ErrorIs(t, application.VerifyPayload(t.Context(), nil, encoding), errkind.ErrInvalid, "a ClockError implies validity")
		services.pinErr = nil
		require.NoError(t, application.DeliverPayload(t.Context(), encoding))
	})
}
