// Package propertytest runs rapid properties with a fixed seed, so that test results are repeatable.
package propertytest

import (
	"flag"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// setDefaultSeed replaces seed 0, for which rapid draws a random one.
var setDefaultSeed = sync.OnceValue(func() error {
	if flag.Lookup("rapid.seed").Value.String() != "0" {
		return nil
	}
	return flag.Set("rapid.seed", "1")
})

// Check is rapid.Check with seed 1, unless -rapid.seed gives another.
func Check(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	require.NoError(t, setDefaultSeed())
	rapid.Check(t, property)
}
