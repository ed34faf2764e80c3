package observer

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
)

// ExportIndex returns the canonical records of the index at pinHash. It fails as GetView does.
// The bodies of the spent window of that pin are kept until the release of the result.
func (o *Observer) ExportIndex(pinHash chainhash.Hash) (*outputindex.Exporter, error) {
	pin, err := o.getPinHeader(pinHash)
	if err != nil {
		return nil, err
	}
	exporter, err := o.index.NewExporter(pin)
	if err != nil {
		return nil, err
	}
	o.exportedPins.Store(exporter, pin)
	exporter.OnRelease = func() { o.exportedPins.Delete(exporter) }
	return exporter, nil
}

// ScanOutputs visits the records of ExportIndex whose id starts with firstByte. visit must not retain its argument.
func (o *Observer) ScanOutputs(pinHash chainhash.Hash, firstByte byte, visit func(*recordstore.Record)) error {
	exporter, err := o.ExportIndex(pinHash)
	if err != nil {
		return err
	}
	defer exporter.Release()
	return exporter.ScanRange(recordstore.NewPrefixRange([]byte{firstByte}), func(record *recordstore.Record) error {
		visit(record)
		return nil
	})
}

// SetSuspended stops or resumes the download and indexing of bodies. Headers are followed throughout.
func (o *Observer) SetSuspended(isSuspended bool) {
	o.updateScheduler(func(s *scheduler) { s.isSuspended = isSuspended })
}

// ImportIndex suspends the observer, and calls fill with an importer for the index at pinHash.
// After a Commit, fill must call SetExecutedPin with pinHash.
func (o *Observer) ImportIndex(pinHash chainhash.Hash, fill func(*outputindex.Importer) error) error {
	pin, err := o.getPinHeader(pinHash)
	if err != nil {
		return err
	}
	if err := o.store.Sync(); err != nil {
		return err
	}
	o.SetSuspended(true)
	defer o.SetSuspended(false)
	importer, err := o.index.StartImport(pin)
	if err != nil {
		return err
	}
	defer importer.Release()
	return fill(importer)
}
