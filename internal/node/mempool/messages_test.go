package mempool

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/senderhint"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

func TestBatchesRoundTripWithinTheMessageLimit(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var items, decoded [][]byte
		for _, size := range rapid.SliceOfN(rapid.SampledFrom([]int{1, 56, 512, 70_000, maxTransactionBytes}), 0, 3).Draw(t, "sizes") {
			count := rapid.IntRange(1, min(2*maxBatchBytes/size, 2*maxMessageItems)).Draw(t, "count")
			items = append(items, slices.Repeat([][]byte{make([]byte, size)}, count)...)
		}
		for _, message := range EncodeMessages(KindLate, items) {
			require.LessOrEqual(t, len(message), maxBatchMessageBytes)
			kind, batch, err := DecodeMessage(message)
			require.NoError(t, err)
			require.Equal(t, KindLate, kind)
			decoded = append(decoded, batch...)
		}
		require.Equal(t, items, decoded)
	})
}

func FuzzReceiveMessage(f *testing.F) {
	costtest.AddRLPSeeds(f, protocol.MustEncodeRLP([][]byte{make([]byte, 32), make([]byte, 32)}))
	f.Add(protocol.MustEncodeRLP(slices.Repeat([][]byte{make([]byte, 32)}, maxMessageItems)))
	f.Add(protocol.MustEncodeRLP([][]byte{make([]byte, reportBytes)}))
	f.Add(append(protocol.MustEncodeRLP(make([][]byte, 40)), make([]byte, 40*senderhint.Size)...))
	// These lists expand the most when they are decoded.
	for _, data := range []types.TxData{
		&types.DynamicFeeTx{AccessList: make(types.AccessList, 5000)}, &types.SetCodeTx{AuthList: make([]types.SetCodeAuthorization, 4000)},
	} {
		raw, err := types.NewTx(data).MarshalBinary()
		require.NoError(f, err)
		f.Add(protocol.MustEncodeRLP([][]byte{raw}))
	}
	limit := costtest.Limit{BaseBytes: costtest.DefaultLimit.BaseBytes, BytesPerInputByte: 32}
	f.Fuzz(func(t *testing.T, list []byte) {
		n := newTestNetwork(t, 4)
		machine := n.nodes[0].Machine
		machine.environment.DecodeReceived = execution.NewTransactionCache(n.network).DecodeBatch
		for kind := range KindWaitReport + 2 {
			message := append([]byte{byte(kind)}, list...)
			_ = limit.Check(t, len(message), func() error { return machine.ReceiveMessage(1, message) })
			if _, items, hints, err := splitMessage(message); err == nil {
				require.LessOrEqual(t, len(items), maxMessageItems)
				require.Equal(t, list, append(protocol.MustEncodeRLP(items), hints...))
			}
		}
		n.runFor(sweepInterval)
	})
}

func TestSignedTransactionWithHugeNumbersIsRefusedCheaply(t *testing.T) {
	node := newTestNode(t)
	huge := new(big.Int).Lsh(big.NewInt(1), 800_000)
	for _, edit := range []func(*types.DynamicFeeTx){
		func(data *types.DynamicFeeTx) { data.Value = huge },
		func(data *types.DynamicFeeTx) { data.GasFeeCap = huge },
		func(data *types.DynamicFeeTx) { data.GasTipCap = huge },
		nil,
	} {
		raw, err := types.NewTx(&types.DynamicFeeTx{ChainID: huge}).MarshalBinary()
		require.NoError(t, err)
		if edit != nil {
			raw = node.signTransfer(0, 0, edit)
		}
		message := EncodeMessages(KindForwarded, [][]byte{raw})[0]
		require.Error(t, costtest.Check(t, len(message), func() error { return node.pool.ReceiveMessage(1, message) }))
	}
}
