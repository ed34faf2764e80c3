package rpc

import (
	"maps"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
)

// startPausableNode returns a node with a stopped clock, and a function that advances that clock between two heartbeats.
func startPausableNode(t *testing.T) (_ *testNode, advanceClock func(time.Duration)) {
	var clock watch.Value[time.Time]
	clock.Store(time.Unix(1_800_000_000, 0))
	node := startNode(t, func(config *Config) { config.Now = clock.Load })
	return node, func(duration time.Duration) {
		node.server.pauses.releaseHeld(node.CheckCurrent)
		clock.Store(clock.Load().Add(duration))
	}
}

// startHeldCall returns once the server holds the call.
func (n *testNode) startHeldCall(method string, parameters ...any) (waitForResult func() (any, error)) {
	waitForResult = startCall(func() (any, error) { return n.callMethod(method, parameters...) })
	require.Eventually(n.t, func() bool {
		n.server.pauses.mutex.Lock()
		defer n.server.pauses.mutex.Unlock()
		return n.server.pauses.released != nil
	}, testTimeout, pollInterval, "%s is not held", method)
	return waitForResult
}

func TestRequestsAfterAPauseWaitForTheLease(t *testing.T) {
	node, advanceClock := startPausableNode(t)
	block := node.commitBlock(node.signTransfer(0))
	sender, filter := block.Senders[0], mustSucceed(node.callMethod("eth_newFilter", jsonObject{}))(t)
	call := jsonObject{"from": sender, "to": common.Address{1}}
	parametersByMethod := listImmutableReads(block)
	maps.Copy(parametersByMethod, map[string][]any{
		"eth_sendRawTransaction": {hexutil.Bytes(mustSucceed(node.signTransfer(0).MarshalBinary())(t))},
		"eth_fillTransaction":    {call}, "eth_estimateGas": {call}, "eth_call": {call}, "eth_getTransactionCount": {sender, "pending"},
		"eth_feeHistory": {1, "latest", []int{50}}, "eth_gasPrice": nil, "eth_maxPriorityFeePerGas": nil, "eth_blockNumber": nil,
		"eth_newBlockFilter": nil, "eth_getFilterChanges": {filter}, "eth_getFilterLogs": {filter}, "pin_getPin": nil,
	})
	for method, parameters := range parametersByMethod {
		node.currentError.Store(errkind.Unavailablef("the lease has ended"))
		advanceClock(6 * time.Second)
		waitForResult := node.startHeldCall(method, parameters...)
		node.currentError.Store(nil)
		require.NotNil(t, mustSucceed(waitForResult())(t), method)
	}
}

func TestNodeThatStaysBehindAfterAPauseRefusesRequests(t *testing.T) {
	node, advanceClock := startPausableNode(t)
	node.currentError.Store(errkind.Unavailablef("the lease has ended"))
	// The clock is stopped, so a held call would never return.
	requireRefusal := func() { require.True(t, client.IsSyncing(getError(node.callMethod("eth_blockNumber")))) }
	requireRefusal()

	advanceClock(minPause)
	waitForResult := node.startHeldCall("eth_blockNumber")
	for range maxPauseHold / heartbeatInterval {
		advanceClock(heartbeatInterval)
	}
	require.True(t, client.IsSyncing(getError(waitForResult())))
	requireRefusal()
}
