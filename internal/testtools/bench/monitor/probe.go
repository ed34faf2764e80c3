package monitor

import (
	"context"
	"math/rand/v2"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// probedAge is just over the time for which the checker lets a node lack a final transaction.
const probedAge = 10500 * time.Millisecond

// finalTransaction is the last transaction of the block at height.
type finalTransaction struct {
	height uint64
	hash   common.Hash
	seenAt record.Time
}

// probeNode reads what a wallet reads. It records nothing if the node refuses, which is never a wrong answer.
func (m *Monitor) probeNode(ctx context.Context, index int) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var block struct {
		Number       hexutil.Uint64
		Hash         common.Hash
		Transactions []common.Hash
	}
	node, probe := m.clients[index].Load(), record.Probe{Validator: uint(index), RequestedAt: record.Now()}
	if node == nil || node.Client.Client().CallContext(ctx, &block, "eth_getBlockByNumber", "finalized", false) != nil {
		return
	}
	probe.FinalizedHeight, probe.FinalizedHash = uint64(block.Number), block.Hash
	m.addFinalTransaction(probe.FinalizedHeight, block.Transactions)
	if transaction, exists := m.drawFinalTransaction(probe.RequestedAt); exists {
		var receipt *struct{}
		if err := node.Client.Client().CallContext(ctx, &receipt, "eth_getTransactionReceipt", transaction.hash); err == nil && receipt == nil {
			probe.DeniedHeight = transaction.height
		}
	}
	probe.AnsweredAt = record.Now()
	m.config.Writer.Write(&probe)
}

func (m *Monitor) addFinalTransaction(height uint64, hashes []common.Hash) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if count := len(m.finalTransactions); len(hashes) > 0 && (count == 0 || height != m.finalTransactions[count-1].height) {
		m.finalTransactions = append(m.finalTransactions, finalTransaction{height, hashes[len(hashes)-1], record.Now()})
	}
}

// drawFinalTransaction returns a transaction that had been final for probedAge at instant: half of
// the time the newest, and otherwise a random one.
func (m *Monitor) drawFinalTransaction(instant record.Time) (finalTransaction, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	count := sort.Search(len(m.finalTransactions), func(index int) bool { return instant.Sub(m.finalTransactions[index].seenAt) < probedAge })
	if count == 0 {
		return finalTransaction{}, false
	}
	return m.finalTransactions[min(rand.IntN(2*count), count-1)], true
}
