package statesync

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestBlocksThatAFormerValidatorMayHoldAreNotLost(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	h.extendSource(30)
	pruned := gaps.Set{{First: 1, Last: 20}}
	h.deleteSourceRanges(pruned)
	config := h.servers[0].config
	config.Mesh, config.FormerValidators = p2ptest.NewCluster(t, h.source.Fixture).Meshes[0], make([]FormerValidator, 1)
	s := New(config)
	for name, test := range map[string]struct {
		retention     retention
		lastHeight    protocol.Height
		reportedGaps  gaps.Set
		expectedCount uint64
	}{
		"connected, with a gap":          {fullRetention, 25, gaps.Set{{First: 8, Last: math.MaxInt64}}, 7},
		"connected, without the blocks":  {fullRetention, 25, pruned, 0},
		"offline and unpruned":           {fullRetention, 25, nil, 20},
		"offline since a missing block":  {fullRetention, 12, nil, 12},
		"offline and pruning":            {10, 25, nil, 0},
		"offline with unknown retention": {0, 25, nil, 0},
		"refused":                        {fullRetention, 0, nil, 0},
	} {
		s.config.FormerValidators[0].LastHeight = test.lastHeight
		report := gapReport{20, pruned, pruned, pruned, pruned, []retention{4: test.retention}}
		reports := gapReports{1: report, 2: report, 3: report}
		if test.reportedGaps != nil {
			reports[s.getFormerIndex(0)] = gapReport{Payloads: test.reportedGaps, Blocks: test.reportedGaps}
		}
		s.lastPoll.Store(s.combineGapReports(reports))
		blockCount, _ := s.CountMissingHistory()
		require.Equal(t, test.expectedCount, blockCount, name)
	}
}
