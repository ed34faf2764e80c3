package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// withhold hides new blocks from every observer, and announces them together at the end. It mines
// one block itself, so that random mining cannot leave it without effect.
type withhold struct{}

func (*withhold) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	fault.requireEvidence(withheldBlockCount, 1)
	return nil
}

func (*withhold) applyOnCoordinator(ctx context.Context, run *faultRun) (err error) {
	if err := run.Simulator.Withhold(ctx); err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, run.Simulator.Release(ctx)) }()
	_, err = run.Simulator.Mine(ctx, 1)
	if err := cmp.Or(err, run.waitForEnd(ctx)); err != nil {
		return err
	}
	observedHeight := 0
	for _, status := range run.collectStatuses(ctx) {
		observedHeight = max(observedHeight, int(status.ObserverTip.Height))
	}
	simulator, err := run.Simulator.GetStatus(ctx)
	if err == nil && observedHeight > 0 {
		run.addEvidence(withheldBlockCount, int(simulator.Tip.Height)-observedHeight)
	}
	return err
}

// defectiveBranch announces a heavier branch that no observer may follow, and observes for the
// duration. The branch stays the heavier one until the chain overtakes it.
type defectiveBranch struct{ powsim.DefectRequest }

func (a *defectiveBranch) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	fault.requireEvidence(requesterCount, 1)
	fault.Max[followerCount] = 0
	return a.Validate()
}

func (a *defectiveBranch) applyOnCoordinator(ctx context.Context, run *faultRun) error {
	tip, err := run.Simulator.AnnounceDefectiveBranch(ctx, a.DefectRequest)
	if err := cmp.Or(err, run.waitForEnd(ctx)); err != nil {
		return err
	}
	for _, status := range run.collectStatuses(ctx) {
		// The simulator stores every block except those of a defective branch.
		_, err := run.isDescendant(ctx, status.ObserverTip, tip)
		if err != nil && !errors.Is(err, errkind.ErrUnavailable) {
			return err
		}
		run.countIf(followerCount, err != nil)
	}
	simulator, err := run.Simulator.GetStatus(ctx)
	if err == nil {
		run.addEvidence(requesterCount, simulator.Nodes[0].DefectRequesterCount)
	}
	return err
}

// externalSettings changes keys of the scenario's external table for the duration.
type externalSettings struct {
	Changes map[string]any `toml:"set"`

	settings powsim.Settings
}

func (a *externalSettings) prepareFault(s *scenario.Scenario, fault *Fault) error {
	if len(a.Changes) == 0 {
		return errors.New("set is empty")
	}
	changed := s.External
	err := scenario.DecodeTable(a.Changes, &changed)
	a.settings = changed.ConvertToSettings()
	if err := cmp.Or(err, a.settings.Normalize()); err != nil {
		return fmt.Errorf("set: %w", err)
	}
	if a.settings.AnchorPolicy != powsim.MineAnchors {
		fault.requireEvidence(excludedAnchorCount, 1)
	}
	return nil
}

func (a *externalSettings) applyOnCoordinator(ctx context.Context, run *faultRun) error {
	before, err := run.Simulator.GetStatus(ctx)
	if err := cmp.Or(err, run.Simulator.Configure(ctx, a.settings), run.waitForEnd(ctx)); err != nil {
		return err
	}
	after, err := run.Simulator.GetStatus(ctx)
	if err := cmp.Or(err, run.Simulator.Configure(ctx, before.Settings)); err != nil {
		return err
	}
	if after.Settings != a.settings {
		return fmt.Errorf("the simulator had the settings %+v, expected %+v", after.Settings, a.settings)
	}
	run.addEvidence(minedBlockCount, int(after.Tip.Height)-int(before.Tip.Height))
	for index, node := range after.Nodes {
		run.addEvidence(excludedAnchorCount, node.ExcludedAnchorCount-before.Nodes[index].ExcludedAnchorCount)
	}
	return nil
}
