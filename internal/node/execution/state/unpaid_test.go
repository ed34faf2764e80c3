package state

import (
	"math/big"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/protocol"
)

func TestUnpaidReadsEvictNothingFromTheCaches(t *testing.T) {
	t.Parallel()
	const readCount = 4 * shardCount * minShardEntries
	initial, config, funded := newModel(readCount), newConfig(vfs.NewMem()), common.Address{0xf0}
	_, err := ImportGenesis(config, func(visit func(protocol.Account) error) error {
		if err := initial.buildSource()(visit); err != nil {
			return err
		}
		return visit(protocol.Account{Address: funded, Balance: uint256.NewInt(7)})
	})
	require.NoError(t, err)
	database, err := Open(config, 0)
	require.NoError(t, err)
	defer database.Close()
	database.WaitForPreload()
	head := database.GetHead()
	isCached := func(kind wordKind, address common.Address, slot common.Hash) bool {
		var key wordKey
		key.setFields(kind, &address, &slot)
		return database.words.readWord(&key, 0, new(common.Hash))
	}
	// Paid reads evict the funded account, if the preload has left it.
	paid := head.BeginTransition().NewOverlay()
	for index := uint64(0); index < readCount || isCached(kindBalance, funded, common.Hash{}); index++ {
		paid.GetState(contract, deriveSlot(index))
	}
	listCachedSlots := func() (indexes []uint64) {
		for index := range uint64(2 * readCount) {
			if isCached(kindStorage, contract, deriveSlot(index)) {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	expectedSlots := listCachedSlots()
	require.NotEmpty(t, expectedSlots)

	unpaid, traced := head.NewOverlay(), head.BeginQueryTransition().NewOverlay()
	for index := range uint64(readCount) {
		require.EqualValues(t, abiword.FromUint(index), unpaid.GetState(contract, deriveSlot(index)))
		require.Zero(t, unpaid.GetState(contract, deriveSlot(readCount+index)))
		require.Zero(t, traced.GetState(contract, deriveSlot(readCount+index)))
		sender, err := head.GetSender(common.BigToAddress(new(big.Int).SetUint64(index)))
		require.NoError(t, err)
		require.Zero(t, sender)
	}
	require.Equal(t, initial.code, string(unpaid.GetCode(contract)))
	require.Equal(t, expectedSlots, listCachedSlots())
	_, hasCode := database.codes.Get(unpaid.GetCodeHash(contract))
	require.False(t, hasCode)

	sender, err := head.GetSender(funded)
	require.NoError(t, err)
	require.EqualValues(t, 7, sender.Balance.Uint64())
	for _, kind := range []wordKind{kindNonce, kindBalance, kindCode} {
		require.True(t, isCached(kind, funded, common.Hash{}), "kind %d of a funded sender", kind)
	}
}
