package pin

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/external/headertree"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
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
		f.Add(protocol.MustEncodeRLP(attester.Attest(seed.finalized.PayloadHeader, seed.tips[0])))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		var votes []Vote
		if rlp.DecodeBytes(message, &votes) != nil {
			return
		}
		c := newClusterWithSuccessors(t, fixture)
		for _, vote := range votes {
			c.attesters[0].AddVote(3, vote)
		}
		require.EqualValues(t, 2, c.finalizeBlock(0).Height)
	})
}

// FuzzVerify checks that the only pins that a voter accepts are the parent's and the certified one.
func FuzzVerify(f *testing.F) {
	c := newClusterWithSuccessors(f, protocoltest.NewFixture(f, 4))
	c.exchangeVotes()
	certified := c.proposePayload(0, time.Second).Seal()
	f.Add(certified.Encoding)
	f.Fuzz(func(t *testing.T, encoding []byte) {
		payload, err := protocol.DecodePayload(encoding)
		if err == nil && Verify(c.Network, headertree.New(c.Network.ExternalParams), c.finalized.PayloadHeader, &payload.Payload) == nil {
			require.True(t, payload.Pin.Equal(certified.Pin) || payload.Pin.Equal(c.finalized.Pin))
		}
	})
}
