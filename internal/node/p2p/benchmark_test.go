package p2p_test

import (
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkBroadcast reports the CPU time of sending and receiving a vote, and a shard at 3,000 and at 9,000 tx/s.
func BenchmarkBroadcast(b *testing.B) {
	const validatorCount = 40
	for _, byteCount := range []int{200, 12 << 10, 36 << 10} {
		b.Run(fmt.Sprint(byteCount), func(b *testing.B) {
			var (
				pending  sync.WaitGroup
				channels []*p2p.Channel
			)
			cluster := p2ptest.NewCluster(b, protocoltest.NewFixture(b, validatorCount))
			for _, mesh := range cluster.Meshes {
				channels = append(channels, mesh.OpenChannel(p2p.ChannelConfig{
					ID: 1, MaxMessageBytes: byteCount, Bulk: byteCount > 1<<10, Handle: func(quorum.ValidatorIndex, []byte) { pending.Done() },
				}))
			}
			cluster.Start()
			message, startTime := make([]byte, byteCount), readCPUTime(b)
			for index := 0; b.Loop(); index++ {
				pending.Add(validatorCount - 1)
				channels[index%validatorCount].Broadcast(message)
				pending.Wait()
			}
			b.ReportMetric(float64((readCPUTime(b)-startTime).Nanoseconds())/float64(b.N*(validatorCount-1)), "cpu-ns/message")
		})
	}
}
