package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

func (n *testNode) pollFilter(id any) any {
	return mustSucceed(n.callMethod("eth_getFilterChanges", id))(n.t)
}

func TestFiltersDeliverEachCertifiedBlockOnce(t *testing.T) {
	node := startNode(t)
	register := node.deployRegister()
	earlier := node.commitBlock(node.signCall(0, register, encodeSet(2)))
	blockFilter := mustSucceed(node.callMethod("eth_newBlockFilter"))(t)
	logFilter := mustSucceed(node.callMethod("eth_newFilter", jsonObject{"fromBlock": "earliest", "topics": []any{nil, encodeWord(2)}}))(t)

	first := node.executeBlock(node.signCall(0, register, encodeSet(1)), node.signCall(0, register, encodeSet(2)))
	require.Equal(t, []any{}, node.pollFilter(blockFilter))
	require.Equal(t, []any{}, node.pollFilter(logFilter))

	second := node.commitBlock()
	node.currentError.Store(errkind.Unavailablef("cut off"))
	requireCode(t, pinapi.CodeSyncing, "cut off", getError(node.callMethod("eth_getFilterChanges", logFilter)))
	node.currentError.Store(nil)
	requireEqualJSON(t, []common.Hash{first.Hash(), second.Hash()}, node.pollFilter(blockFilter))
	requireEqualJSON(t, first.Receipts[1].Logs, node.pollFilter(logFilter))
	require.Empty(t, node.pollFilter(logFilter))

	allLogs := []*types.Log{earlier.Receipts[0].Logs[0], first.Receipts[1].Logs[0]}
	requireEqualJSON(t, allLogs, mustSucceed(node.callMethod("eth_getFilterLogs", logFilter))(t))
	requireCode(t, codeRefused, "filter not found", getError(node.callMethod("eth_getFilterLogs", blockFilter)))
	for _, expected := range []bool{true, false} {
		require.Equal(t, expected, mustSucceed(node.callMethod("eth_uninstallFilter", logFilter))(t))
	}
	requireCode(t, codeRefused, "filter not found", getError(node.callMethod("eth_getFilterChanges", logFilter)))
}

func TestLogFilterDeliversOnlyItsBlockRange(t *testing.T) {
	node := startNode(t)
	register := node.deployRegister()
	height := hexutil.Uint64(node.GetHeadPayload().Height + 2)
	filter := mustSucceed(node.callMethod("eth_newFilter", jsonObject{"fromBlock": height, "toBlock": height}))(t)
	var logs []*types.Log
	for range 3 {
		logs = append(logs, node.commitBlock(node.signCall(0, register, encodeSet(1))).Receipts[0].Logs...)
	}
	requireEqualJSON(t, logs[1:2], node.pollFilter(filter))

	requireCode(t, pinapi.CodeInvalidParams, "is above toBlock", getError(node.callMethod("eth_newFilter", jsonObject{"fromBlock": "0x2", "toBlock": "0x1"})))
	requireCode(t, pinapi.CodeInvalidParams, "blockHash", getError(node.callMethod("eth_newFilter", jsonObject{"blockHash": common.Hash{}})))
}

func TestCursorResumesAfterItsByteLimitAndAfterAnError(t *testing.T) {
	readErr := errors.New("read failed")
	position := cursor{nextHeight: 1, listChanges: func(_ snapshot, height protocol.Height) ([]any, error) {
		if height == 3 {
			return []any{height}, readErr
		}
		return []any{height, height}, nil
	}}
	chain := snapshot{latest: 3}
	requireEqualJSON(t, json.RawMessage("[1,1]"), mustSucceed(position.readChanges(t.Context(), chain, len("[1,1,2]")))(t))
	require.ErrorIs(t, getError(position.readChanges(t.Context(), chain, 100)), readErr)
	position.listChanges = func(_ snapshot, height protocol.Height) ([]any, error) { return []any{height, 8, 9}, nil }
	requireEqualJSON(t, json.RawMessage("[2,8]"), mustSucceed(position.readChanges(t.Context(), chain, len("[2,8]")))(t))
	requireEqualJSON(t, json.RawMessage("[9,3,8,9]"), mustSucceed(position.readChanges(t.Context(), chain, 100))(t))
}

func TestFullFilterTableRemovesOnlyExpiredFilters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, owner := newFilterTable(), newTestClient()
		ids := make([]ethrpc.ID, maxFilters)
		for index := range ids {
			ids[index] = mustSucceed(table.addFilter(owner, &pollingFilter{}))(t)
		}
		time.Sleep(filterTimeout - time.Second)
		table.renewFilter(ids[0])
		requireCode(t, pinapi.CodeOverloaded, "filters are installed", getError(table.addFilter(owner, &pollingFilter{})))

		time.Sleep(time.Second)
		mustSucceed(table.addFilter(owner, &pollingFilter{}))(t)
		require.NotNil(t, table.renewFilter(ids[0]))
		require.Nil(t, table.renewFilter(ids[1]))
	})
}

func TestLogFilterResolvesTheHashesOfItsRange(t *testing.T) {
	node := startNode(t)
	first, second := node.commitBlock(), node.commitBlock()
	requireCode(t, codeRefused, "header not found", getError(node.callMethod("eth_newFilter", jsonObject{"fromBlock": common.Hash{1}})))
	for _, toBlock := range []any{first.Hash(), hexutil.Uint64(first.Height())} {
		requireCode(t, pinapi.CodeInvalidParams, "is above toBlock", getError(node.callMethod("eth_newFilter", jsonObject{"fromBlock": second.Hash(), "toBlock": toBlock})))
	}
	mustSucceed(node.callMethod("eth_newFilter", jsonObject{"fromBlock": first.Hash(), "toBlock": second.Hash()}))(t)
}

func TestPollsOfABatchStayBelowTheReplyLimitsOfClientsAndLoseNoLog(t *testing.T) {
	const viemReplyBytes, blockCount, logCount = 10 << 20, 40, 3
	node := startNode(t)
	ids := []any{mustSucceed(node.callMethod("eth_newFilter", jsonObject{}))(t), mustSucceed(node.callMethod("eth_newFilter", jsonObject{}))(t)}
	code := program.New()
	for range logCount {
		code.Push(30_000).Push(0).Op(vm.LOG0)
	}
	for range blockCount {
		require.Len(t, node.commitBlock(node.signCall(0, nil, code.Bytes())).Receipts[0].Logs, logCount)
	}
	for receivedCount := 0; receivedCount < len(ids)*blockCount*logCount; {
		var first, second []json.RawMessage
		require.NoError(t, node.client.Client.Client().BatchCall([]ethrpc.BatchElem{
			{Method: "eth_getFilterChanges", Args: ids[:1], Result: &first}, {Method: "eth_getFilterChanges", Args: ids[1:], Result: &second},
		}))
		logs := slices.Concat(first, second)
		require.NotEmpty(t, logs)
		require.Less(t, len(mustSucceed(json.Marshal(logs))(t)), viemReplyBytes)
		receivedCount += len(logs)
	}
	require.Empty(t, node.pollFilter(ids[0]))
	require.Empty(t, node.pollFilter(ids[1]))
}

func TestManyPollsOfOneFilterOnAWebSocketAreAllAnswered(t *testing.T) {
	const pollCount = 100
	node := startNode(t)
	id := mustSucceed(node.callMethod("eth_newBlockFilter"))(t)
	confirmed := make(chan struct{})
	node.waitForConfirmation.Store(func(ctx context.Context, _ time.Time) error {
		select {
		case <-confirmed:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	connection := node.dial("ws").Client.Client()
	var polls errgroup.Group
	for range pollCount {
		polls.Go(func() error { return connection.CallContext(ctx, nil, "eth_getFilterChanges", id) })
	}
	time.Sleep(200 * time.Millisecond) // The polls fill the window meanwhile.
	close(confirmed)
	require.NoError(t, polls.Wait())
}
