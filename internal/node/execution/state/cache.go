package state

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"github.com/pinchain/pinchain/internal/platform/prefetch"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	shardBits  = 5
	shardCount = 1 << shardBits
	// minShardEntries applies to a cache size of zero.
	minShardEntries = 16
	// readaheadSlotCount entries are prefetched for one slot. The preload stores the slots of a struct or array adjacently.
	readaheadSlotCount = 12
	// writeBatchLength is the number of writes whose cache misses overlap.
	writeBatchLength = 32

	cacheEntryBytes = int64(unsafe.Sizeof(entry[cachedWord]{}))
	// maxBucketBytes is the size of the buckets for each entry, just after a table has grown.
	maxBucketBytes = 16
	hugePageBytes  = 2 << 20
)

// cachedWord is the value of a word from firstHeight up to the last height written to the cache.
type cachedWord struct {
	value       common.Hash
	firstHeight protocol.Height
}

// wordCache holds the words of the last persisted state. It serves an older state too, except for
// the words that have changed since. It is safe for concurrent use.
//
// Its entries are in an anonymous mapping: pages are allocated on first use, and the garbage
// collector neither scans them nor counts them toward its heap target. Every method keeps the
// cache alive until it has unlocked its shard.
type wordCache struct {
	shards [shardCount]cacheShard
}

type cacheShard struct {
	mutex sync.Mutex
	// words never exceeds the capacity of its entries. Eviction is FIFO, from evictionIndex.
	words         table[cachedWord]
	evictionIndex int
	hasEvicted    bool
	// isPartial is false while a missing word is known to be zero.
	isPartial       bool
	lastWriteHeight protocol.Height
	_               cpu.CacheLinePad
}

func newWordCache(maxBytes int64) (*wordCache, error) {
	shardEntries := max(minShardEntries, maxBytes/shardCount/(cacheEntryBytes+maxBucketBytes))
	shardBytes := int(shardEntries*cacheEntryBytes/hugePageBytes+1) * hugePageBytes
	mapping, err := unix.Mmap(-1, 0, shardCount*shardBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes for the state cache: %w", shardCount*shardBytes, err)
	}
	cache := new(wordCache)
	for index := range cache.shards {
		region := mapping[index*shardBytes:][:shardBytes]
		process.AdviseHugePages(region[hugePageBytes:]) // A small state needs none.
		cache.shards[index].words.entries = unsafe.Slice((*entry[cachedWord])(unsafe.Pointer(&region[0])), shardEntries)[:0]
		cache.shards[index].isPartial = true
	}
	// Readers may outlive the Database. Munmap fails only for a range that is not mapped.
	runtime.AddCleanup(cache, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping)
	return cache, nil
}

func getShardIndex(key *wordKey) uint32 { return key.hash >> (32 - shardBits) }

func (c *wordCache) getShard(key *wordKey) *cacheShard { return &c.shards[getShardIndex(key)] }

func (c *wordCache) lockShard(key *wordKey) *cacheShard {
	shard := c.getShard(key)
	shard.mutex.Lock()
	return shard
}

// readWord stores the word at a persisted height in value, or returns false if it is unknown.
func (c *wordCache) readWord(key *wordKey, height protocol.Height, value *common.Hash) bool {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	if kind := key.getKind(); kind == kindStorage {
		shard.words.prefetchEntries(key.hash, readaheadSlotCount)
	} else if kind == kindNonce { // The sender's code and balance are read next.
		shard.words.prefetchEntries(key.hash-uint32(kindNonce-kindCode), 1)
		shard.words.prefetchEntries(key.hash-uint32(kindNonce-kindBalance), 1)
	}
	return shard.readEntry(shard.words.findIndex(key), height, value)
}

// readWords is readWord for consecutive slots. It returns false if any word is unknown.
func (c *wordCache) readWords(keys []wordKey, height protocol.Height, values []common.Hash) bool {
	areKnown := true
	for index := 0; index < len(keys) && areKnown; {
		shard, entryIndex := c.lockShard(&keys[index]), -1
		shard.words.prefetchEntries(keys[index].hash, len(keys)-index)
		for ; index < len(keys) && areKnown && c.getShard(&keys[index]) == shard; index++ {
			entryIndex = shard.words.findSuccessor(&keys[index], entryIndex)
			areKnown = shard.readEntry(entryIndex, height, &values[index])
		}
		shard.mutex.Unlock()
	}
	return areKnown
}

// prefetchWords prefetches the buckets of all keys, and then entryCount entries for each.
func (c *wordCache) prefetchWords(keys []wordKey, entryCount int, queue *prefetch.Queue) {
	for index := range keys {
		shard := c.lockShard(&keys[index])
		prefetch.AddRange(queue, shard.words.sliceBucket(keys[index].hash))
		shard.mutex.Unlock()
	}
	queue.IssuePrefetches()
	for index := range keys {
		shard := c.lockShard(&keys[index])
		prefetch.AddRange(queue, shard.words.sliceEntries(keys[index].hash, entryCount))
		shard.mutex.Unlock()
	}
	queue.IssuePrefetches()
	runtime.KeepAlive(c)
}

// readEntry is readWord for a result of findIndex.
func (s *cacheShard) readEntry(index int, height protocol.Height, value *common.Hash) bool {
	if index < 0 {
		*value = common.Hash{}
		return !s.isPartial
	}
	cached := &s.words.entries[index].value
	*value = cached.value
	return cached.firstHeight <= height
}

// writeChanges calls writeWord for each of changes.
func (c *wordCache) writeChanges(changes []entry[change], height protocol.Height) {
	var (
		keys  [writeBatchLength]wordKey
		queue prefetch.Queue
	)
	for batch := range slices.Chunk(changes, writeBatchLength) {
		for index := range batch {
			keys[index] = batch[index].key
		}
		c.prefetchWords(keys[:len(batch)], 1, &queue)
		for index := range batch {
			c.writeWord(&keys[index], height, &batch[index].value.current)
		}
	}
}

// writeWord records a change by the block at height. Heights never decrease.
func (c *wordCache) writeWord(key *wordKey, height protocol.Height, value *common.Hash) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	cached := shard.words.findValue(key)
	if cached == nil {
		cached = shard.allocateWord(key)
	}
	*cached, shard.lastWriteHeight = cachedWord{*value, height}, height
}

// fillWord caches a word that was read from disk at height, unless a later block may have changed it.
func (c *wordCache) fillWord(key *wordKey, height protocol.Height, value *common.Hash) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	if shard.lastWriteHeight <= height && shard.words.findValue(key) == nil {
		*shard.allocateWord(key) = cachedWord{*value, height}
	}
}

// preloadWord adds a word of the initial state, unless it is cached. It returns false after an
// eviction, from which on a missing word may be one that a block has changed.
func (c *wordCache) preloadWord(key *wordKey, value *common.Hash) bool {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	if !shard.hasEvicted && shard.words.findValue(key) == nil {
		*shard.allocateWord(key) = cachedWord{value: *value}
	}
	return !shard.hasEvicted
}

// completePreload follows a successful preloadWord for every word of the initial state.
func (c *wordCache) completePreload() {
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		shard.isPartial = shard.hasEvicted
		shard.mutex.Unlock()
	}
}

func (s *cacheShard) allocateWord(key *wordKey) *cachedWord {
	if len(s.words.entries) < cap(s.words.entries) {
		return s.words.insertKey(key)
	}
	index := s.evictionIndex
	s.isPartial, s.hasEvicted, s.evictionIndex = true, true, (index+1)%len(s.words.entries)
	return s.words.replaceKey(index, key)
}
