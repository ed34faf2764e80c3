package fault

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/testtools/bench/liar"
)

// waitForLies returns at the end of a lie fault. A timeout can end any term, so while a required lie is missing, a single
// host moves the leadership or the requests to where the liars can tell it, and extends the fault as far as the schedule allows.
func (r *faultRun) waitForLies(ctx context.Context, lies []string) error {
	if r.isSingleHost() {
		if err := r.runExtension(ctx, func(ctx context.Context) error { return r.pollMissingLies(ctx, lies) }); err != nil {
			return err
		}
	}
	return r.waitForEnd(ctx)
}

// pollMissingLies returns once no lie is missing, or when ctx ends.
func (r *faultRun) pollMissingLies(ctx context.Context, lies []string) error {
	var resigned pinapi.NodeStatus
	redirections := rate.NewLimiter(rate.Every(liar.EvidenceDelay), 1)
	for lastSuitableTime := time.Now(); concurrency.Sleep(ctx, pollInterval/2); {
		missing := r.listMissingLies(lies)
		if len(missing) == 0 {
			return nil
		}
		isLate := r.clock.GetOffset() > r.At.Duration+r.Duration.Duration/2
		if isLate && r.Schedule.NeedsControlledValidators() && slices.ContainsFunc(missing, liar.IsReplyLie) && redirections.Allow() {
			if err := r.redirectFetches(); err != nil {
				return err
			}
		}
		status, isUnsuitable, err := r.findUnsuitableLeader(ctx, missing)
		if err != nil {
			return err
		}
		if !isUnsuitable {
			lastSuitableTime = time.Now()
		}
		// The lie itself may have ended the term, before its count was saved.
		if time.Since(lastSuitableTime) <= liar.EvidenceDelay || resigned.Leader != nil && resigned.Epoch == status.Epoch && resigned.Term == status.Term {
			continue
		}
		resigned = status
		r.addEvidence(replacedLeaderCount, 1)
		if err := r.controllers[*status.Leader].ResignTerm(status.Epoch, status.Term); err != nil {
			return err
		}
	}
	return nil
}

// redirectFetches makes each honest validator refuse one request. A fetcher asks a peer that has once failed only if the others fail.
func (r *faultRun) redirectFetches() (err error) {
	r.addEvidence(redirectionCount, 1)
	for _, index := range r.Schedule.listUnaffected(r.clock.GetOffset()) {
		if !slices.Contains(r.listValidators(), index) {
			err = errors.Join(err, r.controllers[index].RefuseNextBlockRequest())
		}
	}
	return err
}

// findUnsuitableLeader reports whether the leader in status keeps the liars from telling missing. A leader's lies have priority.
func (r *faultRun) findUnsuitableLeader(ctx context.Context, missing []string) (status pinapi.NodeStatus, isUnsuitable bool, err error) {
	needsLyingLeader := (r.LeaderCount > 0 || r.handover != nil) && slices.ContainsFunc(missing, liar.IsLeaderLie)
	if r.handover != nil && !r.isHandoverDone.Load() || !needsLyingLeader && !slices.ContainsFunc(missing, liar.NeedsOtherLeader) {
		return status, false, nil
	}
	status, err = r.fetchLeadership(ctx)
	return status, err == nil && status.Leader != nil && slices.Contains(r.listValidators(), *status.Leader) != needsLyingLeader, err
}

// listMissingLies returns those of lies whose saved counts are below their minimum, or all if none has been told.
func (r *faultRun) listMissingLies(lies []string) []string {
	totals, hasLied := Evidence{}, false
	for _, index := range r.listValidators() {
		counts, _ := liar.ReadEvidence(r.findLocalValidator(index).ConfigPath) // The file is absent until the first save.
		for _, name := range lies {
			totals[name] += int(counts[name])
			hasLied = hasLied || counts[name] > 0
		}
	}
	return slices.DeleteFunc(slices.Clone(lies), func(name string) bool { return hasLied && totals[name] >= r.Min[name] })
}
