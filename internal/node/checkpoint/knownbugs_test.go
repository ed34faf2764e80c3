package checkpoint

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// Only rules version 3 and later record the hashes of old blocks in the state.
func TestLostCertificateOfAnEarlierRulesVersionIsReplaced(t *testing.T) {
	fixture, pruned := protocoltest.NewFixture(t, 4), new(validator)
	pruned.missing.Store(gaps.Set{{First: 1, Last: 2 * SpanBlocks}})
	tracker := Tracker{config: Config{
		Network: fixture.Network, Signer: fixture.Signers[0], GetFinalized: fixture.Network.GetParentPayload,
		GetHeader: pruned.getHeader, FindRecordedBlock: pruned.findRecordedBlock,
	}}
	signSpan := func(hasHashArchive bool) error {
		pruned.hasHashArchive.Store(hasHashArchive)
		_, err := tracker.signBlock(SpanBlocks)
		return err
	}
	require.NoError(t, signSpan(true))
	knownbug.ExpectFailure(t, "without the hash archive", func(t testing.TB) { require.NoError(t, signSpan(false), "without the hash archive") })
}
