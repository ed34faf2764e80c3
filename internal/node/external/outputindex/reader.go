package outputindex

import (
	"iter"

	"github.com/btcsuite/btcd/chainhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/process"
)

// minLookupsPerWorker is the batch size that is worth a goroutine.
const minLookupsPerWorker = 256

// reader reads the records of the chain that ends at one block. It returns the zero Record for an
// output that does not exist, and may do so for one that is not spendable at floorHeight.
type reader struct {
	// deltas are newest first, and take precedence over base.
	deltas []*delta
	// groups divides deltas into the groups of their filters.
	groups      []deltaGroup
	base        *sharedSnapshot
	lineage     lineage
	floorHeight bitcoin.Height
}

// deltaGroup is consecutive deltas, newest first, and a filter of all their txids.
type deltaGroup struct {
	filter txidFilter
	deltas []*delta
}

func (r *reader) setDeltas(deltas []*delta) {
	r.deltas, r.groups = deltas, nil
	for len(deltas) > 0 {
		count := min(deltas[0].groupDepth+1, len(deltas))
		r.groups = append(r.groups, deltaGroup{filter: deltas[0].groupFilter, deltas: deltas[:count]})
		deltas = deltas[count:]
	}
}

// isSpendableAt reports whether record, which was created at or below height, is spendable there.
func isSpendableAt(record *recordstore.Record, height bitcoin.Height) bool {
	return !record.Unspendable && (record.SpentHeight == 0 || record.SpentHeight > height)
}

// isSpendable is false for the zero Record, because the genesis block is not indexed.
func isSpendable(record *recordstore.Record) bool {
	return record.Height > 0 && record.SpentHeight == 0 && !record.Unspendable
}

func getTxidSuffix(txid *chainhash.Hash) recordstore.TxidSuffix {
	return recordstore.TxidSuffix{txid[3], txid[2], txid[1], txid[0]}
}

// filterDeltas yields the deltas that may hold the transaction of id, newest first.
func (r *reader) filterDeltas(id *bitcoin.OutputID) iter.Seq[*delta] {
	return func(yield func(*delta) bool) {
		key := newFilterKey(id)
		for index := range r.groups {
			if !r.groups[index].filter.mayContainKey(key) {
				continue
			}
			for _, candidate := range r.groups[index].deltas {
				if candidate.filter.mayContainKey(key) && !yield(candidate) {
					return
				}
			}
		}
	}
}

// findInDeltas returns the latest record of id in the deltas, or nil.
func (r *reader) findInDeltas(id *bitcoin.OutputID) *recordstore.Record {
	for candidate := range r.filterDeltas(id) {
		if record := candidate.findLast(id); record != nil {
			return record
		}
	}
	return nil
}

// readRecordsInParallel returns the record of each of ids.
func (r *reader) readRecordsInParallel(ids []bitcoin.OutputID) ([]recordstore.Record, error) {
	records := make([]recordstore.Record, len(ids))
	return records, r.readRecordsInto(ids, func(index int) *recordstore.Record { return &records[index] })
}

// readRecordsInto stores the record of each ids[index] in getTarget(index), in parallel.
func (r *reader) readRecordsInto(ids []bitcoin.OutputID, getTarget func(index int) *recordstore.Record) error {
	chunkSize := max(minLookupsPerWorker, len(ids)/process.CountCores()+1)
	var group errgroup.Group
	for start := 0; start < len(ids); start += chunkSize {
		end := min(start+chunkSize, len(ids))
		group.Go(func() error {
			worker := r.acquireLookup()
			defer worker.release()
			chunk, err := worker.readRecords(ids[start:end])
			for offset := range chunk {
				*getTarget(start + offset) = chunk[offset]
			}
			return err
		})
	}
	return group.Wait()
}

func (r *reader) release() {
	r.base.Release()
	r.base = nil // a second release panics instead of closing the snapshot of other readers
}
