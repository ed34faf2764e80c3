package statesync

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol"
)

// downloadWorkerCount chunks in flight fill 1 Gbit/s at a round trip of 160 ms. A worker holds one
// section of the index, about 17 MB at 40 million outputs.
const downloadWorkerCount = 20

// installSnapshot replaces the state, and the index if selected belongs to it, while nothing executes. It returns
// errkind.ErrUnavailable if the validators stop serving a snapshot, and then leaves both unchanged.
func (s *Syncer) installSnapshot(ctx context.Context, selected *selectedSnapshot) (err error) {
	i, startTime := &installation{download: &download{Syncer: s}}, time.Now()
	err = i.replaceData(ctx, selected)
	if i.state != nil {
		err = errors.Join(err, i.state.Close())
	}
	if err != nil {
		return err
	}
	s.hasInstalledChunks = true
	s.needsAllBuilders.Store(false)
	s.snapshotRetry.resetInterval()
	s.historyRetry.resetInterval()
	s.selector.recordInstallation()
	s.config.Logger.Info("installed a snapshot", "height", s.installedHeight.Load(), "duration", time.Since(startTime).Round(time.Millisecond))
	return nil
}

// installation is one call of installSnapshot.
type installation struct {
	*download
	// state is nil until importState.
	state *execution.Importer
}

func (i *installation) replaceData(ctx context.Context, selected *selectedSnapshot) (err error) {
	if selected.Part != statePart {
		view, viewErr := i.config.Observer.GetView(selected.payload.Pin.Hash)
		if viewErr != nil {
			return i.config.Observer.ImportIndex(selected.payload.Pin.Hash, func(index *outputindex.Importer) error {
				if err := i.importIndexAndState(ctx, selected, index); err != nil {
					return err
				}
				return i.commitImports(index)
			})
		}
		view.Release()
		if selected, err = i.completeSearch(ctx, i.newSearch(statePart, selected.Height)); err != nil {
			return err
		}
	}
	if err := i.importState(ctx, selected); err != nil {
		return err
	}
	return i.commitImports(nil)
}

// commitImports keeps the node's index if index is nil.
func (i *installation) commitImports(index *outputindex.Importer) error {
	i.reporter.reportStatus(progress{total: 1}.buildStatus(pinapi.StageSnapshotInstall), unknownDuration, true)
	if index != nil {
		if err := index.Commit(); err != nil {
			return err
		}
	}
	if err := i.state.InstallBlock(); err != nil {
		return err
	}
	i.installedHeight.Store(uint64(i.getExecutedHeight()))
	i.config.Observer.SetExecutedPin(i.config.Chain.DurablePin())
	return nil
}

func (i *installation) importState(ctx context.Context, selected *selectedSnapshot) (err error) {
	if i.state, err = i.config.Chain.StartImport(selected.block); err != nil {
		return err
	}
	chunks, err := i.openSnapshot(selected)
	if err != nil {
		return err
	}
	refs := selected.Sections[0]
	if err := concurrency.RunParallel(ctx, len(refs), downloadWorkerCount, func(ctx context.Context, index int) error {
		chunk, err := chunks.getChunk(ctx, refs[index])
		if err != nil {
			return err
		}
		records, err := decodeMessage[[]state.Record](chunk)
		if err != nil {
			return err
		}
		return i.state.AddRecords(ctx, records)
	}); err != nil {
		return err
	}
	return i.state.VerifyState()
}

// importIndexAndState selects the state once half of the index has arrived, so that both end at about the same time.
// Every block after that state remains to be executed.
func (i *installation) importIndexAndState(ctx context.Context, first *selectedSnapshot, index *outputindex.Importer) error {
	chunks, err := i.openSnapshot(first)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	var parts [indexPartCount]func() (*selectedSnapshot, error)
	parts[0] = func() (*selectedSnapshot, error) { return first, nil }
	for next := part(1); next < indexPartCount; next++ {
		parts[next] = sync.OnceValues(func() (*selectedSnapshot, error) {
			if _, err := parts[next-1](); err != nil {
				return nil, err
			}
			heights := gaps.Range{First: first.Height, Last: first.Height}
			return i.completeSearch(ctx, search{part: next, startTime: time.Now(), heights: heights, buildHeight: first.Height})
		})
	}
	group.Go(func() error {
		_, err := parts[indexPartCount-1]() // It obtains each manifest before a worker needs it.
		return err
	})
	group.Go(func() error {
		return concurrency.RunParallel(ctx, stateSection, downloadWorkerCount, func(workerCtx context.Context, section int) error {
			if section == stateSection/2 {
				group.Go(func() error { return i.importRecentState(ctx, first.Height) })
			}
			selected, err := parts[section/sectionsPerPart]()
			if err != nil {
				return err
			}
			if err = chunks.importSection(workerCtx, byte(section), selected.Sections[section%sectionsPerPart], index); err != nil {
				group.Go(func() error { return err }) // It cancels the search for which other workers wait.
			}
			return err
		})
	})
	return group.Wait()
}

func (i *installation) importRecentState(ctx context.Context, minHeight protocol.Height) error {
	selected, err := i.completeSearch(ctx, i.newSearch(statePart, minHeight))
	if err != nil {
		return err
	}
	return i.importState(ctx, selected)
}

func (d *chunkReader) importSection(ctx context.Context, section byte, refs []chunkRef, index *outputindex.Importer) error {
	records := make([]recordstore.Record, 0, countBytes([][]chunkRef{refs})/outputRecordBytes)
	for _, ref := range refs {
		chunk, err := d.getChunk(ctx, ref)
		if err != nil {
			return err
		}
		if records, err = decodeOutputRecords(records, chunk); err != nil {
			return err
		}
	}
	d.config.ObserveOutputs(records)
	return index.WriteRange(section, records)
}
