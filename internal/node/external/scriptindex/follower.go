package scriptindex

import (
	"cmp"
	"context"
	"errors"
	"sync"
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

// deferralDivisor gives the part of limits.maxFollowedBlocks by which the target may move in one period of a deferral that ends.
const deferralDivisor = 8

var errBuildObsolete = errors.New("the pin has moved too far during the build")

// deferral delays the next build while the target moves as fast as it did during a build that became obsolete.
// Such a build would only be followed by another, and keeps replaced tables of the output index on disk.
type deferral struct {
	// period is the duration of the obsolete build. target is that at the start of the current period.
	period time.Duration
	target *headertree.Node
	// expiry is nil without a deferral.
	expiry <-chan time.Time
}

// follower is the one goroutine that moves the head.
type follower struct {
	*Index
	// merge is the running merge into a file, or nil.
	merge    *fileMerge
	deferral deferral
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
			if countSteps(f.deferral.target, pin) > f.limits.maxFollowedBlocks/deferralDivisor {
				f.deferBuild(f.deferral.period)
			} else {
				f.deferral = deferral{}
				err = f.moveToTarget(ctx, pin)
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (f *follower) deferBuild(period time.Duration) {
	f.deferral = deferral{period, f.target.Load(), time.After(period)}
}

// moveToTarget ignores nil, an earlier pin that has a version, one that has left the output index, and every pin during a deferral.
func (f *follower) moveToTarget(ctx context.Context, pin *headertree.Node) error {
	if head := f.head.Load(); pin == nil || f.deferral.expiry != nil || head.isUsable() && pin.Height() <= head.getBlock().Height() && f.findVersion(pin) != nil {
		return nil
	}
	exporter, err := f.config.Outputs.NewExporter(pin)
	if errors.Is(err, errkind.ErrUnavailable) {
		return nil
	} else if err != nil {
		return err
	}
	return f.serveRequest(ctx, versionRequest{pin: pin, exporter: exporter})
}

func (f *follower) serveRequest(ctx context.Context, request versionRequest) error {
	releaseExporter := sync.OnceFunc(request.exporter.Release)
	defer releaseExporter()
	err := f.moveHead(ctx, request.pin)
	if f.recordDamage(f.head.Load(), err) || errors.Is(err, errkind.ErrUnavailable) {
		startTime := time.Now()
		if err = f.buildHead(ctx, request, releaseExporter, err); errors.Is(err, errBuildObsolete) {
			f.config.Logger.Info("deferring the script index until the pin slows down, or a block needs it", "reason", err)
			f.deferBuild(time.Since(startTime))
			f.setSavedBlock(nil)
			return f.directory.saveLayers(nil)
		}
	}
	if err == nil && request.result != nil {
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

// buildHead replaces the head by one layer with the unspent outputs at request.pin. Unless a query waits for that
// very pin, it returns errBuildObsolete as soon as the result could not follow the target.
func (f *follower) buildHead(ctx context.Context, request versionRequest, releaseExporter func(), reason error) error {
	startTime, pin := time.Now(), request.pin
	f.config.Logger.Info("building the script index", "pin", pin.Ref(), "reason", reason)
	f.cancelMerge()
	f.deferral = deferral{}
	f.setSavedBlock(pin)
	f.head.Store(nil)
	f.versions.Purge()
	f.derivedVersions.Purge()
	if err := f.directory.saveLayers(nil); err != nil {
		return err
	}
	countLag := func() int { return countSteps(pin, cmp.Or(f.target.Load(), pin)) }
	pause := newPacer(ctx, func() bool { return f.hasWaiter() || countLag() > f.limits.maxFollowedBlocks/deferralDivisor })
	pace := func() error {
		if request.result == nil && countLag() > f.limits.maxFollowedBlocks {
			return errBuildObsolete
		}
		return pause()
	}
	runs, err := f.writeSortedRuns(request.exporter, pace)
	if releaseExporter(); err != nil {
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
