package knownbug

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheExpectedFailurePasses(t *testing.T) {
	for name, testCase := range map[string]struct {
		test            func(testing.TB)
		expectedFailure string
	}{
		"expected failure":  {func(t testing.TB) { require.Equal(t, 1, 2, "stale balance") }, ""},
		"no failure":        {func(testing.TB) {}, "the test passed"},
		"other failure":     {func(t testing.TB) { t.Fatal("port in use") }, "port in use"},
		"both failures":     {func(t testing.TB) { t.Error("stale balance"); t.Fatalf("port %d in use", 1) }, "port 1 in use"},
		"without a message": {func(t testing.TB) { t.FailNow() }, "without a message"},
	} {
		t.Run(name, func(t *testing.T) {
			outer := &failureRecorder{TB: t}
			ExpectFailure(outer, "stale balance", testCase.test)
			if testCase.expectedFailure == "" {
				require.Empty(t, outer.failures)
				return
			}
			require.Len(t, outer.failures, 1)
			require.Contains(t, outer.failures[0], testCase.expectedFailure)
		})
	}
}
