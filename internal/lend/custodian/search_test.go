package custodian

import (
	"bytes"
	"context"
	"math/big"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
)

func newSearchFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.pausesHistoryScan = true
	f.restartCustodian()
	return f
}

func (f *fixture) registerOperator() {
	f.requireSuccess(f.borrower.RegisterAccounts(f.t.Context(), []common.Address{f.operator.Address()}))
}

func TestOldDepositOfANewAccountIsClaimed(t *testing.T) {
	t.Parallel()
	addToFile := func(f *fixture) { f.writeAccounts(f.borrower.Address().Hex() + "\n" + f.operator.Address().Hex()) }
	for name, addAccount := range map[string]func(*fixture){
		"file":                 addToFile,
		"file and restart":     func(f *fixture) { addToFile(f); f.restartWithState() },
		"contract":             (*fixture).registerOperator,
		"contract and no file": func(f *fixture) { f.registerOperator(); f.config.AccountsPath = ""; f.restartWithState() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newSearchFixture(t)
			_, outpoint := f.mineDeposit(f.operator, coin, 2*rescanBlocks)
			f.runRounds()
			f.requireState(0, outpoint)
			addAccount(f)
			f.runRounds()
			f.requireState(lend.DepositCredited, outpoint)
			require.Equal(t, 1, f.custodian.publishedStatus.Load().backfillAccountCount)

			f.restartWithState()
			_, later := f.mineDeposit(f.operator, coin, lend.MinConfirmations)
			f.runRounds()
			f.requireState(lend.DepositCredited, later)
			require.Zero(t, f.custodian.publishedStatus.Load().backfillAccountCount)
		})
	}
}

func TestDepositBetweenThePinAndTheScannedTipIsFoundAfterItsRegistration(t *testing.T) {
	f := newSearchFixture(t)
	payment := f.External.NewPayment(f.Pin, wire.NewTxOut(coin, f.scheme.BuildOutputScript(f.operator.Address())))
	abovePin := f.External.MineBlock(f.Pin, payment)
	f.chain.SetTip(abovePin)
	require.NoError(t, f.custodian.runRound(t.Context()))
	f.registerOperator()
	require.NoError(t, f.custodian.runRound(t.Context()))
	f.restartWithState()
	f.MineBranch(abovePin, lend.MinConfirmations)
	f.runRounds()
	f.requireState(lend.DepositCredited, bitcointest.GetOutpoint(payment, 0))
}

// indexLiar reports an invented account, and replaces the outputs of every script with invented ones.
type indexLiar struct{ Node }

func (n indexLiar) CallContract(ctx context.Context, message ethereum.CallMsg, height *big.Int) ([]byte, error) {
	if method := contracts.NewDolmenLend().GetABI().Methods["listRegisteredAccounts"]; bytes.HasPrefix(message.Data, method.ID) {
		return method.Outputs.Pack([]common.Address{{0xbb}})
	}
	return n.Node.CallContract(ctx, message, height)
}

func (indexLiar) ListOutputs(context.Context, string, *common.Hash, uint64, pinapi.BlockID) (pinapi.OutputPage, error) {
	outputs := []pinapi.ListedOutput{{Output: pinapi.Output{Height: 5}}, {Output: pinapi.Output{Height: 1<<32 - 1}}}
	return pinapi.OutputPage{Outputs: outputs, NextCursor: new(common.Hash)}, nil
}

func TestLyingNodeNeitherHidesNorInventsADepositOrAnAccount(t *testing.T) {
	f := newSearchFixture(t)
	_, outpoint := f.mineDeposit(f.operator, coin, lend.MinConfirmations)
	f.runRounds()
	f.registerOperator()
	f.nodeByURL["liar"] = indexLiar{f.Node}
	f.config.RPCURLs = []string{"liar", "honest"}
	f.restartWithState()
	require.NoError(t, f.custodian.runRound(t.Context()))
	f.MineBlocks(lend.MinConfirmations)
	f.chain.SetTip(f.Pin)
	f.custodian.roundCount = 0
	require.NoError(t, f.custodian.runRound(t.Context()))
	require.Equal(t, []string{"liar"}, f.custodian.state.Searches[f.operator.Address()].CompletedURLs)
	require.Empty(t, f.custodian.state.DepositOutputs)

	f.runRounds()
	f.requireState(lend.DepositCredited, outpoint)
	require.Equal(t, []common.Address{f.operator.Address()}, f.custodian.state.RegisteredAccounts)
	require.Empty(t, f.custodian.state.Searches)
}

func TestFloodOfRegistrationsDelaysNoRecentDepositAndIsAProblem(t *testing.T) {
	f := newSearchFixture(t)
	newest := lend.NewClient(f.Node, f.config.Deployment, f.Accounts[3].Key)
	_, old := f.mineDeposit(newest, coin, rescanBlocks)
	_, recent := f.mineDeposit(f.operator, coin, lend.MinConfirmations)
	f.runRounds()
	f.registerOperator()
	var accounts []common.Address
	for index := range byte(3 * searchBatchLength) {
		accounts = append(accounts, common.Address{1, index})
	}
	f.requireSuccess(f.borrower.RegisterAccounts(t.Context(), append(accounts, newest.Address())))
	f.MineBlocks(1)
	f.custodian.maxSearchBatchCount = 1
	f.runRounds()
	f.requireState(lend.DepositCredited, old)
	f.requireState(lend.DepositCredited, recent)
	require.Contains(t, f.listProblemNames(2*maxTaskFailureTime), "cannot search for earlier deposits")
	for range 3 {
		f.runRounds()
	}
	require.NotContains(t, f.listProblemNames(2*maxTaskFailureTime), "cannot search for earlier deposits")
}

func TestSurplusOfAnUnregisteredAccountIsClaimed(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.creditDeposit()
	f.writeAccounts("")
	f.liquidateDeposit(outpoint)
	payment := f.requirePayment(outpoint)
	f.MineBlocks(lend.MinConfirmations, payment)
	f.runRounds()
	f.requireState(lend.DepositCredited, bitcointest.GetOutpoint(payment, 1))
}

func TestRecordWithoutTheNewestKeyIsAProblem(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.operator.AddCustodianKey(t.Context(), quorumKeys.Set))
	f.runRounds()
	require.Equal(t, []string{"outdated deployment record"}, f.listProblemNames(0))
}
