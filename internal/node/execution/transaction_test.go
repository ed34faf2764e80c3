package execution

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

func FuzzDecodeAgreesWithFieldReaders(f *testing.F) {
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
		nonce, nonceErr := ReadNonce(raw)
		buffer := bytes.Clone(raw)
		transaction, err := cache.Decode(buffer)
		if err != nil {
			require.ErrorIs(t, err, errkind.ErrInvalid)
			return
		}
		clear(buffer)
		require.NoError(t, readErr)
		require.Equal(t, transaction.Gas(), gasLimit)
		require.NoError(t, nonceErr)
		require.Equal(t, transaction.Nonce(), nonce)
		reference := new(types.Transaction)
		require.NoError(t, reference.UnmarshalBinary(raw))
		require.Equal(t, reference.Hash(), transaction.Hash())
		sender, err := types.Sender(cache.signer, reference)
		require.NoError(t, err)
		require.Equal(t, sender, transaction.Sender)
		cached, err := cache.Decode(raw)
		require.NoError(t, err)
		require.Same(t, transaction, cached)
	})
}

func TestDecodedTransactionNeedsNoSecondRecovery(t *testing.T) {
	cache, key := NewTransactionCache(protocoltest.NewFixture(t, 1).Network), crypto.ToECDSAUnsafe(crypto.Keccak256(nil))
	raw, err := types.MustSignNewTx(key, cache.signer, &types.DynamicFeeTx{}).MarshalBinary()
	require.NoError(t, err)
	transaction, err := cache.Decode(raw)
	require.NoError(t, err)
	require.Equal(t, crypto.PubkeyToAddress(key.PublicKey), transaction.Sender)
	_, r, _ := transaction.RawSignatureValues()
	r.SetUint64(0) // A recovery would now fail.
	sender, err := types.Sender(cache.signer, transaction.Transaction)
	require.NoError(t, err)
	require.Equal(t, transaction.Sender, sender)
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
