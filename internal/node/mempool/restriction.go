package mempool

import (
	"errors"

	"github.com/ethereum/go-ethereum/core"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

// RestrictedSenderBytes cost about as much gas in logs as it costs to drain and fund a sender.
const RestrictedSenderBytes = 4 << 10

// countChargedBytes counts the recovery of each authority as 1 KiB, so a restricted sender gets three.
func countChargedBytes(byteCount, authorizationCount int) int {
	return byteCount + authorizationCount<<10
}

// CountChargedBytes returns the size of transaction as RestrictedSenderBytes counts it.
func CountChargedBytes(transaction *execution.Transaction) int {
	return countChargedBytes(len(transaction.Raw), len(transaction.SetCodeAuthorizations()))
}

// restriction bounds the stored bytes of entries that become invalid between their selection and their execution. Any
// transaction can change the balance and nonce of a sender with EIP-7702 code, so no forecast covers such a sender.
// Each maxTransactionBytes that blocks skip for a nonce or a balance limit these senders to RestrictedSenderBytes
// for one second, up to a quarter of submissionLifetime. That depends only on blocks, so the leader and the witnesses agree on it.
type restriction struct {
	until protocol.Timestamp
	// unrestrictedHeight is that of the last block without a restriction.
	unrestrictedHeight protocol.Height
	// restrictedHeights has each recent restricted height at that height modulo its length.
	restrictedHeights [256]protocol.Height
}

func (r *restriction) isRestricted(height protocol.Height) bool {
	return height > 0 && r.restrictedHeights[height%protocol.Height(len(r.restrictedHeights))] == height
}

// addBlock ignores a block that was selected during a restriction, so that every restriction ends.
func (r *restriction) addBlock(parent, block *execution.Block, capacity *protocol.Capacity) {
	if parent.Payload.Timestamp >= r.until {
		r.until, r.unrestrictedHeight = parent.Payload.Timestamp, parent.Height()
	}
	if block.Height() <= r.unrestrictedHeight+2*capacity.CountWindowBlocks() {
		byteCount := 0
		for _, skipped := range block.Skipped {
			if isSenderStateError(skipped.Reason) {
				byteCount += countChargedBytes(skipped.ByteCount, skipped.AuthorizationCount)
			}
		}
		r.until = min(r.until+protocol.Timestamp(1000*byteCount/maxTransactionBytes), block.Payload.Timestamp+protocol.Timestamp(submissionLifetime.Milliseconds()/4))
	}
	if block.Payload.Timestamp < r.until {
		r.restrictedHeights[block.Height()%protocol.Height(len(r.restrictedHeights))] = block.Height()
	}
}

func isSenderStateError(reason error) bool {
	return errors.Is(reason, core.ErrNonceTooLow) || errors.Is(reason, core.ErrNonceTooHigh) || IsBalanceError(reason)
}

// IsBalanceError reports whether execution skipped an entry with reason because its sender could not afford it.
func IsBalanceError(reason error) bool {
	return errors.Is(reason, core.ErrInsufficientFunds) || errors.Is(reason, core.ErrInsufficientFundsForTransfer)
}

// IsRestricted reports whether delegated senders were restricted after the block at height, which is one of the last 256 executed ones.
func (p *Pool) IsRestricted(height protocol.Height) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.restriction.isRestricted(height)
}
