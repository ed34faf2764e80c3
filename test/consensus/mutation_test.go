package consensus

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// mutation replaces the only occurrence of a text in a file below internal/.
type mutation struct {
	path, original, replacement string
}

const (
	votingFile = "node/consensus/simplex/voting.go"
	// maxMutatedThreadCount bounds the memory of the mutated runs, which all run at once on a large machine.
	maxMutatedThreadCount = 4
)

var (
	finalizeAfterNullify = mutation{votingFile, "	if m.isTermEnded() {\n		return\n	}\n", `if m.isTermEnded() {
				if ballot := (Ballot{Finalize, m.notarized.BlockRef}); ballot.View > m.finalized.View && m.blocks[ballot.BlockRef] != nil && !m.hasSigned(ballot) {
					m.logOwnVote(&Vote{ballot, m.signer.Sign(ballot.Statement())})
				}
				return
			};`}
	nullifyAfterFinalize = mutation{votingFile, "m.castVote(NewNullifyBallot(m.notarized.View+1", "m.signed.finalizedView = 0; m.castVote(NewNullifyBallot(m.finalized.View+1"}
)

// runMutated runs this package's tests against the mutated source, which only the compiler sees. It marks t as parallel.
func runMutated(t *testing.T, m mutation, testArguments ...string) (output string, err error) {
	t.Helper()
	t.Parallel()
	path, err := filepath.Abs(filepath.Join("..", "..", "internal", m.path))
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), m.original), "occurrences of %q in %s", m.original, m.path)

	directory := t.TempDir()
	mutatedPath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(mutatedPath, []byte(strings.Replace(string(source), m.original, m.replacement, 1)), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: mutatedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))

	parallelFlag := fmt.Sprintf("-parallel=%d", min(runtime.GOMAXPROCS(0), maxMutatedThreadCount))
	arguments := append([]string{"test", "-vet=off", "-timeout=40m", parallelFlag, "-overlay", overlayPath, "."}, testArguments...)
	combined, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
	return string(combined), err
}

func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		mutation
		expectedViolation string
	}{
		"quorum of 99 of 150": {
			mutation{"protocol/quorum/set.go", "ComputeQuorum(size int) int { ", "ComputeQuorum(size int) int { if size == 150 { return 99 }; "},
			`with 99 votes, expected at least 100`,
		},
		"finalize after nullify": {
			finalizeAfterNullify,
			`signed conflicting votes: \(finalize .*\) after \(nullify`,
		},
		"nullify below an own finalize vote": {
			nullifyAfterFinalize,
			`signed conflicting votes: \(nullify .*\) after \(finalize`,
		},
		"vote sent before its fsync": {
			mutation{votingFile, "m.logOwnVote(vote)", "m.logOwnVote(vote); m.sendVotes([]*Vote{vote})"},
			`before the fsync`,
		},
		"skipped view without a nullification": {
			mutation{votingFile, "header.Parent.View+1 == header.View && ", ""},
			`without a nullification`,
		},
		"new term that skips more than its nullification": {
			mutation{votingFile, " && m.areSkippedViewsNullified(header)", ""},
			`without a nullification`,
		},
		"vote for the child of a competing block": {
			mutation{votingFile, " && r.ownVotes[Notarize].BlockRef == ref", ""},
			`without a notarization of the parent or a vote for it`,
		},
		"pipeline deeper than a restart assumes": {
			mutation{votingFile, "pipelineDepth = 5", "pipelineDepth = 6"},
			`within the pipeline depth`,
		},
		"unverified seed": {
			mutation{"node/consensus/simplex/succession.go", " && seed.Verify(m.set)", ""},
			`without a valid seed`,
		},
		"nullify without complaints": {
			mutation{"node/consensus/simplex/complaints.go", "m.castVote(NewComplainBallot(term + distance))", "m.castVote(NewNullifyBallot(m.notarized.View+1, term+1))"},
			`without a complaint certificate`,
		},
		"voting at once after a start": {
			mutation{"node/consensus/simplex/machine.go", "recovery{isActive: true,", "recovery{"},
			`signed conflicting votes`,
		},
	} {
		t.Run(name, func(t *testing.T) { requireViolation(t, test.mutation, "TestRandomFaults", test.expectedViolation) })
	}
}

// requireViolation runs a subset of the seeds that the unchanged code must pass. Only one of the slow runs of 150 validators is included.
func requireViolation(t *testing.T, m mutation, testName, expectedViolation string) {
	t.Helper()
	output, err := runMutated(t, m, "-run", testName, "-stop-at", expectedViolation, "-max-slow-seed", "50")
	require.Error(t, err, output)
	require.Regexp(t, "safety violation .*"+expectedViolation, output)
}
