package p2p

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func TestRetiredGuestsTogetherGetTheShareOfOneFollower(t *testing.T) {
	const retiredCount, partCount = 64, 20
	fixture := protocoltest.NewFixture(t, 1)
	mesh, err := New(Config{
		Network: fixture.Network, Identity: fixture.Keys[0].Identity, ListenAddress: "127.0.0.1:0", PeerAddresses: []string{""}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	mesh.followerUpload = rate.NewLimiter(100*writeBufferBytes, writeBufferBytes)
	var keys []hexutil.Bytes
	for index := range byte(1 + retiredCount) {
		keys = append(keys, hexutil.Bytes{index})
	}
	mesh.SetGuests(keys[:1], keys[1:])

	var (
		uploads          sync.WaitGroup
		retiredPartCount atomic.Int64
	)
	defer uploads.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	uploadParts := func(key hexutil.Bytes, count int) {
		index, _ := mesh.authenticator.guests.findIndex(string(key))
		(&link{mesh: mesh, peer: mesh.peers[index], ctx: ctx}).limitFollower(mesh.followerUpload, count*writeBufferBytes)
	}
	for _, key := range keys[1:] {
		uploads.Go(func() {
			for ; ctx.Err() == nil; retiredPartCount.Add(1) {
				uploadParts(key, 1)
			}
		})
	}
	uploadParts(keys[0], partCount)
	require.Less(t, int(retiredPartCount.Load()), partCount*retiredCount/4)
}
