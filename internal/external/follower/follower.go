// Package follower reads the external chain for programs that are not validators. It holds all
// headers in memory, and streams the blocks of the most-work chain to a Scanner. It stores no body.
//
// It checks the header rules and that each body matches its header. The peers are trusted to be
// full nodes that check the transactions.
package follower

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/external/headertree"
	"github.com/pinchain/pinchain/internal/external/peers"
	"github.com/pinchain/pinchain/internal/external/rawblock"
	"github.com/pinchain/pinchain/internal/watch"
)

const (
	// headerTimeout is the time without new headers after which WaitForHeaders stops waiting.
	headerTimeout = 10 * time.Second
	// blockTimeout is the time in which a peer must deliver a body, before the next one is asked.
	blockTimeout = 10 * time.Second
)

// Config configures a Follower.
type Config struct {
	Params *chaincfg.Params
	// Peers has the host:port of each external peer. The follower dials no other address.
	Peers []string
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
		Params: config.Params, Addresses: config.Peers, Name: config.Name, Handler: peerHandler{f}, Logger: config.Logger,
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
// chain. It stops waiting for silent peers after headerTimeout, and fails if all are silent.
func (f *Follower) WaitForHeaders(ctx context.Context) (*headertree.Node, error) {
	for hasTimedOut := false; ; {
		_, changed := f.progress.Watch()
		tips, err := f.listSyncedTips()
		if hasTimedOut || len(tips) == len(f.addresses) {
			return selectMostWork(tips), err
		}
		select {
		case <-changed:
		case <-time.After(headerTimeout):
			hasTimedOut = true
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (f *Follower) listSyncedTips() (tips []*headertree.Node, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, state := range f.peerStates {
		if state.isSynced {
			tips = append(tips, state.tip)
		}
	}
	if len(tips) == 0 {
		return nil, errkind.Unavailablef("none of the external peers %v has delivered its headers", f.addresses)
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
	for offset := range peerCount {
		if block := f.fetchFromPeer(ctx, (first+offset)%peerCount, node.Hash()); block != nil {
			return block, nil
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	return nil, errkind.Unavailablef("no external peer delivered block %s", node.Ref())
}

func (f *Follower) fetchFromPeer(ctx context.Context, peer peers.ID, hash chainhash.Hash) *btcutil.Block {
	request := &blockRequest{peer: peer, hash: hash, reply: make(chan *btcutil.Block, 1)}
	f.mutex.Lock()
	f.requests = append(f.requests, request)
	f.mutex.Unlock()
	defer f.completeRequests(nil, func(other *blockRequest) bool { return other == request })
	if f.RequestBlock(peer, hash) {
		select {
		case block := <-request.reply:
			return block
		case <-time.After(blockTimeout):
		case <-ctx.Done():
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
