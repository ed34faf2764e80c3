package anchoring

import (
	"log/slog"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
)

// warningInterval is the least time between two warnings of one kind.
const warningInterval = 10 * time.Minute

// reporter logs the conditions that need an operator.
type reporter struct {
	logger        *slog.Logger
	warningTimes  map[string]time.Time // by message
	unfundedCount uint64
}

func (r *reporter) reportStatus(now time.Time, status pinapi.PublisherStatus) {
	if status.UnfundedCount > r.unfundedCount {
		r.unfundedCount = status.UnfundedCount
		r.logWarning(now, "anchor wallet is empty; this validator skips its turns until the address is funded",
			"address", status.Address, "min_satoshis", status.MinCoinValue)
	}
	if rejection := status.Rejection; rejection != nil {
		message := "external peer refused an anchor"
		if rejection.IsRelayPolicy {
			message = "external peer's relay policy refuses anchors; it must accept an OP_RETURN above 80 bytes (btcd: --relaynonstd, Bitcoin Core: -datacarriersize=256)"
		}
		r.logWarning(now, message, "peer", rejection.Peer, "reason", rejection.Reason)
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
