package recovery

import (
	"cmp"
	"context"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/peers"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/watch"
)

// maxDeliveryLength bounds the transactions that are sent before the backlog is read again.
const maxDeliveryLength = 4096

// backlog is immutable.
type backlog struct {
	// transactions lists the signed, unmined sweeps.
	transactions []*wire.MsgTx
	// tipCount is the number of external tips so far, and at least 1.
	tipCount int
}

// relayBacklog delivers each transaction to one peer at once, and again after each new tip, because the peer may have
// evicted it. It repeats what a lost connection has left unacknowledged, and returns when ctx ends.
func relayBacklog(ctx context.Context, set *peers.Set, peer peers.ID, published *watch.Value[backlog]) {
	deliveredTipCounts := make(map[*wire.MsgTx]int)
	for {
		current, changed := published.Watch()
		due := slices.DeleteFunc(slices.Clone(current.transactions), func(transaction *wire.MsgTx) bool { return deliveredTipCounts[transaction] == current.tipCount })
		if len(due) == 0 {
			select {
			case <-changed:
				continue
			case <-ctx.Done():
				return
			}
		}
		slices.SortStableFunc(due, func(a, b *wire.MsgTx) int { return cmp.Compare(deliveredTipCounts[a], deliveredTipCounts[b]) })
		due = due[:min(len(due), maxDeliveryLength)]
		processedCount := set.DeliverTransactions(ctx, peer, due)
		for _, transaction := range due[:processedCount] {
			deliveredTipCounts[transaction] = current.tipCount
		}
		if processedCount < len(due) && !concurrency.Sleep(ctx, pollInterval) {
			return
		}
	}
}
