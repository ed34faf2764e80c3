package simulation

import (
	"errors"
	"time"

	"github.com/pinchain/pinchain/internal/node/mempool"
)

// errQueued ends an attempt whose sender recovery must wait. On a node, the client's goroutine blocks instead.
var errQueued = errors.New("the submission waits for sender recovery")

// recoveries connects a process to a node's mempool.RecoveryQueue.
type recoveries struct {
	// queue is nil without Config.Machines, and for a design that reports no mempool.Load.
	queue *mempool.RecoveryQueue
	// running is nil outside an attempt.
	running *queuedSubmission
}

// queuedSubmission is a client's request on its way through the queue.
type queuedSubmission struct {
	sender  uint64
	attempt func()
	// isWaiting is set from the end of the first attempt until isComplete. refusal is then the queue's result.
	isWaiting, isComplete bool
	refusal               error
}

func (p *process) startRecoveryQueue() {
	load, hasLoad := p.path.(mempool.Load)
	if p.cpu == nil || !hasLoad {
		return
	}
	settings, scale := mempool.NewRecoverySettings(p.cpu.CoreCount), p.config.TransactionScale
	settings.MaxLength, settings.MinRate, settings.Now = settings.MaxLength/scale, settings.MinRate/float64(scale), p.getMonotonicTime
	settings.RunAfter = func(delay time.Duration, call func()) { p.runAfter(delay, func(*process) { call() }) }
	p.recoveries.queue = mempool.NewRecoveryQueue(settings, load)
}

// runSubmission calls attempt, which submits a transaction. If that fails with errQueued, it calls attempt again once the queue has
// granted a worker or has refused. Each sender has an address of its own.
func (p *process) runSubmission(sender uint64, attempt func()) {
	if p.recoveries.queue == nil {
		attempt()
		return
	}
	p.runAttempt(&queuedSubmission{sender: sender, attempt: attempt})
}

func (p *process) runAttempt(submission *queuedSubmission) {
	p.recoveries.running = submission
	submission.attempt()
	p.recoveries.running, submission.isWaiting = nil, !submission.isComplete
	if submission.isComplete && submission.refusal == nil {
		p.runAfter(p.job.elapsed, func(p *process) { p.recoveries.queue.ReleaseWorker() })
	}
}

// runRecovery charges the sender recovery of a client's transaction, unless the queue delays or refuses it.
func (p *process) runRecovery(tip int64) error {
	submission := p.recoveries.running
	if submission != nil && !submission.isComplete {
		p.recoveries.queue.RequestWorker(mempool.Client{Address: submission.sender}, tip, func(refusal error) {
			submission.isComplete, submission.refusal = true, refusal
			if submission.isWaiting {
				p.runAfter(0, func(p *process) { p.runOnWorker(clientWorkers, func() { p.runAttempt(submission) }) })
			}
		})
		if !submission.isComplete {
			return errQueued
		}
	}
	if submission != nil && submission.refusal != nil {
		return submission.refusal
	}
	p.chargeTransactions(1, validationTime)
	return nil
}
