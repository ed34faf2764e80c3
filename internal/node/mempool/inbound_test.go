package mempool

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
)

func FuzzPeekTip(f *testing.F) {
	const baseFee = 7
	price := big.NewInt(1000)
	for _, data := range []types.TxData{
		&types.LegacyTx{Nonce: 300, GasPrice: price}, &types.AccessListTx{ChainID: big.NewInt(5), GasPrice: price},
		&types.DynamicFeeTx{Nonce: 1, GasTipCap: price}, &types.SetCodeTx{GasTipCap: uint256.NewInt(1000)},
	} {
		raw, err := types.NewTx(data).MarshalBinary()
		require.NoError(f, err)
		f.Add(raw)
		f.Add(raw[:len(raw)/2])
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		tip := peekTip(raw, baseFee)
		var decoded types.Transaction
		if decoded.UnmarshalBinary(raw) != nil || decoded.Type() == types.BlobTxType || !decoded.GasTipCap().IsInt64() {
			return
		}
		if decoded.Type() <= types.AccessListTxType {
			tip += baseFee
		}
		require.Equal(t, decoded.GasTipCap().Int64(), tip)
	})
}
