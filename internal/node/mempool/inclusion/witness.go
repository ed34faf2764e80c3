package inclusion

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/execution/senderhint"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// The leader must keep up with the relays of all witnesses, although Byzantine entry nodes may give each of them different
// transactions that nobody pays for. So a witness has a budget of weight for each entry node. A late transaction uses
// it, and the use of its nonce refunds it.
const (
	// unpaidRelayRate bounds the weight a second that f entry nodes can make all witnesses relay without a refund.
	unpaidRelayRate = 1 << 14
	// Each entry node has 1/n of maxLateWeight, and at most maxOriginWeight. With 150 validators, that covers a second of a sender of 500 a second.
	maxLateWeight, maxOriginWeight = 80_000, 4096
	// maxLateMessageRate bounds the late batches of one peer in a second. An honest one sends about half as many at most.
	maxLateMessageRate = 512
	// batchInterval is the least time between two relays of a witness, and between two late batches of an entry node.
	batchInterval = 150 * time.Millisecond
	// The state of a sender without a wait is read at every stateReadBlocks-th block, for changes that blocks do not show.
	// With more than maxBlockReads such reads in a block they become rarer, which can only delay a wait.
	stateReadBlocks, maxBlockReads = 4, mempool.MaxSenderReads / 4
)

var errLateRateExceeded = errors.New("the peer exceeds its rate of late transactions")

type originLimiters struct{ messages, budget *rate.Limiter }

func newOriginLimiters(validators *quorum.Set) (origins []originLimiters) {
	refillRate := unpaidRelayRate / rate.Limit(validators.Size()*max(validators.MaxFaulty(), 1))
	for range validators.Size() {
		origins = append(origins, originLimiters{
			messages: rate.NewLimiter(maxLateMessageRate, maxLateMessageRate), budget: rate.NewLimiter(refillRate, computeLateLimit(validators.Size())),
		})
	}
	return origins
}

// computeLateLimit returns the weight that a witness holds for one entry node.
func computeLateLimit(validatorCount int) int {
	return min(max(maxLateWeight/validatorCount, mempool.MaxBatchWeight), maxOriginWeight)
}

func (m *Monitor) receiveLateBatch(from quorum.ValidatorIndex, batch [][]byte, batchHints []byte) error {
	unknown, budget, err := m.selectUnknownItems(from, batch)
	if len(unknown) == 0 {
		return err
	}
	var items [][]byte
	var hints []byte
	for _, index := range unknown {
		if items = append(items, batch[index]); len(batchHints) > 0 {
			hints = append(hints, batchHints[index*senderhint.Size:][:senderhint.Size]...)
		}
	}
	transactions := m.environment.DecodeReceived(items, hints)
	for index, transaction := range transactions {
		if transaction == nil {
			return errkind.Invalidf("a late transaction of %d bytes has an invalid encoding or signature", len(items[index]))
		}
		if err := m.pool.CheckTransaction(transaction); err != nil {
			return err
		}
	}
	m.mutex.Lock()
	for _, transaction := range transactions {
		m.witnessed.addTransaction(transaction, budget, m.config.Now())
	}
	m.mutex.Unlock()
	m.environment.RequestTick()
	return err
}

// selectUnknownItems renews the witnessed items, and returns the indexes of the others as far as budget covers them, so that the rest costs no sender recovery.
func (m *Monitor) selectUnknownItems(from quorum.ValidatorIndex, items [][]byte) (unknown []int, budget *rate.Limiter, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// Batches that reach a leader concern its predecessor, and would take the cores that validate the forwarded backlog.
	if !m.isValidator(from) || !m.isValidator(m.config.Self) || slices.Contains(m.config.NextLeaders(1), m.config.Self) {
		return nil, nil, nil
	}
	origin, now := m.origins[from], m.config.Now()
	if !origin.messages.AllowN(now, 1) {
		return nil, nil, errLateRateExceeded
	}
	remainingWeight := int(origin.budget.TokensAt(now))
	for index, raw := range items {
		if m.witnessed.renewTransaction(raw, now) {
			continue
		}
		if remainingWeight -= mempool.ComputeWeight(raw); remainingWeight < 0 {
			return unknown, origin.budget, errLateRateExceeded
		}
		unknown = append(unknown, index)
	}
	return unknown, origin.budget, nil
}

// readSenders reads the state of each sender that has changed or that could cause a complaint, and updates its validity.
func (m *Monitor) readSenders() error {
	var state mempool.State
	height, readInterval := m.head.Height(), protocol.Height(max(stateReadBlocks, len(m.witnessed.senders)/maxBlockReads))
	for _, sender := range m.witnessed.senders {
		isOutdated := sender.readHeight+readInterval <= height || (sender.readHeight < height && sender.hasWait())
		if len(sender.transactions) == 0 || (!sender.isStale && !isOutdated) {
			continue
		}
		var err error
		if state == nil {
			if state, err = m.environment.GetState(height); err != nil {
				return fmt.Errorf("open the state of block %d: %w", height, err)
			}
		}
		if sender.SenderState, err = mempool.ReadSender(state, sender.address); err != nil {
			return err
		}
		sender.readHeight, sender.isStale = height, false
		m.witnessed.removeUsedNonces(sender, m.config.Now())
		sender.updateValidity(height, mempool.ClampFee(m.head.BaseFee()), m.pool.IsRestricted(height))
	}
	return nil
}
