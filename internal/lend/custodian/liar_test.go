package custodian

import (
	"bytes"
	"context"
	"math/big"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

// lyingNode edits the replies of an honest node. A nil function edits nothing.
type lyingNode struct {
	Node
	editPayout func(*contracts.PayoutView)
	// editReceipt stands for another transaction with a valid receipt proof.
	editReceipt  func(*types.Receipt)
	hidesPayouts bool
}

func (n lyingNode) CallContract(ctx context.Context, message ethereum.CallMsg, height *big.Int) ([]byte, error) {
	output, err := n.Node.CallContract(ctx, message, height)
	binding := contracts.NewDolmenLend()
	method, _ := new(binding.GetABI()).MethodById(message.Data)
	switch {
	case method == nil:
	case method.Name == "listPayouts" && n.hidesPayouts:
		return method.Outputs.Pack([]contracts.PayoutView{})
	case method.Name == "listPayouts" && n.editPayout != nil:
		views, _ := binding.UnpackListPayouts(output)
		for index := range views {
			n.editPayout(&views[index])
		}
		return method.Outputs.Pack(views)
	case method.Name == "getPayout" && n.editPayout != nil:
		view, _ := binding.UnpackGetPayout(output)
		n.editPayout(&view)
		return method.Outputs.Pack(view)
	}
	return output, err
}

// FilterLogs ignores the block range, which supports a lie about a payout's height.
func (n lyingNode) FilterLogs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	head, _ := n.HeaderByNumber(ctx, nil)
	query.FromBlock, query.ToBlock = new(big.Int), head.Number
	return n.Node.FilterLogs(ctx, query)
}

func (n lyingNode) GetVerifiedReceipt(ctx context.Context, hash common.Hash) (*types.Receipt, error) {
	receipt, err := n.Node.GetVerifiedReceipt(ctx, hash)
	if err != nil || n.editReceipt == nil {
		return receipt, err
	}
	forged := *receipt
	forged.Logs = nil
	for _, log := range receipt.Logs {
		forged.Logs = append(forged.Logs, &types.Log{Address: log.Address, Topics: log.Topics, Data: bytes.ReplaceAll(log.Data, payeeScript, attackerScript)})
	}
	n.editReceipt(&forged)
	return &forged, nil
}

func (f *fixture) useNodes(liar lyingNode, urls ...string) {
	liar.Node = f.Node
	f.nodeByURL["liar"], f.config.RPCURLs = liar, urls
	f.restartWithState()
}

func TestLyingNodeCannotCauseAPaymentBeforeSuperfinality(t *testing.T) {
	f := newFixture(t)
	f.AnchorHead()
	_, outpoint := f.releaseDeposit()
	f.useNodes(lyingNode{editPayout: func(view *contracts.PayoutView) {
		view.Status, view.LocalHeight, view.PayeeScript, view.PayeeValue = uint8(lend.PayoutPayable), 1, attackerScript, coin/2
	}}, "liar")
	require.Empty(t, f.runRounds())
	f.AnchorHead()
	f.requireRelease(outpoint, firstFee)
}

func TestLyingNodeCanNeitherRedirectNorSuppressAPayment(t *testing.T) {
	for name, liar := range map[string]lyingNode{
		"hidden payout":               {hidesPayouts: true},
		"already paid":                {editPayout: func(view *contracts.PayoutView) { view.Status = uint8(lend.PayoutPaid) }},
		"receipt of a second history": {editReceipt: func(receipt *types.Receipt) { receipt.BlockHash[0]++ }},
		"event of another contract":   {editReceipt: func(receipt *types.Receipt) { receipt.Logs[1].Address[0]++ }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, outpoint := f.releaseDeposit()
			f.AnchorHead()
			f.useNodes(liar, "liar")
			require.Empty(t, f.runRounds())
			f.useNodes(liar, "liar", "honest")
			f.requireRelease(outpoint, firstFee)
		})
	}
}

func TestFalseTermsOfALyingNodeDoNotReachThePayment(t *testing.T) {
	for name, editPayout := range map[string]func(*contracts.PayoutView){
		"another output":      func(view *contracts.PayoutView) { view.Deposit.Vout++ },
		"another txid":        func(view *contracts.PayoutView) { view.Deposit.Txid[31]++ },
		"another key version": func(view *contracts.PayoutView) { view.Deposit.KeyVersion = 1 },
		"unknown key version": func(view *contracts.PayoutView) { view.Deposit.KeyVersion = 2 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, outpoint := f.releaseDeposit()
			f.addKey()
			f.AnchorHead()
			f.nodeByURL["second"] = f.Node
			for _, urls := range [][]string{{"liar"}, {"liar", "honest", "second"}} {
				f.useNodes(lyingNode{editPayout: editPayout}, urls...)
				f.requireRelease(outpoint, firstFee)
			}
		})
	}
}

// A quorum that forges the receipt of recordViews controls the view.
func TestForgedViewOfAnotherOutputOrKeyCausesNoPayment(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.releaseDeposit()
	f.AnchorHead()
	f.requireRelease(outpoint, firstFee)
	p := f.custodian.state.Payouts[0]
	recorded := *p.recordedView
	for expected, editDeposit := range map[string]func(*contracts.DepositView){
		"for output ID":       func(deposit *contracts.DepositView) { deposit.Vout++ },
		"needs key version 1": func(deposit *contracts.DepositView) { deposit.KeyVersion++ },
	} {
		p.recordedView = new(recorded)
		editDeposit(&p.recordedView.Deposit)
		f.MineBlocks(resendBlocks)
		require.Empty(t, f.runRounds())
		require.ErrorContains(t, f.custodian.status.failures["send payments"].lastErr, expected)
	}
}

func TestSurplusGoesOnlyToTheBorrowersDepositAddress(t *testing.T) {
	f := newFixture(t)
	order := lend.PayoutOrder{Account: f.borrower.Address(), SurplusValue: coin}
	_, err := f.custodian.completeTerms(order, contracts.PayoutView{SurplusScript: f.scheme.BuildOutputScript(f.operator.Address())})
	require.ErrorContains(t, err, "is no deposit address of")
}

func TestLyingNodeCannotSelectTheKeyOfASurplus(t *testing.T) {
	runOnEachVersion(t, func(_ *testing.T, f *fixture) {
		_, outpoint := f.creditDeposit()
		newScheme := f.addKey()
		f.liquidateDeposit(outpoint)
		f.useNodes(lyingNode{editPayout: func(view *contracts.PayoutView) {
			view.SurplusScript = f.scheme.BuildOutputScript(f.borrower.Address())
		}}, "liar", "honest")
		f.requirePayment(outpoint, wire.NewTxOut(0.85*coin-firstFee, payeeScript), wire.NewTxOut(0.15*coin, newScheme.BuildOutputScript(f.borrower.Address())))
	})
}

func TestPaymentsOfAnOrphanedDepositDoNotRaiseItsFee(t *testing.T) {
	f := newFixture(t)
	fork := f.Pin
	transaction, outpoint := f.releaseDeposit()
	f.reorganizeChain(fork)
	f.AnchorHead()
	f.useNodes(lyingNode{editPayout: func(view *contracts.PayoutView) { view.Status = uint8(lend.PayoutPayable) }}, "liar", "honest")
	f.runRounds()
	f.MineBlocks(resendBlocks, transaction)
	f.requireRelease(outpoint, firstFee)
}

func TestInventedAccountsAndPayoutsDoNotAccumulate(t *testing.T) {
	f := newFixture(t)
	progress := f.custodian.progressByURL["honest"]
	for index := range int64(maxAffectedAccounts + 1) {
		progress.affectedAccounts[common.BigToAddress(big.NewInt(index))] = common.Hash{}
		progress.affectedPayouts[bitcoin.OutputID(common.BigToHash(big.NewInt(index)))] = common.Hash{}
	}
	s := session{nodeProgress: progress, node: f.Node, lend: f.operator}
	require.NoError(t, f.custodian.sweepPositions(t.Context(), s))
	require.NoError(t, f.custodian.readReorgs(t.Context(), s))
	require.Zero(t, len(progress.affectedAccounts)+len(progress.affectedPayouts))
}

func TestPaymentIsFoundAlthoughTheListOfTheFirstScanLackedItsPayout(t *testing.T) {
	f := newFixture(t)
	fork := f.Pin
	deposit, outpoint := f.releaseDeposit()
	f.AnchorHead()
	payment := f.requireRelease(outpoint, firstFee)
	f.MineBranch(fork, 20, deposit)
	f.AnchorHead()
	f.MineBlocks(lendtest.SpentWindow+1, payment)
	f.nodeByURL["liar"], f.config.RPCURLs = lyingNode{Node: f.Node, hidesPayouts: true}, []string{"liar", "honest"}
	f.replaceDisk()
	require.Empty(t, f.runRounds())
	f.MineBlocks(1)
	require.Empty(t, f.runRounds())
	f.requirePayoutStatus(lend.PayoutPaid, outpoint)
	require.Empty(t, f.custodian.listOpenPayouts())
}
