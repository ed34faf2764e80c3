package ordering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/pin"
	"github.com/pinchain/pinchain/internal/protocol"
)

// fetchingPins lacks the omitted headers until the second VerifyPin.
type fetchingPins struct {
	Pins
	verifyCount int
}

func (p *fetchingPins) VerifyPin(protocol.PayloadHeader, *protocol.Payload) error {
	if p.verifyCount++; p.verifyCount == 1 {
		return pin.ErrOmittedHeaders
	}
	return nil
}

func TestDeliveryWaitsForOmittedHeaders(t *testing.T) {
	runForEachRulesVersion(t, func(t *testing.T, rulesVersion uint32) {
		application, services := newApplication(t, rulesVersion, time.Second)
		application.Pins = &fetchingPins{Pins: services}
		payload := application.Network.GenesisPayload().NewChild(application.Network.Timestamp + 1).Seal()
		require.NoError(t, application.DeliverPayload(t.Context(), payload.Encoding))
		require.Equal(t, payload.Hash, application.Log.Last().Load().Hash)
	})
}
