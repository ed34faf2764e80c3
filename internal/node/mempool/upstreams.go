package mempool

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// upstreamTimeout is the time in which a follower's recipients must get a submission ordered. It allows for one retry.
	upstreamTimeout = 2 * retryInterval
	// upstreamBytesPerSecond is what a follower sends to each recipient. A validator reads 2 MiB/s, including requests.
	upstreamBytesPerSecond = 15 << 17
	// maxUpstreamRetryBytes leaves half of that rate to new submissions.
	maxUpstreamRetryBytes = upstreamBytesPerSecond / 2
)

// upstreamRotation selects a follower's recipients among its validators. Only Tick uses it.
type upstreamRotation struct {
	// offset is the number of validators that precede the recipients.
	offset    int
	checkedAt time.Time
}

// selectUpstreams returns a follower's recipients, given its first offset+followerFanout validators. While a submission
// is overdue it moves through all of them, because any may be cut off from the leader or drop transactions.
func (m *Machine) selectUpstreams(now time.Time, validators []quorum.ValidatorIndex) []quorum.ValidatorIndex {
	r := &m.upstreams
	if r.offset >= len(validators) {
		r.offset = 0
	}
	end := min(r.offset+followerFanout, len(validators))
	if now.Sub(r.checkedAt) >= upstreamTimeout {
		if r.checkedAt = now; slices.ContainsFunc(m.listUnordered(now, upstreamTimeout), func(e *entry) bool { return e.rank.tip != blockedTip }) {
			r.offset += followerFanout
		}
	}
	return validators[max(0, end-followerFanout):end]
}

// retryAtUpstreams queues unordered for each recipient that has been sent all earlier submissions.
func (m *Machine) retryAtUpstreams(unordered []*entry) {
	for _, r := range m.forwarder.recipients {
		if !slices.ContainsFunc(r.queue, func(e *entry) bool { return e.account != nil && !e.submission.isHeldBack }) {
			r.queue = append(r.queue, unordered...)
		}
	}
}

// reserveUpstreamBytes reports whether a follower may send byteCount to r now. It allows a burst of one maxWaitStep,
// which is the longest time between two ticks.
func (r *recipient) reserveUpstreamBytes(now time.Time, byteCount int) bool {
	if r.busyUntil.After(now.Add(maxWaitStep)) {
		return false
	}
	r.busyUntil = selectLater(r.busyUntil, now).Add(time.Duration(byteCount) * time.Second / upstreamBytesPerSecond)
	return true
}
