package costtest_test

import (
	"errors"
	"fmt"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/testtools/costtest"
	"github.com/pinchain/pinchain/internal/testtools/costtest/extremerlp"
)

type failureRecorder struct {
	testing.TB
	failureCount int
}

func (r *failureRecorder) Fatalf(string, ...any) { r.failureCount++ }

type message[Items any] struct {
	Work  *big.Int
	Items Items
}

func countFailures(t *testing.T, decode func([]byte) error) int {
	encoded, err := rlp.EncodeToBytes(message[[][]byte]{big.NewInt(1), [][]byte{{1, 2, 3}}})
	require.NoError(t, err)
	recorder := &failureRecorder{TB: t}
	for variant := range extremerlp.GenerateVariants(encoded, costtest.SeedFieldBytes) {
		require.NoError(t, rlp.DecodeBytes(variant, new(any)))
		_ = costtest.Check(recorder, len(variant), func() error { return decode(variant) })
	}
	return recorder.failureCount
}

func TestBoundedDecoderPasses(t *testing.T) {
	require.Zero(t, countFailures(t, func(input []byte) error { return rlp.DecodeBytes(input, new(message[rlp.RawValue])) }))
}

func TestUnboundedListFails(t *testing.T) {
	require.Positive(t, countFailures(t, func(input []byte) error { return rlp.DecodeBytes(input, new(message[[][]byte])) }))
}

func TestUnboundedErrorTextFails(t *testing.T) {
	require.Positive(t, countFailures(t, func(input []byte) error { return fmt.Errorf("input %.600x", input) }))
}

func TestCheckReturnsTheError(t *testing.T) {
	require.ErrorIs(t, costtest.Check(t, 0, func() error { return errors.ErrUnsupported }), errors.ErrUnsupported)
}
