package verify_test

import (
	"context"
	"math/big"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader/readertest"
	"github.com/pinchain/pinchain/internal/node/anchor/anchortest"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// history is a verify.HeaderSource. It holds consecutive local headers.
type history []*types.Header

// newHistory returns the blocks 0..height.
func newHistory(height int) history {
	return history{{Number: new(big.Int), Difficulty: new(big.Int)}}.forkHistory(0, height, "honest")
}

// forkHistory returns h up to forkHeight, followed by new blocks up to height that are unique to label.
func (h history) forkHistory(forkHeight, height int, label string) history {
	forked := slices.Clone(h[:h.getIndex(forkHeight)+1])
	for number := forkHeight + 1; number <= height; number++ {
		parentHash := forked[len(forked)-1].Hash()
		forked = append(forked, &types.Header{ParentHash: parentHash, Number: big.NewInt(int64(number)), Difficulty: new(big.Int), Extra: []byte(label)})
	}
	return forked
}

func (h history) getIndex(height int) int { return min(height-int(h[0].Number.Int64()), len(h)) }

func (h history) getBlock(height int) protocol.Checkpoint {
	return protocol.Checkpoint{Height: protocol.Height(height), BlockHash: h[h.getIndex(height)].Hash()}
}

func (h history) GetHeaders(_ context.Context, firstHeight, count uint64) ([]*types.Header, error) {
	return h[h.getIndex(int(firstHeight)):h.getIndex(int(firstHeight+count))], nil
}

func (history) GetEpochProofs(context.Context, uint64, uint64) ([]hexutil.Bytes, error) {
	return nil, nil
}

type fixture struct {
	*anchortest.Chain
	t testing.TB
}

func newFixture(t testing.TB) *fixture {
	return &fixture{anchortest.NewChain(anchortest.NewFixture(t, 4)), t}
}

func (f *fixture) signBlock(block protocol.Checkpoint, signerCount int) protocol.CertifiedCheckpoint {
	return protocol.CertifiedCheckpoint{Checkpoint: block, Certificate: f.SignCertificate(block.Statement(), signerCount)}
}

// anchorBlocks mines one external block with a certified anchor for each of blocks.
func (f *fixture) anchorBlocks(blocks ...protocol.Checkpoint) {
	var transactions []*wire.MsgTx
	for _, block := range blocks {
		transactions = append(transactions, f.NewAnchor(f.signBlock(block, f.Network.ValidatorSet.Quorum())))
	}
	f.MineBlock(transactions...)
}

// scanDeepAnchors makes the last anchor deep, and scans the chain.
func (f *fixture) scanDeepAnchors() *verify.Prover {
	f.MineEmptyBlocks(8)
	prover, err := verify.ScanAnchors(f.t.Context(), f.Network, readertest.StartReader(f.t, f.External, f.Tip).Reader)
	require.NoError(f.t, err)
	return prover
}

// checkHistory does what `pinchain verify` does for a node that serves h.
func (f *fixture) checkHistory(h history, otherSources ...verify.HeaderSource) (*verify.Prover, error) {
	prover := f.scanDeepAnchors()
	if err := prover.ResolveAnchors(f.t.Context(), append([]verify.HeaderSource{h}, otherSources...)...); err != nil {
		return prover, err
	}
	return prover, prover.CheckHead(f.t.Context(), h, h.getBlock(len(h)-1))
}

func requireSuperfinalBlock(t *testing.T, expected protocol.Checkpoint, verifier *verify.Verifier) {
	t.Helper()
	superfinal, _ := verifier.GetSuperfinalAnchor()
	require.Equal(t, expected, superfinal.Checkpoint)
}

func TestOldKeysSignASecondHistoryAndAnchorItLater(t *testing.T) {
	honest := newHistory(50)
	forged := honest.forkHistory(12, 50, "forged")
	for name, forgedHeight := range map[string]int{"lower": 15, "equal": 20, "higher": 30} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.anchorBlocks(honest.getBlock(10))
			f.anchorBlocks(honest.getBlock(20), forged.getBlock(forgedHeight))
			f.anchorBlocks(honest.getBlock(40))
			for _, otherSources := range [][]verify.HeaderSource{nil, {honest}} {
				prover, err := f.checkHistory(forged, otherSources...)
				require.ErrorIs(t, err, verify.ErrContradiction)
				_, err = prover.CheckSuperfinal(t.Context(), forged, forged.getBlock(13))
				require.Error(t, err)
			}

			prover, err := f.checkHistory(honest)
			if forgedHeight > 20 {
				// Only the forged headers show that the anchor does not descend from block 20.
				require.ErrorIs(t, err, verify.ErrContradiction)
				requireSuperfinalBlock(t, honest.getBlock(20), prover.Verifier)
				prover, err = f.checkHistory(honest, forged)
			}
			require.NoError(t, err)
			requireSuperfinalBlock(t, honest.getBlock(40), prover.Verifier)
			require.Len(t, prover.Conflicts, 1)
			require.Equal(t, forged.getBlock(forgedHeight), prover.Conflicts[0].Checkpoint)
			_, err = prover.CheckSuperfinal(t.Context(), honest, forged.getBlock(13))
			require.ErrorIs(t, err, verify.ErrContradiction)
		})
	}
}

func TestNodeCannotMixTheHeadersOfTwoHistories(t *testing.T) {
	f, honest := newFixture(t), newHistory(30)
	mixed := honest.forkHistory(5, 30, "forged")
	mixed[20] = honest[20]
	f.anchorBlocks(honest.getBlock(20))
	prover, err := f.checkHistory(mixed)
	require.ErrorIs(t, err, verify.ErrContradiction)
	_, err = prover.CheckSuperfinal(t.Context(), mixed, mixed.getBlock(10))
	require.ErrorIs(t, err, verify.ErrContradiction)
}

func TestUncertifiedDuplicateAndStaleAnchorsHaveNoEffect(t *testing.T) {
	f, honest := newFixture(t), newHistory(3*pinapi.MaxPageLength)
	f.MineAnchors(f.ForgeCheckpoint(5, 1), f.signBlock(protocol.Checkpoint{Height: 6}, f.Network.ValidatorSet.Quorum()-1))
	_, err := f.checkHistory(honest)
	require.ErrorIs(t, err, errkind.ErrUnavailable)
	require.ErrorContains(t, err, "no anchor of this network has 9 confirmations")

	f.anchorBlocks(honest.getBlock(10), honest.getBlock(2500), honest.getBlock(2500), honest.getBlock(700), honest.getBlock(3))
	prover, err := f.checkHistory(honest)
	require.NoError(t, err)
	require.Empty(t, prover.Conflicts)
	requireSuperfinalBlock(t, honest.getBlock(2500), prover.Verifier)
	_, err = f.checkHistory(honest[:2000])
	require.ErrorIs(t, err, errkind.ErrUnavailable)
	require.ErrorContains(t, err, "the node has no block 2500")
}

func TestAnchorCountsOnlyWhileItIsDeep(t *testing.T) {
	f, honest := newFixture(t), newHistory(10)
	chain := readertest.StartReader(t, f.External, f.Tip)
	verifier, cursor := verify.New(f.Network), chainreader.NewCursor(f.Tip.Ref)
	checkBlock := func() error {
		chain.SetTip(f.Tip)
		_, err := chain.Scan(t.Context(), &cursor, verifier)
		require.NoError(t, err)
		require.NoError(t, verifier.ResolveAnchors(t.Context(), honest))
		_, err = verifier.CheckSuperfinal(t.Context(), honest, honest.getBlock(4))
		return err
	}
	f.anchorBlocks(honest.getBlock(5))
	f.MineEmptyBlocks(7)
	require.ErrorIs(t, checkBlock(), errkind.ErrUnavailable)
	f.MineBlock()
	require.NoError(t, checkBlock())
	f.ReplaceBlocks(8)
	require.NoError(t, checkBlock())
	f.ReplaceBlocks(10)
	require.ErrorIs(t, checkBlock(), errkind.ErrUnavailable)
}

func TestPruningKeepsEveryBlockSuperfinal(t *testing.T) {
	f, honest := newFixture(t), newHistory(30)
	for height := 1; height <= 30; height++ {
		f.anchorBlocks(honest.getBlock(height))
	}
	prover, err := f.checkHistory(honest)
	require.NoError(t, err)
	prover.PruneAnchors(10)
	require.Len(t, prover.Accepted, 2+11)
	for height := range honest {
		_, err := prover.CheckSuperfinal(t.Context(), honest, honest.getBlock(height))
		require.NoError(t, err)
	}
}
