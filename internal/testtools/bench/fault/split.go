package fault

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/testtools/bench/hosts"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// split gives each group of observers its own branch. The first group, with every validator that is
// in no group, keeps the current chain. Each other group sees a reorg of Depth blocks.
type split struct {
	Groups []string `toml:"groups"`
	Depth  int      `toml:"depth"`
	// Winner is the group whose branch has the most work at the heal. By default random mining decides.
	Winner string `toml:"winner"`

	observerNames [][]string
	// groupIndexes maps a validator to its index in Groups.
	groupIndexes map[int]int
}

func (a *split) prepareFault(s *scenario.Scenario, fault *Fault) error {
	a.observerNames, a.groupIndexes = make([][]string, len(a.Groups)), make(map[int]int)
	for groupIndex, group := range a.Groups {
		members, err := s.ListMembers(group)
		if err != nil {
			return err
		}
		for _, index := range members {
			if other, exists := a.groupIndexes[index]; exists {
				return fmt.Errorf("validator %d is in the groups %q and %q", index, a.Groups[other], group)
			}
			a.groupIndexes[index] = groupIndex
			a.observerNames[groupIndex] = append(a.observerNames[groupIndex], layout.ValidatorName(index))
		}
	}
	if a.Winner != "" && !slices.Contains(a.Groups, a.Winner) {
		return fmt.Errorf("winner is %q, expected one of %q", a.Winner, a.Groups)
	}
	fault.requireEvidence(heldBranchCount, len(a.Groups))
	return cmp.Or(
		scenario.CheckRange("the length of groups", len(a.Groups), 2, hosts.SimulatorNodeCount),
		scenario.CheckRange("depth", a.Depth, 1, maxReorgDepth))
}

func (a *split) applyOnCoordinator(ctx context.Context, run *faultRun) error {
	tips, err := run.Simulator.Split(ctx, a.observerNames, a.Depth)
	if err != nil {
		return err
	}
	// Progress counts from the middle, after the attestations from before the split have taken effect.
	run.clock.WaitUntil(ctx, run.getEnd()-run.Duration.Duration/2)
	initialHeight, initialPinHeight := findHighestProgress(run.collectStatuses(ctx))
	run.clock.WaitUntil(ctx, run.getEnd())
	statuses := run.collectStatuses(ctx)
	height, pinHeight := findHighestProgress(statuses)
	run.addEvidence(localBlockCount, height-initialHeight)
	run.addEvidence(pinAdvance, pinHeight-initialPinHeight)
	if a.Winner == "" {
		_, err = run.Simulator.Heal(ctx)
	} else {
		_, err = run.Simulator.HealWithWinner(ctx, slices.Index(a.Groups, a.Winner))
	}
	return cmp.Or(err, a.countBranches(ctx, run, tips, statuses))
}

func findHighestProgress(statuses map[int]pinapi.NodeStatus) (certifiedHeight, pinHeight int) {
	for _, status := range statuses {
		certifiedHeight, pinHeight = max(certifiedHeight, int(status.CertifiedHeight)), max(pinHeight, int(status.Pin.Height))
	}
	return certifiedHeight, pinHeight
}

// countBranches locates each observer tip in statuses on the branch of one of tips.
func (a *split) countBranches(ctx context.Context, run *faultRun, tips []bitcoin.BlockRef, statuses map[int]pinapi.NodeStatus) error {
	heldBranches := make(map[int]bool)
	for index, status := range statuses {
		groupIndex := a.groupIndexes[index]
		isOnOwnBranch, err := run.isDescendant(ctx, status.ObserverTip, tips[groupIndex])
		if err != nil {
			return err
		}
		run.countIf(ownBranchCount, isOnOwnBranch)
		run.countIf(foreignBranchCount, !isOnOwnBranch)
		if isOnOwnBranch {
			heldBranches[groupIndex] = true
		}
	}
	run.addEvidence(heldBranchCount, len(heldBranches))
	return nil
}
