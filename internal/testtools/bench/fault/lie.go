package fault

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/bench/liar"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

// lie makes a validator Byzantine until the end. A fault with leaders switches the running process, because
// a restart would end its term. Any other restarts the validator as `pinbench liar` on the same data.
type lie struct {
	Lies []string `toml:"lies"`
	// Every, unless 0, splits the fault into one for each lie. They start at this interval.
	Every scenario.Duration `toml:"every"`
	Lead  bool              `toml:"lead"`
	// TermCount, unless 0, implies Lead, and is the minimum number of terms that the liars lead.
	TermCount int `toml:"terms"`
}

func (a *lie) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	fault.requireEvidence(liarCount, 1)
	if fault.LeaderCount > 0 && liar.NeedsRestart(a.Lies) {
		return fmt.Errorf("one of the lies %q needs a restart, which ends a term: replace leaders with lead = true", a.Lies)
	}
	if a.Lead || a.TermCount > 0 || fault.LeaderCount == 0 && liar.NeedsLeadership(a.Lies) {
		fault.handover = &handover{start: fault.At.Duration + stopDelay, end: fault.getEnd(), extraTermCount: max(a.TermCount-1, 0)}
	}
	return cmp.Or(scenario.CheckRange("terms", a.TermCount, 0, quorum.MaxValidators), liar.CheckLies(a.Lies))
}

// addEachLie adds the faults that table, whose decoded form is parent, has with the key every.
func (s *Schedule) addEachLie(index int, table map[string]any, parent *Fault, keys *lie) error {
	for position, name := range keys.Lies {
		single := maps.Clone(table)
		delete(single, "every")
		at := parent.At.Duration + time.Duration(position)*keys.Every.Duration
		single["name"], single["at"], single["lies"] = parent.Name+"."+name, at.String(), []string{name}
		if err := s.addTable(index, single); err != nil {
			return fmt.Errorf("lie %q: %w", name, err)
		}
		s.faults[len(s.faults)-1].requireEvidence(name, 1)
	}
	return nil
}

func (a *lie) applyToProcess(ctx context.Context, run *faultRun, validator *supervisor.Validator) error {
	controller, previousCommand := run.controllers[validator.Index], validator.Spec.Command
	setLies := func(lies, command []string) error {
		if run.LeaderCount > 0 {
			return cmp.Or(validator.CheckRunning(), controller.SetLies(lies))
		}
		validator.Spec.Command = command
		return restartValidator(validator, func() error { return controller.SetLies(lies) })
	}
	if err := cmp.Or(liar.RemoveEvidence(validator.ConfigPath), setLies(a.Lies, controller.BuildCommand(run.executable))); err != nil {
		return err
	}
	run.waitOnce.Do(func() { run.addError(run.waitForLies(ctx, a.Lies)) })
	run.endLies()
	end := run.clock.GetOffset()
	if err := cmp.Or(ctx.Err(), setLies(nil, previousCommand)); err != nil {
		return err
	}
	run.clock.WaitUntil(ctx, end+liar.SwitchDelay)
	counts, err := liar.ReadEvidence(validator.ConfigPath)
	hasLied := false
	for name, count := range counts {
		run.addEvidence(name, int(count))
		hasLied = hasLied || count > 0
	}
	run.countIf(liarCount, hasLied)
	return err
}
