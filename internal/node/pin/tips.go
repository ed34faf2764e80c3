package pin

import (
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// tipTally holds the last of the Vote.Headers of each validator: a block that it has indexed, and that is pin_lag above
// its attestation. A validator on another branch that fetches this block has it pin_lag blocks before execution needs it.
type tipTally struct {
	tips      map[quorum.ValidatorIndex]protocol.RawHeader
	threshold int
}

func newTipTally(set *quorum.Set) *tipTally {
	return &tipTally{tips: make(map[quorum.ValidatorIndex]protocol.RawHeader), threshold: set.WeakQuorum()}
}

// recordTip reports whether signer is the (f+1)-th validator with tip, which shows that an honest one holds its branch.
func (t *tipTally) recordTip(signer quorum.ValidatorIndex, tip protocol.RawHeader) bool {
	if t.tips[signer] == tip {
		return false
	}
	t.tips[signer] = tip
	holderCount := 0
	for _, other := range t.tips {
		if other == tip {
			holderCount++
		}
	}
	return holderCount == t.threshold
}
