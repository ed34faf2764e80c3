package transactionpath

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// BenchmarkLeaderOfSmallBatches reports all that a leader's path does for a signed transaction, on a real chain. The
// messages have three transactions, and the validations 135, as at 9,000 tx/s from 149 peers.
func BenchmarkLeaderOfSmallBatches(b *testing.B) {
	const blockLength, messageLength, messagesPerValidation = 900, 3, 45
	node := newTestNode(b)
	var messages [][]byte
	entryNode := mempool.Environment{Send: func(_ p2p.ChannelID, _ quorum.ValidatorIndex, message []byte) { messages = append(messages, message) }}
	for count := 0; b.Loop(); {
		b.StopTimer()
		messages = nil
		for range blockLength / messageLength {
			var batch []*execution.Transaction
			for range messageLength {
				transaction, err := node.Config.Transactions.Decode(node.signTransfer(count%executiontest.AccountCount, uint64(count/executiontest.AccountCount), setDataBytes(300)))
				require.NoError(b, err)
				batch, count = append(batch, transaction), count+1
			}
			entryNode.SendTransactions(mempool.KindForwarded, batch, 0)
		}
		b.StartTimer()
		for chunk := range slices.Chunk(messages, messagesPerValidation) {
			for index, message := range chunk {
				require.NoError(b, node.path.ReceiveMessage(quorum.ValidatorIndex(1+index%3), message))
			}
			node.validateQueued()
		}
		payload := node.proposePayload(node.GetHeadPayload())
		node.path.FinalizePayload(payload)
		b.StopTimer()
		node.ExecutePayload(payload)
		b.StartTimer()
		node.advanceTime(0)
		require.Zero(b, node.path.GetStatus().PeerTransactionCount)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(time.Microsecond)/float64(b.N*blockLength), "µs/tx")
}

func TestExecutedTransactionLeavesTheCacheOfDecodedOnes(t *testing.T) {
	node := newTestNode(t)
	executed, waiting := node.signTransfer(0, 0), node.signTransfer(1, 5)
	node.forwardTransactions(1, executed, waiting)
	decodeBoth := func() []*execution.Transaction {
		return node.path.environment.DecodeReceived([][]byte{executed, waiting}, nil)
	}
	before := decodeBoth()
	node.commitPayload(node.proposePayload(node.GetHeadPayload()))
	after := decodeBoth()
	require.NotSame(t, before[0], after[0])
	require.Same(t, before[1], after[1])
}

func TestResendOfARecentlyExecutedTransactionNeedsNoRecovery(t *testing.T) {
	node := newTestNode(t)
	raw := node.signTransfer(0, 0)
	block := node.commitPayload(node.finalizeChild(node.GetHeadPayload(), raw))
	_, isUnpaid, _ := node.path.Admit(mempool.Client{}, raw)
	require.True(t, isUnpaid)
	require.Equal(t, block.Height(), node.submitTransaction(raw).Location().Height)
	require.Zero(t, node.recoveryCount)
}
