package execution_test

import (
	"context"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// executeLoggingBlocks returns blocks 0 to 12, with system logs, user logs and neither, and
// reopens the chain so that reads come from disk.
func executeLoggingBlocks(h *executiontest.Harness) []*execution.Block {
	blocks := []*execution.Block{h.Chain.Head().Load()}
	for round := range byte(4) {
		firstTopic, secondTopic := common.Hash{round}, common.Hash{round % 2}
		blocks = append(blocks,
			h.ExecuteBlock(h.External.MineEmptyBlocks(h.External.Genesis, int(round)+1),
				h.SignCall(h.Accounts[0], &topicLogger, slices.Concat(firstTopic[:], secondTopic[:])),
				h.SignCall(h.Accounts[1], nil, nil),
				h.SignCall(h.Accounts[0], &topicLogger, slices.Concat(secondTopic[:], firstTopic[:]))),
			h.ExecuteBlock(nil),
			h.ExecuteBlock(nil, h.SignCall(h.Accounts[0], &queryLogger, binding.PackIsUnspent(firstTopic))))
	}
	h.Reopen()
	return blocks
}

func TestStoredBlocksEqualExecutedBlocks(t *testing.T) {
	h := newHarness(t)
	for _, expected := range executeLoggingBlocks(h) {
		block, err := h.Chain.GetBlock(expected.Height())
		require.NoError(t, err)
		requireEqualBlocks(t, expected, block)
		header, err := h.Chain.GetHeader(expected.Height())
		require.NoError(t, err)
		require.Equal(t, expected.Hash(), header.Hash())
		require.Equal(t, expected.QueryCount, header.QueryCount)
		require.EqualValues(t, len(expected.Receipts), header.TransactionCount)
		height, found, err := h.Chain.GetHeightByHash(expected.Hash())
		require.NoError(t, err)
		require.True(t, found)
		require.Equal(t, expected.Height(), height)
		for index, transaction := range expected.Transactions() {
			location, found, err := h.Chain.GetTransactionLocation(transaction.Hash())
			require.NoError(t, err)
			require.True(t, found)
			require.Equal(t, execution.TransactionLocation{Height: height, Index: uint(index)}, location)
			included, err := h.Chain.GetTransaction(location)
			require.NoError(t, err)
			require.Equal(t, encodeJSON(t, expected.ExtractTransaction(location.Index)), encodeJSON(t, included))
		}
	}
	_, err := h.Chain.GetBlock(13)
	require.ErrorIs(t, err, errkind.ErrUnavailable)
	_, found, err := h.Chain.GetHeightByHash(common.Hash{1})
	require.NoError(t, err)
	require.False(t, found)
}

func TestFilterLogsEqualsLinearScan(t *testing.T) {
	h, ctx := newHarness(t), t.Context()
	blocks := executeLoggingBlocks(h)
	topics := rapid.SliceOfN(rapid.SampledFrom([]common.Hash{{0}, {1}, {2}, {3}, {4}}), 0, 2)
	propertytest.Check(t, func(t *rapid.T) {
		filter := execution.LogFilter{
			From:      protocol.Height(rapid.IntRange(0, 7).Draw(t, "from")),
			To:        protocol.Height(rapid.IntRange(6, 12).Draw(t, "to")),
			Addresses: rapid.SliceOfN(rapid.SampledFrom([]common.Address{topicLogger, queryLogger, system.Address, counter}), 0, 2).Draw(t, "addresses"),
			Topics:    rapid.SliceOfN(topics, 0, 3).Draw(t, "topics"),
			MaxLogs:   100,
		}
		var expected []*types.Log
		for _, block := range blocks[filter.From : filter.To+1] {
			for _, receipt := range block.Receipts {
				expected = append(expected, receipt.Logs...)
			}
		}
		expected = slices.DeleteFunc(expected, func(log *types.Log) bool { return !filter.Matches(log) })
		logs, err := h.Chain.FilterLogs(ctx, filter)
		require.NoError(t, err)
		require.Equal(t, encodeJSON(t, slices.Concat(expected)), encodeJSON(t, logs))

		logs = nil
		for height := filter.From; height <= filter.To; height++ {
			blockLogs, err := h.Chain.FilterBlockLogs(height, filter)
			require.NoError(t, err)
			logs = append(logs, blockLogs...)
		}
		require.Equal(t, encodeJSON(t, slices.Concat(expected)), encodeJSON(t, logs))
	})
}

func TestFilterLogsLimits(t *testing.T) {
	h := newHarness(t)
	executeLoggingBlocks(h)
	filter := execution.LogFilter{To: 12, Addresses: []common.Address{topicLogger}, Topics: [][]common.Hash{nil, {{2}, {3}}}, MaxLogs: 2}
	logs, err := h.Chain.FilterLogs(t.Context(), filter)
	require.NoError(t, err)
	require.Len(t, logs, 2)

	filter.MaxLogs = 1
	_, err = h.Chain.FilterLogs(t.Context(), filter)
	require.ErrorIs(t, err, execution.ErrTooManyLogs)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = h.Chain.FilterLogs(ctx, filter)
	require.ErrorIs(t, err, context.Canceled)
	filter.To = 13
	_, err = h.Chain.FilterLogs(t.Context(), filter)
	require.ErrorIs(t, err, errkind.ErrUnavailable)
}

func TestFilterLogsBoundsDataBytes(t *testing.T) {
	h := newHarness(t)
	constructor := program.New().Push(900<<10).Op(vm.PUSH0, vm.LOG0).Bytes()
	for range 37 {
		require.Len(t, h.ExecuteBlock(nil, h.SignCall(h.Accounts[0], nil, constructor)).Receipts[0].Logs, 1)
	}
	_, err := h.Chain.FilterLogs(t.Context(), execution.LogFilter{To: 37, MaxLogs: 100})
	require.ErrorIs(t, err, execution.ErrTooManyLogs)
}
