package epochs

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"sync"
	"sync/atomic"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

func newChallenge(identityKey []byte) *challenge {
	request := &challenge{IdentityKey: identityKey}
	rand.Read(request.Nonce[:])
	return request
}

// encodeOpenClaim returns the statement that equals endReply.IsOpen. The nonce proves that it is newer than the asking process.
func (s *Service) encodeOpenClaim(request challenge) []byte {
	return protocol.MustEncodeRLP([]any{"pinchain/open-epoch", s.config.Network.GenesisHash, s.config.Network.Epoch(), request})
}

// signOpenClaim returns nil unless this node is a validator, and claims that its epoch is open.
func (s *Service) signOpenClaim(request challenge) []byte {
	if !s.config.isValidator() || findIdentityKey(s.config.Network, request.IdentityKey) != int(s.config.Self) || !s.claimsOpenEpoch() {
		return nil
	}
	if key := s.config.FindIdentity(request.IdentityKey); key != nil {
		return ed25519.Sign(key, s.encodeOpenClaim(request))
	}
	return nil
}

// requestOpenClaim is isOpenAt for a validator outside this node's mesh.
func (s *Service) requestOpenClaim(ctx context.Context, validator quorum.ValidatorIndex) bool {
	request := newChallenge(s.config.Network.Validators[validator].IdentityKey)
	reply, err := s.requestPublic(ctx, s.config.Addresses[validator], publicRequest{OpenChallenge: request})
	return err == nil && ed25519.Verify(request.IdentityKey, s.encodeOpenClaim(*request), reply.Signature)
}

// confirmOpenEpochAfterProbe does the job of confirmEpochIsOpen for a node that fewer than q validators admit, or that
// follows only some. It starts once a change names the node, so that other followers dial only their upstream.
func (s *Service) confirmOpenEpochAfterProbe(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	set := s.config.Network.ValidatorSet
	// isAsked is set during a request, and after a claim.
	isAsked := make([]atomic.Bool, set.Size())
	var claimCount atomic.Int64
	for {
		select {
		case <-s.probes:
		case <-ctx.Done():
			return
		}
		for validator := range quorum.ValidatorIndex(set.Size()) {
			if s.firstUnstartedEpoch.Load() > 0 {
				return
			}
			if isAsked[validator].Swap(true) {
				continue
			}
			requests.Go(func() {
				if !s.isOpenAt(ctx, validator) && (validator == s.config.Self || !s.requestOpenClaim(ctx, validator)) {
					isAsked[validator].Store(false)
				} else if int(claimCount.Add(1)) == set.Quorum() {
					s.firstUnstartedEpoch.CompareAndSwap(0, uint32(set.Epoch()+1))
				}
			})
		}
		// Any host can send a probe.
		concurrency.Sleep(ctx, openPollInterval)
	}
}

func (s *Service) noteProbe() {
	select {
	case s.probes <- struct{}{}:
	default:
	}
}
