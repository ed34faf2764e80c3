package outputindex

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

const testSpentWindow = 10

// testingT is the part of testing.T that rapid.T also has.
type testingT interface {
	require.TestingT
	Cleanup(func())
}

// harness drives an Index whose limits are so small that a few dozen blocks cause flushes and expiry.
type harness struct {
	t          testingT
	chain      *bitcointest.Chain
	config     Config
	limits     limits
	fileSystem *vfs.MemFS
	index      *Index
}

func newConfig(params *chaincfg.Params, directory string, spentWindow uint32) Config {
	return Config{
		Directory:   directory,
		SpentWindow: spentWindow,
		Params:      params,
		Headers:     headertree.New(params),
		Logger:      slog.New(slog.DiscardHandler),
	}
}

func newHarness(t testingT) *harness {
	chain := bitcointest.NewChain(testSpentWindow)
	params := *chain.Params
	params.CoinbaseMaturity = 2
	chain.Params = &params
	h := &harness{
		t:          t,
		chain:      chain,
		config:     newConfig(&params, "index", testSpentWindow),
		limits:     limits{retainedBlocks: 2, minFlushBlocks: 3, maxUnflushedBlocks: 8, viewMargin: 4, shardCount: 3, maxRotationCommits: 2},
		fileSystem: vfs.NewCrashableMem(),
	}
	h.openIndex(h.fileSystem)
	t.Cleanup(func() { require.NoError(t, h.index.Close()) })
	return h
}

// openIndex closes the index, if there is one, and opens the one on fileSystem.
func (h *harness) openIndex(fileSystem vfs.FS) {
	if h.index != nil {
		require.NoError(h.t, h.index.Close())
	}
	index, err := openIndex(h.config, h.limits, fileSystem)
	require.NoError(h.t, err)
	h.index = index
}

func (h *harness) getNode(block *bitcointest.Block) *headertree.Node {
	if node := h.config.Headers.Get(block.Ref.Hash); node != nil {
		return node
	}
	nodes, err := h.config.Headers.AddHeaders(block.ListHeadersAbove(0))
	require.NoError(h.t, err)
	return nodes[len(nodes)-1]
}

func (h *harness) connectBlock(block *bitcointest.Block, mode Mode) error {
	return h.index.ConnectBlock(PrepareBlock(h.getNode(block), bitcointest.ParseBlock(block.MsgBlock)), mode)
}

// connectBlocks validates blocks until the first error, without waiting for flushes.
func (h *harness) connectBlocks(blocks []*bitcointest.Block) error {
	for _, block := range blocks {
		if err := h.connectBlock(block, Validate); err != nil {
			return err
		}
	}
	return nil
}

func (h *harness) listMissingBlocks(tip *bitcointest.Block) []*bitcointest.Block {
	return tip.ListBlocksAbove(h.index.FindConnectedAncestor(h.getNode(tip)).Height())
}

// connectChain connects the missing blocks up to tip. It waits for each flush, so that the contents
// of the base do not depend on timing.
func (h *harness) connectChain(tip *bitcointest.Block, mode Mode) {
	for missing := h.listMissingBlocks(tip); len(missing) > 0; missing = h.listMissingBlocks(tip) {
		require.NoError(h.t, h.connectBlock(missing[0], mode))
		h.index.WaitForFlush()
	}
}

// executeChain connects the missing blocks up to tip, and makes each the executed pin.
func (h *harness) executeChain(tip *bitcointest.Block) {
	for _, block := range h.listMissingBlocks(tip) {
		h.connectChain(block, Validate)
		h.setExecutedPin(block)
	}
}

func (h *harness) setExecutedPin(pin *bitcointest.Block) {
	require.NoError(h.t, h.index.SetExecutedPin(h.getNode(pin)))
}

// minePayments mines count valid blocks. Each spends a coinbase, creates an unspendable output, and
// spends an output that it creates.
func (h *harness) minePayments(tip *bitcointest.Block, count int) *bitcointest.Block {
	for range count {
		if tip.Ref.Height < bitcoin.Height(h.chain.Params.CoinbaseMaturity) {
			tip = h.chain.MineBlock(tip)
			continue
		}
		payment := h.chain.NewPayment(tip, bitcointest.NewOutput(1000), bitcointest.NewOutput(2000),
			wire.NewTxOut(0, append([]byte{txscript.OP_RETURN}, tip.Ref.Hash[:]...)))
		tip = h.chain.MineBlock(tip, payment, newSpend(payment, 0, 900))
	}
	return tip
}

func newSpend(source *wire.MsgTx, vout int, value int64) *wire.MsgTx {
	return bitcointest.NewTransaction([]wire.OutPoint{bitcointest.GetOutpoint(source, vout)}, bitcointest.NewOutput(value))
}

// getView returns a view that is released when the test ends.
func (h *harness) getView(pin *bitcointest.Block) bitcoin.View {
	view, err := h.index.GetExecutionView(h.getNode(pin))
	require.NoError(h.t, err)
	h.t.Cleanup(view.Release)
	return view
}

func (h *harness) getOutput(pin *bitcointest.Block, outpoint wire.OutPoint) bitcoin.Output {
	output, err := h.getView(pin).GetOutput(outpoint)
	require.NoError(h.t, err)
	return output
}

// requireAnswers compares the view at pin with the naive view, on the outputs of pin's chain and
// of the chains of otherTips.
func (h *harness) requireAnswers(pin *bitcointest.Block, otherTips ...*bitcointest.Block) {
	outpoints := listOutpoints(append(otherTips, pin)...)
	require.NoError(h.t, compareViews(h.chain.NewView(pin), h.getView(pin), outpoints))
}

// countStoredVersions returns the number of versions of outpoints in the base.
func (h *harness) countStoredVersions(outpoints ...wire.OutPoint) int {
	count := 0
	err := h.index.state.Load().base.ReadOutputs(listIDs(outpoints), func(_ int, versions []recordstore.Version) {
		count += len(versions)
	})
	require.NoError(h.t, err)
	return count
}

// listOutpoints returns the first vouts of each transaction on the chains of tips, and missing ones.
func listOutpoints(tips ...*bitcointest.Block) []wire.OutPoint {
	var outpoints []wire.OutPoint
	visited := map[*bitcointest.Block]bool{}
	for _, block := range tips {
		for ; block != nil && !visited[block]; block = block.Parent {
			visited[block] = true
			for _, transaction := range block.Transactions {
				txid := transaction.TxHash()
				outpoints = append(outpoints, wire.OutPoint{Hash: txid, Index: summaryVout})
				for vout := range min(len(transaction.TxOut)+1, 5) {
					outpoints = append(outpoints, wire.OutPoint{Hash: txid, Index: uint32(vout)})
				}
			}
		}
	}
	return outpoints
}

func listIDs(outpoints []wire.OutPoint) []bitcoin.OutputID {
	ids := make([]bitcoin.OutputID, len(outpoints))
	for index, outpoint := range outpoints {
		ids[index] = bitcoin.NewOutputID(outpoint)
	}
	return ids
}

// answer holds the result of each kind of output query for one outpoint.
type answer struct {
	batchConfirmations        uint32
	byOutpoint, inBatch, byID bitcoin.Output
	confirmations             uint32
}

// maxSingleQueries bounds the outpoints that queryOutpoints also queries one at a time.
const maxSingleQueries = 96

// queryOutpoints queries all outpoints in one batch, and a sample that depends on the pin singly.
func queryOutpoints(view bitcoin.View, outpoints []wire.OutPoint) ([]answer, error) {
	outputs, batchOutputs := make([]bitcoin.Output, len(outpoints)), make([]bitcoin.Output, len(outpoints))
	stride := len(outpoints)/maxSingleQueries + 1
	var txids []chainhash.Hash
	for index := 0; index < len(outpoints); index += stride {
		txids = append(txids, outpoints[index].Hash)
	}
	counts := slices.Repeat([]uint32{math.MaxUint32}, len(txids))
	err := cmp.Or(view.GetOutputsByID(listIDs(outpoints), outputs), view.GetOutputs(outpoints, batchOutputs), view.GetConfirmationsBatch(txids, counts))
	if err != nil {
		return nil, err
	}
	answers := make([]answer, len(outpoints))
	for index, outpoint := range outpoints {
		answers[index].byID, answers[index].inBatch = outputs[index], batchOutputs[index]
		answers[index].batchConfirmations = counts[index/stride]
		if (index+int(view.Pin().Height))%stride != 0 {
			continue
		}
		if answers[index].byOutpoint, err = view.GetOutput(outpoint); err != nil {
			return nil, err
		}
		if answers[index].confirmations, err = view.GetConfirmations(outpoint.Hash); err != nil {
			return nil, err
		}
	}
	return answers, nil
}

// compareViews returns the first query error or differing answer.
func compareViews(expectedView, actualView bitcoin.View, outpoints []wire.OutPoint) error {
	expected, err := queryOutpoints(expectedView, outpoints)
	if err != nil {
		return err
	}
	actual, err := queryOutpoints(actualView, outpoints)
	if err != nil {
		return err
	}
	for index, outpoint := range outpoints {
		if actual[index] != expected[index] {
			return fmt.Errorf("output %s at pin %s is %+v, expected %+v", outpoint, actualView.Pin(), actual[index], expected[index])
		}
	}
	return nil
}
