package simplex

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

const (
	// skipLeadCount is how many working leaders ahead an excluded leader's view is nullified, so
	// that the nullification exists before it is needed.
	skipLeadCount = 3
	// skipHorizonSlack is what the horizon holds beside f adjacent failed leaders: skipLeadCount,
	// and the views by which finalization trails.
	skipHorizonSlack = 6
	// A leader's k-th failure excludes it for baseExclusionViews * 8^(k-1) views, with k up to maxFailureCount.
	baseExclusionViews = 2048
	maxFailureCount    = 3
	// readmissionInterval is about baseExclusionViews, so a liar that imitates restarts at most
	// doubles the rate of its failures. readmissionBurst covers a few restarts in a row.
	readmissionInterval = 7 * time.Minute
	readmissionBurst    = 3
	// restartTimeoutCount view timeouts cover the views in which a restarted validator may not lead yet.
	restartTimeoutCount = 4
	// A silence shorter than outageTimeoutCount view timeouts is no outage: a failed leader casts no
	// vote in its own view, and none in the next until that ends.
	outageTimeoutCount = 2
	// maxReportedLeaders bounds ReportLeaders.
	maxReportedLeaders = 16
)

// ComputeLeaderOrder returns the validators sorted by SHA-256(genesis hash, index as 2 big-endian
// bytes). The leader of view v is at index v mod n.
func ComputeLeaderOrder(network *protocol.Network) []quorum.ValidatorIndex {
	order := make([]quorum.ValidatorIndex, network.ValidatorSet.Size())
	keys := make([][sha256.Size]byte, len(order))
	for index := range order {
		order[index] = quorum.ValidatorIndex(index)
		keys[index] = sha256.Sum256(binary.BigEndian.AppendUint16(network.GenesisHash.Bytes(), uint16(index)))
	}
	slices.SortFunc(order, func(a, b quorum.ValidatorIndex) int { return bytes.Compare(keys[a][:], keys[b][:]) })
	return order
}

// leaderRecord is this validator's opinion of one leader. It affects only when it votes to nullify,
// which is safe at any time, so validators need not agree on it.
type leaderRecord struct {
	lastVoteAt time.Duration
	// isSilent is set if the validator sent no vote while a quorum did. Its next vote clears it.
	isSilent      bool
	failureCount  int
	excludedUntil View
	// readmissionsPaidAt is when one readmissionInterval will have passed for each readmission.
	readmissionsPaidAt time.Duration
	// Until restartEndsAt, a failure is attributed to the validator's last restart.
	restartEndsAt time.Duration
}

// leaderTracker decides which leaders' views are nullified without waiting for a proposal.
type leaderTracker struct {
	self    quorum.ValidatorIndex
	order   []quorum.ValidatorIndex
	records []leaderRecord
	set     *quorum.Set
	// skipHorizon is how far above the finalized view a view is nullified before its timeout.
	skipHorizon View
	// At silenceCheckAt, a validator with no vote since silenceStart becomes silent.
	silenceStart, silenceCheckAt time.Duration
	reported                     []quorum.ValidatorIndex
}

func newLeaderTracker(network *protocol.Network, self quorum.ValidatorIndex) *leaderTracker {
	set := network.ValidatorSet
	return &leaderTracker{
		self: self, order: ComputeLeaderOrder(network), records: make([]leaderRecord, set.Size()),
		set: set, skipHorizon: View(set.MaxFaulty() + skipHorizonSlack), silenceCheckAt: noDeadline,
	}
}

func (t *leaderTracker) getLeader(view View) quorum.ValidatorIndex {
	return t.order[view%View(len(t.order))]
}

// readmit clears a first failure, within the budget: a validator that stops just before its turn
// fails in that view, and has since restarted.
func (r *leaderRecord) readmit(now time.Duration) {
	if r.failureCount == 1 && r.readmissionsPaidAt <= now+(readmissionBurst-1)*readmissionInterval {
		r.failureCount, r.excludedUntil = 0, 0
		r.readmissionsPaidAt = max(r.readmissionsPaidAt, now) + readmissionInterval
	}
}

func (t *leaderTracker) recordVote(signer quorum.ValidatorIndex, now, timeout time.Duration) {
	record := &t.records[signer]
	if record.isSilent && now-record.lastVoteAt >= outageTimeoutCount*timeout {
		record.readmit(now)
	}
	record.lastVoteAt, record.isSilent = now, false
}

// recordRestart covers a restart that is too quick to be seen as silence, or that ends before the
// failed view does.
func (t *leaderTracker) recordRestart(validator quorum.ValidatorIndex, now, timeout time.Duration) {
	record := &t.records[validator]
	record.readmit(now)
	record.restartEndsAt = now + restartTimeoutCount*timeout
}

// recordFailure counts one failure for each outage, however many of the leader's views it spans.
func (t *leaderTracker) recordFailure(view View, now time.Duration) {
	leader := t.getLeader(view)
	record := &t.records[leader]
	if !record.isSilent || record.excludedUntil <= view {
		t.excludeLeader(leader, view)
	}
	if now < record.restartEndsAt {
		record.readmit(now)
	}
}

func (t *leaderTracker) excludeLeader(leader quorum.ValidatorIndex, view View) {
	record := &t.records[leader]
	record.failureCount = min(record.failureCount+1, maxFailureCount)
	record.excludedUntil = view + baseExclusionViews<<(3*(record.failureCount-1))
}

// recordSuccess also ends an exclusion that too few validators shared to skip the view.
func (t *leaderTracker) recordSuccess(view View) {
	record := &t.records[t.getLeader(view)]
	record.failureCount, record.excludedUntil = max(record.failureCount-1, 0), 0
}

// scheduleSilenceCheck is called at the start and at the timeout of a view. A vote from every
// working validator arrives within margin of either.
func (t *leaderTracker) scheduleSilenceCheck(now, margin time.Duration) {
	if t.silenceCheckAt == noDeadline {
		t.silenceStart, t.silenceCheckAt = now-margin, now+margin
	}
}

// checkSilence concludes nothing unless a quorum has voted: this validator may be the one that is cut off.
func (t *leaderTracker) checkSilence() {
	t.silenceCheckAt = noDeadline
	var silent []*leaderRecord
	for index := range t.records {
		if index != int(t.self) && t.records[index].lastVoteAt < t.silenceStart {
			silent = append(silent, &t.records[index])
		}
	}
	if t.set.Size()-len(silent) >= t.set.Quorum() {
		for _, record := range silent {
			record.isSilent = true
		}
	}
}

// listExcluded returns at most f leaders: first the longest silent, then those with the most
// failures. Among equals the earlier failure wins, so an honest leader's one slow view readmits no liar.
func (t *leaderTracker) listExcluded(view View) []quorum.ValidatorIndex {
	var silent, failed []quorum.ValidatorIndex
	for index, record := range t.records {
		if record.isSilent {
			silent = append(silent, quorum.ValidatorIndex(index))
		} else if record.excludedUntil > view {
			failed = append(failed, quorum.ValidatorIndex(index))
		}
	}
	if len(silent)+len(failed) <= t.set.MaxFaulty() {
		return append(silent, failed...)
	}
	slices.SortStableFunc(silent, func(a, b quorum.ValidatorIndex) int {
		return cmp.Compare(t.records[a].lastVoteAt, t.records[b].lastVoteAt)
	})
	slices.SortStableFunc(failed, func(a, b quorum.ValidatorIndex) int {
		return cmp.Or(cmp.Compare(t.records[b].failureCount, t.records[a].failureCount),
			cmp.Compare(t.records[a].excludedUntil, t.records[b].excludedUntil))
	})
	return append(silent, failed...)[:t.set.MaxFaulty()]
}

// skipExcludedLeaders nullifies the next views of excluded leaders, and reports the other leaders.
// Beyond the horizon every leader gets its full timeout, so wrong exclusions cannot prolong a stall.
func (m *Machine) skipExcludedLeaders() {
	t := m.leaders
	if m.isDue(t.silenceCheckAt) {
		t.checkSilence()
	}
	excluded := t.listExcluded(m.view)
	upcoming := make([]quorum.ValidatorIndex, 0, maxReportedLeaders)
	for view := m.view; view <= m.view+View(len(t.order)) && len(upcoming) < maxReportedLeaders; view++ {
		leader, r := t.getLeader(view), m.rounds[view]
		switch {
		case r != nil && (r.hasProposal() || r.certificates[Nullify] != nil):
		case slices.Contains(excluded, leader):
			if len(upcoming) < skipLeadCount && view <= m.finalized.View+t.skipHorizon {
				m.castVote(NewNullifyBallot(view))
			}
		case !slices.Contains(upcoming, leader):
			upcoming = append(upcoming, leader)
		}
	}
	if !slices.Equal(upcoming, t.reported) {
		t.reported = upcoming
		m.emit(ReportLeaders{upcoming})
	}
}
