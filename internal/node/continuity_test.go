package node

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestParentPayloadOfAnEpochIsNoBackup(t *testing.T) {
	const parentHeight = 5
	network := protocoltest.NewFixture(t, 1).Network
	payloads := []*protocol.SealedPayload{network.GenesisPayload()}
	for height := range parentHeight {
		payloads = append(payloads, payloads[height].NewChild(payloads[height].Timestamp+1).Seal())
	}
	log, err := payloadlog.Open(vfs.NewMem(), "payloads", "", network, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer log.Close()
	require.False(t, hasOwnPayloads(log, parentHeight))
	require.NoError(t, log.SkipTo(payloads[parentHeight]))
	require.False(t, hasOwnPayloads(log, parentHeight), "a start on an empty disk stores that payload")
	require.NoError(t, log.BackfillPayloads(payloads[parentHeight-1:parentHeight]))
	require.True(t, hasOwnPayloads(log, parentHeight))
}
