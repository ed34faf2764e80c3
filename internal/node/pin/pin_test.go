package pin

import (
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// cluster runs one Attester for each validator, each with its own external tip.
type cluster struct {
	*protocoltest.Fixture
	t         require.TestingT
	chain     *bitcointest.Chain
	tree      *headertree.Tree
	attesters []*Attester
	tips      []*headertree.Node
	finalized *protocol.SealedPayload
}

func newCluster(t require.TestingT, fixture *protocoltest.Fixture) *cluster {
	c := &cluster{
		Fixture: fixture, t: t, chain: bitcointest.NewChain(fixture.Network.External.SpentWindow),
		tree: headertree.New(fixture.Network.ExternalParams), finalized: fixture.Network.GenesisPayload(),
	}
	for _, signer := range fixture.Signers {
		c.attesters = append(c.attesters, NewAttester(fixture.Network, signer, c.tree))
		c.tips = append(c.tips, c.tree.Genesis())
	}
	return c
}

func (c *cluster) mineBlocks(parent *headertree.Node, count int) *headertree.Node {
	tip := c.chain.MineEmptyBlocks(c.chain.GetBlock(parent.Hash()), count)
	nodes, err := c.tree.AddHeaders(tip.ListHeadersAbove(parent.Height()))
	require.NoError(c.t, err)
	return nodes[count-1]
}

// setTips gives tip to the validators from index first on.
func (c *cluster) setTips(first int, tip *headertree.Node) {
	for index := first; index < len(c.tips); index++ {
		c.tips[index] = tip
	}
}

func (c *cluster) exchangeVotes() {
	for signer, attester := range c.attesters {
		for _, vote := range attester.Attest(c.finalized.PayloadHeader, c.tips[signer]) {
			for _, receiver := range c.attesters {
				receiver.AddVote(quorum.ValidatorIndex(signer), vote)
			}
		}
	}
}

func (c *cluster) proposePayload(leader int, elapsed time.Duration) *protocol.Payload {
	payload := c.finalized.NewChild(c.finalized.Timestamp + protocol.Timestamp(elapsed.Milliseconds()))
	payload.Pin, payload.PinProof = c.attesters[leader].SelectPin(c.finalized.PayloadHeader, c.tips[leader])
	return payload
}

func (c *cluster) verifyPayload(payload *protocol.Payload) error {
	return Verify(c.Network, c.tree, c.finalized.PayloadHeader, payload)
}

// finalizeBlock exchanges votes, finalizes the proposal of leader and returns its pin.
func (c *cluster) finalizeBlock(leader int) protocol.Pin {
	c.exchangeVotes()
	payload := c.proposePayload(leader, time.Second)
	require.NoError(c.t, c.verifyPayload(payload))
	c.finalized = payload.Seal()
	return payload.Pin
}

func getLaggedPin(tip *headertree.Node, reorgCount uint64) protocol.Pin {
	return protocol.Pin{BlockRef: tip.Ancestor(tip.Height() - 3).Ref(), ReorgCount: reorgCount}
}

// newPinnedCluster returns a cluster with all tips at height 20 and the pin at height 17.
func newPinnedCluster(t *testing.T, validatorCount int) (*cluster, *headertree.Node) {
	c := newCluster(t, protocoltest.NewFixture(t, validatorCount))
	tip := c.mineBlocks(c.tree.Genesis(), 20)
	c.setTips(0, tip)
	require.Equal(t, getLaggedPin(tip, 0), c.finalizeBlock(0))
	return c, tip
}

func TestReorgIsVisibleOnlyBelowTheLag(t *testing.T) {
	for removedCount, expectedReorgCount := range map[int]uint64{1: 0, 3: 0, 4: 1, 8: 1, 9: 1, 20: 1} {
		c, oldTip := newPinnedCluster(t, 4)
		fork := oldTip.Ancestor(20 - bitcoin.Height(removedCount))
		newTip := c.mineBlocks(fork, removedCount+1)
		c.setTips(0, newTip)
		require.Equal(t, getLaggedPin(newTip, expectedReorgCount), c.finalizeBlock(0))
		require.Equal(t, min(fork.Height(), 17), c.finalized.ForkHeight(3))
	}
}

func TestSplitStallsThePinUnlessOneSideIsAQuorum(t *testing.T) {
	const validatorCount, quorumSize = 10, 7
	c, tip := newPinnedCluster(t, validatorCount)
	stalledPin := c.finalized.Pin
	majorityTip, minorityTip := c.mineBlocks(tip, 2), c.mineBlocks(tip.Ancestor(17), 5)
	c.setTips(0, majorityTip)
	c.setTips(quorumSize-1, minorityTip)
	for leader := range validatorCount {
		require.Equal(t, stalledPin, c.finalizeBlock(leader))
	}

	c.tips[quorumSize-1] = majorityTip
	require.Equal(t, getLaggedPin(majorityTip, 0), c.finalizeBlock(validatorCount-1), "a minority leader proposes the majority's pin")
}

func TestBranchOfEqualWorkNeitherLowersNorFlapsThePin(t *testing.T) {
	c, tip := newPinnedCluster(t, 4)
	c.setTips(0, c.mineBlocks(tip.Ancestor(10), 10))
	require.Equal(t, getLaggedPin(tip, 0), c.finalizeBlock(0))
}

// mineRetargetBranch mines count headers from genesis, spacing apart.
func mineRetargetBranch(t *testing.T, tree *headertree.Tree, count int, spacing time.Duration) *headertree.Node {
	tip := tree.Genesis()
	for range count {
		parent := tip.Header()
		hardestBits := blockchain.BigToCompact(new(big.Int).Rsh(blockchain.CompactToBig(parent.Bits), 2))
		header := wire.BlockHeader{Version: 4, PrevBlock: tip.Hash(), Timestamp: parent.Timestamp.Add(spacing)}
		for ; tip.Hash() == header.PrevBlock; header.Nonce++ {
			require.Less(t, header.Nonce, uint32(10_000))
			header.Bits = []uint32{parent.Bits, hardestBits}[header.Nonce%2]
			if nodes, err := tree.AddHeaders([]wire.BlockHeader{header}); err == nil {
				tip = nodes[0]
			}
		}
	}
	return tip
}

func TestPinWaitsForTheHeightOfAShorterHeavierBranch(t *testing.T) {
	c := newCluster(t, protocoltest.NewFixture(t, 4, func(genesis *protocol.Genesis) { genesis.External.Network = bitcoin.Retarget }))
	lightTip, heavyTip := mineRetargetBranch(t, c.tree, 16, time.Minute), mineRetargetBranch(t, c.tree, 17, time.Second/2+time.Millisecond)
	c.setTips(0, lightTip)
	lightPin := c.finalizeBlock(0)
	require.Equal(t, getLaggedPin(lightTip, 0), lightPin)

	shorterTip := heavyTip.Ancestor(15)
	require.Positive(t, getLaggedPin(shorterTip, 0).Work.Cmp(lightPin.Work))
	c.setTips(0, shorterTip)
	require.Equal(t, lightPin, c.finalizeBlock(0))

	c.setTips(0, heavyTip)
	require.Equal(t, getLaggedPin(heavyTip, 1), c.finalizeBlock(0))
}

func TestLongStallClearsInBoundedSteps(t *testing.T) {
	c, tip := newPinnedCluster(t, 4)
	c.setTips(0, c.mineBlocks(tip, 70))
	for _, expectedHeight := range []bitcoin.Height{17 + 64, 87, 87} {
		require.Equal(t, expectedHeight, c.finalizeBlock(0).Height)
	}
}

func TestWithheldCertificateExpires(t *testing.T) {
	c, tip := newPinnedCluster(t, 4)
	c.setTips(0, c.mineBlocks(tip, 9))
	c.exchangeVotes()
	withheld, parent := c.proposePayload(0, time.Second), c.finalized

	c.finalized = parent.NewChild(parent.Timestamp + 10_000).Seal()
	require.NoError(t, c.verifyPayload(withheld), "one slot later")
	require.Equal(t, withheld.Pin, c.proposePayload(0, time.Second).Pin)
	c.finalized = parent.NewChild(parent.Timestamp + 20_000).Seal()
	err := c.verifyPayload(withheld)
	require.ErrorIs(t, err, errkind.ErrInvalid)
	require.ErrorContains(t, err, "pin certificate has slot", "two slots later")
	require.Nil(t, c.proposePayload(0, time.Second).PinProof)

	c.finalized = parent
	c.setTips(0, c.mineBlocks(tip.Ancestor(16), 5))
	require.EqualValues(t, 1, c.finalizeBlock(0).ReorgCount)
	err = c.verifyPayload(withheld)
	require.ErrorIs(t, err, errkind.ErrInvalid)
	require.ErrorContains(t, err, "aggregate signature", "after a branch switch")
}

func TestAddVoteSignalsOnceAtWeakQuorum(t *testing.T) {
	c := newCluster(t, protocoltest.NewFixture(t, 4))
	var signals []bool
	for _, index := range []quorum.ValidatorIndex{1, 1, 2, 2, 3} {
		vote := Vote{Signature: c.Signers[index].Sign(protocol.PinAttestation{}.Statement())}
		signals = append(signals, c.attesters[0].AddVote(index, vote))
	}
	require.Equal(t, []bool{false, false, true, false, false}, signals)
}

func TestVerifyNeedsOnlyTheChainOfTheParentPin(t *testing.T) {
	c, tip := newPinnedCluster(t, 4)
	c.setTips(0, c.mineBlocks(tip.Ancestor(12), 9))
	c.exchangeVotes()
	payload := c.proposePayload(0, time.Second)

	c.tree = headertree.New(c.Network.ExternalParams)
	require.ErrorIs(t, c.verifyPayload(payload), errkind.ErrUnavailable)
	_, err := c.tree.AddHeaders(c.chain.GetBlock(c.finalized.Pin.Hash).ListHeadersAbove(0))
	require.NoError(t, err)
	require.NoError(t, c.verifyPayload(payload))
}

func TestVerifyRejectsForgedPins(t *testing.T) {
	c, tip := newPinnedCluster(t, 4)
	c.setTips(0, c.mineBlocks(tip.Ancestor(12), 9))
	c.exchangeVotes()
	recertify := func(p *protocol.Payload, signerCount int) {
		attestation := protocol.PinAttestation{HeaderHash: p.Pin.Hash, Slot: p.PinProof.Slot}
		p.PinProof.Certificate = c.SignCertificate(attestation.Statement(), signerCount)
	}
	for name, forge := range map[string]func(*protocol.Payload){
		"no proof":                  func(p *protocol.Payload) { p.PinProof = nil },
		"reorg count without proof": func(p *protocol.Payload) { p.Pin.BlockRef, p.PinProof = c.finalized.Pin.BlockRef, nil },
		"hidden reorg":              func(p *protocol.Payload) { p.Pin.ReorgCount = 0 },
		"inflated work":             func(p *protocol.Payload) { p.Pin.Work = big.NewInt(1 << 40) },
		"inflated height":           func(p *protocol.Payload) { p.Pin.Height = 1<<32 - 1 },
		"too few signers":           func(p *protocol.Payload) { recertify(p, 2) },
		"future slot":               func(p *protocol.Payload) { p.PinProof.Slot++; recertify(p, 4) },
		"unknown header":            func(p *protocol.Payload) { p.Pin.Hash[0]++; recertify(p, 4) },
		"backward":                  func(p *protocol.Payload) { p.Pin.BlockRef = tip.Ancestor(16).Ref(); recertify(p, 4) },
		"under-lagged":              func(p *protocol.Payload) { p.PinProof.Headers = p.PinProof.Headers[:8] },
		"no headers":                func(p *protocol.Payload) { p.PinProof.Headers = nil },
		"broken lag header":         func(p *protocol.Payload) { p.PinProof.Headers[8][4]++ },
		"overstated depth": func(p *protocol.Payload) {
			var prefix protocol.PinProof
			prefix.AppendHeader(tip.Ancestor(12).Header())
			p.PinProof.Headers = slices.Concat(prefix.Headers, p.PinProof.Headers)
		},
	} {
		payload := c.proposePayload(0, time.Second)
		require.NoError(t, c.verifyPayload(payload))
		forge(payload)
		require.ErrorIs(t, c.verifyPayload(payload), errkind.ErrInvalid, name)
	}
}

// Whatever tips the validators hold, every honest proposal is valid and the pin never moves
// backward. Once all hold one heavier tip, the pin reaches it in one block.
func TestPinIsMonotonicAndRecoversAfterRandomSplits(t *testing.T) {
	fixture := protocoltest.NewFixture(t, 4)
	propertytest.Check(t, func(t *rapid.T) {
		c := newCluster(t, fixture)
		drawValidator := func() int { return rapid.IntRange(0, 3).Draw(t, "validator") }
		highestTip := c.tree.Genesis()
		for range 5 {
			base := c.tips[drawValidator()]
			depth := rapid.IntRange(0, int(base.Height())).Draw(t, "depth")
			tip := c.mineBlocks(base.Ancestor(base.Height()-bitcoin.Height(depth)), depth+rapid.IntRange(1, 4).Draw(t, "lead"))
			if tip.HasMoreWork(highestTip) {
				highestTip = tip
			}
			c.setTips(drawValidator(), tip)
			previous := c.finalized.Pin
			current := c.finalizeBlock(drawValidator())
			require.True(t, current.Equal(previous) || current.IsSuccessorOf(previous.BlockRef))
			require.Equal(t, c.tree.Get(current.Hash).Contains(c.tree.Get(previous.Hash)), current.ReorgCount == previous.ReorgCount)
		}
		healedTip := c.mineBlocks(highestTip, 1)
		c.setTips(0, healedTip)
		require.Equal(t, getLaggedPin(healedTip, 0).BlockRef, c.finalizeBlock(drawValidator()).BlockRef)
	})
}

// BenchmarkVerify measures a voter's cost for a pin move among 150 validators.
func BenchmarkVerify(b *testing.B) {
	fixture := protocoltest.NewFixture(b, 150)
	for _, removedCount := range []int{0, 8, 1000} {
		b.Run(fmt.Sprintf("removed=%d", removedCount), func(b *testing.B) {
			c := newCluster(b, fixture)
			oldTip := c.mineBlocks(c.tree.Genesis(), 1010)
			c.finalized.Pin = getLaggedPin(oldTip, 0)
			c.setTips(0, c.mineBlocks(oldTip.Ancestor(oldTip.Height()-bitcoin.Height(removedCount)), removedCount+1))
			c.exchangeVotes()
			payload := c.proposePayload(0, time.Second)
			require.NotNil(b, payload.PinProof)
			for b.Loop() {
				require.NoError(b, c.verifyPayload(payload))
			}
			b.ReportMetric(float64(len(protocol.MustEncodeRLP(payload.PinProof))), "proof-bytes")
		})
	}
}

func TestPinRecoversFromALongStallInFewMoves(t *testing.T) {
	t.Parallel()
	// A move takes about 4 local blocks of 100 ms, so these take 5 s.
	const stallLength, maxMoveCount = 10_000, 12
	c, tip := newPinnedCluster(t, 4)
	tip = c.mineBlocks(tip, stallLength)
	for index := range c.tips {
		c.tips[index] = tip.Ancestor(tip.Height() - bitcoin.Height(index))
	}
	for move := range maxMoveCount {
		c.finalizeBlock(move % len(c.tips))
	}
	require.Equal(t, getLaggedPin(c.tips[2], 0), c.finalized.Pin)
}

func TestPinMoveLeavesEverySkippedAnchorInTheSpentWindow(t *testing.T) {
	c := newCluster(t, protocoltest.NewFixture(t, 4, func(genesis *protocol.Genesis) { genesis.External.SpentWindow = 100 }))
	successors := c.attesters[0].listSuccessors(c.finalized.Pin, c.mineBlocks(c.tree.Genesis(), 200))
	require.EqualValues(t, 64, successors[len(successors)-1].Height()-c.finalized.Pin.Height)
}
