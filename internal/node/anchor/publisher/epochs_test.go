package publisher

import (
	"testing"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/mempool"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/protocol"
)

func TestOldestUnanchoredEpochEndIsPublishedBeforeTheNewestCheckpoint(t *testing.T) {
	h := newHarness(t)
	h.AppendEpoch(t, 3, 20)
	h.AppendEpoch(t, 6, 1)
	transaction := h.mineAndStep(h.newFunding(coinValue)).Send.Transaction
	published, _ := h.Codec.DecodeScript(transaction.TxOut[anchorVout].PkScript)
	require.True(t, published.IsEnd() && published.IsCertifiedBy(h.Network))
	require.GreaterOrEqual(t, h.GetStatus().Pending.Fee, DefaultSettings().MinFeeRate*mempool.GetTxVirtualSize(btcutil.NewTx(transaction)))
	for minedHeight, expectedHeight := range map[protocol.Height]protocol.Height{2: 3, 3: 6, 6: 10} {
		require.Equal(t, expectedHeight, h.selectCheckpoint(Input{Checkpoint: h.CertifyHeight(10), MinedHeight: minedHeight}).Height)
	}
}
