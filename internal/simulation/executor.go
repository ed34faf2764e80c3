package simulation

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// maxSpeculationDepth is that of package execution.
	maxSpeculationDepth = 8
	// executionSlice is the CPU time after which a running block's share of the cores is computed again.
	executionSlice = 5 * time.Millisecond
)

// blockRun is the execution of one payload.
type blockRun struct {
	payload *protocol.SealedPayload
	// remaining is the time that it still needs, if each of its threads has a core of speed 1.
	remaining                     time.Duration
	threads                       float64
	isStarted, isDone, isCanceled bool
}

// executor runs each payload once its parent has run, also before it is finalized.
type executor struct {
	// finalized holds the delivered payloads above the head, in order, and speculative the proposals.
	finalized, speculative []*blockRun
}

func (p *process) speculate(payload *protocol.SealedPayload) {
	e := &p.executor
	isKnown := slices.ContainsFunc(e.speculative, func(run *blockRun) bool { return run.payload == payload })
	if !isKnown && payload.Height > p.host.disk.getHeight() && payload.Height <= p.chain.Head().Load().Height()+maxSpeculationDepth {
		e.speculative = append(e.speculative, &blockRun{payload: payload})
		p.startRuns()
	}
}

// executeFinalized cancels the competitors of payload.
func (p *process) executeFinalized(payload *protocol.SealedPayload) {
	e, finalized := &p.executor, &blockRun{payload: payload}
	e.speculative = slices.DeleteFunc(e.speculative, func(run *blockRun) bool {
		if run.payload == payload {
			finalized = run
		}
		isSkipped := run.payload.Height == payload.Height+1 && run.payload.ParentHash != payload.Hash
		run.isCanceled = run != finalized && (run.payload.Height <= payload.Height || isSkipped)
		return run == finalized || run.isCanceled
	})
	e.finalized = append(e.finalized, finalized)
	p.runAfter(0, (*process).commitRuns)
}

// commitRuns moves the head over the finalized payloads that have run.
func (p *process) commitRuns() {
	for e := &p.executor; len(e.finalized) > 0 && e.finalized[0].isDone; {
		payload := e.finalized[0].payload
		e.finalized = e.finalized[1:]
		p.runOnWorker(checkpointWorker, func() { p.finishExecution(payload) })
	}
	p.startRuns()
}

func (p *process) startRuns() {
	e := &p.executor
	if len(e.finalized) > 0 && !e.finalized[0].isDone {
		p.startRun(e.finalized[0])
		return
	}
	for _, run := range e.speculative {
		hasParentRun := slices.ContainsFunc(e.speculative, func(parent *blockRun) bool { return parent.isDone && parent.payload.Hash == run.payload.ParentHash })
		if hasParentRun || run.payload.ParentHash == p.getLastDelivered().Hash {
			p.startRun(run)
		}
	}
}

func (p *process) startRun(run *blockRun) {
	if run.isStarted {
		return
	}
	run.isStarted = true
	run.remaining, run.threads = p.computeExecutionCost(run.payload)
	startedAt := p.now
	p.runSlice(run, func() {
		if !run.isCanceled {
			run.isDone, p.executionTimes[run.payload.Hash] = true, p.now-startedAt
			p.chain.Speculate(run.payload)
			p.commitRuns()
		}
	})
}

// runSlice continues run until it is complete or canceled, and then calls finish.
func (p *process) runSlice(run *blockRun, finish func()) {
	if p.cpu == nil {
		p.runAfter(run.remaining, func(*process) { finish() })
		return
	}
	slice := min(run.remaining, executionSlice)
	delay := time.Duration(float64(slice) * p.cpu.computeSlowdown(p.now, run.threads))
	p.cpu.executionThreads += run.threads
	p.host.cpuTime += time.Duration(float64(slice) * run.threads)
	p.runAfter(delay, func(p *process) {
		p.cpu.executionThreads -= run.threads
		run.remaining -= slice
		if run.remaining == 0 || run.isCanceled {
			finish()
		} else {
			p.runSlice(run, finish)
		}
	})
}

// computeExecutionCost returns the values of blockRun.remaining and blockRun.threads.
func (p *process) computeExecutionCost(payload *protocol.SealedPayload) (duration time.Duration, threads float64) {
	if p.cpu == nil {
		return time.Duration(countBytes(payload.Transactions)*p.config.PayloadScale) * p.config.ExecutionTimePerByte, 1
	}
	load := p.ledger.MeasureLoad(payload)
	total := float64(emptyBlockTime) + float64(load.Total)*totalWorkNanoseconds
	wall := max(float64(emptyBlockTime)+float64(load.Serial)*serialWorkNanoseconds, total/float64(p.cpu.CoreCount))
	return time.Duration(wall), max(total/wall, 1)
}

func countBytes(transactions [][]byte) (byteCount int) {
	for _, raw := range transactions {
		byteCount += len(raw)
	}
	return byteCount
}

func (p *process) finishExecution(payload *protocol.SealedPayload) {
	if p.host.disk.gapEnd > 0 || payload.Height < p.network.GetFirstHeight() {
		return
	}
	p.executeUpTo(payload.Height)
	p.scheduleTick(0)
	p.voteForCheckpoint(payload)
}

// executeUpTo takes no time for the payloads that have not run, as after a restart.
func (p *process) executeUpTo(height protocol.Height) {
	for index := p.chain.Head().Load().Height(); index < height; index++ {
		payload := p.host.disk.payloads[index]
		p.chain.Execute(payload, p.executionTimes[payload.Hash])
		delete(p.executionTimes, payload.Hash)
	}
}
