package execution

import (
	"bytes"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func FuzzDecodeAgreesWithReadGasLimit(f *testing.F) {
	cache := NewTransactionCache(protocoltest.NewFixture(f, 1).Network)
	key := crypto.ToECDSAUnsafe(crypto.Keccak256(nil))
	for _, data := range []types.TxData{
		&types.LegacyTx{Nonce: 1, Gas: 2}, &types.AccessListTx{Nonce: 3, Gas: 400}, &types.DynamicFeeTx{Gas: 1<<64 - 1}, &types.SetCodeTx{Gas: 21_000},
	} {
		raw, err := types.MustSignNewTx(key, cache.signer, data).MarshalBinary()
		require.NoError(f, err)
		transaction, err := cache.Decode(raw)
		require.NoError(f, err)
		require.Equal(f, crypto.PubkeyToAddress(key.PublicKey), transaction.Sender)
		f.Add(raw)
		f.Add(raw[:len(raw)/2])
	}
	f.Add([]byte{})
	f.Add([]byte{types.BlobTxType})
	f.Fuzz(func(t *testing.T, raw []byte) {
		gasLimit, readErr := ReadGasLimit(raw)
		buffer := bytes.Clone(raw)
		transaction, err := cache.Decode(buffer)
		if err != nil {
			require.ErrorIs(t, err, errkind.ErrInvalid)
			return
		}
		clear(buffer)
		require.NoError(t, readErr)
		require.Equal(t, transaction.Gas(), gasLimit)
		require.Equal(t, crypto.Keccak256Hash(transaction.Raw), transaction.Hash())
		cached, err := cache.Decode(raw)
		require.NoError(t, err)
		require.Same(t, transaction, cached)
	})
}

func TestDecodeBatchAgreesWithDecodeOnEverySignatureForm(t *testing.T) {
	network := protocoltest.NewFixture(t, 1).Network
	single, curve := NewTransactionCache(network), crypto.S256().Params()
	chainID := single.signer.ChainID()
	var encodings [][]byte
	for _, base := range []*big.Int{common.Big0, big.NewInt(27), big.NewInt(34 + 2*chainID.Int64()), big.NewInt(256), new(big.Int).Lsh(common.Big1, 64)} {
		for offset := range int64(4) {
			v := new(big.Int).Add(base, big.NewInt(offset))
			for _, s := range []*big.Int{common.Big0, common.Big3, new(big.Int).Sub(curve.N, common.Big3), new(big.Int).Lsh(curve.N, 1)} {
				for _, data := range []types.TxData{
					&types.LegacyTx{V: v, R: curve.Gx, S: s},
					&types.AccessListTx{ChainID: chainID, V: v, R: curve.Gx, S: s},
					&types.DynamicFeeTx{ChainID: chainID, V: v, R: curve.Gx, S: s},
					&types.DynamicFeeTx{ChainID: chainID, V: v, R: s, S: common.Big1},
					&types.DynamicFeeTx{V: v, R: curve.Gx, S: s},
				} {
					raw, err := types.NewTx(data).MarshalBinary()
					require.NoError(t, err)
					encodings = append(encodings, raw, raw) // a batch needs two valid signatures
				}
			}
		}
	}
	transactions, errs := NewTransactionCache(network).DecodeBatch(encodings)
	for index, raw := range encodings {
		if expected, err := single.Decode(raw); err != nil {
			require.EqualError(t, errs[index], err.Error(), "encoding %x", raw)
		} else {
			require.NoError(t, errs[index], "encoding %x", raw)
			require.Equal(t, expected.Sender, transactions[index].Sender, "encoding %x", raw)
		}
	}
}

func TestSizedCacheEvictsLeastRecentlyUsedValues(t *testing.T) {
	cache := newSizedCache[string](10, func(size int) int { return size })
	cache.addValue("a", 4)
	cache.addValue("b", 4)
	cache.addValue("b", 4)
	cache.getValue("a")
	cache.addValue("c", 4)
	require.Equal(t, []string{"a", "c"}, cache.entries.Keys())
	cache.addValue("oversized", 11)
	require.Equal(t, []string{"oversized"}, cache.entries.Keys())
}
