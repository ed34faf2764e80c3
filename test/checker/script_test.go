package checker

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/testtools/bench/check"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

const (
	depositValue = 100_000_000
	// stallBlockCount is the number of local blocks from a heal until the pin catches up.
	stallBlockCount = 8
)

// script is a run that exercises every check. Its fields are the heights of the local blocks.
type script struct {
	*network
	history *history

	earlyClaim, claim, duplicateClaim, loan, queries, anchor, deepReorg, impairment, split, heal, recovery uint64
}

func runScript(t *testing.T) *script {
	const borrowerIndex = 1
	s := &script{network: newNetwork(t)}
	forkPoint := s.Pin
	payment := s.External.NewPayment(forkPoint, s.newDeposit(borrowerIndex, depositValue))
	outpoint := bitcointest.GetOutpoint(payment, 0)
	claim := s.packClaim(borrowerIndex, outpoint)

	s.MineBlocks(lend.MinConfirmations-1, payment)
	s.earlyClaim = s.callLend(borrowerIndex, claim)
	s.MineBlocks(1)
	s.claim = s.callLend(borrowerIndex, claim)
	s.duplicateClaim = s.callLend(borrowerIndex, claim)
	s.loan = s.callLend(borrowerIndex, lendBinding.PackBorrow(lend.NewAmount(1000)))
	s.queries = s.runQueries(nil, outpoint, wire.OutPoint{})
	s.AnchorHead()
	s.anchor = s.getHeight()
	s.MineBranch(forkPoint, int(s.Pin.Ref.Height-forkPoint.Ref.Height)+1)
	s.deepReorg = s.getHeight()
	s.impairment = s.callLend(operatorIndex, lendBinding.PackCheckCollateral(s.Accounts[borrowerIndex].Address))
	s.split, s.heal = s.callLend(operatorIndex), s.callLend(operatorIndex)
	for range stallBlockCount - 1 {
		s.ExecuteBlock(nil)
	}
	s.MineBlocks(5)
	s.recovery = s.getHeight()
	s.ExecuteBlock(nil)

	s.history = s.buildHistory()
	s.addSuperfinalHeights()
	s.addSplit()
	s.addRead(payment)
	s.addScriptRead(payment)
	return s
}

func (s *script) addSuperfinalHeights() {
	for _, status := range slices.Concat(s.history.Statuses[s.anchor:]...) {
		if status.SuperfinalHeight = s.queries; status.CertifiedHeight < s.deepReorg {
			status.AnchoredHeight = s.queries
		}
	}
}

// addSplit gives validator 0 its own branch for one block. The heal reveals the last tip at once.
func (s *script) addSplit() {
	h := s.history
	minorityTip, split := s.mineTip(h.Blocks[s.split].Pin.Hash, 2), h.SimulatorStatuses[s.split]
	split.IsSplit, split.Tips = true, append(split.Tips, minorityTip.Hash)
	h.Statuses[s.split][0].ObserverTip = minorityTip
	for _, status := range h.SimulatorStatuses[s.heal:] {
		status.Tips = h.SimulatorStatuses[s.recovery].Tips
	}
}

func (s *script) addRead(payment *wire.MsgTx) {
	txid, pin := common.Hash(bitcoin.ToDisplayOrder(payment.TxHash())), s.history.Blocks[s.claim].Pin
	s.history.Reads = []*record.Read{{
		Validator: 2, ScheduledAt: getPollTime(s.claim), AnsweredAt: getPollTime(s.claim), LocalHeight: s.claim, PinHash: pin.Hash,
		Txids: []common.Hash{txid, {1}}, Confirmations: []uint32{lend.MinConfirmations, 0},
		Outpoints: []pinapi.Outpoint{{Txid: txid}, {Txid: txid, Vout: 1}},
		Outputs: []pinapi.Output{{
			OutputID: common.Hash(bitcoin.NewOutputID(bitcointest.GetOutpoint(payment, 0))), Status: pinapi.StatusUnspent, Value: depositValue,
			ScriptHash: sha256.Sum256(payment.TxOut[0].PkScript), Height: pin.Height - lend.MinConfirmations + 1, Confirmations: lend.MinConfirmations,
		}, {Status: pinapi.StatusAbsent}},
	}}
}

// addScriptRead follows addRead.
func (s *script) addScriptRead(payment *wire.MsgTx) {
	read, spent := s.history.Reads[0], payment.TxIn[0].PreviousOutPoint
	deposit := pinapi.ListedOutput{Outpoint: read.Outpoints[0], Output: read.Outputs[0]}
	s.history.ScriptReads = []*record.ScriptRead{{
		Validator: 2, RequestedAt: read.ScheduledAt, AnsweredAt: read.AnsweredAt, LocalHeight: read.LocalHeight, PinHash: read.PinHash,
		ScriptHash: deposit.ScriptHash, MinConfirmations: lend.MinConfirmations, Value: depositValue, OutputCount: 1,
		PageLength: 1, Outputs: []pinapi.ListedOutput{deposit},
		Outpoint: pinapi.Outpoint{Txid: bitcoin.ToDisplayOrder(spent.Hash), Vout: spent.Index}, Status: pinapi.StatusRecentlySpent,
		Spender: pinapi.Spender{Txid: deposit.Txid, Height: deposit.Height, Confirmations: deposit.Confirmations},
	}}
}

// delayRecovery spreads delay over the blocks between the heal and the recovery.
func (s *script) delayRecovery(h *history, delay time.Duration) {
	for height := s.heal + 1; height <= s.recovery; height++ {
		h.delayPolls(height, delay/stallBlockCount)
	}
}

func TestCorrectRunPassesAndExercisesEveryCheck(t *testing.T) {
	s := runScript(t)
	result, verdicts := s.requirePass(t, s.history)
	require.Len(t, result.Promises, 9)
	delete(verdicts, check.PayoutOnce) // TestPayoutOnce has a run with a custodian.
	for name, verdict := range verdicts {
		require.Positive(t, verdict.CheckedCount, name)
	}
	for _, name := range []string{check.CreditOnce, check.ReorgVisible, check.Superfinal, check.BlocksContinue, check.PinRecovery} {
		require.EqualValues(t, 1, verdicts[name].CheckedCount, name)
	}
}

func TestMeasurements(t *testing.T) {
	s := runScript(t)
	result, _ := s.requirePass(t, s.history)
	require.Equal(t, check.BlockMetrics{
		Height: s.queries, SeenAt: getPollTime(s.queries).ToTime(), Gap: blockInterval,
		QueryCount: 4, GasUsed: s.history.Blocks[s.queries].Header.GasUsed,
	}, result.Blocks[s.queries-1])
	require.Equal(t, []check.Sample[time.Duration]{{Time: getPollTime(s.split).ToTime(), Value: (stallBlockCount + 1) * blockInterval}}, result.PinRecoveries)
	require.Len(t, result.PinDelays, int(s.Pin.Ref.Height))
	require.Equal(t, check.Sample[time.Duration]{Time: getPollTime(s.heal).ToTime(), Value: stallBlockCount * blockInterval}, result.PinDelays[len(result.PinDelays)-1])
	require.Len(t, result.SuperfinalDistances, int(s.queries))
	require.EqualValues(t, s.Network.External.ConfirmationDepth, result.SuperfinalDistances[s.queries-1].Value)
}

func TestUnreadyPollsExcludeOnlyAFaultAndItsRecovery(t *testing.T) {
	s := runScript(t)
	h := s.history
	h.addFault(record.EffectUnavailable, s.claim, time.Millisecond, 1)
	for _, status := range []*record.ValidatorStatus{h.Statuses[s.claim+1][1], h.Statuses[s.claim+2][1], h.Statuses[s.claim+1][2], h.Statuses[s.heal][1]} {
		status.Syncing = true
	}
	result, _ := s.requirePass(t, h)
	require.Equal(t, []check.Sample[int]{{Time: getPollTime(s.claim + 1).ToTime(), Value: 2}, {Time: getPollTime(s.heal).ToTime(), Value: 1}}, result.UnreadyPolls)
}

func TestLeaderChangesFollowTheHighestHonestTerm(t *testing.T) {
	s := runScript(t)
	h := s.history
	h.Statuses[0][0].Term, h.Statuses[s.claim][1].Term, h.Statuses[s.claim][2].Term, h.Statuses[s.loan][3].Term, h.Statuses[s.heal][0].Term = 4, 5, 5, 99, 7
	h.addFault(record.EffectLying, s.loan, time.Millisecond, 3)
	result, _ := s.requirePass(t, h)
	require.Equal(t, []check.Sample[int]{{Time: getPollTime(s.claim).ToTime(), Value: 1}, {Time: getPollTime(s.heal).ToTime(), Value: 2}}, result.LeaderChanges)
}
