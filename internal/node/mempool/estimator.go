package mempool

import (
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	maxCallClasses = 8192
	// averageSampleCount is the time constant of the moving averages.
	averageSampleCount = 4
)

// defaultWork is the estimate before any sample. It is low, because unused declared gas must not keep
// others out, whereas a transaction that exceeds its estimate pays for the difference.
var defaultWork = protocol.Work{Total: int64(params.TxGas), Serial: int64(params.TxGas) / 4}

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

// resourceUse is what a transaction takes from a block, apart from its size.
type resourceUse struct {
	protocol.TransactionWork
	gasUsed int64
}

// estimator predicts the work of a transaction from that of executed ones.
type estimator struct {
	byClass lru.BasicLRU[callClass, *resourceUse]
	// byMagnitude covers the first transaction of each class, and is the estimate for unknown classes.
	byMagnitude [65]resourceUse
}

func newEstimator() *estimator {
	e := &estimator{byClass: lru.NewBasicLRU[callClass, *resourceUse](maxCallClasses)}
	for index := range e.byMagnitude {
		e.byMagnitude[index].Work = defaultWork
	}
	return e
}

func (e *estimator) estimateWork(o *offer) resourceUse {
	work := e.byMagnitude[o.class.gasMagnitude]
	if average, isKnown := e.byClass.Peek(o.class); isKnown {
		work = *average
	}
	work.Bytes += int64(o.byteCount)
	return work
}

// addSample averages the stored bytes without those of the transaction, which are known in advance.
func (e *estimator) addSample(o *offer, work resourceUse) {
	work.Bytes = max(work.Bytes-int64(o.byteCount), 0)
	average, isKnown := e.byClass.Get(o.class)
	if !isKnown {
		e.byClass.Add(o.class, new(work))
		average = &e.byMagnitude[o.class.gasMagnitude]
	}
	average.Total += (work.Total - average.Total) / averageSampleCount
	average.Serial += (work.Serial - average.Serial) / averageSampleCount
	average.Bytes += (work.Bytes - average.Bytes) / averageSampleCount
	average.gasUsed += (work.gasUsed - average.gasUsed) / averageSampleCount
	average.Parallel += (work.Parallel - average.Parallel) / averageSampleCount
}
