package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

// BenchmarkView measures a collector's machine thread for one view of 150 validators, with BLS signatures
// and a coded payload of 0.5 MB.
func BenchmarkView(b *testing.B) {
	fixture := protocoltest.NewFixture(b, 150)
	h := newHarnessInTermZero(b, fixture.Network, fixture.Signers)
	h.startTerm(1)
	nullification := h.machine.nullification
	commitment, shards := h.decoder.codec.EncodePayload(make([]byte, 500_000))
	signed := h.signHeader(h.newHeader(firstView, genesisRef, commitment))
	var events []Event
	for _, peer := range h.peers {
		events = append(events, Received{peer, &ProposalShard{signed, shards[int(peer)%len(shards)]}})
	}
	for _, kind := range []VoteKind{Notarize, Finalize} {
		for _, peer := range h.peers {
			events = append(events, Received{peer, &Update{Votes: []*Vote{h.signVote(peer, Ballot{kind, signed.Header.ComputeRef()})}}})
		}
	}
	var elapsed time.Duration
	for b.Loop() {
		h.log = []Record{{Certificate: nullification}}
		h.restartAndRecover()
		start := time.Now()
		for _, event := range events {
			h.stepMachine(event)
		}
		elapsed += time.Since(start)
		require.Len(b, h.listDelivered(), 1)
	}
	b.ReportMetric(float64(elapsed)/float64(b.N), "ns/op")
}
