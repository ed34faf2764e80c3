package checkpoint

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus/collectors"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/quorum/quorumtest"
)

var honestCheckpoint = protocol.Checkpoint{Height: 1, BlockHash: common.Hash{1}}

// newIsolatedCertifier returns a certifier whose messages are lost.
func newIsolatedCertifier(set *quorum.Set, getBlockHash func(protocol.Height) (common.Hash, error)) *Certifier {
	return NewCertifier(CertifierConfig{
		Set: set, GetBlockHash: getBlockHash, GetTopology: func() collectors.Topology { return collectors.Topology{} },
		Send: func(Message, ...quorum.ValidatorIndex) {}, Broadcast: func(Message) {},
	})
}

// FuzzVote checks that no message of one validator stops the node or prevents a valid certificate.
func FuzzVote(f *testing.F) {
	fixture := protocoltest.NewFixture(f, 4)
	set := fixture.Network.ValidatorSet
	var votes []Vote
	for _, signer := range fixture.Signers {
		votes = append(votes, Vote{Checkpoint: honestCheckpoint, Signature: signer.Sign(honestCheckpoint.Statement())})
		f.Add(protocol.MustEncodeRLP(&Message{Vote: &votes[signer.Index()], IsWaiting: true}))
	}
	f.Add(protocol.MustEncodeRLP(&Message{Certificate: &protocol.CertifiedCheckpoint{
		Checkpoint: protocol.Checkpoint{Height: 1}, Certificate: quorum.Certificate{Signers: []byte{0xf}},
	}}))
	f.Fuzz(func(t *testing.T, encoding []byte) {
		var message Message
		if rlp.DecodeBytes(encoding, &message) != nil {
			return
		}
		certifier := newIsolatedCertifier(set, func(protocol.Height) (common.Hash, error) { return honestCheckpoint.BlockHash, nil })
		require.NoError(t, certifier.SetExecutedHeight(1))
		require.NoError(t, certifier.AddMessage(0, 3, message))
		require.Zero(t, certifier.weak.highest.Height)
		require.NoError(t, certifier.addVote(0, votes[0]))
		require.NoError(t, certifier.addVote(1, votes[1]))
		require.NoError(t, set.VerifyCertificate(honestCheckpoint.Statement(), certifier.Certified().Certificate, set.WeakQuorum()))
	})
}

// FuzzCertifiedCheckpoint covers a fetched certificate and a stored one.
func FuzzCertifiedCheckpoint(f *testing.F) {
	fixture := protocoltest.NewFixture(f, 4)
	set := fixture.Network.ValidatorSet
	f.Add(protocol.MustEncodeRLP(&protocol.CertifiedCheckpoint{Checkpoint: honestCheckpoint, Certificate: fixture.SignCertificate(honestCheckpoint.Statement(), 2)}))
	f.Fuzz(func(t *testing.T, encoding []byte) {
		var certified protocol.CertifiedCheckpoint
		if rlp.DecodeBytes(encoding, &certified) == nil && set.VerifyCertificate(certified.Statement(), certified.Certificate, set.WeakQuorum()) == nil {
			require.Equal(t, honestCheckpoint, certified.Checkpoint)
		}
	})
}

func TestVotesForASkippedBlockCertifyNothing(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	certifier := newIsolatedCertifier(fixture.Network.ValidatorSet, func(protocol.Height) (common.Hash, error) { return common.Hash{}, gaps.ErrMissing })
	require.NoError(t, certifier.SetExecutedHeight(2))
	for _, signer := range fixture.Signers {
		require.NoError(t, certifier.addVote(signer.Index(), Vote{Checkpoint: honestCheckpoint, Signature: signer.Sign(honestCheckpoint.Statement())}))
	}
	require.Zero(t, certifier.Certified().Height)
}

func TestCollectorsCertifyWithFewMessagesAndSilentOnesOnlyDelay(t *testing.T) {
	t.Run("40 validators", func(t *testing.T) { // Each link of 8 collectors carries a vote and two certificates.
		checkCertificationByCollectors(t, 40, 3*8*(40-1))
	})
	t.Run("50 validators", func(t *testing.T) { // A collector gets each certificate three times, and the others from all 8.
		const voteCount, certificateCount = 8 * (50 - 1), 8*(50-8) + 3*8
		checkCertificationByCollectors(t, 50, voteCount+2*certificateCount)
	})
}

// checkCertificationByCollectors requires expectedMessageCount in the run in which no collector is silent.
func checkCertificationByCollectors(t *testing.T, validatorCount, expectedMessageCount int) {
	set, signers := quorumtest.NewSet(validatorCount)
	topology := collectors.NewTopology(validatorCount)
	for expectedDelay, silent := range map[time.Duration][]quorum.ValidatorIndex{0: nil, collectorTimeout: topology.ListCollectors(1)} {
		var (
			now        time.Duration
			certifiers []*Certifier
			deliveries []func() error
		)
		for self := range quorum.ValidatorIndex(validatorCount) {
			send := func(message Message, recipients ...quorum.ValidatorIndex) {
				for _, to := range recipients {
					if to != self && !slices.Contains(silent, self) {
						deliveries = append(deliveries, func() error { return certifiers[to].AddMessage(now, self, message) })
					}
				}
			}
			certifier := NewCertifier(CertifierConfig{
				Set: set, Self: self, GetBlockHash: func(protocol.Height) (common.Hash, error) { return honestCheckpoint.BlockHash, nil },
				GetTopology: func() collectors.Topology { return topology },
				Send:        send, Broadcast: func(message Message) { send(message, slices.Concat(topology.Groups...)...) },
			})
			require.NoError(t, certifier.SetExecutedHeight(1))
			require.NoError(t, certifier.CastVote(now, Vote{honestCheckpoint, signers[self].Sign(honestCheckpoint.Statement())}))
			certifiers = append(certifiers, certifier)
		}
		for deliveredCount := 0; now < time.Minute; now += TickInterval {
			for _, certifier := range certifiers {
				certifier.Tick(now)
			}
			for ; deliveredCount < len(deliveries); deliveredCount++ {
				require.NoError(t, deliveries[deliveredCount]())
			}
			if !slices.ContainsFunc(certifiers, func(c *Certifier) bool { return c.full.matched.Height == 0 }) {
				break
			}
		}
		require.Equal(t, expectedDelay, now)
		if silent == nil {
			require.Equal(t, expectedMessageCount, len(deliveries)) //nolint:testifylint // Len prints every element.
		}
	}
}
