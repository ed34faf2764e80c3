package protocol_test

import (
	"math/big"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
)

const millisecond = time.Millisecond

// meteredChain passes the balance of each block to the next.
type meteredChain struct {
	*protocol.Capacity
	balance protocol.Balance
}

func newMeteredChain() *meteredChain {
	return &meteredChain{Capacity: newCapacity(protocol.GetCurrentRules())}
}

func (c *meteredChain) newEntry(cost time.Duration) protocol.Entry {
	return protocol.Entry{Work: protocol.TransactionWork{Work: protocol.Work{Total: c.ComputeWork(cost).Total}}}
}

// addBlock acknowledges the height that is lag below its own.
func (c *meteredChain) addBlock(elapsed protocol.Timestamp, lag protocol.Height, addEntries func(*protocol.BlockMeter)) protocol.WorkReport {
	height := c.balance.Height + 1
	meter := c.BeginBlock(c.balance, c.balance.Timestamp+elapsed, height-min(lag, height))
	addEntries(meter)
	c.balance = meter.BuildBalance()
	return meter.BuildReport()
}

// addLoad returns the entries of up to load, in steps of 1 ms, for addBlock.
func (c *meteredChain) addLoad(load time.Duration) func(*protocol.BlockMeter) {
	return func(meter *protocol.BlockMeter) {
		for added := time.Duration(0); added < load && meter.HasRoom(); added += millisecond {
			meter.AddPaid(protocol.TipList, c.newEntry(millisecond))
		}
	}
}

func TestUnacknowledgedWorkNeverExceedsTheWindowAndOneEntry(t *testing.T) {
	const maxCost = 250 * millisecond
	for seed := range uint64(20) {
		c, random := newMeteredChain(), rand.New(rand.NewPCG(seed, 0))
		costs, acknowledged := []time.Duration{0}, 0
		var totalCost time.Duration
		for height := 1; height < 400; height++ {
			if random.IntN(1+int(seed)*4) == 0 {
				acknowledged += random.IntN(height - acknowledged)
			}
			entryCount := random.IntN(4)
			report := c.addBlock(protocol.Timestamp(1+random.IntN(300)), protocol.Height(height-acknowledged), func(meter *protocol.BlockMeter) {
				for ; entryCount > 0 && meter.HasRoom(); entryCount-- {
					meter.AddPaid(protocol.TipList, c.newEntry(maxCost>>random.IntN(12)))
				}
			})
			costs = append(costs, c.ComputeCost(report.Paid))
			var unacknowledged time.Duration
			for _, cost := range costs[acknowledged+1:] {
				unacknowledged += cost
			}
			totalCost += costs[height]
			require.Less(t, unacknowledged, c.Window+maxCost, "seed %d", seed)
			require.LessOrEqual(t, len(c.balance.Window), protocol.MaxWindowEntries)
		}
		require.Greater(t, totalCost, 2*c.Window, "seed %d: acknowledgements reopen the window", seed)
	}
}

func TestSlowAcknowledgementsShrinkBlocksAndMakeThemFull(t *testing.T) {
	for lag, expectedCost := range map[protocol.Height]time.Duration{3: 100 * millisecond, 6: 100 * millisecond, 12: 50 * millisecond, 60: 10 * millisecond} {
		c := newMeteredChain()
		var sum protocol.Work
		const blockCount = 600
		for range blockCount {
			report := c.addBlock(100, lag, c.addLoad(time.Hour))
			require.True(t, report.IsFull)
			sum = sum.Add(report.Paid)
		}
		require.InEpsilon(t, expectedCost, c.ComputeCost(sum)/blockCount, 0.01, "lag %d", lag)
	}
}

func TestLoadBelowTheRatesFillsNoBlock(t *testing.T) {
	c := newMeteredChain()
	c.addBlock(200, 4, c.addLoad(0))
	for range 100 {
		require.False(t, c.addBlock(100, 4, c.addLoad(99*millisecond)).IsFull)
	}
	require.True(t, c.addBlock(100, 4, c.addLoad(101*millisecond)).IsFull, "a leader need not overfill")
}

func TestPaidEntriesAtALimitFillABlock(t *testing.T) {
	for name, test := range map[string]struct {
		entry         protocol.Entry
		expectedCount int
	}{
		"gas":   {protocol.Entry{GasUsed: 10_000_000}, 119},
		"bytes": {protocol.Entry{ByteCount: 64 << 10}, 15},
		"count": {protocol.Entry{}, 15360},
	} {
		meter, count := newMeteredChain().BeginBlock(protocol.Balance{}, 200, 0), 0
		for ; !meter.IsFull(); count++ {
			require.True(t, meter.IsWithinLimits(test.entry), name)
			meter.AddPaid(protocol.TipList, test.entry)
		}
		require.Equal(t, test.expectedCount, count, name)
	}
}

func TestSkippedEntriesStopABlockWithoutFillingIt(t *testing.T) {
	c, count := newMeteredChain(), 0
	report := c.addBlock(200, 1, func(meter *protocol.BlockMeter) {
		for ; meter.HasSkipAllowance(); count++ {
			meter.AddSkipped(protocol.Entry{})
		}
	})
	require.InDelta(t, c.ComputeWork(25*millisecond).Total/c.Rules.Rates.SkippedEntry.Total, count, 1)
	require.Equal(t, protocol.WorkReport{Remaining: c.MaxBudget, ElapsedMilliseconds: 200}, report)
	require.Empty(t, c.balance.Window)
}

func TestTimestampsChangeADurationOnlyBetweenOneAndTwoIntervals(t *testing.T) {
	for elapsed, expected := range map[protocol.Timestamp]int64{1: 100, 150: 150, 10_000: 200, 1 << 62: 200} {
		c := newMeteredChain()
		report := c.addBlock(elapsed, 1, c.addLoad(time.Hour))
		require.Equal(t, expected, report.ElapsedMilliseconds)
		require.Equal(t, c.WorkPerMillisecond.Total*expected, report.Paid.Total)
	}
}

func TestListsShareTheWorkOfFullBlocksWhateverTheirEntriesCost(t *testing.T) {
	for _, costs := range [][2]time.Duration{{millisecond, millisecond}, {millisecond, 224 * millisecond}, {224 * millisecond, millisecond}, {70 * millisecond, 3 * millisecond}} {
		c := newMeteredChain()
		var used [2]time.Duration
		for range 500 {
			// The payload ends with the entry that exhausts the budget, so its other list may end earlier.
			var payload protocol.Payload
			var lists protocol.TransactionLists
			for sizing := c.BeginBlock(c.balance, c.balance.Timestamp+100, c.balance.Height); sizing.HasRoom(); {
				list := sizing.SelectList(true, true)
				lists[list] = append(lists[list], []byte{byte(list)})
				sizing.AddPaid(list, c.newEntry(costs[list]))
			}
			payload.RulesVersion = protocol.CurrentRulesVersion
			payload.SetLists(lists)
			c.addBlock(100, 1, func(meter *protocol.BlockMeter) {
				cursor := payload.NewEntryCursor()
				for range payload.Transactions {
					require.True(t, meter.HasRoom())
					index, list := cursor.TakeEntry(meter)
					require.Equal(t, []byte{byte(list)}, payload.Transactions[index])
					used[list] += meter.AddPaid(list, c.newEntry(costs[list])).Cost
				}
			})
			require.InDelta(t, used[protocol.TipList], used[protocol.TurnList], float64(max(costs[0], costs[1])), "costs %s", costs)
		}
		require.InEpsilon(t, 50*time.Second, used[0]+used[1], 0.01)
	}
}

func TestTipLeadIsBoundedAndEndsWithTheFullBlocks(t *testing.T) {
	c := newMeteredChain()
	for range 50 {
		c.addBlock(100, 1, c.addLoad(time.Hour))
	}
	require.Equal(t, c.Window/2, c.balance.TipLead)
	c.addBlock(200, 1, c.addLoad(millisecond))
	require.Zero(t, c.balance.TipLead)
}

func TestEveryFullBlockRaisesTheBaseFeeAtTheFullRate(t *testing.T) {
	const initialFee = 100 * params.GWei
	c := newMeteredChain()
	full := protocol.BlockUsage{WorkReport: protocol.WorkReport{IsFull: true, ElapsedMilliseconds: 100}}
	stalled, empty := full, protocol.BlockUsage{WorkReport: protocol.WorkReport{ElapsedMilliseconds: 100}}
	stalled.UnacknowledgedCount = 49
	byWork, byGas := empty, empty
	byWork.Paid, byGas.GasUsed, byGas.GasLimit = c.ComputeWork(200*millisecond/3), 20_000_000, 30_000_000
	for name, test := range map[string]struct {
		blocks []protocol.BlockUsage
		// expectedFactor is the change in 25 s.
		expectedFactor float64
	}{
		"full without paid work": {[]protocol.BlockUsage{full}, 5.657},
		"four of five full":      {[]protocol.BlockUsage{full, full, full, full, empty}, 2},
		"two thirds of the work": {[]protocol.BlockUsage{byWork}, 1},
		"two thirds of the gas":  {[]protocol.BlockUsage{byGas}, 1},
		"empty":                  {[]protocol.BlockUsage{empty}, 1. / 32},
		"stalled execution":      {[]protocol.BlockUsage{stalled}, 1},
	} {
		fee := big.NewInt(initialFee)
		for index := range 250 {
			fee = c.ComputeNextBaseFee(fee, test.blocks[index%len(test.blocks)])
		}
		require.InEpsilon(t, test.expectedFactor*initialFee, fee.Int64(), 1e-3, name)
	}
}

func TestReleasedRulesGiveALeaderAWindowThatExecutionIgnores(t *testing.T) {
	c := &meteredChain{Capacity: newCapacity(getRules(t, 3))}
	for range 10 {
		report := c.addBlock(100, 1000, c.addLoad(time.Hour))
		require.Equal(t, 100*millisecond, c.ComputeCost(report.Paid))
		require.False(t, report.IsFull, "the header of version 3 has no flag")
		require.True(t, c.IsFull(protocol.BlockUsage{WorkReport: report, GasLimit: testLimits.Gas}))
	}
	require.False(t, c.BeginBlock(c.balance, c.balance.Timestamp+100, 4).GetRoom().IsPositive())
	require.True(t, c.BeginBlock(c.balance, c.balance.Timestamp+100, 5).GetRoom().IsPositive())
	require.EqualValues(t, 4, c.GetAcknowledgedHeight(&protocol.PayloadHeader{Height: 10}))
}
