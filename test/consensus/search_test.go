package consensus

import (
	"flag"
	"fmt"
	"maps"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

var searchBounds = flag.String("bounds", "1,1:2 2:2",
	"bounds of TestExhaustiveSearch, separated by spaces: the number of views in each term, a colon, and the number of silent inputs")

// parseSearchBound allows at most 9 views in a term, so that every header has the zero seed of the genesis block.
func parseSearchBound(t *testing.T, text string) searchBound {
	require.Regexp(t, `^\d(,\d)*:[1-9]$`, text, "-bounds")
	var numbers []int
	for field := range strings.SplitSeq(strings.ReplaceAll(text, ":", ","), ",") {
		number, err := strconv.Atoi(field)
		require.NoError(t, err, "-bounds")
		numbers = append(numbers, number)
	}
	return searchBound{viewCounts: numbers[:len(numbers)-1], silentInputCount: numbers[len(numbers)-1]}
}

func TestExhaustiveSearch(t *testing.T) {
	previousPercent := debug.SetGCPercent(400) // The default spends 43% of the time on the garbage of the replays.
	t.Cleanup(func() { debug.SetGCPercent(previousPercent) })
	for text := range strings.FieldsSeq(*searchBounds) {
		bound := parseSearchBound(t, text)
		for byzantine := range quorum.ValidatorIndex(searchValidatorCount) {
			t.Run(fmt.Sprintf("%s/byzantine=%d", text, byzantine), func(t *testing.T) {
				t.Parallel()
				s := newSearch(bound, byzantine)
				require.NoError(t, s.findViolation())
				t.Logf("%d network states, %d machine states", len(s.networkStates), len(s.localStates))
				require.Equal(t, bound.listViews(), slices.Sorted(maps.Keys(s.finalizedViews)), "views with a finalization in some state")
			})
		}
	}
}

func TestSearchCatchesPlantedBugs(t *testing.T) {
	t.Parallel()
	const nullifiedFinalView = `\(nullify .*\) covers \(finalize 1\.0`
	for name, test := range map[string]struct {
		mutation
		bound, expectedViolation string
	}{
		"finalize after nullify":             {finalizeAfterNullify, "1,1:1", nullifiedFinalView},
		"nullify below an own finalize vote": {nullifyAfterFinalize, "1,1:1", nullifiedFinalView},
		"skipped view without a nullification": {
			mutation{votingFile, "header.Parent.View+1 == header.View && ", ""}, "2:1", `\(notarize 1\.1.*\) does not extend \(finalize 1\.0`,
		},
		"new term that skips more than its nullification": {
			mutation{votingFile, "<= header.Parent.View+1", "<= GetFirstView(header.View.Term())"}, "1,1:1", `\(notarize 2\.0.*\) does not extend \(finalize 1\.0`,
		},
		"vote for the child of a competing block": {
			mutation{votingFile, " && r.ownVotes[Notarize].BlockRef == ref", ""}, "2:2", `\(notarize 1\.1.*\) does not extend \(finalize 1\.0`,
		},
		"restart without the logged votes": {
			mutation{"node/consensus/simplex/log.go", "votes = append(votes, record.Vote)", ""}, "1:1", `\(notarize 1\.0.*\) does not extend \(finalize 1\.0`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			output, err := runMutated(t, test.mutation, "-run", "TestExhaustiveSearch", "-bounds", test.bound)
			require.Error(t, err, output)
			require.Regexp(t, "safety violation: certificate "+test.expectedViolation, output)
		})
	}
}
