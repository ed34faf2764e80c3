package readiness

import (
	"crypto/ed25519"
	"math"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// The follower has block 10 at the start of the round, and receives block 12 after the proof. It has pruned block 5.
func TestFollowerAnswersOnlyFromTheHistoryOfTheValidators(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	own, foreign, pruned := payloadRef{Height: 11}, payloadRef{11, common.Hash{1}}, payloadRef{Height: 5}
	for name, test := range map[string]struct {
		votedHeight  protocol.Height
		lastPayloads [3]payloadRef
		isAnswering  bool
	}{
		"same history":                      {12, [3]payloadRef{own, own, own}, true},
		"f false hashes":                    {12, [3]payloadRef{own, foreign, own}, true},
		"f pruned heights":                  {12, [3]payloadRef{pruned, own, own}, true},
		"replaced block":                    {12, [3]payloadRef{foreign, own, foreign}, false},
		"restore below the retained blocks": {12, [3]payloadRef{pruned, pruned, own}, false},
		"restore without a new block":       {9, [3]payloadRef{{Height: 9}, {Height: 9}, {Height: 9}}, false},
	} {
		follower := newIsolatedNode(t, fixture, 4)
		follower.pruneBlocks(pruned.Height)
		certifyBlock(10, follower)
		r := follower.openRelayedRound()
		proof := &heightProof{Nonces: r.nonces}
		for signer, last := range test.lastPayloads {
			proof.Replies = append(proof.Replies, signReply(fixture, r.nonces, signedHeight{Signer: quorum.ValidatorIndex(signer), VotedHeight: test.votedHeight, LastPayload: last}))
		}
		follower.receiveProof(0, protocol.MustEncodeRLP(proof))
		certifyBlock(12, follower)
		require.Equal(t, test.isAnswering, follower.isConfirmed(r), name)
		require.Equal(t, test.isAnswering, follower.CheckCurrent() == nil, name)
	}
}

func TestRelayedProofCarriesTheLastPayloadOfEachValidator(t *testing.T) {
	t.Parallel()
	validators, follower := startNetwork(t, 4, nil, 0)
	require.True(t, follower.confirmRequest(time.Minute))
	for _, validator := range validators {
		replacing := *validator.finalized.Load()
		replacing.Hash = common.Hash{1}
		validator.finalized.Store(&replacing)
	}
	require.False(t, follower.confirmRequest(2*tickInterval))
}

// The follower has pruned block 5. One reply is from a liar, and one from a validator whose log ends at that block.
func TestPrunedFollowerComparesTheLastBlockOfAValidatorThatIsCatchingUp(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	for name, test := range map[string]struct {
		lastBlock   *blockRef
		isAnswering bool
	}{
		"same history":                   {&blockRef{Height: 4}, true},
		"no executed block":              {&blockRef{0, common.Hash{1}}, true},
		"restored below the prune limit": {&blockRef{4, common.Hash{1}}, false},
		"hash that the state lacks":      {&blockRef{Height: 2}, false},
		"relay that omits the request":   {nil, false},
	} {
		follower := newIsolatedNode(t, fixture, 4)
		follower.pruneBlocks(5)
		follower.Prober.config.FindRecordedBlock = func(limit protocol.Height) (protocol.Checkpoint, error) {
			return protocol.Checkpoint{Height: limit / 4 * 4}, nil
		}
		certifyBlock(10, follower)
		r := follower.openRelayedRound()
		proof := &heightProof{Nonces: r.nonces}
		for signer, reply := range []signedHeight{
			{LastPayload: payloadRef{Height: 10}}, {LastPayload: payloadRef{10, common.Hash{1}}}, {LastPayload: payloadRef{Height: 5}, LastBlock: test.lastBlock},
		} {
			reply.Signer, reply.VotedHeight = quorum.ValidatorIndex(signer), 10
			proof.Replies = append(proof.Replies, signReply(fixture, r.nonces, reply))
		}
		follower.receiveProof(0, protocol.MustEncodeRLP(proof))
		require.Equal(t, test.isAnswering, follower.isConfirmed(r), name)
	}
}

// Validators vote long before their logs have caught up.
func TestPrunedFollowerAnswersWhileMostValidatorsAreCatchingUp(t *testing.T) {
	t.Parallel()
	validators, follower := startNetwork(t, 4, nil, 0)
	follower.pruneBlocks(5)
	voteForBlock(10, validators...)
	certifyBlock(10, validators[0], follower)
	require.True(t, follower.confirmRequest(time.Minute))
}

func TestLargestReplyFitsTheLimitsOfItsMessages(t *testing.T) {
	const height = protocol.Height(math.MaxUint64)
	reply := &heightReply{
		VotedHeight: height, ShownHeight: height, LastPayload: payloadRef{Height: height}, LastBlock: &blockRef{Height: height}, Signature: make([]byte, ed25519.SignatureSize),
	}
	require.LessOrEqual(t, len(protocol.MustEncodeRLP(&probeMessage{Reply: reply})), maxProbeBytes)
	require.LessOrEqual(t, len(protocol.MustEncodeRLP([]any{reply.extractSignedHeight(quorum.MaxValidators), nonce{}})), maxProbeBytes)
}
