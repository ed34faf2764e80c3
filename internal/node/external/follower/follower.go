// Package follower reads the external chain for programs that are not validators. It holds all
// headers in memory, and streams the blocks of the most-work chain to a Scanner. It stores no body.
//
// It checks the header rules and that each body matches its header. The peers are trusted to be
// full nodes that check the transactions.
package follower

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/node/external/headertree"
	"github.com/pinchain/pinchain/internal/node/external/peers"
	"github.com/pinchain/pinchain/internal/node/external/rawblock"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
)

const (
	// headerTimeout is the time without a transfer after which WaitForHeaders stops waiting.
	headerTimeout = 10 * time.Second
	// blockTimeout is the time without a transfer from a peer after which the next one is asked.
	blockTimeout = 10 * time.Second
)

// Config configures a Follower.
type Config struct {
	Params *chaincfg.Params
	// Peers has the host:port of each external peer. The follower dials no other address.
	Peers []string
	// Dial is peers.Config.Dial.
	Dial peers.DialFunc
	// Name is the comment in the BIP 14 user agent.
	Name   string
	Logger *slog.Logger
}

// Follower is a connection to the external chain. It is safe for concurrent use.
type Follower struct {
	*peers.Set
	addresses []string
	headers   *headertree.Tree
	stop      func()
	// progress changes whenever a peer that was not synced delivers headers.
	progress watch.Value[struct{}]

	mutex      sync.Mutex
	peerStates []peerState
	requests   []*blockRequest
	// preferredPeer delivered the last body, and is asked first.
	preferredPeer peers.ID
}

type peerState struct {
	// tip is the last header that the peer sent.
	tip *headertree.Node
	// isSynced means that the current connection has delivered the peer's whole header chain.
	isSynced bool
}

type blockRequest struct {
	peer peers.ID
	hash chainhash.Hash
	// reply receives nil if the peer fails.
	reply chan *btcutil.Block
}

// Start connects to the peers in the background, until Stop.
func Start(config Config) (_ *Follower, err error) {
	f := &Follower{addresses: config.Peers, headers: headertree.New(config.Params)}
	f.peerStates = slices.Repeat([]peerState{{tip: f.headers.Genesis()}}, len(config.Peers))
	f.Set, err = peers.NewSet(peers.Config{
		Params: config.Params, Addresses: config.Peers, Dial: config.Dial, Name: config.Name, Handler: peerHandler{f}, Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = f.Run(ctx) }) // peerHandler has no local failures.
	f.stop = func() { cancel(); running.Wait() }
	return f, nil
}

// Stop closes the connections.
func (f *Follower) Stop() { f.stop() }

// WaitForHeaders returns the header with the most work, once every peer has delivered its header
// chain. It stops waiting for silent peers after headerTimeout, and fails if all are silent or still syncing.
func (f *Follower) WaitForHeaders(ctx context.Context) (*headertree.Node, error) {
	for hasTimedOut := false; ; {
		_, changed := f.progress.Watch()
		waiting := f.listUnfinishedPeers()
		tips, err := f.listSyncedTips()
		if hasTimedOut || len(waiting) == 0 {
			return selectMostWork(tips), err
		}
		select {
		case <-changed:
		case <-time.After(headerTimeout):
			hasTimedOut = !slices.ContainsFunc(waiting, func(peer peers.ID) bool { return time.Since(f.GetStatus(peer).TransferTime) < headerTimeout })
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// listUnfinishedPeers returns the peers that have not delivered their whole header chain.
func (f *Follower) listUnfinishedPeers() (unfinished []peers.ID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, state := range f.peerStates {
		if !state.isSynced {
			unfinished = append(unfinished, peers.ID(index))
		}
	}
	return unfinished
}

// listSyncedTips returns the tips of the peers that are synced with their network, and the follower with them.
func (f *Follower) listSyncedTips() (tips []*headertree.Node, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var causes []string
	for index, state := range f.peerStates {
		cause := cmp.Or(f.GetStatus(peers.ID(index)).ConnectionError, f.CheckSynced(peers.ID(index), nil), errors.New("it has not delivered its headers"))
		if state.isSynced {
			cause = f.CheckSynced(peers.ID(index), state.tip)
		}
		if cause == nil {
			tips = append(tips, state.tip)
		} else {
			causes = append(causes, fmt.Sprintf("%s: %v", f.addresses[index], cause))
		}
	}
	if len(tips) == 0 {
		return nil, errkind.Unavailablef("none of the external peers has delivered the current headers (%s)", strings.Join(causes, "; "))
	}
	return tips, nil
}

// selectMostWork prefers the first among tips of equal work. It returns nil if tips is empty.
func selectMostWork(tips []*headertree.Node) (best *headertree.Node) {
	for _, tip := range tips {
		if best == nil || tip.HasMoreWork(best) {
			best = tip
		}
	}
	return best
}

// FetchBlock asks each peer in turn for the block of node, without witnesses.
func (f *Follower) FetchBlock(ctx context.Context, node *headertree.Node) (*btcutil.Block, error) {
	f.mutex.Lock()
	first, peerCount := f.preferredPeer, peers.ID(len(f.addresses))
	f.mutex.Unlock()
	var causes []string
	for offset := range peerCount {
		peer := (first + offset) % peerCount
		if !f.GetStatus(peer).ServesBlock(node.Height(), peerHandler{f}.GetLocatorStart(peer)) {
			causes = append(causes, fmt.Sprintf("; %s: %s", f.addresses[peer], peers.DescribePruning(node)))
		} else if block := f.fetchFromPeer(ctx, peer, node.Hash()); block != nil {
			return block, nil
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	return nil, errkind.Unavailablef("no external peer delivered block %s%s", node.Ref(), strings.Join(causes, ""))
}

func (f *Follower) fetchFromPeer(ctx context.Context, peer peers.ID, hash chainhash.Hash) *btcutil.Block {
	request := &blockRequest{peer: peer, hash: hash, reply: make(chan *btcutil.Block, 1)}
	f.mutex.Lock()
	f.requests = append(f.requests, request)
	f.mutex.Unlock()
	defer f.completeRequests(nil, func(other *blockRequest) bool { return other == request })
	if !f.RequestBlock(peer, hash) {
		return nil
	}
	// The reply may queue behind the other bodies of a scan.
	ctx, cancel := context.WithTimeout(ctx, scanBatchBlocks*peers.MaxMessageDuration)
	defer cancel()
	for timeout := blockTimeout; timeout > 0; timeout = time.Until(f.GetStatus(peer).TransferTime.Add(blockTimeout)) {
		select {
		case block := <-request.reply:
			return block
		case <-time.After(timeout):
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// completeRequests removes the requests that match, and replies to them with block.
func (f *Follower) completeRequests(block *btcutil.Block, matches func(*blockRequest) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, request := range f.requests {
		if matches(request) {
			request.reply <- block
			if block != nil {
				f.preferredPeer = request.peer
			}
		}
	}
	f.requests = slices.DeleteFunc(f.requests, matches)
}

// peerHandler is the peers.Handler of a Follower.
type peerHandler struct{ *Follower }

func (h peerHandler) SetConnected(peer peers.ID, isConnected bool) {
	if isConnected {
		return
	}
	h.mutex.Lock()
	h.peerStates[peer].isSynced = false
	h.mutex.Unlock()
	h.completeRequests(nil, func(request *blockRequest) bool { return request.peer == peer })
}

func (h peerHandler) GetLocatorStart(peer peers.ID) *headertree.Node {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.peerStates[peer].tip
}

func (h peerHandler) HandleHeaders(peer peers.ID, headers []wire.BlockHeader) error {
	nodes, err := h.headers.AddHeaders(headers)
	if err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := &h.peerStates[peer]
	if len(nodes) > 0 {
		state.tip = nodes[len(nodes)-1]
	}
	if !state.isSynced {
		state.isSynced = len(headers) < wire.MaxBlockHeadersPerMsg
		h.progress.Store(struct{}{})
	}
	return nil
}

func (h peerHandler) ConfirmTip(peer peers.ID, tip *headertree.Node) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.peerStates[peer].tip = tip
}

// HandleBlock leaves the request for a malformed block to its timeout.
func (h peerHandler) HandleBlock(_ context.Context, peer peers.ID, raw []byte) {
	parsed, err := rawblock.Parse(raw)
	if err != nil {
		return
	}
	var block *btcutil.Block
	if message := new(wire.MsgBlock); parsed.CheckCommitment() == nil && message.DeserializeNoWitness(bytes.NewReader(raw)) == nil {
		block = btcutil.NewBlockFromBlockAndBytes(message, raw)
	}
	h.completeRequests(block, func(request *blockRequest) bool { return request.peer == peer && request.hash == parsed.Hash })
}

func (h peerHandler) HandleNotFound(peer peers.ID, hash chainhash.Hash) {
	h.completeRequests(nil, func(request *blockRequest) bool { return request.peer == peer && request.hash == hash })
}
