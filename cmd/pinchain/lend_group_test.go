package main

import (
	"context"
	"io"
	"math/big"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/reconcile"
)

// serializedNode lets the members of a group share one test node.
type serializedNode struct {
	lend.Node
	mutex *sync.Mutex
}

func callSerially[Result any](ctx context.Context, n serializedNode, call func() (Result, error)) (result Result, _ error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if ctx.Err() != nil {
		return result, ctx.Err()
	}
	return call()
}

func (n serializedNode) CallContract(ctx context.Context, message ethereum.CallMsg, number *big.Int) ([]byte, error) {
	return callSerially(ctx, n, func() ([]byte, error) { return n.Node.CallContract(ctx, message, number) })
}

func (n serializedNode) EstimateGas(ctx context.Context, message ethereum.CallMsg) (uint64, error) {
	return callSerially(ctx, n, func() (uint64, error) { return n.Node.EstimateGas(ctx, message) })
}

func (n serializedNode) HeaderByNumber(ctx context.Context, number *big.Int) (*types.Header, error) {
	return callSerially(ctx, n, func() (*types.Header, error) { return n.Node.HeaderByNumber(ctx, number) })
}

func (n serializedNode) PendingNonceAt(ctx context.Context, account common.Address) (uint64, error) {
	return callSerially(ctx, n, func() (uint64, error) { return n.Node.PendingNonceAt(ctx, account) })
}

func (n serializedNode) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	return callSerially(ctx, n, func() (*types.Receipt, error) { return n.Node.SendTransactionVerified(ctx, transaction) })
}

type groupConnection struct {
	*lend.NodeGroup
	reconcile.PinSource
}

func (groupConnection) Close() {}

// executeBesideHonestNodes runs a command with n as the first of four nodes.
func (n lyingNode) executeBesideHonestNodes(commandLine string) error {
	honest := serializedNode{n.lendFixture, new(sync.Mutex)}
	defer func() { _, _ = honest.PendingNonceAt(n.t.Context(), common.Address{}) }() // waits for a running request
	return n.executeAtNode(groupConnection{NodeGroup: lend.NewNodeGroup(serializedNode{n, honest.mutex}, honest, honest, honest)}, commandLine)
}

func (f *lendFixture) payRelease() wire.OutPoint {
	deposit := f.creditDeposit()
	f.requireOutput("release "+deposit.String()+" "+lendPayeeAddress, "DepositReleased")
	f.MineBlocks(1, f.getPayment(deposit))
	return deposit
}

func TestFirstNodeCannotHideAPayment(t *testing.T) {
	const statusWordIndex = 9
	f := newLendFixture(t)
	deposit := f.payRelease()
	liar := lyingNode{lendFixture: f, viewName: "getPayout", wordIndex: statusWordIndex}
	require.NoError(t, liar.executeBesideHonestNodes("wait-payout --timeout 20s "+deposit.String()))
}

func TestFirstNodeCannotPreventTheReleaseOfASmallOutput(t *testing.T) {
	const scriptHashWordIndex = 3
	f := newLendFixture(t)
	payment := f.External.NewPayment(f.Pin, wire.NewTxOut(9_999, f.getDepositScript()), wire.NewTxOut(9_999, f.getDepositScript()))
	f.MineBlocks(lend.MinConfirmations, payment)
	f.addKey()
	txid := bitcoin.ToDisplayOrder(payment.TxHash())
	inventedDeposit := append(append(make([]byte, 32), txid[:]...), make([]byte, 6*32)...)
	for output, liar := range map[string]lyingNode{
		":0 ": {lendFixture: f, viewName: "getDeposit", output: inventedDeposit},
		":1 ": {lendFixture: f, viewName: "getOutput", wordIndex: scriptHashWordIndex},
	} {
		require.NoError(t, liar.executeBesideHonestNodes("release "+payment.TxID()+output+lendPayeeAddress))
	}
}

func TestFirstNodeCannotPreventAPrice(t *testing.T) {
	f := newLendFixture(t)
	f.requireOutput("configure --max-price-change 100%", "receipt verified")
	oldVersion := lyingNode{lendFixture: f, viewName: "getVersion", word: common.Hash{31: 1}}
	require.NoError(t, oldVersion.executeBesideHonestNodes("price 10"))

	deployment, err := lend.LoadDeployment(f.directory.LendPath())
	require.NoError(t, err)
	unknownKey := lyingNode{lendFixture: f, viewName: "getKeyVersion", word: common.Hash{31: 9}}
	require.NoError(t, unknownKey.executeBesideHonestNodes("price 11 --contract "+deployment.Lend.Hex()))
}

// executeBesideOneHonestNode runs a command with liar as the first of two nodes. Its estimates arrive first.
func (f *lendFixture) executeBesideOneHonestNode(liar lend.Node, commandLine string) error {
	honest := serializedNode{f, new(sync.Mutex)}
	defer func() { _, _ = honest.PendingNonceAt(f.t.Context(), common.Address{}) }() // waits for a running request
	group := lend.NewNodeGroup(serializedNode{liar, honest.mutex}, slowEstimator{honest})
	return lyingNode{lendFixture: f}.executeAtNode(groupConnection{NodeGroup: group}, commandLine)
}

type slowEstimator struct{ lend.Node }

func (n slowEstimator) EstimateGas(ctx context.Context, message ethereum.CallMsg) (uint64, error) {
	time.Sleep(20 * time.Millisecond)
	return n.Node.EstimateGas(ctx, message)
}

// falseEstimator answers every estimate with 0 gas and refusal, which may be nil.
type falseEstimator struct {
	lend.Node
	refusal error
}

func (n falseEstimator) EstimateGas(context.Context, ethereum.CallMsg) (uint64, error) {
	return 0, n.refusal
}

func TestOneLiarOfTwoNodesCannotDecideTheEndOfAClaim(t *testing.T) {
	f := newLendFixture(t)
	output := f.payDepositAddress(2)
	require.Error(t, f.executeBesideOneHonestNode(falseEstimator{f, &lend.RevertError{}}, "claim --wait --timeout 500ms "+output))
	f.MineBlocks(lend.MinConfirmations)
	f.requireOutput("claim "+output, "DepositCredited")
	require.NoError(t, f.executeBesideOneHonestNode(falseEstimator{f, &lend.RevertError{Name: "OutputNotFound"}}, "claim --wait --timeout 20s "+output))
}

// miningSender calls mineBlocks between the quote and the execution of each transaction.
type miningSender struct {
	lend.Node
	mineBlocks func()
}

func (n miningSender) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	n.mineBlocks()
	return n.Node.SendTransactionVerified(ctx, transaction)
}

func TestClaimThatBecomesValidAfterAFalseEstimateSucceeds(t *testing.T) {
	f := newLendFixture(t)
	output := f.payDepositAddress(lend.MinConfirmations - 1)
	liar := miningSender{falseEstimator{Node: f}, func() { f.MineBlocks(1) }}
	require.NoError(t, f.executeBesideOneHonestNode(liar, "claim --wait --timeout 20s "+output))
	f.requireOutput("position", "collateral: 1 coin")
}

func TestFalseEstimatesCauseOneFailedClaimPerInterval(t *testing.T) {
	f := newLendFixture(t)
	require.Error(t, f.executeBesideOneHonestNode(falseEstimator{Node: f}, "claim --wait --timeout 1500ms "+f.payDepositAddress(2)))
	nonce, err := f.PendingNonceAt(t.Context(), f.Accounts[1].Address)
	require.NoError(t, err)
	require.LessOrEqual(t, nonce, uint64(1))
}

func TestOneLiarOfTwoNodesCannotHideAMissingAllowance(t *testing.T) {
	f := newLendFixture(t)
	deposit := f.creditDeposit()
	f.requireOutput("borrow 33333", "Borrowed")
	f.requireOutput("price 35000", "PriceUpdated")
	require.NoError(t, f.executeBesideOneHonestNode(falseEstimator{Node: f}, "liquidate "+deposit.String()+" "+lendPayeeAddress))
}

func TestFirstNodeCannotHideAKeyRotation(t *testing.T) {
	f := newLendFixture(t)
	f.addUnrecordedKey()
	liar := lyingNode{lendFixture: f, viewName: "getKeyVersion"}
	for _, commandLine := range []string{"address", "migrate"} {
		require.ErrorIs(t, liar.executeBesideHonestNodes(commandLine), lend.ErrRecordOutdated)
		require.ErrorIs(t, f.executeBesideOneHonestNode(liar, commandLine), lend.ErrRecordOutdated)
	}
	require.ErrorIs(t, liar.executeCommand("migrate"), lend.ErrRecordOutdated)
}

type slowCaller struct {
	lend.Node
	delay time.Duration
}

func (n slowCaller) CallContract(ctx context.Context, message ethereum.CallMsg, number *big.Int) ([]byte, error) {
	time.Sleep(n.delay)
	return n.Node.CallContract(ctx, message, number)
}

func TestFastestNodeCannotChooseTheCustodianKey(t *testing.T) {
	const keyWordIndex = 2
	f := newLendFixture(t)
	expected, err := lend.LoadDeployment(f.directory.LendPath())
	require.NoError(t, err)
	liar := lyingNode{lendFixture: f, viewName: "getCustodianKey", wordIndex: keyWordIndex}
	require.ErrorIs(t, f.executeBesideOneHonestNode(liar, "address --contract "+expected.Lend.Hex()), lend.ErrDeploymentDisputed)
	require.NoError(t, f.executeBesideOneHonestNode(liar, "pause --contract "+expected.Lend.Hex()))

	honest := serializedNode{f, new(sync.Mutex)}
	slow := slowCaller{honest, 300 * time.Millisecond}
	group := lend.NewNodeGroup(slowCaller{honest, 10 * time.Millisecond}, slow, slow, serializedNode{liar, honest.mutex})
	actual, err := lend.FetchDeployment(t.Context(), group, expected.Lend)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

type unreachableNode struct{ lend.Node }

func (unreachableNode) CallContract(context.Context, ethereum.CallMsg, *big.Int) ([]byte, error) {
	return nil, io.EOF
}

func TestWaitForAPaymentEndsIfTooFewNodesAnswer(t *testing.T) {
	f := newLendFixture(t)
	deposit := f.payRelease()
	synctest.Test(t, func(t *testing.T) {
		connection := groupConnection{NodeGroup: lend.NewNodeGroup(f, unreachableNode{f})}
		f.t = t
		require.ErrorIs(t, lyingNode{lendFixture: f}.executeAtNode(connection, "wait-payout --timeout 5m "+deposit.String()), lend.ErrUnconfirmed)
	})
}

func TestAddressNeedsMoreNodesThanMayLie(t *testing.T) {
	const keyWordIndex = 2
	f := newLendFixture(t)
	deployment, err := lend.LoadDeployment(f.directory.LendPath())
	require.NoError(t, err)
	for name, wrapHonestNode := range map[string]func(lend.Node) lend.Node{
		"slow":        func(node lend.Node) lend.Node { return slowCaller{node, 2 * time.Second} },
		"unreachable": func(node lend.Node) lend.Node { return unreachableNode{node} },
	} {
		synctest.Test(t, func(t *testing.T) {
			f.t = t
			mutex := new(sync.Mutex)
			honest := wrapHonestNode(serializedNode{f, mutex})
			liar := serializedNode{lyingNode{lendFixture: f, viewName: "getCustodianKey", wordIndex: keyWordIndex}, mutex}
			connection := groupConnection{NodeGroup: lend.NewNodeGroup(liar, honest, honest, honest)}
			err := lyingNode{lendFixture: f}.executeAtNode(connection, "address --contract "+deployment.Lend.Hex())
			time.Sleep(time.Minute) // The abandoned calls end.
			require.ErrorIs(t, err, lend.ErrUnconfirmed, name)
		})
	}
}
