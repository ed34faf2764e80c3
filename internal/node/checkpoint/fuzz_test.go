package checkpoint

import (
	"errors"
	"math"
	"testing"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

// FuzzMessageCost passes one input of a Byzantine validator to every decoder of the package.
func FuzzMessageCost(f *testing.F) {
	fixture := protocoltest.NewFixture(f, 4)
	for _, message := range []any{
		&Message{Vote: &Vote{Checkpoint: honestCheckpoint}},
		&protocol.CertifiedCheckpoint{Checkpoint: honestCheckpoint, Certificate: fixture.SignCertificate(honestCheckpoint.Statement(), 2)},
	} {
		costtest.AddRLPSeeds(f, protocol.MustEncodeRLP(message))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		_ = costtest.Check(t, len(message), func() error {
			_, voteErr := peerpoll.DecodeMessage[Message](message)
			_, err := decodeCertificate(fixture.Network.Epochs, message, gaps.Range{First: 1, Last: math.MaxUint64})
			return errors.Join(voteErr, err)
		})
	})
}
