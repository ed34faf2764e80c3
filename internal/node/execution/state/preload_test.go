package state

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/abiword"
)

func TestPreloadNeverRestoresAWordThatABlockChanged(t *testing.T) {
	t.Parallel()
	newKey := func(index uint64) *wordKey {
		var key wordKey
		key.setFields(kindStorage, &contract, new(common.Hash(abiword.FromUint(index))))
		return &key
	}
	for _, isEvicted := range []bool{false, true} {
		cache, err := newWordCache(0)
		require.NoError(t, err)
		initial, changed, actual := common.Hash{1}, common.Hash{2}, common.Hash{}
		require.False(t, cache.readWord(newKey(0), 0, &actual), "a word is unknown before its preload")
		cache.writeWord(newKey(0), 1, &changed)
		for index := uint64(1); isEvicted && cache.readWord(newKey(0), 1, &actual); index++ {
			cache.writeWord(newKey(index), 1, &changed)
		}
		require.Equal(t, !isEvicted, cache.preloadWord(newKey(0), &initial))
		cache.completePreload()
		require.Equal(t, !isEvicted, cache.readWord(newKey(0), 1, &actual))
		require.NotEqual(t, initial, actual)
	}
}
