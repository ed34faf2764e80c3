package outputindex

import (
	"slices"
	"sync"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/prefetch"
)

// lookup reads from a reader in one goroutine. It is pooled with its buffers and callbacks, so that
// a query does not allocate. Its results are valid until the next call.
type lookup struct {
	reader  *reader
	records []recordstore.Record
	probes  []filterProbe
	// outpointIDs is the buffer of view.GetOutputs and view.GetConfirmationsBatch.
	outpointIDs []bitcoin.OutputID
	// The buffers of readThroughCache.
	cacheProbes []cacheProbe
	uncachedIDs []bitcoin.OutputID
	prefetches  prefetch.Queue
	// baseIDs are the ids that no delta holds, and baseIndexes their indexes in records.
	baseIDs     []bitcoin.OutputID
	baseIndexes []int

	// The state of findTransaction. shadowedVouts has a bit for each output that a newer record decided.
	window        *spentWindow
	shadowedVouts uint64
	found         recordstore.Record

	visitOutput      func(int, []recordstore.Version)
	visitTransaction func([]recordstore.Version) bool
}

var lookupPool = sync.Pool{New: func() any {
	created := new(lookup)
	created.visitOutput, created.visitTransaction = created.storeBaseRecord, created.inspectBaseOutput
	return created
}}

func (r *reader) acquireLookup() *lookup {
	acquired := lookupPool.Get().(*lookup)
	acquired.reader = r
	return acquired
}

func (l *lookup) release() {
	l.reader = nil
	lookupPool.Put(l)
}

// readRecords returns the record of each of ids.
func (l *lookup) readRecords(ids []bitcoin.OutputID) ([]recordstore.Record, error) {
	l.records = slices.Grow(l.records[:0], len(ids))[:len(ids)]
	clear(l.records)
	l.baseIDs, l.baseIndexes = l.baseIDs[:0], l.baseIndexes[:0]
	l.probeGroupFilters(ids)
	for index := range ids {
		if l.probes[index].mayBeInDeltas {
			if record := l.reader.findInDeltas(&ids[index]); record != nil {
				l.records[index] = *record
				continue
			}
		}
		l.baseIDs, l.baseIndexes = append(l.baseIDs, ids[index]), append(l.baseIndexes, index)
	}
	return l.records, l.reader.base.ReadOutputs(l.baseIDs, l.visitOutput)
}

// probeCache returns a probe for each of ids, and sets l.uncachedIDs to those whose probe has no record.
func (l *lookup) probeCache(source *view, ids []bitcoin.OutputID) []cacheProbe {
	probes := slices.Grow(l.cacheProbes[:0], len(ids))[:len(ids)]
	l.cacheProbes, l.uncachedIDs = probes, l.uncachedIDs[:0]
	source.cache.findRecords(source.pin, ids, probes, source.fillsCache, &l.prefetches)
	for index := range probes {
		if probes[index].record == nil {
			l.uncachedIDs = append(l.uncachedIDs, ids[index])
		}
	}
	return probes
}

// readThroughCache returns a probe with the record of each of ids. l.reader is that of source.
func (l *lookup) readThroughCache(source *view, ids []bitcoin.OutputID) ([]cacheProbe, error) {
	cache, pin, probes := source.cache, source.pin, l.probeCache(source, ids)
	if source.filler != nil {
		cache.replayHitCount.Add(uint64(len(ids) - len(l.uncachedIDs)))
	}
	if len(l.uncachedIDs) == 0 {
		return probes, nil
	}
	records, err := l.readRecords(l.uncachedIDs)
	if err != nil {
		return nil, err
	}
	if source.filler != nil {
		if err := source.filler.addOutputs(cache, records); err != nil {
			return nil, err
		}
	} else if source.fillsCache {
		cache.addRecords(pin, records)
	}
	for index := range probes {
		if probes[index].record == nil {
			probes[index].record, records = &records[0], records[1:]
		}
	}
	return probes, nil
}

// cacheFiller reads at the tip of an unspentCache, which accepts only records from there.
type cacheFiller struct {
	reader *reader
	tip    *headertree.Node
}

// addOutputs caches those of records, which were read at an earlier block, that are still unspent at the tip.
func (f *cacheFiller) addOutputs(cache *unspentCache, records []recordstore.Record) error {
	query := f.reader.acquireLookup()
	defer query.release()
	query.uncachedIDs = query.uncachedIDs[:0]
	for index := range records {
		if isSpendable(&records[index]) {
			query.uncachedIDs = append(query.uncachedIDs, records[index].ID)
		}
	}
	latest, err := query.readRecords(query.uncachedIDs)
	if err == nil {
		cache.addRecords(f.tip, latest)
	}
	return err
}

type filterProbe struct {
	key           filterKey
	mayBeInDeltas bool
}

// probeGroupFilters sets l.probes[i] for ids[i]. The inner loop is so short that its cache misses overlap.
func (l *lookup) probeGroupFilters(ids []bitcoin.OutputID) {
	probes := l.probes[:0]
	for index := range ids {
		probes = append(probes, filterProbe{key: newFilterKey(&ids[index])})
	}
	for _, group := range l.reader.groups {
		for index := range probes {
			if group.filter.mayContainKey(probes[index].key) {
				probes[index].mayBeInDeltas = true
			}
		}
	}
	l.probes = probes
}

func (l *lookup) storeBaseRecord(index int, versions []recordstore.Version) {
	l.reader.lineage.resolveVersions(versions, &l.records[l.baseIndexes[index]])
}

// findTransaction returns a record of a transaction that is visible in window if any output is.
// It reads at most maxScannedOutputs outputs. summary is the record at summaryVout, which may be zero.
func (l *lookup) findTransaction(prefix recordstore.TxidPrefix, summary *recordstore.Record, window *spentWindow) (*recordstore.Record, error) {
	l.window, l.shadowedVouts, l.found = window, 0, recordstore.Record{}
	ids := recordstore.NewPrefixRange(prefix[:])
	// The summary comes first, because the outputs of a large transaction can be in every run.
	if summary.HasSummary {
		return summary, nil
	}
	if l.inspectDeltas(&ids) {
		if err := l.reader.base.ScanRange(ids, l.visitTransaction); err != nil {
			return nil, err
		}
	}
	if l.found.HasSummary {
		return summary, nil
	}
	return &l.found, nil
}

// inspectDeltas, inspectBaseOutput and inspectRecord report whether findTransaction must continue.
func (l *lookup) inspectDeltas(ids *recordstore.IDRange) bool {
	for candidate := range l.reader.filterDeltas(&ids.First) {
		records := candidate.findRange(ids)
		for index := range slices.Backward(records) {
			if !l.inspectRecord(&records[index]) {
				return false
			}
		}
	}
	return true
}

func (l *lookup) inspectBaseOutput(versions []recordstore.Version) bool {
	// The txid determines HasSummary, so a version from another chain shows it too.
	if versions[0].HasSummary {
		return l.inspectRecord(&versions[0].Record)
	}
	var record recordstore.Record
	return !l.reader.lineage.resolveVersions(versions, &record) || l.inspectRecord(&record)
}

func (l *lookup) inspectRecord(record *recordstore.Record) bool {
	voutBit := uint64(1) << record.ID[len(record.ID)-1]
	if record.HasSummary || (l.shadowedVouts&voutBit == 0 && l.window.getStatus(record) != bitcoin.StatusAbsent) {
		l.found = *record
		return false
	}
	l.shadowedVouts |= voutBit
	return true
}
