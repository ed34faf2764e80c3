package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node"
	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/testtools/bench/liar"
)

// stopDelay exceeds the time for which a validator votes after SIGTERM.
const stopDelay = time.Second

// handover makes every other leader resign, between two offsets, until a validator of the fault has led.
// An honest leader may resign at any time, so that counts nobody against f.
type handover struct {
	start, end time.Duration
	// needsBlock disregards a term without a finalized block.
	needsBlock bool
	// extraTermCount is the number of terms that the validators of the fault must lead after their first.
	extraTermCount int
}

// NeedsControlledValidators reports whether every validator must run as an honest `pinbench liar`,
// because a fault makes the leader of its time lie or resign, or makes validators refuse bodies.
func (s *Schedule) NeedsControlledValidators() bool {
	return slices.ContainsFunc(s.faults, func(fault *Fault) bool {
		_, isLie := fault.action.(*lie)
		feed, isSlowFeed := fault.action.(*slowFeed)
		return fault.handover != nil || isLie && fault.LeaderCount > 0 || isSlowFeed && feed.RefuseBodies
	})
}

// attachControllers precedes the start of the local validators.
func (i *Injector) attachControllers() (err error) {
	if i.executable, err = os.Executable(); err != nil {
		return err
	}
	for _, validator := range i.Validators {
		controller := &liar.Controller{ConfigPath: validator.ConfigPath}
		i.controllers[validator.Index] = controller
		if !i.Schedule.NeedsControlledValidators() || validator.Index >= i.Schedule.scenario.ValidatorCount {
			continue
		}
		if err := i.checkNodeBuild(i.NodeExecutable); err != nil {
			return err
		}
		validator.Spec.Command = controller.BuildCommand(i.executable)
		if err := os.MkdirAll(filepath.Dir(validator.ConfigPath), 0o700); err != nil {
			return err
		}
		if err := controller.SetLies(nil); err != nil {
			return err
		}
	}
	return nil
}

// checkNodeBuild keeps this program from silently replacing the node binary at path with another version.
func (i *Injector) checkNodeBuild(path string) error {
	if path == filepath.Join(filepath.Dir(i.executable), "pinchain") {
		return nil
	}
	if version, err := exec.Command(path, "--version").Output(); err != nil || !strings.Contains(string(version), node.DescribeBuild()) {
		return fmt.Errorf("--pinchain is %q, expected the build %q: a scenario that makes leaders lie or resign runs every validator inside pinbench",
			strings.TrimSpace(string(version)), node.DescribeBuild())
	}
	return nil
}

// passLeadership is the local part of the fault's handover. It waits until a validator of the fault votes.
func (r *faultRun) passLeadership(ctx context.Context) error {
	r.clock.WaitUntil(ctx, r.handover.start)
	return errors.Join(r.setMembersHideLag(true), r.resignOtherLeaders(ctx), r.setMembersHideLag(false))
}

// setMembersHideLag lets the local validators of the fault become the leader while they lag, which the others would prevent.
func (r *faultRun) setMembersHideLag(isHidden bool) (err error) {
	for _, index := range r.listValidators() {
		if controller := r.controllers[index]; controller != nil {
			err = errors.Join(err, controller.SetHidesLagUntilLeading(isHidden))
		}
	}
	return err
}

func (r *faultRun) resignOtherLeaders(ctx context.Context) error {
	initial, err := r.fetchLeadership(ctx)
	previous, hasLed := initial, false
	isMember := func(index *int) bool { return index != nil && slices.Contains(r.listValidators(), *index) }
	for err == nil && !hasLed && r.clock.GetOffset() < r.handover.end && concurrency.Sleep(ctx, pollInterval/2) {
		err = r.queryNetwork(ctx, func(ctx context.Context, connection *client.Client, status pinapi.NodeStatus) error {
			activities, err := connection.GetValidators(ctx)
			if err != nil || status.Leader == nil || status.Epoch == previous.Epoch && status.Term < previous.Term {
				return err
			}
			var votedHeight, proposedHeight uint64
			for position, activity := range activities {
				if isMember(&r.Schedule.epochs[status.Epoch].members[position]) {
					votedHeight, proposedHeight = max(votedHeight, activity.VotedHeight), max(proposedHeight, activity.ProposedHeight)
				}
			}
			// An invalid proposal can end a term between two polls. A validator that is still starting proposes nothing.
			cause := consensus.Cause(status.TermEndCause)
			hadTerm := status.Term > previous.Term && cause != consensus.CauseResigned && cause != consensus.CauseUnreachable &&
				(isMember(previous.Leader) || isMember(previous.NextLeader) && status.Term > previous.Term+1)
			if previous = status; votedHeight <= initial.OrderedHeight {
				return nil
			}
			hasLed = proposedHeight > initial.OrderedHeight || hadTerm && !r.handover.needsBlock
			if controller := r.controllers[*status.Leader]; controller != nil && !hasLed && !isMember(status.Leader) {
				return controller.ResignTerm(status.Epoch, status.Term)
			}
			return nil
		})
	}
	r.countIf(handoverCount, hasLed)
	return err
}

// repeatHandover follows passLeadership. It makes other leaders resign until it has seen the further terms of the handover.
func (r *faultRun) repeatHandover(ctx context.Context) error {
	var seenCount int
	var last pinapi.NodeStatus
	for seenCount < r.handover.extraTermCount && r.clock.GetOffset() < r.handover.end && concurrency.Sleep(ctx, pollInterval/2) {
		status, err := r.fetchLeadership(ctx)
		if err != nil || status.Leader == nil {
			return err
		}
		if cmp.Or(cmp.Compare(status.Epoch, last.Epoch), cmp.Compare(status.Term, last.Term)) <= 0 {
			continue
		}
		if slices.Contains(r.listValidators(), *status.Leader) {
			if last.Leader != nil { // Otherwise this is the term of passLeadership.
				seenCount++
			}
		} else if controller := r.controllers[*status.Leader]; controller != nil {
			if err := controller.ResignTerm(status.Epoch, status.Term); err != nil {
				return err
			}
		}
		last = status
	}
	return nil
}
