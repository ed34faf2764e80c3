package anchoring

import (
	"errors"
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
)

var largeValidatorCount = flag.Int("study.validators", 40, "number of validators in the tests of the whole network's spending")

// sumFeesAbove returns the number and the fees of the anchors that were mined above height.
func (s *simulation) sumFeesAbove(height bitcoin.Height) (anchorCount int, totalFee int64) {
	entries := s.listMinedAbove(height)
	for _, entry := range entries {
		totalFee += entry.fee
	}
	return len(entries), totalFee
}

func TestOutageCostsTheNetworkFewFeesAtTheCap(t *testing.T) {
	const outageBlocks = 72
	for name, outage := range map[string]fakeMempool{
		"peers refuse anchors":  {refusal: errors.New("scriptpubkey")},
		"miners ignore anchors": {minMinedFee: math.MaxInt64},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSimulation(t, *largeValidatorCount)
			s.mineBlocks(3)
			startHeight, minFee := s.Tip.Ref.Height, s.mempool.entries[0].fee
			s.mempool = outage
			s.mineBlocks(outageBlocks)
			s.mempool = fakeMempool{entries: s.mempool.entries}
			s.requireSuperfinalWithin(healthyLatency)

			anchorCount, totalFee := s.sumFeesAbove(startHeight)
			t.Logf("%d anchors cost %d satoshis", anchorCount, totalFee)
			// Terms end after 16, 32 and 64 blocks. The fourth is too short to reach half of the cap.
			require.Less(t, totalFee, 7*s.settings.MaxFee/2+2*minFee*int64(anchorCount))
			require.True(t, slices.ContainsFunc(s.validators, func(v *validator) bool { return v.countLogLines("-datacarriersize") == 1 }))
		})
	}
}

func TestBlocksThatArriveOverTwoSecondsGetOneAnchorEach(t *testing.T) {
	const warmUpBlocks, blockCount = 5, 20
	s := startSimulation(t, 7)
	s.extraTipDelay = 2 * time.Second
	for range warmUpBlocks + blockCount {
		s.mineBlocks(1)
		s.advanceClock(15 * time.Second)
	}
	anchorCount, _ := s.sumFeesAbove(s.Tip.Ref.Height - blockCount)
	t.Logf("%d anchors in %d blocks", anchorCount, blockCount)
	require.InDelta(t, blockCount, anchorCount, blockCount/5)
}

// The first f publishers are those that anyone can compute when the network starts.
func TestByzantineValidatorsChosenFromTheFirstRingDoNotStayAdjacent(t *testing.T) {
	s := startSimulation(t, *largeValidatorCount)
	var byzantine []*validator
	for len(byzantine) < s.Network.ValidatorSet.MaxFaulty() {
		s.mineBlocks(1)
		byzantine = slices.DeleteFunc(slices.Clone(s.validators), func(v *validator) bool { return len(v.sent) == 0 })
	}
	for _, v := range byzantine {
		v.fault = faultLying
	}
	var m measurement
	m.addBlocks(t, s, 2*len(s.validators))
	t.Log(m.String())
	require.LessOrEqual(t, m.getPercentile(99), 16)
}

func TestValidatorsLearnAHigherMarketFeeFromEachOther(t *testing.T) {
	const marketFee = 5000
	s := startSimulation(t, *largeValidatorCount)
	s.mineBlocks(3)
	s.mempool.minMinedFee = marketFee
	s.mineBlocks(30)
	var m measurement
	m.addBlocks(t, s, 60)
	t.Log(m.String())
	require.LessOrEqual(t, m.getPercentile(99), 14)
	require.Less(t, m.totalFee, int64(m.blockCount)*2*marketFee)
}

func TestFirstVersionOfAnAnchorPassesTheFeeFilter(t *testing.T) {
	s := startSimulation(t, 1)
	s.mineBlocks(1)
	minFee := s.mempool.entries[0].fee
	s.mempool.feeFilter = 10 * 1000 * s.settings.MinFeeRate
	s.mineBlocks(1)
	require.Equal(t, 10*minFee, s.mempool.entries[0].fee)
}

func TestWalletSpendsAllOfItsSmallCoins(t *testing.T) {
	s := startSimulation(t, 1)
	v, script := s.validators[0], publisher.WalletScript(s.Keys[0].Anchor.PubKey())
	outputs := append(slices.Repeat([]*wire.TxOut{wire.NewTxOut(700, script)}, 8), wire.NewTxOut(3000, script))
	s.mempool.entries = []mempoolEntry{{MsgTx: s.External.NewPayment(s.Tip, outputs...)}}
	s.mineBlocks(20)
	_, totalFee := s.sumFeesAbove(0)
	require.Less(t, v.getStatus().Balance, int64(1000), "the rest pays neither a fee nor change")
	require.Equal(t, int64(8*700+3000), totalFee+v.getStatus().Balance)
	require.Equal(t, 1, v.countLogLines("anchor wallet is empty"))
}
