package execution

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/core"

	"github.com/pinchain/pinchain/internal/execution/state"
)

// minOptimisticGas is the least gas limit with which a transaction runs ahead of its turn. Shorter
// ones conflict so often that doing so costs more CPU than it saves time. See journal/parallel-execution.md.
const minOptimisticGas = 1_000_000

// task is one entry of a payload. Its other fields are set when prepared is closed.
type task struct {
	raw      []byte
	prepared chan struct{}

	// transaction and message are set unless rejection is.
	transaction *Transaction
	message     *core.Message
	rejection   error
	// optimistic, if set, is the outcome on the state before the block's first transaction.
	optimistic *outcome
}

// scheduler prepares the tasks of one block in order, on worker goroutines, ahead of the single
// goroutine that applies them. To prepare a task is to recover its sender and, if it is long, to run
// it optimistically. The schedule only decides which tasks have an optimistic outcome, and that is
// used only if running the task in its turn would give the same.
type scheduler struct {
	transactions *TransactionCache
	tasks        []task
	claimedCount atomic.Int64
	// machines has one machine on the forked state for the applying goroutine, then one for each worker.
	machines []*machine
	workers  sync.WaitGroup
	cancel   context.CancelFunc
}

// startScheduler starts a worker for each overlay but the first. The caller must call stopWorkers.
func (e environment) startScheduler(ctx context.Context, transactions *TransactionCache, encodings [][]byte, overlays []*state.Overlay) *scheduler {
	s := &scheduler{transactions: transactions, tasks: make([]task, len(encodings))}
	for index, raw := range encodings {
		s.tasks[index] = task{raw: raw, prepared: make(chan struct{})}
	}
	ctx, s.cancel = context.WithCancel(ctx)
	for _, overlay := range overlays {
		s.machines = append(s.machines, e.newMachine(ctx, overlay))
	}
	for _, machine := range s.machines[1:] {
		s.workers.Go(func() {
			for next := s.claimTask(); next != nil; next = s.claimTask() {
				s.prepareTask(next, machine, true)
			}
		})
	}
	return s
}

// claimTask returns the first unclaimed task, which the caller must prepare, or nil.
func (s *scheduler) claimTask() *task {
	if index := int(s.claimedCount.Add(1)) - 1; index < len(s.tasks) {
		return &s.tasks[index]
	}
	return nil
}

func (s *scheduler) prepareTask(t *task, machine *machine, isAhead bool) {
	defer close(t.prepared)
	if t.transaction, t.rejection = s.transactions.Decode(t.raw); t.rejection != nil {
		return
	}
	t.message, t.rejection = core.TransactionToMessage(t.transaction.Transaction, s.transactions.signer, machine.Context.BaseFee)
	if isAhead && t.rejection == nil && t.message.GasLimit >= minOptimisticGas {
		t.optimistic = new(outcome)
		machine.overlay.AssumeNonce(t.message.From, t.message.Nonce)
		machine.runTransaction(t.message, t.message.GasLimit, t.optimistic)
	}
}

// waitForTask returns the prepared task at index. It prepares tasks itself in place of waiting.
func (s *scheduler) waitForTask(index int) *task {
	awaited := &s.tasks[index]
	for {
		select {
		case <-awaited.prepared:
			return awaited
		default:
		}
		if next := s.claimTask(); next != nil {
			s.prepareTask(next, s.machines[0], next != awaited)
		} else {
			<-awaited.prepared
		}
	}
}

func (s *scheduler) stopWorkers() {
	s.claimedCount.Store(int64(len(s.tasks)))
	s.cancel()
	s.workers.Wait()
	for _, machine := range s.machines {
		machine.releaseResources()
	}
}
