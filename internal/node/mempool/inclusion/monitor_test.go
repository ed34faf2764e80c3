package inclusion

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

type spec = mempooltest.Transaction

func TestWaitStartsThreeBlocksAfterTheRelayAndEndsWithTheNonce(t *testing.T) {
	h := newHarness(t)
	items := h.declareLate(spec{})
	require.Equal(t, []sentMessage{{mempool.KindRelayed, 0, items}}, h.sent)
	h.addEmptyBlocks(relayLeadBlocks - 1)
	require.Zero(t, h.GetWait())
	h.addEmptyBlocks(3)
	require.Equal(t, relayLeadTime+3*blockInterval, h.GetWait())
	require.Empty(t, h.listSent(mempool.KindWaitReport))
	h.addEmptyBlocks(1)
	require.Len(t, h.listSent(mempool.KindWaitReport), validatorCount-1)
	h.addBlock(h.ledger.NewTransaction(spec{Tip: 1}))
	require.Zero(t, h.GetWait())
	require.Empty(t, h.witnessed.byEncoding)
}

func TestBacklogIsRelayedInBatchesThatServeEveryEntryNode(t *testing.T) {
	h := newHarness(t)
	h.estimatedCost = time.Second
	var backlog []spec
	for range 40 {
		backlog = append(backlog, spec{Sender: h.allocateSender(), Tip: 2 * ordinaryTip})
	}
	items := h.declareLate(backlog...)
	require.Equal(t, []sentMessage{{mempool.KindRelayed, 0, items[:30]}}, h.sent, "the share of the 550 ms of this term")
	lowTip := h.ledger.NewTransaction(spec{Sender: h.allocateSender(), Tip: 1})
	require.NoError(t, h.ReceiveMessage(origin+1, mempool.KindLate, [][]byte{lowTip}, nil))

	h.leader, h.now = 3, h.now.Add(time.Second)
	h.runTick()
	require.Equal(t, sentMessage{mempool.KindRelayed, 3, append(items[:7:7], lowTip)}, h.sent[1], "the share of one batch")
	h.addBlock(h.sent[1].items...)
	h.addEmptyBlocks(relayLeadBlocks)
	require.Zero(t, h.GetWait(), "no wait starts before its relay")
}

func TestExecutionExcessCoversTheLastWindowOfWork(t *testing.T) {
	h := newHarness(t)
	h.executionTime = 3 * blockInterval
	h.addFullBlocks(10, ordinaryTip)
	require.Equal(t, 2*h.capacity.Window, h.GetExecutionExcess())
	h.executionTime = blockInterval / 2
	h.addFullBlocks(6, ordinaryTip)
	require.Zero(t, h.GetExecutionExcess())
}

func TestOnlyPaidWorkWithAtLeastTheTipExcusesALeader(t *testing.T) {
	for name, test := range map[string]struct {
		addBlocks func(*harness)
		isExcused bool
	}{
		"equal tips":            {func(h *harness) { h.addFullBlocks(1, ordinaryTip) }, true},
		"half with a lower tip": {func(h *harness) { h.addFullBlocks(1, ordinaryTip, 0) }, true},
		"more with a lower tip": {func(h *harness) { h.addFullBlocks(1, ordinaryTip, ordinaryTip-1, ordinaryTip-1, 0) }, false},
		"four full in five":     {func(h *harness) { h.addFullBlocks(4, ordinaryTip); h.addEmptyBlocks(1) }, true},
		"two full in three":     {func(h *harness) { h.addFullBlocks(2, ordinaryTip); h.addEmptyBlocks(1) }, false},
		"invalid entries":       {func(h *harness) { h.addBlock(h.ledger.NewTransaction(spec{Sender: 9, Nonce: 1, Tip: ordinaryTip})) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.declareLate(spec{})
			for range 18 {
				test.addBlocks(h)
			}
			require.Equal(t, test.isExcused, h.GetWait() <= leadership.InclusionDeadline, "wait %s", h.GetWait())
		})
	}
}

// addCostlyBlocks executes one transaction in list, and then empty blocks until the budget has room for another.
func (h *harness) addCostlyBlocks(list protocol.List, tip int64, cost time.Duration) (longestWait time.Duration) {
	var lists protocol.TransactionLists
	lists[list] = [][]byte{h.ledger.NewTransaction(spec{Sender: h.allocateSender(), Tip: tip, Work: protocol.Work{Total: h.capacity.ComputeWork(cost).Total}})}
	for isFirst := true; isFirst || h.chain.Head().Load().GetWorkReport().Remaining.Total <= -h.capacity.ComputeWork(blockInterval).Total; isFirst = false {
		h.executeLists(lists)
		h.runTick()
		lists, longestWait = protocol.TransactionLists{}, max(longestWait, h.GetWait())
	}
	return longestWait
}

// The leader is honest: both lists always have entries, and it takes the one that execution would.
func TestNoOrderThatExecutionImposesReachesTheDeadline(t *testing.T) {
	for _, maxCost := range []time.Duration{280 * time.Millisecond, 550 * time.Millisecond} {
		h, random := newHarness(t), rand.New(rand.NewPCG(1, 1))
		h.acknowledgementLag = 1
		h.addFullBlocks(1, ordinaryTip)
		h.declareLate(spec{})
		for step := range 100 {
			list, tip := protocol.TipList, int64(ordinaryTip)
			if h.chain.Head().Load().GetBalance().TipLead > 0 {
				list, tip = protocol.TurnList, 0
			}
			cost := blockInterval + time.Duration(random.Int64N(int64(maxCost-blockInterval)))
			require.LessOrEqual(t, h.addCostlyBlocks(list, tip, cost), leadership.InclusionDeadline, "step %d with costs up to %s", step, maxCost)
			h.witnessed.senders[0].transactions[0].declaredAt = h.now
		}
	}
}

func TestSlowerOrderCounterKeepsTheWholeExcuseOfAHighTip(t *testing.T) {
	const cost = 250 * time.Millisecond
	var c counters
	c.addBlock(&blockFacts{isFull: true, orderDivisor: 3, tipLead: cost, levels: []tipLevel{{ordinaryTip, cost, cost}}}, nil, ordinaryTip)
	c.addBlock(&blockFacts{isFull: true, orderDivisor: 1, parentTipLead: cost, levels: []tipLevel{{0, cost, cost}}}, nil, ordinaryTip)
	require.Zero(t, c.getWait())
}

func TestLeadOfLowerTipsExcusesNoTurns(t *testing.T) {
	h := newHarness(t)
	h.declareLate(spec{})
	h.addEmptyBlocks(relayLeadBlocks - 1)
	h.addFullBlocks(1, 0)
	require.LessOrEqual(t, h.GetWait(), leadership.InclusionDeadline)
	require.Greater(t, h.addCostlyBlocks(protocol.TurnList, 0, 2*blockInterval), leadership.InclusionDeadline)
}

func TestBlockWithoutRoomForALargeTransactionIsFullForIt(t *testing.T) {
	for dataBytes, isExcused := range map[int]bool{0: false, 100 << 10: true} {
		h := newHarness(t)
		h.capacity.Limits.TransactionBytes = 128 << 10
		h.declareLate(spec{DataBytes: dataBytes})
		for range 10 {
			h.addBlock(h.ledger.NewTransaction(spec{Sender: h.allocateSender(), Tip: ordinaryTip, DataBytes: 40 << 10}))
		}
		require.Equal(t, isExcused, h.GetWait() == 0)
	}
}

func TestTransactionHasTheLowestTipOfItsPredecessors(t *testing.T) {
	h := newHarness(t)
	h.declareLate(spec{Tip: 1}, spec{Nonce: 1, Tip: 10 * ordinaryTip})
	h.addFullBlocks(20, ordinaryTip)
	require.Zero(t, h.GetWait())
}

func TestInvalidTransactionIsNeitherRelayedNorTimed(t *testing.T) {
	for name, test := range map[string]struct {
		spec
		isUnfunded, isRestricted bool
	}{
		"nonce gap":          {spec: spec{Nonce: 1}},
		"below the base fee": {spec: spec{Tip: 1, FeeCap: mempooltest.BaseFee - 1}},
		"no funds":           {isUnfunded: true},
		"restricted sender":  {spec: spec{DataBytes: mempool.RestrictedSenderBytes}, isRestricted: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.ledger.IsUnfunded[mempooltest.GetAddress(0)], h.isRestricted = test.isUnfunded, test.isRestricted
			h.declareLate(test.spec)
			h.addEmptyBlocks(20)
			require.Zero(t, h.GetWait())
			require.Empty(t, h.sent)
			h.now = h.now.Add(witnessedLifetime)
			h.runTick()
			require.Empty(t, h.witnessed.senders)
		})
	}
}

func TestBlockCountsOnlyIfItAcknowledgesTheStateInWhichTheTransactionIsValid(t *testing.T) {
	h := newHarness(t)
	h.declareLate(spec{Nonce: 1})
	h.acknowledgementLag = 10
	h.addBlock(h.ledger.NewTransaction(spec{}))
	h.addEmptyBlocks(9)
	require.Zero(t, h.GetWait())
	h.addEmptyBlocks(1)
	require.Equal(t, relayLeadTime+blockInterval, h.GetWait())
}

// A version that costs the whole balance lets the leader order the next nonce only after its execution.
func TestOtherVersionOfANonceRestartsTheWaitsOfItsSender(t *testing.T) {
	const nonceCount = 10
	for name, usesOtherVersions := range map[string]bool{"other versions": true, "witnessed versions": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			var specs []spec
			for nonce := range uint64(nonceCount) {
				specs = append(specs, spec{Nonce: nonce})
			}
			var longestWait time.Duration
			for nonce, raw := range h.declareLate(specs...) {
				h.addEmptyBlocks(3)
				if longestWait = max(longestWait, h.GetWait()); usesOtherVersions {
					raw = h.ledger.NewTransaction(spec{Nonce: uint64(nonce), Tip: 2 * ordinaryTip})
				}
				h.addBlock(raw)
			}
			require.Equal(t, usesOtherVersions, longestWait <= leadership.InclusionDeadline, "wait %s", longestWait)
		})
	}
}

func TestLossOfFundsEndsAWait(t *testing.T) {
	h := newHarness(t)
	h.declareLate(spec{})
	h.addEmptyBlocks(relayLeadBlocks)
	require.Positive(t, h.GetWait())
	h.ledger.IsUnfunded[mempooltest.GetAddress(0)] = true
	h.addEmptyBlocks(1)
	require.Zero(t, h.GetWait())
}

func TestSenderThatIsDrainedWithinEachBlockCannotFrameTheLeader(t *testing.T) {
	h := newHarness(t)
	h.declareLate(spec{})
	for range 20 {
		h.executeBlock()
		h.chain.Head().Load().Skipped = []execution.SkippedTransaction{{Sender: mempooltest.GetAddress(0), Reason: core.ErrInsufficientFunds}}
		h.runTick()
		require.Zero(t, h.GetWait())
	}
	h.addEmptyBlocks(10)
	require.Greater(t, h.GetWait(), leadership.InclusionDeadline)
}

func TestPauseOrExecutionLagOfAWitnessIsNoWait(t *testing.T) {
	h := newHarness(t)
	for range 20 {
		h.executeBlock()
	}
	items := h.declareLate(spec{})
	h.now = h.now.Add(5 * time.Second)
	h.runTick()
	require.Zero(t, h.GetWait())
	h.executeBlock(items...)
	for range 20 {
		h.executeBlock()
	}
	h.runTick()
	require.Zero(t, h.GetWait())
}

func TestNewLeaderGetsTheRelaysButNotTheWaits(t *testing.T) {
	h := newHarness(t)
	items := h.declareLate(spec{})
	h.addEmptyBlocks(10)
	h.leader, h.sent = 5, nil
	h.ObserveLeaderChange()
	require.Zero(t, h.GetWait())
	h.runTick()
	require.Equal(t, []sentMessage{{mempool.KindRelayed, 5, items}}, h.sent)
	h.addEmptyBlocks(relayLeadBlocks)
	require.Equal(t, relayLeadTime+blockInterval, h.GetWait())
}

func TestBlockCountsOnlyIfItAcknowledgesThePayloadsOfEarlierLeaders(t *testing.T) {
	h := newHarness(t)
	h.declareLate(spec{})
	h.addEmptyBlocks(10)
	h.leader, h.acknowledgementLag = 5, 10
	h.runTick()
	h.addEmptyBlocks(9)
	require.Zero(t, h.GetWait())
	h.addEmptyBlocks(1)
	require.Positive(t, h.GetWait())
}

func TestLowerTipsCountBeforeThePayloadsOfEarlierLeadersAreAcknowledged(t *testing.T) {
	h := newHarness(t)
	h.declareLate(spec{})
	h.addEmptyBlocks(10)
	h.leader, h.acknowledgementLag = 5, 10
	h.runTick()
	h.addEmptyBlocks(relayLeadBlocks - 1)
	h.addFullBlocks(4, 0)
	require.Greater(t, h.GetWait(), leadership.InclusionDeadline)
}

func TestRelaysAfterTheFirstBatchWaitForABlockThatDoesNotExcuseThem(t *testing.T) {
	h := newHarness(t)
	h.addFullBlocks(2, ordinaryTip)
	h.declareLate(spec{Sender: 1})
	excused := h.declareLate(spec{Sender: 2})
	outbidding := h.declareLate(spec{Sender: 3, Tip: 2 * ordinaryTip})
	h.sent = nil
	h.addFullBlocks(2, ordinaryTip)
	require.Equal(t, []sentMessage{{mempool.KindRelayed, 0, outbidding}}, h.sent)
	h.addEmptyBlocks(2)
	require.Equal(t, []sentMessage{{mempool.KindRelayed, 0, excused}}, h.sent[1:])
}

func TestFullBlockDoesNotExcuseABlockWithRoomOfTheSameTick(t *testing.T) {
	h := newHarness(t)
	h.addFullBlocks(2, ordinaryTip)
	h.declareLate(spec{Sender: 1})
	omitted := h.declareLate(spec{Sender: 2})
	h.sent = nil
	h.executeBlock()
	h.addFullBlocks(1, ordinaryTip)
	require.Equal(t, []sentMessage{{mempool.KindRelayed, 0, omitted}}, h.sent)
}

func TestLeaderValidatesNoLateBatch(t *testing.T) {
	h := newHarness(t)
	h.leader = self
	h.declareLate(spec{})
	require.Zero(t, h.recoveryCount)
}

func TestRelayIsRepeatedWhileTheLeaderIsExcused(t *testing.T) {
	h := newHarness(t)
	h.declareLate(spec{})
	h.addFullBlocks(int(2*relayRepeatInterval/blockInterval), ordinaryTip)
	require.Len(t, h.listSent(mempool.KindRelayed), 3)
}

func TestWaitIsAdoptedOnlyFromMoreThanTheFaultyValidators(t *testing.T) {
	h := newHarness(t)
	sendReport := func(from int, leader uint16) {
		report := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(nil, leader), uint64(time.Hour))
		require.NoError(t, h.ReceiveMessage(quorum.ValidatorIndex(from), mempool.KindWaitReport, [][]byte{report}, nil))
		h.runTick()
	}
	set := h.config.Network.ValidatorSet
	require.Greater(t, CountRequiredReports(set), set.WeakQuorum())
	for index := range CountRequiredReports(set) {
		sendReport(2+index, 7)
		require.Zero(t, h.GetWait())
		sendReport(2+index, 0)
	}
	require.Equal(t, time.Hour, h.GetWait())
	require.ErrorIs(t, h.ReceiveMessage(origin, mempool.KindWaitReport, [][]byte{{1}}, nil), errkind.ErrInvalid)
}

func TestLaggingValidatorAdoptsAWaitWithoutTheMargin(t *testing.T) {
	h := newHarness(t)
	h.ObserveLag(true)
	for index := range h.config.Network.ValidatorSet.WeakQuorum() {
		require.Zero(t, h.GetWait())
		report := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(nil, 0), uint64(time.Hour))
		require.NoError(t, h.ReceiveMessage(quorum.ValidatorIndex(2+index), mempool.KindWaitReport, [][]byte{report}, nil))
	}
	require.Equal(t, time.Hour, h.GetWait())
}

func TestUnpaidTransactionsExhaustOnlyTheBudgetOfTheirOrigin(t *testing.T) {
	h := newHarness(t)
	limit := computeLateLimit(validatorCount)
	for range 2 * limit {
		_ = h.ReceiveMessage(origin+1, mempool.KindLate, [][]byte{h.ledger.NewTransaction(spec{Sender: h.allocateSender(), Nonce: 1})}, nil)
	}
	require.Equal(t, maxLateMessageRate, h.recoveryCount)
	h.now = h.now.Add(time.Second)
	var items [][]byte
	for range 2 * limit {
		items = append(items, h.ledger.NewTransaction(spec{Sender: h.allocateSender(), Nonce: 1}))
	}
	require.ErrorIs(t, h.ReceiveMessage(origin+1, mempool.KindLate, items, nil), errLateRateExceeded)
	require.Less(t, h.recoveryCount, limit*11/10)
	h.declareLate(spec{})
	h.addEmptyBlocks(10)
	require.Greater(t, h.GetWait(), leadership.InclusionDeadline)
}

func TestExecutionRefundsARelayAndAConflictCostsMore(t *testing.T) {
	h := newHarness(t)
	budget := h.origins[origin].budget
	budget.SetLimitAt(h.now, 1e-9)
	h.addBlock(h.declareLate(spec{})...)
	require.InDelta(t, budget.Burst(), budget.TokensAt(h.now), 0.1)
	h.declareLate(spec{Nonce: 1})
	h.addBlock(h.ledger.NewTransaction(spec{Nonce: 1}))
	require.InDelta(t, budget.Burst()-1-conflictPenalty, budget.TokensAt(h.now), 0.1)
}

func TestEntryNodeDeclaresASubmissionLateAndThenSendsItToAll(t *testing.T) {
	h := newHarness(t)
	raw := h.submitTransaction()
	h.addEmptyBlocks(4)
	require.Empty(t, h.sent)
	h.addEmptyBlocks(1)
	require.Len(t, h.listSent(mempool.KindLate), witnessCount)
	require.Equal(t, []sentMessage{{mempool.KindRelayed, 0, [][]byte{raw}}}, h.listSent(mempool.KindRelayed))
	h.sent = nil
	h.addEmptyBlocks(4)
	require.Len(t, h.listSent(mempool.KindLate), validatorCount-2)
}

func TestOverloadSendsNothingToWitnesses(t *testing.T) {
	h := newHarness(t)
	h.submitTransaction()
	h.addFullBlocks(50, ordinaryTip, 0)
	require.Empty(t, h.sent)
}

// The reference sums the work of a block for each tip.
func TestOrderCounterMatchesASum(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		h := newHarness(t)
		h.addFullBlocks(1, 0)
		tips := make([]int64, 1+random.IntN(8))
		for index := range tips {
			tips[index] = random.Int64N(4)
		}
		h.addFullBlocks(1, tips...)
		for tip := range int64(5) {
			var expected time.Duration
			for _, paid := range tips {
				if paid < tip {
					expected += blockInterval * (100 + excusePercent) / 100 / time.Duration(len(tips))
				}
			}
			actual := counters{order: time.Second}
			actual.addBlock(h.recentBlocks[len(h.recentBlocks)-1], nil, tip)
			require.InDelta(t, time.Second+expected-blockInterval*excusePercent/100, actual.order, float64(time.Millisecond), "tip %d, block %v", tip, tips)
		}
	}
}
