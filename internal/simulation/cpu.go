package simulation

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/quorum/quorumtest"
)

// These CPU times are those of a core of speed 1. journal/decisions/transaction-path-simulation.md gives the source of each.
const (
	sendTime, receiveTime = 100 * time.Microsecond, 50 * time.Microsecond
	signTime, verifyTime  = 400 * time.Microsecond, 1300 * time.Microsecond
	// payloadByteTime applies to building or verifying a payload.
	payloadByteTime = 10 * time.Nanosecond
	// An entry node spends requestTime on each client's transaction, and submissionTime more if it accepts it.
	// Of that, validationTime also applies to one that it refuses after recovering the sender.
	requestTime, submissionTime = 112 * time.Microsecond, 188 * time.Microsecond
	// validationTime applies to each transaction of a peer that the pool decodes.
	validationTime = 60 * time.Microsecond
	tickTime       = 20 * time.Microsecond
	// A block takes emptyBlockTime, and these nanoseconds for each unit of protocol.Work.
	emptyBlockTime                              = 3 * time.Millisecond
	totalWorkNanoseconds, serialWorkNanoseconds = 7.4, 8.0
)

// Machine is the hardware of a validator.
type Machine struct {
	CoreCount int
	// Speed is that of each core, relative to the machine of journal/measurements/cpu-roofline.md.
	Speed float64
	// LinkMegabits is the bandwidth in each direction, for one second. Zero selects 1 Gbit/s.
	LinkMegabits int
	// ValidationWait is the time for which a validation of a peer's transaction waits for locks and for the scheduler.
	ValidationWait time.Duration
}

// workerPool stands for goroutines that take jobs from one queue.
type workerPool struct {
	busyUntil []time.Duration
	// queue is not empty only while a task is scheduled for the first idle worker.
	queue []func()
}

func (w *workerPool) findFirstIdle() *time.Duration {
	return &w.busyUntil[slices.Index(w.busyUntil, slices.Min(w.busyUntil))]
}

// workerKind selects a workerPool of a processor.
type workerKind int

const (
	consensusWorker workerKind = iota
	applicationWorker
	checkpointWorker
	tickWorker
	readWorkers
	peerWorkers
	clientWorkers
	sendWorkers
	workerKindCount
)

// processor divides the cores of a Machine equally among its busy workers and execution threads.
type processor struct {
	Machine
	host  *host
	pools [workerKindCount]workerPool
	// executionThreads is the mean number of threads of the running blocks.
	executionThreads float64
}

func newProcessor(h *host, machine Machine) *processor {
	cpu := &processor{Machine: machine, host: h}
	workerCounts := [workerKindCount]int{readWorkers: machine.CoreCount, peerWorkers: machine.CoreCount / 2, clientWorkers: machine.CoreCount, sendWorkers: machine.CoreCount}
	for kind, count := range workerCounts {
		cpu.pools[kind].busyUntil = make([]time.Duration, max(count, 1))
	}
	return cpu
}

// computeSlowdown returns the wall time for each unit of CPU time, once addedThreads run too.
func (c *processor) computeSlowdown(now time.Duration, addedThreads float64) float64 {
	threads := c.executionThreads + addedThreads
	for kind := range c.pools {
		for _, busyUntil := range c.pools[kind].busyUntil {
			if busyUntil > now {
				threads++
			}
		}
	}
	return max(threads/float64(c.CoreCount), 1) * max(c.host.slowdown, 1) / c.Speed
}

// job is the running call of a worker. Its state changes apply at once, and its messages leave after the time that it has used.
type job struct {
	// host is nil outside a job.
	host     *host
	slowdown float64
	elapsed  time.Duration
}

// runOnWorker calls run as soon as a worker of kind is idle. Without Config.Machines that is at once, and takes no time.
func (p *process) runOnWorker(kind workerKind, run func()) {
	if p.cpu == nil {
		run()
		return
	}
	pool := &p.cpu.pools[kind]
	pool.queue = append(pool.queue, run)
	if len(pool.queue) == 1 {
		p.runQueuedJobs(pool)
	}
}

func (p *process) runQueuedJobs(pool *workerPool) {
	for ; len(pool.queue) > 0; pool.queue = pool.queue[1:] {
		busyUntil, outer := pool.findFirstIdle(), p.job
		if *busyUntil > p.now {
			p.runAfter(*busyUntil-p.now, func(p *process) { p.runQueuedJobs(pool) })
			return
		}
		p.job = job{host: p.host, slowdown: p.cpu.computeSlowdown(p.now, 1)}
		pool.queue[0]()
		*busyUntil, p.job, pool.queue[0] = p.now+p.job.elapsed, outer, nil
	}
}

// chargeCPU adds cpuTime to the running job, if there is one.
func (s *Simulation) chargeCPU(cpuTime time.Duration) {
	if s.job.host != nil {
		s.job.host.cpuTime += cpuTime
		s.job.elapsed += time.Duration(float64(cpuTime) * s.job.slowdown)
	}
}

// chargeTransactions is chargeCPU for count transactions, each of which stands for Config.TransactionScale real ones.
func (s *Simulation) chargeTransactions(count int, cpuTime time.Duration) {
	s.chargeCPU(time.Duration(count*s.config.TransactionScale) * cpuTime)
}

// chargeSend returns the time at which a message of from reaches its link.
func (s *Simulation) chargeSend(from *host) time.Duration {
	if from.process == nil || from.process.cpu == nil {
		return s.now
	}
	cpu := from.process.cpu
	busyUntil := cpu.pools[sendWorkers].findFirstIdle()
	*busyUntil = max(*busyUntil, s.now+s.job.elapsed) + time.Duration(float64(sendTime)*cpu.computeSlowdown(s.now, 0))
	from.cpuTime += sendTime
	return *busyUntil
}

// chargingScheme charges the running job with the time of BLS.
type chargingScheme struct {
	quorumtest.Scheme
	simulation *Simulation
}

func (c chargingScheme) Sign(signer quorum.ValidatorIndex, message []byte) quorum.Signature {
	c.simulation.chargeCPU(signTime)
	return c.Scheme.Sign(signer, message)
}

func (c chargingScheme) Verify(message []byte, aggregate quorum.CompressedSignature, signers []quorum.ValidatorIndex) bool {
	c.simulation.chargeCPU(verifyTime)
	return c.Scheme.Verify(message, aggregate, signers)
}
