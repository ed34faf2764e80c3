package checkpoint

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// maxBlockAge bounds the delay that a Byzantine upstream validator can hide.
	maxBlockAge = time.Minute
	// From maxUnconfirmedAge on, a follower asks all validators for their heights.
	maxUnconfirmedAge = maxBlockAge * 2 / 3
	// confirmRetryDelay bounds the handshakes that a follower causes at each validator.
	confirmRetryDelay = 3 * time.Second
)

// blockAge has a follower's evidence that its latest block is recent.
type blockAge struct {
	// blockTime is the timestamp of the latest block, which a wrong local clock makes appear old.
	blockTime watch.Value[time.Time]
	// confirmedAt is the local time of the last request whose confirmed height the follower has certified.
	confirmedAt atomic.Pointer[time.Time]
}

// estimateAge returns an upper bound of the time for which the latest block has been outdated.
func (b *blockAge) estimateAge(now time.Time) time.Duration {
	age := now.Sub(b.blockTime.Load())
	if confirmedAt := b.confirmedAt.Load(); confirmedAt != nil {
		// The monotonic clock stops while a machine is suspended, and the wall clock can step back.
		age = min(age, max(now.Sub(*confirmedAt), now.Round(0).Sub(*confirmedAt)))
	}
	return age
}

// confirmHeights bounds the age of new blocks whose timestamps appear old, without comparing the clocks of two machines.
func (t *Tracker) confirmHeights(ctx context.Context) {
	warning := rate.Sometimes{Interval: time.Minute}
	for {
		_, changed := t.age.blockTime.Watch()
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
		if t.age.estimateAge(t.config.Now()) < maxUnconfirmedAge {
			continue
		}
		err := t.confirmHeight(ctx)
		warning.Do(func() {
			t.config.Logger.Warn("the latest block appears old: the system clock is ahead, or the upstream validators delay blocks",
				"age", t.config.Now().Sub(t.age.blockTime.Load()).Round(time.Second), "confirmation_error", err)
		})
		concurrency.Sleep(ctx, confirmRetryDelay)
	}
}

func (t *Tracker) confirmHeight(ctx context.Context) error {
	requestedAt := t.config.Now()
	ctx, cancel := context.WithTimeout(ctx, maxBlockAge-maxUnconfirmedAge)
	defer cancel()
	height, err := t.config.FetchCurrentHeight(ctx)
	if err == nil {
		_, err = t.certified.WaitUntil(ctx, func(certified protocol.CertifiedCheckpoint) bool { return certified.Height >= height })
	}
	if err == nil {
		t.age.confirmedAt.Store(&requestedAt)
	}
	return err
}
