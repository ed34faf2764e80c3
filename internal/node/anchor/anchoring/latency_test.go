package anchoring

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
)

var studySeedCount = flag.Int("study.seeds", 0, "number of seeds for each row of TestLatencyStudy; 0 skips it")

// measurement accumulates the results of simulations.
type measurement struct {
	latencies []int
	// blockCount counts external blocks, and anchoredBlockCount those with at least one anchor.
	blockCount, anchoredBlockCount, anchorCount int
	totalFee                                    int64
}

// addRun simulates blockCount Poisson blocks after a warm-up, with the first f validators in faultKind.
func (m *measurement) addRun(t *testing.T, scenario scenario, faultKind fault, blockCount int) {
	s := newSimulation(t, getSharedFixture(t, scenario.validatorCount), scenario)
	s.fundWallets(s.validators...)
	for _, v := range s.validators[:s.Network.ValidatorSet.MaxFaulty()] {
		v.fault = faultKind
	}
	s.mineBlocks(5)
	m.addBlocks(t, s, blockCount)
}

// addBlocks continues s for blockCount Poisson blocks.
func (m *measurement) addBlocks(t *testing.T, s *simulation, blockCount int) {
	firstLocalHeight, firstExternalHeight := s.finalized.Height, s.Tip.Ref.Height
	s.minePoissonBlocks(blockCount)
	for _, block := range s.Tip.ListBlocksAbove(firstExternalHeight) {
		entries := s.minedByBlock[block.Ref.Hash]
		m.blockCount++
		m.anchoredBlockCount += min(len(entries), 1)
		m.anchorCount += len(entries)
		for _, entry := range entries {
			m.totalFee += entry.fee
		}
	}
	lastLocalHeight := s.finalized.Height
	for drainCount := 0; s.getSuperfinalHeight() < lastLocalHeight; drainCount++ {
		require.Less(t, drainCount, 50, "superfinality has stalled")
		s.minePoissonBlocks(1)
	}
	m.latencies = append(m.latencies, s.latencies[firstLocalHeight:lastLocalHeight]...)
	slices.Sort(m.latencies)
}

func (m *measurement) getPercentile(percent int) int {
	return m.latencies[(len(m.latencies)-1)*percent/100]
}

func (m *measurement) String() string {
	blockCount := float64(m.blockCount)
	return fmt.Sprintf("latency min %d, p50 %d, p99 %d, max %d; %.0f%% of blocks anchored; per block %.2f anchors, %.0f sat",
		m.getPercentile(0), m.getPercentile(50), m.getPercentile(99), m.getPercentile(100),
		100*float64(m.anchoredBlockCount)/blockCount, float64(m.anchorCount)/blockCount, float64(m.totalFee)/blockCount)
}

var faultByName = map[string]fault{"healthy": faultNone, "crashed": faultCrashed, "paused": faultPaused, "lying": faultLying}

func TestLatencyMeetsTargetWithFaultyValidators(t *testing.T) {
	t.Parallel()
	for name, faultKind := range faultByName {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var m measurement
			m.addRun(t, scenario{validatorCount: 7, seed: 1, settings: publisher.DefaultSettings()}, faultKind, 100)
			require.GreaterOrEqual(t, m.getPercentile(0), 9, m.String())
			require.LessOrEqual(t, m.getPercentile(99), 13, m.String())
			require.Less(t, m.anchorCount, m.blockCount*5/4, m.String())
		})
	}
}

// TestLatencyStudy prints the figures of journal/decisions/lag-and-anchoring.md.
func TestLatencyStudy(t *testing.T) {
	const blocksPerSeed = 400
	if *studySeedCount == 0 {
		t.Skip("set -study.seeds to run")
	}
	for option, edit := range map[string]func(*scenario){
		"default":           func(*scenario) {},
		"validators=150":    func(s *scenario) { s.validatorCount = 150 },
		"no_backups":        func(s *scenario) { s.settings.BackupDelay.Duration = time.Hour },
		"backup_delay=1s":   func(s *scenario) { s.settings.BackupDelay.Duration = time.Second },
		"backup_delay=50ms": func(s *scenario) { s.settings.BackupDelay.Duration = 50 * time.Millisecond },
		"no_announcements":  func(s *scenario) { s.dropsAnnouncements = true },
		"interval_blocks=2": func(s *scenario) { s.settings.IntervalBlocks = 2 },
		"interval_blocks=4": func(s *scenario) { s.settings.IntervalBlocks = 4 },
		"watch_pin":         func(s *scenario) { s.tipLag = 3 },
	} {
		for name, faultKind := range faultByName {
			t.Run(option+"/"+name, func(t *testing.T) {
				t.Parallel()
				var m measurement
				for seed := range uint64(*studySeedCount) {
					scenario := scenario{validatorCount: 16, seed: 100 + seed, settings: publisher.DefaultSettings()}
					edit(&scenario)
					m.addRun(t, scenario, faultKind, blocksPerSeed)
				}
				t.Log(t.Name(), m.String())
			})
		}
	}
}
