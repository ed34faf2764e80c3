package duty

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// reportDelay is the age at which a duty is reported, and the time between repetitions, which cover a lost
	// message and a new leader. A leader that has the same input has usually proposed it by then.
	reportDelay = 150 * time.Millisecond
	// maxSamples bounds the memory of a validator whose execution stalls. Fewer samples only shorten a wait.
	maxSamples = 256
)

// openDuty is a value that Backlog.AvailableHeight had.
type openDuty struct {
	height uint64
	// startAt is when its wait starts.
	openedAt, startAt time.Duration
}

// sample is the height of the latest known payload at one time.
type sample struct {
	at     time.Duration
	height protocol.Height
}

// timer measures the wait of one Source.
type timer struct {
	cause  consensus.Cause
	source Source

	reorgCount uint64
	// duties ascend in height and in time, so an advance that stops below one does not reset its wait.
	duties     []openDuty
	reportedAt time.Duration
	// samples holds those above Backlog.SettledHeight, and settledAt is the time of the last other one.
	samples   []sample
	settledAt time.Duration
	// leaderChangedAt is the time of the last poll that found another leader than the current one.
	leaderChangedAt time.Duration
}

func (t *timer) measureWait(now time.Duration, backlog Backlog, knownHeight protocol.Height) time.Duration {
	t.updateDuties(now, backlog)
	if len(t.duties) == 0 {
		t.samples = nil
		return 0
	}
	if len(t.samples) < maxSamples {
		t.samples = append(t.samples, sample{now, knownHeight})
	}
	for len(t.samples) > 0 && t.samples[0].height <= backlog.SettledHeight {
		t.settledAt, t.samples = t.samples[0].at, t.samples[1:]
	}
	return max(t.settledAt-max(t.duties[0].startAt, t.leaderChangedAt), 0)
}

func (t *timer) updateDuties(now time.Duration, backlog Backlog) {
	t.duties = slices.DeleteFunc(t.duties, func(duty openDuty) bool {
		return duty.height <= backlog.IncludedHeight || duty.height > backlog.AvailableHeight || backlog.ReorgCount != t.reorgCount
	})
	t.reorgCount = backlog.ReorgCount
	highest := backlog.IncludedHeight
	if len(t.duties) > 0 {
		highest = t.duties[len(t.duties)-1].height
	}
	if backlog.AvailableHeight > highest {
		t.duties = append(t.duties, openDuty{backlog.AvailableHeight, now, now + reportDelay + backlog.TransferTime})
	}
}

func (t *timer) isReportDue(now, transferTime time.Duration) bool {
	if len(t.duties) == 0 || now < t.duties[0].openedAt+reportDelay {
		return false
	}
	return t.reportedAt <= t.duties[0].openedAt || now >= t.reportedAt+reportDelay+transferTime
}
