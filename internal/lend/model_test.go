package lend_test

import (
	"flag"
	"math/big"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// modelOutput is a deposit output. state is 0 until it is credited.
type modelOutput struct {
	payment
	value int64
	state lend.DepositState
}

// positionModel predicts the outcome of every operation on the borrower's position. Prices are whole
// base units per satoshi, so that int64 arithmetic is exact.
type positionModel struct {
	*fixture
	outputs     []*modelOutput
	startHeight bitcoin.Height
	view        bitcoin.View
	debt, price int64
}

func TestRandomOperationsAndReorgsMatchTheModel(t *testing.T) {
	// Each case opens a chain and deploys the contracts, so the default of 100 cases is too slow.
	if checks := flag.Lookup("rapid.checks"); checks.Value.String() == checks.DefValue {
		require.NoError(t, checks.Value.Set("20"))
		t.Cleanup(func() { require.NoError(t, checks.Value.Set(checks.DefValue)) })
	}
	propertytest.Check(t, func(r *rapid.T) {
		m := newPositionModel(t, r)
		defer m.CloseChain()
		r.Repeat(map[string]func(*rapid.T){
			"": m.checkInvariants, "mine": m.mineBranch, "claim": m.claimOutput, "borrow": m.borrowAmount, "repay": m.repayAmount,
			"check": m.recheckPosition, "release": m.releaseOutput, "liquidate": m.liquidateOutput,
		})
	})
}

func newPositionModel(t *testing.T, r *rapid.T) *positionModel {
	m := &positionModel{fixture: newFixture(t), price: 500}
	token := contracts.NewLoanToken()
	m.parameters.Risk.MaxPinAge = 3600
	m.ExecuteCalls(0, &m.deployment.Lend, binding.PackSetParameters(m.parameters.Risk))
	approval := token.PackApprove(m.deployment.Lend, abi.MaxUint256)
	m.ExecuteCalls(0, &m.deployment.Token, approval)
	m.ExecuteCalls(0, &m.deployment.Lend, binding.PackMintTokens(m.operator.Address(), m.parameters.PoolAmount))
	m.ExecuteCalls(1, &m.deployment.Token, approval)
	var transactions []*wire.MsgTx
	for _, value := range rapid.SliceOfN(rapid.Int64Range(10_000, coin), 6, 6).Draw(r, "values") {
		output := &modelOutput{payment: m.newPayment(value), value: value}
		m.outputs, transactions = append(m.outputs, output), append(transactions, output.MsgTx)
		m.Pin = m.External.MineBlock(m.Pin)
	}
	m.startHeight = m.Pin.Ref.Height
	for _, transaction := range transactions {
		m.Pin = m.External.MineBlock(m.Pin, transaction)
	}
	m.MineBlocks(4)
	m.view = m.External.NewView(m.Pin)
	for range m.outputs {
		m.claimOutput(r)
	}
	return m
}

func (m *positionModel) getOutput(output *modelOutput) bitcoin.Output {
	answer, err := m.view.GetOutput(output.getOutpoint(0))
	require.NoError(m.t, err)
	return answer
}

func (m *positionModel) isSpendable(output *modelOutput) bool {
	answer := m.getOutput(output)
	return answer.Status == bitcoin.StatusUnspent && answer.Confirmations >= 6
}

func (o *modelOutput) isInPosition() bool {
	return o.state == lend.DepositCredited || o.state == lend.DepositImpaired
}

func (m *positionModel) isCollateral(output *modelOutput) bool {
	return output.isInPosition() && m.isSpendable(output)
}

func (m *positionModel) sumCollateral() (collateral int64) {
	for _, output := range m.outputs {
		if m.isCollateral(output) {
			collateral += output.value
		}
	}
	return collateral
}

func (m *positionModel) recordRecheck() {
	for _, output := range m.outputs {
		if m.isCollateral(output) {
			output.state = lend.DepositCredited
		} else if output.isInPosition() {
			output.state = lend.DepositImpaired
		}
	}
}

func (m *positionModel) drawOutput(r *rapid.T) *modelOutput {
	return m.outputs[rapid.IntRange(0, len(m.outputs)-1).Draw(r, "output index")]
}

// executeCall requires the transaction's success to equal isValid, and returns isValid.
func (m *positionModel) executeCall(r *rapid.T, senderIndex int, input []byte, isValid bool) bool {
	require.Equal(r, isValid, m.ExecuteCalls(senderIndex, &m.deployment.Lend, input)[0].Status == types.ReceiptStatusSuccessful)
	return isValid
}

// mineBranch extends or reorganizes the chain. It mines some absent outputs and spends some unspent ones.
func (m *positionModel) mineBranch(r *rapid.T) {
	depth := rapid.Uint32Range(0, uint32(m.Pin.Ref.Height-m.startHeight)).Draw(r, "depth")
	fork := m.Pin.Ancestor(m.Pin.Ref.Height - bitcoin.Height(depth))
	m.view = m.External.NewView(fork)
	var transactions []*wire.MsgTx
	for _, output := range m.outputs {
		status, choice := m.getOutput(output).Status, rapid.IntRange(0, 7).Draw(r, "choice")
		if status == bitcoin.StatusAbsent && choice < 4 {
			transactions = append(transactions, output.MsgTx)
		} else if status == bitcoin.StatusUnspent && choice == 7 {
			transactions = append(transactions, output.newSpend(0))
		}
	}
	m.MineBranch(fork, int(depth)+rapid.IntRange(1, 6).Draw(r, "extra blocks"), transactions...)
	m.view = m.External.NewView(m.Pin)
}

func (m *positionModel) claimOutput(r *rapid.T) {
	output := m.drawOutput(r)
	if m.executeCall(r, 2, packClaim(m.borrower, output.getOutpoint(0)), output.state == 0 && m.isSpendable(output)) {
		output.state = lend.DepositCredited
	}
}

func (m *positionModel) borrowAmount(r *rapid.T) {
	available := m.sumCollateral()*m.price*70/100 - m.debt
	amount := max(1, rapid.SampledFrom([]int64{available, available + 1, available / 2}).Draw(r, "amount"))
	if m.executeCall(r, 1, binding.PackBorrow(big.NewInt(amount)), amount <= available) {
		m.recordRecheck()
		m.debt += amount
	}
}

func (m *positionModel) repayAmount(r *rapid.T) {
	amount := rapid.Int64Range(1, 2*m.debt+1).Draw(r, "amount")
	if m.executeCall(r, 1, binding.PackRepay(m.borrower.Address(), big.NewInt(amount)), m.debt > 0) {
		m.debt -= min(amount, m.debt)
	}
}

func (m *positionModel) recheckPosition(r *rapid.T) {
	m.executeCall(r, 2, binding.PackCheckCollateral(m.borrower.Address()), true)
	m.recordRecheck()
}

func (m *positionModel) releaseOutput(r *rapid.T) {
	output := m.drawOutput(r)
	isValid := m.isCollateral(output) && m.debt <= (m.sumCollateral()-output.value)*m.price*70/100
	if m.executeCall(r, 1, binding.PackRequestRelease(output.getID(0), payeeScript), isValid) {
		m.recordRecheck()
		output.state = lend.DepositReleased
	}
}

func (m *positionModel) liquidateOutput(r *rapid.T) {
	m.price = rapid.Int64Range(300, 700).Draw(r, "price")
	m.executeCall(r, 0, binding.PackForcePrice(big.NewInt(m.price*coin)), true)
	output := m.drawOutput(r)
	repayment := min(m.debt, (output.value*m.price*100+104)/105)
	isValid := m.isCollateral(output) && m.debt > m.sumCollateral()*m.price*80/100
	if m.executeCall(r, 0, binding.PackLiquidate(output.getID(0), big.NewInt(repayment), payeeScript), isValid) {
		m.recordRecheck()
		output.state, m.debt = lend.DepositSeized, m.debt-repayment
		payout, err := m.operator.GetPayout(r.Context(), output.getID(0))
		require.NoError(r, err)
		require.EqualValues(r, min(output.value, repayment*105/(100*m.price)), payout.PayeeValue)
	}
}

func (m *positionModel) checkInvariants(r *rapid.T) {
	position := m.getPosition()
	require.EqualValues(r, m.sumCollateral(), position.Collateral)
	require.Equal(r, m.debt, position.Debt.Int64())
	pool, err := m.operator.GetBalance(r.Context(), m.deployment.Lend)
	require.NoError(r, err)
	require.Equal(r, m.parameters.PoolAmount.Int64(), pool.Int64()+m.debt, "the pool plus the debt is constant")

	expectedStates, states := map[wire.OutPoint]lend.DepositState{}, map[wire.OutPoint]lend.DepositState{}
	for _, output := range m.outputs {
		if output.state != 0 {
			expectedStates[output.getOutpoint(0)] = output.state
		}
	}
	payouts, err := m.operator.ListPayouts(r.Context(), 0)
	require.NoError(r, err)
	deposits := position.Deposits
	for _, payout := range payouts {
		deposits = append(deposits, payout.Deposit)
	}
	for _, deposit := range deposits {
		states[lend.GetOutpoint(deposit)] = lend.DepositState(deposit.State)
	}
	require.Equal(r, expectedStates, states)
	require.Len(r, deposits, len(states), "each credit is in the position or has one payout")
}
