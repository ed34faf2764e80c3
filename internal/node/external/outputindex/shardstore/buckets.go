package shardstore

import (
	"encoding/binary"
	"math/bits"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/prefetch"
)

// shardKey is the position of a txid in the key range of its shard, scaled to 64 bits.
type shardKey uint64

// locateID divides the ids into shardCount equal ranges.
func locateID(id *bitcoin.OutputID, shardCount int) (shardIndex int, key shardKey) {
	high, low := bits.Mul64(binary.BigEndian.Uint64(id[:]), uint64(shardCount))
	return int(high), shardKey(low)
}

// bucketDirectory divides a shard's key range into equal buckets. Bucket i of a sorted array holds
// the elements from index bucketDirectory[i] to bucketDirectory[i+1], exclusive.
type bucketDirectory []uint32

// newBucketDirectory returns an empty directory. Call countKey for each element, then sumCounts.
func newBucketDirectory(elementCount, elementsPerBucket int) bucketDirectory {
	return make(bucketDirectory, elementCount/elementsPerBucket+2)
}

func (d bucketDirectory) countKey(key shardKey) { d[d.getBucket(key)+1]++ }

func (d bucketDirectory) sumCounts() {
	var sum uint32
	for index, count := range d {
		sum += count
		d[index] = sum
	}
}

func (d bucketDirectory) getBucket(key shardKey) uint64 {
	bucket, _ := bits.Mul64(uint64(key), uint64(len(d)-1))
	return bucket
}

func (d bucketDirectory) getBounds(key shardKey) (start, end int) {
	bucket := d.getBucket(key)
	return int(d[bucket]), int(d[bucket+1])
}

func (d bucketDirectory) prefetchBounds(queue *prefetch.Queue, key shardKey) {
	prefetch.AddRange(queue, d[d.getBucket(key):][:2])
}
