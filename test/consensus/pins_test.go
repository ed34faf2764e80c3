package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/consensus"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/simulation"
)

// pinFault describes f Byzantine validators, and a split with 30% of the validators on the minority branch.
type pinFault struct {
	lie simulation.PinLie
	// lyingLeaderCount of the Byzantine validators are first in the succession, and the others are last.
	lyingLeaderCount int
	// isSplit puts the first honest leaders on the minority branch.
	isSplit bool
	// blockCount is the number of external blocks that arrive at once.
	blockCount int
	maxDelay   time.Duration
}

var pinFaults = map[string]pinFault{
	"healthy":                      {blockCount: 1, maxDelay: 600 * time.Millisecond},
	"catch-up":                     {blockCount: 100, maxDelay: 3 * time.Second},
	"minority leader":              {isSplit: true, blockCount: 1, maxDelay: 600 * time.Millisecond},
	"hidden attestations in split": {lie: simulation.HideAttestations, isSplit: true, blockCount: 1, maxDelay: time.Second},
	"frozen":                       {lie: simulation.FreezePinSilently, lyingLeaderCount: 1, blockCount: 1, maxDelay: 3 * time.Second},
	"frozen in split":              {lie: simulation.FreezePin, lyingLeaderCount: 1, isSplit: true, blockCount: 1, maxDelay: 3 * time.Second},
}

func checkPinFaults(t *testing.T, validatorCount, sampleCount int) {
	for name, fault := range pinFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startLoadedRegions(t, validatorCount)
			before := s.GetLeaders()
			if fault.isSplit {
				s.SplitExternalChain(before.Leaders[fault.lyingLeaderCount:][:validatorCount*3/10])
				_, err := s.MeasurePinDelay(10) // The pin leaves the common chain.
				require.NoError(t, err)
			}
			for _, index := range listLiars(before.Leaders, fault.lyingLeaderCount) {
				s.SetPinLie(index, fault.lie)
			}
			var delays []time.Duration
			for range sampleCount {
				delay, err := s.MeasurePinDelay(fault.blockCount)
				require.NoError(t, err)
				delays = append(delays, delay)
			}
			slices.Sort(delays)
			t.Logf("pin delay: median %s, max %s", delays[sampleCount/2], slices.Max(delays))
			require.LessOrEqual(t, slices.Max(delays), fault.maxDelay, fmt.Sprint(delays))
			after := s.GetLeaders()
			require.EqualValues(t, fault.lyingLeaderCount, after.Term-before.Term, "term changes")
			if fault.lyingLeaderCount > 0 {
				require.Equal(t, consensus.CausePin, after.EndCause)
			}
		})
	}
}

// listLiars selects f validators: the first leaderCount of the succession, and its end.
func listLiars(leaders []quorum.ValidatorIndex, leaderCount int) []quorum.ValidatorIndex {
	return slices.Concat(leaders[:leaderCount], leaders[len(leaders)-(len(leaders)-1)/3+leaderCount:])
}

func TestOnlyALeaderThatOmitsCertifiedPinsIsReplaced(t *testing.T) {
	t.Parallel()
	checkPinFaults(t, smallValidatorCount, 30)
}

func TestMeasurePinDelay(t *testing.T) {
	if !*isMeasuring {
		t.Skip("needs -measure")
	}
	checkPinFaults(t, *measuredCount, 15)
}
