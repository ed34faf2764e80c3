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
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/protocol"
)

// lyingNode edits the replies of an honest node. A nil function edits nothing.
type lyingNode struct {
	Node
	editPayout   func(*contracts.PayoutView)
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

func (f *fixture) useNodes(liar lyingNode, urls ...string) {
	liar.Node = f.Node
	f.nodeByURL["liar"], f.config.RPCURLs = liar, urls
	f.restartWithState()
}

func TestLyingNodeCannotCauseAPaymentBeforeSuperfinality(t *testing.T) {
	f := newFixture(t)
	f.AnchorHead()
	_, outpoint := f.creditDeposit()
	f.requestRelease(outpoint)
	f.useNodes(lyingNode{editPayout: func(view *contracts.PayoutView) {
		view.Status, view.LocalHeight, view.PayeeScript, view.PayeeValue = uint8(lend.PayoutPayable), 1, attackerScript, coin/2
	}}, "liar")
	require.Empty(t, f.runRounds())
	f.AnchorHead()
	f.requirePayment(outpoint)
}

func TestLyingNodeCannotSuppressAPayment(t *testing.T) {
	for name, liar := range map[string]lyingNode{
		"hidden payout": {hidesPayouts: true},
		"already paid":  {editPayout: func(view *contracts.PayoutView) { view.Status = uint8(lend.PayoutPaid) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, outpoint := f.creditDeposit()
			f.requestRelease(outpoint)
			f.useNodes(liar, "liar")
			f.anchorAnnouncements()
			require.Empty(t, f.runRounds())
			f.useNodes(liar, "liar", "honest")
			if liar.hidesPayouts {
				f.anchorAnnouncements()
			}
			f.requirePayment(outpoint)
		})
	}
}

func TestFalseTermsOfALyingNodeDoNotReachThePayment(t *testing.T) {
	for name, editPayout := range map[string]func(*contracts.PayoutView){
		"another output":      func(view *contracts.PayoutView) { view.Deposit.Vout++ },
		"another txid":        func(view *contracts.PayoutView) { view.Deposit.Txid[31]++ },
		"another key version": func(view *contracts.PayoutView) { view.Deposit.KeyVersion = 1 },
		"another payee": func(view *contracts.PayoutView) {
			view.PayeeScript, view.SurplusScript, view.SurplusValue = attackerScript, attackerScript, coin/2
		},
		"unknown key version": func(view *contracts.PayoutView) { view.Deposit.KeyVersion = 2 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, outpoint := f.creditDeposit()
			f.requestRelease(outpoint)
			f.addKey()
			f.useNodes(lyingNode{editPayout: editPayout}, "liar")
			f.anchorAnnouncements()
			f.requirePayment(outpoint)
		})
	}
}

func TestInventedAccountsDoNotAccumulate(t *testing.T) {
	f := newFixture(t)
	progress := f.custodian.progressByURL["honest"]
	for index := range int64(maxAffectedAccounts + 1) {
		progress.affectedAccounts[common.BigToAddress(big.NewInt(index))] = common.Hash{}
	}
	s := session{nodeProgress: progress, node: f.Node, lend: f.operator}
	require.NoError(t, f.custodian.sweepPositions(t.Context(), s))
	require.Empty(t, progress.affectedAccounts)
}

func TestPaymentIsFoundAlthoughTheListOfTheFirstScanLackedItsPayout(t *testing.T) {
	f := newFixture(t)
	fork := f.Pin
	deposit, outpoint := f.releaseDeposit()
	f.AnchorHead()
	payment := f.requirePayment(outpoint)
	f.MineBranch(fork, 20, deposit)
	f.AnchorHead()
	f.MineBlocks(lendtest.SpentWindow+1, payment, spendOutputs(payment, 0))
	f.nodeByURL["liar"], f.config.RPCURLs = lyingNode{Node: f.Node, hidesPayouts: true}, []string{"liar", "honest"}
	f.replaceDisk()
	for range 2 {
		require.Empty(t, f.runRounds())
		f.MineBlocks(1)
	}
	f.requirePayoutStatus(lend.PayoutPaid, outpoint)
	require.Empty(t, f.custodian.listOpenPayouts())
}

// secondHistorySender returns receipts of blocks that no anchor covers, as f+1 validators' keys can.
type secondHistorySender struct{ Node }

func (n secondHistorySender) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	receipt, err := n.Node.SendTransactionVerified(ctx, transaction)
	if err != nil {
		return nil, err
	}
	forged := *receipt
	forged.BlockHash[0], forged.Logs = ^receipt.BlockHash[0], nil
	for _, log := range receipt.Logs {
		forged.Logs = append(forged.Logs, &types.Log{Address: log.Address, Topics: log.Topics, Data: bytes.ReplaceAll(log.Data, payeeScript, attackerScript)})
	}
	return &forged, nil
}

func TestAnnouncementOfASecondHistoryIsNotSignedAndIsReplaced(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.creditDeposit()
	f.requestRelease(outpoint)
	f.nodeByURL["honest"] = secondHistorySender{f.Node}
	f.anchorAnnouncements()
	f.nodeByURL["honest"] = f.Node
	f.renewAnnouncements()
	f.requirePayment(outpoint)
}

func TestPayoutThatASecondHistoryInventedHidesNoTrueOne(t *testing.T) {
	t.Parallel()
	for name, block := range map[string]protocol.Checkpoint{"contradicted block": {Height: 1}, "unreachable block": {Height: 1 << 40}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, outpoint := f.creditDeposit()
			payment := lend.Payment{Announcement: common.MaxHash, Transaction: buildTheft(wire.OutPoint{})}
			invented := payout{PayoutOrder: lend.PayoutOrder{Txid: payment.Transaction.TxHash()}, Payment: &payment, AnnouncementBlock: block}
			f.custodian.state.Payouts = []*payout{new(invented), new(invented)}
			f.requestRelease(outpoint)
			f.AnchorHead()
			f.renewAnnouncements()
			require.Len(t, f.custodian.state.Payouts, 1)
			f.requirePayment(outpoint)
		})
	}
}
