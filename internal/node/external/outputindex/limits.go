package outputindex

import (
	"time"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
)

// MaxUnflushedBlocks is the most blocks of one chain that are held only in memory. It bounds the
// deltas that a lookup probes, and the blocks that must be connected again after a restart.
const MaxUnflushedBlocks = 80

// limits are constants that tests reduce.
type limits struct {
	// retainedBlocks is the number of newest blocks that a flush leaves in memory, so that ordinary
	// reorgs never create a branch in the base.
	retainedBlocks int
	// minFlushBlocks is the smallest flush. 32 full blocks are about 50 MB of sorted records.
	minFlushBlocks     int
	maxUnflushedBlocks int
	// viewMargin is how far below the executed pin views remain available, for calls at recent
	// local blocks.
	viewMargin bitcoin.Height
	// maxFlushPause bounds the random pause before each write of a paced flush. At 40 million outputs
	// a flush has about 9 writes, and the next one is due after a minute.
	maxFlushPause time.Duration
	// shardCount and maxRotationCommits configure the store.
	shardCount, maxRotationCommits int
	// cacheChunkBits gives the unspentCache cacheChunkCount<<cacheChunkBits records. 2 million take 208 MiB.
	cacheChunkBits int
	// restoreBatchVersions is the number of versions from undo files after which LowerFloor commits them.
	restoreBatchVersions int
}

func getDefaultLimits() limits {
	return limits{
		retainedBlocks:       16,
		minFlushBlocks:       32,
		maxUnflushedBlocks:   MaxUnflushedBlocks,
		viewMargin:           256,
		maxFlushPause:        8 * time.Second,
		shardCount:           256,
		maxRotationCommits:   128,
		cacheChunkBits:       11,
		restoreBatchVersions: 1 << 19,
	}
}

// getMaxDeltaCount bounds the deltas of all chains. It leaves room for the chains of the executed
// pin, of the block with the most work, and of the block being connected.
func (l limits) getMaxDeltaCount() int { return 3 * l.maxUnflushedBlocks }

// getExpiryHeight returns that of a generation whose base ends at tip. It serves views up to its
// highest possible delta, and is kept for the margin after that.
func (l limits) getExpiryHeight(tip, executedPin *headertree.Node) bitcoin.Height {
	return max(tip.Height()+bitcoin.Height(l.maxUnflushedBlocks), executedPin.Height()) + l.viewMargin
}
