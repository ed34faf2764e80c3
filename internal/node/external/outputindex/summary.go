package outputindex

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

// A transaction is found while any of its outputs is visible. To bound that search, a transaction
// with more than maxScannedOutputs outputs has a summary: an extra record at summaryVout, which is
// spent by the block that leaves the transaction without a spendable output. It is therefore
// visible exactly as long as any output is. Its Value is
//
//	| output count, 32 bits | search start, 32 bits |
//
// The search start is the vout at which the last search found a spendable output. It is only a hint,
// so a reorg need not undo it. With it, all searches of one chain read an output about twice.
const (
	maxScannedOutputs = 16
	summaryVout       = math.MaxUint32
	// maxSummarySearchBatch bounds the outputs that a search reads at once.
	maxSummarySearchBatch = 1024
)

func replaceVout(id bitcoin.OutputID, vout uint32) bitcoin.OutputID {
	binary.BigEndian.PutUint32(id[bitcoin.OutputIDPrefixBytes:], vout)
	return id
}

func isSummary(record *recordstore.Record) bool {
	return binary.BigEndian.Uint32(record.ID[bitcoin.OutputIDPrefixBytes:]) == summaryVout
}

// newSummary returns the summary of a new transaction with outputs.
func newSummary(outputs []recordstore.Record) recordstore.Record {
	first := &outputs[0]
	return recordstore.Record{
		ID: replaceVout(first.ID, summaryVout), TxidSuffix: first.TxidSuffix,
		Value: uint64(len(outputs)) << 32, Height: first.Height, HasSummary: true,
	}
}

func setSearchStart(summary *recordstore.Record, vout uint64) {
	summary.Value = summary.Value&^math.MaxUint32 | vout
}

// listChangedSummaries returns the summaries that the newest delta of r must update.
func (r *reader) listChangedSummaries() ([]recordstore.Record, error) {
	var ids []bitcoin.OutputID
	for index := range r.deltas[0].records {
		if record := &r.deltas[0].records[index]; record.HasSummary && !isSpendable(record) {
			ids = append(ids, replaceVout(record.ID, summaryVout))
		}
	}
	summaries, err := r.readRecordsInParallel(slices.Compact(ids))
	if err != nil {
		return nil, err
	}
	var changed []recordstore.Record
	for _, summary := range summaries {
		updated, err := r.updateSummary(summary)
		if err != nil {
			return nil, err
		}
		if updated != summary {
			changed = append(changed, updated)
		}
	}
	return changed, nil
}

// updateSummary searches the outputs cyclically for a spendable one, and spends summary if there is none.
func (r *reader) updateSummary(summary recordstore.Record) (recordstore.Record, error) {
	search := r.acquireLookup()
	defer search.release()
	outputCount, start := summary.Value>>32, summary.Value&math.MaxUint32
	var ids []bitcoin.OutputID
	for offset := uint64(0); offset < outputCount; offset += uint64(len(ids)) {
		ids = ids[:0]
		for index := range min(offset+1, outputCount-offset, maxSummarySearchBatch) {
			ids = append(ids, replaceVout(summary.ID, uint32((start+offset+index)%outputCount)))
		}
		records, err := search.readRecords(ids)
		if err != nil {
			return summary, err
		}
		for index := range records {
			if isSpendable(&records[index]) {
				setSearchStart(&summary, (start+offset+uint64(index))%outputCount)
				return summary, nil
			}
		}
	}
	summary.SpentHeight = r.deltas[0].node.Height()
	return summary, nil
}
