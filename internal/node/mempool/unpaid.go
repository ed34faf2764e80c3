package mempool

import (
	"errors"

	"github.com/ethereum/go-ethereum/core"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// unpaidBytesPerSecond is the mean rate at which large entries of delegated senders may be ordered and then skipped.
	unpaidBytesPerSecond = maxTransactionBytes
	// maxRestrictionMilliseconds keeps a restriction well below submissionLifetime.
	maxRestrictionMilliseconds = 30_000
	// restrictedSenderBytes cost about as much gas in logs as it costs to drain and fund a sender.
	restrictedSenderBytes = 4 << 10
)

// unpaidLimiter bounds the stored bytes of entries that become invalid between their selection and their execution. Any
// transaction can change the balance and nonce of a sender with EIP-7702 code, so no forecast covers such a sender. During a
// restriction, only its first restrictedSenderBytes are executable. The limiter depends only on blocks, so that the leader
// and the voters agree on it.
type unpaidLimiter struct {
	restrictedUntil protocol.Timestamp
	// unrestrictedHeight is that of the last head without a restriction.
	unrestrictedHeight protocol.Height
}

func (l *unpaidLimiter) isRestricted(head *execution.Block) bool {
	return head.Payload.Timestamp < l.restrictedUntil
}

// addBlock ignores a block that was selected during a restriction, so that every restriction ends.
func (l *unpaidLimiter) addBlock(parent, block *execution.Block) {
	if !l.isRestricted(parent) {
		l.restrictedUntil, l.unrestrictedHeight = parent.Payload.Timestamp, parent.Height()
	}
	if block.Height() > l.unrestrictedHeight+maxProposalLead {
		return
	}
	byteCount := 0
	for _, skipped := range block.Skipped {
		if isSenderStateError(skipped.Reason) {
			byteCount += skipped.ByteCount
		}
	}
	l.restrictedUntil = min(l.restrictedUntil+protocol.Timestamp(1000*byteCount/unpaidBytesPerSecond), block.Payload.Timestamp+maxRestrictionMilliseconds)
}

func isSenderStateError(reason error) bool {
	return errors.Is(reason, core.ErrNonceTooLow) || errors.Is(reason, core.ErrNonceTooHigh) ||
		errors.Is(reason, core.ErrInsufficientFunds) || errors.Is(reason, core.ErrInsufficientFundsForTransfer)
}
