package checker

import (
	"testing"
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/check"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

func TestReadCoversEveryEarlierReceipt(t *testing.T) {
	const followerIndex, violation = 4, "a client had verified a receipt"
	s := runScript(t)
	// The lookup is at block s.claim, whose child has a receipt.
	delayLookup := func(h *history, delay time.Duration) {
		h.Reads[0].ScheduledAt = getPollTime(s.duplicateClaim).Add(delay)
		h.Reads[0].AnsweredAt = h.Reads[0].ScheduledAt.Add(time.Second)
	}
	s.requireTolerated(t, "receipt during the lookup", func(h *history) { delayLookup(h, -time.Nanosecond) })
	s.requireViolation(t, "lookup after a receipt", check.ReadFreshness, violation, func(h *history) { delayLookup(h, time.Nanosecond) })
	s.requireViolation(t, "receipt of a later block only", check.ReadFreshness, violation, func(h *history) {
		delayLookup(h, 0)
		h.Submissions[len(h.Submissions)-1].AnsweredAt = getPollTime(s.claim)
	})
	s.requireViolation(t, "follower of a lying upstream", check.ReadFreshness, "node 4 returned a lookup", func(h *history) {
		delayLookup(h, time.Nanosecond)
		h.Reads[0].Validator = followerIndex
		h.addFault(record.EffectLying, s.claim, time.Minute, 0)
	})
	s.requireTolerated(t, "lookup at a liar", func(h *history) {
		delayLookup(h, time.Nanosecond)
		h.addFault(record.EffectLying, s.claim, time.Second, h.Reads[0].Validator)
	})

	// The probes are in another file than the receipts, and so may have another clock.
	delayProbe := func(h *history, delay time.Duration) {
		h.Probes[s.claim].RequestedAt = getPollTime(s.duplicateClaim).Add(delay)
	}
	s.requireTolerated(t, "probe within the clock offset", func(h *history) { delayProbe(h, time.Second) })
	s.requireViolation(t, "probe after a receipt", check.ReadFreshness, violation, func(h *history) { delayProbe(h, time.Second+time.Nanosecond) })
}
