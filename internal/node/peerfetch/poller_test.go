package peerfetch

import (
	"context"
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// chainPeers has a validator 0 that is 3 s behind, and a validator 1 that is current but silent for the first second.
// A request is the time of a block since startTime, and a reply is that of the validator's last block.
type chainPeers struct {
	splitPeers
	startTime time.Time
}

func (p *chainPeers) Request(ctx context.Context, to quorum.ValidatorIndex, request []byte) ([]byte, error) {
	lag := []time.Duration{3 * time.Second, 0}[to]
	readyTime := time.Duration(binary.BigEndian.Uint64(request)) + lag
	if to == 1 {
		readyTime = max(readyTime, 4*time.Second) + roundTrip
	}
	if !concurrency.Sleep(ctx, readyTime-time.Since(p.startTime)) {
		return nil, ctx.Err()
	}
	return binary.BigEndian.AppendUint64(nil, uint64(time.Since(p.startTime)-lag)), nil
}

func TestPollerLeavesAValidatorThatIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := &chainPeers{splitPeers{peerCount: 2}, time.Now().Add(-3 * time.Second)}
		poller := NewPoller(peers, peers)
		var blockTime time.Duration
		for time.Since(peers.startTime) < 20*time.Second {
			reply, err := poller.FetchReply(t.Context(), binary.BigEndian.AppendUint64(nil, uint64(blockTime+roundTrip)), func([]byte) error { return nil })
			require.NoError(t, err)
			blockTime = time.Duration(binary.BigEndian.Uint64(reply))
		}
		require.Equal(t, time.Since(peers.startTime), blockTime)
		time.Sleep(time.Second) // The last duplicate request ends.
	})
}
