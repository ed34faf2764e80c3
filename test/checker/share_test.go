package checker

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/testtools/bench/check"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/loanmodel"
)

const ownerIndex = 1

// versionWorkload pays every payout of one deposit and its descendants to the owner's deposit address, and exchanges the
// versions of those payments by deep reorgs.
type versionWorkload struct {
	*network
	random    *rand.Rand
	deposit   wire.OutPoint
	forkPoint *bitcointest.Block
	// versions has the conflicting payments that spend each output.
	versions map[wire.OutPoint][]*wire.MsgTx
}

func runVersionWorkload(t *testing.T, seed uint64) *versionWorkload {
	const reorgCount = 12
	w := &versionWorkload{network: newNetwork(t), random: rand.New(rand.NewPCG(seed, 0)), versions: make(map[wire.OutPoint][]*wire.MsgTx)}
	funding := w.External.NewPayment(w.Pin, w.newDeposit(ownerIndex, depositValue), w.newDeposit(operatorIndex, depositValue))
	w.MineBlocks(lend.MinConfirmations, funding)
	w.callLend(operatorIndex, w.packClaim(operatorIndex, bitcointest.GetOutpoint(funding, 1)), lendBinding.PackBorrow(lend.NewAmount(10)))
	w.ExecuteCalls(operatorIndex, &w.book.Token, tokenBinding.PackTransfer(w.Accounts[ownerIndex].Address, lend.NewAmount(10))) // for the interest
	w.deposit, w.forkPoint = bitcointest.GetOutpoint(funding, 0), w.Pin
	w.ExecuteCalls(ownerIndex, &w.book.Token, tokenBinding.PackApprove(w.book.Lend, math.MaxBig256))
	for index := range reorgCount {
		payments, unspent := w.selectVersions(w.deposit)
		w.MineBranch(w.forkPoint, lend.MinConfirmations+index, payments...)
		for _, outpoint := range unspent {
			w.useOutput(outpoint)
		}
		w.registerPayments(payments) // A credit may precede this.
	}
	return w
}

// selectVersions returns one payment for outpoint and for each of its descendants that has a payout, and the unspent outputs.
func (w *versionWorkload) selectVersions(outpoint wire.OutPoint) (payments []*wire.MsgTx, unspent []wire.OutPoint) {
	if len(w.versions[outpoint]) == 0 || w.random.IntN(10) == 0 {
		return nil, []wire.OutPoint{outpoint}
	}
	payments = []*wire.MsgTx{pickElement(w.random, w.versions[outpoint]...)}
	for vout := range payments[0].TxOut {
		descendants, outpoints := w.selectVersions(bitcointest.GetOutpoint(payments[0], vout))
		payments, unspent = append(payments, descendants...), append(unspent, outpoints...)
	}
	return payments, unspent
}

func (w *versionWorkload) useOutput(outpoint wire.OutPoint) {
	id, script := bitcoin.NewOutputID(outpoint), w.newDeposit(ownerIndex, 0).PkScript
	claim, release := w.packClaim(ownerIndex, outpoint), lendBinding.PackRequestRelease(id, script)
	firstHeight := w.callLend(ownerIndex, pickElement(w.random, [][]byte{claim}, [][]byte{claim, claim}, [][]byte{release, claim}, [][]byte{claim, release})...)
	if w.random.IntN(3) == 0 {
		w.setPrice(lend.NewAmount(50_000))
		position, err := lend.NewReader(w.Node, lend.Deployment{Lend: w.book.Lend}).GetPosition(w.t.Context(), w.Accounts[ownerIndex].Address)
		require.NoError(w.t, err)
		w.callLend(ownerIndex, lendBinding.PackBorrow(position.DebtLimit))
		w.setPrice(lend.NewAmount(42_000))
		w.callLend(ownerIndex, lendBinding.PackLiquidate(id, math.MaxBig256, script), lendBinding.PackRepay(w.Accounts[ownerIndex].Address, math.MaxBig256))
	}
	for height := firstHeight; height <= w.getHeight(); height++ {
		for _, transaction := range w.convertBlock(height).Transactions {
			for _, log := range transaction.Logs {
				if payout, isPayout := loanmodel.ParsePayout(log); isPayout {
					w.addVersions(outpoint, payout)
				}
			}
		}
	}
}

// addVersions creates three payments, and registers the first two.
func (w *versionWorkload) addVersions(outpoint wire.OutPoint, payout loanmodel.Payout) {
	for _, fee := range []uint64{350, 700, 1400} {
		payment := lend.BuildPayment(outpoint, w.newDeposit(ownerIndex, int64(payout.PayeeValue-fee)))
		if payout.SurplusValue > 0 {
			payment.AddTxOut(w.newDeposit(ownerIndex, int64(payout.SurplusValue)))
		}
		w.versions[outpoint] = append(w.versions[outpoint], payment)
	}
	w.registerPayments(w.versions[outpoint][:2])
}

func (w *versionWorkload) registerPayments(payments []*wire.MsgTx) {
	var versions []contracts.PaymentVersion
	for _, payment := range payments {
		versions = append(versions, lend.GetPaymentVersion(payment))
	}
	w.callLend(operatorIndex, lendBinding.PackRegisterPayments(versions))
}

func TestModelPredictsReplacedDeposits(t *testing.T) {
	t.Parallel()
	events := lendBinding.GetABI().Events
	var followingTopics []common.Hash
	for seed := range *seedCount {
		w := runVersionWorkload(t, seed)
		h := w.buildHistory()
		w.requirePass(t, h)
		for _, block := range h.Blocks {
			for _, transaction := range block.Transactions {
				if logs := transaction.Logs; len(logs) > 1 && logs[0].Topics[0] == events["DepositReplaced"].ID {
					followingTopics = append(followingTopics, logs[1].Topics[0])
				}
			}
		}
	}
	for _, name := range []string{"DepositEvicted", "DepositReleased", "DepositSeized"} {
		require.True(t, slices.Contains(followingTopics, events[name].ID), "no replacement caused a %s event", name)
	}
}

func TestFalseReplacementViolatesCreditOnce(t *testing.T) {
	t.Parallel()
	events := lendBinding.GetABI().Events
	w := runVersionWorkload(t, 0)
	for expected, editTopics := range map[string]func([]common.Hash) []common.Hash{
		"a second version of a payment": func(topics []common.Hash) []common.Hash {
			return []common.Hash{events["DepositCredited"].ID, topics[1], topics[2]}
		},
		"which has no credit": func(topics []common.Hash) []common.Hash { return append(topics[:3:3], common.Hash{1}) },
	} {
		h := w.buildHistory()
		for _, block := range h.Blocks {
			for _, transaction := range block.Transactions {
				if logs := transaction.Logs; len(logs) > 0 && logs[0].Topics[0] == events["DepositReplaced"].ID {
					logs[0].Topics = editTopics(logs[0].Topics)
				}
			}
		}
		_, verdicts := w.checkHistory(t, h)
		require.Contains(t, strings.Join(verdicts[check.CreditOnce].Violations, "\n"), expected)
	}
}
