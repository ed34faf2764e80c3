package simulation

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// RunEpochSeed is RunSeed with random changes of the validator set, and with further faults at each boundary.
// It returns the number of epochs that ended. Every 50th seed has up to 150 validators.
func RunEpochSeed(seed uint64, trace io.Writer) (endCount int, err error) {
	validatorCount, maxValidatorCount, duration := 1+int(seed%13), 13, 20*time.Second
	switch {
	case seed%50 == 0:
		validatorCount, maxValidatorCount, duration = 150, 150, 5*time.Second
	case seed%25 == 0:
		validatorCount, maxValidatorCount, duration = 14+int(seed/50%50), 64, 10*time.Second
	case seed%2 == 0:
		validatorCount, maxValidatorCount = []int{4, 7}[seed/2%2], 7
	}
	config := drawConfig(seed, validatorCount, trace)
	config.MaxValidatorCount, config.FollowerCount = maxValidatorCount, maxValidatorCount
	s := New(config)
	err = s.runEpochFaults(duration)
	return len(s.epochs) - 1, err
}

// runEpochFaults is runFaults for changing sets. Each set has at most f validators that are Byzantine or lose their disk.
func (s *Simulation) runEpochFaults(duration time.Duration) error {
	for _, group := range [][]*host{s.hosts[:s.config.ValidatorCount], s.hosts[s.config.ValidatorCount:]} {
		s.assignFaults(group)
	}
	s.hasBoundaryFaults = true
	s.startChange()
	for end := s.now + duration; s.now < end; drawElement(s.random, s.injectFault, s.removeFaults, s.startChange)() {
		if err := s.RunFor(s.drawDuration(duration / faultsPerRun)); err != nil {
			return err
		}
	}
	s.hasBoundaryFaults = false
	s.startChange()
	if err := s.requireProgress(s.listRequiredHosts()); err != nil {
		return fmt.Errorf("with one quorum of each set healed: %w", err)
	}
	s.startChange()
	if err := s.requireProgress(s.listHosts(func(h *host) bool { return h.lie == NoLie })); err != nil {
		return fmt.Errorf("with all honest hosts healed: %w", err)
	}
	return nil
}

// scheduleBoundaryFault runs at the first delivery of an epoch's last payload.
func (s *Simulation) scheduleBoundaryFault() {
	s.scheduleAfter(s.drawDuration(drawElement(s.random, 0, 20*time.Millisecond, 300*time.Millisecond)), func() {
		if s.hasBoundaryFaults {
			drawElement(s.random, s.removeFaults, s.injectFault, s.injectFault, s.restartAllHosts)()
		}
	})
}

func (s *Simulation) restartAllHosts() {
	for _, h := range s.hosts {
		s.restartHost(h, s.drawDuration(time.Second))
	}
}

// listRequiredHosts returns a quorum of the latest set and of each set that may follow it. It adds a quorum of
// the previous set unless one of those hosts has the end and the payloads of that epoch.
func (s *Simulation) listRequiredHosts() []*host {
	isRequired, latest := make(map[*host]bool), s.getLatestEpoch()
	addQuorum := func(keys []keyID) (hasHistory bool) {
		hosts := shuffleElements(s.random, s.listHosts(func(h *host) bool { return !s.hosts[h.key].isFaulty && slices.Contains(keys, h.key) }))
		for _, h := range hosts[:quorum.ComputeQuorum(len(keys))] {
			isRequired[h] = true
			hasHistory = hasHistory || (h.disk.epoch == latest.network.Epoch() && h.disk.gapEnd == 0)
		}
		return hasHistory
	}
	for _, change := range latest.changes {
		addQuorum(listKeys(change))
	}
	if !addQuorum(latest.keys) {
		addQuorum(s.epochs[len(s.epochs)-2].keys)
	}
	return s.listHosts(func(h *host) bool { return isRequired[h] })
}
