package mempool

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// BenchmarkLeader reports the pool's time for one block of 20,000 transactions a second, without sender recovery.
func BenchmarkLeader(b *testing.B) {
	const validatorCount, batchLength = 150, 13
	for _, backlogCount := range []int{0, 40_000} {
		b.Run(fmt.Sprint("backlog ", backlogCount), func(b *testing.B) {
			n := newTestNetwork(b, validatorCount)
			n.tip = n.finalized
			leader, times := n.nodes[0], make(map[string]time.Duration)
			measureStep := func(name string, step func()) {
				start := time.Now()
				step()
				times[name] += time.Since(start)
			}
			runBlock := func() {
				for len(leader.table.entryByHash) < backlogCount+validatorCount*batchLength {
					var items [][]byte
					for _, spec := range n.repeatWithNewSenders(mempooltest.Transaction{Work: computeWork(50 * time.Microsecond)}, batchLength) {
						items = append(items, n.ledger.NewTransaction(spec))
					}
					from, message := quorum.ValidatorIndex(n.lastSender%validatorCount), EncodeMessages(KindForwarded, items)[0]
					measureStep("receive", func() { require.NoError(b, leader.ReceiveMessage(from, message)) })
				}
				payload := n.tip.NewChild(n.getTimestamp() + 1)
				measureStep("select", func() { payload.Transactions = leader.SelectTransactions(n.tip, payload.Timestamp) })
				n.tip = payload.Seal()
				measureStep("track", func() { leader.ObservePayload(n.tip); leader.FinalizePayload(n.tip) })
				leader.chain.Execute(n.tip, 0)
				for range blockInterval / sweepInterval {
					n.now = n.now.Add(sweepInterval)
					measureStep("tick", func() {
						_, err := leader.Tick()
						require.NoError(b, err)
					})
				}
			}
			runBlock()
			clear(times)
			for b.Loop() {
				runBlock()
			}
			for name, sum := range times {
				b.ReportMetric(sum.Seconds()*1000/float64(b.N), name+"-ms/block")
			}
		})
	}
}

// BenchmarkDecodeBatch decodes what a leader receives in maxHintDelay at 12,000 transactions a second.
func BenchmarkDecodeBatch(b *testing.B) {
	const batchLength = 240
	network := newTestNetwork(b, 4).network
	signer, entryCache := types.LatestSigner(execution.NewChainConfig(network)), execution.NewTransactionCache(network)
	var encodings [][]byte
	for index := range batchLength {
		key := crypto.ToECDSAUnsafe(crypto.Keccak256([]byte{byte(index)}))
		raw, err := types.MustSignNewTx(key, signer, &types.DynamicFeeTx{Data: make([]byte, 200)}).MarshalBinary()
		require.NoError(b, err)
		encodings = append(encodings, raw)
	}
	var hints []byte
	for _, transaction := range entryCache.DecodeBatch(encodings, nil) {
		hints = append(hints, transaction.GetHint()[:]...)
	}
	for name, hints := range map[string][]byte{"with hints": hints, "without hints": nil} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				execution.NewTransactionCache(network).DecodeBatch(encodings, hints)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*batchLength), "µs/transaction")
		})
	}
}
