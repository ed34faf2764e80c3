package mempool

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/senderhint"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func TestLeaderUsesTheHintsOfAPeerUnlessOneWasWrongOrItsMessagesQueue(t *testing.T) {
	const batchLength = 50
	node := newTestNode(t)
	var transfers, messages [][]byte
	for nonce := range uint64(5 * batchLength) {
		transfers = append(transfers, node.signTransfer(0, nonce))
		node.submitTransaction(transfers[nonce])
	}
	for batch := range slices.Chunk(transfers, batchLength) {
		messages = append(messages, node.pool.appendHints(EncodeMessages(KindForwarded, batch)[0], batch))
	}
	cache := execution.NewTransactionCache(node.Network)
	node.Config.Transactions = cache
	node.resetPool()
	hintCount := 0
	node.pool.environment.DecodeReceived = func(encodings [][]byte, hints []byte) []*execution.Transaction {
		hintCount += len(hints) / senderhint.Size
		return cache.DecodeBatch(encodings, hints)
	}
	receiveMessage := func(from quorum.ValidatorIndex, message []byte) error {
		node.advanceTime(queuedMessageGap)
		return node.pool.ReceiveMessage(from, message)
	}

	require.NoError(t, receiveMessage(1, messages[0]))
	require.Equal(t, batchLength, hintCount)
	corrupted := slices.Clone(messages[1])
	corrupted[len(corrupted)-1]++
	require.ErrorIs(t, receiveMessage(1, corrupted), errkind.ErrInvalid)
	require.NoError(t, receiveMessage(1, messages[1]))
	require.NoError(t, receiveMessage(1, messages[2]))
	require.NoError(t, receiveMessage(2, messages[3]))
	require.Equal(t, 3*batchLength, hintCount, "only the later hints of peer 1 are ignored")
	require.NoError(t, node.pool.ReceiveMessage(2, messages[4]))
	require.Equal(t, 3*batchLength, hintCount, "a queued message must not wait for a batch")
	require.Equal(t, transfers, node.selectTransactions(node.GetHeadPayload()))
}

func TestHintsWaitForABatchOnlyAtAHighRate(t *testing.T) {
	for rate, expectedLength := range map[time.Duration]int{3000: 1, 10_000: 200} {
		synctest.Test(t, func(t *testing.T) {
			lengths := make(chan int, rate)
			batcher := &hintBatcher{decode: func(encodings [][]byte, _ []byte) (decoded []*execution.Transaction) {
				lengths <- len(encodings)
				for _, raw := range encodings {
					decoded = append(decoded, &execution.Transaction{Raw: raw})
				}
				return decoded
			}}
			var peers sync.WaitGroup
			for index := range rate / 2 {
				peers.Go(func() {
					raw := []byte(index.String())
					assert.Equal(t, []*execution.Transaction{{Raw: raw}}, batcher.decodeChunk([][]byte{raw}, make([]byte, senderhint.Size)))
				})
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
