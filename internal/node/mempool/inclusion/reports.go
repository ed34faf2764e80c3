package inclusion

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// Each validator times only a sample of the transactions, and a term ends only if almost all honest ones complain. So a
// validator reports a long wait to all others, and adopts a wait that f+1 and a margin of f/3 have reported.
const (
	// A report is one item: the leader's index in 2 bytes, then the wait in nanoseconds in 8, both big-endian.
	reportBytes = 10
)

// CountRequiredReports returns the number of validators whose wait all others adopt.
func CountRequiredReports(validators *quorum.Set) int {
	return validators.WeakQuorum() + max((validators.MaxFaulty()+2)/3, 1)
}

type waitReport struct {
	wait time.Duration
	time time.Time
}

func (r waitReport) getWait(now time.Time) time.Duration {
	if now.Sub(r.time) >= witnessedLifetime {
		return 0
	}
	return max(r.wait, 0)
}

// reportWait reports a wait above the inclusion deadline, and again at each doubling of that deadline.
func (m *Monitor) reportWait(now time.Time, longest *witnessedTransaction, wait time.Duration) {
	if wait <= leadership.InclusionDeadline {
		return
	}
	previous, deadline := &m.reports[m.config.Self], leadership.InclusionDeadline
	for deadline < previous.wait {
		deadline *= 2
	}
	if wait > deadline || now.Sub(previous.time) >= witnessedLifetime/4 {
		*previous = waitReport{wait, now}
		m.config.Logger.Info("the leader omits a late transaction", "leader", m.leaders[0], "hash", longest.Hash(), "sender", longest.Sender, "nonce", longest.Nonce(),
			"tip", longest.tip, "first_height", longest.firstHeight, "height", m.head.Height(), "idle", longest.idle, "order", longest.order)
		report := binary.BigEndian.AppendUint16(nil, uint16(m.leaders[0]))
		m.environment.SendItems(mempool.KindWaitReport, [][]byte{binary.BigEndian.AppendUint64(report, uint64(wait))}, m.listPeers()...)
	}
}

func (m *Monitor) receiveReport(from quorum.ValidatorIndex, items [][]byte) error {
	if len(items) != 1 || len(items[0]) != reportBytes {
		return errkind.Invalidf("a wait report is not one item of %d bytes", reportBytes)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isValidator(from) && slices.Contains(m.leaders, quorum.ValidatorIndex(binary.BigEndian.Uint16(items[0]))) {
		m.reports[from] = waitReport{time.Duration(binary.BigEndian.Uint64(items[0][2:])), m.config.Now()}
		m.wait.Store(max(m.wait.Load(), int64(m.computeAdoptedWait(m.config.Now()))))
	}
	return nil
}

// computeAdoptedWait returns the longest wait that enough validators have reported, or 0.
func (m *Monitor) computeAdoptedWait(now time.Time) time.Duration {
	var waits []time.Duration
	for _, report := range m.reports {
		if wait := report.getWait(now); wait > 0 {
			waits = append(waits, wait)
		}
	}
	requiredCount := CountRequiredReports(m.config.Network.ValidatorSet)
	if m.isLagging.Load() { // It cannot add its own report, which the margin may need.
		requiredCount = m.config.Network.ValidatorSet.WeakQuorum()
	}
	if len(waits) < requiredCount {
		return 0
	}
	slices.Sort(waits)
	return waits[len(waits)-requiredCount]
}
