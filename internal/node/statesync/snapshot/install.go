package snapshot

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
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol"
)

// downloadWorkerCount chunks in flight fill 1 Gbit/s at a round trip of 160 ms. A worker holds one
// section of the index, about 17 MB at 40 million outputs.
const downloadWorkerCount = 20

// ProgressFunc receives the stage of an installation, in calls that are not concurrent.
type ProgressFunc func(stage pinapi.SyncStage, done, total uint64)

// Install replaces the state, and the index if selected belongs to it, while nothing executes. It returns
// errkind.ErrUnavailable if the validators stop serving a snapshot, and then leaves both unchanged.
func (c *Client) Install(ctx context.Context, selected *Selected, reportProgress ProgressFunc) (err error) {
	i, startTime := &installation{download: &download{Client: c, reportProgress: reportProgress}}, time.Now()
	// An interrupted state stays leased while the index is imported again.
	c.leasedHeights[KindIndex].Store(0)
	c.leasedHeights[KindState].Store(uint64(c.findInterruptedHeight(KindState)))
	c.leasedHeights[selected.GetKind()].Store(uint64(selected.Height))
	renewalCtx, stopRenewal := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() { i.renewLeases(renewalCtx) })
	err = i.replaceData(ctx, selected)
	stopRenewal()
	renewal.Wait()
	if i.state != nil {
		err = errors.Join(err, i.state.Close())
	}
	if err != nil {
		return err
	}
	c.failureCount.Store(0)
	c.config.Logger.Info("installed a snapshot", "height", c.GetInstalledHeight(), "duration", time.Since(startTime).Round(time.Millisecond))
	return nil
}

// installation is one call of Install.
type installation struct {
	*download
	// state is nil until importState.
	state *execution.Importer
}

func (i *installation) replaceData(ctx context.Context, selected *Selected) (err error) {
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
		if selected, err = i.NewSearch(KindState, selected.Height).complete(ctx); err != nil {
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
	i.reportProgress(pinapi.StageSnapshotInstall, 0, 1)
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

func (i *installation) importState(ctx context.Context, selected *Selected) (err error) {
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
		records, err := peerpoll.DecodeMessage[[]state.Record](chunk)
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
func (i *installation) importIndexAndState(ctx context.Context, first *Selected, index *outputindex.Importer) error {
	chunks, err := i.openSnapshot(first)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	var parts [indexPartCount]func() (*Selected, error)
	parts[0] = func() (*Selected, error) { return first, nil }
	for next := part(1); next < indexPartCount; next++ {
		parts[next] = sync.OnceValues(func() (*Selected, error) {
			previous, err := parts[next-1]()
			if err != nil {
				return nil, err
			}
			return previous.searchNextPart().complete(ctx)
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
	selected, err := i.NewSearch(KindState, minHeight).complete(ctx)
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
