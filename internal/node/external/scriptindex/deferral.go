package scriptindex

import (
	"errors"
	"time"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
)

const (
	// deferralDivisor gives the part of limits.maxFollowedBlocks by which the target may move in one period of a deferral that ends.
	deferralDivisor = 8
	// diskRetryFactor times the duration of a build that ran out of disk space is the pause before the next one.
	diskRetryFactor = 8
)

var (
	errTargetTooFast = errors.New("the pin moves faster than the index can follow")
	errDiskFull      = errors.New("the disk has no space for the build")
)

// targetSample is the target at a time.
type targetSample struct {
	time   time.Time
	target *headertree.Node
}

// deferral delays the next build while the target moves as fast as it did when the index lost it.
// Such a build would only be followed by another, and keeps replaced tables of the output index on disk.
type deferral struct {
	// period is the time in which the target moved limits.maxFollowedBlocks. target is that at the start of the current period.
	period time.Duration
	target *headertree.Node
	// expiry is nil without a deferral.
	expiry <-chan time.Time
}

// countTargetSteps returns the distance by which the target has moved since lagStart.
func (f *follower) countTargetSteps() int { return countSteps(f.lagStart.target, f.target.Load()) }

// deferBuild discards the index. reason is errTargetTooFast or errDiskFull.
func (f *follower) deferBuild(reason error) error {
	period := time.Since(f.lagStart.time)
	if errors.Is(reason, errDiskFull) {
		period *= diskRetryFactor
		f.config.Logger.Warn("deferring the script index, so queries by address fail: free disk space", "reason", reason, "retry_in", period.Round(time.Second))
	} else {
		period = period * time.Duration(f.limits.maxFollowedBlocks) / time.Duration(max(f.countTargetSteps(), f.limits.maxFollowedBlocks))
		f.config.Logger.Info("deferring the script index until the pin slows down, or a block needs it", "reason", reason)
	}
	f.startDeferralPeriod(period)
	f.lagStart = nil
	return f.discardHead(nil)
}

func (f *follower) startDeferralPeriod(period time.Duration) {
	f.deferral = deferral{period, f.target.Load(), time.After(period)}
}

// renewDeferral follows the end of a period.
func (f *follower) renewDeferral() {
	if countSteps(f.deferral.target, f.target.Load()) > f.limits.maxFollowedBlocks/deferralDivisor {
		f.startDeferralPeriod(f.deferral.period)
	} else {
		f.deferral = deferral{}
	}
}
