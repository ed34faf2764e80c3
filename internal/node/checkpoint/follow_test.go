package checkpoint

import (
	"context"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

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

func TestFollowerLeaseCoversTheBlockIntervalOfTheValidators(t *testing.T) {
	const interval, slowHeight = 2 * readiness.MinLeaseDuration, 2 * intervalSampleCount
	_, _, validators := startValidators(t)
	v := validators[0]
	follower := &Tracker{config: v.config, certifiedState: &certifiedState{store: v.store}}
	// Block slowHeight has blockTime. Its child has too, and a stall follows.
	follower.config.GetHeader = func(height protocol.Height) (*types.Header, error) {
		header, err := v.getHeader(height)
		if height != slowHeight+1 {
			header.Time = uint64(blockTime.Add((time.Duration(height) - slowHeight) * interval).Unix())
		}
		return header, err
	}
	acceptBlock := func(height protocol.Height) {
		v.executed.Store(height)
		hash, err := follower.getBlockHash(height)
		require.NoError(t, err)
		checkpoint := protocol.Checkpoint{Height: height, BlockHash: hash}
		require.NoError(t, follower.acceptLatestCertificate(t.Context(), protocol.CertifiedCheckpoint{Checkpoint: checkpoint}))
		v.RecordReport(readiness.Report{Height: height, RequestedAt: v.getTime(), ReceivedAt: v.getTime()})
	}
	acceptBlock(slowHeight)
	v.elapsed.Store(2 * interval)
	require.NoError(t, v.CheckCurrent())

	acceptBlock(slowHeight + 2)
	require.NoError(t, v.CheckCurrent())
	v.elapsed.Store(2*interval + readiness.MinLeaseDuration)
	require.Error(t, v.CheckCurrent(), "a stall has extended the lease")
}
