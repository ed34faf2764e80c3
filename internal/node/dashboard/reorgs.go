package dashboard

import (
	"context"
	"slices"

	"github.com/pinchain/pinchain/client/pinapi"
)

// maxListedReorgs bounds the latest reorgs that are listed, and separately the deep ones before them.
const maxListedReorgs = 8

// reorgHistory reads each record of the append-only list of reorgs once.
type reorgHistory struct {
	readCount uint64
	// olderDeep precedes latest. Both are oldest first.
	olderDeep, latest []pinapi.Reorg
	// droppedPinHeight is the height of the old pin of the last deep reorg that is no longer listed.
	droppedPinHeight uint32
}

// listReorgs returns the latest of totalCount reorgs and the last deep ones before them, oldest first.
func (h *reorgHistory) listReorgs(ctx context.Context, readPage pageReader[pinapi.Reorg], totalCount uint64) ([]pinapi.Reorg, error) {
	for h.readCount < totalCount {
		page, err := readPage(ctx, h.readCount, min(totalCount-h.readCount, pinapi.MaxPageLength))
		if err != nil {
			return nil, err
		}
		if len(page) == 0 {
			break
		}
		for _, reorg := range page {
			h.addReorg(reorg)
		}
	}
	return append([]pinapi.Reorg{}, slices.Concat(h.olderDeep, h.latest)...), nil
}

func (h *reorgHistory) addReorg(reorg pinapi.Reorg) {
	h.readCount++
	if h.latest = append(h.latest, reorg); len(h.latest) <= maxListedReorgs {
		return
	}
	if h.latest[0].Deep {
		h.olderDeep = append(h.olderDeep, h.latest[0])
	}
	if len(h.olderDeep) > maxListedReorgs {
		h.droppedPinHeight, h.olderDeep = h.olderDeep[0].OldPin.Height, h.olderDeep[1:]
	}
	h.latest = h.latest[1:]
}

// findOrphaningReorg returns the first reorg after the acceptance of anchor that forks below it, and false if that one
// may no longer be listed. The pin's height rises with every move, so it orders anchors and reorgs.
func (h *reorgHistory) findOrphaningReorg(anchor pinapi.Anchor) (pinapi.Reorg, bool) {
	if anchor.PinHeight <= h.droppedPinHeight {
		return pinapi.Reorg{}, false
	}
	for _, reorg := range slices.Concat(h.olderDeep, h.latest) {
		if reorg.OldPin.Height >= anchor.PinHeight && reorg.ForkPoint.Height < anchor.ExternalHeight {
			return reorg, true
		}
	}
	return pinapi.Reorg{}, false
}
