package readiness

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
)

const validatorCount, quorumSize, durationMs = 10, 7, 30_000

// listLagChanges returns each validator's successive values of isLagging. A validator executes the
// block that is finalized at blockMs after getDelayMs.
func listLagChanges(blockIntervalMs int, getDelayMs func(validator, blockMs int) int) map[int][]bool {
	var (
		detectors [validatorCount]lagDetector
		heights   [validatorCount]protocol.Height
	)
	changes := map[int][]bool{}
	for nowMs := 0; nowMs < durationMs; nowMs += 10 {
		for index := range heights {
			if blockMs := int(heights[index]+1) * blockIntervalMs; nowMs >= blockMs+getDelayMs(index, blockMs) {
				heights[index]++
			}
		}
		quorumHeight := slices.Sorted(slices.Values(heights[:]))[validatorCount-quorumSize]
		for index := range detectors {
			detector := &detectors[index]
			if wasLagging := detector.isLagging; quorumHeight > detector.quorumHeight || heights[index] > detector.executedHeight {
				if detector.recordHeights(quorumHeight, heights[index], time.UnixMilli(int64(nowMs))); detector.isLagging != wasLagging {
					changes[index] = append(changes[index], detector.isLagging)
				}
			}
		}
	}
	return changes
}

func TestOnlyPersistentlySlowValidatorsAreLagging(t *testing.T) {
	selectDelay := func(isSlow bool, delayMs int) int {
		if isSlow {
			return delayMs
		}
		return 0
	}
	for name, test := range map[string]struct {
		getDelayMs      func(validator, blockMs int) int
		expectedChanges map[int][]bool
	}{
		"slow validator":       {func(v, _ int) int { return selectDelay(v == 0, 300) }, map[int][]bool{0: {true}}},
		"stopped execution":    {func(v, ms int) int { return selectDelay(v == 0 && ms > 1250, durationMs) }, map[int][]bool{0: {true}}},
		"recovery":             {func(v, ms int) int { return selectDelay(v == 0 && ms < 10_000, 2000) }, map[int][]bool{0: {true, false}}},
		"lag around the limit": {func(v, ms int) int { return selectDelay(v == 0, 150+ms/2500%2*100) }, map[int][]bool{0: {true}}},
		"slow validator with f-1 stopped": {
			func(v, _ int) int { return selectDelay(v == 0, 300) + selectDelay(v > 7, durationMs) },
			map[int][]bool{0: {true}, 8: {true}, 9: {true}},
		},
		"one slow block":  {func(v, ms int) int { return selectDelay(v == 0 && ms == 5000, 1000) }, map[int][]bool{}},
		"uniformly slow":  {func(_, ms int) int { return 2 * ms }, map[int][]bool{}},
		"f early voters":  {func(v, ms int) int { return selectDelay(v > 2, 6000+ms*2/5) }, map[int][]bool{}},
		"rotating pauses": {func(v, ms int) int { return selectDelay(ms/250%validatorCount == v, 900) }, map[int][]bool{}},
	} {
		for _, blockIntervalMs := range []int{50, 100, 250} {
			t.Run(fmt.Sprintf("%s at %d ms", name, blockIntervalMs), func(t *testing.T) {
				require.Equal(t, test.expectedChanges, listLagChanges(blockIntervalMs, test.getDelayMs))
			})
		}
	}
}
