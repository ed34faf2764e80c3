package readiness

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

// countRefusalsAtLag samples CheckCurrent at each block of a validator that certifies batchLength blocks at a time, the last one lag after its peers.
func countRefusalsAtLag(t *testing.T, lag time.Duration, batchLength int) (refusalCount int) {
	const blockInterval, warmUpBlockCount = 50 * time.Millisecond, 400
	fixture := protocoltest.NewFixture(t, 4)
	config := p2ptest.NewCluster(t, fixture).GetConfig(0)
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		getHeight := func() protocol.Height { return protocol.Height(time.Since(startTime) / blockInterval) }
		n := newProbingNode(t, config, 0) // Its mesh does not run, so it drops every probe.
		n.Monitor.config.GetFinalizedHeight, n.Monitor.config.GetExecutedHeight = getHeight, getHeight
		go n.startPeriodicRounds(t.Context())
		for blockIndex := range 2 * warmUpBlockCount {
			time.Sleep(blockInterval)
			synctest.Wait()
			if blockIndex%batchLength == 0 {
				n.RecordCertified(getHeight())
			}
			n.Prober.mutex.Lock()
			rounds := n.rounds
			n.Prober.mutex.Unlock()
			peerHeight := getHeight() + n.CountBlocks(lag)
			for _, r := range rounds {
				for _, peer := range fixture.Signers[1:] {
					n.recordReply(peer.Index(), &heightReply{RoundID: r.id, VotedHeight: peerHeight, ShownHeight: peerHeight})
				}
			}
			if blockIndex >= warmUpBlockCount && n.CheckCurrent() != nil {
				refusalCount++
			}
		}
	})
	return refusalCount
}

// A slow disk causes a lag of up to six syncs.
func TestValidatorWithASteadyLagBelowTheLeaseDurationKeepsAnswering(t *testing.T) {
	for _, lag := range []time.Duration{2 * time.Second, 3 * time.Second, 4 * time.Second, 4500 * time.Millisecond} {
		require.Zero(t, countRefusalsAtLag(t, lag, 1), "refused samples at a lag of %s", lag)
	}
	require.Zero(t, countRefusalsAtLag(t, 2500*time.Millisecond, 40), "refused samples at a lag of 2.5 s to 4.5 s")
}
