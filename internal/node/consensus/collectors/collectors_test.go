package collectors

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

func TestLocatorsFindTheRegionsAndDropAStoppedValidator(t *testing.T) {
	const validatorCount, regionCount = 9, 3
	readClock := func(index int, now time.Duration) time.Duration { return now + time.Duration(index)*time.Hour }
	var locators []*Locator
	for index := range validatorCount {
		locators = append(locators, NewLocator(validatorCount, quorum.ValidatorIndex(index), readClock(index, 0)))
	}
	require.Equal(t, NewSingletonGroups(validatorCount), locators[0].BuildGroups(0))
	var now time.Duration
	for firstRunning, expected := range []Groups{{{0, 3, 6}, {1, 4, 7}, {2, 5, 8}}, {{1, 4, 7}, {2, 5, 8}, {3, 6}}} {
		for range 5 {
			for from := firstRunning; from < validatorCount; from++ {
				now += ProbeInterval / validatorCount
				locators[from].SendProbes(readClock(from, now), func(to quorum.ValidatorIndex, probe Probe) {
					delay := 20 * time.Millisecond
					if from%regionCount == int(to)%regionCount {
						delay = 5 * time.Millisecond
					}
					locators[to].AddProbe(readClock(int(to), now+delay), quorum.ValidatorIndex(from), probe)
				})
			}
		}
		for index := firstRunning; index < validatorCount; index++ {
			groups := locators[index].BuildGroups(readClock(index, now))
			for _, group := range groups {
				slices.Sort(group)
			}
			require.Equal(t, expected, groups)
		}
	}
}

func TestCollectorsComeFromEveryGroupAndRotateEvenly(t *testing.T) {
	const roundCount = 3000
	large := slices.Concat(NewSingletonGroups(30)...)
	groups, counts := Groups{large, {30, 31}}, make([]int, 32)
	for round := range uint64(roundCount) {
		selected := groups.ListCollectors(round)
		require.Len(t, selected, collectorCount)
		for _, collector := range selected {
			counts[collector]++
		}
	}
	require.Equal(t, []int{roundCount, roundCount}, counts[30:])
	for _, count := range counts[:30] {
		require.InEpsilon(t, roundCount*(collectorCount-2)/len(large), count, 0.2)
	}
}

func FuzzProbe(f *testing.F) {
	f.Add(make([]byte, probeBytes))
	f.Add(slices.Repeat([]byte{0xff}, probeBytes))
	f.Fuzz(func(t *testing.T, message []byte) {
		service := &Service{startedAt: time.Now(), locator: NewLocator(4, 0, -responseTimeout)}
		var groups Groups
		_ = costtest.Check(t, len(message), func() error {
			service.receiveProbe(3, message)
			groups = service.locator.BuildGroups(0)
			return nil
		})
		require.Contains(t, [][]quorum.ValidatorIndex{{0}, {0, 3}}, slices.Concat(groups...))
	})
}
