package interpreter

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

func encodeWord(value int) []byte { return common.LeftPadBytes([]byte{byte(value)}, wordBytes) }

// encodeKeys returns call data with a selector, and then count words from firstKey on.
func encodeKeys(firstKey, count int) []byte {
	input := make([]byte, selectorBytes)
	for index := range count {
		input = append(input, encodeWord(firstKey+index)...)
	}
	return input
}

func TestLookaheadBatchesALoopThatUsesTwoMappings(t *testing.T) {
	const headWordCount, keyCount = 3, 60
	var (
		lookahead    keyLookahead
		batchLengths []int
	)
	input := encodeKeys(0, headWordCount+keyCount)
	for key := headWordCount; key < headWordCount+keyCount; key++ {
		for mappingSlot := range 2 {
			if _, batch := lookahead.computeHash(input, slices.Concat(encodeWord(key), encodeWord(mappingSlot))); batch != nil {
				batchLengths = append(batchLengths, len(batch))
			}
		}
	}
	require.Equal(t, []int{1, 2, 4, 8, 16, 16, 12}, batchLengths)
}

func TestLookaheadReturnsTheHashAndWastesAtMostHalf(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var lookahead keyLookahead
		for range 3 {
			lookahead.reset()
			input := encodeKeys(rapid.IntRange(0, 3).Draw(t, "first key"), rapid.IntRange(1, 50).Draw(t, "key count"))
			input = input[:len(input)-rapid.IntRange(0, 1).Draw(t, "missing bytes")]
			key, hashCount, batchedCount := 0, 0, 0
			for _, runLength := range rapid.SliceOfN(rapid.IntRange(1, 40), 1, 5).Draw(t, "run lengths") {
				key = max(0, key+rapid.IntRange(-2, 2).Draw(t, "jump"))
				mappingSlot := encodeWord(rapid.IntRange(0, 1).Draw(t, "mapping slot"))
				for range runLength {
					preimage := slices.Concat(encodeWord(key), mappingSlot)
					hash, batch := lookahead.computeHash(input, preimage)
					require.Equal(t, crypto.Keccak256Hash(preimage), hash)
					key, hashCount, batchedCount = key+1, hashCount+1, batchedCount+len(batch)
				}
			}
			require.LessOrEqual(t, batchedCount, 2*hashCount)
		}
	})
}
