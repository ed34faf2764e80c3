package checkpoint

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

func TestOnlyPersistentlySlowValidatorsBecomeLate(t *testing.T) {
	const validatorCount, blockIntervalMs, durationMs = 10, 250, 30_000
	selectDelay := func(isSlow bool, delayMs int) int {
		if isSlow {
			return delayMs
		}
		return 0
	}
	for name, test := range map[string]struct {
		getDelayMs func(validator, height int) int
		// expectedChanges lists each validator's successive values of isLate.
		expectedChanges map[int][]bool
	}{
		"slow validator":       {func(v, _ int) int { return selectDelay(v == 0, 300) }, map[int][]bool{0: {true}}},
		"stopped execution":    {func(v, h int) int { return selectDelay(v == 0 && h > 5, durationMs) }, map[int][]bool{0: {true}}},
		"recovery":             {func(v, h int) int { return selectDelay(v == 0 && h < 40, 2000) }, map[int][]bool{0: {true, false}}},
		"lag around the limit": {func(v, h int) int { return selectDelay(v == 0, 150+h/10%2*100) }, map[int][]bool{0: {true}}},
		"slow validator with f stopped": {
			func(v, _ int) int { return selectDelay(v == 0, 300) + selectDelay(v > 6, durationMs) },
			map[int][]bool{0: {true}, 7: {true}, 8: {true}, 9: {true}},
		},
		"one slow block":  {func(v, h int) int { return selectDelay(v == 0 && h == 20, 1000) }, map[int][]bool{}},
		"uniformly slow":  {func(_, h int) int { return 500 * h }, map[int][]bool{}},
		"f early voters":  {func(v, h int) int { return selectDelay(v > 2, 6000+100*h) }, map[int][]bool{}},
		"rotating pauses": {func(v, h int) int { return selectDelay(h%validatorCount == v, 900) }, map[int][]bool{}},
	} {
		t.Run(name, func(t *testing.T) {
			changes := map[int][]bool{}
			for self := range validatorCount {
				detector := newLatenessDetector(quorum.ValidatorIndex(self), validatorCount)
				var heights [validatorCount]int
				for nowMs := 0; nowMs < durationMs; nowMs += 10 {
					for signer := range validatorCount {
						height, wasLate := heights[signer]+1, detector.isLate
						if nowMs < height*blockIntervalMs+test.getDelayMs(signer, height) {
							continue
						}
						heights[signer] = height
						detector.recordVote(quorum.ValidatorIndex(signer), protocol.Height(height), time.UnixMilli(int64(nowMs)))
						if detector.isLate != wasLate {
							changes[self] = append(changes[self], detector.isLate)
						}
					}
				}
			}
			require.Equal(t, test.expectedChanges, changes)
		})
	}
}

func TestLateTrackerStaysCurrent(t *testing.T) {
	_, cluster, validators := startValidators(t)
	cluster.Start()
	slow := validators[0]
	for _, v := range validators {
		v.executed.Store(1)
	}
	waitForHeight(t, slow.QuorumCertified(), 1)
	for height := protocol.Height(2); height < maxCurrentLagBlocks; height++ {
		for _, v := range validators[1:] {
			v.executed.Store(height)
			require.Eventually(t, func() bool { return slow.GetSignedHeight(v.config.Signer.Index()) == height }, time.Minute, time.Millisecond)
		}
		slow.elapsed.Store(time.Duration(height) * 250 * time.Millisecond)
	}
	require.True(t, slow.IsLate())
	require.NoError(t, slow.CheckCurrent())
}
