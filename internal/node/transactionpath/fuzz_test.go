package transactionpath

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/senderhint"
	"github.com/pinchain/pinchain/internal/node/mempool"
	"github.com/pinchain/pinchain/internal/node/mempool/mempooltest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

func FuzzReceiveMessage(f *testing.F) {
	costtest.AddRLPSeeds(f, protocol.MustEncodeRLP([][]byte{make([]byte, 32), make([]byte, 32)}))
	f.Add(protocol.MustEncodeRLP(slices.Repeat([][]byte{make([]byte, 32)}, 256)))
	f.Add(protocol.MustEncodeRLP([][]byte{make([]byte, 10)}))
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
	network := protocoltest.NewFixture(f, 4).Network
	f.Fuzz(func(t *testing.T, list []byte) {
		d := &driver{t: t}
		chain := mempooltest.NewLedger(network).NewChain()
		d.startPath(network, 0, mempool.Environment{
			Chain: chain, GetState: func(height protocol.Height) (mempool.State, error) { return chain.GetState(height), nil },
			DecodeReceived: execution.NewTransactionCache(network).DecodeBatch,
		})
		for kind := range mempool.KindWaitReport + 2 {
			message := append([]byte{byte(kind)}, list...)
			_ = limit.Check(t, len(message), func() error {
				defer d.validateQueued()
				return d.path.ReceiveMessage(1, message)
			})
			if _, items, hints, err := mempool.SplitMessage(message); err == nil {
				require.LessOrEqual(t, len(items), 256)
				require.Equal(t, list, append(protocol.MustEncodeRLP(items), hints...))
			}
		}
	})
}
