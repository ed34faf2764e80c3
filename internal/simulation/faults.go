package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// livenessTimeout is the simulated time in which a healed quorum must make progress.
	livenessTimeout = 3 * time.Minute
	// requiredBlocks is the number of new certified blocks that counts as progress.
	requiredBlocks = 5
	// faultsPerRun is the mean number of faults in a run.
	faultsPerRun = 24
)

// RunSeed runs the random environment and faults of seed, and returns the first failed check.
// Every 50th seed has 150 validators. Large sets get a shorter run.
func RunSeed(seed uint64, trace io.Writer) error {
	validatorCount, duration := 1+int(seed%13), 20*time.Second
	switch {
	case seed%50 == 0:
		validatorCount, duration = 150, 5*time.Second
	case seed%25 == 0:
		validatorCount, duration = 14+int(seed/50%50), 10*time.Second
	case seed%2 == 0:
		validatorCount, duration = []int{4, 7}[seed/2%2], 40*time.Second
	}
	return New(drawConfig(seed, validatorCount, trace)).runFaults(duration)
}

// drawConfig returns an environment that is drawn from seed.
func drawConfig(seed uint64, validatorCount int, trace io.Writer) Config {
	const ms = time.Millisecond
	random := rand.New(rand.NewPCG(seed, 2))
	regionCount, regionDelay := 1+random.IntN(3), drawElement(random, 5*ms, 20*ms, 75*ms, 250*ms)
	return Config{
		Seed: seed, ValidatorCount: validatorCount, Trace: trace,
		Settings: leadership.Settings{
			BlockInterval: drawElement(random, 100*ms, 200*ms, 400*ms),
			// Short terms let Byzantine validators lead.
			TermDuration: drawElement(random, ms, 500*ms, 2*time.Second, time.Hour),
		},
		MaxDirectBytes: drawElement(random, 0, 0, 1<<20, 1<<24),
		GetDelay: func(from, to quorum.ValidatorIndex) time.Duration {
			if int(from)%regionCount == int(to)%regionCount {
				return ms
			}
			return regionDelay
		},
		Jitter: drawElement(random, 0, 5*ms, 50*ms), TransactionBytesPerSecond: drawElement(random, 0, 200_000),
		SyncTime: drawElement(random, ms, 20*ms), PayloadTime: drawElement(random, ms, 20*ms), ExecutionTimePerByte: 200 * time.Nanosecond,
	}
}

// runFaults injects random faults for duration. It then heals one quorum and requires it to make
// progress while the other validators keep their faults, and finally requires that of all honest ones.
// Liars and validators that lose their disk are at most f together; all other faults are unbounded.
func (s *Simulation) runFaults(duration time.Duration) error {
	set := s.network.ValidatorSet
	shuffled, liarCount := s.assignFaults(s.hosts)
	for end := s.now + duration; s.now < end; s.injectFault() {
		if err := s.RunFor(s.drawDuration(2 * duration / faultsPerRun)); err != nil {
			return err
		}
	}
	if err := s.requireProgress(shuffled[set.Size()-set.Quorum():]); err != nil {
		return fmt.Errorf("with one quorum healed: %w", err)
	}
	if err := s.requireProgress(shuffled[liarCount:]); err != nil {
		return fmt.Errorf("with all honest validators healed: %w", err)
	}
	return nil
}

// assignFaults returns hosts in random order. The first f are faulty, and the first liarCount of those are Byzantine.
func (s *Simulation) assignFaults(hosts []*host) (shuffled []*host, liarCount int) {
	shuffled, faultyCount := shuffleElements(s.random, hosts), quorum.ComputeMaxFaulty(len(hosts))
	liarCount = drawElement(s.random, 0, s.random.IntN(faultyCount+1), faultyCount)
	drawLie := func() Lie { return 1 + Lie(s.random.IntN(int(lieCount)-1)) }
	lies := []Lie{drawLie(), drawLie(), drawLie()}
	for index, h := range shuffled[:faultyCount] {
		if h.isFaulty = true; index < liarCount {
			s.SetLie(h.key, drawElement(s.random, lies...))
		}
	}
	s.diskLosers = append(s.diskLosers, shuffled[liarCount:faultyCount]...)
	return shuffled, liarCount
}

func (s *Simulation) listHosts(isSelected func(*host) bool) []*host {
	return slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return !isSelected(h) })
}

// injectFault applies one kind of fault to a random group.
func (s *Simulation) injectFault() {
	percent := drawElement(s.random, 10, 25, 25, 50, 100)
	group := s.listHosts(func(*host) bool { return s.random.IntN(100) < percent })
	applyToGroup := func(apply func(*host)) func() {
		return func() {
			for _, h := range group {
				apply(h)
			}
		}
	}
	limit := drawElement(s.random, 50*time.Millisecond, 500*time.Millisecond, 2*time.Second, 10*time.Second)
	drawElement(s.random,
		s.removeFaults, s.removeFaults, s.removeFaults,
		func() { s.partitionHosts(group) },
		func() { s.splitObservers(group) },
		func() { s.links.lossPercent, s.links.duplicatePercent = s.random.IntN(50), s.random.IntN(20) },
		func() { s.links.extraJitter = s.drawDuration(limit / 4) },
		applyToGroup(func(h *host) { s.restartHost(h, s.drawDuration(limit)) }),
		applyToGroup(func(h *host) { h.pausedUntil = max(h.pausedUntil, s.now+s.drawDuration(limit/2)) }),
		applyToGroup(func(h *host) { h.clockOffset = drawElement(s.random, -time.Minute, time.Minute) }),
		applyToGroup(func(h *host) { h.extraSyncTime, h.backup = limit/10, h.disk.clone() }),
		applyToGroup(func(h *host) {
			if slices.Contains(s.diskLosers, h) {
				s.replaceDisk(h, drawElement(s.random, newDisk(), h.backup.restoreBackup()), s.drawDuration(limit))
			}
		}),
		func() { // The view of the lost votes is still open after so short a downtime.
			for _, h := range s.diskLosers {
				s.replaceDisk(h, newDisk(), 0)
			}
		},
	)()
	s.writeTrace("link faults are %+v", s.links)
}

func (s *Simulation) removeFaults() {
	s.links = linkFaults{}
	for _, h := range s.hosts {
		h.extraSyncTime, h.clockOffset = 0, 0
	}
}

// partitionHosts cuts group off in one direction or in both.
func (s *Simulation) partitionHosts(group []*host) {
	for _, h := range s.hosts {
		h.side = 0
	}
	for _, h := range group {
		h.side = 1
	}
	directions := 1 + s.random.IntN(3)
	s.links.isCut[0][1], s.links.isCut[1][0] = directions&1 != 0, directions&2 != 0
}

// splitObservers ends a split of the external chain, or starts one in which group has the branch that wins.
func (s *Simulation) splitObservers(group []*host) {
	s.external.isSplit = !s.external.isSplit
	for _, h := range s.hosts {
		h.branch = 1
	}
	for _, h := range group {
		h.branch = 0
	}
}

// restartHost sometimes omits the Connected events, which the engine may drop.
func (s *Simulation) restartHost(h *host, downtime time.Duration) {
	s.crashHost(h)
	s.scheduleAfter(downtime, func() {
		s.startHost(h)
		if s.random.IntN(2) == 0 {
			s.connectHost(h)
		}
	})
}

func (s *Simulation) replaceDisk(h *host, replacement *disk, downtime time.Duration) {
	s.writeTrace("%s loses its disk", h)
	h.disk, h.hasLostDisk = replacement, true
	s.restartHost(h, downtime)
}

// requireProgress heals hosts, and waits until each validator among them has certified new blocks with a new pin, after any signed change.
// In half of the runs all other hosts are cut off from them.
func (s *Simulation) requireProgress(hosts []*host) error {
	s.external.isSplit = false
	if s.random.IntN(2) == 0 {
		s.partitionHosts(hosts)
	}
	for _, h := range hosts {
		s.writeTrace("%s is healed", h)
		h.isHealed, h.extraSyncTime, h.clockOffset = true, 0, 0
		s.startHost(h)
	}
	start := s.network.GenesisPayload()
	if chain := s.checker.chain; len(chain) > 0 {
		start = chain[len(chain)-1].SealedPayload
	}
	return s.runUntil(livenessTimeout, func() error { return s.getLatestEpoch().checkProgress(hosts, start) })
}

func (e *epoch) checkProgress(hosts []*host, start *protocol.SealedPayload) error {
	if len(e.changes) > 0 {
		return fmt.Errorf("epoch %d has not ended", e.network.Epoch())
	}
	if parent := e.network.GetParentPayload(); parent.Height > start.Height {
		start = parent
	}
	for _, h := range hosts {
		if !slices.Contains(e.keys, h.key) {
			continue
		}
		if h.process.epoch != e {
			return fmt.Errorf("%s has not entered epoch %d", h, e.network.Epoch())
		}
		if height := h.process.certifier.Certified().Height; height < start.Height+requiredBlocks {
			return fmt.Errorf("%s has delivered height %d and certified height %d, expected %d",
				h, h.disk.getHeight(), height, start.Height+requiredBlocks)
		}
		if h.process.getLastDelivered().Pin.Height <= start.Pin.Height {
			return fmt.Errorf("the pin of %s has not moved from height %d", h, start.Pin.Height)
		}
	}
	return nil
}
