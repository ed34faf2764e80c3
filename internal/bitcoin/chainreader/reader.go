// Package chainreader reads the external chain for programs that are not validators. It holds all
// headers in memory, and streams the blocks of the most-work chain to a Scanner. It stores no body.
//
// It checks the header rules and that each body matches its header. The peers are trusted to be
// full nodes that check the transactions.
package chainreader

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

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/peers"
	"github.com/pinchain/pinchain/internal/bitcoin/rawblock"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
)

const (
	// headerTimeout is the time without a transfer after which WaitForHeaders stops waiting.
	headerTimeout = 10 * time.Second
	// blockTimeout is the time without a transfer from a peer after which the next one is asked.
	blockTimeout = 10 * time.Second
)

// Config configures a Reader.
type Config struct {
	Params *chaincfg.Params
	// Peers has the host:port of each external peer. The reader dials no other address.
	Peers []string
	// Dial is peers.Config.Dial.
	Dial peers.DialFunc
	// Name is the comment in the BIP 14 user agent.
	Name   string
	Logger *slog.Logger
}

// Reader is a connection to the external chain. It is safe for concurrent use.
type Reader struct {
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
func Start(config Config) (_ *Reader, err error) {
	r := &Reader{addresses: config.Peers, headers: headertree.New(config.Params)}
	r.peerStates = slices.Repeat([]peerState{{tip: r.headers.Genesis()}}, len(config.Peers))
	r.Set, err = peers.NewSet(peers.Config{
		Params: config.Params, Addresses: config.Peers, Dial: config.Dial, Name: config.Name, Handler: peerHandler{r}, Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = r.Run(ctx) }) // peerHandler has no local failures.
	r.stop = func() { cancel(); running.Wait() }
	return r, nil
}

// Stop closes the connections.
func (r *Reader) Stop() { r.stop() }

// WaitForHeaders returns the header with the most work, once every peer has delivered its header
// chain. It stops waiting for silent peers after headerTimeout, and fails if all are silent or still syncing.
func (r *Reader) WaitForHeaders(ctx context.Context) (*headertree.Node, error) {
	for hasTimedOut := false; ; {
		_, changed := r.progress.Watch()
		waiting := r.listUnfinishedPeers()
		tips, err := r.listSyncedTips()
		if hasTimedOut || len(waiting) == 0 {
			return selectMostWork(tips), err
		}
		select {
		case <-changed:
		case <-time.After(headerTimeout):
			hasTimedOut = !slices.ContainsFunc(waiting, func(peer peers.ID) bool { return time.Since(r.GetStatus(peer).TransferTime) < headerTimeout })
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// listUnfinishedPeers returns the peers that have not delivered their whole header chain.
func (r *Reader) listUnfinishedPeers() (unfinished []peers.ID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, state := range r.peerStates {
		if !state.isSynced {
			unfinished = append(unfinished, peers.ID(index))
		}
	}
	return unfinished
}

// listSyncedTips returns the tips of the peers that are synced with their network, and the reader with them.
func (r *Reader) listSyncedTips() (tips []*headertree.Node, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var causes []string
	for index, state := range r.peerStates {
		cause := cmp.Or(r.GetStatus(peers.ID(index)).ConnectionError, r.CheckSynced(peers.ID(index), nil), errors.New("it has not delivered its headers"))
		if state.isSynced {
			cause = r.CheckSynced(peers.ID(index), state.tip)
		}
		if cause == nil {
			tips = append(tips, state.tip)
		} else {
			causes = append(causes, fmt.Sprintf("%s: %v", r.addresses[index], cause))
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
func (r *Reader) FetchBlock(ctx context.Context, node *headertree.Node) (*btcutil.Block, error) {
	r.mutex.Lock()
	first, peerCount := r.preferredPeer, peers.ID(len(r.addresses))
	r.mutex.Unlock()
	var causes []string
	for offset := range peerCount {
		peer := (first + offset) % peerCount
		if !r.GetStatus(peer).ServesBlock(node.Height(), peerHandler{r}.GetLocatorStart(peer)) {
			causes = append(causes, fmt.Sprintf("; %s: %s", r.addresses[peer], peers.DescribePruning(node)))
			r.RecheckServices(peer)
		} else if block := r.fetchFromPeer(ctx, peer, node.Hash()); block != nil {
			return block, nil
		} else {
			causes = append(causes, fmt.Sprintf("; %s: it did not deliver the block", r.addresses[peer]))
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	return nil, errkind.Unavailablef("no external peer delivered block %s%s", node.Ref(), strings.Join(causes, ""))
}

func (r *Reader) fetchFromPeer(ctx context.Context, peer peers.ID, hash chainhash.Hash) *btcutil.Block {
	request := &blockRequest{peer: peer, hash: hash, reply: make(chan *btcutil.Block, 1)}
	r.mutex.Lock()
	r.requests = append(r.requests, request)
	r.mutex.Unlock()
	defer r.completeRequests(nil, func(other *blockRequest) bool { return other == request })
	if !r.RequestBlock(peer, hash) {
		return nil
	}
	// The reply may queue behind the other bodies of a scan.
	ctx, cancel := context.WithTimeout(ctx, scanBatchBlocks*peers.MaxMessageDuration)
	defer cancel()
	for timeout := blockTimeout; timeout > 0; timeout = time.Until(r.GetStatus(peer).TransferTime.Add(blockTimeout)) {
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
func (r *Reader) completeRequests(block *btcutil.Block, matches func(*blockRequest) bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, request := range r.requests {
		if matches(request) {
			request.reply <- block
			if block != nil {
				r.preferredPeer = request.peer
			}
		}
	}
	r.requests = slices.DeleteFunc(r.requests, matches)
}

// peerHandler is the peers.Handler of a Reader.
type peerHandler struct{ *Reader }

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
