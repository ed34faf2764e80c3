package ordering

import (
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/protocol"
)

// These bounds decide only a vote, never validity, so they are not consensus rules.
const (
	// maxTimestampLead is how far a timestamp may be ahead of the voter's clock. It bounds the chain time
	// that a leader can take from its successors.
	maxTimestampLead protocol.Timestamp = 500
	// maxTimestampAge is how far the timestamp of a payload with transactions may be behind the voter's clock.
	// It bounds the error of a contract's check that a price or a pin is recent.
	maxTimestampAge protocol.Timestamp = 10_000
	// maxEmptyTimestampAge is that bound for any other payload. A follower takes a block that is twice as old
	// for one that its upstream validator has delayed.
	maxEmptyTimestampAge protocol.Timestamp = 30_000
	// maxVoteDelay outlasts every view, and keeps deadlines from overflowing.
	maxVoteDelay protocol.Timestamp = 3_600_000
)

// GetVoteDelay returns how long a validator whose clock reads now must wait before it votes for payload, whose
// parent has parentTimestamp. If isStale, it must not vote at all. The delay is capped at an hour.
func GetVoteDelay(parentTimestamp protocol.Timestamp, payload *protocol.Payload, now protocol.Timestamp) (delay time.Duration, isStale bool) {
	if payload.RulesVersion < protocol.RulesVersion { // Only the certificates of an earlier release carry such a payload.
		return 0, true
	}
	if payload.Timestamp <= now {
		age := now - payload.Timestamp
		return 0, age > maxEmptyTimestampAge || age > maxTimestampAge && len(payload.Transactions) > 0
	}
	// The minimum step is never delayed, so a parent from the future cannot stop the chain.
	lead := payload.Timestamp - now
	if lead <= maxTimestampLead || payload.Timestamp == parentTimestamp+1 {
		return 0, false
	}
	return time.Duration(min(lead-maxTimestampLead, maxVoteDelay)) * time.Millisecond, false
}

// CheckClock returns the result of GetVoteDelay as a *consensus.ClockError, or nil if the vote is permitted now.
func CheckClock(parentTimestamp protocol.Timestamp, payload *protocol.Payload, now protocol.Timestamp) error {
	if delay, isStale := GetVoteDelay(parentTimestamp, payload, now); delay > 0 || isStale {
		return &consensus.ClockError{Delay: delay, IsStale: isStale}
	}
	return nil
}
