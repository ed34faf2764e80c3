package fault

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

const (
	// boundaryPollInterval is short, so that a kill finds some validators in each epoch.
	boundaryPollInterval = 2 * time.Millisecond
	boundaryDowntime     = time.Second
	minEpochSize         = 2
)

// networkChange changes the network with the `pinchain network` commands. The operators prepare and sign
// the change during the fault, and submit it at the end.
type networkChange struct {
	// AddedGroup, RemovedGroup and RekeyedGroup may be empty.
	AddedGroup   string `toml:"add"`
	RemovedGroup string `toml:"remove"`
	RekeyedGroup string `toml:"replace_keys"`
	// TransactionCount, unless 0, is the new limit of a block.
	TransactionCount uint64 `toml:"transaction_count"`
	// Kill ends every node's process as soon as the submitter has entered the new epoch.
	Kill bool `toml:"kill"`

	added, removed, rekeyed []int
	// epoch is the one that the change starts. The node at submitter proposes and submits it.
	epoch, submitter int
}

func (a *networkChange) prepareFault(s *scenario.Scenario, fault *Fault) (err error) {
	listMembers := func(group string) (members []int) {
		if group != "" && err == nil {
			members, err = s.ListMembers(group)
		}
		return fault.limitValidators(members)
	}
	a.added, a.removed, a.rekeyed = listMembers(a.AddedGroup), listMembers(a.RemovedGroup), listMembers(a.RekeyedGroup)
	if err == nil && len(a.added)+len(a.removed)+len(a.rekeyed) == 0 && a.TransactionCount == 0 {
		return errors.New("add, remove, replace_keys or transaction_count is required")
	}
	return err
}

// planEpoch appends the epoch of a to s.epochs.
func (a *networkChange) planEpoch(s *Schedule, fault *Fault) error {
	a.epoch = len(s.epochs)
	previous := s.epochs[a.epoch-1].members
	remaining := slices.DeleteFunc(slices.Clone(previous), func(index int) bool { return slices.Contains(a.removed, index) })
	members := slices.Concat(remaining, a.added)
	isOutside := func(set []int) func(int) bool { return func(index int) bool { return !slices.Contains(set, index) } }
	switch {
	case slices.ContainsFunc(a.removed, isOutside(previous)) || slices.ContainsFunc(a.rekeyed, isOutside(remaining)):
		return fmt.Errorf("remove is %v and replace_keys is %v, expected distinct validators of %v", a.removed, a.rekeyed, previous)
	case slices.ContainsFunc(a.added, func(index int) bool { return slices.Contains(previous, index) || index >= s.scenario.ValidatorCount }):
		return fmt.Errorf("add is %v, expected no follower and none of %v", a.added, previous)
	case min(len(previous), len(members)) < minEpochSize:
		return fmt.Errorf("it changes %d validators to %d, expected at least %d", len(previous), len(members), minEpochSize)
	}
	submitters := slices.DeleteFunc(s.listUnaffected(fault.At.Duration), isOutside(s.listUnaffected(fault.getEnd())))
	if len(submitters) == 0 {
		return errors.New("every validator has a fault, so none can submit the change")
	}
	a.submitter, s.epochs = submitters[0], append(s.epochs, plannedEpoch{members, fault.getEnd()})
	fault.requireEvidence(switchedCount, len(previous)+len(a.added))
	fault.requireEvidence(recoveredCount, len(previous)+len(a.added))
	fault.requireEvidence(newKeyCount, len(a.added)+len(a.rekeyed))
	if a.Kill {
		fault.requireEvidence(unreachableCount, len(previous)+len(a.added))
	}
	return nil
}

// listNodes returns the validators of both epochs.
func (a *networkChange) listNodes(s *Schedule) []int {
	return slices.Concat(s.epochs[a.epoch-1].members, a.added)
}

// applyLocalPart plays the operators of the local validators, and on the coordinator observes the result.
func (a *networkChange) applyLocalPart(ctx context.Context, run *faultRun) {
	var parts sync.WaitGroup
	defer parts.Wait()
	if run.Simulator != nil {
		parts.Go(func() { run.forEachNode(a.added, func(index int) error { return a.fundAnchorWallet(ctx, run, index) }) })
		parts.Go(func() { run.addError(a.observeChange(ctx, run)) })
	}
	if a.Kill && len(run.Validators) > 0 {
		parts.Go(func() { a.killAtBoundary(ctx, run) })
	}
	run.forEachNode(a.listNodes(run.Schedule), func(index int) error {
		if validator := run.findLocalValidator(index); validator != nil {
			return (&operator{run, a, validator}).runCommands(ctx)
		}
		return nil
	})
}

func (a *networkChange) killAtBoundary(ctx context.Context, run *faultRun) {
	if run.waitForEnd(ctx) != nil || !concurrency.PollUntil(ctx, boundaryPollInterval, func() bool {
		status, err := run.getStatus(ctx, a.submitter)
		return int(status.Epoch) >= a.epoch || errors.Is(err, syscall.ECONNREFUSED) // Its own host may be faster.
	}) {
		return
	}
	run.forEachNode(a.listNodes(run.Schedule), func(index int) error {
		validator := run.findLocalValidator(index)
		if validator == nil {
			return nil
		}
		defer run.writeRecord(record.EffectUnavailable, record.Now(), index)
		if err := run.killValidator(ctx, validator); err != nil {
			return err
		}
		concurrency.Sleep(ctx, boundaryDowntime)
		return validator.Start()
	})
}

// observeChange waits until every node has entered the epoch, and then serves a new block.
func (a *networkChange) observeChange(ctx context.Context, run *faultRun) error {
	previous, err := run.waitForEpoch(ctx, a.submitter, a.epoch-1)
	if err := cmp.Or(err, run.waitForEnd(ctx)); err != nil {
		return err
	}
	members := run.Schedule.epochs[a.epoch].members
	run.forEachNode(a.listNodes(run.Schedule), func(index int) error {
		epoch, err := run.waitForEpoch(ctx, index, a.epoch)
		if err != nil {
			return err
		}
		entry := &record.Epoch{Reporter: uint(index), Epoch: epoch.Epoch, FirstHeight: epoch.FirstHeight, ChangeHash: epoch.ChangeHash}
		for _, member := range members {
			entry.Members = append(entry.Members, uint(member))
		}
		run.Record.Write(entry)
		for _, validator := range epoch.Validators {
			run.countIf(newKeyCount, index == a.submitter && !slices.ContainsFunc(previous.Validators, func(other pinapi.Validator) bool {
				return bytes.Equal(validator.BLSPublicKey, other.BLSPublicKey)
			}))
		}
		// Only a validator reports a leader.
		_, err = run.waitForStatus(ctx, index, func(status pinapi.NodeStatus) bool {
			return status.CertifiedHeight >= epoch.FirstHeight && (status.Leader != nil) == slices.Contains(members, index)
		})
		run.countIf(switchedCount, err == nil && a.isApplied(epoch, members))
		return cmp.Or(err, run.observeRecovery(ctx, index))
	})
	return nil
}

func (a *networkChange) isApplied(epoch pinapi.Epoch, members []int) bool {
	hasName := func(validator pinapi.Validator, index int) bool { return validator.Name == layout.ValidatorName(index) }
	return slices.EqualFunc(epoch.Validators, members, hasName) && (a.TransactionCount == 0 || epoch.Limits.TransactionCount == a.TransactionCount)
}

// waitForEpoch returns the epoch of the node at index once it has the expected number.
func (i *Injector) waitForEpoch(ctx context.Context, index, expected int) (epoch pinapi.Epoch, err error) {
	err = retryUntilSuccess(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		node, err := i.dialValidator(ctx, index)
		if err != nil {
			return err
		}
		defer node.Close()
		if epoch, err = node.GetEpoch(ctx); err == nil && int(epoch.Epoch) != expected {
			return fmt.Errorf("node %d is in epoch %d, expected %d", index, epoch.Epoch, expected)
		}
		return err
	})
	return epoch, err
}
