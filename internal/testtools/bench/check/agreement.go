package check

import (
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// checkHeader requires that blocks, which different validators served, form one hash chain, and that
// each header commits to its block's summary.
func (c *checker) checkHeader(block *record.Block) {
	header, height := block.Header, len(c.blocks)
	if header.Hash() != block.Hash || header.ParentBeaconRoot == nil || *header.ParentBeaconRoot != block.Pin.Hash || header.Time != block.TimestampMs/1000 {
		c.addViolation(Agreement, "the header of block %d contradicts the hash, pin or timestamp in its summary", height)
	}
	if height == 0 {
		if header.MixDigest != c.network.GenesisHash {
			c.addViolation(Agreement, "block 0 commits to genesis hash %s, expected %s", header.MixDigest, c.network.GenesisHash)
		}
		return
	}
	parent := c.blocks[height-1]
	if header.ParentHash != parent.hash {
		c.addViolation(Agreement, "block %d has parent hash %s, but block %d has hash %s", height, header.ParentHash, height-1, parent.hash)
	}
	if block.TimestampMs <= parent.timestampMs {
		c.addViolation(Agreement, "block %d has timestamp %d ms, expected more than its parent's %d ms", height, block.TimestampMs, parent.timestampMs)
	}
}

// checkStatuses compares everything that honest validators reported during the run with the chain
// that they held after it.
func (c *checker) checkStatuses() {
	previous, excused := make(map[uint]*record.ValidatorStatus), make(map[corruption]bool)
	for _, status := range c.statuses {
		if status.Error != "" {
			continue
		}
		earlier := previous[status.Validator]
		previous[status.Validator] = status
		if earlier == nil || earlier.CertifiedHash != status.CertifiedHash {
			c.addChecked(Agreement, 1)
		}
		// A node that computes another result never shows it, but executes the chain again.
		if earlier != nil && status.ExecutedHeight < earlier.ExecutedHeight && !c.excuseDecrease(status.Validator, interval{earlier.Time, status.Time}, excused) {
			c.addViolation(Agreement, "at %s the executed height of validator %d fell from %d to %d without an injected fault",
				status.Time, status.Validator, earlier.ExecutedHeight, status.ExecutedHeight)
		}
		c.checkStatus(status)
	}
}

// corruption is the part of one validator in a fault with record.EffectCorruption.
type corruption struct {
	faultIndex int
	validator  uint
}

// excuseDecrease reports whether a fault explains a decrease of validator's executed height in period. A corruption
// explains only one, and is then added to excused.
func (c *checker) excuseDecrease(validator uint, period interval, excused map[corruption]bool) bool {
	if c.mayHaveRestarted(validator, period) {
		return true
	}
	cause := corruption{c.findFault(validator, period, record.EffectCorruption), validator}
	isExcused := cause.faultIndex >= 0 && !excused[cause]
	excused[cause] = true
	return isExcused
}

func (c *checker) checkStatus(status *record.ValidatorStatus) {
	block := c.getBlock(status.CertifiedHeight)
	if block == nil || block.hash != status.CertifiedHash || block.reportedPin.ExternalBlock != status.Pin {
		c.addViolation(Agreement, "at %s validator %d reported block %d with hash %s and pin %s, which the finalized chain does not contain",
			status.Time, status.Validator, status.CertifiedHeight, status.CertifiedHash, formatExternalBlock(status.Pin))
		if status.SuperfinalHeight > c.blocks[len(c.blocks)-1].superfinalHeight {
			c.addViolation(Superfinal, "at %s validator %d reported superfinal height %d, which has reverted", status.Time, status.Validator, status.SuperfinalHeight)
		}
		return
	}
	hasNoState := status.Syncing && status.SuperfinalHeight == 0 && status.AnchoredHeight == 0
	if !hasNoState && (status.SuperfinalHeight != block.superfinalHeight || status.AnchoredHeight != block.anchoredHeight) {
		c.addViolation(Superfinal, "validator %d reported superfinal height %d and anchored height %d in block %d, expected %d and %d",
			status.Validator, status.SuperfinalHeight, status.AnchoredHeight, block.Height, block.superfinalHeight, block.anchoredHeight)
	}
}

func (c *checker) checkReplays() {
	for _, replay := range c.replays {
		switch block := c.getBlock(replay.Height); {
		case replay.Error != "":
			c.addViolation(Replay, "the replay failed: %s", replay.Error)
		case block == nil || block.hash != replay.BlockHash:
			c.addViolation(Replay, "the replay derived block %d with hash %s, which the finalized chain does not contain", replay.Height, replay.BlockHash)
		default:
			c.addChecked(Replay, int(replay.Height))
		}
	}
}
