package bench

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/testtools/bench/hosts"
	"github.com/pinchain/pinchain/internal/testtools/bench/load"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/report"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

// runIDName is the file that marks a validator's directories as complete, and as those of one run.
const runIDName = "run-id"

// RoleOptions places a process in a run across machines.
type RoleOptions struct {
	Hosts    *hosts.File
	RoleName string
	// StartTime is the start of the warm-up.
	StartTime time.Time
	// DurableDirectory, if set, holds a validator's data directory.
	DurableDirectory string
	// DiscardDataset makes a validator delete the history and the template once it has its own files.
	// That frees 10 GB at 40 million outputs, but no other role or run can then use the dataset's
	// directory. Set it if the disk is small; see journal/measurements/full-scale.md.
	DiscardDataset bool
}

// roleHost is a host with one role. It takes no commands: it only reads from the other roles.
type roleHost struct {
	*host
	RoleOptions
	role hosts.Role
	// runID is a hash of everything on which the roles must agree.
	runID  string
	state  watch.Value[roleState]
	replay *record.Replay
}

// RunRole plays one role of s. Only the coordinator returns a report. A validator's role resumes
// if it is started again during the run.
func RunRole(ctx context.Context, s *scenario.Scenario, options Options, roleOptions RoleOptions) (*report.Report, error) {
	r, err := newRoleHost(ctx, s, options, roleOptions)
	if err != nil {
		return nil, err
	}
	lock, err := r.lockRunDirectory()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if !r.isResumed() {
		if time.Now().After(r.StartTime) {
			return nil, fmt.Errorf("--start %s has passed, and only a validator that has taken part in this run can resume", r.StartTime.Format(time.RFC3339))
		}
		if err := r.resetRunDirectory(); err != nil {
			return nil, err
		}
	}
	server, err := r.startServer()
	if err != nil {
		return nil, err
	}
	defer server.Close()
	if r.record, err = record.Create(r.joinPath(recordName)); err != nil {
		return nil, err
	}
	r.Logger.Info("starting the role", "role", r.name, "run_id", r.runID, "directory", r.runDirectory)
	switch r.role.Kind {
	case hosts.Coordinator:
		return r.runCoordinator(ctx)
	case hosts.Generator:
		return nil, r.runGenerator(ctx)
	default:
		return nil, r.runValidator(ctx)
	}
}

func newRoleHost(ctx context.Context, s *scenario.Scenario, options Options, roleOptions RoleOptions) (_ *roleHost, err error) {
	r := &roleHost{RoleOptions: roleOptions}
	if count := len(r.Hosts.Validators); count != s.ValidatorCount {
		return nil, fmt.Errorf("the hosts file has %d validators, but the scenario has %d: add --validators %d", count, s.ValidatorCount, count)
	}
	if r.role, err = r.Hosts.FindRole(r.RoleName); err != nil {
		return nil, err
	}
	options.RunName += "-" + r.role.Name
	if options.HostedValidators = []int{}; r.role.Kind == hosts.Validator {
		options.HostedValidators = []int{r.role.Index}
	}
	if r.host, err = prepareHost(ctx, s, options, false); err != nil {
		return nil, err
	}
	r.name, r.topology = r.role.Name, r.Hosts.BuildTopology(r.role)
	r.downloadPublicFile, r.hostClockSkew = r.downloadOperatorFile, maxHostClockSkew
	r.followerAddresses = r.Hosts.Coordinator.ListFollowerAddresses(s.FollowerCount)
	// Adding to time.Now keeps the monotonic reading, so a step of the wall clock does not move the schedule.
	r.clock.Start = time.Now().Add(time.Until(r.StartTime) + s.WarmUp.Duration)
	identity, err := json.Marshal([]any{s, r.Hosts, r.StartTime.UnixMilli(), r.verifier.GenesisHash()})
	r.runID = fmt.Sprintf("%.8x", sha256.Sum256(identity))
	if err == nil && (r.role.Kind == hosts.Validator && !r.isResumed() || r.role.Kind == hosts.Coordinator && s.FollowerCount > 0) {
		err = r.openTemplate(ctx)
	}
	return r, err
}

func (r *roleHost) isResumed() bool {
	storedID, err := os.ReadFile(r.joinPath(runIDName))
	return err == nil && string(storedID) == r.runID
}

func (r *roleHost) runGenerator(ctx context.Context) error {
	if err := r.startInjector(); err != nil {
		return err
	}
	defer r.injector.Close()
	r.generatorIndex, r.generatorCount = r.role.Index, len(r.Hosts.Generators)
	r.state.Store(stateReady)
	return r.runAndPublish(ctx, r.mirrorFeed)
}

// mirrorFeed copies the coordinator's feed until ctx ends.
func (r *roleHost) mirrorFeed(ctx context.Context) {
	for concurrency.Sleep(ctx, load.FeedInterval) {
		url := r.formatURL(r.Hosts.Coordinator, feedResource+strconv.Itoa(len(r.feed.ListBlocks(0))))
		if blocks, err := fetchValue[[]load.FeedBlock](ctx, url, requestTimeout); err == nil {
			r.feed.AppendBlocks(blocks...)
		}
	}
}

func (r *roleHost) runValidator(ctx context.Context) error {
	validator, err := r.addValidator(r.role.Index)
	if err != nil {
		return err
	}
	validator.Config.RPC.AllowedHosts = []string{r.role.Address.Host}
	if err := validator.LimitCores(r.scenario.GetCoreShare(validator.Index)); err != nil {
		return err
	}
	if r.DurableDirectory != "" {
		if validator.Config.DataDirectory, err = filepath.Abs(filepath.Join(r.DurableDirectory, "pinbench-"+r.RunName)); err != nil {
			return err
		}
	}
	if !r.isResumed() {
		if err := r.initializeValidator(validator); err != nil {
			return err
		}
		// Until then the simulator of an earlier run may hold the same ports, and serve another chain.
		if err := r.waitForState(ctx, r.Hosts.Coordinator, stateStarting, r.StartTime); err != nil {
			return fmt.Errorf("the coordinator of this run had not started at --start: %w", err)
		}
	}
	if err := r.startInjector(); err != nil {
		return err
	}
	defer r.injector.Close()
	if err := validator.Start(); err != nil {
		return err
	}
	defer supervisor.Stop(validator)
	err = r.runAndPublish(ctx, func(ctx context.Context) {
		if err := r.waitUntilReady(ctx, validator); err != nil {
			r.Logger.Error("the validator is not ready", "error", err)
			return
		}
		r.state.Store(stateReady)
	})
	if index, exists := r.scenario.GetReplayValidator(); err == nil && exists && index == validator.Index {
		return r.publishReplay(ctx, validator)
	}
	return err
}

func (r *roleHost) publishReplay(ctx context.Context, validator *supervisor.Validator) error {
	height, err := fetchValue[uint64](ctx, r.formatURL(r.Hosts.Coordinator, heightResource), requestTimeout)
	if err != nil {
		return err
	}
	r.replay = r.replayChain(ctx, validator, height)
	r.state.Store(stateReplayed)
	return r.waitForStateOrExit(ctx, r.Hosts.Coordinator, stateReplayed)
}

func (r *roleHost) initializeValidator(validator *supervisor.Validator) error {
	if err := os.RemoveAll(validator.Config.DataDirectory); err != nil {
		return err
	}
	if err := r.copyTemplates(validator); err != nil {
		return err
	}
	if r.DiscardDataset {
		if err := errors.Join(r.removeTemplates(), os.RemoveAll(r.dataset.Directory().HistoryDirectory())); err != nil {
			return err
		}
	}
	if r.DurableDirectory != "" {
		syscall.Sync() // The node takes the files that it finds to be durable.
	}
	return configfile.Write(r.joinPath(runIDName), []byte(r.runID), 0o644)
}

// runAndPublish runs the role beside runBackground, and then serves its results for as long as
// the coordinator needs them.
func (r *roleHost) runAndPublish(ctx context.Context, runBackground func(context.Context)) error {
	err := runWithBackgroundTask(ctx, r.runLocalRoles, func(ctx context.Context) error { runBackground(ctx); return nil })
	if err != nil {
		r.addFailure(fmt.Errorf("%s: %w", r.name, err))
	}
	r.reportExits()
	if closeErr := r.record.Close(); closeErr != nil {
		return errors.Join(err, closeErr)
	}
	r.state.Store(stateFinished)
	return errors.Join(err, r.waitForStateOrExit(ctx, r.Hosts.Coordinator, stateFinished))
}
