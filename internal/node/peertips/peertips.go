// Package peertips asks validators for their external tips, so that an operator sees the branch of a minority that
// is too small for the observer to fetch. No decision depends on a reply, and no header of one is stored.
package peertips

import (
	"context"
	"sync"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/peers"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// maxHeaders bounds a reply. A locator overstates the depth of a fork up to twice.
	maxHeaders = 1024
	// maxRequestBytes holds the locator of a chain of any height.
	maxRequestBytes = 4 << 10
	maxReplyBytes   = 64 + maxHeaders*(len(protocol.RawHeader{})+2)
	// requestsPerSecond bounds one peer. It is twice the rate of a dashboard.
	requestsPerSecond = 4
	replyTimeout      = time.Second
)

// reply answers a request on p2p.ChannelExternalTip, which is the RLP of a block locator.
type reply struct {
	// Base is the first hash of the locator that is on the sender's chain.
	Base chainhash.Hash
	// Headers runs from the child of Base to the sender's tip. If there are over maxHeaders, it is empty and
	// Base is the tip.
	Headers []protocol.RawHeader
}

// Exchange is both ends of p2p.ChannelExternalTip.
type Exchange struct {
	mesh     *p2p.Mesh
	service  *p2p.Service
	tree     *headertree.Tree
	getTip   func() *headertree.Node
	limiters []*rate.Limiter
}

// New serves the result of getTip, a node of tree, on mesh, which must not run yet.
func New(mesh *p2p.Mesh, validatorCount int, tree *headertree.Tree, getTip func() *headertree.Node) *Exchange {
	e := &Exchange{mesh: mesh, tree: tree, getTip: getTip}
	for range validatorCount {
		e.limiters = append(e.limiters, rate.NewLimiter(requestsPerSecond, requestsPerSecond))
	}
	e.service = mesh.OpenService(p2p.ServiceConfig{
		ID: p2p.ChannelExternalTip, MaxRequestBytes: maxRequestBytes, MaxReplyBytes: maxReplyBytes,
		Serve: func(from quorum.ValidatorIndex, request []byte) ([]byte, error) {
			if !e.limiters[from].Allow() {
				return nil, errkind.Unavailablef("more than %d requests a second", requestsPerSecond)
			}
			return buildReply(tree, getTip(), request)
		},
	})
	return e
}

// FetchTips returns the tip that each validator claims, by validator index. A tip has valid headers, but need not be
// in the tree. It is nil for this validator, and for one that gave no usable reply within replyTimeout.
func (e *Exchange) FetchTips(ctx context.Context) []*headertree.Node {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	tips, request := make([]*headertree.Node, len(e.limiters)), protocol.MustEncodeRLP(peers.BuildLocator(e.getTip()))
	var requests sync.WaitGroup
	var verifyMutex sync.Mutex // Long replies use at most one core.
	for _, peer := range e.mesh.ListConnectedPeers() {
		requests.Go(func() {
			if encoding, err := e.service.Request(ctx, peer, request); err == nil {
				verifyMutex.Lock()
				defer verifyMutex.Unlock()
				tips[peer], _ = verifyReply(e.tree, encoding)
			}
		})
	}
	requests.Wait()
	return tips
}

func buildReply(tree *headertree.Tree, tip *headertree.Node, request []byte) ([]byte, error) {
	var locator []chainhash.Hash
	if err := rlp.DecodeBytes(request, &locator); err != nil {
		return nil, errkind.Invalidf("decode locator: %w", err)
	}
	result := reply{Base: tip.Hash()}
	for _, hash := range locator {
		if base := tree.Get(hash); base != nil && tip.Contains(base) && tip.Height()-base.Height() <= maxHeaders {
			result.Base = hash
			for _, node := range headertree.ListPath(base, tip) {
				result.Headers = append(result.Headers, protocol.EncodeHeader(node.Header()))
			}
			break
		}
	}
	return protocol.MustEncodeRLP(result), nil
}

func verifyReply(tree *headertree.Tree, encoding []byte) (*headertree.Node, error) {
	var received reply
	if err := rlp.DecodeBytes(encoding, &received); err != nil {
		return nil, errkind.Invalidf("decode tip: %w", err)
	}
	base := tree.Get(received.Base)
	if base == nil {
		return nil, errkind.Unavailablef("header %s is unknown", received.Base)
	}
	nodes, err := tree.VerifyHeaders(base, protocol.DecodeHeaders(received.Headers))
	if err != nil {
		return nil, err
	}
	if len(nodes) == 0 {
		return base, nil
	}
	return nodes[len(nodes)-1], nil
}
