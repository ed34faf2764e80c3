package epochs

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// A node that may have missed the end of its epoch asks discoveryFanout others, at an interval that doubles.
const (
	discoveryFanout         = 4
	minDiscoveryInterval    = 200 * time.Millisecond
	maxDiscoveryInterval    = 2 * time.Second
	initialDiscoveryTimeout = time.Second
)

// The pause after an unanswered exchange is between half of a value and that value, which doubles between these bounds.
const (
	minExchangePause = 8 * time.Second
	maxExchangePause = 32 * time.Second
)

// longRepliesPerSecond bounds the public replies with several ends, which any host can request.
const longRepliesPerSecond = 8

// offeredEndsPerSecond bounds the public requests with ends that a working node verifies.
const offeredEndsPerSecond = 2

// publicRequest is a request to the p2p.PublicService, in RLP.
type publicRequest struct {
	// Epoch is the first one whose end the reply should have.
	Epoch quorum.Epoch
	// Ends are for a receiver in an earlier epoch, whose validators may all be gone.
	Ends      []*protocol.EpochEnd
	Challenge *challenge `rlp:"nil"`
	// OpenChallenge asks a validator to sign that its epoch is open. It excludes Challenge.
	OpenChallenge *challenge `rlp:"nil,optional"`
	// HistoryChallenge asks for a signed historyClaim. It excludes Ends and the other challenges.
	HistoryChallenge *challenge `rlp:"optional"`
}

type publicReply struct {
	Status NodeStatus
	Ends   []*protocol.EpochEnd
	// Signature answers the challenge of the request.
	Signature []byte
	// History is set, and Status and Ends are zero, in the answer to publicRequest.HistoryChallenge.
	History *historyClaim `rlp:"optional"`
}

// listEnds returns the ends from that of epoch on, as far as they fit one message.
func (s *Service) listEnds(epoch quorum.Epoch) (ends []*protocol.EpochEnd) {
	networks, byteCount := s.config.Network.Epochs.List(), 0
	for _, next := range networks[min(uint64(epoch)+1, uint64(len(networks))):] {
		end := next.PreviousEnd
		if byteCount += len(end.Payload) + len(end.Header) + maxScalarBytes; byteCount > protocol.MaxEpochEndBytes {
			break
		}
		ends = append(ends, end)
	}
	return ends
}

// getMaxRequestBytes limits the pairing checks that unrequested ends cost a working node. It must accept some,
// because a quorum of restored validators works too.
func (s *Service) getMaxRequestBytes() int {
	if s.mayLackEnd() || s.offeredEnds.Tokens() >= 1 {
		return maxEndMessageBytes
	}
	return maxScalarBytes
}

func (s *Service) servePublic(encoding []byte) ([]byte, error) {
	request, err := decodeMessage[publicRequest](encoding)
	if err != nil {
		return nil, err
	}
	if request.HistoryChallenge != nil {
		return protocol.MustEncodeRLP(s.signHistoryClaim(*request.HistoryChallenge)), nil
	}
	if request.Epoch > s.config.Network.Epoch() {
		s.isLaterEpochClaimed.Store(true)
	}
	if len(request.Ends) > 0 && !s.mayLackEnd() && !s.offeredEnds.Allow() {
		return nil, errkind.Unavailablef("more than %d requests a second offer ends", offeredEndsPerSecond)
	}
	if err := s.appendEndsFrom(true, request.Ends); err != nil {
		return nil, err
	}
	reply := publicReply{Status: s.getStatus(), Ends: s.listEnds(request.Epoch)}
	if len(reply.Ends) > 1 && !s.longReplies.Allow() {
		reply.Ends = reply.Ends[:1]
	}
	if request.Challenge != nil {
		reply.Status = s.getProbedStatus(reply.Status)
		reply.Signature = s.signStatus(*request.Challenge, reply.Status)
		s.noteProbe()
	} else if request.OpenChallenge != nil {
		reply.Signature = s.signOpenClaim(*request.OpenChallenge)
	}
	return protocol.MustEncodeRLP(&reply), nil
}

func (s *Service) requestPublic(ctx context.Context, address string, request publicRequest) (publicReply, error) {
	request.Epoch = s.config.Network.Epoch()
	encoding, err := s.config.Mesh.RequestPublic(ctx, address, protocol.MustEncodeRLP(&request), maxEndMessageBytes)
	if err != nil {
		return publicReply{}, err
	}
	return decodeMessage[publicReply](encoding)
}

func (s *Service) mayLackEnd() bool {
	expectedPeerCount := 1
	if s.config.isValidator() {
		expectedPeerCount = s.config.Network.ValidatorSet.Quorum() - 1
	}
	_, isCurrent := s.config.GetProgress()
	return !isCurrent || !s.isOpen() || len(s.config.Mesh.ListConnectedPeers()) < expectedPeerCount
}

// discoverEpochs exchanges ends with nodes that are outside this epoch's mesh.
func (s *Service) discoverEpochs(ctx context.Context) {
	var (
		exchanges sync.WaitGroup
		remaining []string
		backoff   concurrency.Backoff
	)
	defer exchanges.Wait()
	for concurrency.Sleep(ctx, backoff.NextDelay(minDiscoveryInterval, maxDiscoveryInterval)) {
		if !s.mayLackEnd() {
			continue
		}
		if len(remaining) == 0 {
			remaining = s.listUnconnectedAddresses()
		}
		count := min(discoveryFanout, len(remaining))
		s.startExchanges(ctx, &exchanges, remaining[:count])
		remaining = remaining[count:]
	}
}

// startExchanges skips each address whose previous exchange is open, so a slow one gets fewer connections.
func (s *Service) startExchanges(ctx context.Context, exchanges *sync.WaitGroup, addresses []string) {
	for _, address := range addresses {
		if _, isOpen := s.openExchanges.LoadOrStore(address, true); !isOpen {
			exchanges.Go(func() {
				defer s.openExchanges.Delete(address)
				s.runExchangeWithBackoff(ctx, address)
			})
		}
	}
}

// runExchangeWithBackoff returns only after a pause if address leaves the exchange unanswered. A proxy works on a connection
// even after its timeout, so prompt retries would keep a slow one saturated, and no exchange or handshake would pass it in time.
func (s *Service) runExchangeWithBackoff(ctx context.Context, address string) {
	err := s.exchangeEnds(ctx, address)
	if err != nil {
		s.config.Logger.Debug("cannot compare epochs with a node", "address", address, "error", err)
	}
	if !errors.Is(err, p2p.ErrUnanswered) {
		s.backoffByAddress.Delete(address)
		return
	}
	stored, _ := s.backoffByAddress.Load(address)
	backoff, _ := stored.(concurrency.Backoff)
	pause := backoff.NextDelay(minExchangePause, maxExchangePause)
	s.backoffByAddress.Store(address, backoff)
	concurrency.SleepWithJitter(ctx, pause)
}

func (s *Service) listUnconnectedAddresses() (addresses []string) {
	connected := append(s.config.Mesh.ListConnectedPeers(), s.config.Self)
	for _, index := range rand.Perm(len(s.config.Addresses)) {
		if s.config.Addresses[index] != "" && !slices.Contains(connected, quorum.ValidatorIndex(index)) {
			addresses = append(addresses, s.config.Addresses[index])
		}
	}
	if source := s.lastSource.Load(); source != nil {
		addresses = slices.Insert(addresses, 0, *source)
	}
	return slices.Concat(s.config.SeedAddresses, addresses)
}

func (s *Service) exchangeEnds(ctx context.Context, address string) error {
	reply, err := s.requestPublic(ctx, address, publicRequest{})
	if err != nil {
		return err
	}
	if reply.Status.Epoch < s.config.Network.Epoch() {
		_, err = s.requestPublic(ctx, address, publicRequest{Ends: s.listEnds(reply.Status.Epoch)})
		return err
	}
	if err = s.appendEndsFrom(!s.isParticipantAddress(address), reply.Ends); err == nil && len(reply.Ends) > 0 && s.findEnd() != nil {
		s.lastSource.Store(&address)
	}
	return err
}
