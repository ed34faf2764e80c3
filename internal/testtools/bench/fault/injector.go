package fault

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
	"github.com/pinchain/pinchain/internal/testtools/bench/fault/linkproxy"
	"github.com/pinchain/pinchain/internal/testtools/bench/liar"
	"github.com/pinchain/pinchain/internal/testtools/bench/load"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

// Config describes one host of a run.
type Config struct {
	// HostClockSkew is how far the clock of a generator may be behind that of this process. It is 0 on one machine.
	HostClockSkew time.Duration
	Schedule      *Schedule
	Dataset       *dataset.Dataset
	// Validators lists the local validators. None may have started: NewInjector changes their peer addresses.
	Validators []*supervisor.Validator
	// Simulator is nil except on the coordinator.
	Simulator *powsim.Controller
	// Custodian is nil unless the coordinator runs one.
	Custodian *supervisor.Custodian
	// URLs has the RPC endpoint of every validator and follower, by index.
	URLs []string
	// NodeExecutable is the pinchain binary.
	NodeExecutable string
	// PublicDirectory holds the files that operators exchange. DownloadPublicFile copies one into it from the
	// host of the validator at index. It is nil if all validators are local.
	PublicDirectory    string
	DownloadPublicFile func(ctx context.Context, index int, name string) error
	Verifier           *client.Verifier
	Record             *record.Writer
	Logger             *slog.Logger
}

// Injector applies the local part of a schedule.
type Injector struct {
	Config
	proxy *linkproxy.Proxy
	// directions has the proxied directions of the connections that local validators dial.
	directions map[edge][]*linkproxy.Direction
	// resourceLocks delays a fault while the repair of its predecessor is late.
	resourceLocks map[string]*sync.Mutex
	voteLosses    *semaphore.Weighted
	// executable is this program, and controllers has one element for each local node, by index.
	executable  string
	controllers map[int]*liar.Controller
}

// NewInjector starts the proxy for the links that the schedule delays or impairs.
func NewInjector(config Config) (*Injector, error) {
	i := &Injector{
		Config: config, proxy: linkproxy.New(), directions: make(map[edge][]*linkproxy.Direction),
		resourceLocks: make(map[string]*sync.Mutex), controllers: make(map[int]*liar.Controller),
		voteLosses: semaphore.NewWeighted(int64(config.Schedule.getFaultLimit())),
	}
	if err := cmp.Or(i.attachControllers(), i.prepareOperators()); err != nil {
		return nil, err
	}
	i.attachSyncDelayers()
	for _, fault := range config.Schedule.faults {
		for _, resource := range config.Schedule.listExclusiveResources(fault) {
			i.resourceLocks[resource] = &sync.Mutex{}
		}
	}
	if err := i.routeLinks(); err != nil {
		i.Close()
		return nil, fmt.Errorf("start the link proxy: %w", err)
	}
	return i, nil
}

// findLocalValidator returns nil unless this host runs the node at index.
func (i *Injector) findLocalValidator(index int) *supervisor.Validator {
	for _, validator := range i.Validators {
		if validator.Index == index {
			return validator
		}
	}
	return nil
}

func (i *Injector) isSingleHost() bool { return i.DownloadPublicFile == nil }

// Close stops the proxy.
func (i *Injector) Close() { i.proxy.Close() }

// Run returns once every fault is repaired and observed, or at the end of the drain. The failure of a
// fault is part of its Observation. A host that resumes a run skips the faults that have already begun.
func (i *Injector) Run(ctx context.Context, clock load.Clock) ([]Observation, error) {
	s := i.Schedule.scenario
	ctx, cancel := context.WithDeadline(ctx, clock.Start.Add(s.Duration.Duration+s.Drain.Duration))
	defer cancel()
	observations := make([]Observation, len(i.Schedule.faults))
	var runs sync.WaitGroup
	var started []*faultRun
	initialOffset := clock.GetOffset()
	for index, fault := range i.Schedule.faults {
		observations[index] = Observation{Name: fault.Name, Evidence: Evidence{}}
		run := &faultRun{Injector: i, Fault: fault, clock: clock, observation: &observations[index], liesEnded: make(chan struct{}), absenceBegan: make(chan struct{})}
		if fault.getStart() >= initialOffset && clock.WaitUntil(ctx, fault.getStart()) {
			i.Logger.Info("fault", "name", fault.Name, "kind", fault.Kind, "at", fault.At, "duration", fault.Duration, "validators", fault.validators)
			run.predecessors = slices.DeleteFunc(slices.Clone(started), func(earlier *faultRun) bool { return !i.isSingleHost() || !fault.waitsFor(earlier.Fault) })
			run.neededAbsences = slices.DeleteFunc(slices.Clone(started), func(earlier *faultRun) bool { return !fault.needsAbsenceOf(earlier.Fault) })
			started = append(started, run)
			runs.Go(func() { run.applyLocalPart(ctx) })
		}
	}
	runs.Wait()
	if err := i.proxy.Err(); err != nil {
		return nil, fmt.Errorf("link proxy: %w", err)
	}
	return observations, nil
}

// faultRun is one fault on one host.
type faultRun struct {
	*Injector
	*Fault
	clock load.Clock
	// waitOnce makes the validators of a lie share one call of waitForLies.
	waitOnce       sync.Once
	isHandoverDone atomic.Bool

	// predecessors has the runs that this one waits for, and postponement is how late it has started because of them.
	predecessors []*faultRun
	postponement time.Duration
	// liesEnded is closed at liesEndOffset, when this run no longer delays a later one.
	liesEnded     chan struct{}
	liesEndOffset time.Duration
	endOnce       sync.Once
	// absenceBegan is closed once the local validators of a rejoin are down, or the run has ended. neededAbsences has the runs
	// for whose absenceBegan this one waits.
	absenceBegan   chan struct{}
	absenceOnce    sync.Once
	stoppedCount   atomic.Int32
	neededAbsences []*faultRun

	mutex       sync.Mutex
	observation *Observation
}

func (r *faultRun) applyLocalPart(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	defer r.endLies()
	defer r.beginAbsence()
	isCoordinator := r.Simulator != nil
	if r.handover != nil && len(r.Validators) > 0 {
		background.Go(func() {
			r.addError(cmp.Or(r.passLeadership(ctx), r.repeatHandover(ctx)))
			r.isHandoverDone.Store(true)
		})
	}
	if len(r.predecessors) > 0 {
		r.waitForPredecessors(ctx)
	}
	if r.LeaderCount > 0 {
		r.addError(r.targetLeaders(ctx))
	}
	r.clock.WaitUntil(ctx, r.At.Duration)
	r.waitForAbsences(ctx)
	start := record.Now()
	switch action := r.action.(type) {
	case processAction:
		r.forEachValidator(func(index int) error { return r.runProcessAction(ctx, action, index) })
	case linkAction:
		rule := action.getRule()
		if r.addError(r.impairLinks(ctx, rule)); isCoordinator {
			r.writeRecord(rule.effect, start, rule.faultyValidators...)
			r.forEachValidator(func(index int) error { return r.observeRecovery(ctx, index) })
		}
	case slowdownAction:
		r.forEachValidator(func(index int) error { return r.runSlowdown(ctx, action, index) })
	case *manual:
		if isCoordinator {
			r.forEachValidator(func(index int) error {
				err := r.observeStall(ctx, index)
				r.writeRecord(kinds[r.Kind].effect, start, index)
				return cmp.Or(err, r.observeRecovery(ctx, index))
			})
		}
	case *networkChange:
		action.applyLocalPart(ctx, r)
	case coordinatorAction:
		if isCoordinator {
			r.addError(r.runExclusive(kinds[r.Kind].resource, func() error { return action.applyOnCoordinator(ctx, r) }))
		}
	}
}

func (r *faultRun) runExclusive(resource string, operation func() error) error {
	if lock := r.resourceLocks[resource]; lock != nil {
		lock.Lock()
		defer lock.Unlock()
	}
	return operation()
}

func (r *faultRun) runOnProcess(validator *supervisor.Validator, operation func() error) error {
	return r.runExclusive(layout.ValidatorName(validator.Index), operation)
}

// forEachValidator runs operation for all validators of the fault at once.
func (r *faultRun) forEachValidator(operation func(index int) error) {
	r.forEachNode(r.listValidators(), operation)
}

func (r *faultRun) forEachNode(indexes []int, operation func(index int) error) {
	var operations sync.WaitGroup
	for _, index := range indexes {
		operations.Go(func() {
			if err := operation(index); err != nil {
				r.addError(fmt.Errorf("validator %d: %w", index, err))
			}
		})
	}
	operations.Wait()
}

// runProcessAction does nothing unless the validator at index is local.
func (r *faultRun) runProcessAction(ctx context.Context, action processAction, index int) error {
	validator := r.findLocalValidator(index)
	if validator == nil {
		return nil
	}
	if rolling, isRolling := action.(rollingAction); isRolling {
		if err := rolling.waitForTurn(ctx, r, slices.Index(r.validators, index)); err != nil {
			return err
		}
	}
	if err := r.runOnProcess(validator, func() error {
		defer r.writeRecord(kinds[r.Kind].effect, record.Now(), index)
		return action.applyToProcess(ctx, r, validator)
	}); err != nil {
		return err
	}
	return r.observeRecovery(ctx, index)
}

// writeRecord tells the checker that effect applied to the validators at indexes from start until now.
func (r *faultRun) writeRecord(effect record.Effect, start record.Time, indexes ...int) {
	entry := &record.Fault{Name: r.Name, Effect: effect, Start: start, End: record.Now()}
	if effect == record.EffectLying {
		entry.Start = start.Add(-r.HostClockSkew)
	}
	for _, index := range indexes {
		entry.Validators = append(entry.Validators, uint(index))
	}
	r.Record.Write(entry)
}

// observeRecovery waits until the validator at index serves a block that it certified after the repair.
func (r *faultRun) observeRecovery(ctx context.Context, index int) error {
	repairTime := time.Now()
	initial, err := r.waitForStatus(ctx, index, acceptAnyStatus)
	if err == nil {
		_, err = r.waitForStatus(ctx, index, func(status pinapi.NodeStatus) bool {
			return !status.Syncing && status.CertifiedHeight > initial.CertifiedHeight
		})
	}
	if err != nil {
		return fmt.Errorf("no recovery: %w", err)
	}
	r.addEvidence(recoveredCount, 1)
	r.updateObservation(func(o *Observation) { o.MaxRecovery = max(o.MaxRecovery, time.Since(repairTime)) })
	return nil
}

func (r *faultRun) waitForEnd(ctx context.Context) error {
	r.clock.WaitUntil(ctx, r.getEnd())
	return ctx.Err()
}

func (r *faultRun) updateObservation(update func(*Observation)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(r.observation)
}

func (r *faultRun) addEvidence(name string, count int) {
	r.updateObservation(func(o *Observation) { o.Evidence[name] += count })
}

// countIf adds 1 to the evidence name if condition holds, and otherwise 0.
func (r *faultRun) countIf(name string, condition bool) {
	count := 0
	if condition {
		count = 1
	}
	r.addEvidence(name, count)
}

func (r *faultRun) addError(err error) {
	if err != nil {
		r.updateObservation(func(o *Observation) { o.Errors = append(o.Errors, err.Error()) })
	}
}
