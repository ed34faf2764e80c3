package checker

import (
	"bytes"
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

const (
	userCount         = 4
	workloadStepCount = 300
)

var seedCount = flag.Uint64("model.seeds", 4, "number of seeds of TestModelPredictsRandomWorkload")

// workload drives a network with random calls, valid and invalid, among spends and reorgs.
type workload struct {
	*network
	random *rand.Rand
	// outpoints has the outputs of all payments, and ownerIndexes the account that each one pays.
	outpoints    []wire.OutPoint
	ownerIndexes map[wire.OutPoint]int
}

func TestModelPredictsRandomWorkload(t *testing.T) {
	hasTopic := make(map[common.Hash]bool)
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w := &workload{network: newNetwork(t), random: rand.New(rand.NewPCG(seed, 0)), ownerIndexes: make(map[wire.OutPoint]int)}
			w.runSteps()
			h := w.buildHistory()
			w.requirePass(t, h)
			for _, block := range h.Blocks {
				for _, transaction := range block.Transactions {
					for _, log := range transaction.Logs {
						hasTopic[log.Topics[0]] = true
					}
				}
			}
		})
	}
	lendABI, err := contracts.DolmenLendMetaData.ParseABI()
	require.NoError(t, err)
	for _, name := range []string{
		"BadDebtDetected", "Borrowed", "DepositEvicted", "DepositImpaired", "DepositReleased", "DepositRestored", "DepositSeized", "Repaid",
		"BatchItemRefused", "FeeRateUpdated", "PaymentAnnounced", "PayoutSettled",
	} {
		require.True(t, hasTopic[lendABI.Events[name].ID], "no seed caused a %s event", name)
	}
}

func (w *workload) runSteps() {
	w.MineBlocks(20)
	w.minePayment()
	steps := slices.Concat(
		[]func(){w.minePayment, w.minePayment, w.mineSpends, w.replaceBlocks, w.changePrice, w.advanceTime, w.callToken, w.callProbe, w.settlePayouts},
		slices.Repeat([]func(){w.callLendFunctions}, 8),
	)
	for range workloadStepCount {
		pickElement(w.random, steps...)()
	}
}

func pickElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func (w *workload) pickAddress() common.Address {
	if w.random.IntN(20) == 0 {
		return common.Address{}
	}
	return w.Accounts[w.random.IntN(userCount)].Address
}

func (w *workload) pickAmount() *big.Int {
	return pickElement(w.random, common.Big0, math.MaxBig256, big.NewInt(w.random.Int64N(1e7)), big.NewInt(w.random.Int64N(1e9)), big.NewInt(w.random.Int64N(1e10)))
}

func (w *workload) pickOutpoint() wire.OutPoint {
	outpoint := pickElement(w.random, w.outpoints...)
	if w.random.IntN(20) == 0 {
		outpoint.Hash[0]++ // This is the last byte in display order, which an output ID omits.
	}
	return outpoint
}

// listClaims returns the claim of each output of a payment.
func (w *workload) listClaims(txid chainhash.Hash) (claims []contracts.DepositClaim) {
	for _, outpoint := range w.outpoints {
		if outpoint.Hash == txid {
			claims = append(claims, contracts.DepositClaim{Account: w.Accounts[w.ownerIndexes[outpoint]].Address, Txid: bitcoin.ToDisplayOrder(txid), Vout: outpoint.Index})
		}
	}
	return claims
}

func (w *workload) pickSeizure() contracts.Seizure {
	return contracts.Seizure{OutputId: bitcoin.NewOutputID(w.pickOutpoint()), MaxRepayment: w.pickAmount()}
}

// settlePayouts announces every payment, mines some, and records the outcomes.
func (w *workload) settlePayouts() {
	var ids [][32]byte
	var payments []*wire.MsgTx
	for _, log := range w.ExecuteCalls(operatorIndex, &w.book.Lend, lendBinding.PackAnnouncePayments(common.Big0, math.MaxBig256))[0].Logs {
		event, err := lendBinding.UnpackPaymentAnnouncedEvent(log)
		require.NoError(w.t, err)
		payment := new(wire.MsgTx)
		require.NoError(w.t, payment.Deserialize(bytes.NewReader(event.Transaction)))
		output, err := w.External.NewView(w.Pin).GetOutput(payment.TxIn[0].PreviousOutPoint)
		require.NoError(w.t, err)
		if ids = append(ids, event.OutputId); output.Status == bitcoin.StatusUnspent && w.random.IntN(3) == 0 {
			payments = append(payments, payment)
		}
	}
	w.MineBlocks(1, payments...)
	w.callLend(operatorIndex, lendBinding.PackRecordPayouts(ids[w.random.IntN(1+len(ids)):]))
	w.recordView(w.book.Lend, lendBinding.PackListPayouts(common.Big1, common.Big32))
}

func (w *workload) minePayment() {
	ownerIndex := w.random.IntN(userCount)
	outputs := []*wire.TxOut{wire.NewTxOut(0, pickElement(w.random, []byte{txscript.OP_RETURN}, make([]byte, txscript.MaxScriptSize+1)))}
	for range pickElement(w.random, 0, 1, 3, 20) {
		outputs = append(outputs, w.newDeposit(ownerIndex, pickElement(w.random, 9_999, 10_000, 10_000+w.random.Int64N(5_000_000))))
	}
	payment := w.External.NewPayment(w.Pin, outputs...)
	for vout := range outputs {
		outpoint := bitcointest.GetOutpoint(payment, vout)
		w.outpoints, w.ownerIndexes[outpoint] = append(w.outpoints, outpoint), ownerIndex
	}
	w.MineBlocks(1+w.random.IntN(7), payment)
	w.Pin = w.External.MineCustomBlock(w.Pin, func(block *wire.MsgBlock) { block.Transactions[0].TxOut[0] = w.newDeposit(operatorIndex, 6_000_000) })
	w.outpoints = append(w.outpoints, bitcointest.GetOutpoint(w.Pin.Transactions[0], 0))
}

func (w *workload) mineSpends() {
	view := w.External.NewView(w.Pin)
	var spends []*wire.MsgTx
	for _, outpoint := range w.outpoints {
		output, err := view.GetOutput(outpoint)
		require.NoError(w.t, err)
		if output.Status == bitcoin.StatusUnspent && !output.Coinbase && w.random.IntN(30) == 0 {
			spends = append(spends, bitcointest.NewTransaction([]wire.OutPoint{outpoint}, bitcointest.NewOutput(1)))
		}
	}
	w.MineBlocks(1, spends...)
}

// replaceBlocks mines all orphaned transactions again in one block, or none of them.
func (w *workload) replaceBlocks() {
	depth := 1 + w.random.IntN(15)
	forkPoint := w.Pin.Ancestor(w.Pin.Ref.Height - bitcoin.Height(depth))
	var orphaned []*wire.MsgTx
	for _, block := range w.Pin.ListBlocksAbove(forkPoint.Ref.Height) {
		orphaned = append(orphaned, block.Transactions[1:]...)
	}
	w.MineBranch(w.External.MineEmptyBlocks(forkPoint, depth), 1, pickElement(w.random, nil, orphaned, orphaned)...)
}

func (w *workload) changePrice() {
	w.setPrice(big.NewInt(w.random.Int64N(lend.NewAmount(80_000).Int64())))
}

func (w *workload) advanceTime() {
	w.AdvanceTime(pickElement(w.random, time.Millisecond, 27*time.Second, time.Hour))
}

func (w *workload) callToken() {
	w.ExecuteCalls(w.random.IntN(userCount), &w.book.Token,
		tokenBinding.PackTransfer(w.pickAddress(), w.pickAmount()),
		tokenBinding.PackApprove(w.pickAddress(), w.pickAmount()),
		tokenBinding.PackApprove(w.book.Lend, w.pickAmount()),
	)
}

func (w *workload) callProbe() {
	w.runQueries([]common.Address{w.pickAddress(), w.pickAddress()}[w.random.IntN(3):], append(slices.Clone(w.outpoints), w.pickOutpoint())...)
}

func (w *workload) callLendFunctions() {
	payeeScripts := append(lendtest.ListPayeeScripts(), make([]byte, 21+w.random.IntN(15)))
	var inputs [][]byte
	for range 20 {
		outpoint := w.pickOutpoint()
		claim := w.packClaim(w.ownerIndexes[outpoint], outpoint)
		input := pickElement(w.random, claim, claim, claim,
			lendBinding.PackClaimDeposit(w.pickAddress(), uint8(w.random.IntN(2)), bitcoin.ToDisplayOrder(outpoint.Hash), outpoint.Index),
			lendBinding.PackBorrow(w.pickAmount()),
			lendBinding.PackBorrow(w.pickAmount()),
			lendBinding.PackRepay(w.pickAddress(), w.pickAmount()),
			lendBinding.PackCheckCollateral(w.pickAddress()),
			lendBinding.PackAuditPositions([]common.Address{w.pickAddress(), w.pickAddress()}),
			lendBinding.PackLiquidate(bitcoin.NewOutputID(outpoint), math.MaxBig256, pickElement(w.random, payeeScripts...)),
			lendBinding.PackLiquidate(bitcoin.NewOutputID(outpoint), w.pickAmount(), payeeScripts[0]),
			lendBinding.PackRequestRelease(bitcoin.NewOutputID(outpoint), pickElement(w.random, payeeScripts...)),
			lendBinding.PackClaimDeposits(w.listClaims(outpoint.Hash)),
			lendBinding.PackLiquidateDeposits([]contracts.Seizure{w.pickSeizure(), w.pickSeizure()}, pickElement(w.random, payeeScripts...)),
			lendBinding.PackSetFeeRate(pickElement[uint16](w.random, 0, 1, 30, 200, 201)),
			lendBinding.PackRefreshPayout(bitcoin.NewOutputID(outpoint)),
			lendBinding.PackSetPrice(pickElement(w.random, common.Big0, math.MaxBig256, w.book.Price)),
		)
		if w.random.IntN(30) == 0 {
			input = input[:4+w.random.IntN(len(input)-4)]
		}
		inputs = append(inputs, input)
	}
	w.callLend(w.random.IntN(userCount), inputs...)
}
