package payloadlog

import (
	"context"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func openLog(t *testing.T, filesystem vfs.FS, network *protocol.Network) *Log {
	log, err := Open(filesystem, "payloads", network, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

func TestAppendedPayloadsSurvivePowerLoss(t *testing.T) {
	network, filesystem := protocoltest.NewFixture(t, 1).Network, vfs.NewCrashableMem()
	log := openLog(t, filesystem, network)
	first := network.GenesisPayload().NewChild(network.Timestamp + 1).Seal()
	second := first.NewChild(first.Timestamp + 1).Seal()
	require.NoError(t, log.Append(first))
	require.NoError(t, log.Append(second))

	recovered := openLog(t, filesystem.CrashClone(vfs.CrashCloneCfg{}), network)
	require.Equal(t, second.Hash, recovered.Last().Load().Hash)
	payload, err := recovered.WaitPayload(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, first.Hash, payload.Hash)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = recovered.WaitPayload(ctx, 3)
	require.ErrorIs(t, err, context.Canceled)
}

func TestAppendRejectsAPayloadThatDoesNotExtendTheLog(t *testing.T) {
	network := protocoltest.NewFixture(t, 1).Network
	log := openLog(t, vfs.NewMem(), network)
	require.NoError(t, log.Append(network.GenesisPayload().NewChild(1).Seal()))
	sibling := network.GenesisPayload().NewChild(2).Seal()
	require.ErrorIs(t, log.Append(sibling), errkind.ErrInvalid)
	require.ErrorIs(t, log.Append(sibling.NewChild(3).Seal()), errkind.ErrInvalid)
}

func TestOpenRefusesAnotherNetworksLog(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	openLog(t, filesystem, protocoltest.NewFixture(t, 1).Network)
	_, err := Open(filesystem.CrashClone(vfs.CrashCloneCfg{}), "payloads", protocoltest.NewFixture(t, 2).Network, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "belongs to the network with genesis hash")
}
