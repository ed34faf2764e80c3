package ordering

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

// FuzzVerifyPayload checks that no proposal costs more than its size justifies, or stops the engine.
func FuzzVerifyPayload(f *testing.F) {
	var applications []*Application
	var seed []byte
	for _, rulesVersion := range genesisRulesVersions {
		application, _ := newApplication(f, rulesVersion, 0)
		application.Network.Limits.TransactionCount = 1024
		payload := application.Network.GenesisPayload().NewChild(application.Network.Timestamp + 1)
		payload.PinProof = &protocol.PinProof{Headers: make([]protocol.RawHeader, 1)}
		payload.AnchorClaim = &protocol.AnchorClaim{}
		payload.Transactions = [][]byte{encodeTransaction(f, 21000, 0)}
		applications, seed = append(applications, application), payload.Seal().Encoding
		costtest.AddRLPSeeds(f, seed[1:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		encoding := append([]byte{seed[0]}, body...)
		for _, application := range applications {
			err := costtest.Check(t, len(encoding), func() error { return application.VerifyPayload(t.Context(), nil, encoding) })
			if err != nil && !errors.Is(err, errkind.ErrUnavailable) {
				require.ErrorIs(t, err, errkind.ErrInvalid)
			}
		}
	})
}
