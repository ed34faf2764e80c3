package scriptindex

import (
	"sync"
	"sync/atomic"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/common/lru"
)

// tableCache keeps the most recently used tables open. A table is unmapped as soon as it has neither a cache entry
// nor a reader, because queries can open files faster than the garbage collector would unmap them. It is safe for concurrent use.
type tableCache struct {
	capacity int
	mutex    sync.Mutex
	tables   lru.BasicLRU[chainhash.Hash, *sharedTable]
}

// sharedTable counts the cache and each reader as one reference.
type sharedTable struct {
	*table
	referenceCount atomic.Int32
}

func (t *sharedTable) releaseReference() {
	if t.referenceCount.Add(-1) == 0 {
		t.unmapFile()
	}
}

func newTableCache(capacity int) *tableCache {
	return &tableCache{capacity: capacity, tables: lru.NewBasicLRU[chainhash.Hash, *sharedTable](capacity)}
}

// acquireTable returns the table of block, and calls openTable unless it is cached. The caller must call releaseReference.
func (c *tableCache) acquireTable(block chainhash.Hash, openTable func() (*table, error)) (*sharedTable, error) {
	if cached := c.acquireCachedTable(block); cached != nil {
		return cached, nil
	}
	opened, err := openTable()
	if err != nil {
		return nil, err
	}
	added := &sharedTable{table: opened}
	added.referenceCount.Store(2)
	if evicted := c.replaceTable(block, added); evicted != nil {
		evicted.releaseReference()
	}
	return added, nil
}

func (c *tableCache) acquireCachedTable(block chainhash.Hash) *sharedTable {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, isCached := c.tables.Get(block)
	if isCached {
		cached.referenceCount.Add(1)
	}
	return cached
}

// replaceTable returns the table that has left the cache, or nil.
func (c *tableCache) replaceTable(block chainhash.Hash, added *sharedTable) *sharedTable {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	evicted, isCached := c.tables.Peek(block)
	if !isCached && c.tables.Len() == c.capacity {
		_, evicted, _ = c.tables.RemoveOldest()
	}
	c.tables.Add(block, added)
	return evicted
}

func (c *tableCache) removeTable(block chainhash.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if removed, isCached := c.tables.Peek(block); isCached {
		c.tables.Remove(block)
		removed.releaseReference()
	}
}
