package execution

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/execution/state"
)

// prefetcher runs a block's transactions ahead of its execution, each alone on the parent state,
// and discards the results. That loads their state and outputs into the caches in parallel. It
// follows go-ethereum's state prefetcher, which is unexported and lacks the precompile.
type prefetcher struct {
	environment
	signer types.Signer
	parent *state.Snapshot
	// executingIndex is the transaction that execution has reached.
	executingIndex atomic.Int64
}

// startWorkers returns a function that stops the workers and waits for them.
func (p *prefetcher) startWorkers(ctx context.Context, transactions []*Transaction) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		workerCount := 4 * runtime.GOMAXPROCS(0) / 5
		runInParallel(ctx, workerCount, len(transactions), func(index int) {
			if int64(index) > p.executingIndex.Load() {
				// Execution itself meets and handles every error that matters.
				_ = p.runTransaction(ctx, transactions[index])
			}
		})
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func (p *prefetcher) runTransaction(ctx context.Context, transaction *Transaction) error {
	message, err := core.TransactionToMessage(transaction.Transaction, p.signer, p.header.BaseFee)
	if err != nil {
		return err
	}
	overlay, err := p.parent.NewOverlay()
	if err != nil {
		return err
	}
	machine := p.newMachine(ctx, overlay)
	defer machine.releaseResources()
	_, err = core.ApplyMessage(machine.EVM, message.SkipNonceCheck(), nil)
	return err
}
