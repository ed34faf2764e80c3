package lend_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

const falseNonceOffset, falseBaseFee = 1000, 1e15

// member serializes the requests of a group to one test node. Its fields from isPaused on are faults.
type member struct {
	lend.Node
	mutex *sync.Mutex

	isPaused, omitsLogs, reportsVersion1 bool
	refusal                              error
	nonceOffset                          int
	gasShift                             uint
	// gas and baseFee replace the true values, unless they are zero.
	gas     uint64
	baseFee *big.Int

	hidesReverts bool
	// delay makes the answers of the other members arrive first.
	delay time.Duration
}

func serveRequest[Result any](ctx context.Context, m member, answer func() (Result, error)) (result Result, _ error) {
	if m.isPaused {
		<-ctx.Done()
	}
	time.Sleep(m.delay)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := errors.Join(ctx.Err(), m.refusal); err != nil {
		return result, err
	}
	return answer()
}

func (m member) CallContract(ctx context.Context, message ethereum.CallMsg, number *big.Int) ([]byte, error) {
	if m.reportsVersion1 && bytes.Equal(message.Data, binding.PackGetVersion()) {
		return common.Hash{}.Bytes(), nil
	}
	output, err := serveRequest(ctx, m, func() ([]byte, error) { return m.Node.CallContract(ctx, message, number) })
	if m.hidesReverts {
		return output, nil
	}
	return output, err
}

func (m member) EstimateGas(ctx context.Context, message ethereum.CallMsg) (uint64, error) {
	gas, err := serveRequest(ctx, m, func() (uint64, error) { return m.Node.EstimateGas(ctx, message) })
	if m.hidesReverts {
		return 1_000_000, nil
	}
	return cmp.Or(m.gas, gas>>m.gasShift), err
}

func (m member) HeaderByNumber(ctx context.Context, number *big.Int) (*types.Header, error) {
	header, err := m.Node.HeaderByNumber(ctx, number)
	header = types.CopyHeader(header)
	header.BaseFee = cmp.Or(m.baseFee, header.BaseFee)
	return header, err
}

func (m member) PendingNonceAt(ctx context.Context, account common.Address) (uint64, error) {
	nonce, err := serveRequest(ctx, m, func() (uint64, error) { return m.Node.PendingNonceAt(ctx, account) })
	return nonce + uint64(m.nonceOffset), err
}

func (m member) FilterLogs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	if m.omitsLogs {
		return nil, nil
	}
	return serveRequest(ctx, m, func() ([]types.Log, error) { return m.Node.FilterLogs(ctx, query) })
}

func (m member) GetVerifiedReceipt(ctx context.Context, hash common.Hash) (*types.Receipt, error) {
	return serveRequest(ctx, m, func() (*types.Receipt, error) { return m.Node.GetVerifiedReceipt(ctx, hash) })
}

// SendTransactionVerified has no faults, because a member's sends fail over.
func (m member) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	return serveRequest(ctx, member{mutex: m.mutex}, func() (*types.Receipt, error) { return m.Node.SendTransactionVerified(ctx, transaction) })
}

// newGroup returns faulty followed by three honest members.
func (f *fixture) newGroup(faulty member) *lend.NodeGroup {
	honest := member{Node: f.Node, mutex: new(sync.Mutex)}
	faulty.Node, faulty.mutex = f.Node, honest.mutex
	f.t.Cleanup(func() { _, _ = honest.PendingNonceAt(f.t.Context(), common.Address{}) }) // waits for a running request
	return lend.NewNodeGroup(faulty, honest, honest, honest)
}

func TestFaultyFirstNodeCannotPreventAnOperation(t *testing.T) {
	for name, faulty := range map[string]member{
		"paused": {isPaused: true}, "refusing": {refusal: errors.New("refused")}, "old version": {reportsVersion1: true},
		"old nonce": {nonceOffset: -1}, "future nonce": {nonceOffset: 1}, "low estimate": {gasShift: 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			id, group := f.creditDeposits(coin).getID(0), f.newGroup(faulty)
			require.NoError(t, f.deployment.CheckCurrent(t.Context(), group))
			f.requireSuccess(lend.NewClient(group, f.deployment, f.Accounts[0].Key).AddCustodianKey(t.Context(), f.parameters.Keys))
			f.requireSuccess(lend.NewClient(group, f.deployment, f.Accounts[0].Key).MigrateDeposit(t.Context(), id, migrationFee))
		})
	}
}

func TestOneLiarOfTwoNodesCannotPreventAnOperation(t *testing.T) {
	t.Parallel()
	for name, liar := range map[string]member{
		"old nonce": {nonceOffset: -1}, "future nonce": {nonceOffset: 1}, "overflowing gas": {gas: math.MaxUint64/5*4 - 100_000},
		"high base fee": {baseFee: new(big.Int).Lsh(common.Big1, 100)}, "low base fee": {baseFee: common.Big1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			liar.Node, liar.mutex = f.Node, new(sync.Mutex)
			group := lend.NewNodeGroup(member{Node: f.Node, mutex: liar.mutex}, liar)
			f.requireSuccess(lend.NewClient(group, f.deployment, f.Accounts[0].Key).Pause(t.Context()))
		})
	}
}

// sendRecorder retains the transactions that were signed.
type sendRecorder struct {
	member
	transactions *[]*types.Transaction
}

func (r sendRecorder) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	*r.transactions = append(*r.transactions, transaction)
	return r.member.SendTransactionVerified(ctx, transaction)
}

func (f *fixture) requireTrueQuotes(transactions []*types.Transaction) {
	for _, transaction := range transactions {
		require.Less(f.t, transaction.Nonce(), uint64(falseNonceOffset))
		require.Negative(f.t, transaction.GasFeeCap().Cmp(big.NewInt(falseBaseFee)))
	}
}

func TestFalseQuoteOfTheOwnNodeIsNotSigned(t *testing.T) {
	f := newFixture(t)
	for _, liar := range []member{{nonceOffset: falseNonceOffset, baseFee: big.NewInt(params.GWei)}, {baseFee: big.NewInt(falseBaseFee)}} {
		var signed []*types.Transaction
		liar.Node, liar.mutex = f.Node, new(sync.Mutex)
		operator := lend.NewClient(sendRecorder{liar, &signed}, f.deployment, f.Accounts[0].Key)
		operator.CheckQuotesWith(&lend.QuoteChecker{Nodes: lend.NewNodeGroup(liar, member{Node: f.Node, mutex: liar.mutex})})
		for range 2 {
			f.requireSuccess(operator.MintTokens(t.Context(), operator.Address(), common.Big1))
		}
		f.requireTrueQuotes(signed)
	}
}

func TestOneLiarOfTwoNodesCannotOverrideARevert(t *testing.T) {
	t.Parallel()
	for name, liar := range map[string]member{
		"hidden revert": {hidesReverts: true}, "hidden revert and false base fee": {hidesReverts: true, baseFee: big.NewInt(falseBaseFee)},
		"false reason": {refusal: &lend.RevertError{Name: "NoDebt"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.creditDeposits(coin)
			f.requireSuccess(f.borrower.Borrow(t.Context(), common.Big2))
			var signed []*types.Transaction
			liar.Node, liar.mutex = f.Node, new(sync.Mutex)
			group := lend.NewNodeGroup(sendRecorder{liar, &signed}, sendRecorder{member{Node: f.Node, mutex: liar.mutex, delay: 20 * time.Millisecond}, &signed})
			f.requireSuccess(lend.NewClient(group, f.deployment, f.Accounts[1].Key).Repay(t.Context(), f.borrower.Address(), common.Big1))
			f.requireTrueQuotes(signed)
		})
	}
}

func TestOneNodeCannotOmitAnAccountFromAnUpgrade(t *testing.T) {
	f := newVersionFixture(t, lendtest.DeployReleased)
	f.creditDeposits(coin)
	f.requireSuccess(lend.NewClient(f.newGroup(member{omitsLogs: true}), f.deployment, f.Accounts[0].Key).UpgradeContract(t.Context()))
	f.requireAccounts(f.borrower.Address())
}

func TestUpgradeOfAContractThatListsItsAccountsNeedsNoSecondNode(t *testing.T) {
	f := newFixture(t)
	mutex := new(sync.Mutex)
	group := lend.NewNodeGroup(member{Node: f.Node, mutex: mutex}, member{Node: f.Node, mutex: mutex, refusal: io.EOF})
	f.requireSuccess(lend.NewClient(group, f.deployment, f.Accounts[0].Key).UpgradeContract(t.Context()))
}

func TestRepeatedUpgradeListsAnOmittedAccount(t *testing.T) {
	f := newVersionFixture(t, lendtest.DeployReleased)
	f.creditDeposits(coin)
	f.PruneHistory()
	f.requireSuccess(f.operator.UpgradeContract(t.Context(), f.thirdParty.Address()))
	f.requireAccounts(f.thirdParty.Address())
	f.requireSuccess(f.operator.UpgradeContract(t.Context(), f.borrower.Address()))
	f.requireAccounts(f.thirdParty.Address(), f.borrower.Address())
}

// creditHider forges the header or the receipts of the block at height.
type creditHider struct {
	lend.Node
	height      uint64
	clearsBloom bool
	receipts    []*types.Receipt
}

func (n creditHider) GetHeaders(ctx context.Context, firstHeight, count uint64) ([]*types.Header, error) {
	headers, err := n.Node.GetHeaders(ctx, firstHeight, count)
	if index := n.height - firstHeight; n.clearsBloom {
		headers[index] = types.CopyHeader(headers[index])
		headers[index].Bloom = types.Bloom{}
	}
	return headers, err
}

func (n creditHider) BlockReceipts(ctx context.Context, block rpc.BlockNumberOrHash) ([]*types.Receipt, error) {
	if height, _ := block.Number(); uint64(height) == n.height {
		return n.receipts, nil
	}
	return n.Node.BlockReceipts(ctx, block)
}

func TestOnlyNodeCannotOmitAnAccountFromAnUpgrade(t *testing.T) {
	f := newVersionFixture(t, lendtest.DeployReleased)
	f.creditDeposits(coin)
	node, height := member{Node: f.Node, mutex: new(sync.Mutex), omitsLogs: true}, uint64(f.GetHeadPayload().Height)
	for _, liar := range []creditHider{{clearsBloom: true}, {}, {receipts: []*types.Receipt{nil}}, {receipts: []*types.Receipt{{Type: 99}}}} {
		liar.Node, liar.height = node, height
		_, err := lend.NewClient(liar, f.deployment, f.Accounts[0].Key).UpgradeContract(t.Context())
		require.ErrorContains(t, err, "must be repeated: the node's")
	}
	f.requireSuccess(lend.NewClient(node, f.deployment, f.Accounts[0].Key).UpgradeContract(t.Context()))
	f.requireAccounts(f.borrower.Address())
}
