package inclusion

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// relayLeadTime is what the blocks before the first counted one add to a wait that is not zero, so that it compares with the wait of a pin.
	relayLeadTime = 300 * time.Millisecond
	// witnessedLifetime runs from the last late batch with a transaction. One with a wait does not expire. It is also the lifetime of a report.
	witnessedLifetime = 10 * time.Second
	// conflictPenalty times its weight is charged to the origin of a transaction whose nonce another one uses.
	conflictPenalty = 16

	neverValid = protocol.Height(math.MaxUint64)
)

// witnessedTransaction is a late transaction whose nonce is unused.
type witnessedTransaction struct {
	*execution.Transaction
	counters
	cost uint256.Int
	// tipCap and feeCap are limited to math.MaxInt64.
	tipCap, feeCap int64
	// budget is that of the origin, and has paid for the relay.
	budget                *rate.Limiter
	declaredAt, relayedAt time.Time
	// firstHeight is that of the first block that counts, or 0 before the relay to the current leader.
	firstHeight protocol.Height
	// The transaction and its predecessors have been valid since the block at validHeight. tip is the lowest of theirs.
	validHeight protocol.Height
	tip         int64
}

// witnessedSender has one transaction for each nonce, in ascending order.
type witnessedSender struct {
	address common.Address
	mempool.SenderState
	// SenderState was read at readHeight, and Nonce follows the later blocks. isStale asks for another read.
	readHeight   protocol.Height
	isStale      bool
	transactions []*witnessedTransaction
}

func (s *witnessedSender) findNonce(nonce uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.transactions, nonce, func(t *witnessedTransaction, nonce uint64) int { return cmp.Compare(t.Nonce(), nonce) })
}

// restartWaits makes the transactions from index on wait for another relay.
func (s *witnessedSender) restartWaits(index int) {
	for _, t := range s.transactions[index:] {
		t.counters, t.firstHeight = counters{}, 0
	}
}

// updateValidity decides which transactions a block with baseFee could execute in order, on the state after height.
func (s *witnessedSender) updateValidity(height protocol.Height, baseFee int64, isRestricted bool) {
	balance, tip, byteCount, isValid := s.Balance, int64(math.MaxInt64), 0, true
	for index, t := range s.transactions {
		if isValid {
			tip, byteCount = min(tip, t.tipCap, t.feeCap-baseFee), byteCount+mempool.CountChargedBytes(t.Transaction)
			_, lacksFunds := balance.SubOverflow(&balance, &t.cost)
			isValid = t.Nonce() == s.Nonce+uint64(index) && index < mempool.MaxSenderNonces && tip >= 0 &&
				!lacksFunds && (!isRestricted || !s.IsDelegated || byteCount <= mempool.RestrictedSenderBytes)
		}
		if isValid {
			t.validHeight, t.tip = min(t.validHeight, height), tip
		} else {
			t.validHeight, t.counters = neverValid, counters{}
		}
	}
}

// witnessedSet holds the transactions that this validator witnesses. The zero value is empty.
type witnessedSet struct {
	// senders is in order of arrival, so that no result depends on the order of a map.
	senders   []*witnessedSender
	byAddress map[common.Address]*witnessedSender
	// byEncoding saves the sender recovery of a transaction that is declared late again.
	byEncoding map[string]*witnessedTransaction
	// inheritedHeight is the highest height that an earlier leader may have proposed. The current leader cannot estimate the
	// work of such a payload, so it may leave room in a block that does not acknowledge that height. It can still order its own entries.
	inheritedHeight protocol.Height
	// hasAdditions is set by a new transaction, until a relay leaves none behind.
	hasAdditions bool
}

// addTransaction charges budget, and ignores transaction if that is exhausted. Of two with one nonce it keeps the higher fee cap.
func (w *witnessedSet) addTransaction(transaction *execution.Transaction, budget *rate.Limiter, now time.Time) {
	if w.renewTransaction(transaction.Raw, now) || !budget.AllowN(now, mempool.ComputeWeight(transaction.Raw)) {
		return
	}
	if w.byAddress == nil {
		w.byAddress, w.byEncoding = make(map[common.Address]*witnessedSender), make(map[string]*witnessedTransaction)
	}
	sender := w.byAddress[transaction.Sender]
	if sender == nil {
		sender = &witnessedSender{address: transaction.Sender, isStale: true}
		w.byAddress[sender.address], w.senders = sender, append(w.senders, sender)
	}
	added := &witnessedTransaction{Transaction: transaction, budget: budget, declaredAt: now, validHeight: neverValid}
	added.tipCap, added.feeCap = mempool.ClampFee(transaction.GasTipCap()), mempool.ClampFee(transaction.GasFeeCap())
	if added.cost.SetFromBig(transaction.Cost()) {
		added.cost.SetAllOne()
	}
	switch index, isFound := sender.findNonce(transaction.Nonce()); {
	case transaction.Nonce() < sender.Nonce:
		added.refundRelay(now)
		return
	case !isFound:
		sender.transactions = slices.Insert(sender.transactions, index, added)
		sender.restartWaits(index)
	case added.feeCap > sender.transactions[index].feeCap:
		delete(w.byEncoding, string(sender.transactions[index].Raw))
		sender.transactions[index] = added
		sender.restartWaits(index)
	default:
		return
	}
	w.byEncoding[string(transaction.Raw)], w.hasAdditions = added, true
}

// renewTransaction reports whether raw is witnessed, and restarts its lifetime.
func (w *witnessedSet) renewTransaction(raw []byte, now time.Time) bool {
	known := w.byEncoding[string(raw)]
	if known != nil {
		known.declaredAt = now
	}
	return known != nil
}

func (t *witnessedTransaction) refundRelay(now time.Time) {
	t.budget.ReserveN(now, -mempool.ComputeWeight(t.Raw)) // A negative reservation adds tokens.
}

// addBlock advances the waits over block, and ends those whose nonce it uses. isRestricted is Pool.IsRestricted for its parent.
func (w *witnessedSet) addBlock(block *execution.Block, facts *blockFacts, isRestricted bool, now time.Time) {
	if len(w.senders) == 0 {
		return
	}
	height, baseFee := block.Height(), mempool.ClampFee(block.BaseFee())
	isForeseeable := facts.isFull || facts.acknowledgedHeight >= w.inheritedHeight
	for _, sender := range w.senders {
		sender.updateValidity(height-1, baseFee, isRestricted)
		for _, t := range sender.transactions {
			if t.firstHeight > 0 && height >= t.firstHeight && facts.acknowledgedHeight >= t.validHeight && isForeseeable {
				t.addBlock(facts, t.Transaction, t.tip)
			}
		}
	}
	// An earlier transaction of the block can drain a delegated sender, which no leader can foresee.
	for _, skipped := range block.Skipped {
		if sender := w.byAddress[skipped.Sender]; sender != nil && sender.IsDelegated && mempool.IsBalanceError(skipped.Reason) {
			if position, isFound := sender.findNonce(skipped.Nonce); isFound {
				sender.restartWaits(position)
			}
		}
	}
	hasConflict := make(map[*witnessedSender]bool)
	for index, executed := range block.Transactions() {
		if sender := w.byAddress[block.Senders[index]]; sender != nil {
			if position, isFound := sender.findNonce(executed.Nonce()); isFound && sender.transactions[position].Hash() != block.Receipts[index].TxHash {
				conflicting := sender.transactions[position]
				penalty := (1 + conflictPenalty) * mempool.ComputeWeight(conflicting.Raw)
				conflicting.budget.ReserveN(now, min(penalty, int(conflicting.budget.TokensAt(now))))
				hasConflict[sender] = true
			}
			sender.Nonce, sender.isStale = executed.Nonce()+1, true
			w.removeUsedNonces(sender, now)
		}
	}
	// The other version may cost more, or use further nonces. So the leader could not know before this block that the rest is valid.
	for sender := range hasConflict {
		sender.restartWaits(0)
		for _, t := range sender.transactions {
			t.validHeight = neverValid
		}
	}
}

// removeUsedNonces refunds their relays, because somebody has paid for those nonces.
func (w *witnessedSet) removeUsedNonces(sender *witnessedSender, now time.Time) {
	usedCount, _ := sender.findNonce(sender.Nonce)
	for _, t := range sender.transactions[:usedCount] {
		t.refundRelay(now)
		delete(w.byEncoding, string(t.Raw))
	}
	sender.transactions = sender.transactions[usedCount:]
}

// removeExpired also removes the senders without transactions.
func (w *witnessedSet) removeExpired(now time.Time) {
	w.senders = slices.DeleteFunc(w.senders, func(sender *witnessedSender) bool {
		sender.transactions = slices.DeleteFunc(sender.transactions, func(t *witnessedTransaction) bool {
			isExpired := now.Sub(t.declaredAt) >= witnessedLifetime && t.getWait() == 0
			if isExpired {
				delete(w.byEncoding, string(t.Raw))
			}
			return isExpired
		})
		if len(sender.transactions) == 0 {
			delete(w.byAddress, sender.address)
		}
		return len(sender.transactions) == 0
	})
}

// findLongestWait returns nil and 0 if no transaction has a wait.
func (w *witnessedSet) findLongestWait() (longest *witnessedTransaction, wait time.Duration) {
	for _, sender := range w.senders {
		for _, t := range sender.transactions {
			if t.getWait() > 0 && relayLeadTime+t.getWait() > wait {
				longest, wait = t, relayLeadTime+t.getWait()
			}
		}
	}
	return longest, wait
}

func (s *witnessedSender) hasWait() bool {
	return slices.ContainsFunc(s.transactions, func(t *witnessedTransaction) bool { return t.getWait() > 0 })
}
