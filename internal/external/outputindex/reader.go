package outputindex

import (
	"runtime"

	"github.com/btcsuite/btcd/chainhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/external/outputindex/recordstore"
)

// minLookupsPerWorker is the batch size that is worth a goroutine.
const minLookupsPerWorker = 256

// reader reads the records of the chain that ends at one block. It returns the zero Record for an
// output that does not exist, and may do so for one that is not spendable at floorHeight.
type reader struct {
	// deltas are newest first, and take precedence over base.
	deltas      []*delta
	base        *sharedSnapshot
	lineage     lineage
	floorHeight external.Height
}

// isSpendable is false for the zero Record, because the genesis block is not indexed.
func isSpendable(record *recordstore.Record) bool {
	return record.Height > 0 && record.SpentHeight == 0 && !record.Unspendable
}

func splitTxid(txid chainhash.Hash) (recordstore.TxidPrefix, recordstore.TxidSuffix) {
	word := external.ToDisplayOrder(txid)
	return recordstore.TxidPrefix(word[:]), recordstore.TxidSuffix(word[external.OutputIDPrefixBytes:])
}

// readRecords stores the record of ids[i] in records[i], which is initially zero.
func (r *reader) readRecords(ids []external.OutputID, records []recordstore.Record) error {
	baseIDs, baseIndexes := make([]external.OutputID, 0, len(ids)), make([]int, 0, len(ids))
	for index := range ids {
		if record := findInDeltas(r.deltas, &ids[index]); record != nil {
			records[index] = *record
		} else {
			baseIDs, baseIndexes = append(baseIDs, ids[index]), append(baseIndexes, index)
		}
	}
	if len(baseIDs) == 0 {
		return nil
	}
	return r.base.ReadOutputs(baseIDs, func(index int, versions []recordstore.Version) {
		records[baseIndexes[index]], _ = r.lineage.resolveVersions(versions)
	})
}

// readRecordsInParallel returns the record of each of ids.
func (r *reader) readRecordsInParallel(ids []external.OutputID) ([]recordstore.Record, error) {
	records := make([]recordstore.Record, len(ids))
	chunkSize := max(minLookupsPerWorker, len(ids)/runtime.GOMAXPROCS(0)+1)
	var group errgroup.Group
	for start := 0; start < len(ids); start += chunkSize {
		end := min(start+chunkSize, len(ids))
		group.Go(func() error { return r.readRecords(ids[start:end], records[start:end]) })
	}
	return records, group.Wait()
}

// findTransactionRecord returns the record of any output of a transaction that satisfies
// predicate, or the zero Record.
func (r *reader) findTransactionRecord(
	prefix recordstore.TxidPrefix, predicate func(recordstore.Record) bool,
) (recordstore.Record, error) {
	for index, candidate := range r.deltas {
		for position := candidate.findLastRecord(prefix[:]); position >= 0; position-- {
			record := &candidate.records[position]
			if recordstore.TxidPrefix(record.ID[:]) != prefix {
				break
			}
			if predicate(*record) && findInDeltas(r.deltas[:index+1], &record.ID) == record {
				return *record, nil
			}
		}
	}
	var found recordstore.Record
	err := r.base.ScanTransaction(prefix, func(versions []recordstore.Version) bool {
		record, index := r.lineage.resolveVersions(versions)
		if index < 0 || !predicate(record) || findInDeltas(r.deltas, &record.ID) != nil {
			return true
		}
		found = record
		return false
	})
	return found, err
}

func (r *reader) release() {
	r.base.Release()
	r.base = nil // a second release panics instead of closing the snapshot of other readers
}
