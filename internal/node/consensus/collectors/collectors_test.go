package collectors

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/quorum/quorumtest"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

func TestLocatorsFindTheRegionsAndDropAStoppedValidator(t *testing.T) {
	const validatorCount, regionCount = 9, 3
	readClock := func(index int, now time.Duration) time.Duration { return now + time.Duration(index)*time.Hour }
	set, _ := quorumtest.NewSet(validatorCount)
	var locators []*Locator
	for index := range validatorCount {
		locators = append(locators, NewLocator(set, quorum.ValidatorIndex(index), readClock(index, 0)))
	}
	require.Equal(t, NewTopology(validatorCount), locators[0].BuildTopology(0))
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
			groups := locators[index].BuildTopology(readClock(index, now)).Groups
			for _, group := range groups {
				slices.Sort(group)
			}
			require.Equal(t, expected, groups)
		}
	}
}

func TestValidatorIsRemoteOnlyIfAQuorumClaimsToBeNearer(t *testing.T) {
	const now, roundTrip = time.Minute, 150 * time.Millisecond
	set, _ := quorumtest.NewSet(10)
	for nearerCount := range set.Size() {
		locator := NewLocator(set, 0, 0)
		for peer := 1; peer < set.Size(); peer++ {
			probe := Probe{Echo: now - roundTrip, QuorumRoundTrip: roundTrip - remoteMargin}
			if peer > nearerCount {
				probe.QuorumRoundTrip++
			}
			locator.AddProbe(now, quorum.ValidatorIndex(peer), probe)
			locator.AddProbe(now, quorum.ValidatorIndex(peer), probe)
			locator.AddProbe(now+time.Second, quorum.ValidatorIndex(peer), probe) // A sample under load changes nothing.
		}
		require.Equal(t, nearerCount >= set.Quorum(), locator.BuildTopology(now+time.Second).IsRemote, "%d are nearer", nearerCount)
	}
}

// isEverRemote lets the peers of validator 0 claim a short round trip, and delays their probe of each second by getDelay.
func isEverRemote(getDelay func(second int) time.Duration) bool {
	set, _ := quorumtest.NewSet(4)
	locator := NewLocator(set, 0, 0)
	for second := range 100 {
		now := time.Duration(second+3) * time.Second
		for peer := quorum.ValidatorIndex(1); peer < 4; peer++ {
			// Each sample is longer than the last, so that none renews the shortest one.
			locator.AddProbe(now, peer, Probe{Echo: now - getDelay(second) - time.Duration(second+1)*time.Microsecond, QuorumRoundTrip: time.Millisecond})
		}
		if locator.BuildTopology(now).IsRemote {
			return true
		}
	}
	return false
}

func TestOnlyALastingDelayMakesAValidatorRemote(t *testing.T) {
	for firstSecond := range 65 {
		delaySeconds := func(secondCount int) func(int) time.Duration {
			return func(second int) time.Duration {
				if second >= firstSecond && second < firstSecond+secondCount {
					return 2 * remoteMargin
				}
				return 0
			}
		}
		assert.False(t, isEverRemote(delaySeconds(2)), "two late probes from second %d on", firstSecond)
		assert.True(t, isEverRemote(delaySeconds(35)), "35 late probes from second %d on", firstSecond)
	}
}

// The last 49 validators each claim a group of their own.
func TestCollectorsComeFromEveryLargeGroupAndRotateEvenly(t *testing.T) {
	const roundCount, validatorCount = 10_000, 150
	singletons := NewTopology(validatorCount).Groups
	topology := Topology{Groups: append(Groups{slices.Concat(singletons[:60]...), slices.Concat(singletons[60:101]...)}, singletons[101:]...)}
	counts, missedRoundCount := make([]int, validatorCount), 0
	for round := range uint64(roundCount) {
		selected := topology.ListCollectors(round)
		require.Len(t, selected, collectorCount)
		for _, collector := range selected {
			counts[collector]++
		}
		if !slices.ContainsFunc(selected, func(collector quorum.ValidatorIndex) bool { return slices.Contains(topology.Groups[1], collector) }) {
			missedRoundCount++
		}
	}
	require.Less(t, missedRoundCount, roundCount/1000)
	for _, count := range counts {
		require.InEpsilon(t, roundCount*collectorCount/validatorCount, count, 0.2)
	}
}

func TestRelaysAreNearThenFarThenUnresponsive(t *testing.T) {
	topology := Topology{Groups: Groups{{0, 1, 2, 3}, {4, 5}}, NearPeers: []quorum.ValidatorIndex{0, 2, 3}}
	relays := topology.SelectRelays(rand.New(rand.NewPCG(1, 2)), 7, 1, 2, 7)
	require.ElementsMatch(t, []quorum.ValidatorIndex{0, 2, 3}, []quorum.ValidatorIndex{relays[0], relays[1], relays[4]})
	require.ElementsMatch(t, []quorum.ValidatorIndex{4, 5}, relays[2:4])
	require.Equal(t, []quorum.ValidatorIndex{6}, relays[5:])
}

func FuzzProbe(f *testing.F) {
	set, _ := quorumtest.NewSet(4)
	f.Add(make([]byte, probeBytes))
	f.Add(slices.Repeat([]byte{0xff}, probeBytes))
	f.Fuzz(func(t *testing.T, message []byte) {
		service := &Service{startedAt: time.Now(), locator: NewLocator(set, 0, -responseTimeout)}
		var groups Groups
		_ = costtest.Check(t, len(message), func() error {
			service.receiveProbe(3, message)
			groups = service.locator.BuildTopology(0).Groups
			return nil
		})
		require.Contains(t, [][]quorum.ValidatorIndex{{0}, {0, 3}}, slices.Concat(groups...))
	})
}

func TestCertificateComesFromTheOwnGroupAndTwoOtherCollectors(t *testing.T) {
	topologies := measureTopologies(func(_, _ quorum.ValidatorIndex, _ *Probe) {})
	for round := range uint64(20) {
		localCounts, otherCounts := make([]int, networkSize), make([]int, networkSize)
		for sender := range quorum.ValidatorIndex(networkSize) {
			recipients := topologies[sender].ListCertificateRecipients(round, sender, networkSize)
			if !slices.Contains(topologies[0].ListCollectors(round), sender) {
				require.Empty(t, recipients)
				continue
			}
			nearCount := len(topologies[sender].NearPeers)
			require.ElementsMatch(t, topologies[sender].NearPeers, recipients[:nearCount])
			localCounts[sender]++
			for _, peer := range recipients[:nearCount] {
				localCounts[peer]++
			}
			for _, peer := range recipients[nearCount:] {
				otherCounts[peer]++
			}
		}
		for index := range networkSize {
			require.Equal(t, max(minSenderCount-localCounts[index], minOtherSenderCount), otherCounts[index], "round %d, validator %d", round, index)
		}
	}
}

func TestValidatorWithoutANearCollectorGetsTheCertificateFromAll(t *testing.T) {
	const validatorCount, isolated, unresponsive = 150, 148, 149
	topology := Topology{Groups: Groups{slices.Concat(NewTopology(isolated).Groups...), {isolated}}}
	selected := topology.ListCollectors(1)
	require.NotContains(t, selected, quorum.ValidatorIndex(isolated))
	for _, collector := range selected {
		require.Subset(t, topology.ListCertificateRecipients(1, collector, validatorCount), []quorum.ValidatorIndex{isolated, unresponsive})
	}
}

// Regions 0 and 1 have a quorum.
func TestShardsGoFirstToTheDistantPartOfTheNearestQuorum(t *testing.T) {
	const relay = 60
	var regions []quorum.ValidatorIndex
	recipients := measureTopologies(func(_, _ quorum.ValidatorIndex, _ *Probe) {})[relay].ListShardRecipients(1, relay, networkSize)
	for _, peer := range recipients {
		regions = append(regions, peer%3)
	}
	require.Equal(t, []quorum.ValidatorIndex{1, 0, 2}, slices.Compact(regions))
	require.ElementsMatch(t, slices.Concat(NewTopology(networkSize).Groups...), append(recipients, relay))
}
