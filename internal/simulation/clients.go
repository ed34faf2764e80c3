package simulation

import (
	"cmp"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/simulation/pathcheck"
)

var (
	// MissionWork is the mean work of a transaction of the mission mix. The budget admits 8,970 a second.
	MissionWork = protocol.Work{Total: 35_700, Serial: 6800, Bytes: 1530}
	// CostliestWork is that of a transaction that uses the highest gas limit, and conflicts with its predecessor.
	CostliestWork = protocol.Work{Total: int64(params.MaxTxGas), Serial: int64(params.MaxTxGas), Bytes: 300}
)

const (
	// IdleTip is the tip that a node suggests while blocks have room.
	IdleTip = params.GWei / 1000
	// maxTip ends a bidding war.
	maxTip = 1000 * params.GWei
	// retryDelay precedes a client's next attempt, after an error or after its entry node has failed.
	retryDelay = time.Second
	// streamSenderRange separates the senders of different streams.
	streamSenderRange = 1 << 32
)

// Stream is an open-loop source of valid transactions with Poisson arrivals. A client takes the nonce of a refused
// transaction for its next one. If an accepted one fails, it repeats that nonce until an entry node accepts it.
type Stream struct {
	Name     string
	From, To time.Duration
	// Rate is in real transactions a second. If it is 0, the stream is one burst at From.
	Rate float64
	// BurstSize transactions arrive together. If IsChain, they have one sender and consecutive nonces.
	BurstSize int
	IsChain   bool
	// SenderCount senders have equal shares. Zero selects a million with a Zipf distribution.
	SenderCount int
	// A sender keeps its entry node while that works, unless HasRandomEntries.
	HasRandomEntries bool
	// ResendTimeout, unless zero, is the period at which a client also sends an unanswered transaction to a random entry node.
	ResendTimeout time.Duration
	// A transaction offers Tip, plus OutbidPercent of the tip that its entry node reports as competing.
	Tip, OutbidPercent int64
	// Work is that of each transaction. Zero selects MissionWork, and only then Config.TransactionScale applies.
	Work protocol.Work
	// Streams with one Callee have one call class, so different work in them makes the estimates wrong.
	Callee uint64
	// IsVaried draws each transaction's tip from 1 to Tip, and its work from 1 to 100% of Work. Each power of two of that is a call class.
	IsVaried bool
}

// request is a transaction of a Stream.
type request struct {
	transaction
	stream *Stream
	record *pathcheck.Submission
	// tipDiscount is subtracted from Stream.Tip.
	tipDiscount int64
	// isRetry marks a request that repeats a nonce.
	isRetry bool
}

// clients are the senders of a Scenario.
type clients struct {
	random   *rand.Rand
	requests []*request
	// pendingCounts has the weight of each sender's accepted, unanswered transactions.
	pendingCounts map[uint64]int
	openCount     int
}

func (r *scenarioRun) startStream(index int, stream *Stream) {
	// A stream has its own generator, so that all designs get the same arrivals.
	random := rand.New(rand.NewPCG(r.Seed, uint64(100+index)))
	zipf := rand.NewZipf(random, senderExponent, 1, senderCount)
	drawSender := func() uint64 {
		if stream.SenderCount > 0 {
			return uint64(index)*streamSenderRange + random.Uint64N(uint64(stream.SenderCount))
		}
		return uint64(index)*streamSenderRange + zipf.Uint64()
	}
	work, weight := stream.Work, 1
	if work == (protocol.Work{}) {
		work, weight = MissionWork.Scale(int64(r.config.TransactionScale)), r.config.TransactionScale
	}
	burstCount := max(stream.BurstSize/weight, 1)
	var submitBurst func()
	submitBurst = func() {
		if stream.Rate > 0 && r.getElapsed() >= stream.To {
			return
		}
		for sender, count := drawSender(), 0; count < burstCount; count++ {
			if count > 0 && !stream.IsChain {
				sender = drawSender()
			}
			next := &request{stream: stream, transaction: transaction{Transaction: mempooltest.Transaction{
				Sender: sender, Callee: stream.Callee, Work: work, GasLimit: params.MaxTxGas,
			}}}
			if stream.IsVaried {
				percent := 1 + random.Int64N(100)
				next.Work = protocol.Work{Total: work.Total * percent / 100, Serial: work.Serial * percent / 100, Bytes: work.Bytes}
				next.Callee, next.tipDiscount = stream.Callee+uint64(bits.Len64(uint64(percent))), random.Int64N(stream.Tip)
			}
			r.openRequest(next, weight)
		}
		if stream.Rate > 0 {
			r.scheduleAfter(time.Duration(random.ExpFloat64()*float64(burstCount*weight)/stream.Rate*float64(time.Second)), submitBurst)
		}
	}
	r.scheduleAfter(stream.From, submitBurst)
}

func (r *scenarioRun) openRequest(next *request, weight int) {
	next.submittedAt = r.now
	next.record = &pathcheck.Submission{Stream: next.stream.Name, Sender: next.Sender, Work: r.computeAccrualTime(next.Work), Weight: weight, SubmittedAt: r.getElapsed()}
	next.observeAnswer = func(err error) { r.closeRequest(next, err) }
	r.record.Submissions, r.clients.requests = append(r.record.Submissions, next.record), append(r.clients.requests, next)
	r.clients.openCount++
	r.sendRequest(next)
	if next.stream.ResendTimeout > 0 {
		r.scheduleResend(next)
	}
}

// scheduleResend ignores the answers of the further entry nodes.
func (r *scenarioRun) scheduleResend(next *request) {
	r.scheduleAfter(next.stream.ResendTimeout, func() {
		if next.isAnswered {
			return
		}
		if h := r.hosts[r.clients.random.IntN(len(r.hosts))]; r.isWorking(h) && next.record.AcceptedAt > 0 {
			entry := h.process
			entry.runOnWorker(clientWorkers, func() {
				r.chargeTransactions(1, requestTime)
				entry.runSubmission(next.Sender, func() { _, _ = entry.path.SubmitTransaction(next.raw) })
			})
		}
		r.scheduleResend(next)
	})
}

// selectEntry returns the first working, honest validator from a position that depends on the sender.
func (r *scenarioRun) selectEntry(next *request) *process {
	position := rand.NewPCG(r.Seed, next.Sender).Uint64()
	if next.stream.HasRandomEntries {
		position = r.clients.random.Uint64()
	}
	for ; ; position++ {
		if h := r.hosts[position%uint64(len(r.hosts))]; r.isWorking(h) {
			return h.process
		}
	}
}

func (r *scenarioRun) sendRequest(next *request) {
	entry := r.selectEntry(next)
	next.entry = entry
	entry.runOnWorker(clientWorkers, func() {
		r.chargeTransactions(1, requestTime)
		entry.runSubmission(next.Sender, func() {
			if next.entry == entry {
				r.submitRequest(next)
			}
		})
	})
}

// submitRequest selects the nonce and the tip only now, so that a refusal leaves no gap.
func (r *scenarioRun) submitRequest(next *request) {
	entry, record, isNew := next.entry, next.record, next.raw == nil
	if isNew {
		if !next.isRetry {
			next.Nonce = r.workload.nonces[next.Sender]
		}
		next.Tip = next.stream.Tip - next.tipDiscount
		if competing := entry.path.GetCompetingTip(); competing != nil {
			next.Tip = min(next.Tip+competing.Int64()*next.stream.OutbidPercent/100, maxTip)
		}
		r.signTransaction(&next.transaction)
		record.Hash, record.Nonce, record.Tip = next.hash, next.Nonce, next.Tip
	}
	record.IsEntrySlow = r.isSlow(entry.host)
	record.EntryPendingCount, record.SenderPendingCount = len(entry.pending)*r.config.TransactionScale, r.clients.pendingCounts[next.Sender]
	err := entry.acceptTransaction(&next.transaction)
	switch {
	case errors.Is(err, errQueued):
		if isNew {
			next.raw = nil
		}
	case err == nil && isNew:
		r.workload.nonces[next.Sender] = max(r.workload.nonces[next.Sender], next.Nonce+1)
		r.workload.submitted = append(r.workload.submitted, &next.transaction)
		r.clients.pendingCounts[next.Sender] += record.Weight
		record.AcceptedAt = max(r.getElapsed(), 1)
	case err == nil:
		record.AcceptedAt = r.getElapsed()
	case isNew:
		r.closeRequest(next, err)
	default: // The failed entry node may have forwarded it.
		r.closeRequest(next, errors.New(err.Error()))
	}
}

func (r *scenarioRun) closeRequest(closed *request, err error) {
	record, wasAccepted := closed.record, closed.record.AcceptedAt > 0
	record.AnsweredAt, closed.isAnswered = r.getElapsed(), true
	switch {
	case err == nil:
		record.Outcome = pathcheck.Receipt
	case errors.Is(err, mempool.ErrOverloaded):
		record.Outcome = pathcheck.Refused
	default:
		record.Outcome = pathcheck.Unknown
	}
	if wasAccepted {
		r.clients.pendingCounts[closed.Sender] -= record.Weight
	}
	if err == nil || (!wasAccepted && !closed.isRetry) {
		r.clients.openCount--
		return
	}
	r.scheduleAfter(retryDelay, func() {
		r.clients.openCount--
		if !r.isNonceUsed(closed.Transaction) {
			r.openRequest(&request{stream: closed.stream, isRetry: true, transaction: transaction{Transaction: closed.Transaction}}, record.Weight)
		}
	})
}

func (r *scenarioRun) isNonceUsed(spec mempooltest.Transaction) bool {
	newest := slices.MaxFunc(r.listHosts(func(h *host) bool { return h.process != nil }), func(a, b *host) int {
		return cmp.Compare(a.process.receiptHeight, b.process.receiptHeight)
	}).process
	nonce, _ := newest.chain.GetState(newest.receiptHeight).GetNonce(mempooltest.GetAddress(spec.Sender)) // The model has no read errors.
	return nonce > spec.Nonce
}

// failOver sends the requests that wait for one of entries to other validators, after retryDelay.
func (r *scenarioRun) failOver(entries []*host) {
	waiting := slices.DeleteFunc(slices.Clone(r.clients.requests), func(next *request) bool {
		return next.isAnswered || !slices.Contains(entries, next.entry.host)
	})
	r.scheduleAfter(retryDelay, func() {
		for _, next := range waiting {
			if !next.isAnswered {
				next.entry.pending = slices.DeleteFunc(next.entry.pending, func(pending *transaction) bool { return pending == &next.transaction })
				r.sendRequest(next)
			}
		}
	})
}
