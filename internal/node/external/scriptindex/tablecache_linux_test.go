package scriptindex

import (
	"os"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

func TestSpenderQueriesKeepNoMappingOutsideTheCache(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	const readerCount, blockCount = 4, testSpentWindow + 2*spenderMargin
	h := newHarness(t, t.TempDir())
	h.config.FileSystem, h.config.Directory = vfs.Default, t.TempDir()
	tip := h.minePayments(h.chain.Genesis, blockCount)
	h.connectChain(tip)
	index, err := openIndex(h.config, h.limits)
	require.NoError(t, err)

	// Each pass over more tables than the cache holds misses it, and evicts tables that other readers use.
	var readers errgroup.Group
	for range readerCount {
		readers.Go(func() error {
			for range 5 {
				for _, block := range tip.ListBlocksAbove(0) {
					id := bitcoin.NewOutputID(block.Transactions[1].TxIn[0].PreviousOutPoint)
					if _, err := index.spenders.findSpender(h.config.Headers.Get(block.Ref.Hash), id); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	require.NoError(t, readers.Wait())
	mappings, err := os.ReadFile("/proc/self/maps")
	require.NoError(t, err)
	require.Equal(t, testSpentWindow+spenderMargin, strings.Count(string(mappings), h.config.Directory))
}
