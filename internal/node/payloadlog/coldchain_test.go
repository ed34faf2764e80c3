package payloadlog

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestColdFilesOfADiscardedHistoryAreReplacedBeforeAnyIsExecuted(t *testing.T) {
	const fileCount, forkHeight = 3, coldstore.FileBlocks + 100
	network, logger, filesystem := protocoltest.NewFixture(t, 1).Network, slog.New(slog.DiscardHandler), vfs.NewMem()
	extendChain := func(payloads []*protocol.SealedPayload, interval protocol.Timestamp) []*protocol.SealedPayload {
		for last := payloads[len(payloads)-1]; last.Height <= fileCount*coldstore.FileBlocks; payloads = append(payloads, last) {
			last = last.NewChild(last.Timestamp + interval).Seal()
		}
		return payloads
	}
	discarded := extendChain([]*protocol.SealedPayload{network.GenesisPayload()}, 1)
	final := extendChain(slices.Clone(discarded[:forkHeight]), 2)
	require.NoError(t, filesystem.MkdirAll("cold", 0o700))
	log, err := Open(filesystem, "lost", "cold", network, logger)
	require.NoError(t, err)
	require.NoError(t, log.Append(discarded[1:]...))
	require.NoError(t, log.MovePayloads(t.Context(), fileCount*coldstore.FileBlocks))
	require.NoError(t, log.Close())

	log, err = Open(filesystem, "new", "cold", network, logger)
	require.NoError(t, err)
	defer log.Close()
	require.NoError(t, log.SkipTo(final[len(final)-1]))
	require.NoError(t, log.AdoptColdPayloads(1, log.FindColdContinuation(final[0].Hash, gaps.Range{First: 1, Last: fileCount * coldstore.FileBlocks})))
	for _, fileNumber := range []protocol.Height{3, 2} {
		_, err := log.WaitPayload(t.Context(), 1)
		var unreadable *coldstore.UnreadableError
		require.ErrorAs(t, err, &unreadable)
		require.Equal(t, gaps.Range{First: (fileNumber-1)*coldstore.FileBlocks + 1, Last: fileNumber * coldstore.FileBlocks}, unreadable.Heights)
		fetched := slices.Clone(final[unreadable.Heights.First : unreadable.Heights.Last+1])
		slices.Reverse(fetched)
		require.NoError(t, log.BackfillPayloads(fetched))
	}
	for _, expected := range final[1:] {
		payload, err := log.WaitPayload(t.Context(), expected.Height)
		require.NoError(t, err)
		require.Equal(t, expected.Hash, payload.Hash)
	}
}
