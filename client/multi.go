package client

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/platform/httptransport"
)

// MultiClient sends transactions through several nodes of one network. It prefers the nodes that
// deliver receipts soonest, fails over, hedges late requests, and backs off in an overload.
// It is safe for concurrent use.
type MultiClient struct {
	verifier  *Verifier
	endpoints []*endpoint
	// lifetime is that of the endpoints' probes.
	lifetime    context.Context
	endLifetime context.CancelFunc
	goroutines  sync.WaitGroup

	shards                  [senderShardCount]senderShard
	latencies               latencyEstimate
	hedgeTokens, moveTokens *tokenBucket
	// Reads have their own estimate and budget.
	readLatencies   latencyEstimate
	readHedgeTokens *tokenBucket
	// answeredSentAt is the latest firstSentAt of the sends that have a receipt.
	answeredSentAt latestTime
	// probeHedgedAt is the last hedge of a request that no later one had overtaken.
	probeHedgedAt latestTime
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
//
// It asks every node for later epochs, at once and then every few seconds, and refuses a new receipt of an epoch that
// any of them proves to have ended. So a silent node delays the receipts of the first 2 s until that time.
func NewMultiClient(urls []string, verifier *Verifier, connectionsPerNode int) (*MultiClient, error) {
	if len(urls) == 0 || connectionsPerNode < 1 {
		return nil, errors.New("urls must not be empty, and connectionsPerNode must be at least 1")
	}
	var dials []dialFunc
	for _, url := range urls {
		dials = append(dials, func(ctx context.Context) (*Client, error) { return DialWithVerifier(ctx, url, verifier) })
	}
	m := newMultiClient(dials, verifier, connectionsPerNode)
	endpoints := make([]string, len(urls))
	for index, node := range m.endpoints {
		endpoints[index] = httptransport.NormalizeEndpoint(urls[index])
		node.firstIndex = slices.Index(endpoints, endpoints[index])
	}
	return m, nil
}

func newMultiClient(dials []dialFunc, verifier *Verifier, connectionsPerNode int) *MultiClient {
	m := &MultiClient{
		verifier:        verifier,
		hedgeTokens:     newTokenBucket(receiptsPerHedge, initialHedgeTokens, maxHedgeTokens),
		readHedgeTokens: newTokenBucket(receiptsPerHedge, initialHedgeTokens, maxHedgeTokens),
		moveTokens:      newTokenBucket(receiptsPerMove, maxMoveTokens, maxMoveTokens),
	}
	m.lifetime, m.endLifetime = context.WithCancel(context.Background())
	for index := range m.shards {
		shard := &m.shards[index]
		shard.lifetime, shard.endLifetime = context.WithCancel(context.Background())
		shard.queueBySender = make(map[common.Address]*senderQueue)
	}
	discovery, endDiscovery := context.WithCancel(context.Background())
	var firstProbes sync.WaitGroup
	firstProbes.Add(len(dials))
	for index, dial := range dials {
		node := newEndpoint(index, func(ctx context.Context) (*Client, error) {
			connection, err := dial(ctx)
			if err == nil {
				connection.discovery = discovery
			}
			return connection, err
		}, connectionsPerNode)
		m.endpoints = append(m.endpoints, node)
		m.goroutines.Go(func() { node.maintainAvailability(m.lifetime, sync.OnceFunc(firstProbes.Done)) })
	}
	m.goroutines.Go(func() {
		firstProbes.Wait()
		endDiscovery()
	})
	return m
}

// Close ends all sends with rpc.ErrClientQuit, waits for their callbacks and releases the connections.
func (m *MultiClient) Close() {
	m.endLifetime()
	for index := range m.shards {
		shard := &m.shards[index]
		shard.mutex.Lock() // No attempt starts after this.
		shard.endLifetime()
		shard.mutex.Unlock()
	}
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
	node := m.selectEndpoint(route, nil)
	return node.runCall(ctx, func(connection *Client) error { return call(node.index, connection) })
}
