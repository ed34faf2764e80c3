package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

const (
	// impliedLiarLeaderCount is the leader and its successor. Liars cannot choose their later positions in the order.
	impliedLiarLeaderCount = 2
	// selectionAdvance exceeds the error of the hosts' clocks, so that all select before any injects.
	selectionAdvance = time.Second
	// handoverAdvance suffices for about 20 resignations across regions.
	handoverAdvance = 15 * time.Second
)

func (s *Schedule) checkLeaderCount(fault *Fault) error {
	if err := scenario.CheckRange("leaders", fault.LeaderCount, 0, quorum.MaxValidators); err != nil || fault.LeaderCount == 0 {
		return err
	}
	_, isProcessAction := fault.action.(processAction)
	_, isRolling := fault.action.(rollingAction)
	if _, isManual := fault.action.(*manual); isManual {
		// The operator must know the group in advance, so the leadership moves into it.
		fault.handover = &handover{start: fault.At.Duration - handoverAdvance, end: fault.At.Duration - selectionAdvance, needsBlock: true}
		if err := scenario.CheckRange("leaders", fault.LeaderCount, 0, 1); err != nil {
			return err
		}
	} else if !isProcessAction || isRolling {
		return fmt.Errorf("kind %q cannot select leaders", fault.Kind)
	}
	if fault.getStart() < -s.scenario.WarmUp.Duration {
		return errors.New("the selection of the leaders would precede the warm-up: raise at")
	}
	fault.LeaderCount = min(fault.LeaderCount, len(fault.validators))
	fault.requireEvidence(leaderCount, fault.LeaderCount)
	return nil
}

// getStart returns the offset at which a host first acts on f.
func (f *Fault) getStart() time.Duration {
	if f.LeaderCount == 0 {
		return f.At.Duration
	}
	if f.handover != nil {
		return min(f.handover.start, f.At.Duration-selectionAdvance)
	}
	return f.At.Duration - selectionAdvance
}

// listValidators returns the validators of f, with the leaders once a host has selected them.
func (f *Fault) listValidators() []int {
	if selected := f.selected.Load(); selected != nil {
		return *selected
	}
	return f.validators
}

// fetchLeadership returns the status of a validator without a fault. It names no leader if every validator leads in turn.
func (r *faultRun) fetchLeadership(ctx context.Context) (result pinapi.NodeStatus, err error) {
	err = r.queryNetwork(ctx, func(_ context.Context, _ *client.Client, status pinapi.NodeStatus) error {
		result = status
		return nil
	})
	return result, err
}

// fetchLeaders returns the leader and all its successors, or nil if every validator leads in turn.
func (r *faultRun) fetchLeaders(ctx context.Context) (leaders []int, err error) {
	err = r.queryNetwork(ctx, func(ctx context.Context, node *client.Client, status pinapi.NodeStatus) error {
		if status.Leader == nil {
			return nil
		}
		activities, err := node.GetValidators(ctx)
		members := r.Schedule.epochs[status.Epoch].members
		if len(activities) != len(members) {
			return cmp.Or(err, fmt.Errorf("validator %d has left epoch %d", status.ValidatorIndex, status.Epoch))
		}
		leaders = make([]int, len(members))
		for position, activity := range activities {
			leaders[activity.SuccessionIndex] = members[position]
		}
		return nil
	})
	return leaders, err
}

// targetLeaders selects the leaders of a process action, and on the coordinator counts them, as late as possible:
// a term that ends between the selection and the fault makes the fault miss its leader. A single host needs no advance,
// and selects again if the order has changed before the count.
func (r *faultRun) targetLeaders(ctx context.Context) error {
	_, isProcessAction := r.action.(processAction)
	advance, canRepeat := selectionAdvance, isProcessAction && r.isSingleHost()
	if canRepeat {
		advance = 0
	}
	for {
		if isProcessAction {
			r.clock.WaitUntil(ctx, r.At.Duration-advance)
			if err := r.selectLeaders(ctx); err != nil {
				return err
			}
		}
		if r.Simulator == nil {
			return nil
		}
		r.clock.WaitUntil(ctx, r.At.Duration-advance/2)
		count, err := r.countLeaders(ctx)
		if err != nil || count == r.LeaderCount || !canRepeat || r.clock.GetOffset() >= r.getEnd() {
			r.addEvidence(leaderCount, count)
			return err
		}
	}
}

// selectLeaders replaces the last other members of the fault with the leaders.
func (r *faultRun) selectLeaders(ctx context.Context) error {
	leaders, err := r.fetchLeaders(ctx)
	if err != nil || leaders == nil {
		return err
	}
	leaders = leaders[:min(r.LeaderCount, len(leaders))]
	others := slices.DeleteFunc(slices.Clone(r.validators), func(index int) bool { return slices.Contains(leaders, index) })
	selected := slices.Sorted(slices.Values(append(leaders, others...)[:len(r.validators)]))
	r.selected.Store(&selected)
	r.updateObservation(func(o *Observation) { o.Validators = selected })
	return nil
}

// countLeaders returns how many of the first LeaderCount leaders the validators of the fault include.
func (r *faultRun) countLeaders(ctx context.Context) (count int, err error) {
	leaders, err := r.fetchLeaders(ctx)
	for position := range r.LeaderCount {
		if err == nil && (leaders == nil || position < len(leaders) && slices.Contains(r.listValidators(), leaders[position])) {
			count++
		}
	}
	return count, err
}
