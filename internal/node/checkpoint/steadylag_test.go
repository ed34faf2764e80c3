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
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// countRefusalsAtLag samples CheckCurrent at each block of a validator that certifies every block lag after its peers.
func countRefusalsAtLag(t *testing.T, lag time.Duration) (refusalCount int) {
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
			monitor.RecordCertified(getHeight())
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

// A disk that needs 500 ms for a sync causes a lag of up to 4 s.
func TestValidatorWithASteadyLagBelowTheLeaseDurationKeepsAnswering(t *testing.T) {
	require.Zero(t, countRefusalsAtLag(t, 3*time.Second))
	refusalCount := countRefusalsAtLag(t, 4*time.Second)
	knownbug.ExpectFailure(t, "refused samples", func(t testing.TB) { require.Zero(t, refusalCount, "refused samples") })
}
