package checkpoint

import (
	"context"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/ordering"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestFollowerIsCurrentAtAnyTimestampThatVotersAccept(t *testing.T) {
	_, _, validators := startValidators(t)
	v := validators[0]
	v.executed.Store(1)
	v.elapsed.Store(maxBlockAge)
	payload := &protocol.Payload{PayloadHeader: protocol.PayloadHeader{RulesVersion: protocol.RulesVersion, Timestamp: protocol.Timestamp(blockTime.UnixMilli())}}
	voteErr := ordering.CheckClock(payload.Timestamp-1, payload, protocol.Timestamp(v.getTime().UnixMilli()))

	follower := &Tracker{config: v.config, certifiedState: &certifiedState{store: v.store}}
	vote, err := v.signBlock(1)
	require.NoError(t, err)
	require.NoError(t, follower.acceptLatestCertificate(t.Context(), protocol.CertifiedCheckpoint{Checkpoint: vote.Checkpoint}, v.getTime()))
	require.True(t, voteErr != nil || v.CheckCurrent() == nil, "voters accept a timestamp that is %s old, but the follower refuses requests", v.elapsed.Load())
}

func TestFollowerWithAFastClockAnswersForAMinuteAfterEachConfirmation(t *testing.T) {
	_, _, validators := startValidators(t)
	v := validators[0]
	follower := &Tracker{config: v.config, certifiedState: &certifiedState{store: v.store}}
	acceptNextBlock := func(elapsed time.Duration) error {
		v.elapsed.Store(elapsed)
		v.executed.Store(v.executed.Load() + 1)
		vote, err := v.signBlock(v.executed.Load())
		require.NoError(t, err)
		require.NoError(t, follower.acceptLatestCertificate(t.Context(), protocol.CertifiedCheckpoint{Checkpoint: vote.Checkpoint}, v.getTime()))
		return v.CheckCurrent()
	}
	confirmHeight := func(height protocol.Height) error {
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // confirmHeight does not wait for a later block.
		follower.config.FetchCurrentHeight = func(context.Context) (protocol.Height, error) { return height, nil }
		return follower.confirmHeight(ctx)
	}
	require.Error(t, acceptNextBlock(time.Hour))
	require.Error(t, confirmHeight(100))
	require.Error(t, acceptNextBlock(time.Hour))
	require.NoError(t, confirmHeight(2))
	require.NoError(t, acceptNextBlock(time.Hour+maxBlockAge/2))
	require.Error(t, acceptNextBlock(time.Hour+maxBlockAge))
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
		require.NoError(t, follower.acceptLatestCertificate(t.Context(), protocol.CertifiedCheckpoint{Checkpoint: checkpoint}, v.getTime()))
	}
	acceptBlock(slowHeight)
	v.elapsed.Store(2 * interval)
	require.NoError(t, v.CheckCurrent())

	acceptBlock(slowHeight + 2)
	require.NoError(t, v.CheckCurrent())
	v.elapsed.Store(2*interval + readiness.MinLeaseDuration)
	require.Error(t, v.CheckCurrent(), "a stall has extended the lease")
}
