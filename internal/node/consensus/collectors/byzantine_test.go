package collectors

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/quorum/quorumtest"
)

// The first byzantineCount validators are Byzantine. The region of a validator is its index modulo 3.
const networkSize, byzantineCount = 150, 49

// measureTopologies lets editProbe change each probe of a Byzantine validator.
func measureTopologies(editProbe func(from, to quorum.ValidatorIndex, probe *Probe)) (topologies []Topology) {
	roundTripsMs := [3][3]time.Duration{{1, 40, 110}, {40, 1, 150}, {110, 150, 1}}
	set, _ := quorumtest.NewSet(networkSize)
	var locators []*Locator
	for index := range quorum.ValidatorIndex(networkSize) {
		locators = append(locators, NewLocator(set, index, 0))
	}
	now := ProbeInterval
	for ; now <= 5*ProbeInterval; now += ProbeInterval {
		for from := range quorum.ValidatorIndex(networkSize) {
			locators[from].SendProbes(now, func(to quorum.ValidatorIndex, probe Probe) {
				if from < byzantineCount {
					editProbe(from, to, &probe)
				}
				locators[to].AddProbe(now+roundTripsMs[from%3][to%3]*time.Millisecond/2, from, probe)
			})
		}
	}
	for _, locator := range locators {
		topologies = append(topologies, locator.BuildTopology(now))
	}
	return topologies
}

func TestByzantineProbesCannotMakeACentralLeaderResign(t *testing.T) {
	for index, topology := range measureTopologies(func(_, _ quorum.ValidatorIndex, _ *Probe) {}) {
		require.Equal(t, index%3 == 2, topology.IsRemote, "validator %d", index)
	}
	const leader = 60
	topologies := measureTopologies(func(_, to quorum.ValidatorIndex, probe *Probe) {
		if probe.QuorumRoundTrip = 1; to == leader {
			probe.Echo -= 200 * time.Millisecond
		}
	})
	require.False(t, topologies[leader].IsRemote)
}

// Validator 0 appears near only to the leader, which then names another group than its honest neighbors do.
func TestByzantineProbesCannotCaptureTheNearRelays(t *testing.T) {
	const leader, nearCount, relayCount, dataShardCount = 60, 29, 50, 21
	topology := measureTopologies(func(from, to quorum.ValidatorIndex, probe *Probe) {
		if probe.Group = from; to == leader && from < nearCount {
			probe.Group, probe.Echo = 0, time.Hour
		} else {
			probe.Echo -= 200 * time.Millisecond
		}
	})[leader]
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		relays := topology.SelectRelays(random, networkSize, leader, nearCount, relayCount)
		honestRelays := slices.DeleteFunc(relays, func(relay quorum.ValidatorIndex) bool { return relay < byzantineCount })
		require.GreaterOrEqual(t, len(honestRelays), dataShardCount)
	}
}
