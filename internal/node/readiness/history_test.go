package readiness

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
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
		follower.Prober.config.GetPayloadHash = func(height protocol.Height) (hash common.Hash, err error) {
			if height <= pruned.Height {
				err = gaps.ErrMissing
			}
			return hash, err
		}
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
