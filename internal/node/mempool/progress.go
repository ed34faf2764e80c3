package mempool

import (
	"slices"
	"time"
)

// A voter does not know the age of most transactions, but it knows that of its own entries. They show whether a slow
// leader follows the order: it then executes older entries, at least in the arrival share, and no younger one without a higher tip.

// followsOrder reports whether the blocks in the window show both for waiting, which has tip and was sent to the leader at sentAt.
func (c *capacityModel) followsOrder(waiting *entry, sentAt time.Time, tip int64) (hasProgress bool) {
	// Younger entries of other senders rightly go between the turns of its sender.
	turnStart := selectLater(sentAt, waiting.account.advancedAt)
	for index := range c.blocks {
		usage := &c.blocks[index]
		if levelIndex := usage.countLevelsAbove(tip); levelIndex < len(usage.levels) && usage.levels[levelIndex].lastForwardedAt.After(turnStart) {
			return false
		}
		_, hasServedSender := usage.senders[waiting.Sender]
		hasProgress = hasProgress || hasServedSender || (usage.oldestSequence != 0 && usage.oldestSequence < waiting.sequence)
	}
	return hasProgress
}

// recordAges follows the computation of the levels from paid.
func (u *blockUsage) recordAges(paid []*paidWork) {
	var lastForwardedAt time.Time
	levelIndex := len(u.levels) - 1
	for _, next := range slices.Backward(paid) {
		if u.levels[levelIndex].tip != next.tip {
			levelIndex--
		}
		if e := next.entry; e != nil {
			if u.oldestSequence == 0 || e.sequence < u.oldestSequence {
				u.oldestSequence = e.sequence
			}
			if e.submission != nil {
				lastForwardedAt = selectLater(lastForwardedAt, e.submission.forwardedAt)
			}
		}
		u.levels[levelIndex].lastForwardedAt = lastForwardedAt
	}
}
