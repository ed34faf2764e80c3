package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/statesync"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

// backupAge is the time for which a validator continues after the backup to which it returns.
const backupAge = 2 * time.Second

// diskState is what a validator finds on its disk when it rejoins.
type diskState string

const (
	diskIntact       diskState = "intact"
	diskEmpty        diskState = "empty"
	diskOld          diskState = "old"
	diskCorruptIndex diskState = "corrupt_index"
	// diskBeforeAbsence has the genesis state, and lacks the last dataset.absence_blocks of the history.
	diskBeforeAbsence diskState = "before_absence"
)

// rejoin kills a validator, starts it at the end, and observes it until it answers again. The validator
// counts as faulty only while it is down, so the liveness limits apply during its catch-up.
type rejoin struct {
	Disk diskState `toml:"disk"`
	// Route is the node's sync.route during the catch-up.
	Route statesync.Route `toml:"route"`
	// Interrupt kills and starts the validator once more, in the middle of its catch-up.
	Interrupt bool `toml:"interrupt"`
	// Lead makes the other leaders resign until one of the validators has proposed a block during its catch-up.
	Lead bool `toml:"lead"`
	// MaxVoteDelay, MaxIndexDelay and MaxAnswerDelay, unless 0, bound the figures of each Rejoin.
	MaxVoteDelay   scenario.Duration `toml:"max_vote_delay"`
	MaxIndexDelay  scenario.Duration `toml:"max_index_delay"`
	MaxAnswerDelay scenario.Duration `toml:"max_answer_delay"`
}

func (a *rejoin) prepareFault(s *scenario.Scenario, fault *Fault) error {
	a.Disk = cmp.Or(a.Disk, diskIntact)
	if err := cmp.Or(checkChoice("disk", a.Disk, diskIntact, diskEmpty, diskOld, diskCorruptIndex, diskBeforeAbsence), a.checkAbsence(s, fault)); err != nil {
		return err
	}
	fault.requireOfEachValidator(unreachableCount)
	if a.Disk != diskIntact {
		fault.requireEvidence(lostByteCount, 1)
	}
	if a.Interrupt {
		fault.requireOfEachValidator(resumedCount)
	}
	if a.Lead || fault.Min[earlyLeaderCount] > 0 {
		fault.handover = &handover{start: fault.getEnd(), end: s.Duration.Duration, needsBlock: true}
	}
	fault.Max[staleAnswerCount], fault.Max[earlyCheckpointCount], fault.Max[equivocationCount] = 0, 0, 0
	switch a.Route = cmp.Or(a.Route, statesync.RouteAuto); a.Route {
	case statesync.RouteAuto:
	case statesync.RouteReplay:
		fault.Max[snapshotCount] = 0
	case statesync.RouteSnapshot:
		fault.requireOfEachValidator(snapshotCount)
	default:
		return fmt.Errorf("route is %q, expected %q, %q or %q", a.Route, statesync.RouteAuto, statesync.RouteReplay, statesync.RouteSnapshot)
	}
	return nil
}

// applyToProcess writes the fault's record itself.
func (a *rejoin) applyToProcess(ctx context.Context, run *faultRun, validator *supervisor.Validator) error {
	endVoteLoss, err := a.reserveVoteLoss(ctx, run)
	if err != nil {
		return err
	}
	defer endVoteLoss()
	start := record.Now()
	stopped, err := a.stopValidator(ctx, run, validator)
	run.recordStop()
	if err := cmp.Or(err, run.waitForEnd(ctx)); err != nil {
		return err
	}
	networkTip, err := a.extendAbsence(ctx, run, stopped)
	if err != nil {
		return err
	}
	validator.Config.Sync.Route = a.Route
	defer func() { validator.Config.Sync.Route = statesync.RouteAuto }()
	observer := &rejoinObserver{faultRun: run, keys: a, validator: validator, stopped: stopped, networkTip: networkTip, startTime: time.Now(), endVoteLoss: endVoteLoss}
	err = validator.Start()
	run.writeRecord(record.EffectUnavailable, start, validator.Index)
	if err != nil {
		return err
	}
	if a.Disk == diskCorruptIndex {
		defer run.writeRecord(record.EffectCorruption, record.Now(), validator.Index)
	}
	return observer.observeCatchUp(ctx)
}

// reserveVoteLoss waits while f validators of this host have not voted since a rejoin took their votes. A slow catch-up delays
// the next fault of its validator, which could then meet that of another group, and with more than f such losses a network must halt.
func (a *rejoin) reserveVoteLoss(ctx context.Context, run *faultRun) (release func(), err error) {
	if a.Disk == diskIntact || a.Disk == diskCorruptIndex || len(run.validators) > run.Schedule.getFaultLimit() {
		return func() {}, ctx.Err()
	}
	return sync.OnceFunc(func() { run.voteLosses.Release(1) }), run.voteLosses.Acquire(ctx, 1)
}

// extendAbsence keeps a validator down until it has missed the blocks that its route and missed_block_count need.
// It returns the highest external tip that a current validator has reported meanwhile, or 0.
func (a *rejoin) extendAbsence(ctx context.Context, run *faultRun, stopped pinapi.NodeStatus) (tipHeight uint32, _ error) {
	var minLocalHeight uint64
	if a.Route == statesync.RouteSnapshot {
		minLocalHeight = statesync.MinSnapshotLag
		if a.Disk != diskEmpty && a.Disk != diskBeforeAbsence {
			minLocalHeight += stopped.OrderedHeight
		}
	}
	if minLocalHeight == 0 && run.Min[missedBlockCount] == 0 {
		return 0, nil
	}
	checkAbsence := func(_ context.Context, _ *client.Client, status pinapi.NodeStatus) error {
		tipHeight = max(tipHeight, status.ObserverTip.Height)
		missedCount := (int(tipHeight) - int(stopped.ObserverTip.Height)) * len(run.validators)
		if status.OrderedHeight < minLocalHeight || max(missedCount, 0) < run.Min[missedBlockCount] {
			return errors.New("the absence is too short")
		}
		return nil
	}
	err := run.runExtension(ctx, func(ctx context.Context) error { return run.queryNetwork(ctx, checkAbsence) })
	return tipHeight, err
}

// stopValidator returns the last status of validator.
func (a *rejoin) stopValidator(ctx context.Context, run *faultRun, validator *supervisor.Validator) (pinapi.NodeStatus, error) {
	if a.Disk == diskOld {
		if err := run.createBackup(ctx, validator); err != nil {
			return pinapi.NodeStatus{}, err
		}
		run.clock.WaitUntil(ctx, run.clock.GetOffset()+backupAge)
	}
	status, err := run.waitForStatus(ctx, validator.Index, acceptAnyStatus)
	if err := cmp.Or(err, run.killValidator(ctx, validator)); err != nil {
		return status, err
	}
	switch a.Disk {
	case diskEmpty, diskOld:
		err = run.restoreBackups(validator.ListStoreDirectories()...)
	case diskCorruptIndex:
		err = run.corruptIndex(validator)
	case diskBeforeAbsence:
		status.ObserverTip.Height -= uint32(run.Schedule.scenario.Dataset.AbsenceBlockCount)
		err = run.restoreDiskBeforeAbsence(validator)
	case diskIntact:
	}
	return status, err
}

// corruptIndex flips a byte in the middle of each table of the output index.
func (r *faultRun) corruptIndex(validator *supervisor.Validator) error {
	paths, err := filepath.Glob(filepath.Join(validator.Config.DerivedDirectory, "index", "*.table"))
	for _, path := range paths {
		err = errors.Join(err, flipMiddleByte(path))
	}
	r.addEvidence(lostByteCount, len(paths))
	return err
}

// flipMiddleByte replaces the file at path, because it may be a hard link to the template.
func flipMiddleByte(path string) error {
	content, err := os.ReadFile(path)
	if err != nil || len(content) == 0 {
		return err
	}
	content[len(content)/2] ^= 0xff
	if err := os.Remove(path); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}
