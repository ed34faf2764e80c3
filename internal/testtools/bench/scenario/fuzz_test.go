package scenario_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario/scenariotest"
)

func FuzzReadFile(f *testing.F) {
	paths, err := filepath.Glob("../../../../scenarios/*.toml")
	require.NoError(f, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(string(text))
	}
	f.Fuzz(func(t *testing.T, text string) {
		if loaded, err := scenario.ReadFile(scenariotest.WriteFile(t, text), scenario.Overrides{}); err == nil {
			for _, stream := range loaded.ListStreams() {
				for _, stage := range loaded.ListStages(stream) {
					require.LessOrEqual(t, stage.From, stage.To)
				}
			}
		}
	})
}
