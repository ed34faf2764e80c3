package history

import (
	"log/slog"
	"testing"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

// FuzzMessageCost passes one input to every service, and to the decoder of the replies that no hash protects.
func FuzzMessageCost(f *testing.F) {
	h := newHarness(f)
	h.ExtendSource(3)
	s := h.servers[0].server
	s.config.Logger = slog.New(slog.DiscardHandler)
	for _, limiter := range []*rate.Limiter{s.peerHistoryLimiters[1], s.historyLimiter, s.uploadLimiter} {
		limiter.SetLimit(rate.Inf)
	}
	for kind := range kindHeader + 2 {
		costtest.AddRLPSeeds(f, protocol.MustEncodeRLP(historyRequest{kind, gaps.Range{Last: 3}}))
	}
	costtest.AddRLPSeeds(f, protocol.MustEncodeRLP(gapReport{PruneLimit: 2, Blocks: gaps.Set{{First: 1, Last: 2}}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		for _, serve := range []func(quorum.ValidatorIndex, []byte) ([]byte, error){s.serveHistory, h.servers[0].serveGapReport} {
			_ = costtest.Check(t, len(message), func() error {
				_, err := serve(1, message)
				return err
			})
		}
		_ = costtest.Check(t, len(message), func() error {
			_, err := peerpoll.DecodeMessage[gapReport](message[:min(len(message), maxGapReportBytes)])
			return err
		})
	})
}
