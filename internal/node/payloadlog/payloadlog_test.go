package payloadlog

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/crashtest"
)

func openLog(t *testing.T, filesystem vfs.FS, network *protocol.Network) *Log {
	log, err := Open(filesystem, "payloads", "", network, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	return log
}

func appendRemaining(log *Log, payloads []*protocol.SealedPayload, confirm func(step int)) error {
	for _, payload := range payloads[log.Last().Load().Height+1:] {
		if err := log.Append(payload); err != nil {
			return err
		}
		confirm(int(payload.Height))
	}
	return nil
}

func TestDiskFaults(t *testing.T) {
	network, logger := protocoltest.NewFixture(t, 1).Network, slog.New(slog.DiscardHandler)
	payloads := []*protocol.SealedPayload{network.GenesisPayload()}
	for index := range 6 {
		child := payloads[index].NewChild(payloads[index].Timestamp + 1)
		child.Transactions = [][]byte{bytes.Repeat([]byte{byte(index)}, 9000)}
		payloads = append(payloads, child.Seal())
	}
	crashtest.Run(t, crashtest.Subject{
		Write: func(filesystem vfs.FS, confirm func(int)) error {
			log, err := Open(filesystem, "/data/payloads", "", network, logger)
			if err != nil {
				return err
			}
			return errors.Join(appendRemaining(log, payloads, confirm), log.Close())
		},
		Verify: func(t *testing.T, filesystem vfs.FS, confirmedStep int) error {
			log, err := Open(filesystem, "/data/payloads", "", network, logger)
			if err != nil {
				return err
			}
			defer log.Close()
			lastHeight := log.Last().Load().Height
			require.GreaterOrEqual(t, int(lastHeight), confirmedStep)
			for _, expected := range payloads[1 : lastHeight+1] {
				payload, err := log.WaitPayload(t.Context(), expected.Height)
				if err != nil {
					return err
				}
				require.Equal(t, expected.Hash, payload.Hash)
			}
			return appendRemaining(log, payloads, func(int) {})
		},
	})
}

func TestSkippedPayloadsAreMissingUntilBackfilled(t *testing.T) {
	network, filesystem := protocoltest.NewFixture(t, 1).Network, vfs.NewCrashableMem()
	payloads := []*protocol.SealedPayload{network.GenesisPayload()}
	for index := range 5 {
		payloads = append(payloads, payloads[index].NewChild(payloads[index].Timestamp+1).Seal())
	}
	log := openLog(t, filesystem, network)
	require.NoError(t, log.Append(payloads[1]))
	require.NoError(t, log.SkipTo(payloads[4]))
	require.NoError(t, log.Append(payloads[2]), "a delivery that was in flight")
	require.NoError(t, log.Append(payloads[5]))

	log = openLog(t, filesystem.CrashClone(vfs.CrashCloneCfg{}), network)
	require.Equal(t, gaps.Set{{First: 2, Last: 3}}, log.ListGaps())
	require.NoError(t, log.BackfillPayloads(payloads[3:4]))
	require.NoError(t, log.PrunePayloads(2))
	for _, expected := range payloads[1:] {
		if payload, err := log.GetPayload(expected.Height); expected.Height <= 2 {
			require.ErrorIs(t, err, gaps.ErrMissing)
		} else {
			require.Equal(t, expected.Hash, payload.Hash)
		}
	}
}

func TestWaitPayloadEndsWithItsContext(t *testing.T) {
	log := openLog(t, vfs.NewMem(), protocoltest.NewFixture(t, 1).Network)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := log.WaitPayload(ctx, 1)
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
	_, err := Open(filesystem.CrashClone(vfs.CrashCloneCfg{}), "payloads", "", protocoltest.NewFixture(t, 2).Network, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "belongs to the network with genesis hash")
}
