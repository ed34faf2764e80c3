package checkpoint

import (
	"errors"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

// FuzzMessageCost passes one input of a Byzantine validator to every decoder of the package.
func FuzzMessageCost(f *testing.F) {
	fixture := protocoltest.NewFixture(f, 4)
	getHeight := func() protocol.Height { return 0 }
	monitor := readiness.NewMonitor(readiness.Config{BlockInterval: time.Second, GetFinalizedHeight: getHeight, GetExecutedHeight: getHeight, Now: time.Now})
	p := newProber(Config{
		Network: fixture.Network, Signer: fixture.Signers[0], Mesh: p2ptest.NewCluster(f, fixture).Meshes[0],
		Readiness: monitor, Now: time.Now, Logger: slog.New(slog.DiscardHandler),
	})
	p.limiters = newPeerLimiters(fixture.Network, math.MaxInt32, math.MaxInt32)
	p.openProbe(0)
	p.probes[0].id = 1
	for _, message := range []any{
		&probeMessage{1, true, 1}, &Message{Vote: &Vote{Checkpoint: honestCheckpoint}},
		&protocol.CertifiedCheckpoint{Checkpoint: honestCheckpoint, Certificate: fixture.SignCertificate(honestCheckpoint.Statement(), 2)},
	} {
		costtest.AddRLPSeeds(f, protocol.MustEncodeRLP(message))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		monitor.RecordCertified(1)
		_ = costtest.Check(t, len(message), func() error {
			p.receiveMessage(3, message)
			_, voteErr := decodeMessage[Message](message)
			_, err := decodeCertificate(fixture.Network.Epochs, message, gaps.Range{First: 1, Last: math.MaxUint64})
			return errors.Join(voteErr, err)
		})
		require.Zero(t, p.networkHeight.Load())
		require.Error(t, monitor.CheckCurrent())
	})
}
