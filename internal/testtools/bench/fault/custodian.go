package fault

import (
	"cmp"
	"context"
	"errors"

	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// killCustodian sends SIGKILL to the custodian, and starts it again at the end.
type killCustodian struct {
	Disk diskState `toml:"disk"`
}

func (a *killCustodian) prepareFault(s *scenario.Scenario, fault *Fault) error {
	fault.requireEvidence(restartedCount, 1)
	if a.Disk == diskEmpty {
		fault.requireEvidence(lostByteCount, 1)
	}
	if !s.Custodian {
		return errors.New("custodian is false")
	}
	return checkChoice("disk", cmp.Or(a.Disk, diskIntact), diskIntact, diskEmpty)
}

func (a *killCustodian) applyOnCoordinator(ctx context.Context, run *faultRun) error {
	if err := run.Custodian.CheckRunning(); err != nil {
		return err
	}
	killed := run.Custodian.Process()
	killed.Kill()
	if a.Disk == diskEmpty {
		if err := run.restoreBackups(run.Custodian.DataDirectory); err != nil {
			return err
		}
	}
	if err := run.waitForEnd(ctx); err != nil {
		return err
	}
	err := run.Custodian.Start()
	run.countIf(restartedCount, run.Custodian.Process().PID() != killed.PID())
	return err
}
