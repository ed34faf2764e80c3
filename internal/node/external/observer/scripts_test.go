package observer

import (
	"context"
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// A snapshot has neither the script index nor the bodies that name the spenders.
func TestScriptQueriesAfterASnapshot(t *testing.T) {
	source := newHarness(t, 1)
	source.startObserver()
	pin := source.minePaymentBlocks(source.base, 20)
	source.advanceTip(pin)

	h := &harness{t: t, chain: source.chain, filesystem: source.filesystem, nextConfig: source.nextConfig}
	h.nextConfig.Peers, h.nextConfig.Directory, h.nextConfig.IndexDirectory = nil, "/imported", t.TempDir()
	h.enableValidatorSource()
	h.startObserver()
	require.NoError(t, h.AddCertifiedHeaders(pin.ListHeadersAbove(0)))
	require.NoError(t, h.ImportIndex(pin.Ref.Hash, func(importer *outputindex.Importer) error {
		for firstByte := range outputindex.RangeCount {
			var records []recordstore.Record
			require.NoError(t, source.ScanOutputs(pin.Ref.Hash, byte(firstByte), func(record *recordstore.Record) { records = append(records, *record) }))
			require.NoError(t, importer.WriteRange(byte(firstByte), records))
		}
		defer h.SetExecutedPin(pin.Ref.Hash)
		return importer.Commit()
	}))

	spendingBlock := pin.Ancestor(pin.Ref.Height - 5)
	spent := bitcoin.NewOutputID(spendingBlock.Transactions[1].TxIn[0].PreviousOutPoint)
	reader, err := h.GetHistoricalView(t.Context(), pin.Ref.Hash)
	require.NoError(t, err)
	defer reader.Release()
	_, err = reader.(bitcoin.ScriptView).GetSpender(spent)
	require.ErrorIs(t, err, errkind.ErrUnavailable)

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	view, err := h.WaitView(ctx, pin.Ref.Hash)
	require.NoError(t, err)
	defer view.Release()
	spender, err := view.(bitcoin.ScriptView).GetSpender(spent)
	require.NoError(t, err)
	require.Equal(t, spendingBlock.Transactions[1].TxHash(), spender.Txid)

	scriptHash := sha256.Sum256(bitcointest.NewOutput(0).PkScript)
	expected, err := h.chain.NewView(pin).GetBalance(scriptHash, 3)
	require.NoError(t, err)
	actual, err := view.(bitcoin.ScriptView).GetBalance(scriptHash, 3)
	require.NoError(t, err)
	require.NotZero(t, actual)
	require.Equal(t, expected, actual)
}
