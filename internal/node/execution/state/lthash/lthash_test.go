package lthash

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

func TestArithmeticIsLaneWise(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		generator := rapid.SliceOfN(rapid.Byte(), Size, Size)
		left, right := Sum(generator.Draw(t, "left")), Sum(generator.Draw(t, "right"))
		var expected Sum
		for offset := 0; offset < Size; offset += 2 {
			binary.LittleEndian.PutUint16(expected[offset:], binary.LittleEndian.Uint16(left[offset:])+binary.LittleEndian.Uint16(right[offset:]))
		}
		actual := left
		actual.Add(&right)
		require.Equal(t, expected, actual)
		actual.Subtract(&right)
		require.Equal(t, left, actual)
	})
}

// The expected digest of {"a", "b"} was computed with OpenSSL and Python.
func TestDigestMatchesIndependentImplementation(t *testing.T) {
	var sum Sum
	for _, element := range []string{"c", "b", "a"} {
		sum.InsertElement([]byte(element))
	}
	sum.RemoveElement([]byte("c"))
	require.Equal(t, "8955fb8fb92acff95c308d8b8115f0d626849eaf70ed848f9b39a35a820ef8df", fmt.Sprintf("%x", sum.ComputeDigest()))
}
