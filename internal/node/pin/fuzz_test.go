package pin

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

func newClusterWithSuccessors(t require.TestingT, fixture *protocoltest.Fixture) *cluster {
	c := newCluster(t, fixture)
	c.setTips(0, c.mineBlocks(c.tree.Genesis(), 5))
	return c
}

// FuzzVotes checks that no message of one validator stalls the pin or makes a proposal invalid.
func FuzzVotes(f *testing.F) {
	fixture := protocoltest.NewFixture(f, 4)
	seed := newClusterWithSuccessors(f, fixture)
	for _, attester := range seed.attesters[2:] {
		costtest.AddRLPSeeds(f, protocol.MustEncodeRLP(attester.Attest(seed.finalized.PayloadHeader, seed.tips[0])))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		c := newClusterWithSuccessors(t, fixture)
		_ = costtest.Check(t, len(message), func() error {
			var votes []Vote
			if err := rlp.DecodeBytes(message, &votes); err != nil {
				return err
			}
			for _, vote := range votes {
				c.attesters[0].AddVote(3, vote)
			}
			return nil
		})
		require.EqualValues(t, 2, c.finalizeBlock(0).Height)
	})
}

// FuzzVerify checks that the only pins that a voter accepts are the parent's and the certified one.
func FuzzVerify(f *testing.F) {
	c := newClusterWithSuccessors(f, protocoltest.NewFixture(f, 4))
	c.exchangeVotes()
	certified := c.proposePayload(0, time.Second).Seal()
	costtest.AddRLPSeeds(f, certified.Encoding[1:])
	c.Network.Limits.TransactionCount = 1
	f.Fuzz(func(t *testing.T, body []byte) {
		var payload *protocol.SealedPayload
		if costtest.Check(t, len(body), func() (err error) {
			if payload, err = c.Network.DecodePayload(append([]byte{certified.Encoding[0]}, body...)); err != nil {
				return err
			}
			return Verify(c.Network, headertree.New(c.Network.ExternalParams), c.finalized.PayloadHeader, &payload.Payload)
		}) == nil {
			require.True(t, payload.Pin.Equal(certified.Pin) || payload.Pin.Equal(c.finalized.Pin))
		}
	})
}

func TestGenuineCertificateDoesNotMakeAForgedPinCostly(t *testing.T) {
	const chainLength = 2048
	c := newCluster(t, protocoltest.NewFixture(t, 1))
	tip := c.mineBlocks(c.tree.Genesis(), chainLength)
	c.finalized.Pin = getLaggedPin(tip.Parent(), 0)
	c.setTips(0, tip)
	c.exchangeVotes()
	prependHeaders := func(last *headertree.Node) func(*protocol.Payload) {
		return func(p *protocol.Payload) {
			var padding protocol.PinProof
			for _, node := range headertree.ListPath(c.tree.Genesis(), last.Ancestor(c.finalized.Pin.Height)) {
				padding.AppendHeader(node.Header())
			}
			p.PinProof.Headers = append(padding.Headers, p.PinProof.Headers...)
		}
	}
	for name, edit := range map[string]func(*protocol.Payload){
		"huge work":                func(p *protocol.Payload) { p.Pin.Work = new(big.Int).Lsh(p.Pin.Work, 1<<20) },
		"headers below the fork":   prependHeaders(tip),
		"headers of a rival chain": prependHeaders(c.mineBlocks(c.tree.Genesis(), chainLength)),
	} {
		t.Run(name, func(t *testing.T) {
			payload := c.proposePayload(0, time.Second)
			require.NoError(t, c.verifyPayload(payload))
			edit(payload)
			err := costtest.Check(t, 0, func() error { return c.verifyPayload(payload) })
			require.ErrorIs(t, err, errkind.ErrInvalid)
		})
	}
}
