package checkpoint

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

// countRefusalsAtLag samples CheckCurrent at each block of a validator that certifies batchLength blocks at a time, the last one lag after its peers.
func countRefusalsAtLag(t *testing.T, lag time.Duration, batchLength int) (refusalCount int) {
	const blockInterval, warmUpBlockCount = 50 * time.Millisecond, 400
	fixture := protocoltest.NewFixture(t, 4)
	mesh := p2ptest.NewCluster(t, fixture).Meshes[0] // It is not started, so it drops every probe.
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		getHeight := func() protocol.Height { return protocol.Height(time.Since(startTime) / blockInterval) }
		monitor := readiness.NewMonitor(readiness.Config{BlockInterval: blockInterval, GetFinalizedHeight: getHeight, GetExecutedHeight: getHeight, Now: time.Now})
		p := newProber(Config{Network: fixture.Network, Signer: fixture.Signers[0], Mesh: mesh, Now: time.Now, Readiness: monitor})
		go p.sendProbes(t.Context())
		for blockIndex := range 2 * warmUpBlockCount {
			time.Sleep(blockInterval)
			synctest.Wait()
			if blockIndex%batchLength == 0 {
				monitor.RecordCertified(getHeight())
			}
			p.mutex.Lock()
			probes := p.probes
			p.mutex.Unlock()
			for _, probe := range probes {
				for _, peer := range fixture.Signers[1:] {
					p.recordReply(peer.Index(), probe.id, getHeight()+monitor.CountBlocks(lag))
				}
			}
			if blockIndex >= warmUpBlockCount && monitor.CheckCurrent() != nil {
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
