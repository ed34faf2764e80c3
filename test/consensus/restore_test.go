package consensus

import (
	"io"
	"sync"
	"testing"

	"github.com/pinchain/pinchain/internal/simulation"
)

func TestRandomRestores(t *testing.T) {
	t.Parallel()
	var (
		mutex                                                    sync.Mutex
		refusedCount, discardedCount, absentCount, repeatedCount int
	)
	t.Cleanup(func() {
		t.Logf("%d backups were refused, %d logs discarded and %d validators absent; %d restores met a pruned backup", refusedCount, discardedCount, absentCount, repeatedCount)
	})
	runSeeds(t, func(seed uint64, trace io.Writer) error {
		outcome, err := simulation.RunRestoreSeed(seed, trace)
		mutex.Lock()
		defer mutex.Unlock()
		refusedCount, discardedCount, absentCount = refusedCount+outcome.RefusedBackupCount, discardedCount+outcome.DiscardedLogCount, absentCount+outcome.AbsentCount
		if outcome.IsRepeated {
			repeatedCount++
		}
		return err
	})
}
