package client

import (
	"fmt"
	"math"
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

	// A node's estimate moves by sampleWeight of each sample, which is limited to maxExcessLatency.
	// It halves in estimateHalfLife, so that an avoided node is tried again.
	sampleWeight     = 0.125
	maxExcessLatency = time.Second
	estimateHalfLife = 10 * time.Second
	// For refusalPenaltyDuration after an overload refusal, a node ranks behind those without one.
	refusalPenaltyDuration = time.Second
	refusalPenalty         = 3 * maxExcessLatency

	// The hedge delay is the hedgePercentile of the last maxLatencySamples receipts, and at most twice
	// their median. A quantileInterval updates it if there are minLatencySamples.
	hedgePercentile   = 95
	minLatencySamples = 16
	maxLatencySamples = 4096
	quantileInterval  = 250 * time.Millisecond
	initialHedgeDelay = time.Second
	minHedgeDelay     = 100 * time.Millisecond

	// A hedge costs one token and only receipts earn them, so hedges cannot amplify an overload.
	hedgeTokensPerReceipt = 0.1
	initialHedgeTokens    = 10
	maxHedgeTokens        = 500
	// freeHedgeInterval allows a hedge for each node without a token, which detects a stalled node.
	// It also separates the hedges of all requests that no later one has overtaken.
	freeHedgeInterval = time.Second
	// Moving a request from a suspended or refusing node has a budget too, because an overload makes nodes
	// lag in turn. maxMoveTokens covers a third of the nodes stalling for 2 s at 12,000 transactions a second.
	moveTokensPerReceipt = 0.25
	maxMoveTokens        = 8192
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
// has no alternative. It requires the mutex.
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
		return unavailable[rand.IntN(len(unavailable))]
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
		if selected == nil || candidate.estimateExcessLatency(now)+latencyTolerance < selected.estimateExcessLatency(now) {
			selected = candidate
		}
	}
	return selected
}

// estimateExcessLatency requires the mutex.
func (e *endpoint) estimateExcessLatency(now time.Time) time.Duration {
	if now.Sub(e.refusedAt) < refusalPenaltyDuration {
		return e.excessLatency.getValue(now) + refusalPenalty
	}
	return e.excessLatency.getValue(now)
}

// recordNodeLatency compares latency with the median, so that estimates from different times are
// comparable. It requires the mutex.
func (m *MultiClient) recordNodeLatency(node *endpoint, latency time.Duration) {
	if m.latencies.median > 0 {
		node.excessLatency.addSample(time.Now(), min(max(latency-m.latencies.median, -maxExcessLatency), maxExcessLatency))
	}
}

// takeHedgeToken reports whether the late primary attempt of s may be hedged. Until a later send has a
// receipt, the whole network may be slow, and a hedge only probes for a stalled node. Only a sender's lowest
// nonce can succeed elsewhere by itself, so only that is free. It requires the mutex.
func (m *MultiClient) takeHedgeToken(s *send) bool {
	node, isLowestNonce := s.primary.node, s.queue.getRank(s) == 0
	switch now := time.Now(); {
	case !m.latestAnsweredSentAt.After(s.firstSentAt):
		if !isLowestNonce || now.Before(m.nextProbeHedgeAt) {
			return false
		}
		m.nextProbeHedgeAt = now.Add(freeHedgeInterval)
	case isLowestNonce && !now.Before(node.nextFreeHedgeAt):
		node.nextFreeHedgeAt = now.Add(freeHedgeInterval)
	case !s.DisableHedgeBudget && m.hedgeTokens >= 1:
		m.hedgeTokens--
	default:
		return false
	}
	return true
}

// decayingMean is an exponentially weighted mean that also decays to zero with time.
type decayingMean struct {
	value     time.Duration
	updatedAt time.Time
}

func (d *decayingMean) getValue(now time.Time) time.Duration {
	return time.Duration(float64(d.value) * math.Exp2(-float64(now.Sub(d.updatedAt))/float64(estimateHalfLife)))
}

func (d *decayingMean) addSample(now time.Time, sample time.Duration) {
	value := d.getValue(now)
	d.value, d.updatedAt = value+time.Duration(sampleWeight*float64(sample-value)), now
}

// latencyWindow holds the latencies of the latest receipts.
type latencyWindow struct {
	samples   []time.Duration
	updatedAt time.Time
	// median and hedgeDelay are 0 until there are minLatencySamples.
	median, hedgeDelay time.Duration
}

func (w *latencyWindow) addSample(now time.Time, latency time.Duration) {
	w.samples = append(w.samples[max(0, len(w.samples)+1-maxLatencySamples):], latency)
	if len(w.samples) < minLatencySamples || now.Sub(w.updatedAt) < quantileInterval {
		return
	}
	sorted := slices.Sorted(slices.Values(w.samples))
	w.updatedAt, w.median = now, sorted[len(sorted)/2]
	w.hedgeDelay = max(min(sorted[len(sorted)*hedgePercentile/100], 2*w.median), minHedgeDelay)
}
