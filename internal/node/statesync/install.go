package statesync

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// downloadWorkerCount chunks in flight fill 1 Gbit/s at a round trip of 160 ms. A worker holds one
// section of the index, about 17 MB at 40 million outputs.
const downloadWorkerCount = 20

// installSnapshot replaces index and state while nothing executes. It returns errkind.ErrUnavailable
// if the validators stop serving the snapshot, and then leaves both unchanged.
func (s *Syncer) installSnapshot(ctx context.Context, selected *selectedSnapshot) (err error) {
	stateImporter, err := s.config.Chain.StartImport(selected.block)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stateImporter.Close()) }()
	pinHash, startTime := selected.payload.Pin.Hash, time.Now()
	replaceData := func(indexImporter *outputindex.Importer) error {
		return s.replaceData(ctx, selected, stateImporter, indexImporter)
	}
	if view, viewErr := s.config.Observer.GetView(pinHash); viewErr == nil {
		view.Release()
		err = replaceData(nil)
	} else {
		err = s.config.Observer.ImportIndex(pinHash, replaceData)
	}
	if err != nil {
		return err
	}
	s.hasInstalledChunks = true
	s.selector.recordInstallation()
	s.config.Logger.Info("installed a snapshot", "height", selected.Height, "duration", time.Since(startTime).Round(time.Millisecond))
	return nil
}

// replaceData keeps the index if indexImporter is nil.
func (s *Syncer) replaceData(ctx context.Context, selected *selectedSnapshot, stateImporter *execution.Importer, indexImporter *outputindex.Importer) error {
	sections := selected.Sections[:]
	if indexImporter == nil {
		sections = sections[stateSection:]
	}
	chunks, err := s.openDownload(selected.id, countBytes(sections))
	if err != nil {
		return err
	}
	// From here on consensus fetches only the payloads that follow the snapshot.
	if err := s.config.Payloads.SkipTo(selected.payload); err != nil {
		return err
	}
	if err := chunks.importState(ctx, selected.Sections[stateSection], stateImporter); err != nil {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(stateImporter.VerifyState)
	group.Go(func() error { return s.importIndex(groupCtx, chunks, sections[:len(sections)-1], indexImporter) })
	if err := group.Wait(); err != nil {
		return err
	}
	if indexImporter != nil {
		if err := indexImporter.Commit(); err != nil {
			return err
		}
	}
	if err := stateImporter.InstallBlock(); err != nil {
		return err
	}
	s.installedHeight.Store(uint64(selected.Height))
	s.config.Observer.SetExecutedPin(s.config.Chain.DurablePin())
	return nil
}

func (d *download) importState(ctx context.Context, chunks []chunkRef, importer *execution.Importer) error {
	return concurrency.RunParallel(ctx, len(chunks), downloadWorkerCount, func(ctx context.Context, index int) error {
		chunk, err := d.getChunk(ctx, chunks[index])
		if err != nil {
			return err
		}
		records, err := decodeMessage[[]state.Record](chunk)
		if err != nil {
			return err
		}
		return importer.AddRecords(ctx, records)
	})
}

func (s *Syncer) importIndex(ctx context.Context, chunks *download, sections [][]chunkRef, importer *outputindex.Importer) error {
	return concurrency.RunParallel(ctx, len(sections), downloadWorkerCount, func(ctx context.Context, section int) error {
		records := make([]recordstore.Record, 0, countBytes(sections[section:section+1])/outputRecordBytes)
		for _, ref := range sections[section] {
			chunk, err := chunks.getChunk(ctx, ref)
			if err != nil {
				return err
			}
			if records, err = decodeOutputRecords(records, chunk); err != nil {
				return err
			}
		}
		s.config.ObserveOutputs(records)
		return importer.WriteRange(byte(section), records)
	})
}
