package gaps

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

func TestSetMatchesAMapOfHeights(t *testing.T) {
	const maxHeight = 20
	propertytest.Check(t, func(t *rapid.T) {
		drawHeight := func() protocol.Height { return protocol.Height(rapid.IntRange(1, maxHeight).Draw(t, "height")) }
		set, isMissing := Set(nil), make(map[protocol.Height]bool)
		for range 10 {
			changed, isAdded := Range{drawHeight(), drawHeight()}, rapid.Bool().Draw(t, "isAdded")
			if isAdded {
				set = set.AddRange(changed)
			} else {
				set = set.RemoveRange(changed)
			}
			for height := changed.First; height <= changed.Last; height++ {
				isMissing[height] = isAdded
			}
			runs := make(map[bool]Set)
			for height := protocol.Height(1); height <= maxHeight; height++ {
				require.Equal(t, isMissing[height], set.CheckStored(height, height) != nil)
				if run := runs[isMissing[height]]; len(run) > 0 && run.GetHighest().Last == height-1 {
					run[len(run)-1].Last++
				} else {
					runs[isMissing[height]] = append(run, Range{height, height})
				}
			}
			require.Equal(t, runs[true], set)
			require.Equal(t, maxHeight-runs[false].CountHeights(), set.CountHeights())
			require.Equal(t, Set{{1, maxHeight}}, set.AddSet(runs[false]))
			require.Empty(t, set.IntersectSet(runs[false]))
			require.Equal(t, set.RemoveRange(Range{changed.Last + 1, maxHeight}), set.LimitHeights(changed.Last))
			if stored := set.FindLowestStored(maxHeight); len(runs[false]) > 0 || !stored.IsEmpty() {
				require.Equal(t, runs[false][0], stored)
			}
		}
	})
}
