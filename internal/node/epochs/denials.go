package epochs

import (
	"context"
	"crypto/ed25519"
	"iter"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// This file lets a node learn from the validators that a restore of the whole network has discarded an end. A validator denies
// an end if it has stored another one for that epoch, or runs that epoch without having finalized its last payload.
// Any q validators include an honest signer of the end, so q deny it only after a restore, and no true end is delayed by it.

const (
	// surveyTimeout bounds the delay of an end. A validator that does not reply in time denies nothing.
	surveyTimeout = 2 * time.Second
	// denialValidity is how long repeated offers of denied ends cause no new survey. A newer backup can still supply those ends.
	denialValidity = 5 * time.Second
)

// historyClaim is the signed answer to publicRequest.HistoryChallenge.
type historyClaim struct {
	// EndHashes has the hash of the last payload of each ended epoch, from epoch 0 on.
	EndHashes []common.Hash
	// IsRunning states that the following epoch is open, and that the sender is current in it, or was restored in it and has no new block yet.
	IsRunning bool
}

// deniesEnd reports whether c contradicts next.PreviousEnd. c may be nil.
func (c *historyClaim) deniesEnd(next *protocol.Network) bool {
	epoch := int(next.Epoch() - 1)
	if c == nil || len(c.EndHashes) < epoch {
		return false
	}
	if len(c.EndHashes) == epoch {
		return c.IsRunning
	}
	return c.EndHashes[epoch] != next.GetParentPayload().Hash
}

// runsEpoch reports whether c, which may be nil, is of a validator that runs the epoch of network, which is not epoch 0.
func (c *historyClaim) runsEpoch(network *protocol.Network) bool {
	return c != nil && c.IsRunning && len(c.EndHashes) == int(network.Epoch()) && c.EndHashes[network.Epoch()-1] == network.GetParentPayload().Hash
}

func (s *Service) encodeHistoryClaim(request challenge, claim *historyClaim) []byte {
	return protocol.MustEncodeRLP([]any{"pinchain/epoch-history", s.config.Network.GenesisHash, request, claim})
}

// signHistoryClaim returns an empty reply if the node lacks the key of request.
func (s *Service) signHistoryClaim(request challenge) publicReply {
	key := s.config.FindIdentity(request.IdentityKey)
	if key == nil {
		return publicReply{}
	}
	claim := new(historyClaim)
	for _, next := range s.config.Network.Epochs.List()[1:] {
		claim.EndHashes = append(claim.EndHashes, next.GetParentPayload().Hash)
	}
	claim.IsRunning = s.claimsOpenEpoch() || s.awaitsFirstBlockAfterRestore() && s.isOpen()
	return publicReply{History: claim, Signature: ed25519.Sign(key, s.encodeHistoryClaim(request, claim))}
}

// requestHistoryClaim returns nil unless the node at address signs a claim with identityKey.
func (s *Service) requestHistoryClaim(ctx context.Context, address string, identityKey []byte) *historyClaim {
	request := newChallenge(identityKey)
	reply, err := s.requestPublic(ctx, address, publicRequest{HistoryChallenge: request})
	if err != nil || reply.History == nil || !ed25519.Verify(identityKey, s.encodeHistoryClaim(*request, reply.History), reply.Signature) {
		return nil
	}
	return reply.History
}

// surveyValidators asks the validators of network at indexes all at once, and yields each result of requestHistoryClaim as it arrives.
// No caller's context cancels it, because the adoption of an earlier end of the same offer ends Run.
func (s *Service) surveyValidators(network *protocol.Network, addresses []string, indexes []quorum.ValidatorIndex) iter.Seq2[quorum.ValidatorIndex, *historyClaim] {
	type response struct {
		index quorum.ValidatorIndex
		claim *historyClaim
	}
	return func(yield func(quorum.ValidatorIndex, *historyClaim) bool) {
		ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
		defer cancel()
		responses := make(chan response, len(indexes))
		for _, index := range indexes {
			go func() {
				responses <- response{index, s.requestHistoryClaim(ctx, addresses[index], network.Validators[index].IdentityKey)}
			}()
		}
		for range indexes {
			if received := <-responses; !yield(received.index, received.claim) {
				return
			}
		}
	}
}

// survey has the claims for one offer of ends, by identity key. The claim of a validator that gave none is nil.
type survey map[string]*historyClaim

// listDeniers returns the validators that deny next.PreviousEnd, or nil once fewer than q can. It asks those that claims lacks.
func (s *Service) listDeniers(claims survey, next *protocol.Network) (deniers []quorum.ValidatorIndex) {
	network, addresses := next.Epochs.List()[next.Epoch()-1], s.config.Addresses
	if network.Epoch() != s.config.Network.Epoch() {
		addresses = s.config.Locator.GetRoster(network).Addresses
	}
	var unasked []quorum.ValidatorIndex
	for index := range quorum.ValidatorIndex(len(network.Validators)) {
		if claim, isAsked := claims[string(network.Validators[index].IdentityKey)]; !isAsked {
			unasked = append(unasked, index)
		} else if claim.deniesEnd(next) {
			deniers = append(deniers, index)
		}
	}
	quorumSize := network.ValidatorSet.Quorum()
	if len(deniers)+len(unasked) < quorumSize {
		return nil
	}

	pendingCount := len(unasked)
	for index, claim := range s.surveyValidators(network, addresses, unasked) {
		claims[string(network.Validators[index].IdentityKey)] = claim
		if claim.deniesEnd(next) {
			deniers = append(deniers, index)
		}
		if pendingCount--; len(deniers)+pendingCount < quorumSize {
			return nil
		}
	}
	return deniers
}

// isDenied reports whether q validators deny the end before epochs[0], and the last of epochs has no quorum without them.
// The latter keeps retired keys from denying the end that retired them.
func (s *Service) isDenied(claims survey, epochs []*protocol.Network) bool {
	network, last := epochs[0].Epochs.List()[epochs[0].Epoch()-1], epochs[len(epochs)-1]
	return intersectsEveryQuorum(network, listValidators(network), last) && intersectsEveryQuorum(network, s.listDeniers(claims, epochs[0]), last)
}

func listValidators(network *protocol.Network) (indexes []quorum.ValidatorIndex) {
	for index := range quorum.ValidatorIndex(len(network.Validators)) {
		indexes = append(indexes, index)
	}
	return indexes
}

// denial has ends that were denied at surveyTime.
type denial struct {
	conflict
	surveyTime time.Time
}

// isRecentlyDenied reports whether ends, which are not empty, add nothing to the last denial.
func (s *Service) isRecentlyDenied(ends []*protocol.EpochEnd) bool {
	last := s.lastDenial.Load()
	return last != nil && time.Since(last.surveyTime) < denialValidity && last.containsEnds(ends)
}

// isDiscardedByDenial covers a node whose log is too short to contradict a discarded end, as after the loss of its disk.
// The log of a current node is long enough, and a restored validator has isDiscardedByRestore.
func (s *Service) isDiscardedByDenial(current *offer, next *protocol.Network, laterEnds []*protocol.EpochEnd) bool {
	if _, isCurrent := s.config.GetProgress(); isCurrent || s.config.Restore != nil || s.config.Finalized.Load().Hash == next.GetParentPayload().Hash {
		return false
	}
	epochs := current.listEpochs(next, laterEnds)
	if !s.isDenied(current.claims, epochs) {
		return false
	}
	s.lastDenial.Store(&denial{conflict{epochs: epochs}, time.Now()})
	s.denialWarnings.Do(func() { s.warnOfDiscardedChange(epochs) })
	return true
}
