package anchoring

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// maxEscalationBlocks covers the first turn, and the 7 doublings from min_fee_rate to max_fee at 2 blocks each.
const maxEscalationBlocks = 16

// requireAnchorWithin mines until a block has an anchor, and returns the number of blocks.
func (s *simulation) requireAnchorWithin(maxBlockCount int) (blockCount int) {
	for startHeight := s.Tip.Ref.Height; len(s.listMinedAbove(startHeight)) == 0; blockCount++ {
		require.Less(s.t, blockCount, maxBlockCount, "blocks without an anchor")
		s.mineBlocks(1)
	}
	for _, v := range s.validators {
		require.Zero(s.t, v.getStatus().UnfundedCount, "turns that funded validator %d skipped", v.index)
	}
	return blockCount
}

// countAnchoredBlocks mines blockCount blocks, and returns how many have an anchor, and the mean fee.
func (s *simulation) countAnchoredBlocks(blockCount int) (anchoredCount int, meanFee int64) {
	startHeight := s.Tip.Ref.Height
	for range blockCount {
		s.mineBlocks(1)
		anchoredCount += min(1, len(s.minedByBlock[s.Tip.Ref.Hash]))
	}
	anchorCount, totalFee := s.sumFeesAbove(startHeight)
	return anchoredCount, totalFee / int64(max(1, anchorCount))
}

// Miners require 60 satoshis per virtual byte, and 4 blocks later the mempools are full.
func TestAnchoringContinuesWhenTheMempoolMinimumRises(t *testing.T) {
	for _, validatorCount := range []int{1, 4, 16} {
		for _, minFeeRate := range []int64{20, 40} {
			for _, hasFeeFilter := range []bool{true, false} {
				t.Run(fmt.Sprintf("validators=%d,minFeeRate=%d,hasFeeFilter=%t", validatorCount, minFeeRate, hasFeeFilter), func(t *testing.T) {
					s := startSimulation(t, validatorCount)
					s.mineBlocks(12)
					s.mempool.minMinedFeeRate = 60
					s.mineBlocks(4)
					s.mempool.setMinFeeRate(minFeeRate)
					if hasFeeFilter {
						s.mempool.feeFilter = 1000 * minFeeRate
					}
					t.Logf("first anchor after %d blocks", s.requireAnchorWithin(maxEscalationBlocks))
				})
			}
		}
	}
}

func TestPendingAnchorFollowsARaisedMinFeeRate(t *testing.T) {
	s := startSimulation(t, 1)
	v := s.validators[0]
	s.mineBlocks(1)
	s.mempool.minMinedFeeRate, s.settings.MinFeeRate = 50, 50
	v.restartAfterPowerLoss()
	s.requireAnchorWithin(2)
}

func TestAnchoringResumesAfterAnySequenceOfFeeChanges(t *testing.T) {
	const validatorCount = 3
	t.Parallel()
	fixture := getSharedFixture(t, validatorCount)
	propertytest.Check(t, func(t *rapid.T) {
		s := newSimulation(t, fixture, scenario{validatorCount: validatorCount, seed: rapid.Uint64().Draw(t, "seed"), settings: publisher.DefaultSettings()})
		s.fundWallets(s.validators...)
		for range 3 {
			s.mineBlocks(rapid.IntRange(1, 4).Draw(t, "blockCount"))
			s.mempool.minMinedFeeRate = rapid.Int64Range(1, 200).Draw(t, "minMinedFeeRate")
			s.mempool.setMinFeeRate(rapid.Int64Range(1, s.mempool.minMinedFeeRate).Draw(t, "minFeeRate"))
			s.mempool.feeFilter = 1000 * rapid.Int64Range(0, s.mempool.minFeeRate).Draw(t, "feeFilter")
			if rapid.Bool().Draw(t, "restarts") {
				s.validators[rapid.IntRange(0, validatorCount-1).Draw(t, "validator")].restartAfterPowerLoss()
			}
		}
		s.requireAnchorWithin(2 * maxEscalationBlocks) // A restart can lose the announcements that select the escalator.
	})
}

// At 20 satoshis per virtual byte an input costs 1,360, and an anchor 4,400.
func TestSmallCoinsDoNotSlowAnchoring(t *testing.T) {
	for name, values := range map[string][]int64{
		"none":                          {fundingValue},
		"below the cost of their input": append(slices.Repeat([]int64{546}, 60), fundingValue),
		"above the cost of their input": append(slices.Repeat([]int64{1500}, 60), fundingValue),
		"no large coin":                 slices.Repeat([]int64{4000}, 200),
	} {
		t.Run(name, func(t *testing.T) {
			s := startSimulation(t, 4)
			var outputs []*wire.TxOut
			for _, keys := range s.Keys {
				for _, value := range values {
					outputs = append(outputs, wire.NewTxOut(value, publisher.WalletScript(keys.Anchor.PubKey())))
				}
			}
			s.mempool.entries = []mempoolEntry{{MsgTx: s.External.NewPayment(s.Tip, outputs...)}}
			s.mineBlocks(1)
			s.mempool.minMinedFeeRate = 20
			s.mineBlocks(30)
			anchoredCount, meanFee := s.countAnchoredBlocks(40)
			t.Logf("%d of 40 blocks have an anchor, for a mean fee of %d", anchoredCount, meanFee)
			require.GreaterOrEqual(t, anchoredCount, 30)
			if slices.Contains(values, fundingValue) {
				require.Less(t, meanFee, int64(2*4400))
			}
		})
	}
}

// Anyone can copy old anchors from the mempool, and a validator has a certificate for every height.
func TestStaleAnchorInEveryBlockDoesNotStopTheEscalation(t *testing.T) {
	const staleBlockCount = 4 // An anchor is stale after this many blocks.
	for _, validatorCount := range []int{1, 4} {
		t.Run(fmt.Sprintf("validators=%d", validatorCount), func(t *testing.T) {
			s := startSimulation(t, validatorCount)
			s.mineBlocks(12)
			s.mempool.minMinedFeeRate = 60
			staleHeight := s.executed.Height
			for range 40 {
				staleHeight++
				s.advanceClock(time.Second)
				s.appendBlock(s.NewAnchor(s.CertifyHeight(staleHeight)))
				s.announceTip()
			}
			require.Greater(t, s.getSuperfinalHeight(), staleHeight)
			require.LessOrEqual(t, slices.Max(s.latencies), staleBlockCount+maxEscalationBlocks+int(s.Network.External.PinLag+s.Network.External.ConfirmationDepth))
		})
	}
}
