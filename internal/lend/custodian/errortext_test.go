package custodian

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorTextOfANodeIsTruncatedInTheLogAndTheStatus(t *testing.T) {
	f := newFixture(t)
	var output strings.Builder
	f.config.Logger = slog.New(slog.NewTextHandler(&output, nil))
	f.config.Dial = func(context.Context, string) (Node, error) { return nil, errors.New(strings.Repeat("line\n", 100_000)) }
	f.restartCustodian()
	f.runRounds()
	for _, text := range []string{output.String(), f.custodian.status.failures["connect"].lastErr.Error()} {
		require.Less(t, len(text), 10_000)
		require.Contains(t, text, "line; line")
	}
}
