// Package scenariotest builds scenarios from text, for tests.
package scenariotest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// WriteFile returns the path of a temporary file that holds text.
func WriteFile(t testing.TB, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// ParseScenario returns the scenario in text, which must be valid.
func ParseScenario(t testing.TB, text string, assignments ...string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.ReadFile(WriteFile(t, text), scenario.Overrides{Assignments: assignments})
	require.NoError(t, err)
	return s
}
