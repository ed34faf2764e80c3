package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/simulation"
	"github.com/pinchain/pinchain/internal/simulation/pathcheck"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

type (
	scenario = simulation.Scenario
	stream   = simulation.Stream
	fault    = simulation.Fault
)

const (
	second  = time.Second
	idleTip = simulation.IdleTip
)

// pathCase is a scenario in which all five properties must hold.
type pathCase struct {
	scenario
	// check, unless nil, adds the requirements of the case.
	check func(testing.TB, simulation.Result)
	// knownFailure, unless empty, matches each way in which the node's path fails the case.
	knownFailure string
	// ceiling bounds the knownFailure, which needs one.
	ceiling func(testing.TB, simulation.Result)
	// extraSeedCount adds seeds to a case whose failure depends on the leader order.
	extraSeedCount uint64
	// minSeed raises the first seed, for a failure that lower ones do not show.
	minSeed uint64
}

func repeatMachine(count, coreCount int, speed float64) []simulation.Machine {
	return slices.Repeat([]simulation.Machine{{CoreCount: coreCount, Speed: speed}}, count)
}

// drawClusterMachines returns VMs of 4 cores, whose speeds differ by up to 2x.
func drawClusterMachines(count int) (machines []simulation.Machine) {
	random := rand.New(rand.NewPCG(*firstSeed, 0))
	for range count {
		machines = append(machines, simulation.Machine{CoreCount: 4, Speed: 0.6 + 0.3*(random.Float64()+random.Float64())})
	}
	return machines
}

// newUsers returns the mission load, at the suggested tip.
func newUsers(duration time.Duration) stream {
	return stream{Name: "users", To: duration, Rate: missionRate, Tip: idleTip, OutbidPercent: 100}
}

func newBots(from, to time.Duration) stream {
	return stream{Name: "bots", From: from, To: to, Rate: 22_000, SenderCount: 10, Tip: 10 * idleTip, OutbidPercent: 200}
}

// newMission returns 10 validators in three regions with the mission load, the other streams and faults.
func newMission(duration time.Duration, streams []stream, faults ...fault) scenario {
	return scenario{
		Machines: repeatMachine(smallValidatorCount, 4, 1), HasRegions: true, TransactionScale: 8,
		Duration: duration, Streams: append([]stream{newUsers(duration)}, streams...), Faults: faults,
	}
}

func editScenario(edited scenario, edit func(*scenario)) scenario {
	edit(&edited)
	return edited
}

// newLiars returns f of 10 validators, among them the leader and its successor.
func newLiars(to time.Duration, lies simulation.PayloadLies) fault {
	return fault{From: 2 * second, To: to, Count: 3, LeaderCount: 2, PayloadLies: lies}
}

// newAttackers returns f of 10 validators other than the leader and its successor.
func newAttackers(to time.Duration, lie simulation.PoolLie) fault {
	return fault{From: second, To: to, SkippedLeaderCount: 2, LeaderCount: 3, PoolLies: []simulation.PoolLie{lie}}
}

// requireP99 bounds the latency of one stream from start to the end of the load. A failed transaction counts as infinite.
func requireP99(name string, start, limit time.Duration) func(testing.TB, simulation.Result) {
	return func(t testing.TB, result simulation.Result) {
		if window := result.MeasureWindow(start, result.Duration, name); window.P99 > limit || window.P99 == 0 {
			t.Errorf("the p99 of %s exceeds %s in %s", name, limit, window)
		}
	}
}

// requireMaxLatency bounds the latency of every transaction of one stream.
func requireMaxLatency(name string, limit time.Duration) func(testing.TB, simulation.Result) {
	return func(t testing.TB, result simulation.Result) {
		var longest time.Duration
		for _, submission := range result.Submissions {
			if submission.Stream == name {
				longest = max(longest, submission.AnsweredAt-submission.SubmittedAt)
			}
		}
		if longest > limit || longest == 0 {
			t.Errorf("the longest wait of %s is %s, expected at most %s", name, longest, limit)
		}
	}
}

// requireNoFailure requires a receipt for every transaction of one stream, without a refusal.
func requireNoFailure(name string) func(testing.TB, simulation.Result) {
	return func(t testing.TB, result simulation.Result) {
		if window := result.MeasureWindow(0, result.Duration, name); window.FailedCount > 0 || window.P99 == 0 {
			t.Errorf("transactions of %s failed in %s", name, window)
		}
	}
}

// requireProperties requires all five within limits.
func requireProperties(limits pathcheck.Limits) func(testing.TB, simulation.Result) {
	return func(t testing.TB, result simulation.Result) {
		require.NoError(t, result.CheckWithin(limits, pathcheck.ListProperties()...), "limits %+v", limits)
	}
}

func requireMaxFailures(name string, limit int) func(testing.TB, simulation.Result) {
	return func(t testing.TB, result simulation.Result) {
		window := result.MeasureWindow(0, result.Duration, name)
		require.LessOrEqual(t, window.FailedCount, limit, "failed transactions of %s in %s", name, window)
	}
}

func requireAll(checks ...func(testing.TB, simulation.Result)) func(testing.TB, simulation.Result) {
	return func(t testing.TB, result simulation.Result) {
		for _, check := range checks {
			check(t, result)
		}
	}
}

func requireMinimumBaseFee(t testing.TB, result simulation.Result) {
	for _, block := range result.Blocks {
		if minimum := protocol.GetCurrentRules().MinBaseFee; block.BaseFee > int64(minimum)*11/10 {
			t.Errorf("the base fee is %d at %s, expected about %d", block.BaseFee, block.FinalizedAt, minimum)
			return
		}
	}
}

// requireNoMintedBudget allows the budget that can be saved, and one overdraft.
func requireNoMintedBudget(t testing.TB, result simulation.Result) {
	var work time.Duration
	for _, block := range result.Blocks {
		for _, paid := range block.Transactions {
			work += paid.Work
		}
		if work > block.FinalizedAt+second {
			t.Errorf("the blocks up to %s hold the budget of %s", block.FinalizedAt, work)
			return
		}
	}
}

func requireSuccessionMemory(t testing.TB, result simulation.Result) {
	hasLed := make(map[int]bool)
	for _, term := range result.Terms {
		if term.IsFaulty && hasLed[term.Leader] {
			t.Errorf("the replaced validator %d leads again at %s", term.Leader, term.StartedAt)
			return
		}
		hasLed[term.Leader] = term.IsFaulty && !term.IsHandover
	}
	if window := result.MeasureWindow(0, result.Duration); window.MaxBlockGap > 5*second {
		t.Errorf("the longest block gap exceeds 5 s in %s", window)
	}
}

func newRollingRestart(rulesVersion uint32) pathCase {
	var restarts []fault
	for index := range time.Duration(4) {
		restarts = append(restarts, fault{From: (1 + 3*index) * second, To: (2 + 3*index) * second, LeaderCount: 1, Crashes: true})
	}
	return pathCase{
		scenario: editScenario(newMission(12*second, nil, restarts...), func(c *scenario) { c.RulesVersion = rulesVersion }),
		check:    requireP99("users", 0, 4*second),
	}
}

func newRepeatedOverloads() scenario {
	c := scenario{Machines: repeatMachine(smallValidatorCount, 2, 0.8), HasRegions: true, TransactionScale: 8, Duration: 48 * second}
	c.Streams = []stream{
		{Name: "users", To: c.Duration, Rate: 1000, Tip: idleTip},
		{Name: "highest tips", To: c.Duration, Rate: 100, Tip: 100 * idleTip, SenderCount: 100_000},
	}
	for start := 2 * second; start < c.Duration; start += 16 * second {
		c.Streams = append(c.Streams, stream{Name: "overload", From: start, To: start + 10*second, Rate: 7000, Tip: idleTip})
		c.Faults = append(c.Faults, fault{From: start + 3*second, To: start + 8*second, LeaderCount: 2, Hangs: true})
	}
	return c
}

// newResentBacklog returns ten costly leaders in a row, while the clients copy their transactions to further entry nodes.
func newResentBacklog() scenario {
	const count, duration = 31, 22 * second
	c := newMission(duration, nil, fault{From: second, To: 14 * second, Count: 10, LeaderCount: 1, ElectedCount: 9, PayloadLies: simulation.CostlyPayloads})
	c.Machines = slices.Repeat([]simulation.Machine{{CoreCount: 4, Speed: 1, LinkMegabits: 500}}, count)
	c.Streams[0].ResendTimeout = second
	return c
}

// newSlowValidation returns an overload and a change of leader on machines that execute at the rates, but validate at two thirds
// of them. A batch takes as long as a block, so a transaction must stand for only one.
func newSlowValidation(highestTips stream) scenario {
	const duration = 7 * second
	highestTips.To = duration
	overload := stream{Name: "overload", To: duration, Rate: 7000, Tip: idleTip, SenderCount: 300_000}
	c := newMission(duration, []stream{overload, highestTips}, fault{From: 3 * second, To: duration, LeaderCount: 1, Hangs: true})
	c.Machines, c.TransactionScale = slices.Repeat([]simulation.Machine{{CoreCount: 4, Speed: 1, ValidationWait: 220 * time.Microsecond}}, 7), 1
	return c
}

// newCostlyBurst returns a minute of the costliest work from senderCount wallets, beside users that need 30% of the budget.
func newCostlyBurst(senderCount int, tip int64) pathCase {
	const duration = 6 * second
	return pathCase{
		scenario: scenario{Machines: repeatMachine(4, 8, 1), TransactionScale: 16, Duration: duration, Streams: []stream{
			{Name: "users", To: duration, Rate: 0.3 * simulation.GetBudgetRate(), Tip: idleTip, SenderCount: 1_000_000},
			{Name: "wallets", From: second, BurstSize: 284, SenderCount: senderCount, Tip: tip, Work: simulation.CostliestWork, Callee: 1},
		}},
		check: requireAll(requireNoFailure("users"), requireMaxLatency("users", second)),
	}
}

// newCostlyTurns returns a backlog of transactions with 60 to 100% of the highest gas limit, and with four tips.
func newCostlyTurns() scenario {
	const duration = 20 * second
	c := scenario{Machines: repeatMachine(4, 4, 1), TransactionScale: 8, Duration: duration}
	for index, percent := range []int64{100, 60, 90, 80} {
		work := simulation.CostliestWork.Total * percent / 100
		c.Streams = append(c.Streams, stream{
			Name: "wallets", To: duration, Rate: 2, SenderCount: 4, Tip: int64(4-index) * idleTip, Work: protocol.Work{Total: work, Serial: work}, Callee: uint64(1 + index),
		})
	}
	return c
}

// newBusyKey returns one key that needs 30% of the budget, beside wallets that outbid it with five times the budget.
func newBusyKey() pathCase {
	const duration = 10 * second
	rate := 0.3 * simulation.GetBudgetRate()
	return pathCase{
		scenario: scenario{Machines: repeatMachine(4, 8, 1), TransactionScale: 16, Duration: duration, Streams: []stream{
			{Name: "key", To: duration, Rate: rate, SenderCount: 1, Tip: idleTip},
			{Name: "wallets", From: second, To: duration, Rate: 22, SenderCount: 64, Tip: 10 * idleTip, Work: simulation.CostliestWork, Callee: 1},
		}},
		check: func(t testing.TB, result simulation.Result) {
			window := result.MeasureWindow(4*second, duration, "key")
			require.Greater(t, float64(window.ReceiptsPerSecond), 0.9*rate, "%s", window)
		},
	}
}

// newSerialCensorship requires that no censoring leader gains from the backlog of its predecessors.
func newSerialCensorship() pathCase {
	const duration, leaderCount, maxTermDuration = 11 * second, 6, 1700 * time.Millisecond
	return pathCase{
		scenario: scenario{
			Machines: repeatMachine(3*leaderCount+1, 8, 1), TransactionScale: 32, Duration: duration,
			Streams: []stream{{Name: "users", To: duration, Rate: simulation.GetBudgetRate() / 2, Tip: idleTip, SenderCount: 50}},
			Faults:  []fault{{To: duration, Count: leaderCount, LeaderCount: 1, ElectedCount: leaderCount - 1, PoolLies: []simulation.PoolLie{simulation.CensorSender}}},
		},
		check: func(t testing.TB, result simulation.Result) {
			terms := slices.DeleteFunc(slices.Clone(result.Terms), func(term pathcheck.Term) bool { return !term.IsFaulty })
			require.Len(t, terms, leaderCount)
			for _, term := range terms {
				require.LessOrEqual(t, term.EndedAt-term.StartedAt, maxTermDuration, "term %+v", term)
			}
		},
	}
}

// listPathCases has basic loads and faults, three failures of real machines, and by their numbers the cases of
// journal/decisions/transaction-path-review.md.
func listPathCases() map[string]pathCase {
	regionB := []quorum.ValidatorIndex{5, 6, 7}
	overload := stream{Name: "overload", From: second, To: 10 * second, Rate: 15_000, Tip: idleTip}
	highestTips := stream{Name: "highest tips", To: 10 * second, Rate: 200, Tip: 100 * idleTip, SenderCount: 100_000}
	heavyWork := protocol.Work{Total: 3_570_000, Serial: 680_000, Bytes: 1530}
	hangingLeaders := newMission(9*second, []stream{newBots(second, 9*second)}, fault{From: 3 * second, To: 9 * second, LeaderCount: 2, Hangs: true})
	return map[string]pathCase{
		"healthy": {scenario: newMission(4*second, nil), check: requireP99("users", 0, 450*time.Millisecond)},
		"burst": {
			scenario: newMission(6*second, []stream{{Name: "burst", From: second, BurstSize: 6000, SenderCount: 1_000_000, Tip: idleTip}}),
			check:    requireP99("burst", 0, 2*second),
		},
		"overload": {
			scenario: newMission(10*second, []stream{overload, highestTips}),
			check:    requireAll(requireNoFailure("highest tips"), requireMaxLatency("highest tips", 600*time.Millisecond), requireMaxLatency("users", 3*second)),
		},
		"recovery after an overload": {
			scenario: newMission(11*second, []stream{{Name: "overload", From: second, To: 7 * second, Rate: 15_000, Tip: idleTip}, highestTips}),
			check: func(t testing.TB, result simulation.Result) {
				requireP99("users", 9*second, 400*time.Millisecond)(t, result)
				require.Zero(t, result.MeasureWindow(9*second, result.Duration).FailedCount)
			},
		},
		"overload on slow machines": {
			scenario: editScenario(newMission(10*second, []stream{{Name: "overload", From: second, To: 10 * second, Rate: 6000, Tip: idleTip}, highestTips}), func(c *scenario) {
				c.Machines = repeatMachine(smallValidatorCount, 4, 0.55)
			}),
			check: requireP99("highest tips", 0, 2*second),
		},
		"overload of slow validation": {scenario: newSlowValidation(highestTips), check: requireP99("highest tips", 0, 2*second)},
		"one key outbids everyone": {
			scenario: editScenario(newMission(8*second, []stream{
				{Name: "hot key", From: second, To: 8 * second, Rate: 120, SenderCount: 1, Tip: 1000 * idleTip, Work: heavyWork, Callee: 1},
			}), func(c *scenario) { c.Streams[0].OutbidPercent = 0 }),
			check: requireP99("users", 0, 1500*time.Millisecond),
		},
		"wrong estimates on a leader that lacks its results": {scenario: simulation.DrawScenario(734), minSeed: 734},
		"the leader is the entry node of three bots": {
			scenario: simulation.DrawScenario(63), minSeed: 63, knownFailure: "property 5: in an overload", ceiling: requireProperties(pathcheck.Limits{PeakShare: 0.75}),
		},
		"nonce chains beside bots": {
			scenario: simulation.DrawScenario(58), minSeed: 58, knownFailure: "property 5: 16 senders crowded the others out",
			ceiling: requireProperties(pathcheck.Limits{LightWaitIntervals: 60}),
		},
		"one leader slows down": {
			scenario: newMission(12*second, nil, fault{From: second, To: 12 * second, LeaderCount: 1, Slowdown: 5}), check: requireP99("users", 0, 4*second),
		},
		"successor is far behind": {
			scenario: newMission(14*second, nil,
				fault{To: 14 * second, SkippedLeaderCount: 1, LeaderCount: 1, Slowdown: 5}, fault{From: 9 * second, To: 14 * second, LeaderCount: 1, Crashes: true}),
			check: requireP99("users", 0, 1500*time.Millisecond),
		},
		"costly leader": {
			scenario: newMission(10*second, nil, fault{From: second, To: 10 * second, LeaderCount: 1, PayloadLies: simulation.CostlyPayloads}), check: requireAll(requireNoFailure("users"), requireP99("users", 0, 4*second)),
		},
		"backlog behind a costly leader": {
			scenario: editScenario(newMission(14*second, nil, fault{From: 2 * second, To: 6 * second, LeaderCount: 1, PayloadLies: simulation.CostlyPayloads}), func(c *scenario) {
				c.Machines = repeatMachine(smallValidatorCount, 4, 0.5)
			}),
			check: requireNoFailure("users"),
		},
		"backlog behind three costly leaders": {
			scenario: editScenario(newMission(16*second, nil, fault{From: 2 * second, To: 16 * second, Count: 3, LeaderCount: 1, ElectedCount: 2, PayloadLies: simulation.CostlyPayloads}), func(c *scenario) {
				c.Machines = repeatMachine(smallValidatorCount, 4, 0.7)
			}),
			check: requireNoFailure("users"),
		},
		"many costly wallets outbid everyone": {
			scenario: editScenario(newMission(10*second, []stream{
				{Name: "wallets", From: second, To: 4 * second, Rate: 45, SenderCount: 64, Tip: 10 * idleTip, Work: simulation.CostliestWork, Callee: 1},
			}), func(c *scenario) { c.Streams[0].OutbidPercent = 0 }),
			check: requireAll(requireNoFailure("users"), requireP99("users", 0, 1500*time.Millisecond)),
		},
		"costly leader on slow cores": {
			scenario: editScenario(newMission(16*second, nil, fault{From: second, To: 16 * second, LeaderCount: 1, PayloadLies: simulation.CostlyPayloads}), func(c *scenario) {
				c.Machines, c.Streams[0].Rate = repeatMachine(smallValidatorCount, 8, 0.25), 800
			}),
			check: requireP99("users", 0, 8*second), knownFailure: "property 2", extraSeedCount: 1,
			ceiling: requireProperties(pathcheck.Limits{WaitMargin: 5 * second}),
		},
		"three censoring leaders": {
			scenario: newMission(14*second, nil, fault{From: second, To: 14 * second, Count: 3, LeaderCount: 1, ElectedCount: 2, PayloadLies: simulation.Censorship}), check: requireP99("users", 0, 7*second),
		},
		"six leaders censor one sender at half of the capacity": newSerialCensorship(),
		"costly wallets at the users' tip":                      newCostlyBurst(284, idleTip),
		"one costly wallet at ten times the tip":                newCostlyBurst(1, 10*idleTip),
		"costly transactions in both lists":                     {scenario: newCostlyTurns(), extraSeedCount: 2},
		"busy key beside costly wallets":                        newBusyKey(),
		"censorship beside a validator that is far behind":      {scenario: simulation.DrawScenario(934), minSeed: 934},
		"liars flood the validation": {
			scenario: editScenario(newMission(4*second, nil, newAttackers(4*second, simulation.FloodValidation)), func(c *scenario) {
				c.Machines = slices.Repeat([]simulation.Machine{{CoreCount: 4, Speed: 1, ValidationWait: 200 * time.Microsecond}}, smallValidatorCount)
				c.TransactionScale = 1 // A full batch would otherwise take a second.
			}),
			check: requireAll(requireNoFailure("users"), requireP99("users", 0, 450*time.Millisecond)),
		},
		"liars split the versions of nonces": {
			scenario: newMission(6*second, nil, newAttackers(6*second, simulation.SplitVersions)), check: requireP99("users", 0, 450*time.Millisecond),
		},
		"false saturation raises no base fee": {scenario: newMission(6*second, nil, newLiars(6*second, simulation.FalseSaturation)), check: requireMinimumBaseFee},
		"false saturation excuses no censorship": {
			scenario: newMission(8*second, nil, newLiars(8*second, simulation.Censorship|simulation.FalseSaturation)), check: requireP99("users", 0, 4*second),
		},
		"false saturation excuses no tipless work at the lowest throughput": {
			scenario: newMission(12*second, nil, newLiars(12*second, simulation.PacedPayloads|simulation.FalseSaturation)),
			check:    requireAll(requireNoFailure("users"), requireP99("users", 0, 4*second)),
		},
		"49 costly liars of 150": {
			scenario: newCluster(20*second, fault{
				From: 2 * second, To: 20 * second, Count: faultyCount, LeaderCount: 1, ElectedCount: 5, PayloadLies: simulation.CostlyPayloads, Lie: simulation.SelectiveCollector,
			}),
			check: requireAll(requireNoFailure("users"), requireP99("users", 2*second, 4*second)), knownFailure: `p99 of users exceeds 4s .* 0 failed`,
			ceiling: requireP99("users", 2*second, 14*second),
		},
		"backlog behind five costly leaders": {
			scenario: editScenario(newMission(14*second, nil, fault{From: second, To: 14 * second, Count: 5, LeaderCount: 1, ElectedCount: 4, PayloadLies: simulation.CostlyPayloads}), func(c *scenario) {
				c.Machines = drawClusterMachines(16)
			}),
			check: requireNoFailure("users"),
		},
		"clients resend a backlog": {scenario: newResentBacklog(), check: requireP99("users", 18*second, second)},
		"repeated overloads and leader failures on 2 cores": {
			scenario: newRepeatedOverloads(), check: requireP99("highest tips", 0, 4*second), knownFailure: "property 2|property 5: in an overload|p99 of highest tips",
			ceiling: requireAll(requireProperties(pathcheck.Limits{WaitMargin: 4 * second, PeakShare: 0.75}), requireP99("highest tips", 0, 7*second)),
		},

		"1 junk raises no base fee": {scenario: newMission(8*second, nil, newLiars(8*second, simulation.JunkPayloads)), check: requireMinimumBaseFee},
		"2 nonce chains in full blocks with wrong estimates": {scenario: newMission(10*second, []stream{
			{Name: "chains", From: second, To: 10 * second, Rate: 8000, BurstSize: 200, IsChain: true, SenderCount: 10, Tip: 2 * idleTip},
			{Name: "heavy", From: second, To: 10 * second, Rate: 30, SenderCount: 4, Tip: 2 * idleTip, Work: heavyWork},
		})},
		"3 tipless costly transactions beside high tips": {
			scenario: newMission(10*second, []stream{{Name: "costly", From: second, To: 10 * second, Rate: 6, Work: simulation.CostliestWork, Callee: 1}}),
			check:    requireP99("users", 0, 1500*time.Millisecond),
		},
		"3 bots with low estimates": {scenario: newMission(10*second, []stream{
			{Name: "bots", From: second, To: 10 * second, Rate: 200, SenderCount: 10, Tip: 10 * idleTip, OutbidPercent: 200, Work: heavyWork},
		})},
		"4 censorship with slow timestamps": {
			scenario: newMission(12*second, nil, newLiars(12*second, simulation.Censorship|simulation.SlowTimestamps)), check: requireP99("users", 0, 4*second),
		},
		"4 slow timestamps": {scenario: newMission(12*second, nil, newLiars(12*second, simulation.SlowTimestamps)), check: requireP99("users", 0, 4*second)},
		"4 fast blocks mint no budget": {
			scenario: newMission(10*second, []stream{overload}, newLiars(10*second, simulation.FastBlocks)), check: requireNoMintedBudget,
		},
		"5 bots outbid everyone": {
			scenario: newMission(8*second, []stream{newBots(second, 8*second)}),
			check:    requireP99("users", 0, 1500*time.Millisecond),
		},
		"5 backlog of an outage": {
			scenario: newMission(10*second, []stream{{Name: "more users", To: 10 * second, Rate: 1400, Tip: idleTip}}, fault{From: 2 * second, To: 10 * second, LeaderCount: 3, Hangs: true}),
			check:    requireP99("users", 0, 4*second),
		},
		"5 leaders hang while bots outbid everyone": {scenario: hangingLeaders, check: requireP99("users", 0, 4*second)},
		"5 leaders hang while bots outbid everyone, in another order": {
			scenario: hangingLeaders, minSeed: 4, check: requireP99("users", 0, 4*second),
		},
		"5 leaders hang while bots outbid everyone, in further orders": {
			scenario: hangingLeaders, minSeed: 2, extraSeedCount: 3, check: requireP99("users", 0, 4*second), knownFailure: "property 5: in an overload|p99 of users",
			ceiling: requireAll(requireProperties(pathcheck.Limits{PeakShare: 0.75}), requireMaxFailures("users", 1500), requireMaxLatency("users", 8*second)),
		},
		"6 overload in which the fastest third sets the pace": {scenario: editScenario(newMission(10*second, []stream{overload}), func(c *scenario) {
			c.Machines, c.TransactionScale = slices.Concat(repeatMachine(4, 4, 1.2), repeatMachine(6, 4, 0.6)), 16
		}), extraSeedCount: 1},
		"6 stale acknowledgements": {
			scenario: newMission(10*second, nil, newLiars(10*second, simulation.StaleAcknowledgements)), check: requireP99("users", 0, 4*second),
		},
		"6 delayed acknowledgements": {
			scenario: newMission(10*second, nil, newLiars(10*second, simulation.DelayedAcknowledgements)), check: requireMinimumBaseFee,
		},
		"7 the best placed region lies": {
			scenario: editScenario(newMission(24*second, nil, fault{To: 24 * second, Indexes: regionB, PayloadLies: simulation.Censorship}), func(c *scenario) {
				c.TermDuration, c.Streams[0].Rate = 2*second, 500
			}),
			check: requireSuccessionMemory, extraSeedCount: 2,
		},
		"8 rolling restart under rules version 2": newRollingRestart(2),
		"8 rolling restart under rules version 3": newRollingRestart(3),
		"9 entry nodes crash and frame the leader in an overload": {scenario: newMission(10*second, []stream{overload},
			fault{From: second, To: 10 * second, Count: 2, PoolLies: []simulation.PoolLie{simulation.FrameLeader}},
			fault{From: 4 * second, To: 6 * second, Count: 1, Crashes: true},
		)},
	}
}

func TestPathCases(t *testing.T) {
	for name, test := range listPathCases() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var results []simulation.Result
			seed := max(*firstSeed, test.minSeed)
			for index := range 1 + test.extraSeedCount {
				test.Seed = seed + index
				results = append(results, runScenario(t, test.scenario))
			}
			checkResults := func(t testing.TB) {
				for index, result := range results {
					checkProperties(t, seed+uint64(index), result)
					if test.check != nil {
						test.check(t, result)
					}
				}
			}
			if test.knownFailure != "" && *designName == "node" {
				knownbug.ExpectFailure(t, test.knownFailure, checkResults)
				require.NotNil(t, test.ceiling, "a case with a knownFailure needs a ceiling")
				for _, result := range results {
					test.ceiling(t, result)
				}
			} else {
				checkResults(t)
			}
		})
	}
}
