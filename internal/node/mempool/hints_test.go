package mempool

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func TestRightHintsSaveTheLeaderItsSenderRecoveries(t *testing.T) {
	const batchLength = 50
	node := newTestNode(t)
	var transfers, messages [][]byte
	for nonce := range uint64(4 * batchLength) {
		transfers = append(transfers, node.signTransfer(0, nonce))
		node.submitTransaction(transfers[nonce])
	}
	for batch := range slices.Chunk(transfers, batchLength) {
		messages = append(messages, node.pool.appendHints(EncodeMessages(KindForwarded, batch)[0], batch))
	}
	cache := execution.NewTransactionCache(node.Network)
	node.Config.Transactions = cache
	node.resetPool()
	recoveryCount := 0
	node.pool.environment.DecodeReceived = func(raw []byte) (*execution.Transaction, error) {
		if cache.FindDecoded(raw) == nil {
			recoveryCount++
		}
		return cache.Decode(raw)
	}

	require.NoError(t, node.pool.ReceiveMessage(1, messages[0]))
	require.Zero(t, recoveryCount)
	corrupted := slices.Clone(messages[1])
	corrupted[len(corrupted)-1]++
	require.ErrorIs(t, node.pool.ReceiveMessage(1, corrupted), errkind.ErrInvalid)
	require.NoError(t, node.pool.ReceiveMessage(1, messages[1]))
	require.NoError(t, node.pool.ReceiveMessage(1, messages[2]))
	require.NoError(t, node.pool.ReceiveMessage(2, messages[3]))
	require.Equal(t, 2*batchLength, recoveryCount, "only the hints of peer 1 are ignored")
	require.Equal(t, transfers, node.selectTransactions(node.GetHeadPayload()))
}

func TestHintsWaitForABatchOnlyAtAHighRate(t *testing.T) {
	for rate, expectedLength := range map[time.Duration]int{3000: 1, 10_000: 200} {
		synctest.Test(t, func(t *testing.T) {
			lengths := make(chan int, rate)
			batcher := &hintBatcher{verify: func(encodings [][]byte, _ []byte) { lengths <- len(encodings) }}
			var peers sync.WaitGroup
			for range rate / 2 {
				peers.Go(func() { batcher.verifyHints(make([][]byte, 1), nil) })
				time.Sleep(time.Second / rate)
			}
			peers.Wait()
			close(lengths)
			var totalLength, maxLength int
			for length := range lengths {
				totalLength, maxLength = totalLength+length, max(maxLength, length)
			}
			require.EqualValues(t, rate/2, totalLength)
			require.InEpsilon(t, expectedLength, maxLength, 0.01)
		})
	}
}
