package lend_test

import (
	"bytes"
	"math/big"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

const coin = 100_000_000

var (
	binding         = contracts.NewDolmenLend()
	custodianKey, _ = btcec.PrivKeyFromBytes([]byte{1})
	payeeScript     = append([]byte{0, 20}, bytes.Repeat([]byte{7}, 20)...)
)

// fixture is a deployment with the default parameters, except that the interest rate is zero.
type fixture struct {
	*lendtest.Node
	t                              testing.TB
	parameters                     lend.Parameters
	deployment                     lend.Deployment
	scheme                         lend.DepositScheme
	operator, borrower, thirdParty *lend.Client
}

func newFixture(t testing.TB) *fixture { return newVersionFixture(t, lend.Deploy) }

func newVersionFixture(t testing.TB, deploy lendtest.Deployer) *fixture {
	t.Helper()
	return newFixtureAtNode(t, lendtest.NewNode(t), deploy)
}

func newFixtureAtNode(t testing.TB, node *lendtest.Node, deploy lendtest.Deployer) *fixture {
	t.Helper()
	f := &fixture{Node: node, t: t, parameters: lend.DefaultParameters(custodianKey.PubKey())}
	f.parameters.Risk.InterestRateBps = 0
	var err error
	f.deployment, err = deploy(t.Context(), f.Node, f.Accounts[0].Key, f.parameters)
	require.NoError(t, err)
	f.operator, f.borrower, f.thirdParty = f.newClient(0), f.newClient(1), f.newClient(2)
	f.scheme, err = f.operator.GetDepositScheme()
	require.NoError(t, err)
	return f
}

func (f *fixture) newClient(accountIndex int) *lend.Client {
	return lend.NewClient(f.Node, f.deployment, f.Accounts[accountIndex].Key)
}

// payment is an external transaction, with a block in whose descendants it is valid.
type payment struct {
	*wire.MsgTx
	parent *bitcointest.Block
}

func (p payment) getOutpoint(vout int) wire.OutPoint { return bitcointest.GetOutpoint(p.MsgTx, vout) }

func (p payment) getID(vout int) bitcoin.OutputID { return bitcoin.NewOutputID(p.getOutpoint(vout)) }

func (p payment) newSpend(vout int, outputs ...*wire.TxOut) *wire.MsgTx {
	return bitcointest.NewTransaction([]wire.OutPoint{p.getOutpoint(vout)}, append(outputs, wire.NewTxOut(1, payeeScript))...)
}

// newPayment returns an unmined payment to the borrower's deposit address.
func (f *fixture) newPayment(values ...int64) payment {
	var outputs []*wire.TxOut
	for _, value := range values {
		outputs = append(outputs, wire.NewTxOut(value, f.scheme.BuildOutputScript(f.borrower.Address())))
	}
	return payment{f.External.NewPayment(f.Pin, outputs...), f.Pin}
}

func (f *fixture) confirmPayment(values ...int64) payment {
	deposits := f.newPayment(values...)
	f.MineBlocks(lend.MinConfirmations, deposits.MsgTx)
	return deposits
}

// creditDeposits has the third party claim new deposits for the borrower.
func (f *fixture) creditDeposits(values ...int64) payment {
	f.t.Helper()
	deposits := f.confirmPayment(values...)
	var inputs [][]byte
	for vout := range values {
		inputs = append(inputs, packClaim(f.borrower, deposits.getOutpoint(vout)))
	}
	for _, receipt := range f.ExecuteCalls(2, &f.deployment.Lend, inputs...) {
		require.Equal(f.t, types.ReceiptStatusSuccessful, receipt.Status)
	}
	return deposits
}

func packClaim(owner *lend.Client, outpoint wire.OutPoint) []byte {
	return binding.PackClaimDeposit(owner.Address(), 0, bitcoin.ToDisplayOrder(outpoint.Hash), outpoint.Index)
}

func (f *fixture) claimDeposit(sender *lend.Client, outpoint wire.OutPoint) (*types.Receipt, error) {
	return sender.ClaimDeposit(f.t.Context(), f.borrower.Address(), f.scheme.KeyVersion, outpoint)
}

func (f *fixture) borrowTokens(tokenCount int64) (*types.Receipt, error) {
	return f.borrower.Borrow(f.t.Context(), lend.NewAmount(tokenCount))
}

func (f *fixture) checkCollateral() *types.Receipt {
	return f.requireSuccess(f.thirdParty.CheckCollateral(f.t.Context(), f.borrower.Address()))
}

func (f *fixture) setPrice(tokenCount int64) {
	f.requireSuccess(f.operator.ForcePrice(f.t.Context(), lend.NewAmount(tokenCount)))
}

// reorganizeChain pins a longer branch from fork, whose first block holds transactions.
func (f *fixture) reorganizeChain(fork *bitcointest.Block, transactions ...*wire.MsgTx) {
	f.MineBranch(fork, int(f.Pin.Ref.Height-fork.Ref.Height)+1, transactions...)
}

func (f *fixture) getPosition() contracts.PositionView {
	f.t.Helper()
	position, err := f.borrower.GetPosition(f.t.Context(), f.borrower.Address())
	require.NoError(f.t, err)
	return position
}

func (f *fixture) callLend(input []byte) []byte {
	f.t.Helper()
	output, err := f.CallContract(f.t.Context(), ethereum.CallMsg{To: &f.deployment.Lend, Data: input}, nil)
	require.NoError(f.t, err)
	return output
}

func (f *fixture) requireState(expected lend.DepositState, outpoint wire.OutPoint) {
	f.t.Helper()
	deposit, err := f.borrower.GetDeposit(f.t.Context(), outpoint)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, lend.DepositState(deposit.State))
}

func (f *fixture) requireBalance(expected string, account *lend.Client) {
	f.t.Helper()
	balance, err := account.GetBalance(f.t.Context(), account.Address())
	require.NoError(f.t, err)
	requireAmount(f.t, expected, balance)
}

func (f *fixture) requireSuccess(receipt *types.Receipt, err error) *types.Receipt {
	f.t.Helper()
	require.NoError(f.t, err)
	return receipt
}

// requireRevert returns a function that requires its arguments to be a refusal with the error name.
func (f *fixture) requireRevert(name string) func(any, error) {
	return func(_ any, err error) {
		f.t.Helper()
		var revert *lend.RevertError
		require.ErrorAs(f.t, err, &revert)
		require.Equal(f.t, name, revert.Name, revert.Reason)
	}
}

func requireAmount(t testing.TB, expected string, amount *big.Int) {
	t.Helper()
	require.Equal(t, expected, lend.FormatDecimal(amount, lend.TokenDecimals))
}

func listEvents[Event any](receipt *types.Receipt, unpack func(*types.Log) (*Event, error)) (events []*Event) {
	for _, log := range receipt.Logs {
		if event, err := unpack(log); err == nil {
			events = append(events, event)
		}
	}
	return events
}

func requireOneEvent[Event any](t require.TestingT, receipt *types.Receipt, unpack func(*types.Log) (*Event, error)) *Event {
	events := listEvents(receipt, unpack)
	require.Len(t, events, 1)
	return events[0]
}
