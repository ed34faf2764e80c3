package forwarding

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pinchain/pinchain/internal/node/execution/senderhint"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// A signature with a hint is the cheaper the longer its batch is. So the messages of all peers are merged into batches
	// of up to batchWeight. A shorter batch follows its predecessor after maxMergeDelay times the network's load.
	batchWeight   = 256
	maxMergeDelay = 20 * time.Millisecond
	// maxQueuedWeight bounds what waits for validation. At that limit, only a queue below mempool.MaxBatchWeight still grows.
	maxQueuedWeight = 1 << 16
)

var errWrongHint = errkind.Invalidf("a forwarded transaction has a wrong sender hint")

type item struct {
	raw []byte
	// hint is empty if the peer sent none.
	hint  []byte
	queue *peerQueue
}

// peerQueue has the unvalidated transactions of one peer and kind, in the peer's order, which puts the best of a backlog first.
type peerQueue struct {
	from   quorum.ValidatorIndex
	kind   mempool.MessageKind
	items  []item
	weight int
	// hasSentWrongHint makes the receiver ignore the hints, because a wrong one also spoils those of other peers in its batch.
	hasSentWrongHint bool
}

// Receiver is the side of the leader. It is safe for concurrent use.
//
// Forwarded and relayed transactions each get half of a batch while both wait, and the peers take turns within each half.
// So a new leader starts with the best of every entry node's backlog, and relays that nobody pays for cannot displace the rest.
type Receiver struct {
	config      mempool.Config
	environment mempool.Environment
	pool        *mempool.Pool

	mutex sync.Mutex
	// forwarded and relayed are indexed by validator.
	forwarded, relayed []peerQueue
	// waiting has the non-empty queues in the order of their turns: the forwarded at index 0, and the relayed at index 1.
	waiting [2][]*peerQueue
	// queuedWeight is that of all queues. Each of pendingJobCount jobs will take a batch of it.
	queuedWeight, pendingJobCount int
	nextMergeAt                   time.Time
}

// NewReceiver returns a receiver that fills pool.
func NewReceiver(config mempool.Config, environment mempool.Environment, pool *mempool.Pool) *Receiver {
	r := &Receiver{config: config, environment: environment, pool: pool}
	r.EnterEpoch(config.Network)
	return r
}

// EnterEpoch drops the queued transactions.
func (r *Receiver) EnterEpoch(network *protocol.Network) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.forwarded, r.relayed, r.waiting, r.queuedWeight = nil, nil, [2][]*peerQueue{}, 0
	for from := range quorum.ValidatorIndex(network.ValidatorSet.Size()) {
		r.forwarded = append(r.forwarded, peerQueue{from: from, kind: mempool.KindForwarded})
		r.relayed = append(r.relayed, peerQueue{from: from, kind: mempool.KindRelayed})
	}
}

// ReceiveBatch queues the result of mempool.SplitMessage for a validator's message of mempool.KindForwarded or
// mempool.KindRelayed. It does not block. An invalid transaction is reported later, to Environment.ReportInvalid.
func (r *Receiver) ReceiveBatch(from quorum.ValidatorIndex, kind mempool.MessageKind, encodings [][]byte, hints []byte) {
	missing := r.pool.RenewPooled(encodings, kind == mempool.KindRelayed)
	if len(missing) == 0 {
		return
	}
	r.mutex.Lock()
	queue, waiting := &r.forwarded[from], &r.waiting[0]
	if kind == mempool.KindRelayed {
		queue, waiting = &r.relayed[from], &r.waiting[1]
	}
	wasIdle := r.queuedWeight == 0
	for _, index := range missing {
		if r.queuedWeight >= maxQueuedWeight && queue.weight >= mempool.MaxBatchWeight {
			break
		}
		if len(queue.items) == 0 {
			*waiting = append(*waiting, queue)
		}
		// A copy keeps one item from retaining its whole message, which the weight would not count.
		queued := item{raw: slices.Clone(encodings[index]), queue: queue}
		if len(hints) > 0 && !queue.hasSentWrongHint {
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
	queue.weight += weight
	r.queuedWeight += weight
}

// Tick starts the validations that are due. It returns the latest time for its next call, or the zero time if it needs none.
func (r *Receiver) Tick() (deadline time.Time) {
	now := r.config.Now()
	r.mutex.Lock()
	jobCount := max(r.queuedWeight/batchWeight-r.pendingJobCount, 0)
	if r.queuedWeight > (r.pendingJobCount+jobCount)*batchWeight {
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
	var weights [2]int
	for r.queuedWeight > 0 && weights[0]+weights[1] < batchWeight {
		half := 0
		if len(r.waiting[0]) == 0 || len(r.waiting[1]) > 0 && weights[1] < weights[0] {
			half = 1
		}
		queue := r.waiting[half][0]
		r.waiting[half] = r.waiting[half][1:]
		next := queue.items[0]
		queue.items[0], queue.items = item{}, queue.items[1:]
		if len(queue.items) > 0 {
			r.waiting[half] = append(r.waiting[half], queue)
		}
		batch = append(batch, next)
		weights[half] += mempool.ComputeWeight(next.raw)
		r.addWeight(queue, -mempool.ComputeWeight(next.raw))
	}
	return batch, r.queuedWeight > r.pendingJobCount*batchWeight
}

// removeKnown drops the items that have entered the pool while they were queued, and returns the repetitions within
// batch separately. Several witnesses relay each late transaction at about the same time.
func (r *Receiver) removeKnown(batch []item) (unique, repeated []item) {
	isSeen := make(map[string]bool, len(batch))
	for _, next := range batch {
		switch {
		case isSeen[string(next.raw)]:
			repeated = append(repeated, next)
		case !r.renewItem(next):
			unique, isSeen[string(next.raw)] = append(unique, next), true
		}
	}
	return unique, repeated
}

func (r *Receiver) renewItem(next item) (isKnown bool) {
	return len(r.pool.RenewPooled([][]byte{next.raw}, next.queue.kind == mempool.KindRelayed)) == 0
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
			r.rejectQueue(next.queue, errkind.Invalidf("a transaction of %d bytes has an invalid encoding or signature", len(next.raw)))
			continue
		}
		if verified := transaction.GetHint(); verified != nil && len(next.hint) > 0 && *verified != senderhint.Hint(next.hint) {
			r.rejectQueue(next.queue, errWrongHint)
		}
		if entry, err := r.pool.NewEntry(transaction); err == nil {
			valid = append(valid, mempool.Received{Entry: entry, From: next.queue.from, IsRelayed: next.queue.kind == mempool.KindRelayed})
		}
	}
	if err := r.pool.AdmitReceived(valid); err != nil {
		r.config.Logger.Debug("dropped peers' transactions", "count", len(valid), "error", err)
	}
	for _, next := range repeated {
		r.renewItem(next)
	}
}

// rejectQueue follows a transaction or a hint that no honest peer sends. It drops the rest of queue.
func (r *Receiver) rejectQueue(queue *peerQueue, err error) {
	r.mutex.Lock()
	queue.hasSentWrongHint = queue.hasSentWrongHint || errors.Is(err, errWrongHint)
	r.dropQueues(func(other *peerQueue) bool { return other == queue })
	r.mutex.Unlock()
	r.environment.ReportInvalid(queue.kind.GetChannel(), queue.from, err)
}

func (r *Receiver) dropQueues(isDropped func(*peerQueue) bool) {
	for half := range r.waiting {
		r.waiting[half] = slices.DeleteFunc(r.waiting[half], func(queue *peerQueue) bool {
			if !isDropped(queue) {
				return false
			}
			queue.items = nil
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
