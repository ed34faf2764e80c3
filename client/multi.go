package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"
)

// MultiClient sends transactions through several nodes of one network. It prefers the nodes that
// deliver receipts soonest, fails over, hedges late requests, and backs off in an overload.
// It is safe for concurrent use.
type MultiClient struct {
	verifier  *Verifier
	endpoints []*endpoint
	// lifetime ends with rpc.ErrClientQuit.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	goroutines  sync.WaitGroup

	// mutex also guards the senderQueues and each endpoint's statistics.
	mutex                   sync.Mutex
	queueBySender           map[common.Address]*senderQueue
	latencies               latencyWindow
	hedgeTokens, moveTokens float64
	// latestAnsweredSentAt is the latest firstSentAt of the sends that have a receipt.
	latestAnsweredSentAt time.Time
	// nextProbeHedgeAt is when a request that no later one has overtaken may be hedged.
	nextProbeHedgeAt time.Time
}

// Route restricts the nodes of a request. An index refers to the urls of NewMultiClient.
type Route struct {
	// NodeIndexes lists the permitted nodes. If it is empty, all are permitted.
	NodeIndexes []int
	// PreferredIndex, if set, is selected whenever it is available, whatever its latency.
	PreferredIndex *int
}

// NewMultiClient returns a client of the nodes at urls, with connectionsPerNode connections to each.
// One is enough below about 1,000 transactions a second for a node. It connects in the background,
// so the errors of Dial are those of the first request.
func NewMultiClient(urls []string, verifier *Verifier, connectionsPerNode int) (*MultiClient, error) {
	if len(urls) == 0 || connectionsPerNode < 1 {
		return nil, errors.New("urls must not be empty, and connectionsPerNode must be at least 1")
	}
	var dials []dialFunc
	for _, url := range urls {
		dials = append(dials, func(ctx context.Context) (*Client, error) { return DialWithVerifier(ctx, url, verifier) })
	}
	return newMultiClient(dials, verifier, connectionsPerNode), nil
}

func newMultiClient(dials []dialFunc, verifier *Verifier, connectionsPerNode int) *MultiClient {
	m := &MultiClient{verifier: verifier, queueBySender: make(map[common.Address]*senderQueue), hedgeTokens: initialHedgeTokens, moveTokens: maxMoveTokens}
	m.lifetime, m.endLifetime = context.WithCancelCause(context.Background())
	for index, dial := range dials {
		node := newEndpoint(index, dial, connectionsPerNode)
		m.endpoints = append(m.endpoints, node)
		m.goroutines.Go(func() { node.maintainAvailability(m.lifetime) })
	}
	return m
}

// Close ends all sends with rpc.ErrClientQuit, waits for their callbacks and releases the connections.
func (m *MultiClient) Close() {
	m.mutex.Lock() // No attempt starts after this.
	m.endLifetime(rpc.ErrClientQuit)
	m.mutex.Unlock()
	m.goroutines.Wait()
	for _, node := range m.endpoints {
		node.closeConnections()
	}
}

// CallNode runs call once, on a node of route that is available if any is. Later requests avoid that
// node if the error shows it to be faulty.
func (m *MultiClient) CallNode(ctx context.Context, route Route, call func(nodeIndex int, connection *Client) error) error {
	if err := m.checkRoute(route); err != nil {
		return err
	}
	m.mutex.Lock()
	node := m.selectEndpoint(route, nil)
	m.mutex.Unlock()
	return node.runCall(ctx, func(connection *Client) error { return call(node.index, connection) })
}
