package mempool

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func TestFollowerTriesEveryUpstreamAndKeepsThoseThatWork(t *testing.T) {
	node, upstreams := newTestNode(t), []quorum.ValidatorIndex{0, 1, 3}
	node.pool.config.Self = p2p.GetFollowerSelf(node.Network)
	node.pool.config.NextLeaders = func(count int) []quorum.ValidatorIndex { return upstreams[:min(count, len(upstreams))] }
	collectRecipients := func() map[quorum.ValidatorIndex]bool {
		wasSent := make(map[quorum.ValidatorIndex]bool)
		for range 3 * upstreamTimeout / blockInterval {
			node.advanceTime(blockInterval)
			require.Len(t, node.pool.forwarder.recipients, followerFanout)
			for _, r := range node.pool.forwarder.recipients {
				wasSent[r.index] = wasSent[r.index] || !r.sentAt.IsZero()
			}
		}
		return wasSent
	}
	raw := node.signTransfer(0, 0)
	node.submitTransaction(raw)
	require.Equal(t, map[quorum.ValidatorIndex]bool{0: true, 1: true, 3: true}, collectRecipients())
	node.commitPayload(node.finalizeChild(node.GetHeadPayload(), raw))
	require.Len(t, collectRecipients(), followerFanout)
}

func TestFollowerRelaysAHighTipBeforeItsQueuedBurst(t *testing.T) {
	node := newTestNode(t)
	node.pool.config.Self = p2p.GetFollowerSelf(node.Network)
	node.pool.config.NextLeaders = func(int) []quorum.ValidatorIndex { return []quorum.ValidatorIndex{0} }
	node.advanceTime(blockInterval)
	for nonce := range uint64(30) {
		node.submitTransaction(node.signTransfer(0, nonce+1, func(transaction *types.DynamicFeeTx) {
			transaction.Data, transaction.Gas = make([]byte, 100_000), 2_000_000
		}))
	}
	urgent := node.submitTransaction(node.signTransfer(1, 0, func(transaction *types.DynamicFeeTx) { transaction.GasTipCap = big.NewInt(params.GWei) }))
	node.advanceTime(2 * blockInterval)
	require.NotEmpty(t, node.pool.forwarder.recipients[0].queue)
	require.False(t, urgent.forwardedAt.IsZero())
}
