package state

import (
	"math/bits"

	"github.com/pinchain/pinchain/internal/platform/prefetch"
)

// minBucketCount covers the 256 consecutive hashes that keys can be chosen to have.
const minBucketCount = 256

// table is a chained hash table whose entries are dense and in insertion order. It contains no
// pointers unless V does. The zero value is empty.
type table[V any] struct {
	// buckets and entry.next hold an index into entries plus one. Zero ends a chain.
	buckets []uint32
	entries []entry[V]
}

type entry[V any] struct {
	key   wordKey
	next  uint32
	value V
}

func (t *table[V]) getBucket(hash uint32) *uint32 { return &t.buckets[hash&uint32(len(t.buckets)-1)] }

// getFirstLink returns the start of the chain that holds the keys with the given hash.
func (t *table[V]) getFirstLink(hash uint32) uint32 {
	if len(t.buckets) == 0 {
		return 0
	}
	return *t.getBucket(hash)
}

// findIndex returns the index of the entry with key, or -1.
func (t *table[V]) findIndex(key *wordKey) int {
	for link := t.getFirstLink(key.hash); link != 0; {
		candidate := &t.entries[link-1]
		if candidate.key.hash == key.hash && candidate.key.encoding == key.encoding {
			return int(link - 1)
		}
		link = candidate.next
	}
	return -1
}

// findSuccessor is findIndex for a key that was probably inserted right after the entry at previousIndex, which may be -1.
func (t *table[V]) findSuccessor(key *wordKey, previousIndex int) int {
	if index := previousIndex + 1; index > 0 && index < len(t.entries) && t.entries[index].key.encoding == key.encoding {
		return index
	}
	return t.findIndex(key)
}

// sliceBucket returns the one bucket of hash, or nothing.
func (t *table[V]) sliceBucket(hash uint32) []uint32 {
	if len(t.buckets) == 0 {
		return nil
	}
	return t.buckets[hash&uint32(len(t.buckets)-1):][:1]
}

// sliceEntries returns at most count entries, from the first in the chain of hash.
func (t *table[V]) sliceEntries(hash uint32, count int) []entry[V] {
	if start := int(t.getFirstLink(hash)) - 1; start >= 0 {
		return t.entries[start:min(start+count, len(t.entries))]
	}
	return nil
}

func (t *table[V]) prefetchEntries(hash uint32, count int) {
	if entries := t.sliceEntries(hash, count); entries != nil {
		prefetch.IssuePrefetch(entries)
	}
}

// findValue returns the value of key, or nil. The pointer is valid until the next insertion.
func (t *table[V]) findValue(key *wordKey) *V {
	if index := t.findIndex(key); index >= 0 {
		return &t.entries[index].value
	}
	return nil
}

// insertKey appends an entry for a key that is absent, and returns its zero value.
func (t *table[V]) insertKey(key *wordKey) *V {
	if 2*len(t.entries) >= len(t.buckets) {
		t.buckets = make([]uint32, max(minBucketCount, 2*len(t.buckets)))
		for index := range t.entries {
			t.linkEntry(index)
		}
	}
	index := len(t.entries)
	t.entries = append(t.entries, entry[V]{})
	t.entries[index].key = *key
	t.linkEntry(index)
	return &t.entries[index].value
}

// reserveEntries allocates an empty table for entryCount entries.
func (t *table[V]) reserveEntries(entryCount int) {
	t.buckets, t.entries = make([]uint32, max(minBucketCount, 2<<bits.Len(uint(entryCount)))), make([]entry[V], 0, entryCount)
}

// replaceKey gives the entry at index to a key that is absent, and returns its stale value.
func (t *table[V]) replaceKey(index int, key *wordKey) *V {
	replaced := &t.entries[index]
	link := t.getBucket(replaced.key.hash)
	for int(*link) != index+1 {
		link = &t.entries[*link-1].next
	}
	*link, replaced.key = replaced.next, *key
	t.linkEntry(index)
	return &replaced.value
}

func (t *table[V]) linkEntry(index int) {
	bucket := t.getBucket(t.entries[index].key.hash)
	t.entries[index].next, *bucket = *bucket, uint32(index+1)
}

// removeAll keeps the allocations, and takes time proportional to the number of entries.
func (t *table[V]) removeAll() {
	for index := range t.entries {
		*t.getBucket(t.entries[index].key.hash) = 0
	}
	t.entries = t.entries[:0]
}
