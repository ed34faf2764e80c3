package main

import (
	"bytes"
	"cmp"
	"context"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node/execution"
)

// eventOmittingNode hides the logs of one event.
type eventOmittingNode struct {
	lend.Node
	eventName string
}

func (n eventOmittingNode) FilterLogs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	logs, err := n.Node.FilterLogs(ctx, query)
	id := contracts.NewDolmenLend().GetABI().Events[n.eventName].ID
	return slices.DeleteFunc(logs, func(log types.Log) bool { return log.Topics[0] == id }), err
}

func TestExportEntersInterestAndRefusesAnIncompleteLedger(t *testing.T) {
	f := newLendFixture(t)
	f.payRelease()
	f.creditDeposit()
	f.requireOutput("configure --interest-rate 10", "ParametersUpdated")
	f.requireOutput("borrow 1000", "Borrowed")
	f.AdvanceTime(365 * 24 * time.Hour)
	ledger := f.requireOutput("export", "")
	require.Regexp(t, `,borrow,\w+,,,,1000, \d+,,interest,\w+,,,,100(\.\d+)?,$`, ledger)

	for _, eventName := range []string{"DepositCredited", "DepositReleased", "PayoutCreated", "Borrowed"} {
		liar := eventOmittingNode{f.Node, eventName}
		_, err := f.runAtNodes("export", liar)
		require.ErrorIs(t, err, lend.ErrLedgerMismatch, eventName)
		_, err = f.runAtNodes("export", liar, f.Node)
		require.ErrorIs(t, err, lend.ErrUnconfirmed, eventName)
		output, err := f.runAtNodes("export", liar, f.Node, f.Node, f.Node)
		require.NoError(t, err)
		require.Equal(t, ledger, strings.Join(strings.Fields(output), " "))
	}
	f.PruneHistory()
	f.requireError("export", "needs nodes that have the logs of all blocks")
}

// rebasedNode presents the state at genesisHeight as its genesis state, or has pruned that.
type rebasedNode struct {
	lend.Node
	genesisHeight *big.Int
	isPruned      bool
}

func (n rebasedNode) FilterLogs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	logs, err := n.Node.FilterLogs(ctx, query)
	return slices.DeleteFunc(logs, func(log types.Log) bool { return log.BlockNumber <= n.genesisHeight.Uint64() }), err
}

func (n rebasedNode) CallContract(ctx context.Context, message ethereum.CallMsg, height *big.Int) ([]byte, error) {
	if height != nil && height.Sign() == 0 {
		if n.isPruned {
			return nil, execution.ErrStatePruned
		}
		height = n.genesisHeight
	}
	return n.Node.CallContract(ctx, message, height)
}

func TestExportEntersTheLoansOfTheGenesisState(t *testing.T) {
	f := newLendFixture(t)
	emptyHeight := f.getHeight()
	outpoint := f.creditDeposit()
	f.requireOutput("borrow 1000", "Borrowed")
	genesisHeight := f.getHeight()
	f.requireOutput("repay 400", "Repaid")

	ledger, err := f.runAtNodes("export", rebasedNode{f.Node, genesisHeight, false})
	require.NoError(t, err)
	require.Regexp(t, `(?s)status\s0,,credit,\w+,,`+outpoint.String()+`,1,,\s0,,borrow,\w+,,,,1000,\s.*,repayment,\w+,\w+,,,400,`, ledger)
	_, err = f.runAtNodes("export", rebasedNode{f.Node, genesisHeight, true})
	require.ErrorIs(t, err, lend.ErrLedgerMismatch)
	require.ErrorContains(t, err, `need nodes with state.history = "all"`)
	_, err = f.runAtNodes("export", rebasedNode{f.Node, emptyHeight, true})
	require.NoError(t, err, "other deployments need no genesis state")
}

func TestExportCountsAnEvictedDeposit(t *testing.T) {
	f := newLendFixture(t)
	fork := f.Pin
	f.creditDeposit()
	f.MineBranch(fork, 9)
	for range lend.MaxPositionDeposits {
		f.creditDeposit()
	}
	require.Equal(t, lend.MaxPositionDeposits, strings.Count(f.requireOutput("position", ""), "deposit:"))
	require.Equal(t, lend.MaxPositionDeposits+1, strings.Count(f.requireOutput("export", ""), ",credit,"))
	_, err := f.runAtNodes("export", firstCreditRaisingNode{f.Node})
	require.ErrorIs(t, err, lend.ErrLedgerMismatch)
}

// firstCreditRaisingNode adds a satoshi to the first DepositCredited event of each reply.
type firstCreditRaisingNode struct{ lend.Node }

func (n firstCreditRaisingNode) FilterLogs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	logs, err := n.Node.FilterLogs(ctx, query)
	id := contracts.NewDolmenLend().GetABI().Events[contracts.DolmenLendDepositCreditedEventName].ID
	if index := slices.IndexFunc(logs, func(log types.Log) bool { return log.Topics[0] == id }); index >= 0 {
		logs[index].Data = slices.Clone(logs[index].Data)
		logs[index].Data[len(logs[index].Data)-1]++
	}
	return logs, err
}

// busyNode is a forgetfulNode whose loan book changes after each page of positions.
type busyNode struct {
	forgetfulNode
	changeBook func()
}

func (n busyNode) CallContract(ctx context.Context, message ethereum.CallMsg, height *big.Int) ([]byte, error) {
	output, err := n.forgetfulNode.CallContract(ctx, message, height)
	if err == nil && strings.HasPrefix(lend.DescribeCall(message.Data), "listPositions") {
		n.changeBook()
	}
	return output, err
}

func TestExportOutlastsTheStateHistoryWhileTheLoanBookChanges(t *testing.T) {
	f := newLendFixture(t)
	f.requireOutput("configure --interest-rate 1%", "ParametersUpdated")
	f.creditDeposit()
	f.requireOutput("borrow 1000", "Borrowed")
	f.listEmptyPositions(2 * lend.PositionPageLength)
	node := busyNode{forgetfulNode{f}, func() {
		f.creditDeposit()
		f.requireOutput("repay 100", "Repaid")
		f.payRelease()
	}}
	ledger, err := f.runAtNodes("export", node)
	require.NoError(t, err)
	// The ledger ends at the third page, which precedes the third change.
	require.Equal(t, []int{2, 2}, []int{strings.Count(ledger, ",repayment,"), strings.Count(ledger, ",payout,")})
	require.Regexp(t, `(?s),,interest,.*,repayment,`, ledger)
	_, err = f.runAtNodes("export", eventOmittingNode{node, "DepositReleased"})
	require.ErrorIs(t, err, lend.ErrLedgerMismatch)
}

// stringRevertNode reports a missing allowance like a token without the errors of ERC-6093.
type stringRevertNode struct{ lend.Node }

func replaceAllowanceError(err error) error {
	if data, isRevert := ethclient.RevertErrorData(err); isRevert && lend.DecodeRevert(data).Name == "ERC20InsufficientAllowance" {
		return &lend.RevertError{Reason: "transfer amount exceeds allowance"}
	}
	return err
}

func (n stringRevertNode) EstimateGas(ctx context.Context, message ethereum.CallMsg) (uint64, error) {
	gas, err := n.Node.EstimateGas(ctx, message)
	return gas, replaceAllowanceError(err)
}

func (n stringRevertNode) CallContract(ctx context.Context, message ethereum.CallMsg, height *big.Int) ([]byte, error) {
	output, err := n.Node.CallContract(ctx, message, height)
	return output, replaceAllowanceError(err)
}

func TestFundApprovesATokenThatRevertsWithAString(t *testing.T) {
	f := newLendFixture(t)
	f.requireOutput("mint 5", "receipt verified")
	_, err := f.runAtNodes("fund 5", stringRevertNode{f.Node})
	require.NoError(t, err)
	f.requireOutput("status", "pool: 100005 DUSD")
}

// strictApprovalNode refuses to replace one positive allowance by another, as Tether's token does.
type strictApprovalNode struct{ lend.Node }

func (n strictApprovalNode) EstimateGas(ctx context.Context, message ethereum.CallMsg) (uint64, error) {
	token := contracts.NewLoanToken()
	if encoding, isApproval := bytes.CutPrefix(message.Data, token.GetABI().Methods["approve"].ID); isApproval {
		spender, amount := common.BytesToAddress(encoding[:common.HashLength]), common.BytesToHash(encoding[common.HashLength:])
		allowance, err := n.CallContract(ctx, ethereum.CallMsg{To: message.To, Data: token.PackAllowance(message.From, spender)}, nil)
		if err != nil || amount != (common.Hash{}) && common.BytesToHash(allowance) != (common.Hash{}) {
			return 0, cmp.Or[error](err, &lend.RevertError{Reason: "the allowance is not zero"})
		}
	}
	return n.Node.EstimateGas(ctx, message)
}

func TestRepayClearsARemainingAllowanceThatTheTokenDoesNotReplace(t *testing.T) {
	f := newLendFixture(t)
	f.creditDeposit()
	f.requireOutput("mint 5", "receipt verified")
	for range 2 { // The first repayment leaves the unused part of its margin for interest.
		f.requireOutput("borrow 1000", "Borrowed")
		output, err := f.runAtNodes("repay all", strictApprovalNode{f.Node})
		require.NoError(t, err)
		require.Contains(t, output, "debt=0 DUSD")
	}
}
