package state

import "time"

// minDiskWait separates a read that waits for the device from one that the page cache answers.
const minDiskWait = 50 * time.Microsecond

// NewPrefetchOverlay is NewOverlay with a function that runs each read that misses the cache.
func (s *Snapshot) NewPrefetchOverlay(runDiskRead func(read func())) *Overlay {
	reader := s.newReader()
	reader.runDiskRead = runDiskRead
	return reader.newOverlay()
}

// GetDiskWaitTime returns the total time for which reads of any state of the database of s have waited for the device.
func (s *Snapshot) GetDiskWaitTime() time.Duration {
	return time.Duration(s.database.diskWaitNanoseconds.Load())
}

func (r *reader) readUncachedRecord(key *wordKey) (decodedRecord, error) {
	if r.runDiskRead == nil {
		return r.readTimedRecord(key)
	}
	var (
		decoded decodedRecord
		err     error
	)
	copiedKey := *key // The closure would otherwise move the key of every read to the heap.
	r.runDiskRead(func() { decoded, err = r.readTimedRecord(&copiedKey) })
	return decoded, err
}

func (r *reader) readTimedRecord(key *wordKey) (decodedRecord, error) {
	startTime := time.Now()
	decoded, err := r.version.readRecord(key)
	if duration := time.Since(startTime); duration >= minDiskWait {
		r.database.diskWaitNanoseconds.Add(int64(duration))
	}
	return decoded, err
}
