package execution

import (
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// These limit the queries for which one run of a transaction waits for true answers from disk. Each wait costs a thread switch.
const (
	// firstRunWaitCount covers a contract that batches its queries.
	firstRunWaitCount = 2
	// secondRunWaitCount applies after a prediction has ended the first run early.
	secondRunWaitCount = 32
)

// prefetchView is the view of one prefetch worker. Once remainingWaitCount is 0, a query only starts its disk reads, and
// is predicted to have the last true answer. So the reads of one transaction overlap too.
type prefetchView struct {
	bitcoin.DiskView
	waitForDisk        func(wait func())
	remainingWaitCount int
	// predictedWaits has an element for each predicted query, and predictedIDs the ids of those for outputs.
	predictedWaits []func()
	predictedIDs   []bitcoin.OutputID

	lastOutput        bitcoin.Output
	lastConfirmations uint32
	ids               []bitcoin.OutputID
}

// finishReads takes a result of DiskView, and reports whether the query can be answered without a further wait.
func (v *prefetchView) finishReads(wait func()) bool {
	if wait == nil {
		return true
	}
	if v.remainingWaitCount == 0 {
		v.predictedWaits = append(v.predictedWaits, wait)
		return false
	}
	v.remainingWaitCount--
	v.waitForDisk(wait)
	return true
}

// finishPredictions waits for the reads of the predicted queries, caches their outputs, and returns their number.
func (v *prefetchView) finishPredictions() int {
	waits, ids := v.predictedWaits, v.predictedIDs
	if len(waits) > 0 {
		v.waitForDisk(func() {
			for _, wait := range waits {
				wait()
			}
		})
		_ = v.DiskView.GetOutputsByID(ids, make([]bitcoin.Output, len(ids))) // The execution reports a failure.
	}
	v.predictedWaits, v.predictedIDs = waits[:0], ids[:0]
	return len(waits)
}

// answerOutputs either calls query, which fills outputs, or predicts the outputs with ids.
func (v *prefetchView) answerOutputs(ids []bitcoin.OutputID, outputs []bitcoin.Output, query func() error) error {
	if v.finishReads(v.StartOutputReads(ids)) {
		err := query()
		if len(outputs) > 0 {
			v.lastOutput = outputs[len(outputs)-1]
		}
		return err
	}
	v.predictedIDs = append(v.predictedIDs, ids...)
	for index := range outputs {
		if outputs[index] = v.lastOutput; v.lastOutput.Status != bitcoin.StatusAbsent {
			outputs[index].ID = ids[index]
		}
	}
	return nil
}

func (v *prefetchView) GetOutputsByID(ids []bitcoin.OutputID, outputs []bitcoin.Output) error {
	return v.answerOutputs(ids, outputs, func() error { return v.DiskView.GetOutputsByID(ids, outputs) })
}

func (v *prefetchView) GetOutputs(outpoints []wire.OutPoint, outputs []bitcoin.Output) error {
	v.ids = v.ids[:0]
	for _, outpoint := range outpoints {
		v.ids = append(v.ids, bitcoin.NewOutputID(outpoint))
	}
	return v.answerOutputs(v.ids, outputs, func() error { return v.DiskView.GetOutputs(outpoints, outputs) })
}

func (v *prefetchView) GetOutput(outpoint wire.OutPoint) (bitcoin.Output, error) {
	outputs := make([]bitcoin.Output, 1)
	err := v.GetOutputs([]wire.OutPoint{outpoint}, outputs)
	return outputs[0], err
}

func (v *prefetchView) GetConfirmationsBatch(txids []chainhash.Hash, counts []uint32) error {
	if v.finishReads(v.StartConfirmationReads(txids)) {
		err := v.DiskView.GetConfirmationsBatch(txids, counts)
		if len(counts) > 0 {
			v.lastConfirmations = counts[len(counts)-1]
		}
		return err
	}
	for index := range counts {
		counts[index] = v.lastConfirmations
	}
	return nil
}

func (v *prefetchView) GetConfirmations(txid chainhash.Hash) (uint32, error) {
	counts := make([]uint32, 1)
	err := v.GetConfirmationsBatch([]chainhash.Hash{txid}, counts)
	return counts[0], err
}
