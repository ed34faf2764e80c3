package forwarding

import (
	"errors"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution/senderhint"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// A signature with a hint is the cheaper the longer its batch is. So the messages of all peers are merged into batches of up
// to mempool.MaxBatchWeight. A shorter batch follows its predecessor after maxMergeDelay times the network's load.
const maxMergeDelay = 20 * time.Millisecond

// maxValidationDelay is the time that witnesses allow for the way of a relay into the pool.
const maxValidationDelay = 200 * time.Millisecond

var errWrongHint = errkind.Invalidf("a forwarded transaction has a wrong sender hint")

// Receiver is the side of the leader. It is safe for concurrent use.
//
// The peers that wait get equal weights of a batch, so a third of the validators gets at most a third, whatever they send. A peer's
// two queues share its part. So a new leader starts with the best of every entry node's backlog, and a high tip overtakes that backlog.
//
// Only a leader validates. Another validator keeps what it receives for a short time, because its term may be about to start.
type Receiver struct {
	config      mempool.Config
	environment mempool.Environment
	pool        *mempool.Pool
	seed        maphash.Seed

	mutex sync.Mutex
	// peers is indexed by validator.
	peers []peer
	// waiting has the peers with items in the order of their turns.
	waiting []*peer
	// isLeading dates from the last tick. leadingSince is the time of the tick that set it.
	isLeading    bool
	leadingSince time.Time
	// queuedWeight is that of all queues. Each of pendingJobCount jobs will take a batch of it.
	queuedWeight, pendingJobCount int
	nextMergeAt                   time.Time
	// queuedSince is the time since which queuedWeight has been positive, or nil. Consensus reads it without the mutex.
	queuedSince atomic.Pointer[time.Time]
	// saturatedUntil is nil, or follows the last validation that has delayed a transaction.
	saturatedUntil atomic.Pointer[time.Time]
}

// NewReceiver returns a receiver that fills pool.
func NewReceiver(config mempool.Config, environment mempool.Environment, pool *mempool.Pool) *Receiver {
	r := &Receiver{config: config, environment: environment, pool: pool, seed: maphash.MakeSeed()}
	r.EnterEpoch(config.Network)
	return r
}

// EnterEpoch drops the queued transactions. It must not overlap with ReceiveBatch, whose peer belongs to one epoch.
func (r *Receiver) EnterEpoch(network *protocol.Network) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.peers, r.waiting, r.queuedWeight = make([]peer, network.ValidatorSet.Size()), nil, 0
	r.queuedSince.Store(nil)
}

// ReceiveBatch queues the result of mempool.SplitMessage for a validator's message of mempool.KindForwarded or
// mempool.KindRelayed. It does not block. An invalid transaction is reported later, to Environment.ReportInvalid.
func (r *Receiver) ReceiveBatch(from quorum.ValidatorIndex, kind mempool.MessageKind, encodings [][]byte, hints []byte) {
	now := r.config.Now()
	missing := r.pool.RenewPooled(encodings, func(int) mempool.Source { return newSource(from, kind) })
	if len(missing) == 0 {
		return
	}
	r.mutex.Lock()
	wasIdle := r.queuedWeight == 0
	for _, index := range missing {
		source := &r.peers[from]
		queue, fingerprint := source.getQueue(kind), maphash.Bytes(r.seed, encodings[index])
		// At the limit on all queues, each can still hold one batch.
		if queue.isQueued[fingerprint] || r.queuedWeight >= mempool.MaxSharedWeight/2 && queue.weight >= mempool.MaxBatchWeight {
			continue
		}
		if source.weight == 0 {
			r.waiting = append(r.waiting, source)
		}
		// A copy keeps one item from retaining its whole message, which the weight would not count.
		queued := &item{raw: slices.Clone(encodings[index]), fingerprint: fingerprint, from: from, kind: kind, receivedAt: now}
		queued.tip, queued.nonce = r.pool.PeekTransaction(queued.raw)
		if len(hints) > 0 && !source.hasSentWrongHint {
			queued.hint = slices.Clone(hints[index*senderhint.Size:][:senderhint.Size])
		}
		queue.addItem(queued)
		r.addWeight(source, mempool.ComputeWeight(queued.raw))
	}
	r.mutex.Unlock()
	if deadline := r.startJobs(); wasIdle && !deadline.IsZero() {
		r.environment.RequestTick()
	}
}

func (r *Receiver) addWeight(source *peer, weight int) {
	if r.queuedWeight == 0 {
		r.queuedSince.Store(new(r.config.Now()))
	}
	source.weight += weight
	if r.queuedWeight += weight; r.queuedWeight == 0 {
		r.queuedSince.Store(nil)
	}
}

// IsSaturated reports whether transactions have awaited validation throughout the last block interval, or one has recently taken
// maxValidationDelay to reach the pool. A batch can take the whole queue of a leader whose workers are slow, so the queue alone would
// show saturation only in some of its blocks.
func (r *Receiver) IsSaturated() bool {
	now, since, until := r.config.Now(), r.queuedSince.Load(), r.saturatedUntil.Load()
	return until != nil && now.Before(*until) || since != nil && now.Sub(*since) >= r.pool.GetCapacity().BlockInterval
}

// recordDelay follows the validation of batch.
func (r *Receiver) recordDelay(batch []*item) {
	now, capacity := r.config.Now(), r.pool.GetCapacity()
	isDelayed := func(since time.Time) bool { return now.Sub(since) >= maxValidationDelay }
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isDelayed(r.leadingSince) && slices.ContainsFunc(batch, func(next *item) bool { return isDelayed(next.receivedAt) }) {
		r.saturatedUntil.Store(new(now.Add(capacity.GetLoadMargin())))
	}
}

// Tick starts the validations that are due. It returns the latest time for its next call, or the zero time if it needs none.
// At the end of this validator's term it drops the queues, because the next leader gets the same transactions.
func (r *Receiver) Tick(isLeading bool) (deadline time.Time) {
	now := r.config.Now()
	r.mutex.Lock()
	since := r.queuedSince.Load()
	switch {
	case since == nil:
	case !isLeading && (r.isLeading || now.Sub(*since) >= mempool.RetryInterval):
		r.dropQueues(func(*peer) bool { return true })
	case isLeading && !r.isLeading: // The time before the term shows no saturation.
		r.queuedSince.Store(&now)
	}
	if isLeading && !r.isLeading {
		r.leadingSince = now
	}
	r.isLeading = isLeading
	r.mutex.Unlock()
	return r.startJobs()
}

func (r *Receiver) startJobs() (deadline time.Time) {
	now := r.config.Now()
	r.mutex.Lock()
	if !r.isLeading {
		r.mutex.Unlock()
		return deadline
	}
	jobCount := max(r.queuedWeight/mempool.MaxBatchWeight-r.pendingJobCount, 0)
	if r.queuedWeight > (r.pendingJobCount+jobCount)*mempool.MaxBatchWeight {
		if now.Before(r.nextMergeAt) {
			deadline = r.nextMergeAt
		} else {
			jobCount++
		}
	}
	r.pendingJobCount += jobCount
	r.mutex.Unlock()
	for range jobCount {
		r.environment.StartValidation(r.validateBatch)
	}
	return deadline
}

// takeBatch also reports whether it has left transactions that no job will take.
func (r *Receiver) takeBatch() (batch []*item, needsTick bool) {
	mergeDelay := time.Duration(r.pool.GetLoad() * float64(maxMergeDelay))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pendingJobCount--
	r.nextMergeAt = r.config.Now().Add(mergeDelay)
	batch = make([]*item, 0, min(r.queuedWeight, mempool.MaxBatchWeight))
	for batchWeight := 0; r.isLeading && r.queuedWeight > 0 && batchWeight < mempool.MaxBatchWeight; {
		source := r.waiting[0]
		if source.excessWeight == 0 {
			next := source.takeItem()
			source.excessWeight = mempool.ComputeWeight(next.raw)
			batch, batchWeight = append(batch, next), batchWeight+source.excessWeight
			r.addWeight(source, -source.excessWeight)
		}
		source.excessWeight--
		if r.waiting = r.waiting[1:]; source.weight > 0 {
			r.waiting = append(r.waiting, source)
		}
	}
	r.grantCredits()
	return batch, r.queuedWeight > r.pendingJobCount*mempool.MaxBatchWeight
}

// removeKnown overwrites batch. It drops the items that have entered the pool while they were queued, and returns the repetitions within
// batch separately. Several witnesses relay each late transaction at about the same time.
func (r *Receiver) removeKnown(batch []*item) (unique, repeated []*item) {
	isSeen, unique := make(map[uint64]bool, len(batch)), batch[:0]
	for _, next := range r.renewItems(batch) {
		if isSeen[next.fingerprint] {
			repeated = append(repeated, next)
		} else {
			unique, isSeen[next.fingerprint] = append(unique, next), true
		}
	}
	return unique, repeated
}

// renewItems returns those of items that need validation. It locks the pool only once: on saturated cores,
// each wait for that mutex costs a pass through the scheduler's queue.
func (r *Receiver) renewItems(items []*item) (missing []*item) {
	encodings, missing := make([][]byte, len(items)), make([]*item, 0, len(items))
	for index, next := range items {
		encodings[index] = next.raw
	}
	for _, index := range r.pool.RenewQueued(encodings, func(index int) mempool.Source { return newSource(items[index].from, items[index].kind) }) {
		missing = append(missing, items[index])
	}
	return missing
}

func newSource(from quorum.ValidatorIndex, kind mempool.MessageKind) mempool.Source {
	return mempool.Source{From: from, IsRelayed: kind == mempool.KindRelayed}
}

func (r *Receiver) validateBatch() {
	batch, needsTick := r.takeBatch()
	if needsTick {
		r.environment.RequestTick()
	}
	batch, repeated := r.removeKnown(batch)
	// Environment.DecodeReceived takes hints for the first encodings.
	slices.SortStableFunc(batch, func(a, b *item) int { return len(b.hint) - len(a.hint) })
	encodings, hints := make([][]byte, 0, len(batch)), make([]byte, 0, len(batch)*senderhint.Size)
	for _, next := range batch {
		encodings, hints = append(encodings, next.raw), append(hints, next.hint...)
	}
	valid := make([]mempool.Received, 0, len(batch))
	for index, transaction := range r.environment.DecodeReceived(encodings, hints) {
		next := batch[index]
		if transaction == nil {
			r.rejectPeer(next, errkind.Invalidf("a transaction of %d bytes has an invalid encoding or signature", len(next.raw)))
			continue
		}
		if verified := transaction.GetHint(); verified != nil && len(next.hint) > 0 && *verified != senderhint.Hint(next.hint) {
			r.rejectPeer(next, errWrongHint)
		}
		if entry, err := r.pool.NewEntry(transaction); err == nil {
			valid = append(valid, mempool.Received{Entry: entry, Source: newSource(next.from, next.kind)})
		}
	}
	if err := r.pool.AdmitReceived(valid); err != nil {
		r.config.Logger.Debug("dropped peers' transactions", "count", len(valid), "error", err)
	}
	if len(repeated) > 0 {
		r.renewItems(repeated)
	}
	r.recordDelay(batch)
}

// rejectPeer follows a transaction or a hint that no honest peer sends. It drops the other transactions of that peer.
func (r *Receiver) rejectPeer(invalid *item, err error) {
	r.mutex.Lock()
	isPeer := int(invalid.from) < len(r.peers)
	if isPeer && errors.Is(err, errWrongHint) {
		r.peers[invalid.from].hasSentWrongHint = true
	}
	r.dropQueues(func(source *peer) bool { return isPeer && source == &r.peers[invalid.from] })
	r.mutex.Unlock()
	r.environment.ReportInvalid(invalid.kind.GetChannel(), invalid.from, err)
}

func (r *Receiver) dropQueues(isDropped func(*peer) bool) {
	r.waiting = slices.DeleteFunc(r.waiting, func(source *peer) bool {
		if !isDropped(source) {
			return false
		}
		source.uncreditedCount, source.forwarded, source.relayed = 0, peerQueue{}, peerQueue{}
		r.addWeight(source, -source.weight)
		return true
	})
}
