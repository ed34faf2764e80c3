package checkpoint

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// startProbers connects a quorum of fixture. The first validator has certified height 3, and the others have restarted at peerHeight.
func startProbers(t *testing.T, fixture *protocoltest.Fixture, peerHeight protocol.Height) (probers []*prober) {
	cluster := p2ptest.NewCluster(t, fixture)
	for index, height := range []protocol.Height{0, peerHeight, peerHeight} {
		getHeight, getTime := func() protocol.Height { return height }, func() time.Time { return blockTime }
		probers = append(probers, newProber(Config{
			Network: fixture.Network, Signer: fixture.Signers[index], Mesh: cluster.Meshes[index], Now: getTime,
			Readiness: readiness.NewMonitor(readiness.Config{BlockInterval: time.Second, GetFinalizedHeight: getHeight, GetExecutedHeight: getHeight, Now: getTime}),
		}))
		cluster.StartMesh(index)
	}
	probers[0].config.Readiness.RecordCertified(3)
	for _, p := range probers {
		require.Eventually(t, func() bool { return len(p.config.Mesh.ListConnectedPeers()) == 2 }, time.Minute, time.Millisecond)
	}
	return probers
}

// probePeers returns the result of CheckCurrent after the replies of both peers.
func probePeers(t *testing.T, p *prober) error {
	p.channel.Broadcast(protocol.MustEncodeRLP(&probeMessage{ID: p.openProbe(3)}))
	require.Eventually(t, func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		heights := p.probes[len(p.probes)-1].heights
		_, hasFirstReply := heights[1]
		_, hasSecondReply := heights[2]
		return hasFirstReply && hasSecondReply
	}, time.Minute, time.Millisecond)
	return p.config.Readiness.CheckCurrent()
}

func TestNoLeaseBelowAFinalHeight(t *testing.T) {
	first := protocoltest.NewFixture(t, 4)
	for name, test := range map[string]struct {
		fixture                     *protocoltest.Fixture
		peerHeight, recoveredHeight protocol.Height
	}{
		"log of a restarted peer":  {fixture: first, peerHeight: 9},
		"end of the last epoch":    {fixture: first.EndEpoch(t, 9, first.Keys)},
		"result of the first poll": {fixture: first, recoveredHeight: 9},
	} {
		t.Run(name, func(t *testing.T) {
			stale := startProbers(t, test.fixture, test.peerHeight)[0]
			stale.config.Readiness.RecordRecovery(test.recoveredHeight)
			require.ErrorIs(t, probePeers(t, stale), errkind.ErrUnavailable)
			stale.config.Readiness.RecordCertified(9)
			require.NoError(t, stale.config.Readiness.CheckCurrent())
		})
	}
}

func TestOwnHeightGrantsNoLeaseAfterADataLoss(t *testing.T) {
	restored := startProbers(t, protocoltest.NewFixture(t, 4), 0)[0]
	restored.config.Readiness.RecordDataLoss()
	require.ErrorIs(t, probePeers(t, restored), errkind.ErrUnavailable)
	restored.config.Readiness.RecordRecovery(3)
	require.NoError(t, probePeers(t, restored))
}

// staleUpstream serves one certificate, and calls stop at the next request.
type staleUpstream struct {
	reply []byte
	stop  func()
}

func (*staleUpstream) ListConnectedPeers() []quorum.ValidatorIndex { return []quorum.ValidatorIndex{0} }

func (*staleUpstream) IsReceivingResponse(quorum.ValidatorIndex) bool { return false }

func (u *staleUpstream) Request(context.Context, quorum.ValidatorIndex, []byte) (reply []byte, err error) {
	if reply, u.reply = u.reply, nil; reply == nil {
		u.stop()
	}
	return reply, nil
}

func TestNewFollowerKeepsItsCertifiedHeightAndStopsLagging(t *testing.T) {
	_, cluster, validators := startValidators(t)
	cluster.Start()
	v := validators[0]
	executeOnAll(t, validators, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	upstream := &staleUpstream{protocol.MustEncodeRLP(new(v.Certified().Load())), cancel}
	executeOnAll(t, validators, 2)

	follower := &Tracker{config: v.config, certifiedState: v.certifiedState, latestFetcher: peerfetch.New(upstream, upstream)}
	monitor := readiness.NewMonitor(readiness.Config{BlockInterval: time.Second, GetFinalizedHeight: v.executed.Load, GetExecutedHeight: v.executed.Load, Now: v.getTime})
	follower.config.Readiness = monitor
	monitor.RecordReport(readiness.Report{RequestedAt: blockTime, ReceivedAt: blockTime})
	for height := range protocol.Height(20) {
		v.elapsed.Store(time.Duration(height) * 200 * time.Millisecond)
		monitor.RecordProgress(height)
	}
	require.True(t, monitor.IsLagging())

	require.NoError(t, follower.followCertificates(ctx))
	assert.EqualValues(t, 2, follower.Certified().Load().Height)
	assert.False(t, monitor.IsLagging())
}

func TestWaitForConfirmationNeedsALaterProbeAndRequestsIt(t *testing.T) {
	p := startProbers(t, protocoltest.NewFixture(t, 4), 3)[0]
	var readingCount atomic.Int64
	p.config.Now = func() time.Time { return blockTime.Add(time.Duration(readingCount.Add(1))) }
	go p.sendProbes(t.Context())
	const leaseCount = 5
	ctx, cancel := context.WithTimeout(t.Context(), (leaseCount-1)*probeInterval)
	defer cancel()
	for range leaseCount {
		require.NoError(t, p.config.Readiness.WaitForConfirmation(ctx, p.config.Now()))
	}
	ctx, cancel = context.WithTimeout(t.Context(), 2*rejoinProbeInterval)
	defer cancel()
	require.ErrorIs(t, p.config.Readiness.WaitForConfirmation(ctx, blockTime.Add(time.Second)), context.DeadlineExceeded)
}
