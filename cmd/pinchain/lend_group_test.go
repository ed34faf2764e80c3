package main

import (
	"context"
	"math/big"
	"sync"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/reconcile"
	"github.com/pinchain/pinchain/internal/node/external"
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

func TestFirstNodeCannotHideAPayment(t *testing.T) {
	const statusWordIndex = 9
	f := newLendFixture(t)
	deposit := f.creditDeposit()
	f.requireOutput("release "+deposit.String()+" "+lendPayeeAddress, "DepositReleased")
	f.MineBlocks(1, lend.BuildPayment(deposit, wire.NewTxOut(0, nil)))
	liar := lyingNode{lendFixture: f, viewName: "getPayout", wordIndex: statusWordIndex}
	require.NoError(t, liar.executeBesideHonestNodes("wait-payout --timeout 20s "+deposit.String()))
}

func TestFirstNodeCannotPreventTheReleaseOfASmallOutput(t *testing.T) {
	const scriptHashWordIndex = 3
	f := newLendFixture(t)
	payment := f.External.NewPayment(f.Pin, wire.NewTxOut(9_999, f.getDepositScript()), wire.NewTxOut(9_999, f.getDepositScript()))
	f.MineBlocks(lend.MinConfirmations, payment)
	f.addKey()
	txid := external.ToDisplayOrder(payment.TxHash())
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
