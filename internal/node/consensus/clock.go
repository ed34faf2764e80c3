package consensus

import (
	"fmt"
	"time"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// ClockError is the result of Application.VerifyPayload for a valid payload whose timestamp does not fit the
// local clock. It withholds this validator's vote and nothing else: it proves no fault of the leader, and
// counts as success for a payload that is already notarized or finalized. It wraps errkind.ErrUnavailable.
type ClockError struct {
	// Delay is the time until the vote is permitted. It is 0 if IsStale.
	Delay time.Duration
	// IsStale is set if the timestamp or the rules version is too old, so that the vote is never permitted.
	IsStale bool
}

func (e *ClockError) Error() string {
	if e.IsStale {
		return "the rules version or the timestamp is too old"
	}
	return fmt.Sprintf("the timestamp is ahead of the local clock and delays the vote by %s", e.Delay)
}

func (*ClockError) Unwrap() error { return errkind.ErrUnavailable }
