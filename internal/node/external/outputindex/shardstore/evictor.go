package shardstore

import (
	"context"
	"sync"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// evictionPeriod is the time in which an evictor visits each of its tables. It far exceeds the time from a prefetch to its use.
const evictionPeriod = time.Second

// evictor enforces Config.MaxCachedBytes: it removes the tables beyond that limit from the page cache, in rotation.
// Keys are uniform, so a fixed set of cached tables has the hit rate of any other policy.
type evictor struct {
	directory *directory
	cancel    context.CancelFunc
	running   sync.WaitGroup

	mutex sync.Mutex
	// tables each have a reference.
	tables []*table
}

func startEvictor(directory *directory) *evictor {
	ctx, cancel := context.WithCancel(context.Background())
	e := &evictor{directory: directory, cancel: cancel}
	if directory.MaxCachedBytes > 0 {
		e.running.Go(func() {
			for turn := 0; concurrency.Sleep(ctx, evictionPeriod/time.Duration(max(1, e.evictTable(turn)))); {
				turn++
			}
		})
	}
	return e
}

// setTables selects those of tables that follow the first MaxCachedBytes.
func (e *evictor) setTables(tables []*table) {
	var selected []*table
	var totalBytes uint64
	for _, candidate := range tables {
		totalBytes += uint64(len(candidate.data))
		if limit := e.directory.MaxCachedBytes; limit > 0 && totalBytes > limit && candidate.isMapped {
			candidate.referenceCount.Add(1)
			selected = append(selected, candidate)
		}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	releaseTables(e.tables...)
	e.tables = selected
}

// evictTable evicts the table of turn, unless a merge or an export is reading it.
func (e *evictor) evictTable(turn int) (tableCount int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.tables) > 0 {
		if evicted := e.tables[turn%len(e.tables)]; evicted.lacksReadahead.Load() {
			_ = e.directory.evictPages(evicted) // No result depends on it.
		}
	}
	return len(e.tables)
}

func (e *evictor) stop() {
	e.cancel()
	e.running.Wait()
	e.setTables(nil)
}
