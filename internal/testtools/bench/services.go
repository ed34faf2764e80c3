package bench

import (
	"context"
	"slices"
	"time"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/process"
	"github.com/pinchain/pinchain/internal/testtools/bench/supervisor"
)

// settlementTimeout, with settlementBlockCount external block intervals, bounds the wait for the
// payments after the load. The last payout needs about 15 blocks.
const (
	settlementTimeout    = time.Minute
	settlementBlockCount = 60
)

// addFollowers makes the followers local nodes, which listen on listenAddresses.
func (h *host) addFollowers(listenAddresses []string, allowedHosts ...string) error {
	for offset, address := range listenAddresses {
		follower, err := supervisor.NewFollower(h.Node, h.dataset, h.runDirectory, h.topology, h.scenario.ValidatorCount+offset, address)
		if err != nil {
			return err
		}
		follower.SetOverrides(h.scenario.ListNodeOverrides(follower.Index)...)
		follower.Config.RPC.AllowedHosts = allowedHosts
		h.validators = append(h.validators, follower)
	}
	return nil
}

// runWithCustodian runs the custodian, if there is one, during runLoad and until it has paid every payout.
func (h *host) runWithCustodian(ctx context.Context, runLoad func(context.Context) error) error {
	if h.custodian == nil {
		return runLoad(ctx)
	}
	if err := h.custodian.Start(); err != nil {
		return err
	}
	defer func() { process.Stop(h.custodian.Process()) }()
	if err := runLoad(ctx); err != nil {
		return err
	}
	h.Logger.Info("waiting for the custodian's payments")
	h.waitForPayments(ctx)
	if err := h.custodian.CheckRunning(); err != nil {
		h.addFailure(err)
	}
	return ctx.Err()
}

// waitForPayments only delays the end of the record: the checker judges the payments, from the external chain.
func (h *host) waitForPayments(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, settlementTimeout+settlementBlockCount*h.scenario.External.BlockInterval.Duration)
	defer cancel()
	urls := h.listURLs("http")
	var attemptCount int
	var settledCount uint64
	concurrency.PollUntil(ctx, pollInterval, func() bool {
		attemptCount++
		node, err := client.DialWithVerifier(ctx, urls[attemptCount%len(urls)], h.verifier)
		if err != nil {
			return false
		}
		defer node.Close()
		for reader := lend.NewReader(node, h.dataset.Deployment); ; {
			page, err := reader.ListPayouts(ctx, settledCount)
			if err != nil || slices.ContainsFunc(page, isPayoutOpen) {
				return false
			}
			if settledCount += uint64(len(page)); len(page) == 0 {
				return true
			}
		}
	})
}

func isPayoutOpen(payout contracts.PayoutView) bool {
	status := lend.PayoutStatus(payout.Status)
	return status == lend.PayoutPending || status == lend.PayoutPayable
}
