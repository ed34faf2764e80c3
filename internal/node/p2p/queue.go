package p2p

import (
	"sync"
	"time"
)

// maxQueuedFrames bounds the frames in one queue, however small they are.
const maxQueuedFrames = 8192

// frameQueue is a bounded queue whose consumer goroutine exists only while it is not empty.
// A frame counts toward the bounds until its batch has been consumed.
type frameQueue struct {
	// maxBytes is the size at which the queue refuses frames with a body. The last accepted frame
	// may exceed it, so a frame of any size fits an empty queue.
	maxBytes int
	// hasSpareSlot lets one frame wait beyond maxBytes, so that a large frame may follow one that is being consumed.
	hasSpareSlot bool
	// consume receives all waiting frames in order, one call at a time.
	consume func([]frame)

	mutex                sync.Mutex
	waiting              []frame
	frameCount           int
	byteCount            int
	isClosed, isDraining bool
	// drainTimer is set while only delayed frames wait.
	drainTimer *time.Timer
	consumer   sync.WaitGroup
}

// push reports whether the queue accepted f. It never blocks.
func (q *frameQueue) push(f frame) bool { return q.pushDelayed(f, 0) }

// pushDelayed is push, but lets f wait up to maxDelay to join the batch of a later frame.
func (q *frameQueue) pushDelayed(f frame, maxDelay time.Duration) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed || q.frameCount >= maxQueuedFrames || (len(f.body) > 0 && q.isAtByteLimit()) {
		return false
	}
	q.waiting = append(q.waiting, f)
	q.byteCount += len(f.body)
	if q.frameCount++; maxDelay == 0 {
		q.startDraining()
	} else if !q.isDraining && q.drainTimer == nil {
		q.drainTimer = time.AfterFunc(maxDelay, func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.startDraining()
		})
	}
	return true
}

// startDraining requires the mutex.
func (q *frameQueue) startDraining() {
	if q.drainTimer != nil {
		q.drainTimer.Stop()
		q.drainTimer = nil
	}
	if !q.isDraining && len(q.waiting) > 0 {
		q.isDraining = true
		q.consumer.Go(q.drain)
	}
}

// isFull reports whether push would refuse a frame with a body for lack of capacity.
func (q *frameQueue) isFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.frameCount >= maxQueuedFrames || q.isAtByteLimit()
}

// isAtByteLimit requires the mutex.
func (q *frameQueue) isAtByteLimit() bool {
	return q.byteCount >= q.maxBytes && (!q.hasSpareSlot || len(q.waiting) > 0)
}

func (q *frameQueue) drain() {
	for batch := q.swapBatch(nil); len(batch) > 0; batch = q.swapBatch(batch) {
		q.consume(batch)
	}
}

// swapBatch releases the capacity of consumed and returns the waiting frames.
func (q *frameQueue) swapBatch(consumed []frame) []frame {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.frameCount -= len(consumed)
	for _, f := range consumed {
		q.byteCount -= len(f.body)
	}
	batch := q.waiting
	q.waiting, q.isDraining = nil, len(batch) > 0
	return batch
}

// close drops the waiting frames, refuses further ones and waits for the consumer.
func (q *frameQueue) close() {
	q.mutex.Lock()
	q.isClosed, q.waiting = true, nil
	q.mutex.Unlock()
	q.consumer.Wait()
}
