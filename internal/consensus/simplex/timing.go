package simplex

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

const (
	// initialViewDuration is assumed for a leader that has not been measured.
	initialViewDuration = 200 * time.Millisecond
	// jitterMargin absorbs scheduling and fsync delays, which do not shrink with the view duration.
	jitterMargin = 100 * time.Millisecond
	// payloadByteTime is the time to upload three times a payload's size, twice, at 1 Gbit/s.
	payloadByteTime = 48 * time.Nanosecond
	// The view timeout doubles after backoffPerDoubling timeouts, up to maxDoublings times.
	backoffPerDoubling = 3
	maxDoublings       = 5
	// maxFinalizationLag is how many notarized blocks await finalization in normal operation.
	maxFinalizationLag = 2
	// maxRetryInterval bounds the time between rebroadcasts, and so the recovery after a partition.
	maxRetryInterval = time.Second
	// pacingDepth is how many ancestors determine the time of a proposal.
	pacingDepth = 4
)

type proposalTime struct {
	height protocol.Height
	seenAt time.Duration
}

// timing derives timeouts and proposal times from what this validator observes.
type timing struct {
	blockInterval time.Duration
	// viewDurations holds the duration of each leader's last notarized view. With one sample for
	// each leader, f slow leaders cannot move the median beyond an honest leader's sample.
	viewDurations []time.Duration
	// typicalDuration is the median of viewDurations, and at least blockInterval.
	typicalDuration time.Duration
	backoff         int
	// proposals is indexed by height modulo pacingDepth.
	proposals [pacingDepth]proposalTime
}

func newTiming(validatorCount int, blockInterval time.Duration) *timing {
	return &timing{
		blockInterval:   blockInterval,
		viewDurations:   slices.Repeat([]time.Duration{initialViewDuration}, validatorCount),
		typicalDuration: max(initialViewDuration, blockInterval),
	}
}

// getSlowThreshold returns the view duration above which the leader counts as failed. It is below
// the timeout, so proposing just before the timeout is a failure too.
func (t *timing) getSlowThreshold() time.Duration { return t.typicalDuration*3/2 + jitterMargin }

// getVoteSpread returns how much earlier or later than this validator's a working peer's vote arrives.
func (t *timing) getVoteSpread() time.Duration { return t.getSlowThreshold() / 2 }

func (t *timing) getBaseTimeout() time.Duration { return 2 * (t.typicalDuration + jitterMargin) }

func (t *timing) getViewTimeout() time.Duration {
	return t.getBaseTimeout() << (t.backoff / backoffPerDoubling)
}

// getStageTimeout returns the limit for the header of a proposal, and then for its valid payload.
func (t *timing) getStageTimeout() time.Duration { return t.getViewTimeout() / 2 }

func (t *timing) getRetryInterval() time.Duration { return min(t.getBaseTimeout(), maxRetryInterval) }

// increaseBackoff doubles the timeout more than once only if isStalled: until more than f views
// have failed, faulty leaders alone may be the cause.
func (t *timing) increaseBackoff(isStalled bool) {
	if t.backoff < backoffPerDoubling || (isStalled && t.backoff < maxDoublings*backoffPerDoubling) {
		t.backoff++
	}
}

// reduceBackoff halves the timeout if a view of duration would then have had a fifth to spare.
func (t *timing) reduceBackoff(duration time.Duration) {
	if duration < t.getViewTimeout()*2/5 {
		t.backoff = max(t.backoff-backoffPerDoubling, 0)
	}
}

func (t *timing) recordViewDuration(leader quorum.ValidatorIndex, duration time.Duration) {
	t.viewDurations[leader] = duration
	sorted := slices.Clone(t.viewDurations)
	slices.Sort(sorted)
	t.typicalDuration = max(sorted[(len(sorted)-1)/2], t.blockInterval)
}

func (t *timing) recordProposal(height protocol.Height, seenAt time.Duration) {
	t.proposals[height%pacingDepth] = proposalTime{height, seenAt}
}

// getProposalTime returns when to build the block at height. An ancestor is seen one network delay
// after it was proposed, so the earliest extrapolation is the most accurate.
func (t *timing) getProposalTime(height protocol.Height) time.Duration {
	earliest := noDeadline
	for _, ancestor := range t.proposals {
		if ancestor.height > 0 && ancestor.height < height && height-ancestor.height <= pacingDepth {
			earliest = min(earliest, ancestor.seenAt+time.Duration(height-ancestor.height)*t.blockInterval)
		}
	}
	if parent := t.proposals[(height-1)%pacingDepth]; earliest == noDeadline || parent.height != height-1 {
		return 0 // The parent was fetched, so this proposal is late already.
	}
	return earliest
}
