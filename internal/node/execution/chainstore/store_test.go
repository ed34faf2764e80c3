package chainstore

import (
	"encoding/json"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

// testStore is a Store on a real payload log.
type testStore struct {
	*Store
	t         testing.TB
	config    Config
	payloads  *payloadlog.Log
	generator blockGenerator
}

func newTestStore(t testing.TB) *testStore {
	logger, source := slog.New(slog.DiscardHandler), rand.NewChaCha8([32]byte{})
	config := Config{FS: vfs.Default, Directory: t.TempDir(), ColdDirectory: t.TempDir(), ChainConfig: params.MergedTestChainConfig, Logger: logger}
	payloads, err := payloadlog.Open(vfs.Default, t.TempDir(), config.ColdDirectory, protocoltest.NewFixture(t, 1).Network, logger)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, payloads.Close()) })
	config.GetPayloadEntries = payloads.GetTransactions
	return &testStore{t: t, config: config, payloads: payloads, generator: blockGenerator{rand.New(source), source}}
}

func (s *testStore) openStore() {
	var err error
	s.Store, err = Open(s.config)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { require.NoError(s.t, s.Close()) })
}

func openTestStore(t testing.TB) *testStore {
	s := newTestStore(t)
	s.openStore()
	require.NoError(t, s.AppendBlock(s.generator.drawBlock(0, 0)))
	return s
}

// finalizeBlock appends the payload of a new block. The payload lacks the first transaction, like that
// of the system, and has skipped entries, of which some repeat a transaction.
func (s *testStore) finalizeBlock(transactionCount uint64) (*Block, *protocol.SealedPayload) {
	payload := s.payloads.Last().Load().NewChild(0)
	block := s.generator.drawBlock(payload.Height, transactionCount)
	for _, encoding := range EncodeTransactions(block.Transactions())[1:] {
		payload.Transactions = append(payload.Transactions, encoding)
		switch s.generator.IntN(40) {
		case 0:
			payload.Transactions = append(payload.Transactions, []byte("invalid"))
		case 1:
			payload.Transactions = append(payload.Transactions, payload.Transactions[s.generator.IntN(len(payload.Transactions))])
		}
	}
	sealed := payload.Seal()
	require.NoError(s.t, s.payloads.Append(sealed))
	return block, sealed
}

func (s *testStore) appendNewBlock(transactionCount uint64) *Block {
	block, payload := s.finalizeBlock(transactionCount)
	require.NoError(s.t, s.AppendEncodedBlock(s.EncodeBlock(block, payload)))
	return block
}

func getNoCachedBlock(protocol.Height) (*Block, bool) { return nil, false }

func requireEqualJSON(t testing.TB, expected, actual any) {
	t.Helper()
	expectedJSON, expectedErr := json.Marshal(expected)
	actualJSON, actualErr := json.Marshal(actual)
	require.NoError(t, errors.Join(expectedErr, actualErr))
	require.Equal(t, string(expectedJSON), string(actualJSON))
}

// requireReadable compares every kind of read with expected.
func (s *testStore) requireReadable(expected *Block) {
	t, height := s.t, expected.Height()
	require.NoError(t, expected.Receipts.DeriveFields(s.chainConfig, expected.Hash(), uint64(height), expected.Time(), expected.BaseFee(), nil, expected.Transactions()))
	block, err := s.GetBlock(height)
	require.NoError(t, err)
	requireEqualJSON(t, []any{expected.Transactions(), expected.Receipts, expected.Senders}, []any{block.Transactions(), block.Receipts, block.Senders})
	var expectedLogs []*types.Log
	for index, receipt := range expected.Receipts {
		location, found, err := s.GetTransactionLocation(receipt.TxHash, getNoCachedBlock)
		require.NoError(t, err)
		require.True(t, found)
		included, err := s.GetTransaction(location)
		require.NoError(t, err)
		requireEqualJSON(t, expected.ExtractTransaction(uint(index)), included)
		expectedLogs = append(expectedLogs, receipt.Logs...)
	}
	logs, err := s.FilterLogs(t.Context(), LogFilter{From: height, To: height, MaxLogs: math.MaxInt})
	require.NoError(t, err)
	requireEqualJSON(t, expectedLogs, logs)
}

func (s *testStore) countKeys() (count int) {
	iterator, err := s.database.NewIter(nil)
	require.NoError(s.t, err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		count++
	}
	require.NoError(s.t, iterator.Close())
	return count
}

func TestTransactionsAreStoredOnlyInThePayloadLog(t *testing.T) {
	s := openTestStore(t)
	block := s.appendNewBlock(200)
	s.requireReadable(block)
	body, err := s.readBody(s.database, 1)
	require.NoError(t, err)
	require.Len(t, body.InlineTransactions, 1)

	s.appendNewBlock(2)
	require.NoError(t, s.payloads.PrunePayloads(1))
	_, blockErr := s.GetBlock(1)
	_, _, locationErr := s.GetTransactionLocation(block.Receipts[1].TxHash, getNoCachedBlock)
	_, logsErr := s.FilterBlockLogs(1, LogFilter{})
	for _, err := range []error{blockErr, locationErr, logsErr} {
		require.ErrorIs(t, err, gaps.ErrMissing)
	}
	require.NoError(t, s.PruneBlock(1))
}

func TestBlockWhosePayloadIsNotInTheLogKeepsItsTransactions(t *testing.T) {
	s := openTestStore(t)
	block := s.generator.drawBlock(5, 3)
	require.NoError(t, s.AppendImportedBlock(0, block))
	s.requireReadable(block)
}

func TestIndexEntryCountsOnlyIfTheWholeHashMatches(t *testing.T) {
	s := openTestStore(t)
	blocks := []*Block{nil, s.appendNewBlock(3), s.appendNewBlock(3)}
	hash := blocks[2].Receipts[1].TxHash
	for _, other := range []TransactionLocation{{1, 1}, {1, 99}, {2, 0}, {2, 2}, {7, 0}} {
		require.NoError(t, s.database.Set(encodeTransactionKey(hash, other), nil, pebble.NoSync))
	}
	require.NoError(t, s.database.Flush())
	similar := hash
	similar[len(similar)-1]++
	getCachedBlock := func(height protocol.Height) (*Block, bool) { return blocks[height%3], height < 3 }
	for _, getBlock := range []func(protocol.Height) (*Block, bool){getNoCachedBlock, getCachedBlock} {
		location, found, err := s.GetTransactionLocation(hash, getBlock)
		require.NoError(t, err)
		require.True(t, found)
		require.Equal(t, TransactionLocation{2, 1}, location)
		_, found, err = s.GetTransactionLocation(similar, getBlock)
		require.NoError(t, err)
		require.False(t, found)
	}
}

// writeVersion1Block creates the store as release 0.1.0 did.
func writeVersion1Block(t *testing.T, config Config, block *Block) {
	options := &pebble.Options{FormatMajorVersion: pebble.FormatNewest}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	database, err := kvstore.Open(config.Directory, kvstore.Identity{FormatVersion: 1}, options, config.Logger)
	require.NoError(t, err)
	setRecord := func(key []byte, record any) {
		require.NoError(t, database.Set(key, protocol.MustEncodeRLP(record), pebble.NoSync))
	}
	var receipts []any
	for index, receipt := range block.Receipts {
		receipts = append(receipts, []any{receipt.TxHash, (*types.ReceiptForStorage)(receipt)})
		setRecord(encodeHashKey('t', receipt.TxHash), []any{block.Height(), uint(index)})
	}
	setRecord(encodeHeightKey('h', block.Height()), []any{block.Header(), &block.Payload, uint(len(receipts)), block.QueryCount})
	setRecord(encodeHeightKey('b', block.Height()), []any{block.Transactions(), block.Senders})
	setRecord(encodeHeightKey('r', block.Height()), receipts)
	setRecord(encodeHashKey('n', block.Hash()), block.Height())
	setRecord(encodeHeightKey('f', block.Height()), rlp.RawValue(newFingerprintSet(block.Receipts)))
	require.NoError(t, errors.Join(database.Flush(), database.Close()))
}

func TestBlocksOfBothFormatVersionsAreReadAndPruned(t *testing.T) {
	s := newTestStore(t)
	old, _ := s.finalizeBlock(20)
	writeVersion1Block(t, s.config, old)
	t.Cleanup(func() {
		_, err := kvstore.Open(s.config.Directory, kvstore.Identity{FormatVersion: 1}, &pebble.Options{}, s.config.Logger)
		require.Error(t, err, "release 0.1.0 must refuse the upgraded store")
	})
	s.openStore()
	for _, block := range []*Block{old, s.appendNewBlock(20)} {
		require.NoError(t, s.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		s.requireReadable(block)
		require.NoError(t, s.PruneBlock(block.Height()))
	}
	require.Equal(t, 2, s.countKeys(), "only the identity and the list of gaps remain")
}

func TestBlocksAreReadFromTheColdDirectory(t *testing.T) {
	s := openTestStore(t)
	first := s.appendNewBlock(20)
	for range coldstore.FileBlocks {
		s.appendNewBlock(1)
	}
	keyCount := s.countKeys()
	require.NoError(t, errors.Join(s.payloads.MovePayloads(t.Context(), coldstore.FileBlocks), s.MoveReceipts(t.Context(), coldstore.FileBlocks)))
	require.Equal(t, keyCount-coldstore.FileBlocks+2, s.countKeys(), "the moved height and the checksums replace the bodies")
	s.requireReadable(first)

	require.NoError(t, os.RemoveAll(s.config.ColdDirectory))
	_, _, err := s.GetTransactionLocation(first.Receipts[1].TxHash, getNoCachedBlock)
	require.ErrorIs(t, err, errkind.ErrUnavailable)
	_, err = s.payloads.GetPayload(1)
	require.ErrorIs(t, err, errkind.ErrUnavailable)
}

func TestLookupOfAHashDoesNotDecompressTheLogsOfItsBlock(t *testing.T) {
	const logBytes = 32 << 20
	s := openTestStore(t)
	block, payload := s.finalizeBlock(3)
	block.Receipts[0].Logs = []*types.Log{{Data: make([]byte, logBytes)}}
	require.NoError(t, s.AppendEncodedBlock(s.EncodeBlock(block, payload)))
	// A new decoder allocates its window.
	require.NoError(t, costtest.Limit{BaseBytes: logBytes / 2}.Check(t, 0, func() error {
		location, found, err := s.GetTransactionLocation(block.Transactions()[2].Hash(), getNoCachedBlock)
		require.True(t, found)
		require.Equal(t, TransactionLocation{Height: 1, Index: 2}, location)
		return err
	}))
}
