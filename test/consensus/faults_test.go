// Package consensus holds the long runs of the deterministic consensus simulation. They use one
// thread each, so they run without the race detector.
package consensus

import (
	"flag"
	"fmt"
	"io"
	"os"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/simulation"
)

var (
	firstSeed   = flag.Uint64("seed", 1, "first seed of TestRandomFaults and TestRandomEpochs")
	seedCount   = flag.Uint64("seeds", 999, "number of seeds of TestRandomFaults and TestRandomEpochs")
	maxSlowSeed = flag.Uint64("max-slow-seed", 200, "highest seed with 150 validators that runs, unless it is the first")
	isTracing   = flag.Bool("effects", false, "print every effect and fault of TestRandomFaults and TestRandomEpochs")
	stopPattern = flag.String("stop-at", "^$", "skip the remaining seeds after a failure that matches this pattern")
)

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, simulation.RunSeed)
}

func TestRandomEpochs(t *testing.T) {
	t.Parallel()
	var endCount atomic.Int64
	t.Cleanup(func() { t.Logf("%d epochs ended", endCount.Load()) })
	runSeeds(t, func(seed uint64, trace io.Writer) error {
		count, err := simulation.RunEpochSeed(seed, trace)
		endCount.Add(int64(count))
		return err
	})
}

func runSeeds(t *testing.T, runSeed func(seed uint64, trace io.Writer) error) {
	testName := t.Name()
	var trace io.Writer
	if *isTracing {
		trace = os.Stdout
	}
	var isStopped atomic.Bool
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		if isSlow := seed%50 == 0; isSlow && seed > max(*maxSlowSeed, *firstSeed) {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if isStopped.Load() {
				t.Skip("another seed has failed")
			}
			err := runSeed(seed, trace)
			if err != nil && regexp.MustCompile(*stopPattern).MatchString(err.Error()) {
				isStopped.Store(true)
			}
			require.NoError(t, err, "replay: go test ./test/consensus -run %s -seed %d -seeds 1 -effects", testName, seed)
		})
	}
}
