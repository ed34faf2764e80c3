package mempool

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol"
)

// Waits advance only to the finalization of the first unexecuted block. On machines that are slower than the work budget, a leader
// could slow that clock with costly transactions. So their excess execution time adds to the wait of an entry with a higher tip.
// The longest such block of each wait is exempt, because the arrival share of an honest leader can fill one.

// maxChargedBlocks exceeds the number of full blocks in an inclusion deadline.
const maxChargedBlocks = 16

// slowBlock is a full block whose durations are slowdownPercent of their chain time.
type slowBlock struct {
	usage           blockUsage
	proposedAt      time.Time
	slowdownPercent time.Duration
}

// slowBlockHistory is in order of height. The waits already include the first chargedCount blocks.
type slowBlockHistory struct {
	blocks       []slowBlock
	chargedCount int
}

func (h *slowBlockHistory) markCharged() {
	h.blocks = slices.Delete(h.blocks, 0, max(len(h.blocks)-maxChargedBlocks, 0))
	h.chargedCount = len(h.blocks)
}

// recordSlowBlock follows capacityModel.addBlock for the block at height.
func (m *Machine) recordSlowBlock(height protocol.Height) {
	block := slowBlock{usage: m.capacity.blocks[len(m.capacity.blocks)-1], slowdownPercent: time.Duration(m.capacity.slowdownPercent)}
	for _, tracked := range m.payloads.payloads {
		if tracked.Height == height && !tracked.finalizedAt.IsZero() && block.usage.getDuration(0) > m.config.BlockInterval {
			block.proposedAt = tracked.proposedAt
			m.slowBlocks.blocks = append(m.slowBlocks.blocks, block)
		}
	}
}

// chargeSlowBlocks adds the excess time of the blocks since the last sweep to the waits of a.
func (s *sweep) chargeSlowBlocks(a *account) {
	if s.slowBlocks.chargedCount == len(s.slowBlocks.blocks) {
		return
	}
	for _, e := range a.entries {
		if e.submission != nil && e.submission.wait > 0 && !e.submission.isHeldBack {
			e.submission.wait += s.computeSlowBlockStep(e, e.submission.forwardedAt)
		}
		if e.isRelayed() {
			e.late.wait += s.computeSlowBlockStep(e, e.late.waitingSince)
		}
	}
}

// computeSlowBlockStep covers the blocks that the current leader proposed after this node had sent e at sentAt.
func (s *sweep) computeSlowBlockStep(e *entry, sentAt time.Time) time.Duration {
	var step, exemptTime time.Duration
	tip, since := s.capacity.limitTip(e.Sender, e.rank.tip), selectLater(sentAt, s.forwarder.leaderChangedAt)
	for index := range s.slowBlocks.blocks {
		block := &s.slowBlocks.blocks[index]
		outbidTime := block.usage.getDuration(0) - block.usage.getDuration(tip)
		if chainTime := outbidTime * 100 / block.slowdownPercent; chainTime >= s.config.BlockInterval && block.proposedAt.After(since) {
			if index >= s.slowBlocks.chargedCount {
				step += min(outbidTime-chainTime, exemptTime)
			}
			exemptTime = max(outbidTime-chainTime, exemptTime)
		}
	}
	if step == 0 || sentAt.IsZero() {
		return 0
	}
	return step * max(s.computeWaitRate(e, sentAt, tip), 0) / maxWaitRate
}
