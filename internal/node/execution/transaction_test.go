package execution

import (
	"bytes"
	"math/big"
	"runtime"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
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

func TestBuildMessageMatchesGoEthereum(t *testing.T) {
	signer, key := types.LatestSignerForChainID(common.Big1), crypto.ToECDSAUnsafe(crypto.Keccak256(nil))
	amounts := []*big.Int{common.Big0, common.Big1, common.Big3, math.MaxBig256, math.BigPow(2, 256)}
	contents := []types.TxData{&types.SetCodeTx{Nonce: 1, Gas: 2, GasFeeCap: uint256.NewInt(3), AuthList: make([]types.SetCodeAuthorization, 1)}}
	for _, first := range amounts {
		for _, second := range amounts {
			contents = append(contents,
				&types.LegacyTx{GasPrice: first, Value: second, Data: []byte{1}},
				&types.DynamicFeeTx{GasFeeCap: first, GasTipCap: second, To: &common.Address{1}, AccessList: make(types.AccessList, 1)})
		}
	}
	for _, content := range contents {
		transaction := &Transaction{Transaction: types.MustSignNewTx(key, signer, content), Sender: crypto.PubkeyToAddress(key.PublicKey)}
		for _, baseFee := range amounts {
			expected, expectedErr := core.TransactionToMessage(transaction.Transaction, signer, baseFee)
			actual, err := transaction.buildMessage(signer, baseFee)
			require.Equal(t, expectedErr, err)
			require.Equal(t, expected, actual)
		}
	}
}

func measureLiveBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // This empties each sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestTransactionCacheCountsTheDecodedSize(t *testing.T) {
	const transactionCount = 100
	network, key := protocoltest.NewFixture(t, 1).Network, crypto.ToECDSAUnsafe(crypto.Keccak256(nil))
	for name, data := range map[string]types.SetCodeTx{
		"call data":      {Data: make([]byte, 120_000)},
		"authorizations": {AuthList: make([]types.SetCodeAuthorization, 4600)},
		"addresses":      {AccessList: make(types.AccessList, 5400)},
		"storage keys":   {AccessList: slices.Repeat(types.AccessList{{StorageKeys: make([]common.Hash, 1)}}, 2200)},
	} {
		cache := NewTransactionCache(network)
		initialBytes := measureLiveBytes()
		for data.Nonce = range uint64(transactionCount) {
			raw, err := types.MustSignNewTx(key, cache.signer, &data).MarshalBinary()
			require.NoError(t, err)
			_, err = cache.Decode(raw)
			require.NoError(t, err)
		}
		liveBytes := measureLiveBytes() - initialBytes
		require.Less(t, liveBytes, cache.decoded.usedBytes*5/4, name)
		require.Greater(t, liveBytes, cache.decoded.usedBytes/2, name)
	}
}
