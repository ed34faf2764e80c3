package outputindex

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/platform/prefetch"
)

func (h *harness) countCachedOutputs(pin *bitcointest.Block, outpoints ...wire.OutPoint) int {
	probes := make([]cacheProbe, len(outpoints))
	h.index.cache.findRecords(h.getNode(pin), listIDs(outpoints), probes, true, new(prefetch.Queue))
	return len(slices.DeleteFunc(probes, func(probe cacheProbe) bool { return probe.record == nil }))
}

// newFundedHarness returns a harness that flushes no block, and a block with a transaction of outputCount outputs.
func newFundedHarness(t *testing.T, outputCount int) (*harness, *bitcointest.Block, []wire.OutPoint) {
	h := newHarness(t)
	h.limits.retainedBlocks, h.limits.maxUnflushedBlocks = 8, 16
	h.openIndex(h.fileSystem)
	outputs, outpoints := make([]*wire.TxOut, outputCount), make([]wire.OutPoint, outputCount)
	for vout := range outputs {
		outputs[vout] = bitcointest.NewOutput(int64(vout))
	}
	funding := bitcointest.NewTransaction(nil, outputs...)
	txid := funding.TxHash()
	for vout := range outpoints {
		outpoints[vout] = wire.OutPoint{Hash: txid, Index: uint32(vout)}
	}
	block := h.chain.MineBlock(h.chain.Genesis, funding)
	h.connectChain(block, Certified)
	return h, block, outpoints
}

// connectSpend connects a child of parent that spends outpoint.
func (h *harness) connectSpend(parent *bitcointest.Block, outpoint wire.OutPoint) *bitcointest.Block {
	block := h.chain.MineBlock(parent, bitcointest.NewTransaction([]wire.OutPoint{outpoint}, bitcointest.NewOutput(0)))
	h.connectChain(block, Certified)
	return block
}

func TestCacheKeepsOnlyUnchangedOutputs(t *testing.T) {
	h, fork, outpoints := newFundedHarness(t, 3)
	left, right := h.connectSpend(fork, outpoints[0]), h.connectSpend(fork, outpoints[1])
	h.requireAnswers(fork)
	for _, pin := range []*bitcointest.Block{left, fork, right, left} {
		h.getView(pin)
		require.Equal(t, 1, h.countCachedOutputs(pin, outpoints[2]))
		h.requireAnswers(pin, left, right)
	}

	// The spend reaches the base before execution reaches its block.
	tip := h.connectSpend(left, outpoints[2])
	for range h.limits.maxUnflushedBlocks {
		tip = h.chain.MineBlock(tip)
	}
	h.connectChain(tip, Certified)
	h.requireAnswers(tip)
}

// Without the cache a replay reads the tables for every query, and so is slower than the network once they exceed memory.
func TestCacheServesAReplayWhosePinsAreInTheBase(t *testing.T) {
	h, funded, outpoints := newFundedHarness(t, 3)
	extendBase := func(tip *bitcointest.Block) *bitcointest.Block {
		for range 2 * h.limits.maxUnflushedBlocks {
			tip = h.chain.MineBlock(tip)
		}
		h.connectChain(tip, Certified)
		h.index.WaitForFlush()
		return tip
	}
	firstSpend := h.connectSpend(funded, outpoints[0])
	tip := extendBase(firstSpend)
	h.requireAnswers(funded)
	require.Equal(t, 2, h.countCachedOutputs(funded, outpoints...))

	secondSpend := h.connectSpend(tip, outpoints[1])
	tip = extendBase(secondSpend)
	for _, pin := range []*bitcointest.Block{funded, firstSpend, secondSpend, tip} {
		h.getView(pin)
		require.Equal(t, 1, h.countCachedOutputs(pin, outpoints...))
		h.requireAnswers(pin)
	}
}

func TestKeysThatAreReadOnceDoNotEvictThoseInUse(t *testing.T) {
	h, funded, outpoints := newFundedHarness(t, 3*cacheChunkCount)
	view, held := h.getView(funded), outpoints[:16]
	for scanned := range slices.Chunk(outpoints, cacheChunkCount/8) {
		require.NoError(t, view.GetOutputs(scanned, make([]bitcoin.Output, len(scanned))))
		// A full bucket may lose a record. Without renewal, all of them leave the log.
		require.Greater(t, h.countCachedOutputs(funded, held...), len(held)/2)
		require.NoError(t, view.GetOutputs(held, make([]bitcoin.Output, len(held))))
	}
}

func TestQueriesOfClientsDoNotChangeTheCache(t *testing.T) {
	h, funded, outpoints := newFundedHarness(t, 3*cacheChunkCount)
	executed := outpoints[:cacheChunkCount]
	require.NoError(t, h.getView(funded).GetOutputs(executed, make([]bitcoin.Output, len(executed))))
	expectedSequence := h.index.cache.nextSequence

	view, err := h.index.GetHistoricalView(t.Context(), h.getNode(funded), nil)
	require.NoError(t, err)
	defer view.Release()
	require.NoError(t, compareViews(h.chain.NewView(funded), view, outpoints))
	require.Equal(t, expectedSequence, h.index.cache.nextSequence)

	view.EnableCacheFill()
	require.NoError(t, compareViews(h.chain.NewView(funded), view, outpoints))
	require.Greater(t, h.index.cache.nextSequence, expectedSequence)
}

// TestCacheUnderConcurrentReorgs queries more outputs than the cache holds.
func TestCacheUnderConcurrentReorgs(t *testing.T) {
	h, fork, outpoints := newFundedHarness(t, 2*cacheChunkCount)
	var workers errgroup.Group
	for _, pin := range []*bitcointest.Block{fork, h.connectSpend(fork, outpoints[0]), h.connectSpend(fork, outpoints[1])} {
		node, expected := h.getNode(pin), h.chain.NewView(pin)
		workers.Go(func() error {
			for others := range slices.Chunk(slices.Repeat(outpoints, 2), 16) {
				view, err := h.index.GetExecutionView(node)
				if err != nil {
					return err
				}
				err = compareViews(expected, view, slices.Concat(outpoints[:2], others))
				if view.Release(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, workers.Wait())
}
