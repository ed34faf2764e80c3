package simplex

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// syncWindow is how many ranges are requested at once. With targetSegmentBytes each, they
	// fill 1 Gbit/s at a round trip of 130 ms, and delay the shards of new blocks by no more than that.
	syncWindow = 8
	// segmentTimeout is the time for a range's first request. It doubles with each further one, up
	// to maxSegmentDoublings times.
	segmentTimeout      = time.Second
	maxSegmentDoublings = 3
	// peerPollInterval is the wait when no peer claims to have a range.
	peerPollInterval = 100 * time.Millisecond
	// initialRangeBlocks is the size of a range until a reply shows the size of the payloads.
	initialRangeBlocks = 8
)

// syncRange is a run of heights that one request covers.
type syncRange struct {
	first, last protocol.Height
	// askedPeers has each peer that was asked, in the order of their last requests. A reply may take longer than the timeout.
	askedPeers   []int
	attemptCount int
	retryAt      time.Duration
	segment      *Segment
}

type syncPeer struct {
	// height is the delivered height that the peer claims.
	height protocol.Height
	// unansweredCount includes the open requests, so choosing the lowest both spreads the load
	// and avoids peers that fail. A late reply is no answer.
	unansweredCount int
	// maxRangeBlocks bounds the requests to this peer alone. It is 0 until a reply is shorter than its request.
	maxRangeBlocks int
}

// Syncer is the deterministic state machine that downloads finalized blocks by height, from many
// peers at once. It needs no key, and trusts no peer. It is not safe for concurrent use.
type Syncer struct {
	set    *quorum.Set
	random *rand.Rand
	peers  []syncPeer
	// ranges are adjacent and ascending.
	ranges      []*syncRange
	rangeBlocks int
}

// NewSyncer returns a syncer for peers that are numbered from 0 to peerCount-1.
func NewSyncer(set *quorum.Set, peerCount int, random *rand.Rand) *Syncer {
	return &Syncer{set: set, random: random, peers: make([]syncPeer, peerCount), rangeBlocks: initialRangeBlocks}
}

// SetPeerHeight records the height up to which peer claims to serve blocks.
func (s *Syncer) SetPeerHeight(peer int, height protocol.Height) { s.peers[peer].height = height }

// getHeightClaimedBy returns the highest height that at least peerCount peers claim.
func (s *Syncer) getHeightClaimedBy(peerCount int) protocol.Height {
	heights := make([]protocol.Height, len(s.peers))
	for index, peer := range s.peers {
		heights[index] = peer.height
	}
	slices.Sort(heights)
	return heights[len(heights)-peerCount]
}

// RequestSegments calls send for each request that is due for the heights from next to last.
// It returns the time at which to call it again.
func (s *Syncer) RequestSegments(now time.Duration, next, last protocol.Height, send func(peer int, request *SegmentRequest)) time.Duration {
	s.dropRangesBelow(next)
	if len(s.ranges) > 0 {
		next = s.ranges[len(s.ranges)-1].last + 1
	}
	if len(s.ranges) < syncWindow && next <= last {
		s.ranges = append(s.ranges, &syncRange{first: next, last: last})
	}
	deadline := noDeadline
	for index := 0; index < len(s.ranges) && index < syncWindow; index++ {
		r := s.ranges[index]
		if r.segment != nil {
			continue
		}
		if r.retryAt <= now {
			peer, found := s.selectPeer(r.first)
			s.splitRange(index, min(s.rangeBlocks, cmp.Or(s.peers[peer].maxRangeBlocks, maxSegmentBlocks)))
			r.retryAt = now + peerPollInterval
			if found {
				r.askedPeers = append(slices.DeleteFunc(r.askedPeers, func(asked int) bool { return asked == peer }), peer)
				r.retryAt = now + segmentTimeout<<min(r.attemptCount, maxSegmentDoublings)
				r.attemptCount++
				s.peers[peer].unansweredCount++
				send(peer, &SegmentRequest{FirstHeight: r.first, BlockCount: uint64(r.last - r.first + 1)})
			}
		}
		deadline = min(deadline, r.retryAt)
	}
	return deadline
}

// splitRange leaves at most blockCount heights in the range at index, and gives the rest a new range.
func (s *Syncer) splitRange(index, blockCount int) {
	r := s.ranges[index]
	if rest := r.first + protocol.Height(blockCount); rest <= r.last {
		s.ranges = slices.Insert(s.ranges, index+1, &syncRange{first: rest, last: r.last})
		r.last = rest - 1
	}
}

func (s *Syncer) selectPeer(height protocol.Height) (selected int, found bool) {
	for _, index := range s.random.Perm(len(s.peers)) {
		if peer := s.peers[index]; peer.height >= height && (!found || peer.unansweredCount < s.peers[selected].unansweredCount) {
			selected, found = index, true
		}
	}
	return selected, found
}

// AddSegment takes a segment from a Decoder, and ignores one that was not requested from peer.
// The error wraps errkind.ErrInvalid if its finalization is forged.
func (s *Syncer) AddSegment(peer int, segment *Segment) error {
	index := slices.IndexFunc(s.ranges, func(r *syncRange) bool {
		return r.first == segment.FirstHeight() && r.last >= segment.LastHeight() && r.segment == nil && slices.Contains(r.askedPeers, peer)
	})
	if index < 0 {
		return nil
	}
	r := s.ranges[index]
	if err := segment.Finalization.Verify(s.set); err != nil {
		r.retryAt, s.peers[peer].height = 0, 0
		return err
	}
	byteCount := 1
	for _, payload := range segment.Payloads {
		byteCount += len(payload)
	}
	if sender := &s.peers[peer]; segment.LastHeight() < r.last {
		sender.maxRangeBlocks = 2 * len(segment.Payloads)
	} else if sender.maxRangeBlocks > 0 {
		sender.maxRangeBlocks = max(sender.maxRangeBlocks, 2*len(segment.Payloads))
	}
	if peer == r.askedPeers[len(r.askedPeers)-1] {
		s.peers[peer].unansweredCount--
	}
	s.splitRange(index, len(segment.Payloads))
	r.segment = segment
	s.rangeBlocks = min(max(len(segment.Payloads)*targetSegmentBytes/byteCount, 1), max(s.rangeBlocks, 2*len(segment.Payloads)), maxSegmentBlocks)
	return nil
}

// TakeSegment returns the verified blocks from height next on, or nil if they have not arrived.
func (s *Syncer) TakeSegment(next protocol.Height) *Segment {
	s.dropRangesBelow(next)
	if len(s.ranges) == 0 || s.ranges[0].segment == nil {
		return nil
	}
	segment, offset := s.ranges[0].segment, next-s.ranges[0].first
	s.ranges = slices.Delete(s.ranges, 0, 1)
	return &Segment{Headers: segment.Headers[offset:], Finalization: segment.Finalization, Payloads: segment.Payloads[offset:]}
}

func (s *Syncer) dropRangesBelow(height protocol.Height) {
	s.ranges = slices.DeleteFunc(s.ranges, func(r *syncRange) bool { return r.last < height })
}
