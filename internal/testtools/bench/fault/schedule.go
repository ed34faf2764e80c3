package fault

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// minDuration leaves time to observe a fault before its repair.
const minDuration = 2 * time.Second

// commonKeys lists the TOML keys of Fault. The other keys of a table belong to its kind.
var commonKeys = []string{"name", "kind", "at", "duration", "group", "in_leader_order", "leaders", "max_validators", "min", "max"}

// Fault is one scheduled fault.
type Fault struct {
	Name     string            `toml:"name"`
	Kind     string            `toml:"kind"`
	At       scenario.Duration `toml:"at"`
	Duration scenario.Duration `toml:"duration"`
	Group    string            `toml:"group"`
	// InLeaderOrder is the key of release 0.1.0 for adjacent leaders. It selects leaders where the schedule allows that.
	InLeaderOrder bool `toml:"in_leader_order"`
	// LeaderCount members of Group are replaced with the leader and its successors when the fault begins.
	LeaderCount int `toml:"leaders"`
	// MaxValidatorCount, unless 0, keeps the fault from growing with the network.
	MaxValidatorCount int `toml:"max_validators"`
	// Min and Max bound the evidence.
	Min Evidence `toml:"min"`
	Max Evidence `toml:"max"`

	// validators is sorted, and empty for a coordinatorAction.
	validators []int
	selected   atomic.Pointer[[]int]
	action     action
	// handover is nil unless the other leaders resign in favor of the validators.
	handover *handover
}

func (f *Fault) getEnd() time.Duration { return f.At.Duration + f.Duration.Duration }

func (f *Fault) limitValidators(indexes []int) []int {
	return indexes[:min(len(indexes), cmp.Or(f.MaxValidatorCount, len(indexes)))]
}

// Schedule holds the faults of a run in order of their start, and the delays between regions.
type Schedule struct {
	scenario *scenario.Scenario
	// impliedLeaderCount is the LeaderCount of a fault with InLeaderOrder.
	impliedLeaderCount int
	faults             []*Fault
	links              []linkRule
	epochs             []plannedEpoch
}

// BuildSchedule validates and expands the faults and links of s.
func BuildSchedule(s *scenario.Scenario) (*Schedule, error) {
	if schedule, err := buildSchedule(s, quorum.MaxValidators); err == nil {
		return schedule, nil
	}
	return buildSchedule(s, 0)
}

func buildSchedule(s *scenario.Scenario, impliedLeaderCount int) (*Schedule, error) {
	schedule := &Schedule{scenario: s, impliedLeaderCount: impliedLeaderCount}
	for index, table := range s.Faults {
		if err := schedule.addTable(index, table); err != nil {
			return nil, fmt.Errorf("fault %d: %w", index, err)
		}
	}
	for index, link := range s.Links {
		rule, err := newRegionRule(s, link)
		if err != nil {
			return nil, fmt.Errorf("link %d: %w", index, err)
		}
		schedule.links = append(schedule.links, rule)
	}
	slices.SortStableFunc(schedule.faults, func(a, b *Fault) int { return cmp.Compare(a.getStart(), b.getStart()) })
	return schedule, cmp.Or(schedule.checkConflicts(), schedule.planEpochs())
}

func (s *Schedule) addTable(index int, table map[string]any) error {
	fault, kindKeys, err := decodeCommonKeys(table)
	if err != nil {
		return err
	}
	fault.Name = cmp.Or(fault.Name, fmt.Sprintf("%s-%d", fault.Kind, index))
	if fault.Group != "" {
		if fault.validators, err = s.scenario.ListMembers(fault.Group); err != nil {
			return err
		}
	}
	if fault.InLeaderOrder && fault.LeaderCount == 0 {
		if fault.LeaderCount = s.impliedLeaderCount; fault.Kind == "lie" {
			fault.LeaderCount = min(fault.LeaderCount, impliedLiarLeaderCount)
		}
	}
	if fault.Kind == randomKind {
		return s.addRandomFaults(index, fault, kindKeys)
	}
	if err := s.completeFault(fault, kindKeys); err != nil {
		return err
	}
	if keys, isLie := fault.action.(*lie); isLie && keys.Every.Duration != 0 {
		return s.addEachLie(index, table, fault, keys)
	}
	s.faults = append(s.faults, fault)
	return nil
}

func decodeCommonKeys(table map[string]any) (fault *Fault, kindKeys map[string]any, err error) {
	common, kindKeys := make(map[string]any), make(map[string]any)
	for key, value := range table {
		if slices.Contains(commonKeys, key) {
			common[key] = value
		} else {
			kindKeys[key] = value
		}
	}
	fault = &Fault{Min: Evidence{}, Max: Evidence{}}
	err = scenario.DecodeTable(common, fault)
	return fault, kindKeys, cmp.Or(err, fault.Min.checkNames(), fault.Max.checkNames(),
		scenario.CheckRange("max_validators", fault.MaxValidatorCount, 0, quorum.MaxValidators))
}

// completeFault validates fault, and sets its action from kindKeys.
func (s *Schedule) completeFault(fault *Fault, kindKeys map[string]any) error {
	kind, exists := kinds[fault.Kind]
	if !exists {
		return fmt.Errorf("kind is %q, expected %q or one of %q", fault.Kind, randomKind, slices.Sorted(maps.Keys(kinds)))
	}
	fault.action = kind.newAction()
	_, isChange := fault.action.(*networkChange)
	_, isCoordinatorAction := fault.action.(coordinatorAction)
	if needsGroup := !isChange && !isCoordinatorAction; !needsGroup && len(fault.validators) > 0 {
		return fmt.Errorf("kind %q applies to the whole run, and not to a group", fault.Kind)
	} else if needsGroup && len(fault.validators) == 0 {
		return errors.New("group is missing")
	}
	fault.validators = fault.limitValidators(fault.validators)
	slices.Sort(fault.validators)
	switch fault.action.(type) {
	case linkAction, *lie, *rejoin:
		if slices.Max(fault.validators) >= s.scenario.ValidatorCount {
			return fmt.Errorf("kind %q does not apply to followers", fault.Kind)
		}
	}
	if err := cmp.Or(s.checkInterval(fault), scenario.DecodeTable(kindKeys, fault.action)); err != nil {
		return err
	}
	if len(fault.validators) > 0 {
		fault.requireOfEachValidator(recoveredCount)
	}
	return cmp.Or(fault.action.prepareFault(s.scenario, fault), s.checkLeaderCount(fault))
}

func (s *Schedule) checkInterval(fault *Fault) error {
	runDuration := s.scenario.Duration.Duration
	err := scenario.CheckRange("at", fault.At.Duration, 0, runDuration)
	if fault.Duration.Duration == 0 && kinds[fault.Kind].isDurationOptional {
		return err
	}
	return cmp.Or(err, scenario.CheckRange("duration", fault.Duration.Duration, minDuration, runDuration-fault.At.Duration))
}

func (s *Schedule) checkConflicts() error {
	isNameUsed, lastUsers := make(map[string]bool), make(map[string]*Fault)
	for _, fault := range s.faults {
		if isNameUsed[fault.Name] {
			return fmt.Errorf("two faults have the name %q", fault.Name)
		}
		isNameUsed[fault.Name] = true
		for _, resource := range s.listExclusiveResources(fault) {
			if previous := lastUsers[resource]; previous != nil && previous.getEnd() >= fault.getStart() {
				return fmt.Errorf("faults %q and %q both act on %s at %s", previous.Name, fault.Name, resource, fault.getStart())
			}
			lastUsers[resource] = fault
		}
	}
	return nil
}

func (s *Schedule) listExclusiveResources(fault *Fault) (resources []string) {
	if resource := kinds[fault.Kind].resource; resource != "" {
		resources = []string{resource}
	}
	_, isProcessAction := fault.action.(processAction)
	change, isChange := fault.action.(*networkChange)
	slowed, isSlowdown := fault.action.(slowdownAction)
	for index := range s.scenario.CountNodes() {
		if isChange && change.Kill || isProcessAction && (slices.Contains(fault.validators, index) || fault.LeaderCount > 0 && index < s.scenario.ValidatorCount) {
			resources = append(resources, layout.ValidatorName(index))
		}
		if isSlowdown && slices.Contains(fault.validators, index) {
			resources = append(resources, slowed.formatResource(index))
		}
	}
	return resources
}

// listUnaffected returns the validators that no fault affects at offset. A slow validator must work like any other.
func (s *Schedule) listUnaffected(offset time.Duration) (indexes []int) {
	for _, index := range s.listMembersAt(offset) {
		if !slices.ContainsFunc(s.faults, func(fault *Fault) bool {
			_, isSlowdown := fault.action.(slowdownAction)
			return !isSlowdown && fault.At.Duration <= offset && offset <= fault.getEnd() && slices.Contains(fault.listValidators(), index)
		}) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
