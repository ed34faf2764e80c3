package readiness

import (
	"crypto/ed25519"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

func signHeight(fixture *protocoltest.Fixture, signer quorum.ValidatorIndex, nonces []nonce, height protocol.Height) signedHeight {
	return signReply(fixture, nonces, signedHeight{Signer: signer, VotedHeight: height})
}

func signReply(fixture *protocoltest.Fixture, nonces []nonce, reply signedHeight) signedHeight {
	reply.Signature = ed25519.Sign(fixture.Keys[reply.Signer].Identity, reply.encodeStatement(fixture.Network, computeRoundID(nonces)))
	return reply
}

// signProof returns the proof in which the first q validators have height.
func signProof(fixture *protocoltest.Fixture, height protocol.Height, nonces ...nonce) *heightProof {
	proof := &heightProof{Nonces: nonces}
	for signer := range quorum.ValidatorIndex(fixture.Network.ValidatorSet.Quorum()) {
		proof.Replies = append(proof.Replies, signHeight(fixture, signer, nonces, height))
	}
	return proof
}

// openRelayedRound starts a round through validator 0.
func (n *probingNode) openRelayedRound() *round {
	n.startRelayedRound(0)
	return n.rounds[len(n.rounds)-1]
}

func TestFollowerAcceptsOnlyAFreshProofOfAQuorum(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	for name, edit := range map[string]func(*heightProof){
		"none":            nil,
		"earlier round":   func(p *heightProof) { *p = *signProof(fixture, 1, nonce{1}) },
		"replaced nonce":  func(p *heightProof) { p.Replies = signProof(fixture, 1, nonce{1}).Replies },
		"too few replies": func(p *heightProof) { p.Replies = p.Replies[1:] },
		"repeated signer": func(p *heightProof) { p.Replies[1] = p.Replies[0] },
		"unknown signer":  func(p *heightProof) { p.Replies[2].Signer = 4 },
		"other signer":    func(p *heightProof) { p.Replies[2].Signer = 3 },
		"no signature":    func(p *heightProof) { p.Replies[1].Signature = nil },
		"lowered height":  func(p *heightProof) { p.Replies[1].VotedHeight = 0 },
		"other block":     func(p *heightProof) { p.Replies[1].LastBlock = new(blockRef) },
		"other payload":   func(p *heightProof) { p.Replies[1].LastPayload.Height++ },
		"other epoch":     func(p *heightProof) { *p = *signProof(fixture.EndEpoch(t, 9, fixture.Keys), 1, p.Nonces...) },
		"unreached reply": func(p *heightProof) { p.Replies[0] = signHeight(fixture, 0, p.Nonces, 2) },
	} {
		follower := newIsolatedNode(t, fixture, 4)
		certifyBlock(1, follower)
		r := follower.openRelayedRound()
		proof := signProof(fixture, 1, nonce{2}, r.nonces[0])
		if edit != nil {
			edit(proof)
		}
		follower.receiveProof(0, protocol.MustEncodeRLP(proof))
		require.Equal(t, edit == nil, follower.isConfirmed(r), name)
		require.Equal(t, edit == nil, follower.CheckCurrent() == nil, name)
	}
}

func TestFollowerLeaseCountsFromTheRequest(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	follower := newIsolatedNode(t, fixture, 4)
	acceptBlock := func(height protocol.Height, delay time.Duration) error {
		r := follower.openRelayedRound()
		follower.clockOffset.Store(follower.clockOffset.Load() + delay)
		certifyBlock(height, follower)
		follower.receiveProof(0, protocol.MustEncodeRLP(signProof(fixture, height, r.nonces...)))
		return follower.CheckCurrent()
	}
	require.NoError(t, acceptBlock(1, 0))
	require.ErrorIs(t, acceptBlock(2, 10*time.Second), errkind.ErrUnavailable, "the proof waited in a buffer")
	require.NoError(t, acceptBlock(100, 0))
	follower.clockOffset.Store(time.Hour)
	certifyBlock(101, follower)
	require.ErrorIs(t, follower.CheckCurrent(), errkind.ErrUnavailable, "a new certificate without a proof")
}

func TestLaggingValidatorAndItsFollowerConfirmOnlyTheHeightOfAQuorum(t *testing.T) {
	t.Parallel()
	validators, follower := startNetwork(t, 4, nil, 0)
	upstream := validators[0]
	require.True(t, follower.confirmRequest(time.Minute))
	voteForBlock(2, validators[1:]...)
	require.False(t, upstream.confirmRequest(2*tickInterval))
	require.False(t, follower.confirmRequest(tickInterval))

	certifyBlock(2, upstream)
	require.True(t, upstream.confirmRequest(time.Minute))
	require.False(t, follower.confirmRequest(tickInterval))
	certifyBlock(2, follower)
	require.True(t, follower.confirmRequest(time.Minute))
}

func TestRelayOmitsInflatedAndUnsignedReplies(t *testing.T) {
	t.Parallel()
	const inflaterIndex, forgerIndex = 1, 2
	// The honest replies arrive last.
	validators, follower := startNetwork(t, 7, func(from int, channel p2p.ChannelID, encoding []byte, send func([]byte)) {
		var message probeMessage
		switch {
		case channel != p2p.ChannelHeightProbe || rlp.DecodeBytes(encoding, &message) != nil || message.Reply == nil || from == inflaterIndex:
			send(encoding)
		case from == forgerIndex:
			message.Reply.VotedHeight = 0
			send(protocol.MustEncodeRLP(&message))
		default:
			time.AfterFunc(time.Duration(from)*5*time.Millisecond, func() { send(encoding) })
		}
	}, 0)
	voteForBlock(math.MaxUint64, validators[inflaterIndex])
	require.True(t, follower.confirmRequest(time.Minute))
}

func TestFollowerLeavesAnUpstreamThatSendsNoUsableProof(t *testing.T) {
	t.Parallel()
	fixture := protocoltest.NewFixture(t, 4)
	var liarIndex, lieCount atomic.Int64
	liarIndex.Store(-1)
	_, follower := startNetwork(t, 4, func(from int, channel p2p.ChannelID, encoding []byte, send func([]byte)) {
		var proof heightProof
		if channel == p2p.ChannelHeightProof && int64(from) == liarIndex.Load() && assert.NoError(t, rlp.DecodeBytes(encoding, &proof)) {
			lieCount.Add(1)
			inflated := signProof(fixture, 1, proof.Nonces...)
			inflated.Replies[from] = signHeight(fixture, quorum.ValidatorIndex(from), proof.Nonces, math.MaxUint64)
			encoding = protocol.MustEncodeRLP(inflated)
		}
		send(encoding)
	}, 0, 1)
	for range 2 {
		require.True(t, follower.confirmRequest(time.Minute))
		answered, _ := follower.findAnsweredRound()
		lieCount.Store(0)
		liarIndex.Store(int64(answered.relay))
		for lieCount.Load() == 0 {
			require.True(t, follower.confirmRequest(time.Minute))
		}
	}
}

func TestFollowerReturnsToAnUpstreamThatConfirmsSooner(t *testing.T) {
	t.Parallel()
	const lag = 400 * time.Millisecond
	var isPaused atomic.Bool
	_, follower := startNetwork(t, 4, func(from int, channel p2p.ChannelID, message []byte, send func([]byte)) {
		switch {
		case channel == p2p.ChannelHeightProof && from == 0:
			time.AfterFunc(lag, func() { send(message) })
		case channel == p2p.ChannelHeightProof && isPaused.Load():
			time.AfterFunc(4*lag, func() { send(message) })
		default:
			send(message)
		}
	}, 0, 1)
	isRoundFast := func() bool {
		startTime := time.Now()
		return follower.confirmRequest(time.Minute) && time.Since(startTime) < lag
	}
	for range 3 { // The follower then prefers the second upstream.
		require.Eventually(t, isRoundFast, 30*time.Second, 50*time.Millisecond)
	}
	isPaused.Store(true)
	for range 8 {
		require.False(t, isRoundFast())
	}
	isPaused.Store(false)
	require.Eventually(t, isRoundFast, 30*time.Second, 50*time.Millisecond)
}

func TestValidatorsOfALargeNetworkShareARelayAndSurviveItsSilence(t *testing.T) {
	t.Parallel()
	var isRelaySilent atomic.Bool
	validators, _ := startNetwork(t, maxDirectValidators+1, func(_ int, channel p2p.ChannelID, message []byte, send func([]byte)) {
		if channel != p2p.ChannelHeightProof || !isRelaySilent.Load() {
			send(message)
		}
	}, 0)
	relays := make(map[quorum.ValidatorIndex]bool)
	for height := protocol.Height(1); height <= 8; height++ {
		certifyBlock(height, validators...)
		relay := validators[0].selectRelay()
		relays[relay] = true
		isRelaySilent.Store(height == 8)
		var requests sync.WaitGroup
		for _, n := range validators {
			require.Equal(t, relay, n.selectRelay())
			requests.Go(func() { assert.True(t, n.confirmRequest(time.Minute)) })
		}
		requests.Wait()
	}
	require.Greater(t, len(relays), 1, "validators take turns")
	require.Eventually(t, func() bool {
		n := validators[0]
		n.Prober.mutex.Lock()
		defer n.Prober.mutex.Unlock()
		return slices.ContainsFunc(n.rounds, func(r *round) bool { return r.hasProof && r.hasQuorum })
	}, time.Minute, time.Millisecond)
}

func TestRoundServesABoundedNumberOfFollowersInTurn(t *testing.T) {
	const validatorCount, followerCount = 4, maxRoundFollowers + 3
	relay := newIsolatedNode(t, protocoltest.NewFixture(t, validatorCount), 0)
	queueRequests := func() {
		for requester := quorum.ValidatorIndex(1); requester < validatorCount+followerCount; requester++ {
			relay.queueRelayRequest(relayRequest{requester, newNonce()})
		}
	}
	queueRequests()
	queueRequests()
	require.Len(t, relay.startDirectRound(false).requesters, validatorCount-1+maxRoundFollowers)
	queueRequests()
	require.Contains(t, relay.startDirectRound(false).requesters, quorum.ValidatorIndex(validatorCount+followerCount-1))
}

// FuzzMessageCost passes one input of a Byzantine validator to every decoder of the package.
func FuzzMessageCost(f *testing.F) {
	fixture := protocoltest.NewFixture(f, 4)
	n := newIsolatedNode(f, fixture, 1)
	direct, relayed := n.startDirectRound(true), n.openRelayedRound()
	relayed.nonces[0] = nonce{1}
	proof := signProof(fixture, 1, relayed.nonces...)
	proof.Replies[2].Signature = proof.Replies[0].Signature
	for _, message := range []any{
		&probeMessage{Request: &heightRequest{NeedsSignature: true}}, &probeMessage{Reply: &heightReply{RoundID: direct.id}}, &probeMessage{Nonce: &nonce{1}}, proof,
	} {
		costtest.AddRLPSeeds(f, protocol.MustEncodeRLP(message))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		certifyBlock(1, n)
		relayed.hasProof = false
		_ = costtest.Check(t, len(message), func() error {
			n.receiveProbe(0, message)
			n.receiveProof(0, message)
			return nil
		})
		require.Zero(t, n.GetProbedHeight())
		require.Error(t, n.CheckCurrent())
	})
}

func BenchmarkVerifyProofOf150Validators(b *testing.B) {
	fixture := protocoltest.NewFixture(b, 150)
	verifier, proof := newHeightVerifier(fixture.Network), signProof(fixture, 1, nonce{1})
	for b.Loop() {
		_, err := verifier.verifyProof(proof)
		require.NoError(b, err)
	}
}
