package outputindex

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/external/externaltest"
	"github.com/pinchain/pinchain/internal/external/headertree"
)

var (
	benchmarkOutputCount = flag.Int("index.outputs", 2_000_000, "unspent outputs in the index of BenchmarkIndex")
	benchmarkCacheMiB    = flag.Int64("index.cache-mib", 4096, "block cache of BenchmarkIndex, in MiB")
)

const transactionsPerBlock = 4000

// BenchmarkIndex builds one index, and measures queries and block connection on it:
//
//	GOMAXPROCS=4 go test ./internal/external/outputindex -run '^$' -bench Index -v -index.outputs 40000000
func BenchmarkIndex(b *testing.B) {
	w := newWorkload(b)
	var syncTime time.Duration
	for len(w.unspent) < *benchmarkOutputCount {
		// Nothing is flushed while the next run of blocks is generated, though compactions may finish.
		blockCount := min((*benchmarkOutputCount-len(w.unspent))/(3*transactionsPerBlock)+1, 1000)
		blocks := w.mineBlocks(b, blockCount, 1, 4)
		start := time.Now()
		w.connectBlocks(b, blocks)
		waitUntilFlushed(w.index)
		syncTime += time.Since(start)
	}
	b.Logf("initial sync: %d blocks, %d unspent outputs, %s", w.tip.Ref.Height, len(w.unspent), syncTime)

	w.benchmarkQueries(b)
	b.Run("ConnectBlock", func(b *testing.B) {
		blocks := w.mineBlocks(b, b.N, 2, 2)
		b.ResetTimer()
		w.connectBlocks(b, blocks)
		waitUntilFlushed(w.index)
	})
}

func (w *workload) benchmarkQueries(b *testing.B) {
	view, err := w.index.GetView(w.headers.Get(w.tip.Ref.Hash))
	require.NoError(b, err)
	defer view.Release()
	drawOutpoint := func() wire.OutPoint { return w.unspent[w.random.IntN(len(w.unspent))] }
	runQuery := func(name string, query func() (isCorrect bool, err error)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if isCorrect, err := query(); err != nil || !isCorrect {
					b.Fatalf("incorrect answer, with error %v", err)
				}
			}
		})
	}
	ids, outputs := make([]external.OutputID, 50_000), make([]external.Output, 50_000)
	runQuery("GetOutputsByID50000", func() (bool, error) {
		for index := range ids {
			ids[index] = external.NewOutputID(drawOutpoint())
		}
		err := view.GetOutputsByID(ids, outputs)
		return slices.EqualFunc(ids, outputs, func(id external.OutputID, output external.Output) bool { return output.ID == id }), err
	})
	runQuery("GetOutput", func() (bool, error) {
		output, err := view.GetOutput(drawOutpoint())
		return output.Status == external.StatusUnspent, err
	})
	runQuery("GetOutputAbsent", func() (bool, error) {
		outpoint := drawOutpoint()
		outpoint.Hash[31] ^= 1
		output, err := view.GetOutput(outpoint)
		return output.Status == external.StatusAbsent, err
	})
	runQuery("GetConfirmations", func() (bool, error) {
		confirmations, err := view.GetConfirmations(drawOutpoint().Hash)
		return confirmations > 0, err
	})
}

// workload generates full valid blocks whose inputs are uniform over all unspent outputs.
type workload struct {
	chain   *externaltest.Chain
	headers *headertree.Tree
	index   *Index
	random  *rand.Rand
	tip     *externaltest.Block
	unspent []wire.OutPoint
}

func newWorkload(b *testing.B) *workload {
	const spentWindow = 1024
	chain := externaltest.NewChain(spentWindow)
	params := *chain.Params
	params.CoinbaseMaturity = 1
	config := newConfig(&params, b.TempDir(), spentWindow)
	config.CacheBytes = *benchmarkCacheMiB << 20
	index, err := Open(config)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, index.Close()) })

	w := &workload{chain: chain, headers: config.Headers, index: index, random: rand.New(rand.NewPCG(1, 1)), tip: chain.Genesis}
	first := w.mineBlocks(b, 1, 1, 1)
	w.connectBlocks(b, first)
	w.unspent = append(w.unspent, wire.OutPoint{Hash: *first[0].Transactions()[0].Hash()})
	return w
}

// mineBlocks returns blocks with cached txids, as the observer's Merkle check leaves them.
func (w *workload) mineBlocks(b *testing.B, blockCount, inputCount, outputCount int) []*btcutil.Block {
	outputs := slices.Repeat([]*wire.TxOut{wire.NewTxOut(0, make([]byte, 22))}, outputCount)
	blocks := make([]*btcutil.Block, blockCount)
	for index := range blocks {
		var transactions []*wire.MsgTx
		for len(transactions) < transactionsPerBlock && len(w.unspent) >= inputCount {
			transactions = append(transactions, w.newTransaction(inputCount, outputs))
		}
		w.tip = w.chain.MineBlock(w.tip, transactions...)
		_, err := w.headers.AddHeaders([]wire.BlockHeader{w.tip.Header})
		require.NoError(b, err)
		blocks[index] = btcutil.NewBlock(&wire.MsgBlock{Header: w.tip.Header, Transactions: w.tip.Transactions})
		w.tip.Transactions = nil // the chain would retain gigabytes of bodies
		for _, transaction := range blocks[index].Transactions() {
			transaction.Hash()
		}
	}
	return blocks
}

func (w *workload) newTransaction(inputCount int, outputs []*wire.TxOut) *wire.MsgTx {
	inputs := make([]wire.OutPoint, inputCount)
	for index := range inputs {
		position, last := w.random.IntN(len(w.unspent)), len(w.unspent)-1
		inputs[index], w.unspent[position] = w.unspent[position], w.unspent[last]
		w.unspent = w.unspent[:last]
	}
	transaction := externaltest.NewTransaction(inputs, outputs...)
	txid := transaction.TxHash()
	for vout := range outputs {
		w.unspent = append(w.unspent, wire.OutPoint{Hash: txid, Index: uint32(vout)})
	}
	return transaction
}

func (w *workload) connectBlocks(b *testing.B, blocks []*btcutil.Block) {
	for _, block := range blocks {
		node := w.headers.Get(*block.Hash())
		require.NoError(b, w.index.ConnectBlock(node, block, Validate))
		require.NoError(b, w.index.SetExecutedPin(node))
	}
}
