package linkproxy

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/watch"
)

const (
	maxChunkBytes = 32 << 10
	// maxQueuedChunks bounds the data in flight on one stream. A full queue blocks the sender.
	maxQueuedChunks = 512
	// segmentBytes is the TCP payload of an Ethernet frame.
	segmentBytes = 1448
	// retransmissionTimeout is the minimum in Linux.
	retransmissionTimeout = 200 * time.Millisecond
)

// Impairment is a condition of any number of directions. Its exported fields are immutable.
type Impairment struct {
	// Blocked holds all data, and the end of a stream, until the impairment is removed.
	Blocked bool
	// Each chunk of data is delayed by Delay plus a uniform draw of up to Jitter.
	Delay, Jitter time.Duration
	// Loss, below 1, is the probability that a segment needs one more retransmissionTimeout.
	Loss float64
	// BytesPerSecond, unless 0, limits the bandwidth of each connection.
	BytesPerSecond int

	impairedBytes atomic.Int64
}

// CountImpairedBytes returns the number of bytes that i has held or delayed.
func (i *Impairment) CountImpairedBytes() int64 { return i.impairedBytes.Load() }

func (i *Impairment) drawDelay(byteCount int) time.Duration {
	var lossDelay time.Duration
	for offset := 0; i.Loss > 0 && offset < byteCount; offset += segmentBytes {
		for delay := retransmissionTimeout; rand.Float64() < i.Loss; delay += retransmissionTimeout {
			lossDelay = max(lossDelay, delay)
		}
	}
	delay := i.Delay + rand.N(i.Jitter+1) + lossDelay
	if delay > 0 || i.Blocked || i.BytesPerSecond > 0 {
		i.impairedBytes.Add(int64(byteCount))
	}
	return delay
}

// Direction is one direction of all connections of a route. It is safe for concurrent use.
type Direction struct {
	// mutex serializes the writers of impairments, whose slices are immutable.
	mutex       sync.Mutex
	impairments watch.Value[[]*Impairment]
}

// AddImpairment applies impairment in addition to the current ones.
func (d *Direction) AddImpairment(impairment *Impairment) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.impairments.Store(append(slices.Clone(d.impairments.Load()), impairment))
}

// RemoveImpairment reverts AddImpairment.
func (d *Direction) RemoveImpairment(impairment *Impairment) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.impairments.Store(slices.DeleteFunc(slices.Clone(d.impairments.Load()), func(other *Impairment) bool { return other == impairment }))
}

// chunk is the result of one read.
type chunk struct {
	data    []byte
	dueTime time.Time
}

// forwardStream copies source to destination, and closes destination when source or ctx has ended.
// A failed write closes source at once, as a TCP reset does, because its peer may read no further.
func (d *Direction) forwardStream(ctx context.Context, source, destination net.Conn) {
	defer destination.Close()
	defer context.AfterFunc(ctx, func() { _ = destination.Close() })()
	queue := make(chan *chunk, maxQueuedChunks)
	go d.readChunks(source, queue)
	for next := range queue {
		if d.waitForDelivery(ctx, next.dueTime) != nil {
			continue
		}
		if _, err := destination.Write(next.data); err != nil {
			_ = source.Close()
		}
	}
}

// readChunks ends queue with a chunk, possibly empty, for the end of the stream.
func (d *Direction) readChunks(source net.Conn, queue chan<- *chunk) {
	defer close(queue)
	buffer := make([]byte, maxChunkBytes)
	// sendTime is when the last chunk has passed the bandwidth limits.
	for sendTime := time.Now(); ; {
		byteCount, err := source.Read(buffer)
		sendTime = sendTime.Add(max(0, time.Since(sendTime)))
		var delay time.Duration
		for _, impairment := range d.impairments.Load() {
			if delay += impairment.drawDelay(byteCount); impairment.BytesPerSecond > 0 {
				sendTime = sendTime.Add(time.Duration(byteCount) * time.Second / time.Duration(impairment.BytesPerSecond))
			}
		}
		queue <- &chunk{slices.Clone(buffer[:byteCount]), sendTime.Add(delay)}
		if err != nil {
			return
		}
	}
}

func (d *Direction) waitForDelivery(ctx context.Context, dueTime time.Time) error {
	if !concurrency.Sleep(ctx, time.Until(dueTime)) {
		return ctx.Err()
	}
	_, err := d.impairments.WaitUntil(ctx, func(impairments []*Impairment) bool {
		return !slices.ContainsFunc(impairments, func(impairment *Impairment) bool { return impairment.Blocked })
	})
	return err
}
