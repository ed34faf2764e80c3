package fault

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
)

// plannedEpoch is an epoch that the schedule leads to.
type plannedEpoch struct {
	// members has the node index of each validator, in the order of the validator indexes.
	members []int
	start   time.Duration
}

// CountGenesisValidators returns the number of nodes before the first one that a change adds.
func (s *Schedule) CountGenesisValidators() int { return len(s.epochs[0].members) }

// planEpochs sets s.epochs from the changes in s.faults.
func (s *Schedule) planEpochs() error {
	genesisCount, isRemoved, hasFixedIndexes := s.scenario.ValidatorCount, make(map[int]bool), true
	var changes []*Fault
	for _, fault := range s.faults {
		if change, isChange := fault.action.(*networkChange); isChange {
			changes, hasFixedIndexes = append(changes, fault), hasFixedIndexes && len(change.added)+len(change.removed) == 0
			for _, index := range change.added {
				if !isRemoved[index] {
					genesisCount = min(genesisCount, index)
				}
			}
			for _, index := range change.removed {
				isRemoved[index] = true
			}
		}
	}
	s.epochs = make([]plannedEpoch, 1)
	for index := range genesisCount {
		s.epochs[0].members = append(s.epochs[0].members, index)
	}
	for _, fault := range changes {
		if err := fault.action.(*networkChange).planEpoch(s, fault); err != nil {
			return fmt.Errorf("fault %q: %w", fault.Name, err)
		}
	}
	for index := range s.scenario.ValidatorCount {
		if !slices.ContainsFunc(s.epochs, func(epoch plannedEpoch) bool { return slices.Contains(epoch.members, index) }) {
			return fmt.Errorf("no change adds validator %d, but the genesis has only the first %d", index, genesisCount)
		}
	}
	if hasFixedIndexes {
		return nil
	}
	return s.checkChangingIndexes()
}

// checkChangingIndexes refuses the parts of a scenario that identify a node by its index in the genesis.
func (s *Schedule) checkChangingIndexes() error {
	const cause = "cannot be combined with a change that adds or removes validators"
	for _, fault := range s.faults {
		switch fault.action.(type) {
		case linkAction, *rejoin:
			return fmt.Errorf("fault %q: kind %q %s", fault.Name, fault.Kind, cause)
		}
	}
	if len(s.links) > 0 || s.scenario.FollowerCount > 0 {
		return fmt.Errorf("link and followers %s", cause)
	}
	return nil
}

func (s *Schedule) listMembersAt(offset time.Duration) []int {
	members := s.epochs[0].members
	for _, epoch := range s.epochs[1:] {
		if offset > epoch.start {
			members = epoch.members
		}
	}
	return members
}

// convertLeaders replaces the validator indexes of the leaders in status with node indexes.
func (s *Schedule) convertLeaders(status pinapi.NodeStatus) pinapi.NodeStatus {
	if int(status.Epoch) < len(s.epochs) && status.Leader != nil && status.NextLeader != nil {
		members := s.epochs[status.Epoch].members
		status.Leader, status.NextLeader = &members[*status.Leader], &members[*status.NextLeader]
	}
	return status
}
