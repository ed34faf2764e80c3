package execution

import (
	"math"
	"sync"

	"github.com/ethereum/go-ethereum/common/lru"
)

// sizedCache is an LRU cache that bounds the summed size of its values. It is safe for concurrent use.
type sizedCache[K comparable, V any] struct {
	maxBytes      int
	estimateBytes func(V) int

	mutex     sync.Mutex
	entries   lru.BasicLRU[K, V]
	usedBytes int
}

func newSizedCache[K comparable, V any](maxBytes int, estimateBytes func(V) int) *sizedCache[K, V] {
	return &sizedCache[K, V]{maxBytes: maxBytes, estimateBytes: estimateBytes, entries: lru.NewBasicLRU[K, V](math.MaxInt)}
}

func (c *sizedCache[K, V]) getValue(key K) (V, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries.Get(key)
}

// addValue inserts value unless key is present. It never evicts the new value.
func (c *sizedCache[K, V]) addValue(key K, value V) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries.Contains(key) {
		return
	}
	c.entries.Add(key, value)
	c.usedBytes += c.estimateBytes(value)
	for c.usedBytes > c.maxBytes && c.entries.Len() > 1 {
		_, evicted, _ := c.entries.RemoveOldest()
		c.usedBytes -= c.estimateBytes(evicted)
	}
}

func (c *sizedCache[K, V]) removeValue(key K) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if value, exists := c.entries.Peek(key); exists {
		c.entries.Remove(key)
		c.usedBytes -= c.estimateBytes(value)
	}
}
