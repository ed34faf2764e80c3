package epochs

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// A validator with an old disk may know no address of the current validators, and may be a quorum of its old epoch.
// So the current validators offer their ends to each absent member and to the addresses of former ones, and a started
// validator waits for an offer before it votes.
const (
	// In each offerInterval a validator contacts an absent one at most once, and all connected validators together
	// at most offersPerInterval times on average.
	offerInterval     = time.Second
	offersPerInterval = 10
	// maxOpenOffers exceeds 1, because an exchange that began before the node at an address started may never get a reply.
	maxOpenOffers = 2
	// offerTimeout is the wait for the start of an offer: one offerInterval, and the round trip that opens a connection.
	// endTransferTimeout is added for its two requests, of which the second has the ends.
	offerTimeout       = offerInterval + time.Second
	endTransferTimeout = 8 * time.Second
)

// offerEnds contacts the validators that are not connected, and Config.FormerAddresses.
func (s *Service) offerEnds(ctx context.Context) {
	if s.config.Network.Epoch() == 0 || !s.config.isValidator() {
		return
	}
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	for index, address := range slices.Concat(s.config.Addresses, s.config.FormerAddresses) {
		exchanges.Go(func() { s.offerToAddress(ctx, index, address) })
	}
}

func (s *Service) offerToAddress(ctx context.Context, index int, address string) {
	var exchanges errgroup.Group
	exchanges.SetLimit(maxOpenOffers)
	defer func() { _ = exchanges.Wait() }()
	// The random phase prevents a burst of connections when all validators enter an epoch.
	for delay := rand.N(offerInterval); concurrency.Sleep(ctx, delay); delay = offerInterval {
		connected := append(s.config.Mesh.ListConnectedPeers(), s.config.Self)
		if isOfferTarget(index, connected, s.config.Network.ValidatorSet.WeakQuorum()) {
			exchanges.TryGo(func() error {
				s.runExchangeWithBackoff(ctx, address)
				return nil
			})
		}
	}
}

// isOfferTarget samples the address at index for one interval. It assumes at least minSenderCount senders, because no
// validator is connected at the start of an epoch, and their offers must not displace the handshakes of the mesh.
func isOfferTarget(index int, connected []quorum.ValidatorIndex, minSenderCount int) bool {
	return !slices.Contains(connected, quorum.ValidatorIndex(index)) && rand.IntN(max(len(connected), minSenderCount)) < offersPerInterval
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
