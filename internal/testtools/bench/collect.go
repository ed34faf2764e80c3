package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/hosts"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/report"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

const (
	// finishTimeout is the time after the drain by which every role must have finished.
	finishTimeout = 2 * time.Minute
	// downloadTimeout bounds the transfer of one role's results.
	downloadTimeout = 20 * time.Minute
)

func (r *roleHost) runCoordinator(ctx context.Context) (*report.Report, error) {
	if err := r.startSimulator(ctx, r.role.Address.GetListenAddress().ListServiceAddresses(hosts.SimulatorNodeCount)); err != nil {
		return nil, err
	}
	defer r.simulator.Stop()
	if err := r.addFollowers(r.role.Address.GetListenAddress().ListFollowerAddresses(r.scenario.FollowerCount), r.role.Address.Host); err != nil {
		return nil, err
	}
	if err := r.startInjector(); err != nil {
		return nil, err
	}
	defer r.injector.Close()
	defer supervisor.Stop(r.validators...)
	if err := r.forEachValidator(ctx, r.startFromTemplate); err != nil {
		return nil, err
	}
	if err := r.waitUntilRolesAreReady(ctx); err != nil {
		return nil, fmt.Errorf("roles were not ready at --start (404 means another scenario, dataset, hosts file or start time):\n%w", err)
	}
	r.Logger.Info("every role is ready", "time_to_start", time.Until(r.StartTime))
	r.state.Store(stateReady)
	if err := r.observeRun(ctx, func(ctx context.Context) error {
		if err := r.runLocalRoles(ctx); err != nil {
			return err
		}
		return r.waitUntilRolesFinish(ctx)
	}); err != nil {
		return nil, err
	}
	r.reportExits()
	r.Logger.Info("downloading the results of the other roles")
	recordPaths, err := r.downloadAllResults(ctx)
	if err != nil {
		return nil, errors.Join(err, r.record.Close())
	}
	r.state.Store(stateFinished)
	if err := errors.Join(r.collectReplay(ctx), r.record.Close()); err != nil {
		return nil, err
	}
	r.state.Store(stateReplayed)
	return r.buildReport(ctx, recordPaths...)
}

// waitUntilRolesFinish stops waiting for a validator's host once it is unreachable.
func (r *roleHost) waitUntilRolesFinish(ctx context.Context) error {
	deadline := time.Now().Add(r.scenario.Drain.Duration + finishTimeout)
	return r.forEachRemainingRole(func(role hosts.Role) error {
		if role.Kind != hosts.Validator {
			return r.waitForState(ctx, role.Address, stateFinished, deadline)
		}
		waitContext, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		if err := r.waitForStateOrExit(waitContext, role.Address, stateFinished); err != nil {
			return err
		}
		return r.checkRole(ctx, role.Address, stateFinished)
	})
}

// downloadAllResults returns the paths of the records.
func (r *roleHost) downloadAllResults(ctx context.Context) ([]string, error) {
	err := r.forEachRemainingRole(func(role hosts.Role) error { return r.downloadResults(ctx, role) })
	var recordPaths []string
	for _, role := range r.Hosts.ListRoles() {
		if !r.isLost(role) {
			recordPaths = append(recordPaths, r.getRecordPath(role))
		}
	}
	return recordPaths, err
}

// forEachRemainingRole is forEachOtherRole without the lost validators. A validator for which action
// fails is lost. That fails the run, but the run can still be checked: only generators record
// acknowledgements.
func (r *roleHost) forEachRemainingRole(action func(hosts.Role) error) error {
	hasFailed := make([]bool, len(r.Hosts.Validators))
	err := r.forEachOtherRole(func(role hosts.Role) error {
		if r.isLost(role) {
			return nil
		}
		err := action(role)
		if err == nil || role.Kind != hosts.Validator {
			return err
		}
		hasFailed[role.Index] = true
		r.addFailure(fmt.Errorf("%s: %w", role.Name, err))
		return nil
	})
	for index := range hasFailed {
		if hasFailed[index] {
			r.lostValidators = append(r.lostValidators, uint(index))
		}
	}
	return err
}

func (r *roleHost) isLost(role hosts.Role) bool {
	return role.Kind == hosts.Validator && slices.Contains(r.lostValidators, uint(role.Index))
}

func (r *roleHost) getRecordPath(role hosts.Role) string {
	if role == r.role {
		return r.joinPath(recordName)
	}
	return r.joinPath(recordName + "-" + role.Name)
}

// forEachOtherRole runs action for all at once, and returns every error.
func (r *roleHost) forEachOtherRole(action func(hosts.Role) error) error {
	roles := r.Hosts.ListRoles()[1:]
	failures := make([]error, len(roles))
	var group sync.WaitGroup
	for index, role := range roles {
		group.Go(func() {
			if err := action(role); err != nil {
				failures[index] = fmt.Errorf("%s: %w", role.Name, err)
			}
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

func (r *roleHost) waitUntilRolesAreReady(ctx context.Context) error {
	return r.forEachOtherRole(func(role hosts.Role) error { return r.waitForState(ctx, role.Address, stateReady, r.StartTime) })
}

func (r *roleHost) downloadResults(ctx context.Context, role hosts.Role) error {
	ctx, cancel := context.WithTimeout(ctx, downloadTimeout)
	defer cancel()
	measurement, err := fetchValue[report.Measurement](ctx, r.formatURL(role.Address, measurementResource), downloadTimeout)
	if err != nil {
		return err
	}
	r.addMeasurement(measurement)
	return downloadFile(ctx, r.formatURL(role.Address, recordResource), r.getRecordPath(role))
}

// collectReplay waits for as long as the replaying validator answers.
func (r *roleHost) collectReplay(ctx context.Context) error {
	index, exists := r.scenario.GetReplayValidator()
	if !exists {
		return nil
	}
	r.Logger.Info("waiting for the replay", "validator", index)
	address := r.Hosts.Validators[index]
	if err := r.waitForStateOrExit(ctx, address, stateReplayed); err != nil {
		return err
	}
	result, err := fetchValue[record.Replay](ctx, r.formatURL(address, replayResource), requestTimeout)
	r.record.Write(&result)
	return err
}
