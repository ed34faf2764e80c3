package fault

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

const minMeanGap = 100 * time.Millisecond

// randomKeys describes a sequence of overlapping validator faults.
type randomKeys struct {
	// Choices are tables of faults without a time or a group. They are drawn without replacement,
	// so that a short run still contains as many kinds as it can.
	Choices     []map[string]any  `toml:"choices"`
	MeanGap     scenario.Duration `toml:"mean_gap"`
	MinDuration scenario.Duration `toml:"min_duration"`
	MaxDuration scenario.Duration `toml:"max_duration"`
	// Recovery is the time after a repair for which a validator still counts against f.
	Recovery scenario.Duration `toml:"recovery"`
}

// addRandomFaults draws faults within the interval and the validators of parent, which is the table
// at tableIndex. At most f validators have one of them at a time.
func (s *Schedule) addRandomFaults(tableIndex int, parent *Fault, kindKeys map[string]any) error {
	var keys randomKeys
	if err := cmp.Or(scenario.DecodeTable(kindKeys, &keys), s.checkInterval(parent)); err != nil {
		return err
	}
	if err := s.checkRandomKeys(parent, keys); err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(s.scenario.Seed, uint64(tableIndex)))
	drawDuration := func(low, high time.Duration) time.Duration {
		return low + time.Duration(random.Int64N(int64(high-low)+1)).Truncate(time.Millisecond)
	}
	recoveryEnds := make([]time.Duration, s.scenario.CountNodes())
	var pendingChoices []int
	serial := 0
	for at := parent.At.Duration; at+keys.MinDuration.Duration <= parent.getEnd(); at += drawDuration(0, 2*keys.MeanGap.Duration) {
		healthy := slices.DeleteFunc(slices.Clone(parent.validators), func(index int) bool { return recoveryEnds[index] > at })
		budget := min(len(healthy), s.getFaultLimit()-(len(parent.validators)-len(healthy)))
		if budget == 0 {
			continue
		}
		if len(pendingChoices) == 0 {
			pendingChoices = random.Perm(len(keys.Choices))
		}
		random.Shuffle(len(healthy), func(a, b int) { healthy[a], healthy[b] = healthy[b], healthy[a] })
		// One fault takes at most half of f, so that faults overlap.
		targets := healthy[:min(budget, 1+random.IntN((s.getFaultLimit()+1)/2))]
		duration := drawDuration(keys.MinDuration.Duration, min(keys.MaxDuration.Duration, parent.getEnd()-at))
		fault, err := s.buildChoice(keys.Choices[pendingChoices[0]], at, duration, targets)
		if err != nil {
			return err
		}
		serial++
		fault.Name, pendingChoices = fmt.Sprintf("%s.%d", parent.Name, serial), pendingChoices[1:]
		for _, index := range fault.validators {
			recoveryEnds[index] = fault.getEnd() + keys.Recovery.Duration
		}
		s.faults = append(s.faults, fault)
	}
	return nil
}

func (s *Schedule) getFaultLimit() int { return (s.scenario.ValidatorCount - 1) / 3 }

// checkRandomKeys also checks the choices that the seed does not draw.
func (s *Schedule) checkRandomKeys(parent *Fault, keys randomKeys) error {
	switch {
	case s.getFaultLimit() == 0:
		return fmt.Errorf("a network of %d validators tolerates no fault", s.scenario.ValidatorCount)
	case len(parent.validators) == 0:
		return errors.New("group is missing")
	case parent.LeaderCount != 0:
		return fmt.Errorf("kind %q cannot select leaders", randomKind)
	case len(keys.Choices) == 0:
		return errors.New("choices is empty")
	case len(parent.Min)+len(parent.Max)+parent.MaxValidatorCount > 0:
		return errors.New("min, max and max_validators belong in a choice")
	}
	if err := cmp.Or(
		scenario.CheckRange("mean_gap", keys.MeanGap.Duration, minMeanGap, parent.Duration.Duration),
		scenario.CheckRange("min_duration", keys.MinDuration.Duration, minDuration, parent.Duration.Duration),
		scenario.CheckRange("max_duration", keys.MaxDuration.Duration, keys.MinDuration.Duration, parent.Duration.Duration),
		scenario.CheckRange("recovery", keys.Recovery.Duration, time.Second, parent.Duration.Duration),
	); err != nil {
		return err
	}
	for index, choice := range keys.Choices {
		if _, err := s.buildChoice(choice, parent.At.Duration, keys.MinDuration.Duration, parent.validators[:1]); err != nil {
			return fmt.Errorf("choice %d: %w", index, err)
		}
	}
	return nil
}

func (s *Schedule) buildChoice(choice map[string]any, at, duration time.Duration, validators []int) (*Fault, error) {
	fault, kindKeys, err := decodeCommonKeys(choice)
	if err != nil {
		return nil, err
	}
	for _, key := range []string{"name", "at", "duration", "group", "in_leader_order", "leaders", "every"} {
		if choice[key] != nil {
			return nil, fmt.Errorf("a choice cannot have the key %q", key)
		}
	}
	fault.At.Duration, fault.Duration.Duration, fault.validators = at, duration, validators
	return fault, s.completeFault(fault, kindKeys)
}
