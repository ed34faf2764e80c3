package mining

import (
	"math/big"
	"slices"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chaincfg/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	// medianTimeBlocks is the window of the median-time rule. No retarget period is longer.
	medianTimeBlocks = 11
	// maxTimestampLead stays below the 2 hours at which peers reject a header. The median time
	// rises by at least 1 s in 6 blocks, so faster blocks move ahead of the clock.
	maxTimestampLead = 110 * time.Minute

	// Block times come from a timer and not from the difficulty, so nothing else stops a
	// retargeting chain from becoming too hard to mine. These bound the work of one block, in
	// expected hashes, above which the next retarget lowers it.
	ordinaryWorkLimit = 1 << 4
	heavyWorkLimit    = 1 << 14
	// maxExtensionLength is 8 retarget periods, which pass through every ordinary difficulty.
	maxExtensionLength = 64
)

// Slot holds the header fields that depend on a block's ancestors.
type Slot struct {
	Timestamp time.Time
	Bits      uint32
}

// Schedule derives the slots of successive blocks without mining them.
type Schedule struct {
	params    *chaincfg.Params
	workLimit int64
	height    bitcoin.Height
	bits      uint32
	work      *big.Int
	// timestamps holds the last medianTimeBlocks timestamps, oldest first.
	timestamps []int64
}

// NewSchedule returns the schedule of the descendants of parent.
func NewSchedule(params *chaincfg.Params, parent *headertree.Node) *Schedule {
	schedule := &Schedule{
		params:    params,
		workLimit: ordinaryWorkLimit,
		height:    parent.Height(),
		bits:      parent.Header().Bits,
		work:      new(big.Int).Set(parent.Ref().Work),
	}
	for node := parent; node != nil && len(schedule.timestamps) < medianTimeBlocks; node = node.Parent() {
		schedule.timestamps = append(schedule.timestamps, node.Header().Timestamp.Unix())
	}
	slices.Reverse(schedule.timestamps)
	return schedule
}

// GetMedianTime returns the time that the next block's timestamp must exceed.
func (s *Schedule) GetMedianTime() time.Time {
	sorted := slices.Sorted(slices.Values(s.timestamps))
	return time.Unix(sorted[len(sorted)/2], 0)
}

// Advance returns the next block's slot, with the first usable timestamp from earliest on.
func (s *Schedule) Advance(earliest time.Time) Slot {
	s.height++
	timestamp := max(earliest.Unix(), s.GetMedianTime().Unix()+1)
	if !s.params.PoWNoRetargeting {
		period := int(s.params.TargetTimespan / s.params.TargetTimePerBlock)
		targetSeconds := int64(s.params.TargetTimespan / time.Second)
		count := len(s.timestamps)
		switch position := int(s.height) % period; {
		case position == 0:
			s.adjustDifficulty(s.timestamps[count-1]-s.timestamps[count-period], targetSeconds)
		case position == period-1 && blockchain.CalcWork(s.bits).Int64() > s.workLimit:
			// One late timestamp halves the next period's work and barely moves the median.
			timestamp = max(timestamp, s.timestamps[count-position]+2*targetSeconds)
		}
	}
	s.timestamps = append(s.timestamps, timestamp)
	s.timestamps = s.timestamps[max(0, len(s.timestamps)-medianTimeBlocks):]
	s.work.Add(s.work, blockchain.CalcWork(s.bits))
	return Slot{time.Unix(timestamp, 0), s.bits}
}

// adjustDifficulty applies Bitcoin's retarget rule, which btcd exports only as a check.
func (s *Schedule) adjustDifficulty(actualSeconds, targetSeconds int64) {
	factor := s.params.RetargetAdjustmentFactor
	target := blockchain.CompactToBig(s.bits)
	target.Mul(target, big.NewInt(min(max(actualSeconds, targetSeconds/factor), targetSeconds*factor)))
	target.Div(target, big.NewInt(targetSeconds))
	if target.Cmp(s.params.PowLimit) > 0 {
		target = s.params.PowLimit
	}
	s.bits = blockchain.BigToCompact(target)
}

// PlanBranch returns the slots of a branch from fork that has more work than tip. With fork equal
// to tip, the branch extends the chain. A length of 0 selects the shortest branch that is also
// higher than tip.
//
// It returns errkind.ErrInvalid if no branch of that length has enough work, and
// errkind.ErrUnavailable if a timestamp would be too far after now.
func PlanBranch(params *chaincfg.Params, fork, tip *headertree.Node, length int, now time.Time) ([]Slot, error) {
	slots, err := NewSchedule(params, fork).planOvertaking(NewSchedule(params, tip), length, now)
	if err == nil && slots == nil {
		err = errkind.Invalidf("a replacement of %d blocks has no more work than the %d blocks that it replaces on network %s",
			length, tip.Height()-fork.Height(), params.Name)
	}
	return slots, err
}

// planOvertaking is PlanBranch from the last block of s. It returns no slots if the work does not suffice.
func (s *Schedule) planOvertaking(tip *Schedule, length int, now time.Time) ([]Slot, error) {
	// The second attempt uses the earliest timestamps, which raise the difficulty fastest.
	for _, attempt := range []struct {
		earliest  time.Time
		workLimit int64
	}{{now, ordinaryWorkLimit}, {time.Time{}, heavyWorkLimit}} {
		schedule := s.clone()
		schedule.workLimit = attempt.workLimit
		hasMoreWork := func() bool { return schedule.work.Cmp(tip.work) > 0 }
		var slots []Slot
		for len(slots) < length || length == 0 && (schedule.height <= tip.height || !hasMoreWork()) {
			slot := schedule.Advance(attempt.earliest)
			if slot.Timestamp.Sub(now) > maxTimestampLead {
				return nil, errkind.Unavailablef("the timestamp at height %d would be more than %s ahead of the clock", schedule.height, maxTimestampLead)
			}
			slots = append(slots, slot)
		}
		if hasMoreWork() {
			return slots, nil
		}
	}
	return nil, nil
}

func (s *Schedule) clone() *Schedule {
	copied := *s
	copied.work, copied.timestamps = new(big.Int).Set(s.work), slices.Clone(s.timestamps)
	return &copied
}

// PlanExtension returns the fewest slots on tip after which a branch of length blocks can replace the
// last depth blocks, where depth is at most the height of tip. The extension moves a retarget into the
// replaced blocks, and lowers their difficulty. It is empty if none is needed, or if none suffices.
func PlanExtension(params *chaincfg.Params, tip *headertree.Node, depth, length int, now time.Time) []Slot {
	if params.PoWNoRetargeting || length == 0 {
		return nil
	}
	for count := range maxExtensionLength + 1 {
		fork, extended := NewSchedule(params, tip.Ancestor(tip.Height()-bitcoin.Height(max(0, depth-count)))), NewSchedule(params, tip)
		slots := make([]Slot, count)
		for index := range slots {
			if index < count-depth {
				fork.Advance(now)
			} else {
				extended.workLimit = 0
			}
			slots[index] = extended.Advance(now)
		}
		if replacement, _ := fork.planOvertaking(extended, length, now); replacement != nil { // PlanBranch reports an error.
			return slots
		}
	}
	return nil
}
