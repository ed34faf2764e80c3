package execution

import (
	"context"
	"math/big"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/platform/longwork"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// maxPrefetchWorkers is the number of a payload's transactions that may wait for the disk at once.
	maxPrefetchWorkers = 32
	// minStateWaitTime is the wait for the state's disk, from one block to the next, that costs more than a second execution.
	minStateWaitTime = 10 * time.Millisecond
	// minDiskReadBytes must be read from a device meanwhile. Otherwise the reads waited for a core, which a prefetch would make worse.
	minDiskReadBytes = 64 << 10
)

// prefetcher overlaps the disk reads of a payload, which its execution would make one at a time. It runs the transactions
// concurrently on an earlier state, and discards the results, so it only fills caches. It is safe for concurrent use.
type prefetcher struct {
	// isNeeded means that the last block depended on a disk.
	isNeeded                             atomic.Bool
	lastStateWaitTime, lastDiskReadBytes atomic.Int64
	// cores has an element for each worker of any payload that is computing. Its capacity bounds their CPU time.
	cores chan struct{}
}

func newPrefetcher(threadCount int) *prefetcher {
	return &prefetcher{cores: make(chan struct{}, max(1, threadCount-1))}
}

// observeBlock decides from the inputs of a block whether later payloads are prefetched.
func (p *prefetcher) observeBlock(view bitcoin.View, parent *state.Snapshot) {
	totalWaitTime, totalReadBytes := parent.GetDiskWaitTime(), process.CountDiskReadBytes()
	waitTime := totalWaitTime - time.Duration(p.lastStateWaitTime.Swap(int64(totalWaitTime)))
	readBytes := totalReadBytes - p.lastDiskReadBytes.Swap(totalReadBytes)
	p.isNeeded.Store(convertToDiskView(view) != nil || (waitTime >= minStateWaitTime && readBytes >= minDiskReadBytes))
}

// convertToDiskView returns nil if view is in memory.
func convertToDiskView(view bitcoin.View) bitcoin.DiskView {
	if diskView, isOnDisk := view.(bitcoin.DiskView); isOnDisk && diskView.ExceedsMemory() {
		return diskView
	}
	return nil
}

// prefetchRun is the prefetch of one payload.
type prefetchRun struct {
	environment
	cores   chan struct{}
	state   *state.Snapshot
	decoder *entryDecoder

	workers                        sync.WaitGroup
	workerCount, claimedEntryCount atomic.Int64
}

// startPrefetch prefetches for payload on the state and at the pin of ancestor, if that is needed, until stop is called.
// A failure only ends the prefetch. The execution of payload reports it.
func (p *processor) startPrefetch(ctx context.Context, ancestor *derivedBlock, payload *protocol.SealedPayload, decoder *entryDecoder) (stop func()) {
	if !p.prefetcher.isNeeded.Load() || len(payload.Transactions) == 0 {
		return func() {}
	}
	ctx, stop = context.WithCancel(ctx)
	p.workers.Go(func() {
		rules, rulesErr := protocol.GetRules(payload.RulesVersion)
		network, networkErr := p.network.Epochs.Get(payload.Epoch)
		if rulesErr != nil || networkErr != nil {
			return
		}
		// A later pin has the same records on disk, but may be unavailable, or ahead of the index's cache.
		viewCtx, refuseLongWork := context.WithCancel(ctx)
		defer refuseLongWork()
		view, err := p.views.GetHistoricalView(longwork.WithHook(viewCtx, refuseLongWork), ancestor.Payload.Pin.Hash)
		if err != nil {
			return
		}
		defer view.Release()
		if diskView := convertToDiskView(view); diskView != nil {
			diskView.EnableCacheFill()
		}
		header := newHeader(network, payload)
		header.BaseFee = new(big.Int).Set(ancestor.BaseFee())
		run := &prefetchRun{environment: p.newEnvironment(rules, header, view), cores: p.prefetcher.cores, state: ancestor.state, decoder: decoder}
		for range cap(run.cores) {
			run.addWorker(ctx)
		}
		run.workers.Wait()
	})
	return stop
}

// addWorker starts a worker, if the limit allows it and an entry is left.
func (r *prefetchRun) addWorker(ctx context.Context) {
	if int(r.claimedEntryCount.Load()) < len(r.decoder.entries) && r.workerCount.Add(1) <= maxPrefetchWorkers {
		r.workers.Go(func() { r.runWorker(ctx) })
	}
}

// waitForDisk gives the core of the calling worker to another during wait.
func (r *prefetchRun) waitForDisk(ctx context.Context, wait func()) {
	<-r.cores
	r.addWorker(ctx)
	wait()
	r.cores <- struct{}{}
}

func (r *prefetchRun) runWorker(ctx context.Context) {
	waitForDisk := func(wait func()) { r.waitForDisk(ctx, wait) }
	environment, view := r.environment, &prefetchView{DiskView: convertToDiskView(r.view), waitForDisk: waitForDisk}
	if view.DiskView != nil {
		environment.view = view
	}
	m := environment.newMachine(ctx, r.state.NewPrefetchOverlay(waitForDisk))
	defer m.releaseResources()
	var discarded outcome
	claimIndexes(ctx, &r.claimedEntryCount, len(r.decoder.entries), func(index int) {
		r.cores <- struct{}{}
		defer func() { <-r.cores }()
		if ctx.Err() == nil && discarded.err == nil {
			r.runEntry(m, view, index, &discarded)
		}
	})
}

// runEntry ignores an entry that is invalid, or whose sender could not pay for it in r.state.
func (r *prefetchRun) runEntry(m *machine, view *prefetchView, index int, result *outcome) {
	transaction, err := r.decoder.decodeEntry(index)
	if err != nil {
		return
	}
	message, err := core.TransactionToMessage(transaction.Transaction, r.decoder.cache.signer, r.header.BaseFee)
	if err != nil || m.overlay.GetBalance(message.From).CmpBig(transaction.Cost()) < 0 {
		m.overlay.Reset()
		return
	}
	for _, view.remainingWaitCount = range []int{firstRunWaitCount, secondRunWaitCount} {
		m.overlay.AssumeSender(message.From, message.Nonce, transaction.Cost(), nil)
		if m.runTransaction(message, message.GasLimit, result); result.err != nil {
			return
		}
		predictionCount := view.finishPredictions()
		mayHaveEndedEarly := predictionCount == 1 || (predictionCount > 1 && result.status == types.ReceiptStatusFailed)
		if !mayHaveEndedEarly {
			return
		}
	}
}
