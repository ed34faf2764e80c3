package liquidator_test

import (
	"bytes"
	"context"
	"log/slog"
	"math/big"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/lend/liquidator"
)

const coin = 100_000_000

// poolNode executes concurrent transactions of the operator in the order of their nonces, as a mempool does.
type poolNode struct {
	*lendtest.Node
	executed *sync.Cond
	// beforeTransaction, if set, may replace each transaction.
	beforeTransaction func(*types.Transaction) *types.Transaction
	omitsLogs         bool
	// hasEndlessLogs makes each read of logs last until its context ends.
	hasEndlessLogs bool
	// depositReadCount counts the calls of getDeposit.
	depositReadCount atomic.Int64
}

func (n *poolNode) CallContract(ctx context.Context, message ethereum.CallMsg, height *big.Int) ([]byte, error) {
	if bytes.HasPrefix(message.Data, contracts.NewDolmenLend().GetABI().Methods["getDeposit"].ID) {
		n.depositReadCount.Add(1)
	}
	return n.Node.CallContract(ctx, message, height)
}

func (n *poolNode) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	n.executed.L.Lock()
	defer n.executed.L.Unlock()
	defer n.executed.Broadcast()
	for {
		if nonce, err := n.PendingNonceAt(ctx, n.Accounts[0].Address); err != nil || nonce >= transaction.Nonce() {
			break
		}
		n.executed.Wait()
	}
	if n.beforeTransaction != nil {
		transaction = n.beforeTransaction(transaction)
	}
	return n.Node.SendTransactionVerified(ctx, transaction)
}

func (n *poolNode) FilterLogs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if n.hasEndlessLogs {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if n.omitsLogs {
		return nil, nil
	}
	return n.Node.FilterLogs(ctx, query)
}

// fixture is a deployment at a price of 50,000, whose operator also runs the liquidator.
type fixture struct {
	*poolNode
	t          *testing.T
	operator   *lend.Client
	scheme     lend.DepositScheme
	liquidator *liquidator.Liquidator
}

func newFixture(t *testing.T) *fixture {
	node := &poolNode{Node: lendtest.NewNode(t), executed: sync.NewCond(new(sync.Mutex))}
	deployment, err := lend.Deploy(t.Context(), node, node.Accounts[0].Key, lend.NewParameters(lendtest.DeriveKeys(1).Set, bitcoin.Mainnet))
	require.NoError(t, err)
	f := &fixture{poolNode: node, t: t, operator: lend.NewClient(node, deployment, node.Accounts[0].Key)}
	f.scheme, err = f.operator.GetDepositScheme()
	require.NoError(t, err)
	f.restartLiquidator(0)
	return f
}

func (f *fixture) restartLiquidator(minRepayment int64) {
	f.liquidator = &liquidator.Liquidator{
		Client: f.operator, PayeeScript: lendtest.ListPayeeScripts()[0], MinRepayment: lend.NewAmount(minRepayment), Logger: slog.New(slog.DiscardHandler),
	}
	f.liquidator.SetEvictionTime(time.Hour) // On the real clock, a busy machine would end the searches early.
}

func (f *fixture) requireSuccess(_ *types.Receipt, err error) {
	f.t.Helper()
	require.NoError(f.t, err)
}

func (f *fixture) setPrice(price int64) {
	f.requireSuccess(f.operator.SetPrice(f.t.Context(), lend.NewAmount(price)))
}

func (f *fixture) fundLiquidator(amount int64) {
	f.requireSuccess(f.operator.MintTokens(f.t.Context(), f.operator.Address(), lend.NewAmount(amount)))
}

func (f *fixture) newBorrower(index int) *lend.Client {
	return lend.NewClient(f.Node, f.operator.Deployment, f.Accounts[1+index].Key)
}

// creditDeposits gives the borrower at index one deposit for each of values.
func (f *fixture) creditDeposits(index int, values ...int64) {
	borrower := f.newBorrower(index)
	var outputs []*wire.TxOut
	for _, value := range values {
		outputs = append(outputs, wire.NewTxOut(value, f.scheme.BuildOutputScript(borrower.Address())))
	}
	payment := f.External.NewPayment(f.Pin, outputs...)
	f.MineBlocks(lend.MinConfirmations, payment)
	for vout := range values {
		f.requireSuccess(borrower.ClaimDeposit(f.t.Context(), borrower.Address(), 0, bitcointest.GetOutpoint(payment, vout)))
	}
}

func (f *fixture) openLoan(index int, debt int64, values ...int64) {
	f.creditDeposits(index, values...)
	f.requireSuccess(f.newBorrower(index).Borrow(f.t.Context(), lend.NewAmount(debt)))
}

// requireDepositCounts compares the positions of the first borrowers.
func (f *fixture) requireDepositCounts(expected ...int) {
	f.t.Helper()
	var counts []int
	for index := range expected {
		position, err := f.operator.GetPosition(f.t.Context(), f.Accounts[1+index].Address)
		require.NoError(f.t, err)
		counts = append(counts, len(position.Deposits))
	}
	require.Equal(f.t, expected, counts)
}

// runHealthyRound returns the number of transactions of the round.
func (f *fixture) runHealthyRound(expectedDepositCounts ...int) int {
	f.t.Helper()
	height := f.GetHeadPayload().Height
	report, err := f.liquidator.RunRound(f.t.Context())
	require.NoError(f.t, err)
	require.Empty(f.t, report.Problems)
	f.requireDepositCounts(expectedDepositCounts...)
	return int(f.GetHeadPayload().Height - height)
}
