package system_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/node/execution/system/systemtest"
)

func TestStackOfStallsAnswersForEveryMaxAge(t *testing.T) {
	const maxDuration, pinDelaySeconds = 64, 10
	records, random := system.Records{Storage: systemtest.MemoryStorage{}}, rand.New(rand.NewPCG(1, 1))
	var endedAt, expected [maxDuration + 1]uint64
	timestamp := uint64(1000)
	for range 1000 {
		records.SetPinMovedAt(timestamp)
		duration := random.Uint64N(maxDuration) >> random.IntN(5)
		timestamp += duration
		headerTime := timestamp + 5 - random.Uint64N(60)
		records.RecordStall(timestamp, headerTime)
		for maxAge := range uint64(len(expected)) {
			if duration > maxAge {
				endedAt[maxAge], expected[maxAge] = timestamp, system.CatchingUp
			}
			if headerTime+pinDelaySeconds >= endedAt[maxAge] {
				expected[maxAge] = min(expected[maxAge], timestamp)
			}
			require.Equal(t, expected[maxAge], records.GetPinCaughtUpAt(maxAge), "maxAge %d at timestamp %d", maxAge, timestamp)
		}
	}
}
