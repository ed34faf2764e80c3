package observer

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
)

// History is an Observer for the reads of old local blocks.
type History struct{ *Observer }

// CountReplayCacheHits is outputindex.Index.CountReplayCacheHits.
func (h History) CountReplayCacheHits() uint64 { return h.index.CountReplayCacheHits() }

// RetainViews is outputindex.Index.RetainViews. The first call must precede Run.
func (h History) RetainViews(pinHeight bitcoin.Height) { h.index.RetainViews(pinHeight) }

// RestoreOrphanedView indexes the chain of an orphaned pin again if it is too long for GetHistoricalView to rebuild,
// as after a rebuild of the index. It does not block.
func (h History) RestoreOrphanedView(pinHash chainhash.Hash) {
	if pin := h.Headers().Get(pinHash); pin != nil && pin.Height()-h.FindIndexedAncestor(pin).Height() > outputindex.MaxUnflushedBlocks {
		h.updateScheduler(func(s *scheduler) { s.addExpiringBranch(orphaned, pinHash, time.Now()) })
	}
}
