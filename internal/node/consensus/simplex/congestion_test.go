package simplex

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
)

func TestCongestionExtendsTheWaitForAProposalAndForAFinalization(t *testing.T) {
	const margin = 400 * time.Millisecond
	for hasProposal, expectedTimeout := range map[bool]time.Duration{false: stageTimeout + margin, true: initialTimeout + margin} {
		h := newHarness(t, 4)
		h.stepMachine(DutyPolled{IsCongested: true})
		h.stepMachine(DutyPolled{})
		if hasProposal {
			h.receiveProposal(firstView, genesisRef, "")
		}
		h.advanceClock(expectedTimeout - 1)
		require.Empty(t, h.listSentBallots(Complain))
		h.advanceClock(1)
		require.NotEmpty(t, h.listSentBallots(Complain))
	}
}

func TestRemoteLeaderHandsOverOnlyAfterTheCongestion(t *testing.T) {
	const fullBlockCount = 30
	h := newHarnessWithHistory(t)
	h.topology.IsRemote = true
	h.finalizeUpToSeed(func(header *Header) { header.History.IsHandover = true })
	h.startTerm(2 + leadership.Term(slices.Index(h.machine.succession.order.ListLeaders(2), h.self)))
	blockCount := h.countBlocksUntilHandover(func(index int) { h.stepMachine(DutyPolled{IsCongested: index < fullBlockCount}) })
	require.InDelta(t, fullBlockCount+50, blockCount, 3)
}

func TestValidatorAnnouncesEachChangeOfItsFitnessToLead(t *testing.T) {
	h := newHarness(t, 4)
	h.effects = nil
	for _, isUnfit := range []bool{false, true, true, false} {
		h.stepMachine(DutyPolled{IsUnfitToLead: isUnfit})
	}
	var announced []bool
	for _, broadcast := range listEffects[Broadcast](h) {
		announced = append(announced, broadcast.Message.(*Update).IsUnfitToLead)
	}
	require.Equal(t, []bool{true, false}, announced)
}

func TestUpToFUnfitSuccessorsAreSkipped(t *testing.T) {
	const validatorCount, maxFaulty = 10, 3
	for unfitCount, expectedTerm := range map[int]leadership.Term{0: 2, 2: 4, validatorCount - 2: 2 + maxFaulty} {
		h := newHarness(t, validatorCount)
		for index, peer := range h.peers[1:] {
			h.receiveMessage(peer, &Update{IsUnfitToLead: true})
			h.receiveMessage(peer, &Update{IsUnfitToLead: index < unfitCount})
		}
		require.Empty(t, h.listSentBallots(Complain))
		h.receiveMessage(h.peers[0], &Update{ResignedTerm: 1})
		complaints := h.listSentBallots(Complain)
		require.Equal(t, NewComplainBallot(expectedTerm), complaints[len(complaints)-1], "%d are unfit", unfitCount)
	}
}
