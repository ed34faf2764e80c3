package epochs

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// A validator with an old disk may know no address of the current validators, and may be a quorum of its old epoch.
// So the current validators offer their ends to each absent member and to the addresses of former ones, and a started
// validator waits for an offer before it votes.
const (
	// All connected validators together contact an absent one offersPerInterval times in each offerInterval, on average.
	offerInterval     = 200 * time.Millisecond
	offersPerInterval = 2
	// offerOverlapDelay is how long an open exchange prevents the next one. One that began before the node started may never get a reply.
	offerOverlapDelay = 500 * time.Millisecond
	// offerTimeout is the wait for the start of an offer. endTransferTimeout is added for its two requests, of which the second has the ends.
	offerTimeout       = 1500 * time.Millisecond
	endTransferTimeout = 8 * time.Second
)

// offerEnds contacts the validators that are not connected, and Config.FormerAddresses.
func (s *Service) offerEnds(ctx context.Context) {
	if s.config.Network.Epoch() == 0 || !s.config.isValidator() {
		return
	}
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	addresses := slices.Concat(s.config.Addresses, s.config.FormerAddresses)
	// openSince has the start of the latest exchange with each address, or nil once that has ended.
	openSince := make([]atomic.Pointer[time.Time], len(addresses))
	for concurrency.Sleep(ctx, offerInterval) {
		connected := append(s.config.Mesh.ListConnectedPeers(), s.config.Self)
		for _, index := range selectOfferTargets(len(addresses), connected, s.config.Network.ValidatorSet.WeakQuorum()) {
			if since := openSince[index].Load(); since == nil || time.Since(*since) >= offerOverlapDelay {
				startTime := new(time.Now())
				openSince[index].Store(startTime)
				exchanges.Go(func() {
					defer openSince[index].CompareAndSwap(startTime, nil)
					s.runExchange(ctx, addresses[index])
				})
			}
		}
	}
}

// selectOfferTargets returns the indexes of the addresses for one interval. It assumes at least minSenderCount senders,
// because no validator is connected at the start of an epoch, and their offers must not displace the handshakes of the mesh.
func selectOfferTargets(addressCount int, connected []quorum.ValidatorIndex, minSenderCount int) (indexes []int) {
	for index := range addressCount {
		if !slices.Contains(connected, quorum.ValidatorIndex(index)) && rand.IntN(max(len(connected), minSenderCount)) < offersPerInterval {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// WaitForDiscovery delays the consensus of a node whose disk may lack the end of its epoch. If another node supplies
// that end, it returns only with the error of ctx.
func (s *Service) WaitForDiscovery(ctx context.Context) error {
	if s.isEpochRunning() {
		return nil
	}
	exchangeCtx, cancel := context.WithTimeout(ctx, initialDiscoveryTimeout)
	defer cancel()
	var exchanges sync.WaitGroup
	addresses := s.listUnconnectedAddresses()
	s.startExchanges(exchangeCtx, &exchanges, addresses[:min(len(addresses), len(s.config.SeedAddresses)+2*discoveryFanout)])
	if s.config.isValidator() {
		s.waitForOffer(ctx)
		cancel()
	}
	if exchanges.Wait(); s.findEnd() != nil {
		<-ctx.Done()
	}
	return ctx.Err()
}

// waitForOffer counts polls instead of reading a clock, because a paused process receives no offer.
func (s *Service) waitForOffer(ctx context.Context) {
	for elapsed := time.Duration(0); elapsed < offerTimeout || (s.mayReceiveOffer() && elapsed < offerTimeout+endTransferTimeout); elapsed += endPollInterval {
		if s.isEpochRunning() || !concurrency.Sleep(ctx, endPollInterval) {
			return
		}
	}
}

// mayReceiveOffer reads the open requests first, because a request that claims a later epoch ends after that claim is stored.
func (s *Service) mayReceiveOffer() bool {
	return s.config.Mesh.HasOpenPublicRequest() || s.isLaterEpochClaimed.Load()
}

// isEpochRunning reports whether this node's votes cannot be those that resume an ended epoch.
func (s *Service) isEpochRunning() bool {
	_, isCurrent := s.config.GetProgress()
	return isCurrent || s.HasCompleteLog() || s.config.IsQuorumAhead()
}
