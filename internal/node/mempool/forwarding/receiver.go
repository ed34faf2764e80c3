package forwarding

import (
	"cmp"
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

var errWrongHint = errkind.Invalidf("a forwarded transaction has a wrong sender hint")

type item struct {
	raw         []byte
	fingerprint uint64
	// hint is empty if the peer sent none.
	hint []byte
	from quorum.ValidatorIndex
	kind mempool.MessageKind
}

// queueClass separates the transactions that share the validation equally.
type queueClass struct {
	kind mempool.MessageKind
	// outbids means that the transactions claim a higher tip than the recent full blocks paid.
	outbids bool
}

var queueClasses = [...]queueClass{{mempool.KindForwarded, false}, {mempool.KindForwarded, true}, {mempool.KindRelayed, false}, {mempool.KindRelayed, true}}

// peerQueue has the unvalidated transactions of one peer and class, in the peer's order, which puts the best of a backlog first.
type peerQueue struct {
	items  []item
	weight int
	// isQueued has the fingerprints of items. An entry node repeats a submission each second, also if it still waits here.
	isQueued map[uint64]bool
}

type peer struct {
	queues [len(queueClasses)]peerQueue
	// hasSentWrongHint makes the receiver ignore the hints, because a wrong one also spoils those of other peers in its batch.
	hasSentWrongHint bool
	// If awaitsCredit, uncreditedCount forwarded items must leave the queues first.
	awaitsCredit    bool
	uncreditedCount int
	creditedAt      time.Time
}

// Receiver is the side of the leader. It is safe for concurrent use.
//
// The classes that wait get equal shares of a batch, and the peers take turns within each. So a new leader starts with the
// best of every entry node's backlog, a high tip overtakes that backlog, and relays that nobody pays for get at most half.
type Receiver struct {
	config      mempool.Config
	environment mempool.Environment
	pool        *mempool.Pool
	seed        maphash.Seed

	mutex sync.Mutex
	// peers is indexed by validator.
	peers []peer
	// waiting has the non-empty queues of each class in the order of their turns.
	waiting [len(queueClasses)][]*peerQueue
	// queuedWeight is that of all queues. Each of pendingJobCount jobs will take a batch of it.
	queuedWeight, pendingJobCount int
	nextMergeAt                   time.Time
	// queuedSince is the time since which queuedWeight has been positive, or nil. Consensus reads it without the mutex.
	queuedSince atomic.Pointer[time.Time]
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
	r.peers, r.waiting, r.queuedWeight = make([]peer, network.ValidatorSet.Size()), [len(queueClasses)][]*peerQueue{}, 0
	r.queuedSince.Store(nil)
}

// ReceiveBatch queues the result of mempool.SplitMessage for a validator's message of mempool.KindForwarded or
// mempool.KindRelayed. It does not block. An invalid transaction is reported later, to Environment.ReportInvalid.
func (r *Receiver) ReceiveBatch(from quorum.ValidatorIndex, kind mempool.MessageKind, encodings [][]byte, hints []byte) {
	missing := r.pool.RenewPooled(encodings, func(int) mempool.Source { return newSource(from, kind) })
	if len(missing) == 0 {
		return
	}
	outbids := r.pool.NewOutbidTest()
	r.mutex.Lock()
	wasIdle := r.queuedWeight == 0
	for _, index := range missing {
		class := slices.Index(queueClasses[:], queueClass{kind, outbids(encodings[index])})
		queue, fingerprint := &r.peers[from].queues[class], maphash.Bytes(r.seed, encodings[index])
		// At the limit on all queues, each can still hold one batch.
		if queue.isQueued[fingerprint] || r.queuedWeight >= mempool.MaxSharedWeight/2 && queue.weight >= mempool.MaxBatchWeight {
			continue
		}
		if len(queue.items) == 0 {
			r.waiting[class], queue.isQueued = append(r.waiting[class], queue), make(map[uint64]bool)
		}
		queue.isQueued[fingerprint] = true
		// A copy keeps one item from retaining its whole message, which the weight would not count.
		queued := item{raw: slices.Clone(encodings[index]), fingerprint: fingerprint, from: from, kind: kind}
		if len(hints) > 0 && !r.peers[from].hasSentWrongHint {
			queued.hint = slices.Clone(hints[index*senderhint.Size:][:senderhint.Size])
		}
		queue.items = append(queue.items, queued)
		r.addWeight(queue, mempool.ComputeWeight(queued.raw))
	}
	r.mutex.Unlock()
	if deadline := r.Tick(); wasIdle && !deadline.IsZero() {
		r.environment.RequestTick()
	}
}

func (r *Receiver) addWeight(queue *peerQueue, weight int) {
	if r.queuedWeight == 0 {
		r.queuedSince.Store(new(r.config.Now()))
	}
	queue.weight += weight
	if r.queuedWeight += weight; r.queuedWeight == 0 {
		r.queuedSince.Store(nil)
	}
}

// IsBacklogged reports whether transactions have awaited validation throughout the last block interval.
func (r *Receiver) IsBacklogged() bool {
	since := r.queuedSince.Load()
	return since != nil && r.config.Now().Sub(*since) >= r.pool.GetCapacity().BlockInterval
}

// Tick starts the validations that are due. It returns the latest time for its next call, or the zero time if it needs none.
func (r *Receiver) Tick() (deadline time.Time) {
	now := r.config.Now()
	r.mutex.Lock()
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
func (r *Receiver) takeBatch() (batch []item, needsTick bool) {
	mergeDelay := time.Duration(r.pool.GetLoad() * float64(maxMergeDelay))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pendingJobCount--
	r.nextMergeAt = r.config.Now().Add(mergeDelay)
	// The next item has the kind with less weight in the batch, and within that the class with less.
	var classWeights [len(queueClasses)]int
	var kindWeights [mempool.KindRelayed + 1]int
	for r.queuedWeight > 0 && kindWeights[mempool.KindForwarded]+kindWeights[mempool.KindRelayed] < mempool.MaxBatchWeight {
		class := slices.IndexFunc(r.waiting[:], func(queues []*peerQueue) bool { return len(queues) > 0 })
		for other, queues := range r.waiting {
			kindLead := kindWeights[queueClasses[other].kind] - kindWeights[queueClasses[class].kind]
			if len(queues) > 0 && cmp.Or(kindLead, classWeights[other]-classWeights[class]) < 0 {
				class = other
			}
		}
		queue := r.waiting[class][0]
		r.waiting[class] = r.waiting[class][1:]
		next := queue.items[0]
		queue.items[0], queue.items = item{}, queue.items[1:]
		delete(queue.isQueued, next.fingerprint)
		if len(queue.items) > 0 {
			r.waiting[class] = append(r.waiting[class], queue)
		}
		batch = append(batch, next)
		weight := mempool.ComputeWeight(next.raw)
		classWeights[class] += weight
		kindWeights[next.kind] += weight
		r.addWeight(queue, -weight)
		if next.kind == mempool.KindForwarded {
			r.peers[next.from].uncreditedCount--
		}
	}
	r.grantCredits()
	return batch, r.queuedWeight > r.pendingJobCount*mempool.MaxBatchWeight
}

// removeKnown drops the items that have entered the pool while they were queued, and returns the repetitions within
// batch separately. Several witnesses relay each late transaction at about the same time.
func (r *Receiver) removeKnown(batch []item) (unique, repeated []item) {
	isSeen := make(map[string]bool, len(batch))
	for _, next := range r.renewItems(batch) {
		if isSeen[string(next.raw)] {
			repeated = append(repeated, next)
		} else {
			unique, isSeen[string(next.raw)] = append(unique, next), true
		}
	}
	return unique, repeated
}

// renewItems returns those of items that need validation. It locks the pool only once: on saturated cores,
// each wait for that mutex costs a pass through the scheduler's queue.
func (r *Receiver) renewItems(items []item) (missing []item) {
	encodings := make([][]byte, len(items))
	for index, next := range items {
		encodings[index] = next.raw
	}
	for _, index := range r.pool.RenewPooled(encodings, func(index int) mempool.Source { return newSource(items[index].from, items[index].kind) }) {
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
	slices.SortStableFunc(batch, func(a, b item) int { return len(b.hint) - len(a.hint) })
	var encodings [][]byte
	var hints []byte
	for _, next := range batch {
		encodings, hints = append(encodings, next.raw), append(hints, next.hint...)
	}
	var valid []mempool.Received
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
	r.renewItems(repeated)
}

// rejectPeer follows a transaction or a hint that no honest peer sends. It drops the other transactions of that peer.
func (r *Receiver) rejectPeer(invalid item, err error) {
	r.mutex.Lock()
	if errors.Is(err, errWrongHint) && int(invalid.from) < len(r.peers) {
		r.peers[invalid.from].hasSentWrongHint = true
	}
	r.dropQueues(func(queue *peerQueue) bool { return queue.items[0].from == invalid.from })
	r.mutex.Unlock()
	r.environment.ReportInvalid(invalid.kind.GetChannel(), invalid.from, err)
}

func (r *Receiver) dropQueues(isDropped func(*peerQueue) bool) {
	for class := range r.waiting {
		r.waiting[class] = slices.DeleteFunc(r.waiting[class], func(queue *peerQueue) bool {
			if !isDropped(queue) {
				return false
			}
			r.peers[queue.items[0].from].uncreditedCount, queue.items = 0, nil
			r.addWeight(queue, -queue.weight)
			return true
		})
	}
}

// DropQueued follows the end of this validator's term, after which the next leader gets the same transactions.
func (r *Receiver) DropQueued() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.dropQueues(func(*peerQueue) bool { return true })
}
