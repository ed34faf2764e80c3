package watch

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitUntilMissesNoFinalStore(t *testing.T) {
	const finalValue = 10_000
	var value Value[int]
	go func() {
		for next := range finalValue + 1 {
			value.Store(next)
		}
	}()
	actual, err := value.WaitUntil(t.Context(), func(current int) bool { return current == finalValue })
	require.NoError(t, err)
	require.Equal(t, finalValue, actual)
}

func TestWaitUntilReturnsTheContextError(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := new(Value[int]).WaitUntil(ctx, func(current int) bool { return current > 0 })
	require.ErrorIs(t, err, context.Canceled)
}
