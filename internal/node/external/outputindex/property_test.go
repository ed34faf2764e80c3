package outputindex

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// TestSamePinGivesSameAnswers builds a random tree of mostly invalid blocks, and varies the limits,
// the connection order and mode, the executed pin and the restart points.
func TestSamePinGivesSameAnswers(t *testing.T) {
	t.Parallel()
	propertytest.Check(t, func(t *rapid.T) {
		h := newHarness(t)
		h.limits, h.config.MaxCachedBytes = drawLimits(t), rapid.Uint64Max(1).Draw(t, "maxCachedBytes")
		h.openIndex(h.fileSystem)
		machine := &indexMachine{harness: h, blocks: drawBlockTree(t, h.chain), executedPin: h.chain.Genesis}
		machine.outpoints = listOutpoints(machine.blocks...)
		t.Repeat(map[string]func(*rapid.T){
			"connect": machine.connectTarget,
			"execute": machine.moveExecutedPin,
			"export":  machine.exportExecutedPin,
			"query":   machine.queryConnectedBlock,
			"restart": machine.restartIndex,
		})
		for _, view := range machine.heldViews {
			machine.checkView(view)
		}
	})
}

func drawLimits(t *rapid.T) limits {
	retained, minFlush := rapid.IntRange(0, 12).Draw(t, "retainedBlocks"), rapid.IntRange(1, 6).Draw(t, "minFlushBlocks")
	return limits{
		retainedBlocks:     retained,
		minFlushBlocks:     minFlush,
		maxUnflushedBlocks: retained + minFlush,
		viewMargin:         bitcoin.Height(rapid.IntRange(0, 3).Draw(t, "viewMargin")),
		shardCount:         rapid.IntRange(1, 10).Draw(t, "shardCount"),
		maxRotationCommits: rapid.IntRange(1, 5).Draw(t, "maxRotationCommits"),
	}
}

// drawBlockTree returns the blocks of a few branches, newest first. They share one pool of
// transactions, so that txids repeat and inputs are missing or spent.
func drawBlockTree(t *rapid.T, chain *bitcointest.Chain) []*bitcointest.Block {
	blocks, pool := []*bitcointest.Block{chain.Genesis}, slices.Clone(chain.Genesis.Transactions)
	for range rapid.IntRange(3, 6).Draw(t, "branchCount") {
		tip := rapid.SampledFrom(blocks).Draw(t, "fork")
		for range 25 - rapid.IntRange(0, 24).Draw(t, "omittedBlockCount") {
			tip, pool = drawBlock(t, chain, tip, pool)
			blocks = slices.Insert(blocks, 0, tip)
		}
	}
	return blocks
}

// drawBlock returns a child of parent, and pool with its new transactions.
func drawBlock(t *rapid.T, chain *bitcointest.Chain, parent *bitcointest.Block, pool []*wire.MsgTx) (*bitcointest.Block, []*wire.MsgTx) {
	var transactions []*wire.MsgTx
	for range rapid.IntRange(0, 4).Draw(t, "transactionCount") {
		transaction := pool[rapid.IntRange(0, len(pool)-1).Draw(t, "repeated")]
		if rapid.IntRange(0, 3).Draw(t, "kind") < 3 {
			transaction = drawTransaction(t, pool)
			pool = slices.Insert(pool, 0, transaction)
		}
		transactions = append(transactions, transaction)
	}
	block := chain.MineBlock(parent, transactions...)
	return block, append(pool, block.Transactions[0])
}

func drawTransaction(t *rapid.T, pool []*wire.MsgTx) *wire.MsgTx {
	inputs := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) wire.OutPoint {
		return bitcointest.GetOutpoint(rapid.SampledFrom(pool).Draw(t, "source"), rapid.SampledFrom([]int{0, 1, 2, summaryVout}).Draw(t, "vout"))
	}), 1, 3).Draw(t, "inputs")
	outputs := rapid.SliceOfN(rapid.SampledFrom([]*wire.TxOut{
		bitcointest.NewOutput(0),
		bitcointest.NewOutput(1000),
		bitcointest.NewOutput(-1),
		wire.NewTxOut(math.MaxInt64, nil),
		wire.NewTxOut(0, []byte{txscript.OP_RETURN}),
	}), 0, 3).Draw(t, "outputs")
	if rapid.IntRange(0, 3).Draw(t, "size") == 3 {
		outputs = append(outputs, slices.Repeat([]*wire.TxOut{wire.NewTxOut(0, []byte{txscript.OP_RETURN})}, maxScannedOutputs)...)
	}
	return bitcointest.NewTransaction(inputs, outputs...)
}

type indexMachine struct {
	*harness
	blocks      []*bitcointest.Block
	outpoints   []wire.OutPoint
	executedPin *bitcointest.Block
	// heldViews are checked at the end, after all later changes to the index.
	heldViews []bitcoin.View
}

func (m *indexMachine) connectTarget(t *rapid.T) {
	target := rapid.SampledFrom(m.blocks).Draw(t, "target")
	mode := rapid.SampledFrom([]Mode{Validate, Certified}).Draw(t, "mode")
	for _, block := range m.listMissingBlocks(target) {
		err := m.connectBlock(block, mode)
		if errors.Is(err, errkind.ErrInvalid) && mode == Validate {
			err = m.connectBlock(block, Certified)
		}
		if errors.Is(err, errkind.ErrUnavailable) {
			return // a flush raised the floor above the fork
		}
		require.NoError(t, err)
		m.index.WaitForFlush()
	}
}

// moveExecutedPin also moves the pin backward, as after a loss of execution's state. The view at
// the new pin must become available.
func (m *indexMachine) moveExecutedPin(t *rapid.T) {
	pin := rapid.SampledFrom(m.blocks).Draw(t, "pin")
	if pin.Ref.Height < m.executedPin.Ref.Height && rapid.IntRange(0, 7).Draw(t, "rewind") < 7 {
		return
	}
	m.executedPin = pin
	m.setExecutedPin(pin)
	m.connectChain(pin, Certified)
	m.heldViews = append(m.heldViews, m.getView(pin))
}

func (m *indexMachine) queryConnectedBlock(t *rapid.T) {
	pin := m.index.FindConnectedAncestor(m.getNode(rapid.SampledFrom(m.blocks).Draw(t, "target")))
	getView := m.index.GetExecutionView
	if rapid.Bool().Draw(t, "isOutsideExecution") {
		getView = m.index.GetView
	}
	view, err := getView(pin)
	if errors.Is(err, errkind.ErrUnavailable) && pin.Height() < m.executedPin.Ref.Height {
		return
	}
	require.NoError(t, err)
	defer view.Release()
	m.checkView(view)
}

// exportExecutedPin compares the export with that of an index that has only the pin's chain, in deltas.
func (m *indexMachine) exportExecutedPin(t *rapid.T) {
	reference := m.newSibling()
	reference.limits.retainedBlocks, reference.limits.maxUnflushedBlocks = len(m.blocks), 2*len(m.blocks)
	reference.openIndex(reference.fileSystem)
	reference.connectChain(m.executedPin, Certified)
	m.connectChain(m.executedPin, Certified)
	require.Equal(t, reference.exportRecords(m.executedPin), m.exportRecords(m.executedPin))
}

func (m *indexMachine) restartIndex(*rapid.T) {
	m.fileSystem = m.fileSystem.CrashClone(vfs.CrashCloneCfg{})
	m.openIndex(m.fileSystem)
	m.setExecutedPin(m.executedPin)
}

func (m *indexMachine) checkView(view bitcoin.View) {
	expected, err := m.chain.GetView(view.Pin().Hash)
	require.NoError(m.t, err)
	require.NoError(m.t, compareViews(expected, view, m.outpoints))
}
