package checkpoint

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// newCertificateReceiver also returns a function that certifies a checkpoint with f+1 signers.
func newCertificateReceiver(t *testing.T) (*Certifier, func(protocol.Checkpoint) Message) {
	fixture := protocoltest.NewFixture(t, 4)
	certifier := newIsolatedCertifier(fixture.Network.ValidatorSet, func(protocol.Height) (common.Hash, error) { return honestCheckpoint.BlockHash, nil })
	return certifier, func(checkpoint protocol.Checkpoint) Message {
		return Message{Certificate: &protocol.CertifiedCheckpoint{Checkpoint: checkpoint, Certificate: fixture.SignCertificate(checkpoint.Statement(), 2)}}
	}
}

func TestReceivedCertificateForAnotherHashStopsTheNode(t *testing.T) {
	divergent := protocol.Checkpoint{Height: 1, BlockHash: common.Hash{2}}
	executed, certifyCheckpoint := newCertificateReceiver(t)
	require.NoError(t, executed.SetExecutedHeight(1))
	require.ErrorIs(t, executed.AddMessage(0, 1, certifyCheckpoint(divergent)), errkind.ErrCorrupt)

	lagging, certifyCheckpoint := newCertificateReceiver(t)
	require.NoError(t, lagging.AddMessage(0, 1, certifyCheckpoint(divergent)))
	require.ErrorIs(t, lagging.SetExecutedHeight(1), errkind.ErrCorrupt)
}

func TestForgedCertificateBansOnlyItsSenderAndTheBanExpires(t *testing.T) {
	certifier, certifyCheckpoint := newCertificateReceiver(t)
	forged := certifyCheckpoint(honestCheckpoint)
	forged.Certificate.Height++
	for _, message := range []Message{forged, certifyCheckpoint(honestCheckpoint)} {
		require.NoError(t, certifier.AddMessage(0, 1, message))
	}
	require.Zero(t, certifier.weak.highest.Height)
	require.NoError(t, certifier.AddMessage(0, 2, certifyCheckpoint(honestCheckpoint)))
	require.EqualValues(t, 1, certifier.weak.highest.Height)
	require.NoError(t, certifier.AddMessage(forgerBanDuration, 1, certifyCheckpoint(protocol.Checkpoint{Height: 2})))
	require.EqualValues(t, 2, certifier.weak.highest.Height)
}

func TestWaitingVoterGetsTheCertificateThatACollectorWithheld(t *testing.T) {
	certifier, certifyCheckpoint := newCertificateReceiver(t)
	replies := make(map[quorum.ValidatorIndex]Message)
	certifier.config.Send = func(message Message, recipients ...quorum.ValidatorIndex) { replies[recipients[0]] = message }
	require.NoError(t, certifier.AddMessage(0, 1, certifyCheckpoint(honestCheckpoint)))
	require.NoError(t, certifier.AddMessage(0, 2, Message{Vote: &Vote{Checkpoint: honestCheckpoint}}))
	require.NoError(t, certifier.AddMessage(0, 3, Message{Vote: &Vote{Checkpoint: honestCheckpoint}, IsWaiting: true}))
	require.Equal(t, map[quorum.ValidatorIndex]Message{3: certifyCheckpoint(honestCheckpoint)}, replies)
}

func TestCertificatesAboveTheExecutedHeightAreBounded(t *testing.T) {
	certifier, certifyCheckpoint := newCertificateReceiver(t)
	for height := range protocol.Height(votesPerValidator + 1) {
		require.NoError(t, certifier.AddMessage(0, 1, certifyCheckpoint(protocol.Checkpoint{Height: height + 1})))
	}
	require.Len(t, certifier.weak.ahead, votesPerValidator)
}
