package mempool

import (
	"math"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
)

func FuzzPeekOffer(f *testing.F) {
	price, callee, data := big.NewInt(1000), common.Address{1, 2}, []byte{1, 2, 3, 4, 5}
	for _, content := range []types.TxData{
		&types.LegacyTx{Nonce: 300, GasPrice: price, Gas: 21_000, Data: data[:1]},
		&types.AccessListTx{ChainID: big.NewInt(5), GasPrice: price, To: &callee, Data: data},
		&types.DynamicFeeTx{Nonce: math.MaxUint64, GasTipCap: price, GasFeeCap: new(big.Int).Lsh(price, 64), Gas: 7, To: &callee, Value: price, Data: data},
		&types.SetCodeTx{GasTipCap: uint256.NewInt(math.MaxUint64), GasFeeCap: uint256.NewInt(3), To: callee},
	} {
		raw, err := types.NewTx(content).MarshalBinary()
		require.NoError(f, err)
		f.Add(raw)
		f.Add(raw[:len(raw)/2])
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		peeked, nonce := peekOffer(raw)
		var decoded types.Transaction
		if decoded.UnmarshalBinary(raw) != nil || decoded.Type() == types.BlobTxType {
			return
		}
		require.Equal(t, newOffer(&decoded), peeked)
		require.Equal(t, decoded.Nonce(), nonce)
	})
}
