package checkpoint

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/ordering"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

func TestFollowerIsCurrentAtAnyTimestampThatVotersAccept(t *testing.T) {
	_, _, validators := startValidators(t)
	v := validators[0]
	v.executed.Store(1)
	v.elapsed.Store(2 * maxBlockAge)
	payload := &protocol.Payload{PayloadHeader: protocol.PayloadHeader{RulesVersion: protocol.RulesVersion, Timestamp: protocol.Timestamp(blockTime.UnixMilli())}}
	voteErr := ordering.CheckClock(payload.Timestamp-1, payload, protocol.Timestamp(v.getTime().UnixMilli()))

	follower := &Tracker{config: v.config, certifiedState: &certifiedState{store: v.store}}
	vote, err := v.signBlock(1)
	require.NoError(t, err)
	require.NoError(t, follower.acceptLatestCertificate(t.Context(), protocol.CertifiedCheckpoint{Checkpoint: vote.Checkpoint}, v.getTime()))
	knownbug.ExpectFailure(t, "the follower refuses requests", func(t testing.TB) {
		require.True(t, voteErr != nil || v.CheckCurrent() == nil, "voters accept a timestamp that is %s old, but the follower refuses requests", v.elapsed.Load())
	})
}
