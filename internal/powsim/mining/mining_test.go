package mining

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim/ledger"
)

var startTime = time.Unix(1_700_000_000, 0)

func TestScheduleIsValidAndWorkIsBoundedAtAnyInterval(t *testing.T) {
	for _, network := range []bitcoin.Network{bitcoin.Regtest, bitcoin.Retarget} {
		params, err := network.Params()
		require.NoError(t, err)
		block := Assemble(params, Template{})
		for _, interval := range []time.Duration{0, 100 * time.Millisecond, 2 * time.Second, time.Minute} {
			tree := headertree.New(params)
			for tip, now := tree.Genesis(), startTime; tip.Height() < 400; now = now.Add(interval) {
				slots, err := PlanBranch(params, tip, tip, 0, now)
				require.NoError(t, err)
				require.Len(t, slots, 1)
				require.LessOrEqual(t, blockchain.CalcWork(slots[0].Bits).Int64(), (ordinaryWorkLimit+1)*params.RetargetAdjustmentFactor)
				header, _ := block.Solve(tip.Hash(), slots[0])
				nodes, err := tree.AddHeaders([]wire.BlockHeader{header})
				require.NoError(t, err)
				tip = nodes[0]
			}
		}
	}
}

func TestShorterBranchCanHaveMoreWorkAtEveryHeight(t *testing.T) {
	params, err := bitcoin.Retarget.Params()
	require.NoError(t, err)
	block := Assemble(params, Template{})
	var requestCount, extendedCount, longestExtension int
	for _, interval := range []time.Duration{0, time.Second, 2 * time.Second, time.Minute} {
		tree := headertree.New(params)
		mineSlots := func(tip *headertree.Node, slots []Slot) *headertree.Node {
			for _, slot := range slots {
				header, _ := block.Solve(tip.Hash(), slot)
				_, err := tree.AddHeaders([]wire.BlockHeader{header})
				require.NoError(t, err)
				tip = tree.Get(header.BlockHash())
			}
			return tip
		}
		for tip, now := tree.Genesis(), startTime; tip.Height() < 80; now = now.Add(interval) {
			tip = mineSlots(tip, []Slot{NewSchedule(params, tip).Advance(now)})
			for depth, length := range map[int]int{3: 2, 6: 5, 8: 4, 9: 8, 12: 10, 24: 22} {
				if depth > int(tip.Height()) {
					continue
				}
				extension := PlanExtension(params, tip, depth, length, now)
				oldTip := mineSlots(tip, extension)
				fork := oldTip.Ancestor(oldTip.Height() - bitcoin.Height(depth))
				slots, err := PlanBranch(params, fork, oldTip, length, now.Add(time.Minute))
				require.NoError(t, err, "interval %s, height %d", interval, tip.Height())
				require.Len(t, slots, length)
				require.True(t, mineSlots(fork, slots).HasMoreWork(oldTip))
				requestCount, extendedCount, longestExtension = requestCount+1, extendedCount+min(1, len(extension)), max(longestExtension, len(extension))
			}
		}
	}
	t.Logf("%d of %d requests needed an extension, of at most %d blocks", extendedCount, requestCount, longestExtension)
}

func TestPlanBranchRefusesTimestampsThatPeersWouldReject(t *testing.T) {
	params := &chaincfg.RegressionNetParams
	genesis := headertree.New(params).Genesis()
	slots, err := PlanBranch(params, genesis, genesis, 39_000, startTime)
	require.NoError(t, err)
	require.Less(t, slots[len(slots)-1].Timestamp.Sub(startTime), blockchain.MaxTimeOffsetSeconds*time.Second)
	_, err = PlanBranch(params, genesis, genesis, 40_000, startTime)
	require.ErrorIs(t, err, errkind.ErrUnavailable)
}

func FuzzParseBlock(f *testing.F) {
	transactions := []*btcutil.Tx{btcutil.NewTx(&wire.MsgTx{TxIn: []*wire.TxIn{{}}, TxOut: []*wire.TxOut{{Value: 1}}})}
	template := Template{Metadata: Metadata{Nonce: 5, DropOrphaned: ledger.Payments}, Height: 300, Submitted: transactions}
	params := &chaincfg.RegressionNetParams
	_, record := Assemble(params, template).Solve(*params.GenesisHash, Slot{startTime, params.PowLimitBits})
	prefix, err := ParsePrefix(record.Raw)
	require.NoError(f, err)
	require.Equal(f, template.Metadata, prefix.Metadata)
	require.Equal(f, record.PrefixLength, prefix.Length)

	f.Add(record.Raw)
	f.Fuzz(func(t *testing.T, raw []byte) {
		if _, err := ParsePrefix(raw); err != nil {
			require.ErrorIs(t, err, errkind.ErrInvalid)
		}
	})
}
