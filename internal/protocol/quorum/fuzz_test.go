package quorum_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

func FuzzVerifyCertificate(f *testing.F) {
	fixture := protocoltest.NewFixture(f, 4)
	valid := protocol.MustEncodeRLP(fixture.SignCertificate(statement, 3))
	costtest.AddRLPSeeds(f, valid)
	f.Fuzz(func(t *testing.T, encoding []byte) {
		if costtest.Check(t, len(encoding), func() error {
			var certificate quorum.Certificate
			if err := rlp.DecodeBytes(encoding, &certificate); err != nil {
				return err
			}
			return fixture.Network.ValidatorSet.VerifyCertificate(statement, certificate, 3)
		}) == nil {
			require.Equal(t, valid, encoding)
		}
	})
}

// FuzzVote checks that no signer index or signature keeps the other three validators from a certificate.
func FuzzVote(f *testing.F) {
	fixture, subject := protocoltest.NewFixture(f, 4), protocol.Checkpoint{Height: 1}
	set, valid := fixture.Network.ValidatorSet, fixture.Signers[0].Sign(subject.Statement())
	compressed := fixture.SignCertificate(subject.Statement(), 1).Signature
	for _, signature := range [][]byte{valid[:], compressed[:], {}, {0x40}, {0xc0}} { // The last two encode infinity.
		f.Add(uint16(0), signature)
		f.Add(uint16(set.Size()), signature)
	}
	f.Fuzz(func(t *testing.T, signer uint16, input []byte) {
		var signature quorum.Signature
		copy(signature[:], input)
		require.NoError(t, costtest.Check(t, len(signature), func() error {
			pool := quorum.NewPool[protocol.Checkpoint](set, 1)
			for _, honest := range fixture.Signers[1:] {
				pool.AddVote(subject, honest.Index(), honest.Sign(subject.Statement()))
			}
			pool.AddVote(subject, quorum.ValidatorIndex(signer), signature)
			certificate, _ := pool.Certify(subject, set.Quorum())
			isValid := set.VerifyVote(subject.Statement(), quorum.ValidatorIndex(signer), signature)
			require.Equal(t, isValid && signer == 0, len(certificate.ListSigners()) == set.Size())
			return set.VerifyCertificate(subject.Statement(), certificate, set.Quorum())
		}))
	})
}
