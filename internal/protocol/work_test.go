package protocol_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

func getMeteredRules(t *testing.T) *protocol.Rules {
	rules, err := protocol.GetRules(2)
	require.NoError(t, err)
	return rules
}

func TestUnknownRulesVersionIsInvalid(t *testing.T) {
	for _, version := range []uint32{0, 4} {
		_, err := protocol.GetRules(version)
		require.ErrorIs(t, err, errkind.ErrInvalid)
	}
}

func TestBudgetRepaysAnOverdraftAndStopsAtItsCap(t *testing.T) {
	rules := getMeteredRules(t)
	overdraft := rules.WorkPerMillisecond.Scale(-50)
	require.False(t, rules.AccrueBudget(overdraft, 50).IsPositive())
	require.Equal(t, rules.WorkPerMillisecond, rules.AccrueBudget(rules.AccrueBudget(overdraft, 20), 31))
	require.Equal(t, rules.MaxBudget, rules.AccrueBudget(overdraft, protocol.Timestamp(1<<63).CountMillisecondsSince(0)))
}

func TestBaseFeeFollowsWorkAndTimeAtAnyBlockInterval(t *testing.T) {
	rules := getMeteredRules(t)
	const initialFee = 100 * params.GWei
	for _, interval := range []int64{3, 120, 300, 3000} {
		for usedThirds, expectedFee := range map[int64]int64{3: 8 * initialFee, 2: initialFee, 0: initialFee / 64} {
			accrued := rules.WorkPerMillisecond.Scale(interval * usedThirds / 3)
			for _, paid := range []protocol.Work{{Total: accrued.Total}, {Serial: accrued.Serial}, {Bytes: accrued.Bytes}} {
				fee := big.NewInt(initialFee)
				for range 3 * rules.FeeDoublingMilliseconds / interval {
					fee = rules.ComputeNextBaseFee(fee, protocol.WorkReport{Paid: paid, ElapsedMilliseconds: interval})
				}
				require.InEpsilon(t, expectedFee, fee.Int64(), 1e-4, "interval %d ms, paid %+v", interval, paid)
			}
		}
	}
}

func TestBaseFeeStaysWithinItsBounds(t *testing.T) {
	rules := getMeteredRules(t)
	highest := new(big.Int).Lsh(big.NewInt(1), 192)
	require.Equal(t, highest, rules.ComputeNextBaseFee(highest, protocol.WorkReport{Paid: rules.MaxBudget}))
	require.Equal(t, rules.MinBaseFee, rules.ComputeNextBaseFee(highest, protocol.WorkReport{ElapsedMilliseconds: 1<<31 - 1}).Uint64())
	require.Equal(t, rules.MinBaseFee, rules.ComputeNextBaseFee(big.NewInt(7), protocol.WorkReport{}).Uint64())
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
		tally := getMeteredRules(t).NewWorkTally()
		for _, added := range test.entries {
			tally.AddEntry(added.gasLimit, protocol.TransactionWork{Work: protocol.Work{Serial: added.serial}, Parallel: added.parallel})
		}
		require.Equal(t, test.expectedSerial, tally.Sum.Serial, name)
	}
}

func TestWorkReportEncodingKeepsAnOverdraft(t *testing.T) {
	limit := getMeteredRules(t).MaxBudget
	report := protocol.WorkReport{Paid: limit.Scale(2), Remaining: limit.Scale(-1), ElapsedMilliseconds: 1<<31 - 1, ParallelClasses: 1<<31 + 1}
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
	knownbug.ExpectFailure(t, "serial work", func(t testing.TB) {
		require.InEpsilon(t, sumSerialWork(params.TxGas), sumSerialWork(params.MaxTxGas), 0.1, "serial work")
	})
}

func TestFullBlocksRaiseTheBaseFeeAtALongBlockInterval(t *testing.T) {
	checkBaseFee := func(t testing.TB, intervalMilliseconds int64) {
		rules, baseFee := protocol.GetCurrentRules(), big.NewInt(100*params.GWei)
		report := protocol.WorkReport{Paid: rules.AccrueBudget(protocol.Work{}, intervalMilliseconds), ElapsedMilliseconds: intervalMilliseconds}
		require.Greater(t, rules.ComputeNextBaseFee(baseFee, report).Int64(), baseFee.Int64(), "base fee after a full block")
	}
	checkBaseFee(t, 100)
	knownbug.ExpectFailure(t, "base fee after a full block", func(t testing.TB) { checkBaseFee(t, 500) })
}
