package checkpoint

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// SpanBlocks is the length of a span: the heights that end at one of its multiples. A node stores
	// at least one certificate for each span of its retained blocks.
	SpanBlocks = 256

	backfillInterval = time.Second
	// coverSpans ends after maxBackfillFailures, and the next pass follows after backfillRetryInterval.
	maxBackfillFailures   = 4
	backfillRetryInterval = 10 * time.Second
	backfillWarnInterval  = 5 * time.Minute
)

// getSpan returns the span of height, or the first span for 0.
func getSpan(height protocol.Height) gaps.Range { return gaps.AlignRange(height, SpanBlocks) }

// coverage is the immutable result of a search for spans without a certificate.
type coverage struct {
	// scannedHeight is the end of the last span that was searched.
	scannedHeight protocol.Height
	uncovered     gaps.Set
	// tails has the last result of findTail for the block below each gap.
	tails map[protocol.Height]gaps.Range
}

// ListUnprovableBlocks returns the spans and tails for whose proofs this node may depend on its peers. It may
// include pruned ones.
func (t *Tracker) ListUnprovableBlocks() gaps.Set {
	current := t.coverage.Load()
	unscanned := gaps.Range{First: current.scannedHeight + 1, Last: getSpan(t.certified.Load().Height).First - 1}
	unprovable := current.uncovered.AddRange(unscanned)
	for _, stored := range t.listRangesBelowGaps() {
		// The published tail shrinks only once its certificate is durable, but omits the blocks that were backfilled since.
		if published, isKnown := current.tails[stored.Last]; isKnown {
			unprovable = unprovable.AddRange(published)
		}
		tail, err := t.findTail(stored)
		if err != nil {
			tail = stored // coverTails repeats the read, and returns its error.
		}
		unprovable = unprovable.AddRange(tail)
	}
	return unprovable
}

// listRangesBelowGaps returns the stored blocks below the highest gap.
func (t *Tracker) listRangesBelowGaps() gaps.Set {
	missing := t.config.ListGaps()
	return gaps.Set(nil).AddRange(gaps.Range{First: 1, Last: missing.GetHighest().Last}).RemoveSet(missing)
}

// findTail returns the blocks of stored that are above its last certificate. If a gap follows, no header chain leads from them to a later one.
func (t *Tracker) findTail(stored gaps.Range) (gaps.Range, error) {
	certifiedHeight, err := t.store.findLastHeight(stored.Last)
	return gaps.Range{First: max(stored.First, certifiedHeight+1), Last: stored.Last}, err
}

// coverTail obtains the highest certificate for the tail of stored, and returns the remaining tail.
func (t *Tracker) coverTail(ctx context.Context, stored gaps.Range) (gaps.Range, error) {
	tail, err := t.findTail(stored)
	if err != nil || tail.IsEmpty() {
		return tail, err
	}
	certified, err := t.ObtainCertificate(ctx, gaps.Range{First: tail.Last, Last: tail.Last})
	if err != nil {
		certified, err = t.FetchHighestCertificate(ctx, tail)
	}
	if errors.Is(err, errkind.ErrUnavailable) {
		return tail, nil
	}
	return gaps.Range{First: certified.Height + 1, Last: tail.Last}, t.storeOldCertificate(certified)
}

func (t *Tracker) coverTails(ctx context.Context) (failure error) {
	current, tails := t.coverage.Load(), make(map[protocol.Height]gaps.Range)
	for _, stored := range t.listRangesBelowGaps() {
		tail, err := t.coverTail(ctx, stored)
		if err != nil {
			return err
		}
		if tails[stored.Last] = tail; !tail.IsEmpty() {
			failure = errkind.Unavailablef("no peer has a certificate for blocks %d to %d, which precede a gap", tail.First, tail.Last)
		}
	}
	if maps.Equal(tails, current.tails) {
		return failure
	}
	current.tails = tails
	return cmp.Or(t.commitCoverage(current), failure)
}

// coverBlocks counts the failures within gaps separately, because all peers may have lost those certificates and hold lower ones.
func (t *Tracker) coverBlocks(ctx context.Context) (failure error) {
	for _, err := range []error{t.coverSpans(ctx, false), t.coverSpans(ctx, true), t.copyStoredCertificates(ctx), t.coverTails(ctx)} {
		if err != nil && !errors.Is(err, errkind.ErrUnavailable) {
			return err
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

// backfillCertificates gives every retained span a certificate, so that no proof depends on another disk.
// It does not wait for execution, because the peers may prune the certificates before a replay reaches their blocks.
func (t *Tracker) backfillCertificates(ctx context.Context) error {
	var (
		warning    = rate.Sometimes{Interval: backfillWarnInterval}
		retryTime  time.Time
		failedSpan gaps.Range
	)
	for interval := time.Duration(0); concurrency.Sleep(ctx, interval); interval = backfillInterval {
		networkHeight := max(t.certified.Load().Height, t.config.Readiness.GetHeights().Network)
		if err := t.scanSpans(ctx, networkHeight); err != nil {
			return err
		}
		// At height 0 the retained heights are not known yet.
		if networkHeight == 0 || getSpan(networkHeight) == failedSpan && time.Now().Before(retryTime) {
			continue
		}
		if err := t.coverBlocks(ctx); errors.Is(err, errkind.ErrUnavailable) {
			retryTime, failedSpan = time.Now().Add(backfillRetryInterval), getSpan(networkHeight)
			warning.Do(func() { t.config.Logger.Warn("cannot restore the certificates of some old blocks yet", "error", err) })
		} else if err != nil {
			return err
		}
	}
	return nil
}

// syncCertificates makes new certificates durable, without delaying their use. Peers that have pruned a block cannot replace its certificate.
func (t *Tracker) syncCertificates(ctx context.Context) error {
	for syncedHeight := protocol.Height(0); ; {
		certified, err := t.certified.WaitUntil(ctx, func(certified protocol.CertifiedCheckpoint) bool { return certified.Height > syncedHeight })
		if err != nil {
			return nil
		}
		if err := t.store.Sync(); err != nil {
			return err
		}
		syncedHeight = certified.Height
	}
}

// scanSpans searches the retained spans up to that of the last stored certificate, and all below that of networkHeight, each once in a run.
func (t *Tracker) scanSpans(ctx context.Context, networkHeight protocol.Height) error {
	next := t.coverage.Load()
	if limit := t.config.Retention.FindPruneLimit(networkHeight); limit > 0 {
		pruned := gaps.Range{First: 1, Last: getSpan(limit).Last}
		next = coverage{max(next.scannedHeight, pruned.Last), next.uncovered.RemoveRange(pruned), next.tails}
	}
	for ctx.Err() == nil {
		nearest, err := t.store.FindAtOrAbove(next.scannedHeight + 1)
		if errors.Is(err, errkind.ErrUnavailable) {
			empty := gaps.Range{First: next.scannedHeight + 1, Last: getSpan(networkHeight).First - 1}
			next = coverage{max(next.scannedHeight, empty.Last), next.uncovered.AddRange(empty), next.tails}
			break
		}
		if err != nil {
			return err
		}
		covered := getSpan(nearest.Height)
		next = coverage{covered.Last, next.uncovered.AddRange(gaps.Range{First: next.scannedHeight + 1, Last: covered.First - 1}), next.tails}
	}
	if next.scannedHeight == t.coverage.Load().scannedHeight {
		t.coverage.Store(next)
		return nil
	}
	return t.commitCoverage(next)
}

// commitCoverage publishes next once its certificates are durable. No validator signs a block of an
// earlier epoch, so a crash of all nodes would otherwise leave a span without a certificate permanently.
func (t *Tracker) commitCoverage(next coverage) error {
	if err := t.store.Sync(); err != nil {
		return err
	}
	t.coverage.Store(next)
	return nil
}

// coverSpans obtains the missing certificates from the highest span downward, as blocks are backfilled.
// isWithinGap selects the spans that have no stored block, or the others.
func (t *Tracker) coverSpans(ctx context.Context, isWithinGap bool) (failure error) {
	current, missing, failureCount := t.coverage.Load(), t.config.ListGaps(), 0
	for _, uncovered := range slices.Backward(current.uncovered) {
		for last := uncovered.Last; last > uncovered.First && failureCount < maxBackfillFailures; last -= SpanBlocks {
			if stored := (gaps.Set{getSpan(last)}).RemoveSet(missing); (len(stored) == 0) != isWithinGap {
				continue
			}
			certified, err := t.store.FindAtOrAbove(getSpan(last).First) // Execution may have reached one since the scan.
			if isAbsent := err != nil || certified.Height > last; isAbsent && isWithinGap {
				// Validators would sign every span of a history that no node holds.
				certified, err = t.fetchCertificate(ctx, t.certificateFetcher, getSpan(last))
			} else if isAbsent {
				certified, err = t.ObtainCertificate(ctx, getSpan(last))
			}
			if ctx.Err() != nil {
				return nil
			}
			if err != nil {
				failure, failureCount = err, failureCount+1
				continue
			}
			if err := t.storeSpanCertificate(certified); err != nil {
				return err
			}
		}
	}
	return failure
}

// copyStoredCertificates covers the spans that coverSpans did not reach, if a peer stores a certificate for them.
// It requests whole ranges, so consecutive spans without a certificate cost one failed fetch.
func (t *Tracker) copyStoredCertificates(ctx context.Context) error {
	for pending := t.coverage.Load().uncovered; len(pending) > 0 && ctx.Err() == nil; {
		heights := pending.GetHighest()
		if certified, err := t.fetchCertificate(ctx, t.certificateFetcher, heights); err == nil {
			if err := t.storeSpanCertificate(certified); err != nil {
				return err
			}
			heights = getSpan(certified.Height)
		}
		pending = pending.RemoveRange(heights)
	}
	return nil
}

func (t *Tracker) storeSpanCertificate(certified protocol.CertifiedCheckpoint) error {
	if err := t.storeOldCertificate(certified); err != nil {
		return err
	}
	current := t.coverage.Load()
	current.uncovered = current.uncovered.RemoveRange(getSpan(certified.Height))
	return t.commitCoverage(current)
}
