package custodian

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader/readertest"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/lend"
)

// setFeeFilter reconnects the running custodian to a peer with feeFilter, and returns the fee that a payment needs there.
func (f *fixture) setFeeFilter(feeFilter int64) int64 {
	f.chain = readertest.StartReader(f.t, f.External, f.Pin)
	f.custodian.Chain = f.chain.Reader
	f.chain.Peer.SetBehavior(peerstest.Behavior{FeeFilter: feeFilter})
	f.chain.Peer.CloseSockets()
	require.Eventually(f.t, func() bool { return f.chain.GetMinFeeRate() >= feeFilter }, time.Minute, time.Millisecond)
	return paymentTerms{relayFeeRate: f.chain.GetMinFeeRate()}.getRelayFee()
}

func TestReplacementDoublesTheLastFeeAfterTheFeeFilterFalls(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.releaseDeposit()
	f.AnchorHead()
	relayFee := f.setFeeFilter(20_000)
	f.requireRelease(outpoint, relayFee)
	f.MineBlocks(resendBlocks)
	f.setFeeFilter(1000)
	f.requireRelease(outpoint, 2*relayFee)
	f.restartWithState()
	f.requireRelease(outpoint, 2*relayFee)
}

func TestReplacementPaysOnlyTheRisenFeeFilter(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.releaseDeposit()
	f.AnchorHead()
	f.requireRelease(outpoint, firstFee)
	f.MineBlocks(resendBlocks)
	f.requireRelease(outpoint, f.setFeeFilter(30_000))
}

func TestUnminedMigrationIsSentAgainInEachBlock(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.creditDeposit()
	f.addKey()
	f.restartWithState()
	f.requireSuccess(f.operator.MigrateDeposit(t.Context(), bitcoin.NewOutputID(outpoint), 2*lend.MigrationVirtualBytes))
	f.AnchorHead()
	migration := f.runRounds()[0]
	for range resendBlocks - 1 {
		f.rebroadcasts = nil
		f.MineBlocks(1)
		require.Empty(t, f.runRounds())
		require.Equal(t, []*wire.MsgTx{migration}, f.rebroadcasts)
	}
	f.rebroadcasts = nil
	f.MineBlocks(1, migration)
	require.Empty(t, append(f.runRounds(), f.rebroadcasts...))
}
