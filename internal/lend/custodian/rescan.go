package custodian

import (
	"context"
	"slices"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// rescanBlocks is the number of external blocks that a rescan adds below its start, and the most that one round searches.
const rescanBlocks = 144

// rescanRange holds the scanned external blocks above Floor, up to Last, that may spend outputs which were unknown then.
type rescanRange struct{ Floor, Last bitcoin.Height }

// scheduleRescan adds the scanned blocks above height, and the rescanBlocks up to it.
func (s *state) scheduleRescan(height bitcoin.Height) {
	floor := height - min(height, rescanBlocks)
	s.truncateRescans(floor)
	if floor < s.Cursor.Height {
		s.Rescans = append(s.Rescans, rescanRange{floor, s.Cursor.Height})
	}
}

// truncateRescans removes the blocks above height.
func (s *state) truncateRescans(height bitcoin.Height) {
	s.Rescans = slices.DeleteFunc(s.Rescans, func(r rescanRange) bool { return r.Floor >= height })
	for index := range s.Rescans {
		s.Rescans[index].Last = min(s.Rescans[index].Last, height)
	}
}

// rescanPayments searches the highest scheduled blocks. Unlike a lower cursor, it leaves the anchors of
// those blocks, whose verification may need history that is now pruned.
// It returns the last failure, whose block stays scheduled.
func (c *custodian) rescanPayments(ctx context.Context, s session) (lastErr error) {
	var heights []bitcoin.Height
	for _, r := range slices.Backward(c.state.Rescans) {
		for height := r.Last; height > r.Floor && len(heights) < rescanBlocks; height-- {
			heights = append(heights, height)
		}
	}
	for index, height := range heights {
		block, err := c.Chain.FetchBlock(ctx, s.tip.Ancestor(height))
		if ctx.Err() != nil && index > 0 {
			break
		} else if err != nil {
			lastErr = err
			continue
		}
		for _, transaction := range block.Transactions() {
			c.recordPayments(height, transaction)
		}
		c.state.completeRescan(height)
	}
	return lastErr
}

// completeRescan removes the scheduled block at height.
func (s *state) completeRescan(height bitcoin.Height) {
	index := slices.IndexFunc(s.Rescans, func(r rescanRange) bool { return r.Last >= height })
	containing := s.Rescans[index]
	s.Rescans = slices.Replace(s.Rescans, index, index+1, rescanRange{containing.Floor, height - 1}, rescanRange{height, containing.Last})
	s.Rescans = slices.DeleteFunc(s.Rescans, func(r rescanRange) bool { return r.Floor == r.Last })
}
