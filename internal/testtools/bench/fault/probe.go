package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	pollInterval = 100 * time.Millisecond
	// probeTimeout bounds one request for a status. It is shorter than minDuration.
	probeTimeout = 1500 * time.Millisecond
	// collectTimeout allows a stalled host several requests for a status.
	collectTimeout = 3 * probeTimeout
	// queryTimeout bounds one attempt of queryNetwork.
	queryTimeout = 20 * time.Second
)

// retryUntilSuccess calls probe until it succeeds. If ctx ends first, it returns the last error of probe.
func retryUntilSuccess(ctx context.Context, probe func() error) (err error) {
	if !concurrency.PollUntil(ctx, pollInterval, func() bool { err = probe(); return err == nil }) {
		return fmt.Errorf("at the end of the run: %w", err)
	}
	return nil
}

func (i *Injector) dialValidator(ctx context.Context, index int) (*client.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return client.DialWithVerifier(ctx, i.URLs[index], i.Verifier)
}

func (i *Injector) getStatus(ctx context.Context, index int) (pinapi.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	node, err := i.dialValidator(ctx, index)
	if err != nil {
		return pinapi.NodeStatus{}, err
	}
	defer node.Close()
	return node.GetStatus(ctx)
}

func acceptAnyStatus(pinapi.NodeStatus) bool { return true }

func (i *Injector) waitForStatus(ctx context.Context, index int, condition func(pinapi.NodeStatus) bool) (status pinapi.NodeStatus, err error) {
	err = retryUntilSuccess(ctx, func() error {
		if status, err = i.getStatus(ctx, index); err == nil && !condition(status) {
			return fmt.Errorf("syncing is %t; the ordered, executed and certified heights are %d, %d and %d",
				status.Syncing, status.OrderedHeight, status.ExecutedHeight, status.CertifiedHeight)
		}
		return err
	})
	return status, err
}

// collectStatuses returns the status of each unaffected validator that answers within collectTimeout, by index.
func (r *faultRun) collectStatuses(ctx context.Context) map[int]pinapi.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, collectTimeout)
	defer cancel()
	statuses := make(map[int]pinapi.NodeStatus)
	var mutex sync.Mutex
	var polls sync.WaitGroup
	for _, index := range r.Schedule.listUnaffected(r.clock.GetOffset()) {
		polls.Go(func() {
			if status, err := r.waitForStatus(ctx, index, acceptAnyStatus); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[index] = status
			}
		})
	}
	polls.Wait()
	return statuses
}

// queryNetwork runs query on unaffected, current validators until it succeeds on one.
func (r *faultRun) queryNetwork(ctx context.Context, query func(context.Context, *client.Client, pinapi.NodeStatus) error) error {
	return retryUntilSuccess(ctx, func() error {
		candidates := slices.DeleteFunc(r.Schedule.listUnaffected(r.clock.GetOffset()), func(index int) bool { return slices.Contains(r.listValidators(), index) })
		if len(candidates) == 0 {
			return errors.New("every validator has a fault")
		}
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		node, err := r.dialValidator(ctx, candidates[rand.IntN(len(candidates))])
		if err != nil {
			return err
		}
		defer node.Close()
		status, err := node.GetStatus(ctx)
		if err != nil {
			return err
		}
		if status.Syncing {
			return fmt.Errorf("validator %d is syncing", status.ValidatorIndex)
		}
		return query(ctx, node, r.Schedule.convertLeaders(status))
	})
}

// isDescendant reports whether block is ancestor or one of its descendants. The error wraps
// errkind.ErrUnavailable if the simulator does not store block.
func (i *Injector) isDescendant(ctx context.Context, block pinapi.ExternalBlock, ancestor bitcoin.BlockRef) (bool, error) {
	headers, err := i.Simulator.GetHeaders(ctx, bitcoin.FromDisplayOrder(block.Hash), ancestor.Height)
	return len(headers) > 0 && headers[0].BlockHash() == ancestor.Hash, err
}
