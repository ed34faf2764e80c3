package outputindex

import (
	"cmp"
	"errors"
	"slices"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/shardstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// RangeCount is the number of ranges of an import: one for each first byte of an output id.
const RangeCount = 256

// Exporter reads the canonical record set at a pin: the records of the pin's chain that a view at
// the pin, or a reorg of up to the spent window, needs. The set is a function of the pin and the
// spent window alone. An Exporter is safe for concurrent use, and blocks no reader or writer, but
// replaced tables occupy the disk until Release.
type Exporter struct {
	// OnRelease, if set, is called by Release.
	OnRelease func()

	reader      *reader
	floorHeight bitcoin.Height
}

func getExportFloorHeight(pin *headertree.Node, spentWindow uint32) bitcoin.Height {
	return pin.Height() - min(pin.Height(), bitcoin.Height(spentWindow))
}

// NewExporter returns an Exporter at pin, which the caller must release. It fails as GetView does.
func (x *Index) NewExporter(pin *headertree.Node) (*Exporter, error) {
	reader, err := x.openViewReader(pin)
	if err != nil {
		return nil, err
	}
	return &Exporter{reader: reader, floorHeight: getExportFloorHeight(pin, x.config.SpentWindow)}, nil
}

// Release frees the exporter. Call it exactly once.
func (e *Exporter) Release() {
	if e.reader.release(); e.OnRelease != nil {
		e.OnRelease()
	}
}

// ScanRange calls visit for each canonical record in ids, in ascending order of
// recordstore.CompareRecords, until visit returns an error. visit must not retain its argument.
func (e *Exporter) ScanRange(ids recordstore.IDRange, visit func(*recordstore.Record) error) error {
	scan := exportScan{Exporter: e, visit: visit, deltaRecords: mergeDeltas(e.reader.deltas, ids)}
	var visitError error
	readError := e.reader.base.ScanRange(ids, func(versions []recordstore.Version) bool {
		visitError = scan.exportBaseOutput(versions)
		return visitError == nil
	})
	err := cmp.Or(readError, visitError)
	for err == nil && len(scan.deltaRecords) > 0 {
		err = scan.exportOutput(&scan.deltaRecords[0].ID, nil)
	}
	return err
}

// exportScan merges the records of the deltas into a scan of the base.
type exportScan struct {
	*Exporter
	visit func(*recordstore.Record) error
	// deltaRecords have not been exported yet.
	deltaRecords []*recordstore.Record
	// records are those of the current output, one for each creation height, in ascending order.
	records []recordstore.Record
}

// exportBaseOutput exports the outputs up to the one that has versions.
func (s *exportScan) exportBaseOutput(versions []recordstore.Version) error {
	for len(s.deltaRecords) > 0 && recordstore.CompareIDs(&s.deltaRecords[0].ID, &versions[0].ID) < 0 {
		if err := s.exportOutput(&s.deltaRecords[0].ID, nil); err != nil {
			return err
		}
	}
	return s.exportOutput(&versions[0].ID, versions)
}

func (s *exportScan) exportOutput(id *bitcoin.OutputID, baseVersions []recordstore.Version) error {
	s.records = s.records[:0]
	var resolved recordstore.Record
	for index := range baseVersions {
		if s.reader.lineage.resolveVersions(baseVersions[index:index+1], &resolved) {
			s.addRecord(&resolved)
		}
	}
	for ; len(s.deltaRecords) > 0 && s.deltaRecords[0].ID == *id; s.deltaRecords = s.deltaRecords[1:] {
		s.addRecord(s.deltaRecords[0])
	}
	for index := range s.records {
		record := &s.records[index]
		if record.Height <= s.floorHeight && !isSpendableAt(record, s.floorHeight) {
			continue
		}
		if isSummary(record) {
			setSearchStart(record, 0) // it depends on the reorgs that this index has seen
		}
		if err := s.visit(record); err != nil {
			return err
		}
	}
	return nil
}

// addRecord appends record, in place of an earlier state of it or a record that it supersedes at the floor.
func (s *exportScan) addRecord(record *recordstore.Record) {
	if last := len(s.records) - 1; last >= 0 && (s.records[last].Height == record.Height || record.Height <= s.floorHeight) {
		s.records = s.records[:last]
	}
	s.records = append(s.records, *record)
}

// Importer replaces the content of an open index by the canonical record set at a pin. It checks the
// form of the records; the caller must authenticate them. Existing views stay valid.
type Importer struct {
	index   *Index
	loader  *shardstore.Loader
	pin     *headertree.Node
	catalog catalog
}

// StartImport returns an Importer, of which only one may exist at a time. Until its Release,
// ConnectBlock returns errkind.ErrUnavailable.
func (x *Index) StartImport(pin *headertree.Node) (*Importer, error) {
	store, isSupported := x.store.(*shardstore.Store)
	if !isSupported || pin.Height() == 0 {
		return nil, errors.New("an import needs the shard store, and a pin above the genesis block")
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.isImporting = true
	if x.waitForFlush(); x.failure != nil {
		return nil, x.failure
	}
	imported := catalog{}.addBlocks(pin.Ancestor(0), pin, x.limits.getExpiryHeight(pin, pin)).
		raiseFloors(pin.Ancestor(getExportFloorHeight(pin, x.config.SpentWindow)))
	return &Importer{index: x, loader: store.NewLoader(RangeCount), pin: pin, catalog: imported}, nil
}

// WriteRange writes all records whose id starts with firstByte, in the order of Exporter.ScanRange.
// Calls may be concurrent and in any order. It returns errkind.ErrInvalid for malformed records,
// and may then be called again.
func (m *Importer) WriteRange(firstByte byte, records []recordstore.Record) error {
	index := slices.IndexFunc(records, func(record recordstore.Record) bool {
		lastHeight := cmp.Or(record.SpentHeight, record.Height)
		return record.Height == 0 || lastHeight < record.Height || lastHeight > m.pin.Height()
	})
	if index >= 0 {
		return errkind.Invalidf("output id %x has height %d and spent height %d, which is impossible at pin %s",
			records[index].ID, records[index].Height, records[index].SpentHeight, m.pin.Ref())
	}
	return m.loader.WriteShard(int(firstByte), m.catalog.selectBranch(m.pin), records)
}

// Commit replaces the index atomically and durably. All ranges must have been written. Afterwards
// the executed pin must not be set below the imported pin, or the index is rebuilt.
func (m *Importer) Commit() error {
	metadata, err := encodeCatalog(m.catalog)
	if err != nil {
		return err
	}
	if err := m.loader.Commit(metadata); err != nil {
		return err
	}
	m.index.mutex.Lock()
	defer m.index.mutex.Unlock()
	m.index.state.Swap(&state{catalog: m.catalog, base: newSharedSnapshot(m.index.store.NewSnapshot())}).base.Release()
	return nil
}

// Release ends the import, before the index is closed. Without a Commit, the written ranges are discarded.
func (m *Importer) Release() {
	m.loader.Release()
	m.index.mutex.Lock()
	defer m.index.mutex.Unlock()
	m.index.isImporting = false
}
