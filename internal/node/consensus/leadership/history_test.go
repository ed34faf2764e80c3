package leadership

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// The reference is the list of all failed leaders. Each step skips some terms, and renews the seed in the next one.
func TestLatestFailedLeadersGoLast(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		validatorCount := 1 + random.IntN(20)
		succession, history := NewSuccession(validatorCount, [32]byte{}, Seed{}, History{}), History{}
		var expected []quorum.ValidatorIndex
		for range 30 {
			previous := succession.Seed
			next := Seed{Term: previous.Term + 1 + Term(random.IntN(3)*random.IntN(validatorCount))}
			next.Leader, next.Signature[0] = succession.GetLeader(next.Term), byte(random.Uint32())
			history.IsHandover = random.IntN(2) == 0
			for term := max(previous.Term, 1); term <= next.Term; term++ {
				if leader := succession.GetLeader(term); term > previous.Term || !history.IsHandover {
					expected = append(slices.DeleteFunc(expected, func(other quorum.ValidatorIndex) bool { return other == leader }), leader)
				}
			}
			expected = expected[max(len(expected)-1-quorum.ComputeMaxFaulty(validatorCount), 0) : len(expected)-1]

			history = succession.ComputeNextHistory(history, next)
			succession = NewSuccession(validatorCount, [32]byte{}, next, history)
			leaders := succession.ListLeaders(next.Term)
			require.False(t, history.IsHandover)
			require.Equal(t, next.Leader, leaders[0], "seed %d", seed)
			require.Equal(t, expected, leaders[validatorCount-len(expected):], "seed %d", seed)
		}
	}
}
