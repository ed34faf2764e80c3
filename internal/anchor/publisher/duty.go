package publisher

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

const (
	// maxExtraPublishers bounds the publishers that are added after intervals without an anchor.
	maxExtraPublishers = 2
	// checkpointSkew is the number of local blocks by which two validators' newest checkpoints may
	// differ at the start of an interval before one considers the other's anchor stale.
	checkpointSkew = 1
)

// duty decides when this validator publishes.
//
// The validators form a ring, shuffled so that adjacent indexes, which tend to fail together, are
// not each other's backups. Each interval starts one position further along the ring. A validator
// waits BackupDelay for each connected predecessor, and does not publish if enough predecessors
// have announced an anchor: one, plus one for each recent interval whose anchor is missing, so
// that false announcements cannot suppress the backups for long.
type duty struct {
	settings Settings
	self     quorum.ValidatorIndex
	ring     []quorum.ValidatorIndex
	// announcedUntil holds, by validator index, 1 + the interval of the last announcement, or 0.
	announcedUntil []uint64

	interval uint64
	// startTime is when the interval first had a checkpoint to anchor, or zero before that.
	startTime time.Time
	isDone    bool
	// startHeights holds the newest checkpoint's height at the latest start times, latest first.
	startHeights [1 + maxExtraPublishers]protocol.Height
}

func newDuty(network *protocol.Network, self quorum.ValidatorIndex, settings Settings) duty {
	validatorCount := network.ValidatorSet.Size()
	ring := make([]quorum.ValidatorIndex, validatorCount)
	sortKeys := make([][sha256.Size]byte, validatorCount)
	for index := range ring {
		ring[index] = quorum.ValidatorIndex(index)
		sortKeys[index] = sha256.Sum256(binary.BigEndian.AppendUint16(network.GenesisHash.Bytes(), uint16(index)))
	}
	slices.SortFunc(ring, func(a, b quorum.ValidatorIndex) int { return bytes.Compare(sortKeys[a][:], sortKeys[b][:]) })
	return duty{settings: settings, self: self, ring: ring, announcedUntil: make([]uint64, validatorCount)}
}

func (d *duty) computeInterval(tipHeight external.Height) uint64 {
	return uint64(tipHeight) / uint64(d.settings.IntervalBlocks)
}

func (d *duty) observeTip(tipHeight external.Height) {
	if interval := d.computeInterval(tipHeight); interval != d.interval {
		d.interval, d.startTime, d.isDone = interval, time.Time{}, false
	}
}

func (d *duty) observeAnnouncement(from quorum.ValidatorIndex, tipHeight external.Height) {
	d.announcedUntil[from] = d.computeInterval(tipHeight) + 1
}

// scheduleTurn returns the time at which this validator must publish in the current interval, or
// the zero time if it need not.
func (d *duty) scheduleTurn(input Input) time.Time {
	if d.isDone || input.Checkpoint.Height <= input.MinedHeight {
		return time.Time{}
	}
	// Counting from the tip's arrival instead would make every validator publish at once when the
	// first checkpoint after a stall arrives.
	if d.startTime.IsZero() {
		d.startTime = input.Now
		copy(d.startHeights[1:], d.startHeights[:])
		d.startHeights[0] = input.Checkpoint.Height
	}
	missingCount := 1 + d.countMissedIntervals(input.MinedHeight)
	turn := d.startTime
	for position := d.interval; missingCount > 0; position++ {
		validator := d.ring[position%uint64(len(d.ring))]
		switch {
		case validator == d.self:
			return turn
		case d.announcedUntil[validator] > d.interval:
			missingCount--
		case slices.Contains(input.ConnectedPeers, validator):
			turn = turn.Add(d.settings.BackupDelay.Duration)
		}
	}
	d.isDone = true
	return time.Time{}
}

func (d *duty) countMissedIntervals(minedHeight protocol.Height) int {
	missedCount := 0
	for _, height := range d.startHeights[1:] {
		if height > minedHeight+checkpointSkew {
			missedCount++
		}
	}
	return missedCount
}
