package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// largeSeedInterval is the distance between the seeds with 150 validators.
	largeSeedInterval = 20
	drawnDuration     = 16 * time.Second
	// missionShare is the part of the capacity that the mission load uses.
	missionShare = 1.0 / 3
	missionRate  = 3000
)

// DrawScenario returns the machines, load and faults of seed. Every 20th seed has 150 validators in three regions,
// the mission's rate, and transactions that each stand for one. In the others, a transaction stands for 8.
func DrawScenario(seed uint64) Scenario {
	random := rand.New(rand.NewPCG(seed, 5))
	c := Scenario{Seed: seed, Duration: drawnDuration, TransactionScale: 8, HasRegions: random.IntN(3) > 0}
	validatorCount, coreCount := drawElement(random, 4, 7, 10, 10, 16, 31), drawElement(random, 2, 4, 4, 8)
	c.BlockInterval = drawElement(random, 0, 0, 0, 0, 200*time.Millisecond, 400*time.Millisecond)
	if seed%largeSeedInterval == 0 {
		validatorCount, coreCount, c.TransactionScale, c.HasRegions, c.BlockInterval = 150, 4, 1, true, 0
	}
	c.Machines = drawMachines(random, validatorCount, coreCount)
	capacity := c.ComputeCapacity() * GetBudgetRate()
	users := Stream{Name: "users", To: c.Duration, Rate: capacity * missionShare, Tip: IdleTip, OutbidPercent: drawElement[int64](random, 0, 100)}
	streamCount, faultCount := random.IntN(3), random.IntN(3)
	if seed%largeSeedInterval == 0 {
		users.Rate = missionRate
	}
	c.Streams = []Stream{users}
	// No seed is without both.
	for range max(streamCount, 1-faultCount) {
		c.Streams = append(c.Streams, drawStream(random, capacity))
	}
	// The groups have f validators together.
	for remaining, count := quorum.ComputeMaxFaulty(validatorCount), faultCount; count > 0 && remaining > 0; count-- {
		fault := drawFault(random, max(remaining/count, 1))
		c.Faults, remaining = append(c.Faults, fault), remaining-fault.Count
	}
	return c
}

func drawMachines(random *rand.Rand, count, coreCount int) (machines []Machine) {
	drawSpeed := drawElement(random,
		func(int) float64 { return 1 },
		func(int) float64 { return 0.7 },
		func(int) float64 { return 0.6 + 0.6*random.Float64() },
		func(index int) float64 {
			if index < quorum.ComputeMaxFaulty(count) {
				return 0.5
			}
			return 1
		},
	)
	for index := range count {
		machines = append(machines, Machine{CoreCount: coreCount, Speed: drawSpeed(index)})
	}
	return shuffleElements(random, machines)
}

func drawInterval(random *rand.Rand) (from, to time.Duration) {
	from = time.Second + time.Duration(random.Int64N(5000))*time.Millisecond
	return from, from + drawElement(random, 3*time.Second, 7*time.Second, 10*time.Second)
}

// drawStream takes the capacity in transactions a second.
func drawStream(random *rand.Rand, capacity float64) Stream {
	heavyWork := MissionWork.Scale(drawElement[int64](random, 30, 100, 300))
	heavyWork.Bytes = MissionWork.Bytes
	stream := drawElement(random,
		Stream{Name: "step", Rate: capacity * drawElement(random, 0.4, 0.6, 1.7)},
		Stream{Name: "bursts", Rate: capacity / 6, BurstSize: int(capacity / 3)},
		Stream{Name: "bots", Rate: capacity * drawElement(random, 1, 2.4), SenderCount: 10, Tip: 10 * IdleTip, OutbidPercent: 200},
		Stream{Name: "hot key", Rate: capacity / 9, SenderCount: 1},
		Stream{Name: "nonce chains", Rate: capacity / 4, BurstSize: 400, IsChain: true, SenderCount: 20, HasRandomEntries: random.IntN(2) == 0},
		Stream{Name: "wrong estimates", Rate: capacity * drawElement(random, 0.3, 1.3) * computeWorkRatio(MissionWork, heavyWork), Work: heavyWork},
	)
	stream.Tip = max(stream.Tip, drawElement[int64](random, 0, IdleTip, 2*IdleTip))
	stream.From, stream.To = drawInterval(random)
	return stream
}

func computeWorkRatio(a, b protocol.Work) float64 { return float64(a.Total) / float64(b.Total) }

func drawFault(random *rand.Rand, count int) Fault {
	drawPayloadLie := func() PayloadLies {
		return drawElement(random, CostlyPayloads, JunkPayloads, Censorship, SlowTimestamps, FastBlocks)
	}
	fault := drawElement(random,
		Fault{Hangs: true},
		Fault{Crashes: true},
		Fault{Slowdown: drawElement(random, 2.0, 6.0)},
		Fault{PayloadLies: CostlyPayloads, Lie: drawElement(random, NoLie, SelectiveCollector)},
		Fault{PayloadLies: drawPayloadLie()},
		Fault{PayloadLies: 1 + PayloadLies(random.IntN(int(drawnPayloadLies)))},
		Fault{PoolLies: []PoolLie{PoolLie(random.IntN(int(FrameLeader) + 1))}, PoolDelay: drawElement(random, 300*time.Millisecond, 2*time.Second)},
	)
	fault.Count, fault.LeaderCount = count, min(random.IntN(3), count)
	fault.From, fault.To = drawInterval(random)
	return fault
}
