package node

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/continuity"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func TestDataThatEndsBeforeTheParentPayloadOfAnEpochIsNoBackup(t *testing.T) {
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
	require.Equal(t, gaps.Range{First: 1, Last: parentHeight}, findMissingPayloads(log, 0, parentHeight))
	require.True(t, findMissingPayloads(log, 0, 0).IsEmpty())
	require.NoError(t, log.SkipTo(payloads[parentHeight]))
	require.False(t, hasOwnPayloads(log, parentHeight), "a start on an empty disk stores that payload")
	require.NoError(t, log.BackfillPayloads(payloads[parentHeight-1:parentHeight]))
	require.True(t, hasOwnPayloads(log, parentHeight))
	require.Equal(t, gaps.Range{First: 2, Last: parentHeight - 2}, findMissingPayloads(log, 1, parentHeight))
	require.True(t, findMissingPayloads(log, parentHeight-2, parentHeight).IsEmpty(), "execution has passed the gap")
}

func TestOnlyAKeyOutsideTheEpochGetsItsRecordBeforeAChange(t *testing.T) {
	fixture, directory := protocoltest.NewFixture(t, 1), t.TempDir()
	config := Config{KeyFile: filepath.Join(directory, "key.json"), DataDirectory: filepath.Join(directory, "data")}
	_, nextKeys, err := GenerateNextKeyFile(config, fixture.Network)
	require.NoError(t, err)
	ring := newKeyring(config, true, fixture.Keys[0], slog.New(slog.DiscardHandler))
	isProven := func(keys protocol.ValidatorKeys, epoch quorum.Epoch) bool {
		ring.recordNextKey(fixture.Network, keys.Validator().IdentityKey)
		tracker, err := continuity.Open(config.LocateContinuity(keys), epoch, continuity.Mark{})
		require.NoError(t, err)
		return tracker.GetLossCause() == nil && !tracker.HasPermission()
	}
	require.True(t, isProven(nextKeys, 1))
	require.False(t, isProven(nextKeys, 0))
	require.False(t, isProven(fixture.Keys[0], 1))
}
