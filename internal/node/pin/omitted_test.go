package pin

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestPinFollowsAReorgDeeperThanMaxProofHeaders(t *testing.T) {
	t.Parallel()
	const omittedCount = 11
	c, fork := newPinnedCluster(t, 1)
	oldTip, tip := c.mineBlocks(fork, protocol.MaxProofHeaders+omittedCount-1), c.mineBlocks(fork, protocol.MaxProofHeaders+omittedCount)
	c.finalized.Pin = getLaggedPin(oldTip, 0)
	c.setTips(0, tip)
	c.exchangeVotes()
	sealed, err := c.Network.DecodePayload(c.proposePayload(0, time.Second).Seal().Encoding)
	require.NoError(t, err)
	payload := sealed.Payload
	require.Equal(t, getLaggedPin(tip, 1), payload.Pin)
	require.Equal(t, fork.Height(), payload.ForkHeight(c.Network.External.PinLag))
	require.NoError(t, c.verifyPayload(&payload))
	require.LessOrEqual(t, len(c.encodeReport(0)), maxReportBytes)

	for name, edit := range map[string]func(*protocol.Payload){
		"understated depth": func(p *protocol.Payload) { p.PinProof.OmittedCount = new(uint32(omittedCount - 1)) },
		"overstated depth":  func(p *protocol.Payload) { p.PinProof.OmittedCount = new(uint32(omittedCount + 1)) },
		"overflowing depth": func(p *protocol.Payload) { p.PinProof.OmittedCount = new(uint32(math.MaxUint32)) },
		"no count":          func(p *protocol.Payload) { p.PinProof.OmittedCount = nil },
		"earlier rules":     func(p *protocol.Payload) { p.RulesVersion = 2 },
		"needless omission": func(p *protocol.Payload) {
			p.PinProof.OmittedCount, p.PinProof.Headers = new(uint32(omittedCount+1)), p.PinProof.Headers[1:]
		},
	} {
		forged := payload
		forged.PinProof = new(*payload.PinProof)
		edit(&forged)
		require.ErrorIs(t, c.verifyPayload(&forged), errkind.ErrInvalid, name)
	}

	observer := &fakeObserver{tree: headertree.New(c.Network.ExternalParams)}
	require.NoError(t, observer.AddCertifiedHeaders(c.chain.GetBlock(oldTip.Hash()).ListHeadersAbove(0)))
	observer.peerHeaders = c.chain.GetBlock(tip.Ancestor(fork.Height() + omittedCount).Hash()).ListHeadersAbove(fork.Height())
	service := &Service{config: Config{Network: c.Network, Observer: observer}}
	require.ErrorIs(t, service.VerifyPin(c.finalized.PayloadHeader, &payload), ErrOmittedHeaders)
	require.NoError(t, service.VerifyPin(c.finalized.PayloadHeader, &payload))
}

// An earlier release cannot decode the field, so it must not be valid where that release may run.
func TestProofWithAZeroOmittedCountIsInvalid(t *testing.T) {
	c, tip := newPinnedCluster(t, 1)
	c.setTips(0, c.mineBlocks(tip, 1))
	c.exchangeVotes()
	payload := c.proposePayload(0, time.Second)
	payload.PinProof.OmittedCount = new(uint32)
	sealed, err := c.Network.DecodePayload(payload.Seal().Encoding)
	require.NoError(t, err)
	require.ErrorIs(t, c.verifyPayload(&sealed.Payload), errkind.ErrInvalid)
}
