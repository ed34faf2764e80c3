package simplex

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
	"github.com/pinchain/pinchain/internal/testtools/costtest/extremerlp"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// Peer 0 never answers, peer 1 forges finalizations, and the others answer in part and out of order.
// Only the last block has a finalization of its own.
func TestSyncerYieldsTheChainInOrder(t *testing.T) {
	const blockCount, peerCount = 120, 5
	h := newHarness(t, 4)
	chain := h.buildSegment(blockCount)
	entries := chain.ListArchiveEntries()
	archive := Archive{
		ReadEntry:   func(height protocol.Height) (ArchiveEntry, error) { return entries[height-1], nil },
		ReadPayload: func(height protocol.Height) ([]byte, error) { return chain.Payloads[height-1], nil },
	}
	type openRequest struct {
		peer int
		*SegmentRequest
	}
	propertytest.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		syncer := NewSyncer(h.network.ValidatorSet, peerCount, random)
		for peer := range peerCount {
			syncer.SetPeerHeight(peer, blockCount)
		}
		var payloads PayloadList
		getNext := func() protocol.Height { return protocol.Height(len(payloads) + 1) }
		for now := time.Duration(0); len(payloads) < blockCount; now += segmentTimeout {
			require.Less(t, now, time.Minute)
			var requests []openRequest
			syncer.RequestSegments(now, getNext(), blockCount, func(peer int, request *SegmentRequest) {
				requests = append(requests, openRequest{peer, request})
			})
			require.True(t, len(requests) == syncWindow || (now > 0 && len(requests) < syncWindow))
			for _, request := range slices.Backward(requests) {
				segment, err := archive.ReadSegment(&SegmentRequest{request.FirstHeight, 1 + random.Uint64N(request.BlockCount)})
				require.NoError(t, err)
				if request.peer == 1 {
					segment.Finalization = &Certificate{Ballot: segment.Finalization.Ballot}
					require.ErrorIs(t, syncer.AddSegment(request.peer, segment), errkind.ErrInvalid)
				} else if request.peer > 1 {
					require.NoError(t, syncer.AddSegment(request.peer, segment))
				}
			}
			for segment := syncer.TakeSegment(getNext()); segment != nil; segment = syncer.TakeSegment(getNext()) {
				payloads = append(payloads, segment.Payloads...)
			}
		}
		require.Equal(t, chain.Payloads, payloads)
	})
}

func TestFollowerAcceptsOnlyAFinalizedSegmentAtTheNextHeight(t *testing.T) {
	h := newHarness(t, 4)
	follower, segment := &Follower{config: Config{Network: h.network}, decoder: NewDecoder(h.network)}, h.buildSegment(3)
	_, err := follower.decodeSegment(EncodeMessage(segment), 1)
	require.NoError(t, err)
	_, err = follower.decodeSegment(EncodeMessage(segment), 2)
	require.ErrorIs(t, err, errkind.ErrInvalid)
	segment.Finalization.Votes = h.buildSegment(2).Finalization.Votes
	_, err = follower.decodeSegment(EncodeMessage(segment), 1)
	require.ErrorIs(t, err, errkind.ErrInvalid)
	require.ErrorContains(t, err, "aggregate signature does not match")
}

func TestFollowerRejectsExtremeSegmentsAtLinearCost(t *testing.T) {
	h := newHarness(t, 4)
	follower, encoding := &Follower{config: Config{Network: h.network}, decoder: NewDecoder(h.network)}, EncodeMessage(h.buildSegment(3))
	for variant := range extremerlp.GenerateVariants(encoding[1:], costtest.SeedFieldBytes) {
		reply := slices.Concat(encoding[:1], variant)
		err := costtest.Check(t, len(reply), func() error {
			_, err := follower.decodeSegment(reply, 1)
			return err
		})
		if !slices.Equal(reply, encoding) {
			require.ErrorIs(t, err, errkind.ErrInvalid)
		}
	}
}

func TestShortSegmentOfOnePeerDoesNotShortenTheRequestsToOthers(t *testing.T) {
	const lastHeight, peerCount = 3000, 3
	h := newHarness(t, 4)
	checkRequests := func(t testing.TB, replyBlockCount int) {
		syncer := NewSyncer(h.network.ValidatorSet, peerCount, rand.New(rand.NewPCG(1, 0)))
		for peer := range peerCount {
			syncer.SetPeerHeight(peer, lastHeight)
		}
		var peers []int
		syncer.RequestSegments(0, 1, lastHeight, func(peer int, _ *SegmentRequest) { peers = append(peers, peer) })
		require.NoError(t, syncer.AddSegment(peers[0], h.buildSegment(replyBlockCount)))
		var maxBlockCount uint64
		syncer.RequestSegments(segmentTimeout, syncer.TakeSegment(1).LastHeight()+1, lastHeight, func(peer int, request *SegmentRequest) {
			if peer != peers[0] {
				maxBlockCount = max(maxBlockCount, request.BlockCount)
			}
		})
		require.GreaterOrEqual(t, maxBlockCount, uint64(initialRangeBlocks), "largest request to another peer")
	}
	checkRequests(t, initialRangeBlocks)
	checkRequests(t, 1)
}

func TestSyncerAcceptsALateReplyAndAvoidsItsSender(t *testing.T) {
	h := newHarness(t, 4)
	for _, reply := range []struct {
		delay                       time.Duration
		blockCount, unansweredCount int
	}{{0, initialRangeBlocks, 0}, {segmentTimeout, initialRangeBlocks, 1}} {
		syncer := NewSyncer(h.network.ValidatorSet, 2, rand.New(rand.NewPCG(1, 0)))
		syncer.SetPeerHeight(0, initialRangeBlocks)
		syncer.RequestSegments(0, 1, initialRangeBlocks, func(int, *SegmentRequest) {})
		syncer.SetPeerHeight(1, initialRangeBlocks)
		syncer.RequestSegments(reply.delay, 1, initialRangeBlocks, func(peer int, _ *SegmentRequest) { require.Equal(t, 1, peer) })
		require.NoError(t, syncer.AddSegment(0, h.buildSegment(reply.blockCount)))
		require.NotNil(t, syncer.TakeSegment(1), "%+v", reply)
		require.Equal(t, reply.unansweredCount, syncer.peers[0].unansweredCount, "%+v", reply)
	}
}

func TestBlocksThatArriveDuringASegmentRequestAreDeliveredAfterIt(t *testing.T) {
	const gapBlocks = 4
	h := newHarness(t, 4)
	gap := h.buildSegment(gapBlocks)
	ref := gap.Finalization.BlockRef
	for range 3 * retainedBlocks {
		var block *Block
		block, ref = h.newBlock(ref.View+1, ref, "a")
		h.receiveCertificate(Ballot{Finalize, ref})
		h.receiveMessage(h.peers[0], block)
		for _, peer := range h.peers {
			h.receiveMessage(peer, &Update{DeliveredHeight: ref.Height})
		}
	}
	h.advanceClock(syncDelay)
	h.receiveMessage(quorum.ValidatorIndex(h.machine.syncer.ranges[0].askedPeers[0]), gap)
	require.Equal(t, ref.Height, h.machine.delivery.deliveredHeight)
}
