package endscan

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
)

const (
	recordFileName = "end-scan-recent"
	// pollInterval separates two steps of each goroutine of a Gate.
	pollInterval = 200 * time.Millisecond
	// logInterval exceeds the time in which a returning node normally scans the blocks and learns the changes that it missed.
	logInterval = 30 * time.Second
)

// GateConfig holds the dependencies of a Gate.
type GateConfig struct {
	Config
	// IsDiskContinuous means that Directory is the one that the node last wrote, and not a copy of it.
	IsDiskContinuous bool
	// IsAnswering reports whether the node has a lease from its validators and passes CheckEpochs.
	IsAnswering func() bool
}

// record is what a Gate passes to the next start on the same disk.
type record struct {
	// TipUnixMilliseconds is the last time at which the scan is known to have been near the external tip. Answering does not renew it.
	TipUnixMilliseconds uint64
	// Answered is the highest block that was deep while the node answered, with the node's epoch at that time.
	Answered position
}

// Gate decides whether a node's validators are known to be the current ones. No timeout permits an answer.
//
// Retired keys are honest for the protected period after the end of their epoch, and stop granting leases at that end.
// So evidence that the epoch had not ended at some time permits answers for that period, and so does each lease obtained
// within it. The evidence is a scan to a recent tip, by this process or recorded on a continuous disk, or the operator's word.
// A node that starts without it, or has neither a lease nor a recent scan for the whole period, waits for it.
//
// The external peers' clocks correct the local one for the age of a block. The validators' clocks must not, because they may be those of retired keys.
type Gate struct {
	config  GateConfig
	period  time.Duration
	scanner *Scanner
	// missedScanner is set while the gate is closed and scanner is below answered. Anyone can delay scanner with
	// uncertified anchors, so this one searches only the blocks that the node has not answered beside.
	missedScanner atomic.Pointer[Scanner]
	omitted       *omittedScan
	answered      watch.Value[position]
	// Only advanceState changes saved and growth.
	saved  record
	growth growthDetector

	// isSkipping lasts from an operator's request until the first answer.
	isSkipping atomic.Bool
	// evidenceTime is the latest local time at which the node's epoch is known not to have ended. It changes under mutex.
	evidenceTime watch.Value[time.Time]
	mutex        sync.Mutex
}

// OpenGate loads the progress of the scan, and the record of the previous run.
func OpenGate(config GateConfig) (*Gate, error) {
	scanner, err := Open(config.Config)
	if err != nil {
		return nil, err
	}
	g := &Gate{config: config, period: getProtectedPeriod(config.Network), scanner: scanner}
	if g.omitted, err = openOmittedScan(scanner); err != nil {
		return nil, err
	}
	if !config.IsDiskContinuous {
		// The disk counts as continuous at the next start, which must not find the record of the copy.
		return g, g.saveRecord(record{})
	}
	if g.saved, err = loadRecord[record](config.Config, recordFileName); err != nil {
		return nil, err
	}
	g.answered.Store(g.saved.Answered)
	if tipTime := time.UnixMilli(int64(g.saved.TipUnixMilliseconds)); !tipTime.After(time.Now()) {
		g.addEvidence(tipTime)
	}
	return g, nil
}

// GetScannedHeight returns the height above which the scan has yet to read the external blocks.
func (g *Gate) GetScannedHeight() bitcoin.Height { return g.scanner.published.Load().Scanned.Height }

// CheckEnd returns an error that wraps ErrEpochEnded from the first confirmation of an end anchor that the node's epochs lack.
func (g *Gate) CheckEnd() error {
	for _, scanner := range []*Scanner{g.scanner, g.missedScanner.Load(), g.omitted.scanner.Load(), g.omitted.held} {
		if scanner == nil {
			continue
		}
		if err := scanner.checkEnd(scanner.published.Load()); err != nil {
			return err
		}
	}
	return nil
}

// CheckEpochs returns an error that wraps errkind.ErrUnavailable while a node that is otherwise current must not answer.
func (g *Gate) CheckEpochs() error {
	if err := g.CheckEnd(); err != nil || g.isOpen() {
		return err
	}
	scanned := g.scanner.published.Load()
	if missed := g.missedScanner.Load(); missed != nil {
		scanned = missed.published.Load()
	}
	if g.addScanEvidence(scanned); g.isOpen() {
		return nil
	}
	status := g.config.Observer.GetStatus()
	return errkind.Unavailablef("this node waits until it has searched the external chain for changes of validators up to a tip of the last %s: "+
		"it is at external block %d of %d, %d of %d external peers are connected, and by their clocks and its own the time is %s; if that time is wrong, correct those clocks; if it is right, that chain has stopped or cannot be reached, "+
		"and you know that epoch %d is the current one, run `%s`",
		g.period, scanned.Scanned.Height, status.HeaderHeight, status.PeerCount, len(status.PeerChains), time.Now().Add(status.ClockCorrection).UTC().Format(time.RFC3339),
		g.config.Network.Epochs.Latest().Load().Epoch(), SkipCommand)
}

// measureAge also checks the wall clock, because the monotonic one stops while a machine is suspended.
func measureAge(localTime, now time.Time) time.Duration {
	return max(now.Sub(localTime), now.Round(0).Sub(localTime))
}

func (g *Gate) isOpen() bool {
	return measureAge(g.evidenceTime.Load(), time.Now()) < g.period || g.isSkipping.Load()
}

func (g *Gate) addEvidence(localTime time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if now := time.Now(); measureAge(localTime, now) < measureAge(g.evidenceTime.Load(), now) {
		g.evidenceTime.Store(localTime)
	}
}

// addScanEvidence adds and returns the latest time at which p is known to have covered the external chain. That is a time of
// the external peers' clocks, or the zero time.
func (g *Gate) addScanEvidence(p progress) time.Time {
	block := g.config.Observer.Headers().Get(p.Scanned.Hash)
	if block == nil || p.hasEndAnchor() {
		return time.Time{}
	}
	localNow, status := time.Now(), g.config.Observer.GetStatus()
	now := localNow.Round(0).Add(status.ClockCorrection)
	growthTime := now.Add(-measureAge(g.growth.growthTime.Load(), localNow))
	scanTime := findTipTime(g.config.Network, block, g.config.Observer.Tip().Load(), status.PeerChains, growthTime, now)
	if age := now.Sub(scanTime); age < g.period {
		g.addEvidence(localNow.Add(-age))
	}
	return scanTime
}

// Run scans until ctx ends or a local failure occurs.
func (g *Gate) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer g.scanner.stopDownloader()
		return g.followTip(ctx, g.scanner.ScanChain)
	})
	group.Go(func() error {
		defer g.stopMissedScanner()
		return g.followTip(ctx, g.scanMissedBlocks)
	})
	group.Go(func() error {
		return g.followTip(ctx, func(_ context.Context, tip *headertree.Node) error { return g.advanceState(tip) })
	})
	group.Go(func() error { return g.followTip(ctx, g.omitted.scanChain) })
	group.Go(func() error { return g.logRefusals(ctx) })
	return group.Wait()
}

// followTip calls step after each change of the observer's tip, and at least every pollInterval.
func (g *Gate) followTip(ctx context.Context, step func(context.Context, *headertree.Node) error) error {
	for {
		tip, changed := g.config.Observer.Tip().Watch()
		if err := step(ctx, tip); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (g *Gate) scanMissedBlocks(ctx context.Context, tip *headertree.Node) error {
	answered, missed := g.answered.Load(), g.missedScanner.Load()
	if missed == nil && !g.isOpen() && answered.Height > g.scanner.published.Load().Scanned.Height {
		config := g.config.Config
		config.FS, config.Directory = vfs.NewMem(), ""
		missed = newScanner(config, progressFileName, progress{Scanned: answered})
		g.missedScanner.Store(missed)
	}
	if missed == nil {
		return nil
	}
	// The scanner stays while it is at an end anchor, until the main one has reached that too.
	if g.scanner.published.Load().Scanned.Height >= missed.Scanned.Height || g.isOpen() && !missed.hasEndAnchor() {
		g.stopMissedScanner()
		return nil
	}
	return missed.ScanChain(ctx, tip)
}

func (g *Gate) stopMissedScanner() {
	if missed := g.missedScanner.Swap(nil); missed != nil {
		missed.stopDownloader()
	}
}

// advanceState applies an operator's request, the scan and the lease to the gate and to its record.
func (g *Gate) advanceState(tip *headertree.Node) error {
	if err := g.applySkipRequest(); err != nil {
		return err
	}
	next, now := g.saved, time.Now()
	g.growth.recordPeers(g.config.Observer.GetStatus().PeerChains, tip, now)
	scanTime := g.addScanEvidence(g.scanner.published.Load())
	if scanTime.Sub(time.UnixMilli(int64(next.TipUnixMilliseconds))) >= g.config.Network.External.Network.BlockInterval()/2 {
		next.TipUnixMilliseconds = uint64(scanTime.UnixMilli())
	}
	epoch := g.config.Network.Epochs.Latest().Load().Epoch()
	if g.config.IsAnswering() {
		g.addEvidence(now)
		g.isSkipping.Store(false)
		if deep := findDeepBlock(g.config.Network, tip); deep.Height() > next.Answered.Height {
			next.Answered = position{deep.Hash(), deep.Height(), epoch}
			g.answered.Store(next.Answered)
		}
	}
	g.scanner.isAwaited.Store(!g.isOpen() && g.missedScanner.Load() == nil)
	if next == g.saved {
		return nil
	}
	return g.saveRecord(next)
}

func (g *Gate) applySkipRequest() error {
	isRequested, err := consumeSkipRequest(g.config.Config)
	if isRequested {
		g.isSkipping.Store(true)
	}
	if g.isSkipping.Load() {
		g.scanner.waivedHeight.Store(g.config.Observer.GetStatus().HeaderHeight)
	}
	return err
}

func (g *Gate) saveRecord(next record) error {
	g.saved = next
	return locateFile[record](g.config.Config, recordFileName).Write(next)
}

// logRefusals logs a refusal that two successive checks have found.
func (g *Gate) logRefusals(ctx context.Context) error {
	for previousErr := g.CheckEpochs(); concurrency.Sleep(ctx, logInterval); {
		err := g.CheckEpochs()
		if errors.Is(err, ErrEpochEnded) && errors.Is(previousErr, ErrEpochEnded) {
			g.config.Logger.Error("not answering clients, because no peer supplies an anchored change: name a current validator in validators.seed_addresses", "error", err)
		} else if err != nil && previousErr != nil {
			g.config.Logger.Warn("not answering clients", "error", err)
		}
		previousErr = err
	}
	return ctx.Err()
}
