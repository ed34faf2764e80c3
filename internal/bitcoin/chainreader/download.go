package chainreader

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/peers"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	// blockTimeout is the time without a transfer from a peer after which its requests have failed.
	// It is also the longest time for which a block waits for one peer while another is idle.
	blockTimeout = 10 * time.Second
	// maxRequestDuration ends a request at a peer that keeps sending other data.
	maxRequestDuration = scanBatchBlocks * peers.MaxMessageDuration
	// targetLatency is the time from a request to its body within which a peer earns a larger window.
	targetLatency = time.Second
	// scheduleInterval is how often a waiting caller checks the timeouts. It is also the least delay of a second request for a block.
	scheduleInterval = 100 * time.Millisecond
)

// bodySource is the state of one peer as a source of bodies. The protocol cannot cancel a request,
// so a slow peer gets one at a time, and no further one until it has answered.
type bodySource struct {
	// requests has the unanswered requests, including those for blocks that another peer has delivered.
	requests []blockRequest
	// window bounds the length of requests.
	window int
	// latency is the duration of the last request, or blockTimeout if it failed.
	latency time.Duration
}

type blockRequest struct {
	hash      chainhash.Hash
	startTime time.Time
}

// download is a block that a caller waits for.
type download struct {
	node *headertree.Node
	// failures has the reason for each peer that will not deliver the block, and is empty for the others.
	failures []string
	// reply receives the block, or nil once every peer has failed.
	reply chan *btcutil.Block
}

// FetchBlock returns the block of node, without witnesses, from the first peer that delivers it.
func (r *Reader) FetchBlock(ctx context.Context, node *headertree.Node) (*btcutil.Block, error) {
	blocks, err := r.fetchBlocks(ctx, []*headertree.Node{node})
	if err != nil {
		return nil, err
	}
	return blocks[0], nil
}

// fetchBlocks returns the blocks of nodes up to the first failure, and that failure.
func (r *Reader) fetchBlocks(ctx context.Context, nodes []*headertree.Node) (blocks []*btcutil.Block, _ error) {
	downloads := make([]*download, len(nodes))
	for index, node := range nodes {
		downloads[index] = &download{node: node, failures: make([]string, len(r.addresses)), reply: make(chan *btcutil.Block, 1)}
	}
	r.updateDownloads(func() { r.downloads = append(r.downloads, downloads...) })
	defer r.updateDownloads(func() {
		r.downloads = slices.DeleteFunc(r.downloads, func(other *download) bool { return slices.Contains(downloads, other) })
	})
	ticker := time.NewTicker(scheduleInterval)
	defer ticker.Stop()
	for len(blocks) < len(nodes) {
		next := downloads[len(blocks)]
		select {
		case block := <-next.reply:
			if block == nil {
				return blocks, r.describeFailure(next)
			}
			blocks = append(blocks, block)
		case <-ticker.C:
			r.updateDownloads(r.expireRequests)
		case <-ctx.Done():
			return blocks, ctx.Err()
		}
	}
	return blocks, nil
}

func (r *Reader) describeFailure(failed *download) error {
	var causes strings.Builder
	for peer, cause := range failed.failures {
		fmt.Fprintf(&causes, "; %s: %s", r.addresses[peer], cause)
	}
	return errkind.Unavailablef("no external peer delivered block %s%s", failed.node.Ref(), causes.String())
}

// handleReply takes a nil block from a peer that lacks it or has sent a false one.
func (r *Reader) handleReply(peer peers.ID, hash chainhash.Hash, block *btcutil.Block) {
	r.updateDownloads(func() {
		r.endRequests(peer, block, func(request blockRequest) bool { return request.hash == hash })
	})
}

// updateDownloads runs update under the mutex, which the remaining functions need, and then sends the requests that are due.
func (r *Reader) updateDownloads(update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update()
	for _, pending := range r.downloads {
		r.excludePrunedPeers(pending)
	}
	// The blocks without a request go first, so that a link that all peers share carries few blocks twice.
	for _, pending := range r.downloads {
		if r.findLastRequestTime(pending).IsZero() {
			r.requestFromFastestPeer(pending, func(source *bodySource) bool { return len(source.requests) < source.window })
		}
	}
	for _, pending := range r.downloads {
		waitTime := time.Since(r.findLastRequestTime(pending))
		r.requestFromFastestPeer(pending, func(source *bodySource) bool {
			return len(source.requests) == 0 && waitTime >= min(scheduleInterval+2*source.latency, blockTimeout)
		})
	}
	r.completeDownloads(nil, func(pending *download) bool { return !slices.Contains(pending.failures, "") })
}

func (r *Reader) excludePrunedPeers(pending *download) {
	for index, state := range r.peerStates {
		if peer := peers.ID(index); pending.failures[peer] == "" && !r.GetStatus(peer).ServesBlock(pending.node.Height(), state.tip) {
			pending.failures[peer] = peers.DescribePruning(pending.node)
			r.RecheckServices(peer)
		}
	}
}

// findLastRequestTime returns the zero time if no peer has an unanswered request for pending.
func (r *Reader) findLastRequestTime(pending *download) (last time.Time) {
	for _, state := range r.peerStates {
		for _, request := range state.bodies.requests {
			if request.hash == pending.node.Hash() && request.startTime.After(last) {
				last = request.startTime
			}
		}
	}
	return last
}

// requestFromFastestPeer sends one request for pending, if a connected peer has not failed at it and passes isEligible.
func (r *Reader) requestFromFastestPeer(pending *download, isEligible func(*bodySource) bool) {
	for {
		var fastestPeer peers.ID
		var fastest *bodySource
		for index := range r.peerStates {
			source := &r.peerStates[index].bodies
			if pending.failures[index] == "" && isEligible(source) && (fastest == nil || source.latency < fastest.latency) {
				fastestPeer, fastest = peers.ID(index), source
			}
		}
		if fastest == nil {
			return
		}
		if r.RequestBlock(fastestPeer, pending.node.Hash()) {
			fastest.requests = append(fastest.requests, blockRequest{pending.node.Hash(), time.Now()})
			return
		}
		pending.failures[fastestPeer] = "it is not connected"
	}
}

func (r *Reader) expireRequests() {
	for index := range r.peerStates {
		isSilent := time.Since(r.GetStatus(peers.ID(index)).TransferTime) >= blockTimeout
		r.endRequests(peers.ID(index), nil, func(request blockRequest) bool {
			age := time.Since(request.startTime)
			return isSilent && age >= blockTimeout || age >= maxRequestDuration
		})
	}
}

// endRequests removes the requests of peer that match. block is their result, or nil if they have failed.
func (r *Reader) endRequests(peer peers.ID, block *btcutil.Block, matches func(blockRequest) bool) {
	source := &r.peerStates[peer].bodies
	source.requests = slices.DeleteFunc(source.requests, func(request blockRequest) bool {
		if !matches(request) {
			return false
		}
		isRequested := func(pending *download) bool { return pending.node.Hash() == request.hash }
		if block != nil {
			source.recordLatency(time.Since(request.startTime))
			r.completeDownloads(block, isRequested)
			return true
		}
		source.recordLatency(blockTimeout)
		for _, pending := range r.downloads {
			if isRequested(pending) {
				pending.failures[peer] = "it did not deliver the block"
			}
		}
		return true
	})
}

func (s *bodySource) recordLatency(latency time.Duration) {
	if s.latency = latency; latency < targetLatency {
		s.window = min(s.window+1, scanBatchBlocks)
	} else {
		s.window = max(s.window/2, 1)
	}
}

// completeDownloads removes the downloads that match, and replies to them with block.
func (r *Reader) completeDownloads(block *btcutil.Block, matches func(*download) bool) {
	for _, pending := range r.downloads {
		if matches(pending) {
			pending.reply <- block
		}
	}
	r.downloads = slices.DeleteFunc(r.downloads, matches)
}
