package mempool

import (
	"maps"
	"math/bits"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	maxCallClasses = 8192
	// averageSampleCount is the time constant of the moving averages.
	averageSampleCount = 16
)

// callClass groups transactions that probably cause similar work. The magnitude of the gas limit keeps
// a sender from raising the estimate for a popular function much above its usual gas limit.
type callClass struct {
	callee       common.Address
	selector     [4]byte
	gasMagnitude uint8
}

func classifyCall(transaction *types.Transaction) callClass {
	class := callClass{gasMagnitude: uint8(bits.Len64(transaction.Gas()))}
	if callee := transaction.To(); callee != nil {
		class.callee = *callee
	}
	copy(class.selector[:], transaction.Data())
	return class
}

// average is the mean use of a block by some transactions, without their own bytes, which are known in advance.
type average struct {
	protocol.TransactionWork
	gasUsed, sampleCount int64
}

func (a *average) addSample(sample average) {
	a.sampleCount = min(a.sampleCount+1, averageSampleCount)
	a.Total += (sample.Total - a.Total) / a.sampleCount
	a.Serial += (sample.Serial - a.Serial) / a.sampleCount
	a.Bytes += (sample.Bytes - a.Bytes) / a.sampleCount
	a.Parallel += (sample.Parallel - a.Parallel) / a.sampleCount
	a.gasUsed += (sample.gasUsed - a.gasUsed) / a.sampleCount
}

// senderRecord covers a sender's recent transactions in full blocks.
type senderRecord struct {
	usage time.Duration
	// work is the average of the latest transactions, which all have class.
	class callClass
	work  average
}

// estimator predicts the work of a transaction from that of executed ones.
type estimator struct {
	byClass lru.BasicLRU[callClass, *average]
	// byMagnitude covers the first transaction of each class, and is the estimate for unknown classes.
	byMagnitude [65]average
	// overall covers all transactions, and is the estimate for one that the pool lacks.
	overall average
	// bySender takes precedence, so that a few senders with unusual work neither profit from the average of their class nor distort it.
	bySender map[common.Address]*senderRecord
	// undecayedTime is the chain time since the usages were last halved.
	undecayedTime time.Duration
}

func newEstimator() *estimator {
	e := &estimator{byClass: lru.NewBasicLRU[callClass, *average](maxCallClasses), bySender: make(map[common.Address]*senderRecord)}
	for index := range e.byMagnitude {
		// This is low, because unused declared gas must not keep others out, whereas a transaction that exceeds its estimate pays for the difference.
		e.byMagnitude[index] = average{TransactionWork: protocol.TransactionWork{Work: protocol.Work{Total: int64(params.TxGas), Serial: int64(params.TxGas) / 4}}, sampleCount: averageSampleCount / 4}
	}
	return e
}

// estimateUse takes the zero address for a sender that is not yet recovered.
func (e *estimator) estimateUse(sender common.Address, o *offer) protocol.Entry {
	expected := &e.byMagnitude[o.class.gasMagnitude]
	if record := e.bySender[sender]; record != nil && record.class == o.class {
		expected = &record.work
	} else if known, isKnown := e.byClass.Peek(o.class); isKnown {
		expected = known
	}
	return expected.describeEntry(o)
}

func (a *average) describeEntry(o *offer) protocol.Entry {
	work := a.TransactionWork
	work.Bytes += int64(o.byteCount)
	return protocol.Entry{Work: work, RunsAhead: work.Parallel > 0, GasLimit: o.gasLimit, GasUsed: min(uint64(a.gasUsed), o.gasLimit), ByteCount: o.byteCount}
}

func (p *Pool) estimateEntry(e *Entry) protocol.Entry {
	return p.estimator.estimateUse(e.Sender, &e.offer)
}

func (p *Pool) estimateCost(e *Entry) time.Duration {
	return p.capacity.ComputeCost(p.estimateEntry(e).Work.Work)
}

// addTransaction takes an executed transaction. usage is its cost if its block is full, and otherwise 0.
func (e *estimator) addTransaction(sender common.Address, o *offer, work protocol.TransactionWork, gasUsed uint64, usage time.Duration) {
	sample := average{TransactionWork: work, gasUsed: int64(gasUsed)}
	sample.Bytes = max(sample.Bytes-int64(o.byteCount), 0)
	e.overall.addSample(sample)
	record := e.bySender[sender]
	if record == nil || record.class != o.class {
		e.getClassAverage(o.class, sample).addSample(sample)
	}
	if record == nil && usage == 0 {
		return
	}
	if record == nil {
		record = &senderRecord{}
		e.bySender[sender] = record
	}
	if record.class != o.class {
		record.class, record.work = o.class, average{}
	}
	record.usage += usage
	record.work.addSample(sample)
}

// getClassAverage counts sample in byMagnitude if class is new.
func (e *estimator) getClassAverage(class callClass, sample average) *average {
	known, isKnown := e.byClass.Get(class)
	if !isKnown {
		known = &average{}
		e.byClass.Add(class, known)
		e.byMagnitude[class.gasMagnitude].addSample(sample)
	}
	return known
}

// getUsage returns the cost of the sender's recent transactions in full blocks, in both lists.
func (e *estimator) getUsage(sender common.Address) time.Duration {
	if record := e.bySender[sender]; record != nil {
		return record.usage
	}
	return 0
}

// decayUsages takes the duration of each block. A usage halves in each congestionMemory, and is forgotten below a tenth of turnCost.
func (e *estimator) decayUsages(duration time.Duration) {
	if e.undecayedTime += duration; e.undecayedTime < congestionMemory {
		return
	}
	e.undecayedTime = 0
	maps.DeleteFunc(e.bySender, func(_ common.Address, record *senderRecord) bool {
		record.usage /= 2
		return record.usage < turnCost/10
	})
}
