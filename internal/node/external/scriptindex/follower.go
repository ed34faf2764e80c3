package scriptindex

import (
	"cmp"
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
	merge    *fileMerge
	deferral deferral
	// lagStart is nil while the head is at the target, and during a deferral.
	lagStart *targetSample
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
			// The layers that arrived during the merge keep their bodies from being pruned.
			if err = f.compactHead(ctx); f.recordDamage(f.head.Load(), err) {
				err = nil
			}
		case <-f.deferral.expiry:
			f.renewDeferral()
			err = f.moveToTarget(ctx, pin)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// moveToTarget ignores nil, an earlier pin that has a version, one that has left the output index, and every pin during a deferral.
func (f *follower) moveToTarget(ctx context.Context, pin *headertree.Node) error {
	if head := f.head.Load(); pin == nil || f.deferral.expiry != nil || !f.config.Outputs.HasBlock(pin) ||
		head.isUsable() && pin.Height() <= head.getBlock().Height() && f.findVersion(pin) != nil {
		f.lagStart = nil
		return nil
	}
	if f.lagStart == nil {
		f.lagStart = &targetSample{time.Now(), f.target.Load()}
	}
	err := f.moveHead(ctx, pin)
	if f.needsBuild(err) {
		err = f.buildAtTarget(ctx, err)
	}
	if errors.Is(err, errTargetTooFast) || errors.Is(err, errDiskFull) {
		return f.deferBuild(err)
	}
	if head := f.head.Load(); !head.isUsable() || head.getBlock() == f.target.Load() {
		f.lagStart = nil
	}
	return err
}

// needsBuild takes the result of moveHead.
func (f *follower) needsBuild(err error) bool {
	return f.recordDamage(f.head.Load(), err) || errors.Is(err, errkind.ErrUnavailable)
}

// buildAtTarget builds at the latest target, which may be far above the pin that the head failed to reach.
func (f *follower) buildAtTarget(ctx context.Context, reason error) error {
	if f.countTargetSteps() > f.limits.maxFollowedBlocks {
		return errTargetTooFast
	}
	pin := f.target.Load()
	exporter, err := f.config.Outputs.NewExporter(pin)
	if errors.Is(err, errkind.ErrUnavailable) {
		return nil
	} else if err != nil {
		return err
	}
	f.lagStart = &targetSample{time.Now(), pin}
	return f.buildHead(ctx, versionRequest{pin: pin, exporter: exporter}, reason)
}

func (f *follower) serveRequest(ctx context.Context, request versionRequest) error {
	err := f.moveHead(ctx, request.pin)
	if f.needsBuild(err) {
		err = f.buildHead(ctx, request, err)
	} else {
		request.exporter.Release()
	}
	if err == nil {
		f.lagStart = nil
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

// discardHead deletes all layers. savedBlock is the pin of the build that follows, or nil.
func (f *follower) discardHead(savedBlock *headertree.Node) error {
	f.cancelMerge()
	f.setSavedBlock(savedBlock)
	f.head.Store(nil)
	f.versions.Purge()
	f.derivedVersions.Purge()
	return f.directory.saveLayers(nil)
}

// buildHead replaces the head by one layer with the unspent outputs at request.pin, and releases request.exporter. Unless a query
// waits for that very pin, it returns errTargetTooFast as soon as the result could not follow the target, and errDiskFull before a write fails.
func (f *follower) buildHead(ctx context.Context, request versionRequest, reason error) error {
	startTime, pin := time.Now(), request.pin
	f.config.Logger.Info("building the script index", "pin", pin.Ref(), "reason", reason)
	f.deferral = deferral{}
	countLag := func() int { return countSteps(pin, cmp.Or(f.target.Load(), pin)) }
	pause := newPacer(ctx, func() bool { return f.hasWaiter() || countLag() > f.limits.maxFollowedBlocks/deferralDivisor })
	var runs []layer
	pace := func() error {
		switch {
		case request.result != nil:
		case countLag() > f.limits.maxFollowedBlocks:
			return errTargetTooFast
		case len(runs) > 0 && f.config.IsDiskFull(): // Abandoning a build of one run would free nothing of note.
			return errDiskFull
		}
		return pause()
	}
	err := f.discardHead(pin)
	if err == nil {
		err = f.writeSortedRuns(request.exporter, pace, &runs)
	}
	if request.exporter.Release(); err != nil {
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

// writeSortedRuns appends at least one layer to runs.
func (f *follower) writeSortedRuns(exporter *outputindex.Exporter, pace func() error, runs *[]layer) error {
	var entries []entry
	writeRun := func() error {
		run, err := f.directory.createLayer(pace, func(writer *tableWriter) error { return writeSorted(writer, entries) })
		*runs, entries = append(*runs, run), entries[:0]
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
	return err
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
