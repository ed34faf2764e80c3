package liar

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/concurrency"
	"github.com/pinchain/pinchain/internal/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/p2p"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/quorum"
)

const (
	// deadlineMargin covers the execution of a block, and the voters that got a late batch before the leader.
	deadlineMargin = 100 * time.Millisecond
	// maxQueuedBatches bounds the late batches whose delay has not started.
	maxQueuedBatches = 4096
	// latencySampleCount is the inverse weight of one block in the mean finalization latency.
	latencySampleCount = 4
)

// addLeaderFilter applies filter only while this validator leads.
func (l *liar) addLeaderFilter(channel p2p.ChannelID, filter receiveFilter) {
	l.ignoresDuties = true
	l.addReceiveFilter(channel, func(from quorum.ValidatorIndex, message []byte, handle func()) {
		if l.isLeader(l.signer.Index()) {
			filter(from, message, handle)
		} else {
			handle()
		}
	})
}

func dropMessage(quorum.ValidatorIndex, []byte, func()) {}

// installDelayedTransactions ignores a peer's transaction until that peer declares it late. It then waits for the
// inclusion deadline, less the time that it needs to propose and finalize a block.
func installDelayedTransactions(l *liar, told *counter) {
	var finalizationLatency atomic.Int64
	l.proposer.addDeliveryObserver(func(payload *protocol.SealedPayload) {
		sample := min(time.Since(time.UnixMilli(int64(payload.Timestamp))), leadership.InclusionDeadline)
		finalizationLatency.Add((int64(sample) - finalizationLatency.Load()) / latencySampleCount)
	})
	queue := make(chan func(), maxQueuedBatches)
	l.addLeaderFilter(p2p.ChannelTransactions, dropMessage)
	l.addLeaderFilter(p2p.ChannelLateDigests, dropMessage) // The pool would request each delayed batch.
	l.addLeaderFilter(p2p.ChannelLateTransactions, func(_ quorum.ValidatorIndex, _ []byte, handle func()) {
		select {
		case queue <- handle:
		default:
			handle()
		}
	})
	l.services = append(l.services, func(ctx context.Context, _ node.Parts) error {
		var group sync.WaitGroup
		defer group.Wait()
		for {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case handle := <-queue:
				delay := leadership.InclusionDeadline - deadlineMargin - l.config.Consensus.BlockInterval.Duration - time.Duration(finalizationLatency.Load())
				group.Go(func() {
					if concurrency.Sleep(ctx, delay) {
						handle()
						told.countLie()
					}
				})
			}
		}
	})
}
