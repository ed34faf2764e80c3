package fault

import (
	"cmp"
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/testtools/bench/liar"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

const (
	// minHonestTerm lets the previous leader vote again before the next restart.
	minHonestTerm    = 2500 * time.Millisecond
	termPollInterval = 50 * time.Millisecond
	maxLieTerms      = 1000
	minLieSetup      = 4 * time.Second
	defaultLieSetup  = 9 * time.Second
)

// lie replaces the validator's process with `pinbench liar` on the same data, until the end.
type lie struct {
	Lies []string `toml:"lies"`
	// Setup is the time before a fault with leaders in which a liar becomes the leader.
	Setup scenario.Duration `toml:"setup"`
	// Honest leaders are restarted until the liars have led TermCount terms.
	TermCount int `toml:"terms"`

	// honestCommands has the command of each local validator that runs as a liar, by index.
	honestCommands sync.Map
}

func (a *lie) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	fault.requireEvidence(liarCount, 1)
	a.Setup.Duration = cmp.Or(a.Setup.Duration, defaultLieSetup)
	if fault.LeaderCount == 0 && liar.NeedsLeadership(a.Lies) {
		a.TermCount = cmp.Or(a.TermCount, 1)
	}
	return cmp.Or(liar.CheckLies(a.Lies), scenario.CheckRange("terms", a.TermCount, 0, maxLieTerms), scenario.CheckRange("setup", a.Setup.Duration, minLieSetup, time.Hour))
}

// selectLeaders takes three steps, because a restart ends a leader's term. It restarts the successor as an
// inactive liar, and then the leader, so that the liar leads. Then it selects as any fault does.
func (a *lie) selectLeaders(ctx context.Context, run *faultRun) error {
	leaders, err := run.fetchLeaders(ctx)
	if err != nil || leaders == nil {
		run.clock.WaitUntil(ctx, run.At.Duration)
		return err
	}
	leader, successor, step := run.findLocalValidator(leaders[0]), run.findLocalValidator(leaders[1]), a.Setup.Duration/3
	if successor != nil {
		defer run.writeRecord(record.EffectLying, record.Now(), successor.Index)
		err = run.runOnProcess(successor, func() error { return a.startLiar(run, successor) })
	}
	// A slow step delays the next. One that uses all the time shows in the evidence.
	setup, cancel := context.WithDeadline(ctx, run.clock.Start.Add(run.At.Duration-selectionAdvance))
	defer cancel()
	var restart errgroup.Group
	if run.clock.WaitUntil(ctx, run.getStart()+step/2) && leader != nil {
		waitForSettledBlocks(setup, func() (pinapi.NodeStatus, error) { return run.getStatus(setup, leaders[1]) }, func(status pinapi.NodeStatus) bool { return status.Leader != nil })
		if run.clock.WaitUntil(ctx, run.At.Duration-2*step) && setup.Err() == nil {
			restart.Go(func() error { return run.runOnProcess(leader, func() error { return run.restartAndWait(ctx, leader) }) })
		}
	}
	run.clock.WaitUntil(ctx, run.At.Duration-2*step)
	waitForSettledBlocks(setup, func() (pinapi.NodeStatus, error) { return run.fetchLeadership(setup) }, func(status pinapi.NodeStatus) bool {
		return status.Leader != nil && *status.Leader != leaders[0]
	})
	err = cmp.Or(err, restart.Wait())
	run.clock.WaitUntil(ctx, run.At.Duration-step)
	if err = cmp.Or(err, run.selectLeaders(ctx)); successor != nil && !slices.Contains(run.listValidators(), successor.Index) {
		err = cmp.Or(err, a.stopLiar(successor))
	}
	return err
}

// waitForSettledBlocks returns once ctx ends, or condition has held for the blocks that a restarted validator needs
// until it votes, and a new leader until its successor is known.
func waitForSettledBlocks(ctx context.Context, fetchStatus func() (pinapi.NodeStatus, error), condition func(pinapi.NodeStatus) bool) {
	var height uint64
	advanceCount := 0
	// It counts advances, because the height of a validator that catches up jumps.
	concurrency.PollUntil(ctx, termPollInterval, func() bool {
		if status, err := fetchStatus(); err == nil && condition(status) && status.OrderedHeight > height {
			height, advanceCount = status.OrderedHeight, advanceCount+1
		}
		return advanceCount > simplex.SeedRenewalPosition+2
	})
}

// passLeadership restarts each local, honest leader until the liars have led TermCount terms or the fault
// is about to end. The polls can miss a short term, which then does not count.
func (a *lie) passLeadership(ctx context.Context, run *faultRun) error {
	// A member's own restart ends the term that it led as an honest validator.
	run.clock.WaitUntil(ctx, max(run.At.Duration, run.getStart()+selectionAdvance))
	// The members restart at the end, and with one more validator down that would exceed f.
	lastRestart := run.getEnd() - min(2*minHonestTerm, run.Duration.Duration/2)
	var term uint64
	var termStart time.Time
	for ledCount := 0; ledCount < a.TermCount && concurrency.Sleep(ctx, termPollInterval) && run.clock.GetOffset() < lastRestart; {
		status, err := run.fetchLeadership(ctx)
		if err != nil || status.Leader == nil {
			return err
		}
		if status.Term > term {
			if term, termStart = status.Term, time.Now(); slices.Contains(run.listValidators(), *status.Leader) {
				ledCount++
			}
		}
		leader, isDue := run.findLocalValidator(*status.Leader), status.Term == term && time.Since(termStart) > minHonestTerm
		if leader != nil && isDue && slices.Contains(run.Schedule.listUnaffected(run.clock.GetOffset()), leader.Index) && run.areUnaffectedServing(ctx) {
			termStart = time.Now()
			if err := run.runOnProcess(leader, func() error { return run.restartAndWait(ctx, leader) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// startLiar does nothing if validator already runs as a liar.
func (a *lie) startLiar(run *faultRun, validator *supervisor.Validator) error {
	executable, err := os.Executable()
	if _, isLiar := a.honestCommands.LoadOrStore(validator.Index, validator.Spec.Command); isLiar || err != nil {
		return err
	}
	startTime := run.clock.Start.Add(run.At.Duration).Format(time.RFC3339Nano)
	validator.Spec.Command = append(liar.BuildCommand(executable, validator.ConfigPath, a.Lies), "--start", startTime)
	return restartValidator(validator)
}

func (a *lie) stopLiar(validator *supervisor.Validator) error {
	command, _ := a.honestCommands.LoadAndDelete(validator.Index)
	validator.Spec.Command = command.([]string)
	return restartValidator(validator)
}

func (a *lie) applyToProcess(ctx context.Context, run *faultRun, validator *supervisor.Validator) error {
	if err := cmp.Or(a.startLiar(run, validator), run.waitForEnd(ctx)); err != nil {
		return err
	}
	if err := a.stopLiar(validator); err != nil {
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
