package pebbleindex

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

const transactionsPerBlock = 4000

// subject is an output index on the store that storeName selects: "shards" or "pebble".
type subject struct {
	*outputindex.Index
	storeName string
	config    outputindex.Config
}

func newSubject(tb testing.TB, storeName string, config outputindex.Config) *subject {
	config.Directory, config.Logger = tb.TempDir(), slog.New(slog.DiscardHandler)
	s := &subject{storeName: storeName, config: config}
	s.openIndex(tb)
	tb.Cleanup(func() { require.NoError(tb, s.Close()) })
	return s
}

func (s *subject) openIndex(tb testing.TB) {
	var err error
	if s.storeName == "shards" {
		s.Index, err = outputindex.Open(s.config)
		require.NoError(tb, err)
		return
	}
	require.Equal(tb, "pebble", s.storeName)
	store, err := Open(Config{FileSystem: vfs.Default, Directory: s.config.Directory, CacheBytes: *cacheMiB << 20, Logger: s.config.Logger})
	require.NoError(tb, err)
	s.Index, err = outputindex.OpenOnStore(s.config, store)
	require.NoError(tb, err)
}

// executeBlocks connects blocks, and makes each the executed pin.
func (s *subject) executeBlocks(tb testing.TB, blocks []*rawblock.Block) {
	for _, block := range blocks {
		node := s.config.Headers.Get(block.Hash)
		require.NoError(tb, s.ConnectBlock(outputindex.PrepareBlock(node, block), outputindex.Validate))
		require.NoError(tb, s.SetExecutedPin(node))
	}
}

func (s *subject) scanExport(tb testing.TB, pin *bitcointest.Block, visit func(*recordstore.Record)) {
	exporter, err := s.NewExporter(s.config.Headers.Get(pin.Ref.Hash))
	require.NoError(tb, err)
	defer exporter.Release()
	require.NoError(tb, exporter.ScanRange(recordstore.NewPrefixRange(nil), func(record *recordstore.Record) error {
		visit(record)
		return nil
	}))
}

// workload generates full valid blocks whose inputs are uniform over all unspent outputs.
type workload struct {
	chain   *bitcointest.Chain
	config  outputindex.Config
	random  *rand.Rand
	tip     *bitcointest.Block
	unspent []wire.OutPoint
}

func newWorkload(spentWindow uint32, seed uint64) *workload {
	chain := bitcointest.NewChain(spentWindow)
	params := *chain.Params
	params.CoinbaseMaturity = 1
	config := outputindex.Config{SpentWindow: spentWindow, Params: &params, Headers: headertree.New(&params)}
	return &workload{chain: chain, config: config, random: rand.New(rand.NewPCG(seed, seed)), tip: chain.Genesis}
}

// extendTip mines a block with transactions on w.tip.
func (w *workload) extendTip(tb testing.TB, transactions ...*wire.MsgTx) {
	w.tip = w.chain.MineBlock(w.tip, transactions...)
	_, err := w.config.Headers.AddHeaders([]wire.BlockHeader{w.tip.Header})
	require.NoError(tb, err)
}

// mineBlocks returns parsed blocks. The index does not check Merkle roots, so they cover only the coinbase.
func (w *workload) mineBlocks(tb testing.TB, blockCount, inputCount, outputCount int) []*rawblock.Block {
	outputs := slices.Repeat([]*wire.TxOut{wire.NewTxOut(0, make([]byte, 22))}, outputCount)
	blocks := make([]*rawblock.Block, blockCount)
	for index := range blocks {
		w.extendTip(tb)
		body := w.tip.Copy()
		for len(body.Transactions) <= transactionsPerBlock && len(w.unspent) >= inputCount {
			body.Transactions = append(body.Transactions, &wire.MsgTx{TxIn: w.drawInputs(inputCount), TxOut: outputs})
		}
		blocks[index] = bitcointest.ParseBlock(body)
		for _, transaction := range blocks[index].Transactions {
			for vout := range blocks[index].GetOutputs(&transaction) {
				w.unspent = append(w.unspent, wire.OutPoint{Hash: transaction.Txid, Index: uint32(vout)})
			}
		}
	}
	return blocks
}

func (w *workload) drawInputs(count int) []*wire.TxIn {
	inputs := make([]*wire.TxIn, count)
	for index := range inputs {
		position, last := w.random.IntN(len(w.unspent)), len(w.unspent)-1
		inputs[index] = &wire.TxIn{PreviousOutPoint: w.unspent[position]}
		w.unspent[position] = w.unspent[last]
		w.unspent = w.unspent[:last]
	}
	return inputs
}
