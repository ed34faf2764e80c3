package client

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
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

func (e *endpoint) estimateExcessLatency(now time.Time) time.Duration {
	if e.refusedAt.isAfter(now.Add(-refusalPenaltyDuration)) {
		return e.excessLatency.getValue(now) + refusalPenalty
	}
	return e.excessLatency.getValue(now)
}

// recordNodeLatency compares latency with the median, so that estimates from different times are
// comparable.
func (m *MultiClient) recordNodeLatency(node *endpoint, latency time.Duration) {
	if median := time.Duration(m.latencies.median.Load()); median > 0 {
		node.excessLatency.addSample(time.Now(), min(max(latency-median, -maxExcessLatency), maxExcessLatency))
	}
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

// decayingMean is an exponentially weighted mean that also decays to zero with time. Of concurrent
// samples it may keep only one.
type decayingMean struct{ latest atomic.Pointer[timedValue] }

type timedValue struct {
	value     time.Duration
	updatedAt time.Time
}

func (d *decayingMean) getValue(now time.Time) time.Duration {
	latest := d.latest.Load()
	if latest == nil {
		return 0
	}
	return time.Duration(float64(latest.value) * math.Exp2(-float64(now.Sub(latest.updatedAt))/float64(estimateHalfLife)))
}

func (d *decayingMean) addSample(now time.Time, sample time.Duration) {
	value := d.getValue(now)
	d.latest.Store(&timedValue{value + time.Duration(sampleWeight*float64(sample-value)), now})
}

// latencyWindow holds the latencies of the latest receipts. It drops a sample that would have to wait.
type latencyWindow struct {
	mutex     sync.Mutex
	samples   []time.Duration
	updatedAt time.Time
	// median and hedgeDelay are a time.Duration, which is 0 until there are minLatencySamples.
	median, hedgeDelay atomic.Int64
}

func (w *latencyWindow) addSample(now time.Time, latency time.Duration) {
	if !w.mutex.TryLock() {
		return
	}
	defer w.mutex.Unlock()
	w.samples = append(w.samples[max(0, len(w.samples)+1-maxLatencySamples):], latency)
	if len(w.samples) < minLatencySamples || now.Sub(w.updatedAt) < quantileInterval {
		return
	}
	sorted := slices.Sorted(slices.Values(w.samples))
	median := sorted[len(sorted)/2]
	w.updatedAt = now
	w.median.Store(int64(median))
	w.hedgeDelay.Store(int64(max(min(sorted[len(sorted)*hedgePercentile/100], 2*median), minHedgeDelay)))
}

func (w *latencyWindow) getHedgeDelay() time.Duration {
	return cmp.Or(time.Duration(w.hedgeDelay.Load()), initialHedgeDelay)
}
