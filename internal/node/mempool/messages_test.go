package mempool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

func TestBatchesRoundTripWithinTheMessageLimit(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var items, decoded [][]byte
		for _, size := range rapid.SliceOfN(rapid.SampledFrom([]int{1, 56, 512, 70_000, maxTransactionBytes}), 0, 3).Draw(t, "sizes") {
			count := rapid.IntRange(1, min(2*maxTransactionBytes/size, 2*maxMessageItems)).Draw(t, "count")
			items = append(items, slices.Repeat([][]byte{make([]byte, size)}, count)...)
		}
		for _, message := range EncodeMessages(KindLate, items) {
			require.LessOrEqual(t, len(message), MaxMessageBytes)
			kind, batch, err := DecodeMessage(message)
			require.NoError(t, err)
			require.Equal(t, KindLate, kind)
			decoded = append(decoded, batch...)
		}
		require.Equal(t, items, decoded)
	})
}
