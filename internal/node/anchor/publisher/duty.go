package publisher

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// maxExtraPublishers bounds the publishers that are added after intervals without an anchor.
	maxExtraPublishers = 2
	// checkpointSkew is the number of local blocks by which two validators' newest checkpoints may
	// differ at the start of even the shortest interval, without one considering the other's anchor stale.
	checkpointSkew = 2
	// The backup delay is at least the median duration of the last durationSampleCount intervals,
	// divided by maxTurnsPerInterval.
	maxTurnsPerInterval = 8
	durationSampleCount = 9
	// firstTermIntervals is the first escalator's term, which suffices to double a fee 8 times.
	firstTermIntervals = 16
	// ringLifetimeBlocks is the number of external blocks after which the ring is shuffled again.
	ringLifetimeBlocks = 128
	// ringSeedDepth keeps the seed below the forks on which validators usually disagree.
	ringSeedDepth = 6
)

// duty decides when this validator publishes.
//
// The validators form a ring. It is shuffled by a recent external block hash, so that nobody can
// choose adjacent ones in advance. Each interval starts one position further along the ring. A validator
// waits a backup delay for each connected predecessor, and does not publish if enough predecessors
// have announced an anchor: one, plus one for each recent interval whose anchor is missing, so
// that false announcements cannot suppress the backups for long.
type duty struct {
	settings Settings
	self     quorum.ValidatorIndex
	ring     []quorum.ValidatorIndex
	ringSeed chainhash.Hash
	// announcedUntil holds, by validator index, 1 + the interval of the last announcement, or 0.
	announcedUntil []uint64
	// announcedHeights holds the local height that each of those announcements anchors.
	announcedHeights []protocol.Height

	interval uint64
	// startTime is when the interval first had a checkpoint to anchor, or zero before that.
	startTime time.Time
	isDone    bool
	// startHeights holds the newest checkpoint's height at the latest start times, latest first.
	startHeights [2 + maxExtraPublishers]protocol.Height
	// missedCount is the number of consecutive starts at which Input.MinedHeight was still startMinedHeight.
	missedCount      uint64
	startMinedHeight protocol.Height
	// durations holds the times between the latest starts, the last of which was at lastStartTime.
	durations     []time.Duration
	lastStartTime time.Time
	// freshAnchorHeight is the last result of updateFreshAnchorHeight.
	freshAnchorHeight bitcoin.Height
}

func newDuty(network *protocol.Network, self quorum.ValidatorIndex, settings Settings) duty {
	validatorCount := network.ValidatorSet.Size()
	d := duty{
		settings: settings, self: self, ring: make([]quorum.ValidatorIndex, validatorCount), announcedUntil: make([]uint64, validatorCount),
		announcedHeights: make([]protocol.Height, validatorCount),
		durations:        slices.Repeat([]time.Duration{network.External.Network.BlockInterval()}, durationSampleCount),
	}
	d.shuffleRing(chainhash.Hash{})
	return d
}

// GetRingSeedHeight returns the height of the block whose hash is Input.RingSeed. It follows the
// last anchor and not the tip, so that the order of the escalators holds for a whole outage.
func GetRingSeedHeight(anchorHeight bitcoin.Height) bitcoin.Height {
	return max(anchorHeight-anchorHeight%ringLifetimeBlocks, ringSeedDepth) - ringSeedDepth
}

func (d *duty) shuffleRing(seed chainhash.Hash) {
	sortKeys := make([][sha256.Size]byte, len(d.ring))
	for index := range d.ring {
		d.ring[index] = quorum.ValidatorIndex(index)
		sortKeys[index] = sha256.Sum256(binary.BigEndian.AppendUint16(seed[:], uint16(index)))
	}
	slices.SortFunc(d.ring, func(a, b quorum.ValidatorIndex) int { return bytes.Compare(sortKeys[a][:], sortKeys[b][:]) })
	d.ringSeed = seed
}

func (d *duty) getValidator(position uint64) quorum.ValidatorIndex {
	return d.ring[position%uint64(len(d.ring))]
}

func (d *duty) computeInterval(tipHeight bitcoin.Height) uint64 {
	return uint64(tipHeight) / uint64(d.settings.IntervalBlocks)
}

func (d *duty) observeTip(tipHeight bitcoin.Height) {
	if interval := d.computeInterval(tipHeight); interval != d.interval {
		if interval < d.interval {
			clear(d.announcedUntil) // They were for the abandoned branch.
		}
		d.interval, d.startTime, d.isDone = interval, time.Time{}, false
	}
}

func (d *duty) observeAnnouncement(from quorum.ValidatorIndex, tipHeight bitcoin.Height, localHeight protocol.Height) {
	d.announcedUntil[from], d.announcedHeights[from] = d.computeInterval(tipHeight)+1, localHeight
}

// updateFreshAnchorHeight returns the external height of the last anchor that covered the oldest of startHeights.
// A stale anchor must not end an outage: anyone who had one mined in every block would keep all fees below the market.
func (d *duty) updateFreshAnchorHeight(input Input) bitcoin.Height {
	if input.MinedHeight >= d.startHeights[len(d.startHeights)-1] || input.AnchorHeight < d.freshAnchorHeight {
		d.freshAnchorHeight = input.AnchorHeight
	}
	return d.freshAnchorHeight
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
		d.startInterval(input)
	}
	missingCount := 1 + d.countMissedIntervals(input.MinedHeight)
	turn, backupDelay := d.startTime, d.computeBackupDelay()
	for position := d.interval; missingCount > 0; position++ {
		validator := d.getValidator(position)
		switch {
		case validator == d.self:
			return turn
		case d.announcedUntil[validator] > d.interval:
			// A validator whose execution lags publishes an anchor that is older than a mined one.
			if d.announcedHeights[validator] >= input.MinedHeight {
				missingCount--
			}
		case slices.Contains(input.ConnectedPeers, validator):
			turn = turn.Add(backupDelay)
		}
	}
	d.isDone = true
	return time.Time{}
}

func (d *duty) startInterval(input Input) {
	if !d.lastStartTime.IsZero() {
		d.durations = append(d.durations[1:], input.Now.Sub(d.lastStartTime))
	}
	d.startTime, d.lastStartTime = input.Now, input.Now
	if d.missedCount++; input.MinedHeight != d.startMinedHeight {
		d.missedCount, d.startMinedHeight = 0, input.MinedHeight
	}
	copy(d.startHeights[1:], d.startHeights[:])
	d.startHeights[0] = input.Checkpoint.Height
}

// computeBackupDelay scales with the block interval, as the spread of block arrival times does.
func (d *duty) computeBackupDelay() time.Duration {
	median := slices.Sorted(slices.Values(d.durations))[durationSampleCount/2]
	return max(d.settings.BackupDelay.Duration, median/maxTurnsPerInterval)
}

// countMissedIntervals counts the recent intervals without an anchor. An anchor belongs to the
// interval whose start is nearest, because validators see a block at different local heights.
func (d *duty) countMissedIntervals(minedHeight protocol.Height) int {
	missedCount := 0
	for age := 1; age <= maxExtraPublishers; age++ {
		height, earlierHeight := d.startHeights[age], d.startHeights[age+1]
		if height > minedHeight+checkpointSkew && (height+earlierHeight)/2 > minedHeight {
			missedCount++
		}
	}
	return missedCount
}

// isEscalator reports whether this validator is the one that may raise its fee up to MaxFee: the
// first connected one that has published since the last mined anchor. It may be faulty, so the
// search starts one position further in each term. Each term doubles the length of the outage.
func (d *duty) isEscalator(input Input) bool {
	firstInterval := d.computeInterval(input.AnchorHeight + bitcoin.Height(d.settings.IntervalBlocks) - 1)
	if d.interval < firstInterval {
		return false
	}
	term := uint64(bits.Len64((d.interval - firstInterval) / firstTermIntervals))
	for position := firstInterval + term; ; position++ {
		validator := d.getValidator(position)
		if validator == d.self || d.announcedUntil[validator] > firstInterval && slices.Contains(input.ConnectedPeers, validator) {
			return validator == d.self
		}
	}
}
