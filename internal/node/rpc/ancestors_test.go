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
	"golang.org/x/sync/errgroup"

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

func TestConcurrentRequestsForOneBlockShareItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &Server{ancestorThrottle: newAncestorThrottle(), ancestorProofs: newHeightCache(func(protocol.Height) (receiptproof.BlockProof, error) {
			return receiptproof.BlockProof{}, nil
		})}
		client := fairshare.NewRegistry().NewClient(netip.MustParseAddr("192.0.2.1"))
		loadProof := func(height protocol.Height) error {
			return getError(server.loadAncestorProof(t.Context(), client, height))
		}
		for height := range protocol.Height(checkpoint.AncestorBurstCount) {
			require.NoError(t, loadProof(height))
		}
		startTime := time.Now()
		var requests errgroup.Group
		for range 100 {
			requests.Go(func() error { return loadProof(checkpoint.AncestorBurstCount) })
		}
		require.NoError(t, requests.Wait())
		require.NoError(t, loadProof(checkpoint.AncestorBurstCount+1))
		require.LessOrEqual(t, time.Since(startTime), 3*ancestorInterval)
	})
}
