package pebbleindex

import (
	"fmt"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

// TestStoresAndNaiveViewAgree uses the production limits. The chain grows past the expiry floor, and
// its reorgs are deep enough to fork the base. A restart loses the deltas, as a crash does.
func TestStoresAndNaiveViewAgree(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorkload(40, seed)
			shards, pebble := newSubject(t, "shards", w.config), newSubject(t, "pebble", w.config)
			outpoints := []wire.OutPoint{{}}
			for range 20 {
				outpoints = w.mineRandomBranch(t, outpoints)
				sample := make([]wire.OutPoint, 100)
				for index := range sample {
					sample[index] = outpoints[w.random.IntN(len(outpoints))]
				}
				expected := queryOutpoints(t, w.chain.NewView(w.tip), sample)
				for _, s := range []*subject{shards, pebble} {
					if w.random.IntN(4) == 0 {
						require.NoError(t, s.Close())
						s.openIndex(t)
					}
					require.Equal(t, expected, queryOutpoints(t, s.movePin(t, w.tip), sample), s.storeName)
				}
				require.True(t, slices.Equal(pebble.exportRecords(t, w.tip), shards.exportRecords(t, w.tip)), "exports at %s", w.tip.Ref)
			}
		})
	}
}

// mineRandomBranch replaces up to 60 blocks by a longer branch, and appends its outputs to outpoints.
// Inputs are drawn from all branches, so some are missing or spent.
func (w *workload) mineRandomBranch(t *testing.T, outpoints []wire.OutPoint) []wire.OutPoint {
	oldHeight := w.tip.Ref.Height
	w.tip = w.tip.Ancestor(oldHeight - min(oldHeight, bitcoin.Height(w.random.IntN(61))))
	for newHeight := oldHeight + 1 + bitcoin.Height(w.random.IntN(80)); w.tip.Ref.Height < newHeight; {
		transactions := make([]*wire.MsgTx, w.random.IntN(4))
		for index := range transactions {
			inputs := make([]wire.OutPoint, 8)
			for input := range inputs {
				outputAge := w.random.IntN(min(len(outpoints), 4<<(2*input)))
				inputs[input] = outpoints[len(outpoints)-1-outputAge]
			}
			outputCount := []int{1, 2, 2, 3, 17}[w.random.IntN(5)]
			transactions[index] = bitcointest.NewTransaction(inputs, slices.Repeat([]*wire.TxOut{bitcointest.NewOutput(w.random.Int64())}, outputCount)...)
			for vout := range outputCount {
				outpoints = append(outpoints, bitcointest.GetOutpoint(transactions[index], vout))
			}
		}
		w.extendTip(t, transactions...)
	}
	return outpoints
}

// movePin connects the chain of pin, makes pin the executed pin, and returns its view.
func (s *subject) movePin(t *testing.T, pin *bitcointest.Block) bitcoin.View {
	node := s.config.Headers.Get(pin.Ref.Hash)
	for _, block := range pin.ListBlocksAbove(s.FindConnectedAncestor(node).Height()) {
		require.NoError(t, s.ConnectBlock(outputindex.PrepareBlock(node.Ancestor(block.Ref.Height), bitcointest.ParseBlock(block.MsgBlock)), outputindex.Certified))
	}
	require.NoError(t, s.SetExecutedPin(node))
	view, err := s.GetView(node)
	require.NoError(t, err)
	return view
}

func (s *subject) exportRecords(t *testing.T, pin *bitcointest.Block) []recordstore.Record {
	var records []recordstore.Record
	s.scanExport(t, pin, func(record *recordstore.Record) { records = append(records, *record) })
	return records
}

type answer struct {
	output        bitcoin.Output
	confirmations uint32
}

// queryOutpoints releases view.
func queryOutpoints(t *testing.T, view bitcoin.View, outpoints []wire.OutPoint) []answer {
	defer view.Release()
	answers := make([]answer, len(outpoints))
	for index, outpoint := range outpoints {
		output, err := view.GetOutput(outpoint)
		require.NoError(t, err)
		confirmations, err := view.GetConfirmations(outpoint.Hash)
		require.NoError(t, err)
		answers[index] = answer{output, confirmations}
	}
	return answers
}
