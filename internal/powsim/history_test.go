package powsim

import (
	"bytes"
	"context"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim/blockfile"
	"github.com/pinchain/pinchain/internal/powsim/traffic"
)

func TestHistoryIsDeterminedByItsConfig(t *testing.T) {
	t.Parallel()
	config := HistoryConfig{Seed: 1, UnspentOutputCount: 500, EndTime: time.Unix(1_700_000_000, 0), Payments: newPayments(9, 1000)}
	directory := t.TempDir()
	expected, err := BuildHistory(t.Context(), directory, config)
	require.NoError(t, err)
	require.Equal(t, config.EndTime, expected.tip.Header().Timestamp)

	rebuilt, err := BuildHistory(t.Context(), t.TempDir(), config)
	require.NoError(t, err)
	require.Equal(t, expected.Tip(), rebuilt.Tip())

	loaded, err := LoadHistory(directory)
	require.NoError(t, err)
	require.Equal(t, expected, loaded)

	config.Seed++
	reseeded, err := BuildHistory(t.Context(), t.TempDir(), config)
	require.NoError(t, err)
	require.NotEqual(t, expected.Tip().Hash, reseeded.Tip().Hash)

	_, err = BuildHistory(t.Context(), directory, config)
	require.ErrorContains(t, err, "already holds a history")
}

func TestHistoryHoldsTheRequestedOutputs(t *testing.T) {
	t.Parallel()
	directory, payments := t.TempDir(), newPayments(16_001, 1000) // Both parts take two blocks.
	history, err := BuildHistory(t.Context(), directory, HistoryConfig{UnspentOutputCount: 13_000, Payments: payments})
	require.NoError(t, err)
	stored, err := openHistory(directory)
	require.NoError(t, err)
	defer stored.blocks.Close()

	unspent, heights := make(map[wire.OutPoint]*wire.TxOut), make(map[chainhash.Hash]bitcoin.Height)
	for height := bitcoin.Height(1); height <= history.Tip().Height; height++ {
		record, err := stored.blocks.ReadBlock(history.BlockAt(height).Hash)
		require.NoError(t, err)
		var block wire.MsgBlock
		require.NoError(t, block.Deserialize(bytes.NewReader(record.Raw)))
		for _, transaction := range block.Transactions {
			txid := transaction.TxHash()
			heights[txid] = height
			for _, input := range transaction.TxIn {
				delete(unspent, input.PreviousOutPoint)
			}
			for index, output := range transaction.TxOut {
				if !txscript.IsUnspendable(output.PkScript) {
					unspent[wire.OutPoint{Hash: txid, Index: uint32(index)}] = output
				}
			}
		}
	}
	require.Equal(t, len(unspent), history.UnspentOutputCount)
	require.GreaterOrEqual(t, len(unspent), 13_000+len(payments))
	txids := make(map[chainhash.Hash]bool)
	for outpoint := range unspent {
		txids[outpoint.Hash] = true
	}
	require.GreaterOrEqual(t, 4*len(txids), len(unspent))
	require.Len(t, history.PaymentOutpoints, len(payments))
	for index, payment := range history.PaymentOutpoints {
		require.Equal(t, &payments[index], unspent[payment.Outpoint])
		require.Equal(t, heights[payment.Outpoint.Hash], payment.Height)
		require.GreaterOrEqual(t, history.Tip().CountConfirmations(payment.Height), uint32(12))
	}
}

func TestSteadyBlocksAreFullAndValidAndCanBeOmitted(t *testing.T) {
	t.Parallel()
	config := HistoryConfig{UnspentOutputCount: 13_000}
	seeded, err := BuildHistory(t.Context(), t.TempDir(), config)
	require.NoError(t, err)
	config.SteadyBlockCount = 3
	cluster := startTestCluster(t, config)
	require.Equal(t, seeded.Tip().Height+3, cluster.history.Tip().Height)
	require.Equal(t, seeded.UnspentOutputCount+3, cluster.history.UnspentOutputCount, "only the rewards are added")
	block := exchangeMessage[*wire.MsgBlock](cluster.connectObserver("a", 0), newGetData(wire.InvTypeBlock, cluster.history.Tip().Hash))
	require.Len(t, block.Transactions, 1+traffic.MaxTransactionsPerBlock)

	restartCluster := func(omittedCount int) {
		cluster.Stop()
		cluster.config.OmittedBlockCount = omittedCount
		cluster.startProcesses()
	}
	restartCluster(3)
	require.Equal(t, cluster.history.BlockAt(seeded.Tip().Height).Hash, cluster.connectObserver("a", 0).queryTip())
	restartCluster(0)
	newFullNode(cluster).syncTo(cluster.mineBlocks(1))
}

func TestHistoryOfFormatVersion1IsRead(t *testing.T) {
	t.Parallel()
	packedDirectory, directory := t.TempDir(), t.TempDir()
	history, err := BuildHistory(t.Context(), packedDirectory, HistoryConfig{UnspentOutputCount: 100})
	require.NoError(t, err)
	readRecords := func(directory string) (records []blockfile.Record) {
		blocks, err := OpenHistoryBlocks(directory)
		require.NoError(t, err)
		defer blocks.Close()
		for height := range history.Tip().Height {
			record, err := blocks.ReadBlock(history.BlockAt(height + 1).Hash)
			require.NoError(t, err)
			records = append(records, record)
		}
		return records
	}
	file, _, err := blockfile.Open(filepath.Join(directory, blockFileName))
	require.NoError(t, err)
	for _, record := range readRecords(packedDirectory) {
		require.NoError(t, file.Append(record))
	}
	require.NoError(t, file.Close())
	manifest := historyManifest{FormatVersion: 1, Network: history.Network, TipHash: history.Tip().Hash}
	require.NoError(t, configfile.WriteJSON(filepath.Join(directory, historyManifestName), manifest, 0o644))
	require.Equal(t, readRecords(packedDirectory), readRecords(directory))
}

func TestInterruptedHistoryBuildCanBeRepeated(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := BuildHistory(canceled, directory, HistoryConfig{})
	require.ErrorIs(t, err, context.Canceled)
	_, err = LoadHistory(directory)
	require.ErrorIs(t, err, fs.ErrNotExist)
	_, err = BuildHistory(t.Context(), directory, HistoryConfig{})
	require.NoError(t, err)
}

func TestHistoryFundsTheLargestPaymentValue(t *testing.T) {
	t.Parallel()
	_, err := BuildHistory(t.Context(), t.TempDir(), HistoryConfig{Payments: newPayments(1, maxPaymentValue)})
	require.NoError(t, err)
}

func TestHistoryRejectsInvalidConfig(t *testing.T) {
	t.Parallel()
	for expected, config := range map[string]HistoryConfig{
		"network":              {Network: bitcoin.Mainnet},
		"unspent output count": {UnspentOutputCount: -1},
		"end time":             {EndTime: time.Now().Add(3 * time.Hour)},
		"total payment value":  {Payments: newPayments(2, maxPaymentValue)},
		"payment 0 has value":  {Payments: newPayments(1, -1)},
	} {
		_, err := BuildHistory(t.Context(), t.TempDir(), config)
		require.ErrorIs(t, err, errkind.ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
}
