package bench

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/testtools/bench/hosts"
)

const (
	pollInterval = 500 * time.Millisecond
	// contactTimeout is the time for which a finished role waits for another that is unreachable.
	contactTimeout = time.Minute
	// maxClockError bounds the difference between the clocks of a role and the coordinator.
	maxClockError = 500 * time.Millisecond
	// maxHostClockSkew is how far a generator's clock may be behind that of a validator which starts to lie.
	maxHostClockSkew = 200 * time.Millisecond
)

// roleState only increases.
type roleState uint8

const (
	stateStarting roleState = iota
	stateReady
	// stateFinished on the coordinator means that it needs no role but the replaying validator.
	stateFinished
	// stateReplayed means that the role holds the result of the replay.
	stateReplayed
)

func (s roleState) String() string {
	return [...]string{"starting", "ready", "finished", "replayed"}[s]
}

type roleStatus struct {
	State roleState
	Time  time.Time
}

func (r *roleHost) fetchStatus(ctx context.Context, address hosts.Address) (roleStatus, error) {
	return fetchValue[roleStatus](ctx, r.formatURL(address, statusResource), requestTimeout)
}

func (r *roleHost) checkRole(ctx context.Context, address hosts.Address, expected roleState) error {
	requestTime := time.Now()
	switch status, err := r.fetchStatus(ctx, address); {
	case err != nil:
		return err
	case status.State < expected:
		return fmt.Errorf("it is %s, expected %s", status.State, expected)
	case expected == stateReady && max(requestTime.Sub(status.Time), time.Until(status.Time)) > maxClockError:
		return fmt.Errorf("its clock is off by %s, expected at most %s", time.Until(status.Time), maxClockError)
	}
	return nil
}

// waitForState retries checkRole after any error until deadline, and returns its last result.
func (r *roleHost) waitForState(ctx context.Context, address hosts.Address, expected roleState, deadline time.Time) (err error) {
	concurrency.PollUntil(ctx, pollInterval, func() bool {
		err = r.checkRole(ctx, address, expected)
		return err == nil || time.Now().After(deadline)
	})
	return err
}

// waitForStateOrExit has no deadline: it fails if the role at address is unreachable for contactTimeout.
func (r *roleHost) waitForStateOrExit(ctx context.Context, address hosts.Address, expected roleState) (failure error) {
	lastContact := time.Now()
	if !concurrency.PollUntil(ctx, pollInterval, func() bool {
		switch status, err := r.fetchStatus(ctx, address); {
		case status.State >= expected || errors.Is(err, syscall.ECONNREFUSED):
			return true
		case err == nil:
			lastContact = time.Now()
		case time.Since(lastContact) > contactTimeout:
			failure = fmt.Errorf("no contact with %s for %s: %w", address, contactTimeout, err)
		}
		return failure != nil
	}) {
		return ctx.Err()
	}
	return failure
}
