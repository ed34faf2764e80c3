package observer

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// headerChain keeps the header tree and the header log in step. A header is in the log before it
// is in the tree, so a Sync of the store covers every node that the caller has seen.
type headerChain struct {
	tree   *headertree.Tree
	store  blockStore
	height atomic.Uint32
	// mutex makes addHeaders atomic, so that the log has every parent before its children.
	mutex sync.Mutex
}

// loadHeaderChain leaves out damaged headers and their descendants. They are appended again when
// they are next received.
func loadHeaderChain(store blockStore, config Config) (*headerChain, error) {
	headers, damagedCount, err := store.ReadHeaders()
	if err != nil {
		return nil, err
	}
	chain := &headerChain{tree: headertree.New(config.Params), store: store}
	unlinkedCount := 0
	for header := range slices.Chunk(headers, 1) {
		if chain.insertHeaders(header) != nil {
			unlinkedCount++
		}
	}
	if damagedCount+unlinkedCount > 0 {
		config.Logger.Warn("skipped entries of the external header log", "damaged", damagedCount, "unlinked", unlinkedCount)
	}
	return chain, nil
}

// addHeaders verifies and stores a chain of headers. It returns errkind.ErrUnavailable if the first
// parent is unknown.
func (c *headerChain) addHeaders(headers []wire.BlockHeader) error {
	if len(headers) == 0 {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	parent := c.tree.Get(headers[0].PrevBlock)
	if parent == nil {
		return errkind.Unavailablef("external header %s is unknown", headers[0].PrevBlock)
	}
	nodes, err := c.tree.VerifyHeaders(parent, headers)
	if err != nil {
		return err
	}
	firstNew := slices.IndexFunc(nodes, func(node *headertree.Node) bool { return c.tree.Get(node.Hash()) == nil })
	if firstNew < 0 {
		return nil
	}
	if err := c.store.AppendHeaders(headers[firstNew:]); err != nil {
		return err
	}
	return c.insertHeaders(headers[firstNew:])
}

func (c *headerChain) insertHeaders(headers []wire.BlockHeader) error {
	nodes, err := c.tree.AddHeaders(headers)
	if err == nil {
		c.height.Store(uint32(max(c.getHeight(), nodes[len(nodes)-1].Height())))
	}
	return err
}

// getHeight returns the height of the highest header.
func (c *headerChain) getHeight() bitcoin.Height { return bitcoin.Height(c.height.Load()) }
