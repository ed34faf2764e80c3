package lthash

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// listSupportedPaths returns the implementations of addExpansion that this processor can run, by name.
func listSupportedPaths() map[string]func(*Sum, *[32]byte, int16) {
	paths := map[string]func(*Sum, *[32]byte, int16){"portable": addExpansionPortably}
	if hasAVX2 {
		paths["avx2"] = addExpansionAVX2
	}
	if hasAVX512 {
		paths["avx512"] = addExpansionAVX512
	}
	return paths
}

func TestVectorPathsMatchTheStandardLibrary(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		initial, key := rapid.Make[Sum]().Draw(t, "sum"), rapid.Make[[32]byte]().Draw(t, "key")
		for _, sign := range []int16{1, -1} {
			expected := initial
			addExpansionPortably(&expected, &key, sign)
			for name, addKeystream := range listSupportedPaths() {
				actual := initial
				addKeystream(&actual, &key, sign)
				require.Equal(t, expected, actual, name)
			}
		}
	})
}

func BenchmarkAddExpansion(b *testing.B) {
	sum, key := new(Sum), new([32]byte)
	for name, addKeystream := range listSupportedPaths() {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				addKeystream(sum, key, 1)
			}
		})
	}
}
