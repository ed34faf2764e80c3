// Package readiness publishes a node's heights, and the one state that says how far it is behind.
//
// A certificate does not show when it was made: after a pause or a partition, old ones arrive from
// buffers. So a node asks a quorum of validators for their heights, in rounds, and derives two things:
//   - A lease, without which it answers nothing. It counts from the start of a round whose shown heights the node has reached.
//   - A confirmation, which an answer needs if a later block can change it. It is a round that started after the
//     client's request arrived, and whose voted heights the node has reached. It depends on no duration.
//
// No rule compares the clocks of two machines. docs/design/readiness.md has the proof that a confirmed read covers every receipt.
package readiness

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

const (
	// MinLeaseDuration is the validity of a lease and of a certificate, unless leaseBlockIntervals is longer.
	MinLeaseDuration    = 5 * time.Second
	leaseBlockIntervals = 8
	// maxRejoinLag is the time in which a node without a lease must reach a reported height to get
	// one. So clients do not return to a node that is still catching up. A steady lag above it costs one lease duration.
	maxRejoinLag = time.Second
	// minBacklog is the chain time of finalized, unexecuted blocks above which they are a backlog.
	minBacklog = 2 * time.Second
)

// Heights is the progress of a node and of the network.
type Heights struct {
	// Finalized is the last payload in this node's log, and Executed its last block.
	Finalized, Executed protocol.Height
	// Certified is the last block whose hash f+1 validators confirm. It is 0 after a start.
	Certified protocol.Height
	// An honest validator has executed Network, and q validators have executed Quorum. They may still be storing those blocks. Both start at 0.
	Network, Quorum protocol.Height
}

// Config holds the dependencies of a Monitor.
type Config struct {
	// BlockInterval applies until Monitor.SetBlockInterval.
	BlockInterval                         time.Duration
	GetFinalizedHeight, GetExecutedHeight func() protocol.Height
	Now                                   func() time.Time
	// CheckEpochs, unless nil, returns the reason why the node's validators may be retired ones.
	CheckEpochs func() error
	// CheckEpochEnd, unless nil, returns the evidence that they are.
	CheckEpochEnd func() error
}

// Report covers the heights that a quorum showed at some time between RequestedAt and ReceivedAt.
type Report struct {
	Height                  protocol.Height
	RequestedAt, ReceivedAt time.Time
	// MatchesHistory, unless nil, is called once Height is certified. If the quorum has another history than the node, the Report is void.
	MatchesHistory func() bool
}

// Monitor is safe for concurrent use. Only the Prober, the checkpoint tracker and the consensus engine call its Record methods.
type Monitor struct {
	config Config
	// startHeight is the finalized height at the start. The node may have shown every block up to it
	// before a restart, and its peers may certify lower ones again after theirs.
	startHeight   protocol.Height
	isLagging     atomic.Bool
	confirmations confirmations
	// blockInterval is that of the epoch, and measuredInterval that of RecordBlockInterval, in nanoseconds.
	blockInterval, measuredInterval atomic.Int64
	probedHeight                    atomic.Uint64

	mutex                          sync.Mutex
	certifiedHeight, networkHeight protocol.Height
	certifiedAt, leaseStart        time.Time
	// fetchedHeight and fetchedAt are those of the last RecordFetched.
	fetchedHeight protocol.Height
	fetchedAt     time.Time
	// reachedRequestTime is the latest Report.RequestedAt whose height the node has reached. Since steadySince, that
	// time has never expired, so the node would have kept a lease.
	reachedRequestTime, steadySince time.Time
	// unreached holds the unexpired reports above certifiedHeight.
	unreached []Report
	// lag compares this node with certificates of q votes. While f validators are down, those wait
	// for the slowest of the rest, so probeLag compares it with the less frequent probes.
	lag, probeLag lagDetector
	isStopped     bool
	// hasLostData is set from RecordDataLoss until RecordRecovery, which sets recoveredHeight.
	hasLostData     bool
	recoveredHeight protocol.Height
	// isRecovering is hasLostData, unless the node has become a follower since.
	isRecovering bool
}

// NewMonitor returns the monitor of a node that does not answer yet.
func NewMonitor(config Config) *Monitor {
	m := &Monitor{config: config, startHeight: config.GetFinalizedHeight(), certifiedAt: config.Now()}
	m.SetBlockInterval(config.BlockInterval)
	return m
}

// SetBlockInterval takes the interval of a new epoch, and discards the measurement of the previous one.
func (m *Monitor) SetBlockInterval(interval time.Duration) {
	m.blockInterval.Store(int64(interval))
	m.measuredInterval.Store(0)
}

// CountBlocks returns the number of block intervals in duration, rounded up.
func (m *Monitor) CountBlocks(duration time.Duration) protocol.Height {
	interval := time.Duration(m.blockInterval.Load())
	return protocol.Height((duration + interval - 1) / interval)
}

// GetHeights returns the current heights.
func (m *Monitor) GetHeights() Heights {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.readHeights()
}

// IsQuorumAhead reports whether q validators have executed a block that this node has neither finalized nor executed.
func (m *Monitor) IsQuorumAhead() bool {
	heights := m.GetHeights()
	return heights.Quorum > max(heights.Finalized, heights.Executed)
}

// HasChainStarted reports whether this node knows of a block after the genesis.
func (m *Monitor) HasChainStarted() bool {
	heights := m.GetHeights()
	return max(heights.Finalized, heights.Network, heights.Quorum) > 0
}

func (m *Monitor) readHeights() Heights {
	return Heights{
		Executed: m.config.GetExecutedHeight(), Finalized: m.config.GetFinalizedHeight(),
		Certified: m.certifiedHeight, Network: m.networkHeight, Quorum: m.lag.quorumHeight,
	}
}

// GetState returns the current state.
func (m *Monitor) GetState() pinapi.NodeState {
	state, _ := m.checkEpochs(m.getProgressState())
	return state
}

// checkEpochs replaces a state in which the node would answer, if Config.CheckEpochs fails.
func (m *Monitor) checkEpochs(state pinapi.NodeState) (pinapi.NodeState, error) {
	if state != pinapi.StateSyncing && state != pinapi.StateStalled && m.config.CheckEpochs != nil {
		if err := m.config.CheckEpochs(); err != nil {
			return pinapi.StateSyncing, err
		}
	}
	return state, nil
}

func (m *Monitor) getProgressState() pinapi.NodeState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now, heights := m.config.Now(), m.readHeights()
	hasLease := m.hasAnswered() && !m.isExpired(m.leaseStart, now)
	hasProgress, hasWork := !m.isExpired(m.certifiedAt, now), heights.Finalized > heights.Executed
	switch {
	case hasLease && hasWork && (!hasProgress || heights.Finalized-heights.Executed > m.CountBlocks(minBacklog)):
		return pinapi.StateBacklog
	case !hasProgress && !hasWork && heights.Network <= heights.Executed:
		return pinapi.StateStalled
	case !hasLease || !hasProgress:
		return pinapi.StateSyncing
	case m.IsLagging():
		return pinapi.StateLagging
	default:
		return pinapi.StateCurrent
	}
}

// CheckCurrent returns an error that wraps errkind.ErrUnavailable while the node must not present
// its certified block as the latest.
func (m *Monitor) CheckCurrent() error {
	var cause string
	state, err := m.checkEpochs(m.getProgressState())
	if err != nil {
		return err
	}
	switch state {
	case pinapi.StateSyncing:
		cause = "this node is catching up or cut off"
	case pinapi.StateStalled:
		cause = "no new block arrives: the network has no quorum, or this node is catching up or cut off"
	default:
		return nil
	}
	if m.config.CheckEpochEnd != nil {
		if err := m.config.CheckEpochEnd(); err != nil {
			return err
		}
	}
	heights := m.GetHeights()
	return errkind.Unavailablef("%s: its certified height is %d and its finalized height is %d", cause, heights.Certified, heights.Finalized)
}

// IsLagging reports whether the node persistently executes blocks after a quorum of validators.
func (m *Monitor) IsLagging() bool { return m.isLagging.Load() }

// isLeaseExpiring reports whether less than half of the lease remains.
func (m *Monitor) isLeaseExpiring() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.config.Now().Sub(m.leaseStart) > m.getLeaseDuration()/2
}

// getLeaseDuration returns the validity of a lease and of a certificate.
func (m *Monitor) getLeaseDuration() time.Duration {
	return max(MinLeaseDuration, leaseBlockIntervals*time.Duration(max(m.blockInterval.Load(), m.measuredInterval.Load())))
}

// isExpired also checks the wall clock, because the monotonic one stops while a machine is suspended.
func (m *Monitor) isExpired(start, now time.Time) bool {
	return max(now.Sub(start), now.Round(0).Sub(start)) >= m.getLeaseDuration()
}

// RecordReport renews the lease once the node has certified the height of report.
func (m *Monitor) RecordReport(report Report) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unreached = append(m.unreached, report)
	m.renewLease(m.config.Now())
}

// RecordBlockInterval takes the validators' interval as a follower measures it. A validator's Config has the network's.
func (m *Monitor) RecordBlockInterval(interval time.Duration) {
	m.measuredInterval.Store(int64(interval))
}

// GetProbedHeight returns a height that f+1 validators have shown according to one round, or 0. It may fall.
func (m *Monitor) GetProbedHeight() protocol.Height { return protocol.Height(m.probedHeight.Load()) }

// RecordCertified takes a new certified height, which readers must already see.
func (m *Monitor) RecordCertified(height protocol.Height) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.certifiedHeight, m.certifiedAt = height, m.config.Now()
	m.renewLease(m.certifiedAt)
	m.applyConfirmations(m.certifiedAt)
}

func (m *Monitor) renewLease(now time.Time) {
	m.unreached = slices.DeleteFunc(m.unreached, func(pending Report) bool {
		if pending.Height > m.certifiedHeight {
			return m.isExpired(pending.RequestedAt, now)
		}
		if pending.MatchesHistory != nil && !pending.MatchesHistory() {
			return true
		}
		if m.isExpired(m.reachedRequestTime, now) {
			m.steadySince = now
		}
		if pending.RequestedAt.After(m.reachedRequestTime) {
			m.reachedRequestTime = pending.RequestedAt
		}
		isSteady := m.isExpired(m.steadySince, now)
		if pending.RequestedAt.After(m.leaseStart) && (!m.isExpired(m.leaseStart, now) || now.Sub(pending.ReceivedAt) <= maxRejoinLag || isSteady) {
			m.leaseStart = pending.RequestedAt
		}
		return true
	})
}

// RecordNetworkHeight sets Heights.Network. It may fall, once a validator stops claiming a false height.
func (m *Monitor) RecordNetworkHeight(height protocol.Height) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.networkHeight = height
}

// RecordProgress takes the highest height with q checkpoint votes. It must be called as soon as that
// height or the executed one rises.
func (m *Monitor) RecordProgress(quorumHeight protocol.Height) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.updateLag(quorumHeight, m.probeLag.quorumHeight)
}

// RecordProbe takes the ascending heights in the replies to one probe so far, and the number of
// validators that are expected to reply. The node is compared with two thirds of those. They must
// also be a majority of all validators, since after a stall only faulty ones may reply.
func (m *Monitor) RecordProbe(heights []protocol.Height, activeCount, validatorCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	threshold := max((2*activeCount+2)/3, validatorCount/2+1)
	if index := len(heights) - threshold; index >= 0 && heights[index] > m.probeLag.quorumHeight {
		m.updateLag(m.lag.quorumHeight, heights[index])
	}
}

func (m *Monitor) updateLag(quorumHeight, probedHeight protocol.Height) {
	now, executedHeight := m.config.Now(), m.config.GetExecutedHeight()
	if m.isExpired(m.leaseStart, now) {
		m.lag.samples, m.probeLag.samples = nil, nil // The lag during catch-up does not predict the lag after it.
	}
	if probedHeight > m.probeLag.quorumHeight && probedHeight <= executedHeight {
		m.probeLag.samples = nil // Probes are rare, so one without lag ends it.
	}
	m.lag.recordHeights(quorumHeight, executedHeight, now)
	m.probeLag.recordHeights(probedHeight, executedHeight, now)
	m.isLagging.Store(m.lag.isLagging || m.probeLag.isLagging)
}

// ResetLag discards the lag samples, because the node has become a follower and receives no more.
func (m *Monitor) ResetLag() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lag, m.probeLag = lagDetector{quorumHeight: m.lag.quorumHeight}, lagDetector{}
	m.isLagging.Store(false)
	m.isRecovering = false
}

// RecordStop ends the lease for good, because the node no longer compares its results with certificates.
func (m *Monitor) RecordStop() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isStopped = true
}
