package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuorumIsSafeLiveAndMinimalForEverySetSize(t *testing.T) {
	for n := 1; n <= MaxValidators; n++ {
		set := &Set{size: n}
		f, q := set.MaxFaulty(), set.Quorum()
		require.Less(t, 3*f, n)
		require.Greater(t, 2*q-n, f, "two quorums share an honest validator, n=%d", n)
		require.LessOrEqual(t, 2*(q-1)-n, f, "a smaller quorum is unsafe, n=%d", n)
		require.LessOrEqual(t, q, n-f, "the honest validators form a quorum, n=%d", n)
	}
	set := &Set{size: 150}
	require.Equal(t, []int{49, 100}, []int{set.MaxFaulty(), set.Quorum()})
}
