package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/node/transactionpath"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	defaultTransactionsPerSecond = 100
	// The hottest of the senders sends an eighth of the transactions.
	senderCount    = 1_000_000
	senderExponent = 1.1
	// firstNewSender is above the senders of every Stream.
	firstNewSender = 1 << 40
	// budgetTransactionsPerSecond is the rate at which the transactions use the whole work budget.
	budgetTransactionsPerSecond = 10_000
	// One in priorityInterval transactions has a new sender and twice ordinaryTip.
	priorityInterval = 50
	ordinaryTip      = 1000
)

// transaction is a latency sample.
type transaction struct {
	mempooltest.Transaction
	raw         []byte
	entry       *process
	submittedAt time.Duration
	hash        common.Hash
	submission  transactionpath.Submission
	// observeAnswer, unless nil, receives nil for a receipt, or the error.
	observeAnswer func(error)
	isAnswered    bool
	// latency is 0 until the entry validator has a receipt.
	latency time.Duration
}

type workload struct {
	nonces map[uint64]uint64
	// newSenderCount counts the senders above firstNewSender.
	newSenderCount uint64
	// submitted has the accepted transactions of the current window.
	submitted []*transaction
	costs     map[*host]*PoolCost
	// costly has the transactions of costlySender, by nonce.
	costly [][]byte
}

// PoolCost counts the messages that a validator's pool sends and receives, and its recoveries of peers' transactions.
type PoolCost struct{ MessageCount, ByteCount, RecoveryCount int }

func (c *PoolCost) addMessage(byteCount int) {
	c.MessageCount++
	c.ByteCount += byteCount
}

func (w *workload) getCost(h *host) *PoolCost {
	if w.costs == nil {
		w.costs = make(map[*host]*PoolCost)
	}
	if w.costs[h] == nil {
		w.costs[h] = &PoolCost{}
	}
	return w.costs[h]
}

// computeMaxCost returns the highest of each count among hosts, for one second of duration.
func (w *workload) computeMaxCost(hosts []*host, duration time.Duration) (highest PoolCost) {
	computeRate := func(count int) int { return int(float64(count) / duration.Seconds()) }
	for _, h := range hosts {
		cost := w.getCost(h)
		highest.MessageCount = max(highest.MessageCount, computeRate(cost.MessageCount))
		highest.ByteCount = max(highest.ByteCount, computeRate(cost.ByteCount))
		highest.RecoveryCount = max(highest.RecoveryCount, computeRate(cost.RecoveryCount))
	}
	return highest
}

func (w *workload) allocateSender() uint64 {
	w.newSenderCount++
	return firstNewSender + w.newSenderCount
}

// computeWork returns the work budget of duration.
func computeWork(duration time.Duration) protocol.Work {
	return protocol.Work{Total: protocol.GetCurrentRules().WorkPerMillisecond.Total * duration.Microseconds() / 1000}
}

// Measurement describes one window. Latency runs from the submit to the entry validator's
// checkpoint certificate, and covers the transactions that were not refused.
type Measurement struct {
	P50, P99, PriorityP99, MaxLatency, MaxBlockGap time.Duration
	BlockCount, TermChangeCount                    int
	// ReceiptCount covers only the window's duration. LateCount is the number of transactions sent to witnesses.
	ReceiptCount, RefusedCount, LateCount int
	// The costs are per second. VoterCost covers the honest validators other than the first leader and its successor.
	LeaderCost, SuccessorCost, VoterCost PoolCost
}

// SetTransactionRate changes Config.TransactionsPerSecond.
func (s *Simulation) SetTransactionRate(perSecond int) { s.config.TransactionsPerSecond = perSecond }

// MeasureWindow submits transactions at honest running validators for duration, and waits for
// their receipts. Block gaps include the one that is open at the start.
func (s *Simulation) MeasureWindow(duration time.Duration) (result Measurement, err error) {
	entries := s.listHosts(func(h *host) bool { return h.process != nil && h.lie == NoLie && h.poolLiar == nil })
	leaders := s.GetLeaders().Leaders
	s.workload.submitted, s.workload.costs = nil, nil
	startHeight, startTerm, startLateCount := len(s.checker.chain), s.GetLeaders().Term, countLateTransactions(entries)
	interval := time.Second / time.Duration(cmp.Or(s.config.TransactionsPerSecond, defaultTransactionsPerSecond))
	for index := range duration / interval {
		if err := s.submitTransaction(entries, index%priorityInterval == 0); errors.Is(err, mempool.ErrOverloaded) {
			result.RefusedCount++
		} else if err != nil {
			return result, err
		}
		if err := s.RunFor(interval); err != nil {
			return result, err
		}
	}
	result.BlockCount, result.ReceiptCount = len(s.checker.chain)-startHeight, len(s.workload.submitted)-s.workload.countPending()
	for role, cost := range []*PoolCost{&result.VoterCost, &result.LeaderCost, &result.SuccessorCost} {
		*cost = s.workload.computeMaxCost(s.listHosts(func(h *host) bool {
			return slices.Index(leaders[:min(len(leaders), 2)], h.index)+1 == role && (role > 0 || h.poolLiar == nil)
		}), duration)
	}
	if err := s.runUntil(livenessTimeout, s.workload.checkDrained); err != nil {
		return result, err
	}
	for index := max(startHeight, 1); index < len(s.checker.chain); index++ {
		result.MaxBlockGap = max(result.MaxBlockGap, s.checker.chain[index].deliveredAt-s.checker.chain[index-1].deliveredAt)
	}
	result.TermChangeCount, result.LateCount = int(s.GetLeaders().Term-startTerm), countLateTransactions(entries)-startLateCount
	result.P50, result.P99, result.MaxLatency = s.workload.computePercentiles(0)
	_, result.PriorityP99, _ = s.workload.computePercentiles(ordinaryTip + 1)
	return result, nil
}

func countLateTransactions(hosts []*host) (count int) {
	for _, h := range hosts {
		if pool, isLeaderPool := h.process.path.(*transactionpath.LeaderPool); isLeaderPool {
			count += int(pool.CountLateTransactions())
		}
	}
	return count
}

// submitTransaction gives each sender one of entries.
func (s *Simulation) submitTransaction(entries []*host, hasPriority bool) (err error) {
	w := &s.workload
	spec := mempooltest.Transaction{
		Sender: rand.NewZipf(s.random, senderExponent, 1, senderCount).Uint64(), Tip: ordinaryTip, Work: computeWork(time.Second / budgetTransactionsPerSecond),
	}
	if hasPriority {
		spec.Sender, spec.Tip = w.allocateSender(), 2*ordinaryTip
	}
	spec.Nonce = w.nonces[spec.Sender]
	entry := entries[rand.NewPCG(s.config.Seed, spec.Sender).Uint64()%uint64(len(entries))].process
	next := &transaction{Transaction: spec, entry: entry, submittedAt: s.now}
	s.signTransaction(next)
	err = entry.acceptTransaction(next)
	if err == nil {
		w.nonces[spec.Sender]++
		w.submitted = append(w.submitted, next)
	}
	return err
}

func (w *workload) countPending() (count int) {
	for _, submitted := range w.submitted {
		if submitted.latency == 0 {
			count++
		}
	}
	return count
}

func (w *workload) checkDrained() error {
	if count := w.countPending(); count > 0 {
		return fmt.Errorf("%d transactions have no receipt", count)
	}
	return nil
}

func (w *workload) computePercentiles(minTip int64) (p50, p99, highest time.Duration) {
	var latencies []time.Duration
	for _, submitted := range w.submitted {
		if submitted.Tip >= minTip {
			latencies = append(latencies, submitted.latency)
		}
	}
	if len(latencies) == 0 {
		return 0, 0, 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2], latencies[len(latencies)*99/100], latencies[len(latencies)-1]
}

func (s *Simulation) signTransaction(next *transaction) {
	next.raw = s.ledger.NewTransaction(next.Transaction)
	decoded, _ := s.ledger.DecodeTransaction(next.raw) // The ledger has just encoded it.
	next.hash = decoded.Hash()
}

func (p *process) acceptTransaction(next *transaction) (err error) {
	next.submission, err = p.path.SubmitTransaction(next.raw)
	if err == nil {
		p.chargeTransactions(1, submissionTime-validationTime)
		p.pending = append(p.pending, next)
	}
	return err
}

// answerClients follows the RPC server: it waits for the outcome of a submission, and then for the certificate of its block.
func (p *process) answerClients() {
	p.pending = slices.DeleteFunc(p.pending, func(pending *transaction) bool {
		select {
		case <-pending.submission.Done():
		default:
			return false
		}
		err := pending.submission.Err()
		if location, isFound, _ := p.chain.GetTransactionLocation(pending.hash); isFound && location.Height > p.receiptHeight {
			return false
		} else if isFound {
			pending.latency, err = p.now-pending.submittedAt, nil
		}
		pending.isAnswered = true
		if pending.observeAnswer != nil {
			pending.observeAnswer(err)
		}
		return true
	})
}
