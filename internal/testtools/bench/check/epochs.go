package check

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// loadEpochs sets c.epochs, and requires that all nodes report the same boundaries.
func (c *checker) loadEpochs(reports []*record.Epoch) error {
	c.epochs = []*record.Epoch{{}}
	for index := range c.network.ValidatorCount {
		c.epochs[0].Members = append(c.epochs[0].Members, index)
	}
	slices.SortStableFunc(reports, func(a, b *record.Epoch) int { return cmp.Compare(a.Epoch, b.Epoch) })
	for _, report := range reports {
		switch last := c.epochs[len(c.epochs)-1]; {
		case report.Epoch == last.Epoch+1:
			c.epochs = append(c.epochs, report)
		case report.Epoch != last.Epoch:
			return fmt.Errorf("the record has an Epoch entry for epoch %d, but none for epoch %d", report.Epoch, last.Epoch+1)
		case report.FirstHeight != last.FirstHeight || report.ChangeHash != last.ChangeHash:
			c.addViolation(Agreement, "node %d started epoch %d at height %d by change %s, but node %d at height %d by change %s",
				report.Reporter, report.Epoch, report.FirstHeight, report.ChangeHash, last.Reporter, last.FirstHeight, last.ChangeHash)
		}
	}
	return nil
}

// getEpoch returns the epoch of the block at height.
func (c *checker) getEpoch(height uint64) *record.Epoch {
	index := len(c.epochs) - 1
	for c.epochs[index].FirstHeight > height {
		index--
	}
	return c.epochs[index]
}

func getFaultLimit(epoch *record.Epoch) int { return (len(epoch.Members) - 1) / 3 }

// listEpochStarts returns the times at which the last block of an epoch was first seen.
func (t *timeline) listEpochStarts() (starts []record.Time) {
	for _, epoch := range t.epochs[1:] {
		if lastHeight := epoch.FirstHeight - 1; lastHeight < uint64(len(t.seenAt)) {
			starts = append(starts, t.seenAt[lastHeight])
		}
	}
	return starts
}
