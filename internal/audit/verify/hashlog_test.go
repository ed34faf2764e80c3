package verify_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/audit/verify"
)

type retainedHeightError struct {
	prunedError
	firstHeight uint64
}

func (e retainedHeightError) ErrorData() any {
	return pinapi.PrunedHistory{FirstRetainedHeight: e.firstHeight}
}

// pruningNode is a recentHistory whose error states firstHeight.
type pruningNode recentHistory

func (n pruningNode) GetHeaders(ctx context.Context, firstHeight, count uint64) ([]*types.Header, error) {
	headers, err := recentHistory(n).GetHeaders(ctx, min(firstHeight, uint64(len(n.history))), count)
	if err != nil {
		return nil, retainedHeightError{firstHeight: n.firstHeight}
	}
	return headers, nil
}

// scanWithHashLog is scanDeepAnchors for a verifier with one empty log.
func (f *fixture) scanWithHashLog() (*verify.Prover, verify.HashLog) {
	prover, log := f.scanDeepAnchors(), verify.HashLog(filepath.Join(f.t.TempDir(), "hashes"))
	prover.HashLogs = []verify.HashLog{log}
	return prover, log
}

func TestHashLogLinksAnchorsAcrossPagesAndAPartialWrite(t *testing.T) {
	f, honest := newFixture(t), newHistory(2500)
	f.anchorBlocks(honest.getBlock(10), honest.getBlock(2500))
	prover, log := f.scanWithHashLog()
	pruned := pruningNode{honest, 2400}
	require.Error(t, prover.ResolveAnchors(t.Context(), pruned))

	require.NoError(t, prover.ExtendHashLog(t.Context(), log, honest[:4]))
	require.NoError(t, prover.ExtendHashLog(t.Context(), log, pruningNode{honest[:2450], 10}), "the log starts again")
	require.Error(t, prover.ExtendHashLog(t.Context(), log, pruningNode{honest, 2490}), "a log above the last anchor is useless")
	info, err := os.Stat(string(log))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(string(log), info.Size()-3))
	require.NoError(t, prover.ExtendHashLog(t.Context(), log, pruned))
	require.NoError(t, prover.ResolveAnchors(t.Context(), pruned))
	require.Len(t, prover.Accepted, 2)
}

func TestHashLogOfALyingNodeLinksNoSecondHistory(t *testing.T) {
	honest := newHistory(50)
	forged := honest.forkHistory(5, 50, "forged")
	for name, replies := range map[string][]history{
		"second history":       {forged},
		"splice within a page": {slices.Concat(honest[:20], forged[20:])},
		"splice between pages": {honest[:20], forged},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.anchorBlocks(honest.getBlock(10), forged.getBlock(40))
			prover, log := f.scanWithHashLog()
			for _, reply := range replies {
				_ = prover.ExtendHashLog(t.Context(), log, reply)
			}
			require.Error(t, prover.ResolveAnchors(t.Context(), pruningNode{forged, 30}))
			require.Len(t, prover.Accepted, 1)

			_ = prover.ExtendHashLog(t.Context(), log, forged[:1])
			require.NoFileExists(t, string(log))
		})
	}
}

func FuzzHashLog(f *testing.F) {
	chain, honest := newFixture(f), newHistory(50)
	chain.anchorBlocks(honest.getBlock(10), honest.forkHistory(5, 50, "forged").getBlock(40))
	prover, log := chain.scanWithHashLog()
	require.NoError(f, prover.ExtendHashLog(f.Context(), log, honest[:45]))
	content, err := os.ReadFile(string(log))
	require.NoError(f, err)
	f.Add(content)
	f.Add(content[:20])
	f.Add(slices.Repeat([]byte{0xff}, 100))
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(string(log), content, 0o600))
		_ = prover.ExtendHashLog(t.Context(), log, pruningNode{honest, 1})
		require.Error(t, prover.ResolveAnchors(t.Context(), pruningNode{honest, 30}))
	})
}

func TestHashLogThatStartsAboveEveryAnchorStopsGrowing(t *testing.T) {
	f, honest := newFixture(t), newHistory(50)
	forged := honest.forkHistory(5, 2500, "forged")
	f.anchorBlocks(honest.getBlock(10))
	prover, log := f.scanWithHashLog()
	require.NoError(t, prover.ExtendHashLog(t.Context(), log, pruningNode{forged[:1100], 1000}))
	require.NoError(t, prover.ResolveAnchors(t.Context(), honest))
	before, err := os.ReadFile(string(log))
	require.NoError(t, err)
	_ = prover.ExtendHashLog(t.Context(), log, pruningNode{forged, 1000})
	after, _ := os.ReadFile(string(log))
	require.LessOrEqual(t, len(after), len(before), "size of the log")

	require.True(t, prover.IsHashLogObsolete(log, 0))
	require.NoError(t, prover.ExtendHashLog(t.Context(), log, honest))
	require.False(t, prover.IsHashLogObsolete(log, 0), "true headers replace the log")
}
