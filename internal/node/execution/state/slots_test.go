package state

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/node/execution/abiword"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// The slots surround zero, so ranges cross a carry of the last byte and the end of the key space.
func TestReadSlotsEqualsGetState(t *testing.T) {
	t.Parallel()
	const maxDistance = 300
	getSlot := func(offset int) common.Hash {
		return new(uint256.Int).SubUint64(uint256.NewInt(uint64(offset+maxDistance)), maxDistance).Bytes32()
	}
	propertytest.Check(t, func(t *rapid.T) {
		config := newConfig(vfs.NewMem())
		config.CacheBytes = rapid.SampledFrom([]int64{0, 8 << 20}).Draw(t, "cache bytes")
		database := newModel(0).openDatabase(t, config)
		defer func() { require.NoError(t, database.Close()) }()
		offsets := rapid.IntRange(-maxDistance, maxDistance)
		writeSlots := func(overlay *Overlay, value uint8) {
			for offset, step := offsets.Draw(t, "first written"), int(value); offset < maxDistance; offset += step {
				overlay.SetState(contract, getSlot(offset), common.Hash{value, byte(offset), byte(offset >> 8)})
			}
		}
		snapshot := database.GetHead()
		for height := range uint8(4) {
			transition := snapshot.BeginTransition()
			overlay := transition.NewOverlay()
			writeSlots(overlay, 1+height)
			transition.ApplyEffects(extractEffects(overlay))
			if snapshot = transition.Commit(); height < 2 {
				require.NoError(t, database.FinalizeSnapshot(snapshot))
			}
		}
		_, err := database.progress.WaitUntil(t.Context(), func(progress writerProgress) bool { return progress.height == 2 })
		require.NoError(t, err)
		if rapid.Bool().Draw(t, "reads an old state") {
			snapshot, err = database.GetSnapshot(1)
			require.NoError(t, err)
		}
		overlay := snapshot.NewOverlay()
		if rapid.Bool().Draw(t, "replaces storage") {
			overlay.OverrideAccount(contract, AccountOverride{Storage: map[common.Hash]common.Hash{{}: abiword.FromBool(true)}})
		}
		writeSlots(overlay, 5)
		firstOffset, values := offsets.Draw(t, "first read"), make([]common.Hash, rapid.Uint8().Draw(t, "count"))
		overlay.ReadSlots(contract, getSlot(firstOffset), values)
		for index, value := range values {
			require.Equal(t, overlay.GetState(contract, getSlot(firstOffset+index)), value, "index %d", index)
		}
		require.NoError(t, overlay.CheckReads())
	})
}
