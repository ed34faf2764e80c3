package execution_test

import (
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/protocol"
)

// newSlowHarness returns a chain in whose block interval the work of about 8 transfers accrues.
func newSlowHarness(t *testing.T, edits ...func(*protocol.Genesis)) *executiontest.Harness {
	return executiontest.NewHarness(t, append(edits, func(genesis *protocol.Genesis) {
		genesis.Limits.BlockIntervalMilliseconds, genesis.Limits.ByteRate = 25, 100
	})...)
}

// signTransfers continues the nonces that the head has for the account at senderIndex.
func signTransfers(t *testing.T, h *executiontest.Harness, senderIndex, count int, tip int64) (transfers [][]byte) {
	nonce, err := h.GetHeadState().GetNonce(h.Accounts[senderIndex].Address)
	require.NoError(t, err)
	for offset := range uint64(count) {
		transfers = append(transfers, h.SignTransaction(h.Accounts[senderIndex], &types.DynamicFeeTx{
			Nonce: nonce + offset, Gas: params.TxGas, GasFeeCap: big.NewInt(executiontest.GasFeeCap), GasTipCap: big.NewInt(tip), To: &common.Address{0xee},
		}))
	}
	return transfers
}

func newListPayload(h *executiontest.Harness, acknowledgedHeight protocol.Height, lists protocol.TransactionLists) *protocol.SealedPayload {
	payload := h.NewPayload(h.GetHeadPayload(), nil)
	payload.AcknowledgedHeight = acknowledgedHeight
	payload.SetLists(lists)
	return payload.Seal()
}

func TestHeaderRecordsThatASaturatedBlockIsFullInVersion4(t *testing.T) {
	for _, isSaturated := range []bool{false, true} {
		h := newSlowHarness(t, func(genesis *protocol.Genesis) { genesis.InitialRulesVersion = 4 })
		h.ExecutePayload(h.NewPayload(h.GetHeadPayload(), nil).Seal())
		child := h.GetHeadPayload().NewChild(h.GetHeadPayload().Timestamp + 25)
		child.Transactions, child.IsSaturated = signTransfers(t, h, 0, 6, 7), isSaturated
		require.Equal(t, isSaturated, h.ExecutePayload(child.Seal()).GetUsage().IsFull)
	}
}

func TestHeaderRecordsThatSustainedSaturationFillsABlockAlsoAfterARestart(t *testing.T) {
	h, restarted := newSlowHarness(t), newSlowHarness(t)
	executeBlock := func(isSaturated bool, transferCount int) protocol.BlockUsage {
		parent := h.GetHeadPayload()
		child := parent.NewChild(parent.Timestamp + 50)
		child.Transactions, child.IsSaturated, child.AcknowledgedHeight = signTransfers(t, h, 0, transferCount, 7), isSaturated, parent.Height
		block := h.ExecutePayload(child.Seal())
		if block.Height()%8 == 0 {
			restarted.Reopen()
		}
		require.Equal(t, block.Hash(), restarted.ExecutePayload(child.Seal()).Hash())
		return block.GetUsage()
	}
	first := executeBlock(true, 0)
	require.True(t, first.IsSaturated)
	require.False(t, first.IsFull)
	for range 15 {
		executeBlock(false, 17)
	}
	require.True(t, executeBlock(true, 0).IsFull)
	require.False(t, executeBlock(false, 0).IsFull)
}

func TestWindowAndTipLeadOutlastARestart(t *testing.T) {
	h, restarted := newSlowHarness(t), newSlowHarness(t)
	capacity := h.Network.GetCapacity(0)
	executeBlock := func(acknowledgedHeight protocol.Height) *execution.BlockSummary {
		payload := newListPayload(h, acknowledgedHeight, protocol.TransactionLists{signTransfers(t, h, 0, 30, 7), signTransfers(t, h, 1, 2, 0)})
		block := h.ExecutePayload(payload)
		restarted.Reopen()
		require.Equal(t, block.Hash(), restarted.ExecutePayload(payload).Hash())
		summary := execution.SummarizeBlock(capacity, block)
		require.True(t, summary.IsFull)
		require.Equal(t, acknowledgedHeight, summary.AcknowledgedHeight)
		return summary
	}
	var cost time.Duration
	for range capacity.Window/(2*capacity.BlockInterval) + 1 {
		for _, entry := range executeBlock(0).Entries {
			cost += entry.Cost
		}
	}
	require.InEpsilon(t, capacity.Window, cost, 0.02)
	require.Empty(t, executeBlock(0).Entries, "the window is closed")
	require.ErrorIs(t, h.Chain.Head().Load().Skipped[0].Reason, execution.ErrBudgetExhausted)
	entries := executeBlock(1).Entries
	require.NotEmpty(t, entries)
	require.Equal(t, []protocol.List{protocol.TurnList, protocol.TurnList}, []protocol.List{entries[0].List, entries[1].List}, "the tip list leads")
}

func TestExecutionAlternatesBetweenTheListsAndStoresThatOrder(t *testing.T) {
	h := newSlowHarness(t)
	payload := newListPayload(h, 0, protocol.TransactionLists{
		slices.Concat(signTransfers(t, h, 0, 2, 9), signTransfers(t, h, 1, 50, 5)), signTransfers(t, h, 2, 3, 1),
	})
	h.Config.GetPayloadEntries = func(protocol.Height) ([][]byte, error) { return payload.Transactions, nil }
	h.Reopen()
	block := h.ExecutePayload(payload)
	summary := execution.SummarizeBlock(h.Network.GetCapacity(0), block)
	var tips []int64
	for _, entry := range summary.Entries {
		tips = append(tips, entry.Tip)
	}
	require.ElementsMatch(t, []int64{9, 9, 5, 5, 1, 1, 1}, tips[:7], "equal transfers take turns")
	require.Equal(t, []int64{9, 1}, tips[:2])
	require.Greater(t, len(tips), 12, "the tip list takes what the turn list leaves")
	require.Equal(t, 50*time.Millisecond, summary.Duration)

	h.Reopen()
	stored, err := h.Chain.GetBlock(1)
	require.NoError(t, err)
	requireEqualBlocks(t, block, stored)
}

func TestJunkNeitherFillsABlockNorRaisesTheBaseFee(t *testing.T) {
	h := newHarness(t)
	transfers := signTransfers(t, h, 0, 2, 0)
	block := h.ExecuteBlock(nil, append(slices.Repeat(transfers[:1], 5000), transfers[1])...)
	require.Len(t, block.Receipts, 1)
	require.ErrorIs(t, block.Skipped[len(block.Skipped)-1].Reason, execution.ErrSkipLimitReached)
	report := block.GetWorkReport()
	require.False(t, report.IsFull)
	require.Equal(t, h.Network.GetCapacity(0).MaxBudget, report.Remaining.Add(report.Paid))
	require.Equal(t, block.BaseFee(), h.ExecuteBlock(nil).BaseFee())
}
