package scriptindex

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	testSpentWindow = 10
	// testTimeout only ends a test that hangs.
	testTimeout      = 2 * time.Minute
	testPollInterval = 2 * time.Millisecond
)

var testScripts = [][]byte{{0x51}, {0x52}, nil, {0x6a}}

// testingT is the part of testing.T that rapid.T also has.
type testingT interface {
	require.TestingT
	Cleanup(func())
	Context() context.Context
}

// harness runs an Index on a real output index, with limits so small that a few blocks cause every kind of merge.
type harness struct {
	t            testingT
	chain        *bitcointest.Chain
	config       Config
	outputConfig outputindex.Config
	limits       limits
	index        *Index
	stopIndex    func()
	// lacksBodies makes every body unavailable until a request for one.
	lacksBodies               atomic.Bool
	isDiskFull                atomic.Bool
	buildCount, deferralCount atomic.Int32
	// prunedHeight is the height up to which no body is available or expected. loadCount counts the requests for bodies.
	prunedHeight, loadCount atomic.Uint32
}

func newHarness(t testingT, outputDirectory string) *harness {
	h := &harness{t: t, chain: bitcointest.NewChain(testSpentWindow), stopIndex: func() {}}
	h.limits = limits{minBlockWeight: 1, fileWeight: 16, maxLayerCount: 6, sortedRunLength: 50, maxFollowedBlocks: 1000, maxReaderWeight: 1 << 20}
	headers := headertree.New(h.chain.Params)
	h.outputConfig = outputindex.Config{
		Directory: outputDirectory, SpentWindow: testSpentWindow, Params: h.chain.Params, Headers: headers, Logger: slog.New(slog.DiscardHandler),
	}
	outputs, err := outputindex.Open(h.outputConfig)
	require.NoError(t, err)
	h.config = Config{
		FileSystem: vfs.NewCrashableMem(), Directory: "scripts", SpentWindow: testSpentWindow, Headers: headers, Outputs: outputs,
		LoadBlock: h.loadBlock, RequestBlock: func(*headertree.Node) { h.lacksBodies.Store(false) },
		ExpectsBlock: func(height bitcoin.Height) bool { return uint32(height) > h.prunedHeight.Load() },
		ObserveSave:  func() {},
		IsDiskFull:   h.isDiskFull.Load,
		Logger:       slog.New(buildCounter{slog.DiscardHandler, &h.buildCount, &h.deferralCount}),
	}
	t.Cleanup(func() {
		h.stopIndex()
		require.NoError(t, h.config.Outputs.Close())
	})
	return h
}

type buildCounter struct {
	slog.Handler
	buildCount, deferralCount *atomic.Int32
}

func (buildCounter) Enabled(context.Context, slog.Level) bool { return true }

func (c buildCounter) Handle(_ context.Context, record slog.Record) error {
	if record.Message == "building the script index" {
		c.buildCount.Add(1)
	} else if strings.HasPrefix(record.Message, "deferring the script index") {
		c.deferralCount.Add(1)
	}
	return nil
}

func (h *harness) loadBlock(hash chainhash.Hash) (*rawblock.Block, error) {
	h.loadCount.Add(1)
	if h.lacksBodies.Load() || uint32(h.chain.GetBlock(hash).Ref.Height) <= h.prunedHeight.Load() {
		return nil, errkind.ErrUnavailable
	}
	return bitcointest.ParseBlock(h.chain.GetBlock(hash).MsgBlock), nil
}

// startIndex stops the index, if there is one, and runs another on the same files.
func (h *harness) startIndex() {
	h.stopIndex()
	index, err := openIndex(h.config, h.limits)
	require.NoError(h.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- index.Run(ctx) }()
	h.index, h.stopIndex = index, sync.OnceFunc(func() {
		cancel()
		require.NoError(h.t, <-result)
	})
}

// connectChain adds the chain of tip to the output index.
func (h *harness) connectChain(tip *bitcointest.Block) *headertree.Node {
	if tip.Ref.Height > 0 {
		_, err := h.config.Headers.AddHeaders(tip.ListHeadersAbove(0))
		require.NoError(h.t, err)
	}
	node := h.config.Headers.Get(tip.Ref.Hash)
	for _, block := range tip.ListBlocksAbove(h.config.Outputs.FindConnectedAncestor(node).Height()) {
		prepared := outputindex.PrepareBlock(h.config.Headers.Get(block.Ref.Hash), bitcointest.ParseBlock(block.MsgBlock))
		require.NoError(h.t, h.config.Outputs.ConnectBlock(prepared, outputindex.Certified))
		h.config.Outputs.WaitForFlush()
	}
	return node
}

func (h *harness) getOutputView(pin *bitcointest.Block) outputindex.View {
	outputs, err := h.config.Outputs.GetView(h.connectChain(pin))
	require.NoError(h.t, err)
	h.t.Cleanup(outputs.Release)
	return outputs
}

func (h *harness) getExecutionView(pin *bitcointest.Block) bitcoin.ScriptView {
	return h.index.ExtendExecutionView(h.t.Context(), h.getOutputView(pin))
}

func (h *harness) requireExecutionAnswers(pin *bitcointest.Block) {
	h.requireAnswers(h.getExecutionView(pin))
}

// requireAnswers compares view with the naive view: the balances and pages of testScripts, and the spenders of all inputs.
func (h *harness) requireAnswers(view bitcoin.ScriptView) {
	pin := h.chain.GetBlock(view.Pin().Hash)
	reference, height := h.chain.NewView(pin), uint32(pin.Ref.Height)
	for _, script := range testScripts {
		for _, minConfirmations := range []uint32{0, 1, 2, 6, height, height + 1, height + 2, math.MaxUint32} {
			requireSameResult(h.t, reference, view, func(source bitcoin.ScriptView) (bitcoin.Balance, error) {
				return source.GetBalance(sha256.Sum256(script), minConfirmations)
			})
		}
		for cursor, count := (bitcoin.OutputCursor{}), 1; ; count *= 3 {
			page := requireSameResult(h.t, reference, view, func(source bitcoin.ScriptView) (bitcoin.OutputPage, error) {
				return source.ListOutputs(sha256.Sum256(script), cursor, count)
			})
			if cursor = page.NextCursor; cursor == (bitcoin.OutputCursor{}) {
				break
			}
		}
	}
	for _, block := range pin.ListBlocksAbove(pin.Ref.Height - min(pin.Ref.Height, testSpentWindow+2)) {
		for _, transaction := range block.Transactions {
			for _, input := range transaction.TxIn[:min(3, len(transaction.TxIn))] {
				requireSameResult(h.t, reference, view, func(source bitcoin.ScriptView) (bitcoin.Spender, error) {
					return source.GetSpender(bitcoin.NewOutputID(input.PreviousOutPoint))
				})
			}
		}
	}
}

func requireSameResult[Result any](t testingT, reference, view bitcoin.ScriptView, query func(bitcoin.ScriptView) (Result, error)) Result {
	expected, err := query(reference)
	require.NoError(t, err)
	actual, err := query(view)
	require.NoError(t, err)
	require.Equal(t, expected, actual, "at pin %s", view.Pin())
	return actual
}

// minePayments mines count blocks. Each pays both spendable scripts, and spends an output of its parent.
func (h *harness) minePayments(tip *bitcointest.Block, count int) *bitcointest.Block {
	for range count {
		source := bitcointest.GetOutpoint(tip.Transactions[len(tip.Transactions)-1], 0)
		value := int64(tip.Ref.Height) + 1
		tip = h.chain.MineBlock(tip, bitcointest.NewTransaction([]wire.OutPoint{source},
			wire.NewTxOut(value, testScripts[0]), wire.NewTxOut(10*value, testScripts[0]), wire.NewTxOut(100*value, testScripts[1])))
	}
	return tip
}
