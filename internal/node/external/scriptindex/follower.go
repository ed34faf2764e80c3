package scriptindex

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// maxPacingPause keeps a stalled write from causing an equally long pause.
const maxPacingPause = 100 * time.Millisecond

// follower is the one goroutine that moves the head.
type follower struct {
	*Index
	// merge is the running merge into a file, or nil.
	merge *fileMerge
}

func (f *follower) followPins(ctx context.Context) (err error) {
	defer f.cancelMerge()
	pin, changed := f.target.Watch()
	for err = f.moveToTarget(ctx, pin); err == nil; {
		select {
		case <-changed:
			pin, changed = f.target.Watch()
			err = f.moveToTarget(ctx, pin)
		case request := <-f.requests:
			err = f.serveRequest(ctx, request)
		case <-f.getMergeDone():
			if err = f.installMerge(); f.recordDamage(f.head.Load(), err) {
				err = nil
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// moveToTarget ignores nil, an earlier pin that has a version, and one that has left the output index.
func (f *follower) moveToTarget(ctx context.Context, pin *headertree.Node) error {
	if head := f.head.Load(); pin == nil || head.isUsable() && pin.Height() <= head.getBlock().Height() && f.findVersion(pin) != nil {
		return nil
	}
	exporter, err := f.config.Outputs.NewExporter(pin)
	if errors.Is(err, errkind.ErrUnavailable) {
		return nil
	} else if err != nil {
		return err
	}
	return f.serveRequest(ctx, versionRequest{pin, exporter, make(chan *version, 1)})
}

func (f *follower) serveRequest(ctx context.Context, request versionRequest) error {
	defer request.exporter.Release()
	err := f.moveHead(ctx, request.pin)
	if f.recordDamage(f.head.Load(), err) || errors.Is(err, errkind.ErrUnavailable) {
		err = f.buildHead(ctx, request.pin, request.exporter, err)
	}
	if err == nil {
		request.result <- f.head.Load()
	}
	return err
}

// moveHead returns errkind.ErrUnavailable if only a build reaches pin.
func (f *follower) moveHead(ctx context.Context, pin *headertree.Node) error {
	head := f.head.Load()
	if !head.isUsable() {
		return errkind.Unavailablef("there is no index")
	}
	steps, isNear := listSteps(head.getBlock(), pin, f.limits.maxFollowedBlocks)
	if !isNear {
		return errkind.Unavailablef("the index is at external height %d", head.getBlock().Height())
	}
	for _, next := range steps {
		if err := f.compactHead(ctx); err != nil {
			return err
		}
		entries, err := f.listChanges(ctx, next)
		if err != nil {
			return err
		}
		added, err := f.buildMemoryLayer(next.destination, entries)
		if err != nil {
			return err
		}
		f.publishHead(f.head.Load().addLayer(added))
	}
	f.publishHead(f.head.Load())
	return nil
}

// buildHead replaces the head by one layer with the unspent outputs at pin, which is that of exporter.
func (f *follower) buildHead(ctx context.Context, pin *headertree.Node, exporter *outputindex.Exporter, reason error) error {
	startTime := time.Now()
	f.config.Logger.Info("building the script index", "pin", pin.Ref(), "reason", reason)
	f.cancelMerge()
	f.head.Store(nil)
	f.versions.Purge()
	f.derivedVersions.Purge()
	if err := f.directory.saveLayers(nil); err != nil {
		return err
	}
	pace := newPacer(ctx, f.hasWaiter)
	runs, err := f.writeSortedRuns(exporter, pace)
	if err != nil {
		return err
	}
	base := runs[0]
	if len(runs) > 1 {
		if base, err = f.directory.createLayer(pace, func(writer *tableWriter) error { return writeMerged(writer, listTables(runs)) }); err != nil {
			return err
		}
	}
	base.block, base.weight = pin, f.getBaseWeight(base.table)
	if err := f.directory.saveLayers([]layer{base}); err != nil {
		return err
	}
	f.publishHead(&version{layers: []layer{base}, isDamaged: new(atomic.Bool)})
	f.config.Logger.Info("built the script index", "bytes", len(base.data), "duration", time.Since(startTime).Round(time.Millisecond))
	return nil
}

// writeSortedRuns returns at least one layer.
func (f *follower) writeSortedRuns(exporter *outputindex.Exporter, pace func() error) (runs []layer, _ error) {
	var entries []entry
	writeRun := func() error {
		run, err := f.directory.createLayer(pace, func(writer *tableWriter) error { return writeSorted(writer, entries) })
		runs, entries = append(runs, run), entries[:0]
		return err
	}
	hasher := f.directory.newHasher()
	err := exporter.ScanUnspent(func(record *recordstore.Record) error {
		if entries = append(entries, hasher.newOutputEntry(record, 1)); len(entries) == f.limits.sortedRunLength {
			return writeRun()
		}
		return nil
	})
	if err == nil {
		err = writeRun()
	}
	return runs, err
}

func (x *Index) hasWaiter() bool { return x.waiterCount.Load() > 0 }

// newPacer returns a function that sleeps about as long as its caller has worked, unless isUrgent. It fails when ctx ends.
func newPacer(ctx context.Context, isUrgent func() bool) func() error {
	resumeTime := time.Now()
	return func() error {
		if !isUrgent() {
			concurrency.Sleep(ctx, min(time.Since(resumeTime), maxPacingPause))
		}
		resumeTime = time.Now()
		return ctx.Err()
	}
}
