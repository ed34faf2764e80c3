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
	const probeIntervalMs = 1500
	var (
		monitors [validatorCount]*Monitor
		heights  [validatorCount]protocol.Height
		nowMs    int
	)
	getTime := func() time.Time { return time.UnixMilli(int64(nowMs)) }
	for index := range monitors {
		getHeight := func() protocol.Height { return heights[index] }
		monitors[index] = NewMonitor(Config{GetFinalizedHeight: getHeight, GetExecutedHeight: getHeight, Now: getTime})
	}
	changes := map[int][]bool{}
	for ; nowMs < durationMs; nowMs += 10 {
		var replies []protocol.Height
		for index := range heights {
			blockMs := int(heights[index]+1) * blockIntervalMs
			delayMs := getDelayMs(index, blockMs)
			if nowMs >= blockMs+delayMs {
				heights[index]++
			}
			if delayMs != durationMs {
				replies = append(replies, heights[index])
			}
		}
		slices.Sort(replies)
		quorumHeight := slices.Sorted(slices.Values(heights[:]))[validatorCount-quorumSize]
		for index, monitor := range monitors {
			wasLagging := monitor.IsLagging()
			if nowMs%probeIntervalMs == 10*index {
				monitor.RecordReport(Report{RequestedAt: getTime(), ReceivedAt: getTime()})
				monitor.RecordProbe(replies, len(replies), validatorCount)
			}
			if quorumHeight > monitor.lag.quorumHeight || heights[index] > monitor.lag.executedHeight {
				monitor.RecordProgress(quorumHeight)
			}
			if monitor.IsLagging() != wasLagging {
				changes[index] = append(changes[index], !wasLagging)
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
		"slow validator with f stopped": {
			func(v, _ int) int { return selectDelay(v == 0, 300) + selectDelay(v > 6, durationMs) },
			map[int][]bool{0: {true}, 7: {true}, 8: {true}, 9: {true}},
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
