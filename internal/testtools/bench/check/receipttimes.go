package check

import (
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// maxClockOffset bounds the difference between the clocks of two record files. Each host writes one file, and
// pinbench admits a host only within 500 ms of the coordinator's clock.
const maxClockOffset = time.Second

// receiptTimes has, by height, a time at which a client had verified a receipt of that block or a later one, or endOfTime.
// It ends after the highest block with a receipt.
type receiptTimes []record.Time

func (r *receiptTimes) addReceipt(height uint64, verifiedAt record.Time) {
	for uint64(len(*r)) <= height {
		*r = append(*r, endOfTime)
	}
	for index := int(height); index >= 0 && (*r)[index] > verifiedAt; index-- {
		(*r)[index] = verifiedAt
	}
}

// mergeReceiptTimes returns the times of all files on the clock of the file at ownIndex.
func mergeReceiptTimes(timesByFile []receiptTimes, ownIndex int) (merged receiptTimes) {
	for fileIndex, times := range timesByFile {
		for height, verifiedAt := range times {
			if fileIndex != ownIndex {
				verifiedAt = verifiedAt.Add(maxClockOffset)
			}
			merged.addReceipt(uint64(height), verifiedAt)
		}
	}
	return merged
}

// checkCoveredReceipts judges an answer which implies that the chain ends at height, or below. It must cover
// every receipt that was verified before requestedAt. No fault excuses it, not even that of a follower's upstream.
func (c *checker) checkCoveredReceipts(times receiptTimes, node uint, answer string, height uint64, requestedAt record.Time) {
	if height < uint64(max(len(times), 1)-1) && times[height+1] < requestedAt {
		c.addViolation(ReadFreshness, "at %s node %d returned %s without block %d, but a client had verified a receipt of that block or a later one %s before",
			requestedAt, node, answer, height+1, requestedAt.Sub(times[height+1]))
	}
}
