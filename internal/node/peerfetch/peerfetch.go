// Package peerfetch requests self-verifying data from whichever validator delivers it, so that
// slow, lying and uninformed validators delay a fetch by little, and only once.
package peerfetch

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// minHedgeDelay is the least time without a reply after which one more validator is asked. It
	// exceeds a round trip between regions.
	minHedgeDelay = 300 * time.Millisecond
	// The delay is hedgeLatencyFactor times the median of the last latencySampleCount valid replies,
	// so that duplicate requests do not congest a slow link. The median over all connected validators
	// caps that latency, so that a slow minority cannot raise the delay.
	hedgeLatencyFactor = 3
	latencySampleCount = 9
	// maxAttempts bounds the validators that one fetch asks. The next fetch starts with others.
	maxAttempts = 8
	// maxFailedRequests bounds Fetcher.failedPeers.
	maxFailedRequests = 1024
	// maxFailureLength bounds the quoted text of a failure, which may depend on a reply.
	maxFailureLength = 512

	// MaxPollWait is the longest time for which a service holds a follower's request until its data exists.
	MaxPollWait = time.Second
)

// ErrPartialReply is the result of a verify function for a valid reply with less data than a holder of all of it sends.
// FetchReply returns that reply, but ranks its sender as if the request were unanswered.
var ErrPartialReply = errors.New("partial reply")

// Mesh is the part of p2p.Mesh that a Fetcher needs.
type Mesh interface {
	ListConnectedPeers() []quorum.ValidatorIndex
	IsReceivingResponse(from quorum.ValidatorIndex) bool
}

// Service is the part of p2p.Service that a Fetcher needs.
type Service interface {
	Request(ctx context.Context, to quorum.ValidatorIndex, request []byte) ([]byte, error)
}

// Fetcher sends the requests of one service. It is safe for concurrent use.
type Fetcher struct {
	mesh    Mesh
	service Service
	// fallback may be nil.
	fallback *Fetcher
	isPoller bool

	mutex      sync.Mutex
	retestedAt time.Time
	// unansweredCounts holds, for each validator, its open requests and those that failed since its
	// last valid reply. So a slow validator delays only its share of concurrent fetches.
	unansweredCounts, openCounts map[quorum.ValidatorIndex]int
	// failedPeers maps the SHA-256 of a request that has failed to the validators that were asked, least recent first.
	// The repetitions of a request thus reach every validator, whatever the results of other requests.
	failedPeers lru.BasicLRU[[sha256.Size]byte, []quorum.ValidatorIndex]
	// latencies is oldest first.
	latencies [latencySampleCount]time.Duration
	// peerLatencies holds the latency of each validator's last valid reply, or the longest time for
	// which a later request was open when it was canceled or its unused reply arrived.
	peerLatencies map[quorum.ValidatorIndex]time.Duration
}

type response struct {
	peer    quorum.ValidatorIndex
	reply   []byte
	err     error
	latency time.Duration
}

// New returns a fetcher that prefers no validator.
func New(mesh Mesh, service Service) *Fetcher {
	return &Fetcher{
		mesh: mesh, service: service, unansweredCounts: make(map[quorum.ValidatorIndex]int), openCounts: make(map[quorum.ValidatorIndex]int),
		peerLatencies: make(map[quorum.ValidatorIndex]time.Duration),
		failedPeers:   lru.NewBasicLRU[[sha256.Size]byte, []quorum.ValidatorIndex](maxFailedRequests),
	}
}

// NewWithFallback returns a fetcher that asks the peers of fallback if no validator delivers. After a change of
// validators, only followers may hold the data of the previous epoch.
func NewWithFallback(mesh, fallback Mesh, service Service) *Fetcher {
	fetcher := New(mesh, service)
	fetcher.fallback = New(fallback, service)
	return fetcher
}

// FetchReply returns the first reply that verify accepts. The calling goroutine runs verify.
// Every error wraps only errkind.ErrUnavailable.
func (f *Fetcher) FetchReply(ctx context.Context, request []byte, verify func(reply []byte) error) ([]byte, error) {
	if f.isPoller {
		f.retestPeer(ctx, request)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	requestHash := sha256.Sum256(request)
	rankedPeers := f.rankPeers(requestHash)
	peers, responses, lastFailure := rankedPeers, make(chan response, maxAttempts), "none is connected"
	for openCount := 0; openCount > 0 || (len(peers) > 0 && ctx.Err() == nil); {
		if len(peers) > 0 && ctx.Err() == nil {
			f.startRequest(ctx, peers[0], request, responses)
			peers, openCount = peers[1:], openCount+1
		}
		received, isHedgeDeferred := f.waitForResponse(responses, rankedPeers[:len(rankedPeers)-len(peers)], len(peers) > 0)
		if received == nil {
			continue
		}
		if received.err == nil {
			received.err = verify(received.reply)
		}
		if received.err == nil || errors.Is(received.err, ErrPartialReply) {
			// After a deferred hedge the sender has not proved faster than the others, so later fetches must measure those.
			f.recordValidReply(requestHash, *received, received.err == nil && !isHedgeDeferred)
			return received.reply, nil
		}
		openCount, lastFailure = openCount-1, received.err.Error()
	}
	f.recordFailure(requestHash, rankedPeers[:len(rankedPeers)-len(peers)])
	if f.fallback != nil {
		if reply, err := f.fallback.FetchReply(ctx, request, verify); err == nil {
			return reply, nil
		}
	}
	return nil, errkind.Unavailablef("no validator sent a valid reply: %.*s", maxFailureLength, lastFailure)
}

// waitForResponse returns nil when one more validator is to be asked. If canHedge is set, it defers that while one of
// asked is transferring a response, for up to getTransferDelay, because a duplicate would share a slow link with it.
func (f *Fetcher) waitForResponse(responses <-chan response, asked []quorum.ValidatorIndex, canHedge bool) (_ *response, isHedgeDeferred bool) {
	for startTime := time.Now(); ; isHedgeDeferred = true {
		select {
		case received := <-responses:
			return &received, isHedgeDeferred
		case <-time.After(f.getHedgeDelay()):
			if !canHedge || time.Since(startTime) >= f.getTransferDelay() || !slices.ContainsFunc(asked, f.mesh.IsReceivingResponse) {
				return nil, isHedgeDeferred
			}
		}
	}
}

// rankPeers returns the validators to ask, fewest unanswered requests first, in random order among equals.
// If not all can be asked, it omits those that have most recently failed the request with requestHash, but never the first,
// which may be the only holder and have limited its rate.
func (f *Fetcher) rankPeers(requestHash [sha256.Size]byte) []quorum.ValidatorIndex {
	peers := f.mesh.ListConnectedPeers()
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	f.mutex.Lock()
	defer f.mutex.Unlock()
	slices.SortStableFunc(peers, func(a, b quorum.ValidatorIndex) int { return cmp.Compare(f.unansweredCounts[a], f.unansweredCounts[b]) })
	failed, _ := f.failedPeers.Peek(requestHash)
	for _, peer := range slices.Backward(failed) {
		if index := slices.Index(peers, peer); index > 0 && len(peers) > maxAttempts {
			peers = slices.Delete(peers, index, index+1)
		}
	}
	return peers[:min(len(peers), maxAttempts)]
}

func (f *Fetcher) startRequest(ctx context.Context, peer quorum.ValidatorIndex, request []byte, responses chan<- response) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.unansweredCounts[peer]++
	f.openCounts[peer]++
	go func() {
		startTime := time.Now()
		reply, err := f.service.Request(ctx, peer, request)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.openCounts[peer]--
		if err == nil || ctx.Err() != nil {
			f.peerLatencies[peer] = max(f.peerLatencies[peer], time.Since(startTime))
		}
		responses <- response{peer, reply, err, time.Since(startTime)}
	}()
}

func (f *Fetcher) recordFailure(requestHash [sha256.Size]byte, asked []quorum.ValidatorIndex) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	failed, _ := f.failedPeers.Peek(requestHash)
	failed = slices.DeleteFunc(failed, func(peer quorum.ValidatorIndex) bool { return slices.Contains(asked, peer) })
	f.failedPeers.Add(requestHash, append(failed, asked...))
}

func (f *Fetcher) recordValidReply(requestHash [sha256.Size]byte, received response, restoresRank bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failedPeers.Remove(requestHash)
	if restoresRank {
		f.unansweredCounts[received.peer] = f.openCounts[received.peer]
	}
	f.peerLatencies[received.peer] = received.latency
	f.latencies = [latencySampleCount]time.Duration(append(f.latencies[1:], received.latency))
}

func (f *Fetcher) getHedgeDelay() time.Duration { return f.computeDelay(latencySampleCount) }

// getTransferDelay rises after one fetch for which most validators were slow.
func (f *Fetcher) getTransferDelay() time.Duration { return f.computeDelay(1) }

// computeDelay uses the latencies of the last sampleCount valid replies.
func (f *Fetcher) computeDelay(sampleCount int) time.Duration {
	peers := f.mesh.ListConnectedPeers()
	peerLatencies := make([]time.Duration, max(len(peers), 1))
	f.mutex.Lock()
	latencies := f.latencies
	for index, peer := range peers {
		peerLatencies[index] = f.peerLatencies[peer]
	}
	f.mutex.Unlock()
	return max(minHedgeDelay, hedgeLatencyFactor*min(findMedian(latencies[latencySampleCount-sampleCount:]), findMedian(peerLatencies)))
}

// findMedian sorts durations. Of two middle values it returns the lower.
func findMedian(durations []time.Duration) time.Duration {
	slices.Sort(durations)
	return durations[(len(durations)-1)/2]
}
