package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
)

// The predefined groups. A scenario's own group can replace any but AllGroup.
const (
	// AllGroup has every validator.
	AllGroup      = "all"
	followerGroup = "followers"
	// nodeGroup has every validator and follower.
	nodeGroup = "nodes"
)

// Group is a range of the validators of the scenario file. It scales with the validator count.
type Group struct {
	From int `toml:"from"`
	// To is the exclusive end. Groups that partition the validators still do so when scaled.
	To int `toml:"to"`
	// Count is the alternative to To. Scaling rounds it down, so fewer than a third stay fewer than a third.
	Count int `toml:"count"`
	// Shuffled takes the range from a permutation of the validators, which the seed determines.
	Shuffled bool `toml:"shuffled"`
	// Unscaled keeps From, To and Count at any validator count.
	Unscaled bool `toml:"unscaled"`
}

// ListMembers returns the indices of the nodes in the named group, in ascending order.
func (s *Scenario) ListMembers(groupName string) ([]int, error) {
	group, exists := s.Groups[groupName]
	if groupName == AllGroup {
		group = Group{To: s.groupScale}
	} else if !exists {
		return s.listPredefinedMembers(groupName)
	}
	scale := func(value int) int { return value * s.ValidatorCount / s.groupScale }
	if group.Unscaled {
		if err := group.validate(s.ValidatorCount); err != nil {
			return nil, fmt.Errorf("unscaled group %q with %d validators: %w", groupName, s.ValidatorCount, err)
		}
		scale = func(value int) int { return value }
	}
	order := rand.New(rand.NewPCG(s.Seed, 0)).Perm(s.ValidatorCount)
	if !group.Shuffled {
		slices.Sort(order)
	}
	members := order[scale(group.From):max(scale(group.To), scale(group.From)+scale(group.Count))]
	if len(members) == 0 {
		return nil, fmt.Errorf("group %q is empty with %d validators", groupName, s.ValidatorCount)
	}
	slices.Sort(members)
	return members, nil
}

func (s *Scenario) listPredefinedMembers(groupName string) (members []int, err error) {
	for index := range s.CountNodes() {
		if groupName == nodeGroup || groupName == followerGroup && index >= s.ValidatorCount {
			members = append(members, index)
		}
	}
	switch {
	case members != nil:
		return members, nil
	case groupName == followerGroup:
		return nil, fmt.Errorf("group %q is empty: followers is 0", groupName)
	}
	return nil, fmt.Errorf("unknown group %q, expected one of %q", groupName, append(slices.Sorted(maps.Keys(s.Groups)), AllGroup, followerGroup, nodeGroup))
}

// CountNodes returns the number of validators and followers.
func (s *Scenario) CountNodes() int { return s.ValidatorCount + s.FollowerCount }

// ListRegionMembers returns the validators of each of Regions.
func (s *Scenario) ListRegionMembers() (regions [][]int, err error) {
	regionCounts := make([]int, s.CountNodes())
	for _, name := range s.Regions {
		members, err := s.ListMembers(name)
		if err != nil {
			return nil, fmt.Errorf("regions: %w", err)
		}
		for _, index := range members {
			regionCounts[index]++
		}
		regions = append(regions, members)
	}
	for index, count := range regionCounts[:s.ValidatorCount] {
		if count != 1 && regions != nil {
			return nil, fmt.Errorf("validator %d is in %d regions, expected 1", index, count)
		}
	}
	return regions, nil
}

// GetCoreShare returns the lowest of CoreShares that applies to the node at index, or 1.
func (s *Scenario) GetCoreShare(index int) float64 {
	lowestShare := 1.0
	for name, share := range s.CoreShares {
		members, _ := s.ListMembers(name) // ReadFile has checked the group.
		if slices.Contains(members, index) {
			lowestShare = min(lowestShare, share)
		}
	}
	return lowestShare
}

func (s *Scenario) validateCoreShares() error {
	for name, share := range s.CoreShares {
		members, err := s.ListMembers(name)
		if err != nil {
			return fmt.Errorf("core_shares: %w", err)
		}
		if slices.Max(members) >= s.ValidatorCount {
			return fmt.Errorf("core_shares: group %q has a follower, expected only validators", name)
		}
		if err := CheckRange("core_shares."+name, share, 0.01, 1); err != nil {
			return err
		}
	}
	return nil
}

// ListNodeOverrides returns Node, and then the tables of GroupNode that apply to the node at index, by group name.
func (s *Scenario) ListNodeOverrides(index int) []map[string]any {
	tables := []map[string]any{s.Node}
	for _, name := range slices.Sorted(maps.Keys(s.GroupNode)) {
		members, _ := s.ListMembers(name) // ReadFile has checked the group.
		if slices.Contains(members, index) {
			tables = append(tables, s.GroupNode[name])
		}
	}
	return tables
}

func (s *Scenario) validateGroupNode() error {
	for name := range s.GroupNode {
		if _, err := s.ListMembers(name); err != nil {
			return fmt.Errorf("group_node: %w", err)
		}
	}
	return nil
}

// GetReplayValidator returns the index of the validator that replays the chain, if one does.
func (s *Scenario) GetReplayValidator() (index int, exists bool) {
	members, _ := s.ListMembers(s.ReplayGroup) // ReadFile has checked the group.
	return members[0], s.Replay
}

func (g Group) validate(validatorCount int) error {
	if err := CheckRange("from", g.From, 0, validatorCount-1); err != nil {
		return err
	}
	switch {
	case (g.To == 0) == (g.Count == 0):
		return errors.New("to or count is required, but not both")
	case g.To != 0:
		return CheckRange("to", g.To, g.From+1, validatorCount)
	}
	return CheckRange("count", g.Count, 1, validatorCount-g.From)
}
