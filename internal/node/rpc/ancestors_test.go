package rpc

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/checkpoint"
	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof"
)

func TestClientsShareTheRateOfNewCertificates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var buildCount, lastHeight atomic.Int64
		server := &Server{ancestorThrottle: newAncestorThrottle(), ancestorProofs: newHeightCache(func(protocol.Height) (receiptproof.BlockProof, error) {
			buildCount.Add(1)
			return receiptproof.BlockProof{}, nil
		})}
		registry, startTime := fairshare.NewRegistry(), time.Now()
		ctx, cancel := context.WithCancel(t.Context())
		var flood sync.WaitGroup
		defer flood.Wait()
		defer cancel()
		for range 100 {
			connection := registry.NewClient(netip.MustParseAddr("192.0.2.1"))
			flood.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
					_, _ = server.loadAncestorProof(ctx, connection, protocol.Height(lastHeight.Add(1)))
				}
			})
		}
		time.Sleep(ancestorInterval / 2)
		require.EqualValues(t, checkpoint.AncestorBurstCount, buildCount.Load())

		client := registry.NewClient(netip.MustParseAddr("192.0.2.2"))
		for range 10 {
			height, requestTime := protocol.Height(lastHeight.Add(1)), time.Now()
			_, err := server.loadAncestorProof(ctx, client, height)
			require.NoError(t, err)
			require.Less(t, time.Since(requestTime), time.Second)

			requestTime = time.Now()
			_, err = server.loadAncestorProof(ctx, client, height)
			require.NoError(t, err)
			require.Zero(t, time.Since(requestTime), "wait for a cached proof")
		}
		require.LessOrEqual(t, buildCount.Load(), checkpoint.AncestorBurstCount+int64(time.Since(startTime)/ancestorInterval))
	})
}
