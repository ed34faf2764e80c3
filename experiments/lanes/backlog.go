package lanes

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/prque"
	"github.com/ethereum/go-ethereum/core"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// A window starts at baseWindowBytes. Above that it loses 1/windowDecayDivisor of the excess in each block, and
	// below it gains its share of refillBytes.
	baseWindowBytes, maxWindowBytes, refillBytes = 256 << 10, 2 << 20, 48 << 10
	windowDecayDivisor                           = 16
	// After a cut block a lane keeps its best entries, up to retainedPercent of its window.
	retainedPercent = 75
	// An entry expires after backlogPayloadCount payloads.
	backlogPayloadCount = 32
	// Each block whose height is a multiple of oldestFirstInterval ignores tips.
	oldestFirstInterval = 5
	// intakeWork is charged for each unpaid entry. signatureWork is the 57 µs of a batch's Ed25519 check.
	intakeWork, signatureWork = 8000, 7700
)

// credit is a lane's flow control. The summed size of its ordered entries may reach settled + window.
type credit struct{ settled, window int }

type backlogEntry struct {
	*execution.Transaction
	lane, size int
	height     protocol.Height
	// tip is the effective tip in the current block.
	tip int64
}

// state is what execution keeps for lanes after a block.
type state struct {
	credits []credit
	// backlog has the executable entries by descending tip, and then those behind a nonce gap.
	backlog []backlogEntry
	// paid has the transactions of this block, and removed those that left the backlog unpaid in it.
	paid, removed []*execution.Transaction
	// isCut means that the budget or the window ended before the executable entries.
	isCut bool
	// executableTips has, for each executable entry of backlog, the lowest tip of it and of its sender's lower nonces.
	executableTips []int64
}

// getState returns the initial state for the genesis.
func (d *Design) getState(payloadHash common.Hash) *state {
	if s := d.states[payloadHash]; s != nil {
		return s
	}
	return &state{credits: slices.Repeat([]credit{{window: baseWindowBytes}}, d.validatorCount+1)}
}

func (s *state) listLimits() (limits []int) {
	for _, c := range s.credits {
		limits = append(limits, c.settled+c.window)
	}
	return limits
}

// blockRun is the execution of one payload.
type blockRun struct {
	*Design
	*state
	builder *mempooltest.BlockBuilder
}

// executeEntries implements mempooltest.Ledger.ExecuteEntries.
func (d *Design) executeEntries(builder *mempooltest.BlockBuilder) {
	parent := d.getState(builder.Payload.ParentHash)
	r := blockRun{d, &state{credits: slices.Clone(parent.credits), backlog: slices.Clone(parent.backlog)}, builder}
	r.addOrderedEntries(d.getOrder(builder.Payload))
	r.executeBacklog()
	r.trimBacklog()
	for lane := range r.credits {
		if c := &r.credits[lane]; c.window > baseWindowBytes {
			c.window -= (c.window - baseWindowBytes) / windowDecayDivisor
		} else {
			c.window = min(c.window+refillBytes/d.validatorCount, baseWindowBytes)
		}
	}
	d.states[builder.Payload.Hash] = r.state
}

// settleEntry returns the credit of an entry that leaves the backlog, and changes the window by windowSign times its size.
func (r blockRun) settleEntry(entry backlogEntry, windowSign int) {
	c := &r.credits[entry.lane]
	c.settled, c.window = c.settled+entry.size, min(c.window+windowSign*entry.size, maxWindowBytes)
}

// removeEntry is settleEntry for an unpaid entry.
func (r blockRun) removeEntry(entry backlogEntry, windowSign int) {
	r.settleEntry(entry, windowSign)
	r.builder.AddLoad(protocol.Work{Total: int64(intakeWork * r.transactionScale)})
	if entry.Transaction != nil {
		r.removed = append(r.removed, entry.Transaction)
	}
}

func (r blockRun) addOrderedEntries(o *order) {
	for _, count := range o.batchCounts[:r.validatorCount] {
		r.builder.AddLoad(protocol.Work{Total: int64(count * signatureWork)})
	}
	isInBacklog := make(map[*execution.Transaction]bool)
	for _, entry := range r.backlog {
		isInBacklog[entry.Transaction] = true
	}
	computeRotation := func(entry orderedEntry) int {
		return (entry.lane + r.validatorCount - r.getRotatingLane(o.Height)) % r.validatorCount
	}
	for _, ordered := range slices.SortedStableFunc(slices.Values(o.entries), func(a, b orderedEntry) int { return computeRotation(a) - computeRotation(b) }) {
		entry := backlogEntry{Transaction: r.builder.FindTransaction(ordered.raw), lane: ordered.lane, size: ordered.size, height: o.Height}
		switch {
		case entry.Transaction == nil:
			r.removeEntry(entry, -1)
		case isInBacklog[entry.Transaction]:
			r.settleEntry(entry, 0)
		case entry.Nonce() < r.builder.GetNonce(entry.Sender): // This stands for a duplicate of a recent payload's entry.
			r.removeEntry(entry, 0)
		default:
			r.backlog, isInBacklog[entry.Transaction] = append(r.backlog, entry), true
		}
	}
	for index := range r.backlog {
		entry := &r.backlog[index]
		entry.tip = min(entry.GasTipCap().Int64(), entry.GasFeeCap().Int64()-r.builder.BaseFee)
	}
}

// visitExecutable calls visit with the index in the backlog of each executable entry, in the order of execution, until
// visit returns false. Of several versions of a nonce it visits the best.
func (r blockRun) visitExecutable(isOldestFirst bool, visit func(index int) bool) {
	ranked := make([]int, len(r.backlog))
	for index := range ranked {
		ranked[index] = index
	}
	slices.SortStableFunc(ranked, func(a, b int) int {
		byAge := cmp.Compare(r.backlog[a].height, r.backlog[b].height)
		if isOldestFirst {
			return byAge
		}
		return cmp.Or(cmp.Compare(r.backlog[b].tip, r.backlog[a].tip), byAge)
	})
	type senderNonce struct {
		sender common.Address
		nonce  uint64
	}
	ranks, ready := make(map[senderNonce]int), prque.New[int, int](nil)
	for rank, index := range ranked {
		entry := r.backlog[index]
		key := senderNonce{entry.Sender, entry.Nonce()}
		if _, hasBetterVersion := ranks[key]; !hasBetterVersion && entry.tip >= 0 {
			if ranks[key] = rank; key.nonce == r.builder.GetNonce(key.sender) {
				ready.Push(rank, -rank)
			}
		}
	}
	for !ready.Empty() {
		index := ranked[ready.PopItem()]
		if !visit(index) {
			return
		}
		if rank, isFound := ranks[senderNonce{r.backlog[index].Sender, r.backlog[index].Nonce() + 1}]; isFound {
			ready.Push(rank, -rank)
		}
	}
}

func (r blockRun) executeBacklog() {
	isSettled := make(map[*execution.Transaction]bool)
	r.visitExecutable(r.builder.Payload.Height%oldestFirstInterval == 0, func(index int) bool {
		if r.isCut = !r.builder.Meter.HasRoom(); r.isCut {
			return false
		}
		entry := r.backlog[index]
		switch err := r.builder.ExecuteTransaction(entry.Transaction); {
		case err == nil:
			r.settleEntry(entry, 1)
			r.paid = append(r.paid, entry.Transaction)
		case errors.Is(err, core.ErrGasLimitReached):
			r.isCut = true
			return false
		default:
			r.removeEntry(entry, -1)
		}
		isSettled[entry.Transaction] = true
		return true
	})
	r.backlog = slices.DeleteFunc(r.backlog, func(entry backlogEntry) bool { return isSettled[entry.Transaction] })
}

// trimBacklog sorts the backlog, and removes superseded and expired entries, and after a cut block each lane's excess.
func (r blockRun) trimBacklog() {
	var sorted []backlogEntry
	isExecutable := make([]bool, len(r.backlog))
	r.visitExecutable(false, func(index int) bool {
		sorted, isExecutable[index] = append(sorted, r.backlog[index]), true
		return true
	})
	executableCount := len(sorted)
	for index, entry := range r.backlog {
		if !isExecutable[index] {
			sorted = append(sorted, entry)
		}
	}
	r.backlog = nil
	retainedSizes, lowestTip := make([]int, len(r.credits)), int64(0)
	for index, entry := range sorted {
		if index == 0 || entry.tip < lowestTip {
			lowestTip = entry.tip
		}
		isExpired := r.builder.Payload.Height >= entry.height+backlogPayloadCount
		switch {
		case entry.Nonce() < r.builder.GetNonce(entry.Sender):
			r.removeEntry(entry, -1)
		case r.isCut && (isExpired || retainedSizes[entry.lane]+entry.size > r.credits[entry.lane].window*retainedPercent/100):
			r.removeEntry(entry, 0)
		case isExpired:
			r.removeEntry(entry, -1)
		default:
			r.backlog, retainedSizes[entry.lane] = append(r.backlog, entry), retainedSizes[entry.lane]+entry.size
			if index < executableCount {
				r.executableTips = append(r.executableTips, lowestTip)
			}
		}
	}
}
