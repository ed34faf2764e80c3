package ordering

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// A validator votes for transactions only while the estimated backlog is at most maxVotedBacklog. A leader
	// stops at maxProposedBacklog, because voters measure later and on other machines.
	maxVotedBacklog    = time.Second
	maxProposedBacklog = maxVotedBacklog / 2
	// spanLifetime is the time for which a slow block predicts the execution time of later ones.
	spanLifetime = time.Second
	// maxPendingPayloads exceeds the number of unexecuted payloads with transactions that the mempool tolerates.
	maxPendingPayloads = 256
)

// timeSpan is the execution of one block. end is zero while it runs.
type timeSpan struct{ start, end time.Time }

func (s *timeSpan) getDuration(now time.Time) time.Duration { return cmp.Or(s.end, now).Sub(s.start) }

// pendingPayload is the latest known payload of a height.
type pendingPayload struct {
	height                      protocol.Height
	hash                        common.Hash
	hasTransactions, isExecuted bool
	// term is the one in which this node first saw the payload.
	term uint64
	// finalizedAt is zero for a proposal.
	finalizedAt time.Time
}

// BacklogMeter measures the backlog: the time by which the execution of ordered transactions will exceed their block
// intervals. The work budget bounds it only on machines that are as fast as the budget assumes.
//
// It takes the lower of two measurements. One is this node's execution time, which excludes waits for disks and external
// blocks. The other is the progress of the height that f+1 validators have executed, which one slow node does not affect.
//
// It is safe for concurrent use. A nil meter measures no backlog.
type BacklogMeter struct {
	blockInterval time.Duration
	getTime       func() time.Time

	mutex sync.Mutex
	// payloads is indexed by height modulo its length.
	payloads [maxPendingPayloads]pendingPayload
	// localSpans and networkSpans omit completed spans that are expired or no longer than blockInterval.
	localSpans, networkSpans []*timeSpan
	networkHeight            protocol.Height
	networkAdvancedAt        time.Time
	// term is the current one. localTerm and networkTerm are those of the payloads that localSpans and networkSpans cover.
	term, localTerm, networkTerm uint64
}

// NewBacklogMeter returns a meter that reads the monotonic clock getTime.
func NewBacklogMeter(blockInterval time.Duration, getTime func() time.Time) *BacklogMeter {
	return &BacklogMeter{blockInterval: blockInterval, getTime: getTime}
}

// ObserveTerm takes the current term. A slow block predicts nothing once execution has reached the payloads of another
// term. Otherwise the costly blocks of a faulty leader would delay the votes for its successor, and end that term too.
func (m *BacklogMeter) ObserveTerm(term uint64) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.term = term
}

// ObserveExecution is execution.Config.ObserveExecution.
func (m *BacklogMeter) ObserveExecution(payload *protocol.SealedPayload) (recordEnd func(isComplete bool)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if pending := m.getSlot(payload.Height); pending.hash == payload.Hash && pending.term != m.localTerm {
		m.localSpans, m.localTerm = nil, pending.term
	}
	span := &timeSpan{start: m.getTime()}
	m.localSpans = append(m.pruneSpans(m.localSpans, span.start), span)
	return func(isComplete bool) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		span.end = m.getTime()
		if pending := m.getSlot(payload.Height); isComplete && pending.hash == payload.Hash {
			pending.isExecuted = true
		}
	}
}

// ObserveNetworkHeight takes the height that f+1 validators have executed, as soon as it rises.
func (m *BacklogMeter) ObserveNetworkHeight(height protocol.Height) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if height > m.networkHeight {
		now := m.getTime()
		m.networkSpans = append(m.pruneSpans(m.networkSpans, now), &timeSpan{now.Add(-m.measureNetworkWait(now)), now})
		m.networkHeight, m.networkAdvancedAt = height, now
		if executed := m.getSlot(height); executed.height == height && executed.term != m.networkTerm {
			m.networkSpans, m.networkTerm = nil, executed.term
		}
	}
}

// measureNetworkWait returns for how long the network has been able to execute its next block.
func (m *BacklogMeter) measureNetworkWait(now time.Time) time.Duration {
	next := m.getSlot(m.networkHeight + 1)
	if next.height != m.networkHeight+1 || next.finalizedAt.IsZero() {
		return 0
	}
	return min(now.Sub(next.finalizedAt), now.Sub(m.networkAdvancedAt))
}

// recordPayload must precede the execution of payload.
func (m *BacklogMeter) recordPayload(payload *protocol.SealedPayload, isFinalized bool) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if payload.Height <= m.networkHeight {
		return
	}
	pending := m.getSlot(payload.Height)
	if pending.hash != payload.Hash {
		*pending = pendingPayload{height: payload.Height, hash: payload.Hash, hasTransactions: len(payload.Transactions) > 0, term: m.term}
	}
	if isFinalized {
		pending.finalizedAt = m.getTime()
	}
}

// estimateBacklog covers the payloads up to tipHeight that neither this node nor the network has executed. It
// assumes that each one with transactions takes as long as the slowest recent or running block.
func (m *BacklogMeter) estimateBacklog(tipHeight protocol.Height) (backlog time.Duration) {
	if m == nil {
		return 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.getTime()
	m.localSpans, m.networkSpans = m.pruneSpans(m.localSpans, now), m.pruneSpans(m.networkSpans, now)
	blockTime := min(findMaxDuration(m.localSpans, now), max(findMaxDuration(m.networkSpans, now), m.measureNetworkWait(now)))
	for height := tipHeight; height > m.networkHeight && height+maxPendingPayloads > tipHeight; height-- {
		switch pending := m.getSlot(height); {
		case pending.height != height:
		case pending.isExecuted:
			return backlog
		case pending.hasTransactions:
			backlog += max(blockTime-m.blockInterval, 0)
		}
	}
	return backlog
}

func (m *BacklogMeter) getSlot(height protocol.Height) *pendingPayload {
	return &m.payloads[height%maxPendingPayloads]
}

func (m *BacklogMeter) pruneSpans(spans []*timeSpan, now time.Time) []*timeSpan {
	return slices.DeleteFunc(spans, func(span *timeSpan) bool {
		return !span.end.IsZero() && (now.Sub(span.end) >= spanLifetime || span.getDuration(now) <= m.blockInterval)
	})
}

func findMaxDuration(spans []*timeSpan, now time.Time) (maxDuration time.Duration) {
	for _, span := range spans {
		maxDuration = max(maxDuration, span.getDuration(now))
	}
	return maxDuration
}
