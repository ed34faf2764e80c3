package outputindex

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// newSibling returns a harness on the same chain, with an empty file system. The caller opens its index.
func (h *harness) newSibling() *harness {
	sibling := *h
	sibling.fileSystem, sibling.index = vfs.NewCrashableMem(), nil
	h.t.Cleanup(func() { require.NoError(h.t, sibling.index.Close()) })
	return &sibling
}

func (h *harness) exportRecords(pin *bitcointest.Block, idPrefix ...byte) []recordstore.Record {
	exporter, err := h.index.NewExporter(h.getNode(pin))
	require.NoError(h.t, err)
	defer exporter.Release()
	var records []recordstore.Record
	require.NoError(h.t, exporter.ScanRange(recordstore.NewPrefixRange(idPrefix), func(record *recordstore.Record) error {
		records = append(records, *record)
		return nil
	}))
	return records
}

// startImport writes every range of h's export at pin to target.
func (h *harness) startImport(pin *bitcointest.Block, target *Index) *Importer {
	importer, err := target.StartImport(h.getNode(pin))
	require.NoError(h.t, err)
	var writers errgroup.Group
	for firstByte := range 256 {
		records := h.exportRecords(pin, byte(firstByte))
		writers.Go(func() error { return importer.WriteRange(byte(firstByte), records) })
	}
	require.NoError(h.t, writers.Wait())
	return importer
}

func TestImportedIndexAnswersAndFollowsReorgs(t *testing.T) {
	t.Parallel()
	propertytest.Check(t, func(t *rapid.T) {
		source := newHarness(t)
		blocks := drawBlockTree(t, source.chain)
		pin := rapid.SampledFrom(blocks[:len(blocks)-1]).Draw(t, "pin")
		source.connectChain(pin, Certified)
		target := source.newSibling()
		target.openIndex(target.fileSystem)
		target.connectChain(rapid.SampledFrom(blocks).Draw(t, "replacedTip"), Certified)
		importer := source.startImport(pin, target.index)
		require.NoError(t, importer.Commit())
		importer.Release()
		if rapid.Bool().Draw(t, "losesPower") {
			crashed := target.fileSystem.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, target.index.Close())
			target.openIndex(crashed)
		}
		target.setExecutedPin(pin)

		target.requireAnswers(pin)
		require.Equal(t, source.exportRecords(pin), target.exportRecords(pin))
		orphaned := pin.ListBlocksAbove(getExportFloorHeight(target.getNode(pin), testSpentWindow))
		fork := rapid.SampledFrom(orphaned).Draw(t, "firstOrphaned").Parent
		tip := fork
		for tip.Ref.Height <= pin.Ref.Height {
			tip = target.chain.MineBlock(tip, rapid.SampledFrom(blocks).Draw(t, "copied").Transactions[1:]...)
		}
		require.Equal(t, target.getNode(fork), target.index.FindConnectedAncestor(target.getNode(tip)))
		target.connectChain(tip, Certified)
		target.requireAnswers(tip, pin)
	})
}

func TestImportRejectsMalformedRangesAndKeepsTheOldIndex(t *testing.T) {
	h := newHarness(t)
	pin := h.minePayments(h.chain.Genesis, 20)
	h.connectChain(pin, Validate)
	valid := h.exportRecords(pin)[0]
	importer, err := h.index.StartImport(h.getNode(pin))
	require.NoError(t, err)

	for name, changeRecord := range map[string]func(*recordstore.Record){
		"duplicate":             func(record *recordstore.Record) { record.ID = valid.ID },
		"other range":           func(record *recordstore.Record) { record.ID[0]++ },
		"height 0":              func(record *recordstore.Record) { record.Height = 0 },
		"created above the pin": func(record *recordstore.Record) { record.Height = pin.Ref.Height + 1 },
		"spent above the pin":   func(record *recordstore.Record) { record.SpentHeight = pin.Ref.Height + 1 },
	} {
		records := slices.Repeat([]recordstore.Record{valid}, 2)
		records[1].ID[31]++
		require.NoError(t, importer.WriteRange(valid.ID[0], records), name)
		changeRecord(&records[1])
		require.ErrorIs(t, importer.WriteRange(valid.ID[0], records), errkind.ErrInvalid, name)
	}
	require.ErrorContains(t, importer.Commit(), "has not been written")
	importer.Release()

	tip := h.minePayments(pin, 10)
	h.connectChain(tip, Validate)
	h.requireAnswers(pin.Ancestor(15), pin, tip)
}

func TestExportIsUnaffectedByLaterBlocksAndStopsAtAnError(t *testing.T) {
	h := newHarness(t)
	pin := h.minePayments(h.chain.Genesis, 20)
	h.executeChain(pin)
	expected := h.exportRecords(pin)
	exporter, err := h.index.NewExporter(h.getNode(pin))
	require.NoError(t, err)
	defer exporter.Release()
	h.executeChain(h.minePayments(pin, 40))

	var actual []recordstore.Record
	err = exporter.ScanRange(recordstore.NewPrefixRange(nil), func(record *recordstore.Record) error {
		if actual = append(actual, *record); len(actual) == len(expected)-1 {
			return errInjected
		}
		return nil
	})
	require.ErrorIs(t, err, errInjected)
	require.Equal(t, expected[:len(expected)-1], actual)
}
