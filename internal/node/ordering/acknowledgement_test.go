package ordering

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func certifyHeight(t *testing.T, rulesVersion uint32, height protocol.Height, signerCount int) protocol.CertifiedCheckpoint {
	checkpoint := protocol.Checkpoint{Height: height}
	return protocol.CertifiedCheckpoint{
		Checkpoint: checkpoint, Certificate: protocoltest.NewFixture(t, 4, setRulesVersion(rulesVersion)).SignCertificate(checkpoint.Statement(), signerCount),
	}
}

// buildChain returns a payload of application for each of certificates, after verifying it.
func buildChain(t *testing.T, application *Application, certificates ...protocol.CertifiedCheckpoint) (payloads []*protocol.SealedPayload) {
	var parent []byte
	for _, certified := range certificates {
		application.GetAcknowledgement = func() protocol.CertifiedCheckpoint { return certified }
		encoding, err := application.BuildPayload(t.Context(), parent)
		require.NoError(t, err)
		require.NoError(t, application.VerifyPayload(t.Context(), parent, encoding))
		payload, err := protocol.DecodePayload(encoding)
		require.NoError(t, err)
		payloads, parent = append(payloads, payload), encoding
	}
	return payloads
}

func TestLeaderAcknowledgesOnlyAHigherAncestor(t *testing.T) {
	for rulesVersion, expectedHeights := range map[uint32][]protocol.Height{3: {0, 0, 0, 0, 0}, 4: {0, 0, 2, 2, 2}} {
		application, _ := newApplication(t, rulesVersion, 0)
		first, second := certifyHeight(t, rulesVersion, 1, 2), certifyHeight(t, rulesVersion, 2, 2)
		for index, payload := range buildChain(t, application, protocol.CertifiedCheckpoint{}, second, second, second, first) {
			require.Equal(t, expectedHeights[index], payload.AcknowledgedHeight)
			require.Equal(t, rulesVersion == 4 && index == 2, payload.Acknowledgement != nil)
		}
	}
}

func TestAcknowledgedHeightNeedsACertificateOfOneHonestValidator(t *testing.T) {
	const rulesVersion = 4
	application, _ := newApplication(t, rulesVersion, 0)
	none := protocol.CertifiedCheckpoint{}
	parent := buildChain(t, application, none, none, certifyHeight(t, rulesVersion, 2, 2), none)[3]
	forged := certifyHeight(t, rulesVersion, 3, 2)
	forged.Height = 4
	for name, test := range map[string]struct {
		height protocol.Height
		proof  *protocol.CertifiedCheckpoint
	}{
		"raised without a certificate":  {3, nil},
		"lowered without a certificate": {1, nil},
		"lowered":                       {1, new(certifyHeight(t, rulesVersion, 1, 2))},
		"repeated":                      {2, new(certifyHeight(t, rulesVersion, 2, 2))},
		"above the certificate":         {4, new(certifyHeight(t, rulesVersion, 3, 2))},
		"above the parent":              {5, new(certifyHeight(t, rulesVersion, 5, 2))},
		"f signers":                     {3, new(certifyHeight(t, rulesVersion, 3, 1))},
		"another statement":             {4, &forged},
		"another network":               {3, new(certifyHeight(t, 3, 3, 2))},
	} {
		payload := parent.NewChild(parent.Timestamp + 1)
		payload.AcknowledgedHeight, payload.Acknowledgement = test.height, test.proof
		require.ErrorIs(t, application.VerifyPayload(t.Context(), parent.Encoding, payload.Seal().Encoding), errkind.ErrInvalid, name)
	}
}

func TestLeaderClaimsSaturationFromRulesVersion4On(t *testing.T) {
	for rulesVersion, expected := range map[uint32]bool{3: false, 4: true} {
		application, _ := newApplication(t, rulesVersion, 0)
		application.IsSaturated = func() bool { return true }
		require.Equal(t, expected, buildChain(t, application, protocol.CertifiedCheckpoint{})[0].IsSaturated)
	}
}

func TestReleasedRulesRejectTheFieldsOfVersion4(t *testing.T) {
	application, _ := newApplication(t, 3, 0)
	parent := buildChain(t, application, protocol.CertifiedCheckpoint{})[0]
	for _, edit := range []func(*protocol.Payload){
		func(p *protocol.Payload) { p.AcknowledgedHeight = 1 },
		func(p *protocol.Payload) { p.Acknowledgement = new(certifyHeight(t, 3, 1, 2)) },
		func(p *protocol.Payload) { p.Transactions, p.TurnCount = [][]byte{encodeTransaction(t, 21000, 0)}, 1 },
		func(p *protocol.Payload) { p.IsSaturated = true },
	} {
		payload := parent.NewChild(parent.Timestamp + 1)
		edit(payload)
		require.ErrorContains(t, application.VerifyPayload(t.Context(), parent.Encoding, payload.Seal().Encoding), "which rules version 3 lacks")
	}
}
