package shardstore

import (
	"crypto/rand"
	"encoding/binary"
	"math/bits"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// filterKeyWords is the length of the secret key of a baseFilter.
const filterKeyWords = 8

// baseFilter spares the lookup of an absent txid its disk read. Each txid of a base table sets 4 bits in the word of its
// bucket, which leaves about 0.3% false positives. The key is random, so a contract cannot compute them.
//
//	| key, filterKeyWords | one word for each bucket |
type baseFilter []uint32

func newBaseFilter(buckets bucketDirectory) baseFilter {
	filter := make(baseFilter, getFilterLength(buckets))
	_ = binary.Read(rand.Reader, binary.LittleEndian, []uint32(filter[:filterKeyWords])) // rand.Reader never fails.
	return filter
}

func getFilterLength(buckets bucketDirectory) int { return filterKeyWords + len(buckets) - 1 }

// computeMask hashes the txid bytes of id.
func (f baseFilter) computeMask(id *bitcoin.OutputID) uint32 {
	var words [4]uint64
	for index := range words {
		offset := min(8*index, bitcoin.OutputIDPrefixBytes-8)
		words[index] = binary.LittleEndian.Uint64(id[offset:]) ^ uint64(f[2*index])<<32 ^ uint64(f[2*index+1])
	}
	hash := foldProduct(foldProduct(words[0], words[1]), foldProduct(words[2], words[3]))
	return 1<<(hash%32) | 1<<(hash>>5%32) | 1<<(hash>>10%32) | 1<<(hash>>15%32)
}

func foldProduct(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

func (f baseFilter) addTxid(bucket uint64, id *bitcoin.OutputID) {
	f[filterKeyWords+bucket] |= f.computeMask(id)
}

func (f baseFilter) mayContainTxid(bucket uint64, id *bitcoin.OutputID) bool {
	mask := f.computeMask(id)
	return f[filterKeyWords+bucket]&mask == mask
}

// getBaseBounds returns the records of s.base that may have the txid of id, whose key is key.
func (s *shard) getBaseBounds(key shardKey, id *bitcoin.OutputID) (start, end int) {
	start, end = s.baseBuckets.getBounds(key)
	if len(s.baseFilter) > 0 && start < end && !s.baseFilter.mayContainTxid(s.baseBuckets.getBucket(key), id) {
		return start, start
	}
	return start, end
}

// needsFilter reports whether bases of recordCount records take more than half of the memory. The other half covers
// the runs, and the growth during the rotation that gives each base its filter.
func (d *directory) needsFilter(recordCount int) bool {
	return uint64(recordCount)*recordBytes > d.memoryBytes.Load()/2
}
