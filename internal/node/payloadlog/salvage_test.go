package payloadlog

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

// writeColdLog leaves a closed log with one cold file and 10 further payloads, and returns the payloads by height.
func writeColdLog(t *testing.T, filesystem vfs.FS, network *protocol.Network) []*protocol.SealedPayload {
	require.NoError(t, filesystem.MkdirAll("cold", 0o700))
	log, err := Open(filesystem, "payloads", "cold", network, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	payloads := []*protocol.SealedPayload{network.GenesisPayload()}
	for index := range coldstore.FileBlocks + 10 {
		payloads = append(payloads, payloads[index].NewChild(payloads[index].Timestamp+1).Seal())
	}
	require.NoError(t, appendRemaining(log, payloads, func(int) {}))
	require.NoError(t, log.MovePayloads(t.Context(), coldstore.FileBlocks))
	require.NoError(t, log.Close())
	return payloads
}

func TestEmptyOrRestoredLogUsesTheColdFilesThatContinueIt(t *testing.T) {
	network, logger, filesystem := protocoltest.NewFixture(t, 1).Network, slog.New(slog.DiscardHandler), vfs.NewMem()
	payloads := writeColdLog(t, filesystem, network)
	for directory, restoredCount := range map[string]int{"empty": 0, "restored": 100} {
		log, err := Open(filesystem, directory, "", network, logger)
		require.NoError(t, err)
		require.NoError(t, log.Append(payloads[1:1+restoredCount]...))
		require.NoError(t, log.Close())
		for _, isAdopted := range []bool{false, true} {
			log, err = Open(filesystem, directory, "cold", network, logger)
			require.NoError(t, err)
			if !isAdopted {
				require.EqualValues(t, restoredCount, log.Last().Load().Height, "the network may have been restored too")
				parent := payloads[restoredCount]
				require.EqualValues(t, 200, log.FindColdContinuation(parent.Hash, gaps.Range{First: parent.Height + 1, Last: 200}).Height)
				last := log.FindColdContinuation(parent.Hash, gaps.Range{First: parent.Height + 1, Last: 2 * coldstore.FileBlocks})
				require.NoError(t, log.AdoptColdPayloads(parent.Height+1, last))
			}
			requireStoredPayloads(t, log, payloads[1:1+coldstore.FileBlocks])
			require.NoError(t, log.Close())
		}
	}
}

func TestColdFilesOfAnotherHistoryDoNotContinueTheLog(t *testing.T) {
	network, filesystem := protocoltest.NewFixture(t, 1).Network, vfs.NewMem()
	genesis := writeColdLog(t, filesystem, network)[0]
	log, err := Open(filesystem, "other", "cold", network, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer log.Close()
	require.NoError(t, log.Append(genesis.NewChild(genesis.Timestamp+2).Seal()))
	require.Nil(t, log.FindColdContinuation(log.Last().Load().Hash, gaps.Range{First: 2, Last: coldstore.FileBlocks}))
}

func TestSalvageLeavesAGapOnlyForTheDamagedPayload(t *testing.T) {
	const damagedHeight = coldstore.FileBlocks + 5
	network, logger, filesystem := protocoltest.NewFixture(t, 1).Network, slog.New(slog.DiscardHandler), vfs.NewMem()
	payloads := writeColdLog(t, filesystem, network)
	names, err := filesystem.List("payloads")
	require.NoError(t, err)
	for _, name := range names {
		content, err := filesystem.UnsafeGetFileDataBuffer("payloads/" + name)
		require.NoError(t, err)
		if offset := bytes.Index(content, payloads[damagedHeight].Encoding); offset >= 0 {
			content[offset] ^= 1
		}
	}
	_, err = Open(filesystem, "payloads", "cold", network, logger)
	require.ErrorIs(t, err, ErrLogCorrupt)

	_, err = SalvageLog(t.Context(), filesystem, "payloads", "cold", network, logger)
	require.NoError(t, err)
	log, err := Open(filesystem, "payloads", "cold", network, logger)
	require.NoError(t, err)
	defer log.Close()
	require.Equal(t, gaps.Set{{First: damagedHeight, Last: damagedHeight}}, log.ListGaps())
	require.NoError(t, log.BackfillPayloads(payloads[damagedHeight:damagedHeight+1]))
	requireStoredPayloads(t, log, payloads[1:])
}

func requireStoredPayloads(t *testing.T, log *Log, payloads []*protocol.SealedPayload) {
	for _, expected := range payloads {
		payload, err := log.GetPayload(expected.Height)
		require.NoError(t, err)
		require.Equal(t, expected.Hash, payload.Hash)
	}
}
