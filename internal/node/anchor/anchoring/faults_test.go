package anchoring

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// healthyLatency is the number of evenly spaced external blocks from finalized to superfinal: one
// until the next turn, then pin_lag + confirmation_depth.
const healthyLatency = 10

// startSimulation returns a simulation with default settings whose funding is in the mempool.
func startSimulation(t *testing.T, validatorCount int) *simulation {
	t.Parallel()
	s := newSimulation(t, getSharedFixture(t, validatorCount), scenario{validatorCount: validatorCount, settings: publisher.DefaultSettings()})
	s.fundWallets(s.validators...)
	return s
}

// requireSuperfinalWithin mines blockCount blocks, which must make the last finalized block superfinal.
func (s *simulation) requireSuperfinalWithin(blockCount int) {
	height := s.finalized.Height - 1
	s.mineBlocks(blockCount)
	require.GreaterOrEqual(s.t, s.getSuperfinalHeight(), height)
	require.Equal(s.t, s.getSuperfinalHeight(), anchor.GetAnchoredHeight(s.storage))
}

func (s *simulation) decodeLocalHeight(entry mempoolEntry) protocol.Height {
	checkpoint, isAnchor := s.Codec.DecodeScript(entry.TxOut[0].PkScript)
	require.True(s.t, isAnchor)
	return checkpoint.Height
}

// requireReplacement checks that replacement spends the input of original with a newer certificate and a higher fee.
func (s *simulation) requireReplacement(original, replacement mempoolEntry) {
	require.Equal(s.t, original.getInput(), replacement.getInput())
	require.Greater(s.t, s.decodeLocalHeight(replacement), s.decodeLocalHeight(original))
	require.Greater(s.t, replacement.fee, original.fee)
}

func TestHealthyNetworkPublishesAndClaimsOneAnchorPerBlock(t *testing.T) {
	s := startSimulation(t, 4)
	s.mineBlocks(20 - healthyLatency)
	s.requireSuperfinalWithin(healthyLatency)

	require.Equal(t, 20-9, s.eventCounts[anchor.EventAccepted])
	require.Equal(t, 20-9, s.claimCount)
	for _, v := range s.validators {
		require.Len(t, v.sent, 5)
		require.LessOrEqual(t, v.getStatus().ConfirmingCount, 3)
		require.Empty(t, v.log.String())
		for hash, readCount := range v.readCounts {
			require.Equal(t, 1, readCount, "reads of block %s", hash)
		}
	}
}

func TestRestartWithPendingAnchorAfterFeeRiseReplacesSameInput(t *testing.T) {
	s := startSimulation(t, 1)
	v := s.validators[0]
	s.mineBlocks(1)
	pending := v.sent[0]

	v.fault, s.mempool.minMinedFee = faultCrashed, 3*pending.fee
	s.mineBlocks(12)
	require.Zero(t, s.getSuperfinalHeight())

	v.restartFrom(v.diskAtSend)
	restartHeight := s.Tip.Ref.Height
	s.requireSuperfinalWithin(healthyLatency + 1)
	s.requireReplacement(pending, v.sent[1])
	s.requireReplacement(pending, s.listMinedAbove(restartHeight)[0])
}

func TestTransactionIsDurableBeforeItIsSent(t *testing.T) {
	s := startSimulation(t, 1)
	v := s.validators[0]
	s.mineBlocks(1)

	v.restartFrom(v.diskAtSend)
	s.checkpoints.Store(protocol.CertifiedCheckpoint{})
	v.runStep()
	s.advanceClock(0)
	require.Len(t, v.sent, 2)
	require.Equal(t, v.sent[0].WitnessHash(), v.sent[1].WitnessHash())
}

func TestTotalFeesStayUnderCapWhenMinersIgnoreAnchorsFor100Blocks(t *testing.T) {
	s := startSimulation(t, 4)
	s.mineBlocks(1)
	s.mempool.minMinedFee = math.MaxInt64
	s.mineBlocks(100)
	var escalatorCount int64
	for _, v := range s.validators {
		for _, entry := range v.sent {
			require.Equal(t, v.sent[0].getInput(), entry.getInput())
		}
		if slices.ContainsFunc(v.sent, func(entry mempoolEntry) bool { return entry.fee == s.settings.MaxFee }) {
			escalatorCount++
			require.Equal(t, 1, v.countLogLines("max_fee"))
		}
	}
	require.EqualValues(t, 2, escalatorCount, "a term ends 128 blocks after the genesis pin")

	s.mempool.minMinedFee = 0
	s.mineBlocks(1)
	var totalFee int64
	for _, v := range s.validators {
		totalFee += fundingValue - v.getStatus().Balance
	}
	require.Equal(t, escalatorCount*s.settings.MaxFee+(4-escalatorCount)*2*s.validators[0].sent[0].fee, totalFee)
	s.requireSuperfinalWithin(healthyLatency)
	s.mineBlocks(20)
	for _, v := range s.validators {
		require.Equal(t, v.sent[0].fee, v.sent[len(v.sent)-1].fee, "the fee returns to its minimum")
	}
}

func TestAnchorOrphanedBeforeItIsDeepIsRepublished(t *testing.T) {
	for _, dropsTransactions := range []bool{false, true} {
		t.Run(fmt.Sprintf("dropsTransactions=%t", dropsTransactions), func(t *testing.T) {
			s := startSimulation(t, 1)
			v := s.validators[0]
			s.mineBlocks(12)
			orphaned, sentCount := s.listMinedAbove(s.Tip.Ref.Height - 8)[0], len(v.sent)

			s.reorganizeChain(8, dropsTransactions)
			s.requireReplacement(orphaned, v.sent[sentCount])
			require.Equal(t, v.sent[sentCount:], s.mempool.entries, "the replacement outbids all orphaned descendants")
			s.requireSuperfinalWithin(healthyLatency)
			require.Zero(t, s.eventCounts[anchor.EventOrphaned])
		})
	}
}

func TestAnchorOrphanedAfterItIsDeepIsRepublished(t *testing.T) {
	for _, depth := range []int{9, 14} {
		t.Run(fmt.Sprintf("depth=%d", depth), func(t *testing.T) {
			s := startSimulation(t, 4)
			s.mineBlocks(20)
			superfinalHeight := s.getSuperfinalHeight()

			s.reorganizeChain(depth, true)
			require.Equal(t, depth-8, s.eventCounts[anchor.EventOrphaned])
			require.Equal(t, superfinalHeight, s.getSuperfinalHeight())
			require.Less(t, anchor.GetAnchoredHeight(s.storage), superfinalHeight)
			s.requireSuperfinalWithin(healthyLatency)
			for _, v := range s.validators {
				require.Zero(t, v.getStatus().UnfundedCount)
			}
		})
	}
}

func TestEvictedAnchorIsRepublished(t *testing.T) {
	s := startSimulation(t, 4)
	s.mineBlocks(5)
	evicted, evictionHeight := s.mempool.entries[0], s.Tip.Ref.Height
	s.mempool.entries = nil
	s.mineBlocks(3)

	replacementCount := 0
	for _, entry := range s.listMinedAbove(evictionHeight) {
		if entry.getInput() == evicted.getInput() {
			s.requireReplacement(evicted, entry)
			replacementCount++
		}
	}
	require.Equal(t, 1, replacementCount)
}

func TestFullBlockOfJunkAnchorsHasNoEffectOnSuperfinalityOrLatency(t *testing.T) {
	t.Parallel()
	runWithJunk := func(junkCount int) *simulation {
		s := newSimulation(t, getSharedFixture(t, 4), scenario{validatorCount: 4, settings: publisher.DefaultSettings()})
		s.fundWallets(s.validators...)
		s.mineBlocks(3)
		junk := make([]*wire.MsgTx, junkCount)
		for index := range junk {
			checkpoint := s.ForgeCheckpoint(s.executed.Height, index)
			checkpoint.BlockHash[0] += byte(index % 2)
			junk[index] = s.NewAnchor(checkpoint)
		}
		s.appendBlock(junk...)
		s.announceTip()
		s.advanceClock(time.Second)
		for _, v := range s.validators {
			mined := s.minedByBlock[s.Tip.Ref.Hash][0]
			require.Equal(t, s.decodeLocalHeight(mined), v.driver.tracker.FindLatestAnchor(v.tip.Load()).Height, "validator %d", v.index)
		}
		s.mineBlocks(healthyLatency)
		return s
	}
	clean, flooded := runWithJunk(0), runWithJunk(4000)
	require.Equal(t, clean.latencies, flooded.latencies)
	require.Equal(t, clean.storage, flooded.storage)
	require.Equal(t, clean.claimCount, flooded.claimCount)
}

func TestConflictingAnchorIsRecordedOnceAndAnchoringContinues(t *testing.T) {
	s := startSimulation(t, 4)
	s.mineBlocks(3)
	for _, height := range []protocol.Height{5, 5, 1 << 40} {
		s.appendBlock(s.NewAnchor(s.CertifyConflict(height)))
	}
	s.requireSuperfinalWithin(healthyLatency)
	require.Equal(t, uint64(2), anchor.CountConflicts(s.storage))

	s.claimCount = 0
	s.requireSuperfinalWithin(healthyLatency)
	require.Equal(t, healthyLatency, s.claimCount)
}

func TestRestartedValidatorsClaimAnchorsMinedBeforeRestart(t *testing.T) {
	s := startSimulation(t, 4)
	s.mineBlocks(9)
	require.Zero(t, s.getSuperfinalHeight())
	for _, v := range s.validators {
		v.restartAfterPowerLoss()
	}
	s.mineBlocks(1)
	require.NotZero(t, s.getSuperfinalHeight())
}

func TestWalletIsRebuiltFromRetainedBodies(t *testing.T) {
	for name, damageFile := range map[string]func(*vfs.MemFS) error{
		"lost file": func(disk *vfs.MemFS) error { return disk.Remove(walletPath) },
		"truncated file": func(disk *vfs.MemFS) error {
			file, err := disk.Create(walletPath, vfs.WriteCategoryUnspecified)
			return errors.Join(err, file.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSimulation(t, 1)
			v := s.validators[0]
			s.mineBlocks(6)
			balance := v.getStatus().Balance

			s.prunedHeight = s.Tip.Ref.Height - 1
			require.NoError(t, damageFile(v.disk))
			v.restartFrom(v.disk)
			s.advanceClock(time.Second)
			require.Equal(t, balance, v.getStatus().Balance)

			s.reorganizeChain(1, true) // the unspent coin is now in a pruned block
			s.requireSuperfinalWithin(healthyLatency)
		})
	}
}

func TestWalletFindsChangeInBlockPrunedDuringDowntime(t *testing.T) {
	s := startSimulation(t, 1)
	v := s.validators[0]
	s.mineBlocks(2)
	v.fault = faultCrashed
	s.mineBlocks(3)
	s.prunedHeight = s.Tip.Ref.Height - 1
	v.restartAfterPowerLoss()
	s.requireSuperfinalWithin(healthyLatency)
}

func TestWalletSurvivesReorgOfItsFunding(t *testing.T) {
	s := startSimulation(t, 1)
	s.mineBlocks(3)
	s.reorganizeChain(3, false)
	require.Zero(t, s.validators[0].getStatus().Balance)
	s.requireSuperfinalWithin(healthyLatency)
}

func TestEmptyWalletIsReportedOnceAndFundingResumesAnchors(t *testing.T) {
	s := startSimulation(t, 1)
	v := s.validators[0]
	s.mempool.entries = nil
	s.mineBlocks(10)
	require.Equal(t, uint64(10), v.getStatus().UnfundedCount)
	require.Equal(t, 1, v.countLogLines("\n"))
	require.Contains(t, v.log.String(), "anchor wallet is empty")
	require.Contains(t, v.log.String(), "address=bcrt1q")

	s.fundWallets(v)
	s.requireSuperfinalWithin(healthyLatency)
}

func TestRelayPolicyRefusalIsReportedOnce(t *testing.T) {
	s := startSimulation(t, 1)
	v := s.validators[0]
	s.mempool.refusal = errors.New("REJECT_NONSTANDARD: transaction output 0: non-standard script form")
	s.mineBlocks(10)
	require.True(t, v.getStatus().Rejection.IsRelayPolicy)
	require.Equal(t, 1, v.countLogLines("relay policy"))

	s.mempool.refusal = nil
	s.requireSuperfinalWithin(healthyLatency)
	require.Nil(t, v.getStatus().Rejection)
}

func TestSuperfinalityResumesAndNoFundsAreLostAfterRandomFaults(t *testing.T) {
	const validatorCount = 2
	t.Parallel()
	fixture := getSharedFixture(t, validatorCount)
	propertytest.Check(t, func(t *rapid.T) {
		s := newSimulation(t, fixture, scenario{validatorCount: validatorCount, seed: rapid.Uint64().Draw(t, "seed"), settings: publisher.DefaultSettings()})
		s.fundWallets(s.validators...)
		s.mineBlocks(1)
		fundingHeight := s.Tip.Ref.Height
		for range 3 {
			s.mineBlocks(rapid.IntRange(1, 4).Draw(t, "blockCount"))
			v := s.validators[rapid.IntRange(0, validatorCount-1).Draw(t, "validator")]
			switch rapid.SampledFrom([]string{"reorg", "eviction", "fee rise", "power loss", "disk loss"}).Draw(t, "fault") {
			case "reorg":
				s.reorganizeChain(rapid.IntRange(1, int(s.Tip.Ref.Height-fundingHeight)).Draw(t, "depth"), rapid.Bool().Draw(t, "dropsTransactions"))
			case "eviction":
				s.mempool.entries = nil
			case "fee rise":
				s.mempool.minMinedFee = 1500
			case "power loss":
				v.restartAfterPowerLoss()
			case "disk loss":
				v.restartFrom(vfs.NewCrashableMem())
			}
		}
		s.mempool.minMinedFee = 0
		s.requireSuperfinalWithin(healthyLatency)

		total := int64(0)
		for _, entry := range s.listMinedAbove(fundingHeight) {
			total += entry.fee
		}
		for _, v := range s.validators {
			total += v.getStatus().Balance
		}
		require.Equal(t, int64(validatorCount*fundingValue), total)
	})
}
