package observer

import (
	"context"
	"flag"
	"log/slog"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
)

var (
	syncPeers       = flag.String("sync.peers", "", "comma-separated addresses of the regtest nodes for BenchmarkSync")
	syncFirstHeight = flag.Uint("sync.from", 0, "height from which BenchmarkSync measures")
	syncLastHeight  = flag.Uint("sync.to", 0, "height at which BenchmarkSync ends")
)

// BenchmarkSync downloads, validates, stores, indexes and prunes a chain. The executed pin follows the tip.
func BenchmarkSync(b *testing.B) {
	if *syncPeers == "" {
		b.Skip("-sync.peers is not set")
	}
	params := &chaincfg.RegressionNetParams
	o, err := Open(Config{
		Params: params, Directory: b.TempDir(), IndexDirectory: b.TempDir(), Peers: strings.Split(*syncPeers, ","),
		SpentWindow: 1024, GenesisPin: headertree.New(params).Genesis().Ref(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	result := make(chan error, 1)
	go func() { result <- o.Run(ctx); cancel() }()
	const pinStepBlocks = 64
	syncToHeight := func(height bitcoin.Height) {
		for tip := o.Tip().Load(); tip.Height() < height; o.SetExecutedPin(tip.Hash()) {
			nextHeight := min(height, tip.Height()+pinStepBlocks)
			tip, err = o.Tip().WaitUntil(ctx, func(tip *headertree.Node) bool { return tip.Height() >= nextHeight })
			require.NoError(b, err)
		}
	}
	syncToHeight(bitcoin.Height(*syncFirstHeight))
	b.ResetTimer()
	syncToHeight(bitcoin.Height(*syncLastHeight))
	b.StopTimer()
	b.ReportMetric(float64(*syncLastHeight-*syncFirstHeight)/b.Elapsed().Seconds(), "blocks/s")
	cancel()
	require.NoError(b, <-result)
	require.NoError(b, o.Close())
}
