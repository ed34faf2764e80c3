package verify_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// epochHistory is a history with its epochs.
type epochHistory struct {
	history
	epochs []*protocoltest.Fixture
}

func (h epochHistory) GetEpochProofs(_ context.Context, firstEpoch, _ uint64) (proofs []hexutil.Bytes, _ error) {
	for _, epoch := range h.epochs[min(int(firstEpoch)+1, len(h.epochs)):] {
		proofs = append(proofs, protocol.MustEncodeRLP(epoch.Network.PreviousEnd))
	}
	return proofs, nil
}

// changeKeys ends the last epoch of h at lastHeight, and adds 50 blocks of keyCount new validators.
func (h epochHistory) changeKeys(t *testing.T, lastHeight, keyCount int) epochHistory {
	ending, keys := h.epochs[len(h.epochs)-1], protocoltest.DeriveKeys(100*len(h.epochs), keyCount)
	last := ending.Network.GetParentPayload().NewLastChild(1, ending.SignChange(keys))
	last.Height = protocol.Height(lastHeight)
	header := types.CopyHeader(h.history[lastHeight])
	header.MixDigest = last.Seal().Hash
	next, err := ending.Network.VerifyEnd(ending.SignEnd(last.Seal(), header))
	require.NoError(t, err)
	return epochHistory{
		append(slices.Clone(h.history[:lastHeight]), header).forkHistory(lastHeight, lastHeight+50, "honest"),
		append(slices.Clone(h.epochs), protocoltest.NewEpochFixture(t, next, keys)),
	}
}

// anchorByEpoch mines an anchor of the block of h at height, signed by epoch.
func (f *fixture) anchorByEpoch(h epochHistory, epoch, height int) {
	signers, block := h.epochs[epoch], h.getBlock(height)
	if epoch+1 < len(h.epochs) && h.epochs[epoch+1].Network.ParentCheckpoint.Height == block.Height {
		block = h.epochs[epoch+1].Network.ParentCheckpoint.Checkpoint
	}
	certificate := signers.SignCertificate(block.Statement(), signers.Network.ValidatorSet.Quorum())
	f.MineBlock(f.NewEpochAnchor(signers.Network, protocol.CertifiedCheckpoint{Checkpoint: block, Certificate: certificate}))
}

func (f *fixture) checkEpochHistory(h epochHistory) (*verify.Prover, error) {
	prover := f.scanDeepAnchors()
	return prover, errors.Join(prover.ResolveAnchors(f.t.Context(), h), prover.CheckHead(f.t.Context(), h, h.getBlock(len(h.history)-1)))
}

func TestRetiredQuorumNeitherWinsNorStallsTheVerifier(t *testing.T) {
	for name, forge := range map[string]func(genesis, honest epochHistory) epochHistory{
		"no change": func(genesis, _ epochHistory) epochHistory { return genesis },
		"hidden change": func(genesis, honest epochHistory) epochHistory {
			return epochHistory{honest.forkHistory(20, 50, "forged"), genesis.epochs}
		},
		"ignored change": func(_, honest epochHistory) epochHistory {
			return epochHistory{honest.forkHistory(20, 50, "forged"), honest.epochs}
		},
		"another change": func(genesis, _ epochHistory) epochHistory { return genesis.changeKeys(t, 45, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			genesis := epochHistory{newHistory(50), []*protocoltest.Fixture{f.Fixture.Fixture}}
			honest := genesis.changeKeys(t, 20, 10).changeKeys(t, 30, 4)
			forged := forge(genesis, honest)
			f.anchorByEpoch(honest, 0, 10)
			f.anchorByEpoch(honest, 0, 20)
			f.anchorByEpoch(forged, 0, 45)
			_, err := f.checkEpochHistory(forged)
			if name == "hidden change" {
				require.ErrorIs(t, err, errkind.ErrUnavailable)
			} else {
				require.ErrorIs(t, err, verify.ErrContradiction)
			}

			f.anchorByEpoch(honest, 1, 30)
			f.anchorByEpoch(honest, 0, 20)
			f.anchorByEpoch(honest, 2, 60)
			prover, err := f.checkEpochHistory(honest)
			require.NoError(t, err)
			requireSuperfinalBlock(t, honest.getBlock(60), prover.Verifier)
			require.Len(t, prover.Conflicts, 1)
			_, err = prover.CheckSuperfinal(t.Context(), honest, forged.getBlock(44))
			require.ErrorIs(t, err, verify.ErrContradiction)
		})
	}
}

func TestEpochsSurviveARestartAndFollowAReorg(t *testing.T) {
	f := newFixture(t)
	honest := epochHistory{newHistory(50), []*protocoltest.Fixture{f.Fixture.Fixture}}.changeKeys(t, 20, 4)
	f.anchorByEpoch(honest, 1, 40) // It precedes the end anchor, so it does not count.
	f.anchorByEpoch(honest, 0, 20)
	prover, err := f.checkEpochHistory(honest)
	require.NoError(t, err)
	requireSuperfinalBlock(t, honest.epochs[1].Network.ParentCheckpoint.Checkpoint, prover.Verifier)

	resumed, err := verify.Resume(f.Network, prover.State)
	require.NoError(t, err)
	for _, expectedEpoch := range []quorum.Epoch{1, 0} {
		network, err := f.Network.DecodeTrustedCheckpoint(resumed.EncodeCheckpoint())
		require.NoError(t, err)
		require.Equal(t, expectedEpoch, network.Epoch())
		resumed.DisconnectBlocks(1)
	}
}

// garbageSource supplies an undecodable proof.
type garbageSource struct{}

func (garbageSource) GetEpochProofs(context.Context, uint64, uint64) ([]hexutil.Bytes, error) {
	return []hexutil.Bytes{{1}}, nil
}

func TestFirstAnchorOfALaterEpochIsFoundWithoutHeaders(t *testing.T) {
	f := newFixture(t)
	honest := epochHistory{newHistory(50), []*protocoltest.Fixture{f.Fixture.Fixture}}.changeKeys(t, 20, 4)
	f.anchorByEpoch(honest, 0, 20)
	f.anchorByEpoch(honest, 1, 40)
	prover := f.scanDeepAnchors()
	_, isFound := prover.FindFirstAnchor(30)
	require.False(t, isFound)
	withholding := epochHistory{epochs: honest.epochs[:1]}
	require.ErrorIs(t, prover.FollowEndAnchors(t.Context(), withholding, garbageSource{}), errkind.ErrUnavailable)
	require.NoError(t, prover.FollowEndAnchors(t.Context(), withholding, garbageSource{}, epochHistory{epochs: honest.epochs}))
	found, _ := prover.FindFirstAnchor(30)
	require.Equal(t, honest.getBlock(40), found.Checkpoint)
}
