package client

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A selection compares candidateCount random nodes, so 1% of the requests go to the slowest third,
	// and clients do not all converge on one node. A candidate replaces an earlier one only if it is
	// faster by latencyTolerance, so that equal nodes get equal load.
	candidateCount   = 4
	latencyTolerance = 30 * time.Millisecond

	// estimateLifetime ends the avoidance of a slow or refusing node that gets no further request.
	estimateLifetime = 5 * time.Second

	// A hedge costs one token and only receipts earn them, so hedges cannot amplify an overload.
	receiptsPerHedge   = 10
	initialHedgeTokens = 10
	maxHedgeTokens     = 500
	// freeHedgeInterval allows a hedge for each node without a token, which detects a stalled node.
	// It also separates the hedges of all requests that no later one has overtaken.
	freeHedgeInterval = time.Second
	// Moving a request from a suspended or refusing node has a budget too, because an overload makes nodes
	// lag in turn. maxMoveTokens covers a third of the nodes stalling for 2 s at 12,000 transactions a second.
	receiptsPerMove = 4
	maxMoveTokens   = 8192
)

func (m *MultiClient) checkRoute(route Route) error {
	isInvalid := func(index int) bool { return index < 0 || index >= len(m.endpoints) }
	if slices.ContainsFunc(route.NodeIndexes, isInvalid) || (route.PreferredIndex != nil && isInvalid(*route.PreferredIndex)) {
		return fmt.Errorf("route has a node index outside 0 to %d", len(m.endpoints)-1)
	}
	return nil
}

func (r Route) permitsNode(node *endpoint) bool {
	return len(r.NodeIndexes) == 0 || slices.Contains(r.NodeIndexes, node.index)
}

// selectEndpoint returns a fast node of route. That node is unavailable, or is excluded, only if route
// has no alternative.
func (m *MultiClient) selectEndpoint(route Route, excluded *endpoint) *endpoint {
	if route.PreferredIndex != nil {
		if preferred := m.endpoints[*route.PreferredIndex]; preferred != excluded && preferred.isAvailable.Load() {
			return preferred
		}
	}
	var available, unavailable []*endpoint
	for _, node := range m.listEndpoints(route) {
		switch {
		case node == excluded:
		case node.isAvailable.Load():
			available = append(available, node)
		default:
			unavailable = append(unavailable, node)
		}
	}
	switch {
	case len(available) > 0:
		return selectFastEndpoint(available, time.Now())
	case len(unavailable) > 0:
		// The node that failed longest ago is the likeliest to have recovered.
		rand.Shuffle(len(unavailable), func(i, j int) { unavailable[i], unavailable[j] = unavailable[j], unavailable[i] })
		return slices.MinFunc(unavailable, func(a, b *endpoint) int { return cmp.Compare(a.failedAtNanos.Load(), b.failedAtNanos.Load()) })
	}
	return excluded
}

func (m *MultiClient) listEndpoints(route Route) (nodes []*endpoint) {
	if len(route.NodeIndexes) == 0 {
		return m.endpoints
	}
	for _, index := range route.NodeIndexes {
		nodes = append(nodes, m.endpoints[index])
	}
	return nodes
}

func selectFastEndpoint(nodes []*endpoint, now time.Time) (selected *endpoint) {
	for range candidateCount {
		candidate := nodes[rand.IntN(len(nodes))]
		if selected == nil && candidate.isInOverload(now) {
			return candidate
		}
		if selected == nil || candidate.estimateExcessLatency(now)+latencyTolerance < selected.estimateExcessLatency(now) {
			selected = candidate
		}
	}
	return selected
}

// recordRefusal takes an overload refusal of node. Faulty nodes alone cannot make it detect an overload of the network.
func (m *MultiClient) recordRefusal(route Route, node *endpoint) {
	now, nodes, refusingCount := time.Now(), m.listEndpoints(route), 0
	node.refusedAt.advanceTo(now, 0)
	for _, other := range nodes {
		if other.refusedAt.isAfter(now.Add(-estimateLifetime)) {
			refusingCount++
		}
	}
	if refusingCount > 1 && 3*refusingCount > 2*len(nodes) {
		for _, other := range nodes {
			other.overloadedAt.advanceTo(now, 0)
		}
	}
}

// suspendForDelay follows a transaction that only a hedge has completed. If as many nodes as can be faulty are unavailable,
// it spares one that delivers other receipts: the cause is then the load, which a suspension would concentrate further.
func (m *MultiClient) suspendForDelay(node *endpoint) {
	now, unavailableCount := time.Now(), 0
	for _, other := range m.endpoints {
		if !other.isAvailable.Load() {
			unavailableCount++
		}
	}
	isLoaded := node.isInOverload(now) || unavailableCount >= max((len(m.endpoints)-1)/3, 1)
	if !isLoaded || !node.deliveredAt.isAfter(now.Add(-freeHedgeInterval)) {
		node.suspend(minSuspension)
	}
}

// estimateExcessLatency returns 0 for a node without a recent sample.
func (e *endpoint) estimateExcessLatency(now time.Time) time.Duration {
	if !e.sampledAt.isAfter(now.Add(-estimateLifetime)) {
		return 0
	}
	return time.Duration(e.excessLatency.Load())
}

// recordNodeLatency compares latency with the mean of all nodes, so that estimates from different times are comparable.
func (m *MultiClient) recordNodeLatency(node *endpoint, latency time.Duration) {
	now := time.Now()
	node.excessLatency.Store(int64(smoothSample(node.estimateExcessLatency(now), latency-m.latencies.getMean())))
	node.sampledAt.advanceTo(now, 0)
}

// takeHedgeToken reports whether the late primary attempt of s may be hedged. Until a later send has a
// receipt, the whole network may be slow, and a hedge only probes for a stalled node. Only a sender's lowest
// nonce can succeed elsewhere by itself, so only that is free. It requires the mutex of s.
func (m *MultiClient) takeHedgeToken(s *send) bool {
	now, isLowestNonce := time.Now(), s.queue.getRank(s) == 0
	if !m.answeredSentAt.isAfter(s.firstSentAt) {
		return isLowestNonce && m.probeHedgedAt.advanceTo(now, freeHedgeInterval)
	}
	return (isLowestNonce && s.primary.node.freeHedgedAt.advanceTo(now, freeHedgeInterval)) || (!s.DisableHedgeBudget && m.hedgeTokens.takeToken())
}
