package anchoring

import (
	"log/slog"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
)

const (
	// warningInterval is the least time between two warnings of one kind.
	warningInterval = 10 * time.Minute
	// maxMissedIntervals exceeds the gaps that fast blocks or Byzantine publishers cause.
	maxMissedIntervals = 8
)

// reporter logs the conditions that need an operator.
type reporter struct {
	logger        *slog.Logger
	warningTimes  map[string]time.Time // by message
	unfundedCount uint64
}

func (r *reporter) reportStatus(now time.Time, status pinapi.PublisherStatus) {
	if status.IsKeyReplaced {
		r.logWarning(now, "anchor wallet belongs to a replaced key; run `pinchain withdraw-anchor-wallet`, and make the current key the key_file", "balance_satoshis", status.Balance)
	} else if status.UnfundedCount > r.unfundedCount {
		r.unfundedCount = status.UnfundedCount
		r.logWarning(now, "anchor wallet is empty; this validator skips its turns until the address is funded",
			"address", status.Address, "balance_satoshis", status.Balance)
	}
	if rejection := status.Rejection; rejection != nil {
		message := "external peer refused an anchor"
		if rejection.IsRelayPolicy {
			message = "external peer's relay policy refuses anchors"
		}
		r.logWarning(now, message, "peer", rejection.Peer, "reason", rejection.Reason)
	}
	if status.Pending != nil && status.MissedIntervalCount > maxMissedIntervals {
		r.logWarning(now, "no anchor is being mined; each node on the way to the miners "+publisher.RelayRequirement,
			"missed_intervals", status.MissedIntervalCount)
	}
	if pending := status.Pending; pending != nil && pending.IsAtMaxFee {
		r.logWarning(now, "anchor fee has reached max_fee and will not rise further", "txid", pending.Txid, "fee_satoshis", pending.Fee)
	}
}

func (r *reporter) logWarning(now time.Time, message string, attributes ...any) {
	if now.Sub(r.warningTimes[message]) >= warningInterval {
		r.warningTimes[message] = now
		r.logger.Warn(message, attributes...)
	}
}
