package consensus

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/simulation"
)

var onsetCount = flag.Uint64("onsets", 1, "number of seeds of TestOnsetOfValidatorsChosenFromTheGenesis")

// The Byzantine validators are the first of the only order that the genesis file reveals, and also the leader and its successor.
func TestOnsetOfValidatorsChosenFromTheGenesis(t *testing.T) {
	t.Parallel()
	lies := []simulation.Lie{simulation.NeverPropose, simulation.WithholdPayload, simulation.ProposeTwice, simulation.WithholdPayload}
	for seed := *firstSeed; seed < *firstSeed+*onsetCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := startRegions(t, func(config *simulation.Config) { config.Seed = seed })
			for _, index := range includeLeaders(s, s.ListGenesisLeaders()) {
				s.SetLie(index, lies[seed%uint64(len(lies))])
			}
			require.Less(t, measureWindow(t, s, "onset", 10*time.Second).MaxBlockGap, 10*time.Second)
		})
	}
}
