package checkpoint

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
)

// Only rules version 3 and later record the hashes of old blocks in the state.
func TestLostCertificateOfAnEarlierRulesVersionIsReplaced(t *testing.T) {
	first := protocoltest.NewFixture(t, 4)
	second := first.EndEpoch(t, 3*SpanBlocks, protocoltest.DeriveKeys(1, 4))
	for isAncestor, fixture := range map[bool]*protocoltest.Fixture{false: first, true: second} {
		pruned, linkErr := new(validator), errkind.ErrUnavailable
		pruned.missing.Store(gaps.Set{{First: 1, Last: 2 * SpanBlocks}})
		tracker := Tracker{certifiedState: new(certifiedState), config: Config{
			Network: fixture.Network, Signer: fixture.Signers[0], GetFinalized: fixture.Network.GetParentPayload,
			GetHeader: pruned.getHeader, ListGaps: pruned.missing.Load, FindRecordedBlock: pruned.findRecordedBlock,
			FetchAncestorHash: func(context.Context, protocol.Height) (common.Hash, error) { return common.Hash{1}, linkErr },
		}}
		tracker.certified.Store(second.Network.ParentCheckpoint)
		_, err := tracker.signCertifiedBlock(SpanBlocks)
		require.ErrorIs(t, err, errkind.ErrUnavailable, "no peer serves the headers")

		linkErr = nil
		vote, err := tracker.signCertifiedBlock(SpanBlocks)
		require.NoError(t, err)
		claim := protocol.BlockClaim{Checkpoint: protocol.Checkpoint{Height: SpanBlocks, BlockHash: common.Hash{1}}, IsAncestor: isAncestor}
		require.True(t, fixture.Network.ValidatorSet.VerifyVote(claim.Statement(), 0, vote.Signature))
	}
}
