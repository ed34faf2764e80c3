package node

import (
	"time"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/statesync/history"
	"github.com/pinchain/pinchain/internal/protocol"
)

// countBlocksInSpan returns the number of blocks up to height that cover span, at the block interval of each of their epochs.
// It continues epoch 0 below the genesis.
func (c Config) countBlocksInSpan(epochs *protocol.Epochs, height protocol.Height, span time.Duration) uint64 {
	for last := height; ; {
		epoch := epochs.GetByHeight(last)
		interval, blockCount := c.GetBlockInterval(epoch), uint64(last+1-epoch.GetFirstHeight())
		if remainingCount := uint64(span / interval); remainingCount <= blockCount || epoch.Epoch() == 0 {
			return uint64(height-last) + remainingCount
		}
		span, last = span-time.Duration(blockCount)*interval, epoch.GetFirstHeight()-1
	}
}

// BuildRetention returns the meaning of sync.retained_blocks in a network with epochs.
func (c Config) BuildRetention(epochs *protocol.Epochs) gaps.Retention {
	span := c.Sync.RetainedBlocks
	if span.Duration == 0 {
		return gaps.RetainBlocks(span.Count)
	}
	return func(height protocol.Height) uint64 {
		return max(c.countBlocksInSpan(epochs, height, span.Duration), history.MinRetainedBlocks)
	}
}
