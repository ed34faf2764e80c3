package verify_test

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/audit/verify"
)

type prunedError struct{}

func (prunedError) Error() string  { return "pruned history unavailable" }
func (prunedError) ErrorCode() int { return 4444 }

// recentHistory has pruned the headers below firstHeight.
type recentHistory struct {
	history
	firstHeight uint64
}

func (h recentHistory) GetHeaders(ctx context.Context, firstHeight, count uint64) ([]*types.Header, error) {
	if firstHeight < h.firstHeight {
		return nil, prunedError{}
	}
	return h.history.GetHeaders(ctx, firstHeight, count)
}

func TestOtherSourcesSupplyThePrunedHeadersBelowTheHead(t *testing.T) {
	f, honest := newFixture(t), newHistory(50)
	forged := honest.forkHistory(5, 50, "forged")
	f.anchorBlocks(honest.getBlock(10))
	prover := f.scanDeepAnchors()
	require.NoError(t, prover.ResolveAnchors(t.Context(), honest))
	source := verify.PrunedSource{HeaderSource: recentHistory{honest, 40}, Fallbacks: []verify.HeaderSource{forged}}
	require.ErrorIs(t, prover.CheckHead(t.Context(), source, honest.getBlock(50)), prunedError{})
	source.Fallbacks = append(source.Fallbacks, honest[:48])
	require.NoError(t, prover.CheckHead(t.Context(), source, honest.getBlock(50)))
	require.ErrorIs(t, prover.CheckHead(t.Context(), source, forged.getBlock(50)), verify.ErrContradiction)
}
