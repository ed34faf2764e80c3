package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// The server receives the same requests for both filters, so it cannot repeat the logs for only one.
func TestPollAfterALostReplyRepeatsItsLogs(t *testing.T) {
	node := startNode(t)
	register := node.deployRegister()
	reliableFilter := mustSucceed(node.callMethod("eth_newFilter", jsonObject{}))(t)
	lossyFilter := mustSucceed(node.callMethod("eth_newFilter", jsonObject{}))(t)
	logs := node.commitBlock(node.signCall(0, register, encodeSet(1))).Receipts[0].Logs

	requireEqualJSON(t, logs, node.pollFilter(reliableFilter))
	node.pollFilter(lossyFilter) // The network loses this reply.

	require.Empty(t, node.pollFilter(reliableFilter), "a stock client would report each log twice")
	repeated := node.pollFilter(lossyFilter)
	knownbug.ExpectFailure(t, "logs of the lost reply", func(t testing.TB) { require.Len(t, repeated, len(logs), "logs of the lost reply") })
}
