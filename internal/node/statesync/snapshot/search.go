package snapshot

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/anchor/endscan"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// refusalTimeout is the time for which too few validators may hold a snapshot. It covers a reconnection to them.
	refusalTimeout = 10 * time.Second
	// minStragglerTimeout is the least wait for the last builders, once they are so few that all may be faulty.
	// It doubles with each search that fails this way, up to maxStragglerDoublings times.
	minStragglerTimeout   = 10 * time.Second
	maxStragglerDoublings = 10
	// manifestFetchTimeout bounds the attempts to fetch a certified manifest with its block, which the peers may have pruned.
	manifestFetchTimeout = 2 * time.Minute
	// manifestPollInterval is the period of the polls during a download.
	manifestPollInterval = 250 * time.Millisecond
)

// maxSnapshotAges has the age above which applying the later blocks takes longer than building new manifests.
var maxSnapshotAges = [kindCount]time.Duration{KindIndex: 100 * time.Second, KindState: 20 * time.Second}

// Search is one attempt to obtain a certified manifest. It asks every validator to hold the snapshot, which reads
// nothing, and only some, the builders, to hash it. So further builders can be added however long a build takes.
type Search struct {
	client *Client
	part   part
	// heights bounds an acceptable snapshot. One below freshHeight is acceptable only if it is the requested one.
	heights     gaps.Range
	freshHeight protocol.Height
	// height is the requested one. It is 0 in the first poll, which finds the snapshots that others have requested.
	height protocol.Height
	// isResuming means that chunks of height are on disk, so that no other snapshot is acceptable.
	isResuming bool

	builders []quorum.ValidatorIndex
	// refusers did not hold height at the last poll.
	refusers []quorum.ValidatorIndex
	// needsMoreBuilders is set once the first builders are late, or cannot yield a certificate.
	needsMoreBuilders bool
	// requestTime is that of the first request for height. At busyTime an honest builder was last sure to be working.
	requestTime, busyTime time.Time
	// refusedSince is the time from which every poll has shown that too few validators hold the snapshot, or zero.
	refusedSince time.Time
	// fetchFailedSince is the time from which every fetch of the certified manifest has failed, or zero.
	fetchFailedSince time.Time
	// encodedManifest is the last one that was fetched. Fetching it at each poll would use up the download quota.
	encodedManifest []byte
	hasFailed       bool
	signatureCount  int
}

// NewSearch returns a search for a snapshot at or above minHeight: the interrupted one, or else a recent one.
func (c *Client) NewSearch(kind Kind, minHeight protocol.Height) *Search {
	networkHeight := c.config.Readiness.GetHeights().Network
	maxLag := max(c.config.Readiness.CountBlocks(maxSnapshotAges[kind]), Interval)
	s := &Search{
		client: c, part: kind.getFirstPart(), heights: gaps.Range{First: minHeight, Last: math.MaxUint64}, freshHeight: networkHeight - min(networkHeight, maxLag),
	}
	if height := c.findInterruptedHeight(kind); s.isUseful(height) {
		s.requestHeight(height)
		s.isResuming = true
	}
	return s
}

// searchNextPart returns the search for the part of the index that follows s, from the same builders.
func (s *Selected) searchNextPart() *Search {
	next := s.search
	next.part, next.heights, next.builders = s.Part+1, gaps.Range{First: s.Height, Last: s.Height}, slices.Clone(next.builders)
	next.busyTime, next.refusedSince, next.fetchFailedSince = time.Now(), time.Time{}, time.Time{}
	return &next
}

// GetKind returns the kind of snapshot that s requests.
func (s *Search) GetKind() Kind { return s.part.getKind() }

// HasFailed reports whether the validators have refused the snapshot, or its last builders have not signed in time.
func (s *Search) HasFailed() bool { return s.hasFailed }

// CountSignatures returns the most unverified signatures on one acceptable manifest at the last poll.
func (s *Search) CountSignatures() int { return s.signatureCount }

// Advance polls the validators once. It returns errkind.ErrUnavailable until it has a snapshot.
func (s *Search) Advance(ctx context.Context) (*Selected, error) {
	config := s.client.config
	if err := config.Readiness.CheckCurrent(); errors.Is(err, endscan.ErrEpochEnded) {
		return nil, err // Retired keys could sign a false snapshot.
	}
	if !s.isUseful(s.height) {
		s.requestHeight(0)
	}
	result, isFirstPoll := s.pollOffers(ctx), s.height == 0
	if result.certified != nil {
		s.requestHeight(result.certified.Height)
		selected, err := s.fetchManifest(ctx, *result.certified)
		if err != nil {
			return nil, cmp.Or(s.recordFetchFailure(), err)
		}
		s.fetchFailedSince = time.Time{}
		return selected, nil
	}
	if !isFirstPoll {
		s.observeBuilders(result)
	} else if s.requestHeight(s.selectHeight(result)); s.isUseful(s.height) {
		return s.Advance(ctx)
	}
	return nil, errkind.Unavailablef("%d validators hold snapshot %d, and %d have signed one", result.holderCounts[s.height], s.height, s.signatureCount)
}

// recordFetchFailure deletes the chunks of an interrupted snapshot that cannot be installed, so that the next search selects another.
func (s *Search) recordFetchFailure() error {
	s.fetchFailedSince = cmp.Or(s.fetchFailedSince, time.Now())
	s.hasFailed = time.Since(s.fetchFailedSince) > manifestFetchTimeout
	if s.hasFailed && s.isResuming && s.part == s.GetKind().getFirstPart() {
		return s.client.removeChunks(s.GetKind())
	}
	return nil
}

// complete returns errkind.ErrUnavailable once s has failed.
func (s *Search) complete(ctx context.Context) (*Selected, error) {
	for {
		selected, err := s.Advance(ctx)
		if !errors.Is(err, errkind.ErrUnavailable) || errors.Is(err, endscan.ErrEpochEnded) || s.hasFailed || !concurrency.Sleep(ctx, manifestPollInterval) {
			return selected, err
		}
	}
}

// requestHeight moves the leases of this node, with the next poll, unless height is already requested.
func (s *Search) requestHeight(height protocol.Height) {
	s.client.leasedHeights[s.GetKind()].Store(uint64(height))
	if height != s.height {
		s.height, s.requestTime, s.busyTime = height, time.Now(), time.Now()
		s.isResuming, s.needsMoreBuilders, s.builders, s.refusers = false, false, nil, nil
	}
}

// selectHeight prefers a snapshot that an honest validator holds, so that nodes which catch up together share its build.
func (s *Search) selectHeight(result pollResult) protocol.Height {
	config := s.client.config
	for _, height := range slices.Backward(slices.Sorted(maps.Keys(result.holderCounts))) {
		if result.holderCounts[height] >= config.Network.ValidatorSet.WeakQuorum() && s.isUseful(height) && height >= s.freshHeight {
			return height
		}
	}
	networkHeight := config.Readiness.GetHeights().Network
	return min(networkHeight-networkHeight%Interval, s.heights.Last)
}

// observeBuilders follows a poll without a certificate. A missing reply is no refusal, because a poll can time out behind chunks.
func (s *Search) observeBuilders(result pollResult) {
	threshold := s.client.config.Network.ValidatorSet.WeakQuorum()
	s.refusers = result.refusers
	if result.candidateCount < threshold {
		s.observeRefusal(result)
		return
	}
	s.refusedSince = time.Time{}
	// One of the first builders may be the leader, which is no reason to delay the others.
	if result.busyCount > threshold || s.needsMoreBuilders && result.busyCount == threshold {
		s.busyTime = time.Now()
	}
	// If each builder has signed or is silent, and there is no certificate, some signatures are false.
	isExhausted := result.busyCount == result.silentCount && !slices.ContainsFunc(s.builders, func(peer quorum.ValidatorIndex) bool { return slices.Contains(s.refusers, peer) })
	// The last builders get as long again as the others took.
	timeout := max(minStragglerTimeout<<min(s.client.failureCount.Load(), maxStragglerDoublings), s.busyTime.Sub(s.requestTime))
	switch {
	case !s.needsMoreBuilders && (len(s.builders)-result.silentCount < threshold || isExhausted):
		s.needsMoreBuilders, s.busyTime = true, time.Now()
	case time.Since(s.busyTime) <= timeout:
	case s.needsMoreBuilders:
		s.hasFailed = true
		s.client.failureCount.Add(1)
	default:
		s.needsMoreBuilders, s.busyTime = true, time.Now()
	}
}

// observeRefusal requests another height at once if the validators that are not connected cannot change the result.
func (s *Search) observeRefusal(result pollResult) {
	set := s.client.config.Network.ValidatorSet
	s.refusedSince, s.busyTime = cmp.Or(s.refusedSince, time.Now()), time.Now()
	isLate := time.Since(s.refusedSince) > refusalTimeout
	switch {
	case !isLate && len(result.refusers)+set.WeakQuorum() < set.Size():
		return
	case s.isResuming:
		s.isResuming, s.refusedSince = false, time.Time{}
		s.requestHeight(s.selectHeight(result))
	default:
		s.requestHeight(s.selectHeight(result))
		s.hasFailed, s.freshHeight = isLate, 0 // This node may have used its quota.
	}
}

// selectBuilders replaces those that refuse or are not connected. It selects a quarter more than must sign, or, if those
// are late, so many that the honest ones suffice without the leader, which hashes slowly. Nodes that catch up together
// select the same ones.
func (s *Search) selectBuilders() {
	set := s.client.config.Network.ValidatorSet
	count := set.WeakQuorum() + (set.WeakQuorum()+3)/4
	firstIndex := quorum.ValidatorIndex(uint64(s.height/Interval) * uint64(count) % uint64(set.Size()))
	if s.needsMoreBuilders {
		count = max(count, 2*set.WeakQuorum())
	}
	peers := s.client.mesh.ListConnectedPeers()
	slices.Sort(peers)
	first, _ := slices.BinarySearch(peers, firstIndex)
	peers = slices.DeleteFunc(slices.Concat(peers[first:], peers[:first]), func(peer quorum.ValidatorIndex) bool { return slices.Contains(s.refusers, peer) })
	s.builders = slices.DeleteFunc(s.builders, func(peer quorum.ValidatorIndex) bool { return !slices.Contains(peers, peer) })
	for _, peer := range peers {
		if len(s.builders) < count && !slices.Contains(s.builders, peer) {
			s.builders = append(s.builders, peer)
		}
	}
}

// pollResult is incomplete if it has a certificate. Nothing else in it is verified.
type pollResult struct {
	// certified has f+1 signatures, or is nil.
	certified *snapshotID
	// holderCounts has the number of validators that hold each height.
	holderCounts map[protocol.Height]int
	// refusers do not hold the requested height, and candidateCount counts the other connected validators.
	refusers       []quorum.ValidatorIndex
	candidateCount int
	// busyCount counts the builders that have neither signed nor refused.
	busyCount int
	// silentCount counts the builders without a valid reply.
	silentCount int
}

func (s *Search) pollOffers(ctx context.Context) pollResult {
	set := s.client.config.Network.ValidatorSet
	signatures := quorum.NewPool[snapshotID](set, s.client.config.countPeers())
	result := pollResult{holderCounts: make(map[protocol.Height]int)}
	s.selectBuilders()
	// The requests are sent by goroutines that can outlive this call.
	request, builders := offerRequest{Part: s.part, Height: s.height}, slices.Clone(s.builders)
	s.signatureCount = 0
	for peer, offers := range s.client.pollValidators(ctx, func(peer quorum.ValidatorIndex) any {
		return offerRequest{request.Part, request.Height, slices.Contains(builders, peer)}
	}) {
		result.countReply(peer, offers, s.height, slices.Contains(builders, peer))
		for _, held := range slices.Backward(offers) {
			if !s.isAcceptable(held.ID) || !signatures.AddVote(held.ID, peer, held.Signature) {
				continue
			}
			s.signatureCount = max(s.signatureCount, signatures.VoteCount(held.ID))
			if _, isCertified := signatures.Certify(held.ID, set.WeakQuorum()); isCertified {
				result.certified = &held.ID
				return result
			}
		}
	}
	return result
}

func (r *pollResult) countReply(peer quorum.ValidatorIndex, offers []offer, requestedHeight protocol.Height, isBuilder bool) {
	heights := make(map[protocol.Height]bool)
	for _, held := range offers {
		heights[held.ID.Height] = true
	}
	for height := range heights {
		r.holderCounts[height]++
	}
	state := classifyReply(offers, requestedHeight)
	if state == peerRefusing {
		r.refusers = append(r.refusers, peer)
		return
	}
	r.candidateCount++
	if isBuilder && state != peerSigned {
		r.busyCount++
	}
	if isBuilder && state == peerSilent {
		r.silentCount++
	}
}

// peerState is what one validator claims about one snapshot.
type peerState int

const (
	peerSilent peerState = iota
	peerRefusing
	peerHolding
	peerSigned
)

func classifyReply(offers []offer, height protocol.Height) peerState {
	switch index := slices.IndexFunc(offers, func(held offer) bool { return held.ID.Height == height }); {
	case offers == nil: // An empty list decodes to a non-nil slice.
		return peerSilent
	case index < 0:
		return peerRefusing
	case offers[index].ID.ManifestHash == common.Hash{}:
		return peerHolding
	default:
		return peerSigned
	}
}

func (s *Search) isUseful(height protocol.Height) bool {
	return height > s.client.getExecutedHeight() && height >= s.heights.First && height <= s.heights.Last
}

func (s *Search) isAcceptable(id snapshotID) bool {
	return id.ManifestHash != common.Hash{} && id.Part == s.part && s.isUseful(id.Height) && (id.Height == s.height || !s.isResuming && id.Height >= s.freshHeight)
}

// fetchManifest obtains all that an installation needs beside the chunks.
func (s *Search) fetchManifest(ctx context.Context, id snapshotID) (_ *Selected, err error) {
	if hashChunk(s.encodedManifest) != id.ManifestHash {
		if s.encodedManifest, err = fetchByHash(ctx, s.client.newChunkFetcher(), id.ManifestHash); err != nil {
			return nil, err
		}
	}
	selected, history := &Selected{search: *s}, s.client.history
	if selected.manifest, err = peerpoll.DecodeMessage[manifest](s.encodedManifest); err != nil {
		return nil, err
	}
	if id.Part > 0 && id.Part < statePart {
		return selected, nil
	}
	if selected.payload, err = history.FetchSkipTarget(ctx, id.Height, selected.PayloadHash); err != nil || id.Part != statePart {
		return selected, err
	}
	selected.block, err = history.FetchBlock(ctx, selected.BlockHash, selected.payload)
	return selected, err
}
