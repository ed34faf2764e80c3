package checkpoint

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/gaps"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

var honestCheckpoint = protocol.Checkpoint{Height: 1, BlockHash: common.Hash{1}}

// FuzzVote checks that no message of one validator stops the node or prevents a valid certificate.
func FuzzVote(f *testing.F) {
	fixture := protocoltest.NewFixture(f, 4)
	set := fixture.Network.ValidatorSet
	var votes []Vote
	for _, signer := range fixture.Signers {
		votes = append(votes, Vote{Checkpoint: honestCheckpoint, Signature: signer.Sign(honestCheckpoint.Statement())})
		f.Add(protocol.MustEncodeRLP(&votes[signer.Index()]))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		var vote Vote
		if rlp.DecodeBytes(message, &vote) != nil {
			return
		}
		certifier := NewCertifier(set, func(protocol.Height) (common.Hash, error) { return honestCheckpoint.BlockHash, nil })
		require.NoError(t, certifier.SetExecutedHeight(1))
		require.NoError(t, certifier.AddVote(3, vote))
		require.Zero(t, certifier.getNetworkHeight())
		require.NoError(t, certifier.AddVote(0, votes[0]))
		require.NoError(t, certifier.AddVote(1, votes[1]))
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
	certifier := NewCertifier(fixture.Network.ValidatorSet, func(protocol.Height) (common.Hash, error) { return common.Hash{}, gaps.ErrMissing })
	require.NoError(t, certifier.SetExecutedHeight(2))
	for _, signer := range fixture.Signers {
		require.NoError(t, certifier.AddVote(signer.Index(), Vote{Checkpoint: honestCheckpoint, Signature: signer.Sign(honestCheckpoint.Statement())}))
	}
	require.Zero(t, certifier.Certified().Height)
}
