package state

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/execution/state/lthash"
	"github.com/pinchain/pinchain/internal/platform/process"
)

// hashChunkWords is the number of words in one unit of parallel hashing: about 0.5 ms.
const hashChunkWords = 512

// element is what the commitment hashes for one non-zero word: | key encoding | value |.
type element [storageKeyBytes + common.HashLength]byte

func newElement(key *wordKey, value *common.Hash) (encoded element) {
	copy(encoded[:], key.encoding[:])
	copy(encoded[storageKeyBytes:], value[:])
	return encoded
}

func hashChange(difference *lthash.Sum, key *wordKey, changed *change) {
	if changed.previous != (common.Hash{}) {
		removed := newElement(key, &changed.previous)
		difference.RemoveElement(removed[:])
	}
	if changed.current != (common.Hash{}) {
		inserted := newElement(key, &changed.current)
		difference.InsertElement(inserted[:])
	}
}

// parallelSum updates a sum on all cores. Addition commutes, so the schedule does not affect the result.
type parallelSum struct {
	workers sync.WaitGroup
	// semaphore bounds the running updates.
	semaphore chan struct{}
	mutex     sync.Mutex
	total     lthash.Sum
}

func newParallelSum(initial *lthash.Sum) *parallelSum {
	return &parallelSum{semaphore: make(chan struct{}, process.CountCores()), total: *initial}
}

func (s *parallelSum) startUpdate(update func(*lthash.Sum)) {
	s.semaphore <- struct{}{}
	s.workers.Go(func() {
		var difference lthash.Sum
		update(&difference)
		<-s.semaphore
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.total.Add(&difference)
	})
}

func (s *parallelSum) waitForResult() *lthash.Sum {
	s.workers.Wait()
	return &s.total
}
