package fault

import (
	"cmp"
	"context"
	"os"

	"github.com/pinchain/pinchain/internal/bench/liar"
	"github.com/pinchain/pinchain/internal/bench/scenario"
	"github.com/pinchain/pinchain/internal/bench/supervisor"
)

// lie replaces the validator's process with `pinbench liar` on the same data, until the end.
type lie struct {
	Lies []string `toml:"lies"`
}

func (a *lie) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	fault.requireEvidence(liarCount, 1)
	return liar.CheckLies(a.Lies)
}

func (a *lie) applyToProcess(ctx context.Context, run *faultRun, validator *supervisor.Validator) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	honestCommand := validator.Spec.Command
	validator.Spec.Command = liar.BuildCommand(executable, validator.ConfigPath, a.Lies)
	if err := cmp.Or(restartValidator(validator), run.waitForEnd(ctx)); err != nil {
		return err
	}
	validator.Spec.Command = honestCommand
	if err := restartValidator(validator); err != nil {
		return err
	}
	counts, err := liar.ReadEvidence(validator.ConfigPath)
	hasLied := false
	for name, count := range counts {
		run.addEvidence(name, int(count))
		hasLied = hasLied || count > 0
	}
	run.countIf(liarCount, hasLied)
	return err
}
