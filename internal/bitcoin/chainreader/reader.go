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

// headerTimeout is the time after which WaitForHeaders stops waiting for a peer that is silent or has nothing to add.
const headerTimeout = 10 * time.Second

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
	// downloads has the blocks that callers wait for, in the order of their calls.
	downloads []*download
}

type peerState struct {
	// tip is the last header that the peer sent.
	tip *headertree.Node
	// isSynced means that the current connection has delivered the peer's whole header chain.
	isSynced bool
	bodies   bodySource
}

// Start connects to the peers in the background, until Stop.
func Start(config Config) (_ *Reader, err error) {
	r := &Reader{addresses: config.Peers, headers: headertree.New(config.Params)}
	r.peerStates = slices.Repeat([]peerState{{tip: r.headers.Genesis(), bodies: bodySource{window: 1, latency: targetLatency}}}, len(config.Peers))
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

// WaitForHeaders returns the header with the most work, once every peer has delivered its header chain. After headerTimeout
// it waits only for a peer that is sending headers and has reported a greater height. It fails if all are silent or still syncing.
func (r *Reader) WaitForHeaders(ctx context.Context) (*headertree.Node, error) {
	for startTime, isSilent := time.Now(), false; ; {
		_, changed := r.progress.Watch()
		waiting := r.listUnfinishedPeers()
		tips, err := r.listSyncedTips()
		best := selectMostWork(tips)
		mayExtendBest := func(peer peers.ID) bool { return best == nil || r.GetStatus(peer).StartHeight > best.Height() }
		if time.Since(startTime) >= headerTimeout {
			waiting = slices.DeleteFunc(waiting, func(peer peers.ID) bool { return !mayExtendBest(peer) })
		}
		if isSilent || len(waiting) == 0 {
			return best, err
		}
		select {
		case <-changed:
		case <-time.After(headerTimeout):
			isSilent = !slices.ContainsFunc(waiting, func(peer peers.ID) bool { return time.Since(r.GetStatus(peer).TransferTime) < headerTimeout })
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

// peerHandler is the peers.Handler of a Reader.
type peerHandler struct{ *Reader }

func (h peerHandler) SetConnected(peer peers.ID, isConnected bool) {
	if isConnected {
		return
	}
	h.updateDownloads(func() {
		h.peerStates[peer].isSynced = false
		h.endRequests(peer, nil, func(blockRequest) bool { return true })
	})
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
	h.handleReply(peer, parsed.Hash, block)
}

func (h peerHandler) HandleNotFound(peer peers.ID, hash chainhash.Hash) {
	h.handleReply(peer, hash, nil)
}
