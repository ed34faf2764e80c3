package lend

import (
	"context"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

const positionWordCount, depositWordCount = 7, 8

// fixedOutputNode answers every call with output.
type fixedOutputNode struct {
	Node
	output []byte
}

func (n fixedOutputNode) CallContract(context.Context, ethereum.CallMsg, *big.Int) ([]byte, error) {
	return n.output, nil
}

func readPositionPage(ctx context.Context, output []byte) (contracts.ListPositionsOutput, error) {
	input := lendBinding.PackListPositions(common.Big0, common.Big32)
	return readContract(ctx, fixedOutputNode{output: output}, common.Address{}, input, lendBinding.UnpackListPositions)
}

// encodePositionPage returns an output of listPositions whose offsetCount offsets point at storedCount positions.
func encodePositionPage(offsetCount, storedCount, depositCount int) (output []byte) {
	position := make([]int, positionWordCount+depositCount*depositWordCount)
	position[positionWordCount-2], position[positionWordCount-1] = (positionWordCount-1)*wordBytes, depositCount
	// The head is followed by an empty list, which serves the accounts, and by the positions.
	arguments := lendBinding.GetABI().Methods["listPositions"].Outputs
	words := slices.Repeat([]int{len(arguments) * wordBytes}, len(arguments))
	for index, argument := range arguments {
		if argument.Name == "positions" {
			words[index] += wordBytes
		}
	}
	words = append(words, 0, offsetCount)
	for index := range offsetCount {
		words = append(words, (offsetCount+index%storedCount*len(position))*wordBytes)
	}
	for _, word := range append(words, slices.Repeat(position, storedCount)...) {
		output = append(output, common.BigToHash(big.NewInt(int64(word))).Bytes()...)
	}
	return output
}

func TestCallOutputIsRefusedIfItDecodesToMoreThanItsSize(t *testing.T) {
	fullPage := encodePositionPage(32, 32, 32)
	page, err := readPositionPage(t.Context(), fullPage)
	require.NoError(t, err)
	require.Len(t, page.Positions, 32)
	require.Len(t, page.Positions[31].Deposits, 32)

	for name, output := range map[string][]byte{
		"all offsets equal": encodePositionPage(100, 1, 100),
		"two offsets equal": encodePositionPage(32, 31, 1),
		"truncated":         fullPage[:len(fullPage)-wordBytes],
	} {
		_, err = readPositionPage(t.Context(), output)
		require.ErrorIs(t, err, errMalformedOutput, name)
	}
	_, err = readPositionPage(t.Context(), encodePositionPage(1, 1, maxOutputBytes/wordBytes/depositWordCount))
	require.ErrorContains(t, err, "the limit is 1048576")
}

func TestPageThatExceedsTheRequestedLengthIsRefused(t *testing.T) {
	_, err := NewReader(fixedOutputNode{output: encodePositionPage(33, 33, 0)}, Deployment{}).listPositions(t.Context(), 0, PositionPageLength)
	require.ErrorIs(t, err, errOversizedPage)

	output, err := lendBinding.GetABI().Methods["listPayouts"].Outputs.Pack(make([]contracts.PayoutView, PayoutPageLength+1))
	require.NoError(t, err)
	_, err = NewReader(fixedOutputNode{output: output}, Deployment{}).ListPayouts(t.Context(), 0)
	require.ErrorIs(t, err, errOversizedPage)
}

func FuzzCallOutput(f *testing.F) {
	f.Add(encodePositionPage(2, 2, 1))
	f.Add(encodePositionPage(2, 1, 1))
	f.Add(encodePositionPage(300, 1, 40))
	limit := costtest.Limit{BaseBytes: 256 << 10, BytesPerInputByte: 64}
	f.Fuzz(func(t *testing.T, output []byte) {
		for _, method := range lendBinding.GetABI().Methods {
			_ = checkCallOutput(method.ID, output) // No type may cause a panic.
		}
		if limit.Check(t, len(output), func() error { return checkCallOutput(lendBinding.PackListPositions(common.Big0, common.Big32), output) }) != nil {
			return
		}
		page, _ := lendBinding.UnpackListPositions(output)
		wordCount := 0
		for _, position := range page.Positions {
			wordCount += positionWordCount + len(position.Deposits)*depositWordCount
		}
		require.LessOrEqual(t, wordCount*wordBytes, len(output))
	})
}
