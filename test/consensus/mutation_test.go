package consensus

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// mutation replaces the only occurrence of a text in a file below internal/.
type mutation struct {
	path, original, replacement string
}

// runMutated runs this package's tests against the mutated source, which only the compiler sees.
func runMutated(t *testing.T, m mutation, testArguments ...string) (output string, err error) {
	t.Helper()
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

	arguments := append([]string{"test", "-vet=off", "-overlay", overlayPath, "."}, testArguments...)
	combined, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
	return string(combined), err
}

func TestPlantedBugsAreCaught(t *testing.T) {
	for name, test := range map[string]struct {
		mutation
		expectedViolation string
	}{
		"quorum of 99 of 150": {
			mutation{"quorum/set.go", "Quorum() int { return (s.Size()", "Quorum() int { if s.Size() == 150 { return 99 }; return (s.Size()"},
			`with 99 votes, expected at least 100`,
		},
		"finalize after nullify": {
			mutation{"consensus/simplex/votes.go", " || own.conflictsWith(ballot)", ""},
			`signed conflicting votes: \(finalize .*\) after \(nullify`,
		},
		"vote sent before its fsync": {
			mutation{"consensus/simplex/votes.go", "m.logOwnVote(vote)", "m.logOwnVote(vote); m.broadcastVotes([]*Vote{vote})"},
			`before the fsync`,
		},
		"skipped view without a nullification": {
			mutation{"consensus/simplex/proposal.go", " && m.findMissingNullification(header) == 0", ""},
			`without a nullification`,
		},
		"voting at once after a start": {
			mutation{"consensus/simplex/machine.go", "newRecovery()", "recovery{}"},
			`signed conflicting votes`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			// These are the default seeds, with only one of the slow runs of 150 validators.
			output, err := runMutated(t, test.mutation, "-run", "TestRandomFaults", "-skip", "TestRandomFaults/^(100|150|200)$")
			require.Error(t, err, output)
			require.Regexp(t, "safety violation .*"+test.expectedViolation, output)
			t.Logf("%d seeds report a safety violation", strings.Count(output, "safety violation"))
		})
	}
}
