package simulation

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/node/transactionpath"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/simulation/pathcheck"
)

const (
	// MissionPayloadScale makes a modeled transaction as large as one of the mission mix, which has 713 bytes.
	MissionPayloadScale = 13
	// warmUpTime lets the validators find their regions, and a remote first leader resign.
	warmUpTime = 5 * time.Second
	// answerTimeout exceeds the lifetime of a submission, and counts from the end of the load.
	answerTimeout = 130 * time.Second
)

// Scenario is a load and its faults on machines whose CPU time is charged. Its times count from the start of the load.
type Scenario struct {
	Seed uint64
	// Machines has one element for each validator.
	Machines []Machine
	// HasRegions selects GetRegionDelay. Otherwise each link takes 0.5 ms.
	HasRegions bool
	// BlockInterval, TermDuration, RulesVersion, TransactionScale, NewPath and ExecuteEntries have the defaults of a node and of Config.
	BlockInterval, TermDuration time.Duration
	RulesVersion                uint32
	TransactionScale            int
	NewPath                     transactionpath.Constructor
	ExecuteEntries              func(*mempooltest.BlockBuilder)
	Duration                    time.Duration
	Streams                     []Stream
	// At most f validators may be in Faults at a time.
	Faults []Fault
	Trace  io.Writer
}

// Fault applies to a group of validators from From to To. Their clients fail over.
type Fault struct {
	From, To time.Duration
	// The group has LeaderCount validators of the leader order at From after the first SkippedLeaderCount, those of Indexes,
	// and random others up to Count.
	Count, LeaderCount, SkippedLeaderCount int
	Indexes                                []quorum.ValidatorIndex
	// ElectedCount of the Count are the leaders of the next terms, whoever they turn out to be. That fixes an unlucky leader order for every seed.
	ElectedCount int
	// Hangs stops the validators without closing their links. Crashes closes them, and restarts the validators at To.
	Hangs, Crashes bool
	// Slowdown, unless zero, divides the speed of the machines.
	Slowdown    float64
	PayloadLies PayloadLies
	// PoolLies has at most one element, to which PoolDelay belongs.
	PoolLies  []PoolLie
	PoolDelay time.Duration
	Lie       Lie
}

// Result describes a run of a Scenario.
type Result struct {
	*pathcheck.Record
	// MedianCores and MaxCores are the busy cores of the validators during the load.
	MedianCores, MaxCores float64
}

// GetRegionDelay returns the one-way delay between validators in the mission's three regions, which have
// 64, 49 and 37 of each 150 validators, and round trips of 40, 110 and 150 ms.
func GetRegionDelay(validatorCount int, from, to quorum.ValidatorIndex) time.Duration {
	roundTripMilliseconds := [3][3]time.Duration{{1, 40, 150}, {40, 1, 110}, {150, 110, 1}}
	getRegion := func(index quorum.ValidatorIndex) int {
		position := int(index) * 150 / validatorCount
		return min(position/64, 1) + position/(64+49)
	}
	return roundTripMilliseconds[getRegion(from)][getRegion(to)] * time.Millisecond / 2
}

// scenarioRun is a Simulation with the clients and the observer of a Scenario.
type scenarioRun struct {
	*Simulation
	Seed    uint64
	clients clients
	record  pathcheck.Record
	// faultRandom is separate, so that all designs get the same groups.
	faultRandom *rand.Rand
	faultTimes  map[*host][]Fault
}

// Run returns an error if consensus violates its safety. Result.Check judges the transaction path.
func (c Scenario) Run() (Result, error) {
	r := &scenarioRun{
		Simulation: New(c.buildConfig()), Seed: c.Seed, faultRandom: rand.New(rand.NewPCG(c.Seed, 3)), faultTimes: make(map[*host][]Fault),
		clients: clients{random: rand.New(rand.NewPCG(c.Seed, 4)), pendingCounts: make(map[uint64]int)},
	}
	r.record.Capacity, r.record.Duration = c.ComputeCapacity(), c.Duration
	r.record.BlockInterval, r.record.Window = r.config.BlockInterval, r.network.GetCapacity(r.config.BlockInterval).Window
	if err := r.RunFor(warmUpTime); err != nil {
		return Result{}, err
	}
	for _, h := range r.hosts {
		h.cpuTime = 0
	}
	for index := range c.Streams {
		r.startStream(index, &c.Streams[index])
	}
	for _, fault := range c.Faults {
		r.scheduleAfter(fault.From, func() { r.startFault(fault) })
	}
	err := r.RunFor(c.Duration)
	result := Result{Record: &r.record}
	result.MedianCores, result.MaxCores = r.measureCores()
	for err == nil && r.clients.openCount > 0 && r.getElapsed() < c.Duration+answerTimeout {
		err = r.RunFor(100 * time.Millisecond)
	}
	r.recordBlocks()
	r.recordTerms()
	return result, err
}

func (c Scenario) buildConfig() Config {
	scale := max(c.TransactionScale, 1)
	config := Config{
		Seed: c.Seed, ValidatorCount: len(c.Machines), Machines: c.Machines, RulesVersion: c.RulesVersion, Trace: c.Trace,
		NewPath: c.NewPath, ExecuteEntries: c.ExecuteEntries,
		Settings: leadership.DefaultSettings(), MaxDirectBytes: 3 << 20, TransactionScale: scale, PayloadScale: MissionPayloadScale * scale,
		GetDelay: func(_, _ quorum.ValidatorIndex) time.Duration { return 500 * time.Microsecond }, SyncTime: 5 * time.Millisecond,
	}
	config.BlockInterval, config.TermDuration = cmp.Or(c.BlockInterval, config.BlockInterval), cmp.Or(c.TermDuration, config.TermDuration)
	if c.HasRegions {
		config.GetDelay = func(from, to quorum.ValidatorIndex) time.Duration { return GetRegionDelay(len(c.Machines), from, to) }
		config.Jitter = 5 * time.Millisecond
	}
	return config
}

func (r *scenarioRun) getElapsed() time.Duration { return r.now - warmUpTime }

func (r *scenarioRun) measureCores() (median, highest float64) {
	var cores []float64
	for _, h := range r.hosts {
		cores = append(cores, h.cpuTime.Seconds()/r.config.Machines[h.key].Speed/r.record.Duration.Seconds())
	}
	slices.Sort(cores)
	return cores[len(cores)/2], cores[len(cores)-1]
}

// isWorking reports whether h runs at its own speed and is honest.
func (r *scenarioRun) isWorking(h *host) bool {
	return h.process != nil && h.pausedUntil <= r.now && h.slowdown == 0 && !h.isLiar()
}

func (r *scenarioRun) startFault(fault Fault) {
	var group []*host
	candidates := slices.Concat(r.GetLeaders().Leaders[fault.SkippedLeaderCount:][:fault.LeaderCount], fault.Indexes)
	count := max(fault.Count-fault.ElectedCount, len(candidates))
	for _, index := range r.faultRandom.Perm(len(r.hosts)) {
		candidates = append(candidates, quorum.ValidatorIndex(index))
	}
	for _, index := range candidates {
		if h := r.hosts[index]; len(group) < count && !slices.Contains(group, h) && r.isWorking(h) {
			group = append(group, h)
		}
	}
	r.applyFault(fault, group...)
	if fault.ElectedCount > 0 {
		r.faultNextLeaders(fault, len(r.observer.terms)+fault.ElectedCount)
	}
}

// faultNextLeaders applies fault to each leader until lastTermCount terms have started, and to at most ElectedCount.
func (r *scenarioRun) faultNextLeaders(fault Fault, lastTermCount int) {
	const pollInterval = time.Millisecond
	terms := r.observer.terms
	if len(terms) > lastTermCount || fault.ElectedCount == 0 || r.getElapsed() >= fault.To {
		return
	}
	if leader := r.hosts[terms[len(terms)-1].leader]; r.isWorking(leader) {
		r.applyFault(fault, leader)
		fault.ElectedCount--
	}
	r.scheduleAfter(pollInterval, func() { r.faultNextLeaders(fault, lastTermCount) })
}

func (r *scenarioRun) applyFault(fault Fault, group ...*host) {
	r.failOver(group)
	for _, h := range group {
		r.writeTrace("%s gets the fault %+v", h, fault)
		r.faultTimes[h], h.payloadLies, h.slowdown = append(r.faultTimes[h], fault), fault.PayloadLies, fault.Slowdown
		r.SetLie(h.index, fault.Lie)
		for _, lie := range fault.PoolLies {
			r.SetPoolLie(h.index, lie, fault.PoolDelay)
		}
		if fault.Hangs {
			h.pausedUntil = warmUpTime + fault.To
		}
		if fault.Crashes {
			r.transmit(h, allPeers, 0, func(peer *process) {
				peer.stepAfter(simplex.DutyPollInterval, simplex.Disconnected{Peer: h.index})
			})
			r.crashHost(h)
		}
	}
	r.scheduleAfter(fault.To-r.getElapsed(), func() {
		for _, h := range group {
			h.lie, h.payloadLies, h.poolLiar, h.slowdown = NoLie, 0, nil, 0
			if fault.Crashes {
				r.startHost(h)
				r.connectHost(h)
			}
		}
	})
}

// ComputeCapacity returns pathcheck.Record.Capacity.
func (c Scenario) ComputeCapacity() float64 {
	var capacities []float64
	for _, machine := range c.Machines {
		capacities = append(capacities, machine.computeCapacity(len(c.Machines)))
	}
	slices.Sort(capacities)
	return capacities[len(capacities)-quorum.ComputeQuorum(len(capacities))]
}

// GetBudgetRate returns the transactions of MissionWork that the work budget admits in a second.
func GetBudgetRate() float64 {
	return 1 / protocol.NewCapacity(protocol.GetCurrentRules(), protocol.BlockLimits{}, 0).ComputeCost(MissionWork).Seconds()
}

// computeCapacity returns the share of GetBudgetRate that m sustains as the leader in an overload of 2x, at most 1.
// It follows section 4 of journal/measurements/cpu-roofline.md, and so depends on no design.
func (m Machine) computeCapacity(validatorCount int) float64 {
	const usableShare, idleCores, peerCores = 0.85, 0.2, 0.005
	entryTime := (2*requestTime + submissionTime) / time.Duration(validatorCount)
	transactionTime := time.Duration(float64(MissionWork.Total)*totalWorkNanoseconds) + validationTime + entryTime
	cores := usableShare*float64(m.CoreCount)*m.Speed - idleCores - peerCores*float64(validatorCount)
	validationRate := usableShare * float64(max(m.CoreCount/2, 1)) / (validationTime.Seconds()/m.Speed + m.ValidationWait.Seconds())
	return min(min(cores/transactionTime.Seconds(), validationRate)/GetBudgetRate(), 1)
}

func (c Scenario) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d validators with %.0f%% of the budget's capacity, regions %t, interval %s, scale %d",
		len(c.Machines), 100*c.ComputeCapacity(), c.HasRegions, c.buildConfig().BlockInterval, max(c.TransactionScale, 1))
	for _, stream := range c.Streams {
		fmt.Fprintf(&text, "\n  stream %+v", stream)
	}
	for _, fault := range c.Faults {
		fmt.Fprintf(&text, "\n  fault %+v", fault)
	}
	return text.String()
}
