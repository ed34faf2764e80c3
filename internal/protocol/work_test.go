package protocol_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

func getRules(t *testing.T, version uint32) *protocol.Rules {
	rules, err := protocol.GetRules(version)
	require.NoError(t, err)
	return rules
}

var testLimits = protocol.BlockLimits{Gas: 1_200_000_000, TransactionCount: 16384, TransactionBytes: 1 << 20}

func newCapacity(rules *protocol.Rules) *protocol.Capacity {
	return protocol.NewCapacity(rules, testLimits, 0)
}

func accrueBudget(rules *protocol.Rules, remaining protocol.Work, elapsed protocol.Timestamp) protocol.Work {
	return newCapacity(rules).BeginBlock(protocol.Balance{Remaining: remaining}, elapsed, 0).BuildReport().Remaining
}

func TestUnknownRulesVersionIsInvalid(t *testing.T) {
	for _, version := range []uint32{0, protocol.GetMaxRulesVersion() + 1} {
		_, err := protocol.GetRules(version)
		require.ErrorIs(t, err, errkind.ErrInvalid)
	}
}

func TestBudgetRepaysAnOverdraftAndStopsAtItsCap(t *testing.T) {
	rules := getRules(t, 2)
	overdraft := rules.WorkPerMillisecond.Scale(-50)
	require.False(t, accrueBudget(rules, overdraft, 50).IsPositive())
	require.Equal(t, rules.WorkPerMillisecond, accrueBudget(rules, accrueBudget(rules, overdraft, 20), 31))
	require.Equal(t, rules.MaxBudget, accrueBudget(rules, overdraft, 1<<63))
}

func TestBaseFeeFollowsWorkAndTimeAtAnyBlockInterval(t *testing.T) {
	rules := getRules(t, 2)
	const initialFee = 100 * params.GWei
	for _, interval := range []int64{3, 120, 300, 3000} {
		for usedThirds, expectedFee := range map[int64]int64{3: 8 * initialFee, 2: initialFee, 0: initialFee / 64} {
			accrued := rules.WorkPerMillisecond.Scale(interval * usedThirds / 3)
			for _, paid := range []protocol.Work{{Total: accrued.Total}, {Serial: accrued.Serial}, {Bytes: accrued.Bytes}} {
				fee := big.NewInt(initialFee)
				for range 3 * rules.FeeDoublingMilliseconds / interval {
					fee = newCapacity(rules).ComputeNextBaseFee(fee, protocol.BlockUsage{WorkReport: protocol.WorkReport{Paid: paid, ElapsedMilliseconds: interval}})
				}
				require.InEpsilon(t, expectedFee, fee.Int64(), 1e-4, "interval %d ms, paid %+v", interval, paid)
			}
		}
	}
}

func TestBaseFeeStaysWithinItsBounds(t *testing.T) {
	rules := getRules(t, 2)
	highest := new(big.Int).Lsh(big.NewInt(1), 192)
	require.Equal(t, highest, newCapacity(rules).ComputeNextBaseFee(highest, protocol.BlockUsage{WorkReport: protocol.WorkReport{Paid: rules.MaxBudget}}))
	require.Equal(t, rules.MinBaseFee, newCapacity(rules).ComputeNextBaseFee(highest, protocol.BlockUsage{WorkReport: protocol.WorkReport{ElapsedMilliseconds: 1<<31 - 1}}).Uint64())
	require.Equal(t, rules.MinBaseFee, newCapacity(rules).ComputeNextBaseFee(big.NewInt(7), protocol.BlockUsage{WorkReport: protocol.WorkReport{}}).Uint64())
}

func TestSerialWorkIsTheDurationOfTheSchedule(t *testing.T) {
	type entry struct {
		gasLimit         uint64
		serial, parallel int64
	}
	short, independent, dependent := entry{100_000, 10, 0}, entry{2_000_000, 0, 100}, entry{2_000_000, 1, 0}
	for name, test := range map[string]struct {
		entries        []entry
		expectedSerial int64
	}{
		"short transactions":              {[]entry{short, short, short}, 30},
		"one round of workers":            {[]entry{independent, independent, independent}, 100},
		"two rounds of workers":           {[]entry{independent, independent, independent, independent}, 200},
		"workers overlap short ones":      {[]entry{short, short, independent, short}, 110},
		"discarded runs occupy a worker":  {[]entry{dependent, independent, independent, independent}, 200},
		"discarded runs occupy all three": {[]entry{dependent, dependent, dependent, independent, independent}, 203},
	} {
		tally := getRules(t, 2).NewWorkTally()
		for _, added := range test.entries {
			tally.AddEntry(added.gasLimit, protocol.TransactionWork{Work: protocol.Work{Serial: added.serial}, Parallel: added.parallel})
		}
		require.Equal(t, test.expectedSerial, tally.Sum.Serial, name)
	}
}

func TestWorkReportEncodingKeepsAnOverdraft(t *testing.T) {
	limit := getRules(t, 2).MaxBudget
	report := protocol.WorkReport{Paid: limit.Scale(2), Remaining: limit.Scale(-1), ElapsedMilliseconds: 1<<31 - 1, IsFull: true, IsSaturated: true, ParallelClasses: 1<<31 + 1}
	require.Equal(t, report, protocol.DecodeWorkReport(report.Encode()))
}

func TestUnusedGasOfTransfersAddsNoSerialWork(t *testing.T) {
	sumSerialWork := func(transferGasLimit uint64) int64 {
		tally := protocol.GetCurrentRules().NewWorkTally()
		for range 6 { // The transfers of one sender depend on each other, so they have no parallel work.
			tally.AddEntry(transferGasLimit, protocol.TransactionWork{Work: protocol.Work{Total: 21_000, Serial: 5000}})
		}
		for range 12 {
			tally.AddEntry(1_000_000, protocol.TransactionWork{Work: protocol.Work{Total: 900_000, Serial: 5000}, Parallel: 895_000})
		}
		return tally.Sum.Serial
	}
	require.InEpsilon(t, sumSerialWork(params.TxGas), sumSerialWork(params.MaxTxGas), 0.1, "serial work")
}

func TestBaseFeeFollowsTheShareOfABlockAtAnyIntervalAndGasLimit(t *testing.T) {
	const initialFee, gasLimit = 100 * params.GWei, 30_000_000
	rules := getRules(t, 3)
	for _, interval := range []int64{100, 500, 2000} {
		budget := accrueBudget(rules, protocol.Work{}, protocol.Timestamp(interval))
		for usedThirds, expectedFee := range map[int64]int64{3: 2 * initialFee, 2: initialFee, 0: initialFee / 4} {
			for _, usage := range []protocol.BlockUsage{
				{WorkReport: protocol.WorkReport{Paid: protocol.Work{Total: budget.Total * usedThirds / 3}}},
				{WorkReport: protocol.WorkReport{Paid: protocol.Work{Serial: budget.Serial * usedThirds / 3}}},
				{WorkReport: protocol.WorkReport{Paid: protocol.Work{Bytes: budget.Bytes * usedThirds / 3}}},
				{GasUsed: uint64(gasLimit * usedThirds / 3)},
			} {
				usage.ElapsedMilliseconds, usage.GasLimit = interval, gasLimit
				fee := big.NewInt(initialFee)
				for range rules.FeeDoublingMilliseconds / interval {
					fee = newCapacity(rules).ComputeNextBaseFee(fee, usage)
				}
				require.InEpsilon(t, expectedFee, fee.Int64(), 1e-4, "%+v", usage)
			}
		}
	}
}

func TestFullBlockAfterAnOutageRaisesTheBaseFeeByAtMostFifteenPercent(t *testing.T) {
	rules := getRules(t, 3)
	usage := protocol.BlockUsage{WorkReport: protocol.WorkReport{Paid: rules.MaxBudget.Scale(2), ElapsedMilliseconds: 1<<31 - 1}, GasUsed: 1 << 40, GasLimit: 1 << 40}
	require.InEpsilon(t, 1.1487*params.GWei, newCapacity(rules).ComputeNextBaseFee(big.NewInt(params.GWei), usage).Int64(), 1e-4)
}
