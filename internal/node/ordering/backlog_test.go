package ordering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

const testBlockInterval = 100 * time.Millisecond

// backlogHarness finalizes each payload for which its validator votes, and executes it on a manual clock.
type backlogHarness struct {
	*Application
	t        *testing.T
	services *fakeServices
	now      time.Time
	// payloads is indexed by height.
	payloads                    []*protocol.SealedPayload
	localExecution, peerNetwork fakeExecution
}

// fakeExecution needs blockTime for a payload with transactions, and no time for an empty one.
type fakeExecution struct {
	blockTime time.Duration
	observe   func(*protocol.SealedPayload) func(isComplete bool)

	executedHeight int
	endsAt         time.Time
	recordEnd      func(isComplete bool)
}

func (e *fakeExecution) executePayloads(payloads []*protocol.SealedPayload, now time.Time) {
	for _, payload := range payloads[e.executedHeight+1:] {
		if e.recordEnd == nil {
			e.recordEnd, e.endsAt = e.observe(payload), now.Add(e.blockTime*time.Duration(len(payload.Transactions)))
		}
		if now.Before(e.endsAt) {
			return
		}
		e.recordEnd(true)
		e.executedHeight, e.recordEnd = e.executedHeight+1, nil
	}
}

func newBacklogHarness(t *testing.T, rulesVersion uint32, localBlockTime, networkBlockTime time.Duration) *backlogHarness {
	h := &backlogHarness{t: t, now: time.Unix(1, 0)}
	h.Application, h.services = newApplication(t, rulesVersion, 0)
	h.services.transactions, h.payloads = [][]byte{encodeTransaction(t, 21000, 0)}, []*protocol.SealedPayload{h.Network.GenesisPayload()}
	h.Backlog = NewBacklogMeter(testBlockInterval, func() time.Time { return h.now })
	h.localExecution = fakeExecution{blockTime: localBlockTime, observe: h.Backlog.ObserveExecution}
	h.peerNetwork = fakeExecution{blockTime: networkBlockTime, observe: func(payload *protocol.SealedPayload) func(bool) {
		return func(bool) { h.Backlog.ObserveNetworkHeight(payload.Height) }
	}}
	return h
}

// runLeader returns the numbers of finalized payloads with transactions and of withheld votes. A faulty leader always proposes transactions.
func (h *backlogHarness) runLeader(duration time.Duration, isFaulty bool) (filledCount, withheldCount int) {
	for range duration / testBlockInterval {
		parent := h.payloads[len(h.payloads)-1]
		payload := h.buildChild(parent, parent.Timestamp+1)
		if isFaulty {
			payload.Transactions = h.services.transactions
		}
		sealed := payload.Seal()
		if err := h.VerifyPayload(h.t.Context(), parent.Encoding, sealed.Encoding); err != nil {
			require.ErrorIs(h.t, err, consensus.ErrBacklog)
			withheldCount++
		} else {
			require.NoError(h.t, h.DeliverPayload(h.t.Context(), sealed.Encoding))
			h.payloads, filledCount = append(h.payloads, sealed), filledCount+len(sealed.Transactions)
		}
		for _, step := range []time.Duration{0, testBlockInterval} {
			h.now = h.now.Add(step)
			h.localExecution.executePayloads(h.payloads, h.now)
			h.peerNetwork.executePayloads(h.payloads, h.now)
		}
	}
	return filledCount, withheldCount
}

func (h *backlogHarness) checkBacklogOfFaultyLeader(t testing.TB) {
	for range 100 {
		h.runLeader(testBlockInterval, true)
		pendingCount, blockTime := len(h.payloads)-1-h.peerNetwork.executedHeight, h.peerNetwork.blockTime
		require.LessOrEqual(t, time.Duration(pendingCount)*blockTime, 2500*time.Millisecond, "backlog of blocks of %s", blockTime)
	}
}

func TestVotersBoundAFaultyLeadersBacklogOnSlowMachines(t *testing.T) {
	runForEachRulesVersion(t, func(t *testing.T, rulesVersion uint32) {
		knownbug.ExpectFailure(t, "backlog of blocks", newBacklogHarness(t, rulesVersion, time.Second, time.Second).checkBacklogOfFaultyLeader)
	})
}

func TestVotersBoundTheExecutionTimeOfAFaultyLeadersBacklog(t *testing.T) {
	runForEachRulesVersion(t, func(t *testing.T, rulesVersion uint32) {
		for _, blockTime := range []time.Duration{200 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond} {
			h := newBacklogHarness(t, rulesVersion, blockTime, blockTime)
			h.checkBacklogOfFaultyLeader(t)
			filledCount, withheldCount := h.runLeader(5*time.Second, false)
			require.Zero(t, withheldCount, "votes withheld from the honest successor")
			require.Positive(t, filledCount)
		}
	})
}

// The successor may have executed the costly blocks earlier than this validator, so it proposes transactions at once.
func TestCostlyBlocksOfAnEarlierTermDelayNoVoteOnceExecuted(t *testing.T) {
	runForEachRulesVersion(t, func(t *testing.T, rulesVersion uint32) {
		const costlyTime, ordinaryTime = time.Second, 2 * testBlockInterval
		for term, expectsWithheldVotes := range []bool{true, false} {
			h := newBacklogHarness(t, rulesVersion, costlyTime, costlyTime)
			costlyCount, _ := h.runLeader(costlyTime, true)
			h.Backlog.ObserveTerm(uint64(term))
			for h.peerNetwork.executedHeight < costlyCount {
				h.runLeader(testBlockInterval, false)
			}
			h.localExecution.blockTime, h.peerNetwork.blockTime = ordinaryTime, ordinaryTime
			_, withheldCount := h.runLeader(spanLifetime, true)
			require.Equal(t, expectsWithheldVotes, withheldCount > 0, "%d votes withheld in term %d", withheldCount, term)
		}
	})
}

// The backlog is the lower of two measurements, so each must forget the earlier term by itself.
func TestCostlyBlocksOfAnEarlierTermDoNotConfirmOneSlowMeasurement(t *testing.T) {
	runForEachRulesVersion(t, func(t *testing.T, rulesVersion uint32) {
		const costlyTime = time.Second
		for _, isLocalSlow := range []bool{true, false} {
			h := newBacklogHarness(t, rulesVersion, costlyTime, costlyTime)
			h.runLeader(testBlockInterval, true)
			h.Backlog.ObserveTerm(1)
			if h.now = h.now.Add(costlyTime); isLocalSlow {
				h.peerNetwork.blockTime = 2 * testBlockInterval
			} else {
				h.localExecution.blockTime = 2 * testBlockInterval
			}
			_, withheldCount := h.runLeader(spanLifetime, true)
			require.Zero(t, withheldCount, "votes withheld with isLocalSlow=%t", isLocalSlow)
		}
	})
}

func TestHonestLeaderKeepsASlowNetworkBusyWithoutLosingVotes(t *testing.T) {
	runForEachRulesVersion(t, func(t *testing.T, rulesVersion uint32) {
		const blockTime, duration = 500 * time.Millisecond, 20 * time.Second
		filledCount, withheldCount := newBacklogHarness(t, rulesVersion, blockTime, blockTime).runLeader(duration, false)
		require.Zero(t, withheldCount)
		require.GreaterOrEqual(t, filledCount, int(duration/blockTime))
	})
}

func TestBacklogNeedsBothLocalAndNetworkEvidence(t *testing.T) {
	runForEachRulesVersion(t, func(t *testing.T, rulesVersion uint32) {
		for name, blockTimes := range map[string][2]time.Duration{
			"only this validator is slow":     {time.Minute, testBlockInterval},
			"only checkpoint votes are late":  {testBlockInterval, time.Minute},
			"all keep up with the block rate": {testBlockInterval, testBlockInterval},
		} {
			for _, isFaulty := range []bool{false, true} {
				filledCount, _ := newBacklogHarness(t, rulesVersion, blockTimes[0], blockTimes[1]).runLeader(2*maxPendingPayloads*testBlockInterval, isFaulty)
				require.Equal(t, 2*maxPendingPayloads, filledCount, name)
			}
		}
	})
}
