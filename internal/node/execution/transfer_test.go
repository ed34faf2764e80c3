package execution_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/execution/state"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
	"github.com/pinchain/pinchain/internal/testtools/crashtest"
)

func exportBlock(t *testing.T, chain *execution.Chain, height protocol.Height) (*execution.Block, []state.Record) {
	block, err := chain.GetBlock(height)
	require.NoError(t, err)
	export, err := chain.ExportState(t.Context(), height)
	require.NoError(t, err)
	defer export.Close()
	records, nextKey, err := export.ReadRecords(nil, nil, 1<<20)
	require.NoError(t, err)
	require.Nil(t, nextKey)
	return block, records
}

func importBlock(chain *execution.Chain, block *execution.Block, records []state.Record) error {
	importer, err := chain.StartImport(block)
	if err != nil {
		return err
	}
	addRecords := func() error { return importer.AddRecords(context.Background(), records) }
	for _, step := range []func() error{addRecords, importer.VerifyState, importer.InstallBlock} {
		if err = step(); err != nil {
			break
		}
	}
	return errors.Join(err, importer.Close())
}

func TestImportDiscardsSpeculationsOnTheReplacedState(t *testing.T) {
	h := newHarness(t)
	payloads := extendChain(h, 3)
	block, records := exportBlock(t, h.Chain, 1)
	replica := newReplica(t, h.External)
	for _, payload := range payloads {
		replica.Chain.Speculate(payload)
	}
	require.Eventually(t, func() bool { return replica.Chain.FindSpeculatedBlock(payloads[2].Hash) != nil }, time.Minute, time.Millisecond)
	require.NoError(t, importBlock(replica.Chain, block, records))
	for _, payload := range payloads[1:] {
		replica.ExecutePayload(payload)
	}
	requireEqualBlocks(t, h.Chain.Head().Load(), replica.Chain.Head().Load())
}

func TestSkippedAndPrunedBlocksAreAnErrorUntilBackfilled(t *testing.T) {
	h := newHarness(t)
	payloads := extendChain(h, 8)
	block, records := exportBlock(t, h.Chain, 5)
	replica := newReplica(t, h.External)
	replica.ExecutePayload(payloads[0])
	require.ErrorIs(t, importBlock(replica.Chain, block, records[1:]), errkind.ErrInvalid)
	replica.ExecutePayload(payloads[1])
	replica.Chain.Speculate(payloads[2])
	require.NoError(t, importBlock(replica.Chain, block, records))
	require.Equal(t, block.Payload.Pin.Hash, replica.Chain.DurablePin())
	require.NoDirExists(t, filepath.Join(replica.Config.Directory, "state"))
	for _, payload := range payloads[5:] {
		replica.ExecutePayload(payload)
	}
	require.NoError(t, replica.Chain.PruneBlocks(1))
	replica.Reopen()
	chain := replica.Chain
	requireEqualBlocks(t, h.Chain.Head().Load(), chain.Head().Load())
	require.NoError(t, checkCounter(chain, 5))
	require.Equal(t, gaps.Set{{First: 1, Last: 1}, {First: 3, Last: 4}}, chain.ListGaps())

	for _, height := range []protocol.Height{4, 3, 1} {
		expected, _ := exportBlock(t, h.Chain, height)
		hash, _, err := chain.GetBlockHash(height)
		require.NoError(t, err)
		require.Equal(t, expected.Hash(), hash, "hash of missing block %d", height)
		readAll := func() []error {
			_, blockErr := chain.GetBlock(height)
			_, logsErr := chain.FilterLogs(t.Context(), execution.LogFilter{From: height, To: 8, MaxLogs: 100})
			_, _, hashErr := chain.GetHeightByHash(expected.Hash())
			_, _, transactionErr := chain.GetTransactionLocation(expected.Transactions()[0].Hash())
			return []error{blockErr, logsErr, hashErr, transactionErr}
		}
		for _, err := range readAll() {
			require.ErrorIs(t, err, gaps.ErrMissing)
		}
		decoded, err := chain.DecodeBlock(execution.EncodeBlock(expected), expected.Hash(), payloads[height-1])
		require.NoError(t, err)
		require.NoError(t, chain.BackfillBlocks([]*execution.Block{decoded}))
		require.NoError(t, errors.Join(readAll()...))
		for _, source := range []*execution.Chain{chain, h.Chain} { // Only the second has the block in memory.
			encoding, err := source.GetEncodedBlock(height)
			require.NoError(t, err)
			require.Equal(t, execution.EncodeBlock(expected), encoding)
		}
	}
	_, found, err := chain.GetTransactionLocation(common.Hash{1})
	require.NoError(t, err)
	require.False(t, found)
}

func TestImportIsAtomicUnderDiskFaults(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	payloads := extendChain(h, 4)
	block, records := exportBlock(t, h.Chain, 3)
	useChain := func(fs vfs.FS, use func(*execution.Chain) error) error {
		config := h.Config
		config.FS, config.Directory = fs, "/chain"
		chain, err := execution.Open(config)
		if err != nil {
			return err
		}
		return errors.Join(use(chain), chain.Close())
	}
	crashtest.Run(t, crashtest.Subject{
		MaxCaseCount: 100,
		Write: func(fs vfs.FS, confirm func(step int)) error {
			return useChain(fs, func(chain *execution.Chain) error {
				err := importBlock(chain, block, records)
				if err == nil {
					confirm(3)
				}
				return err
			})
		},
		Verify: func(t *testing.T, fs vfs.FS, confirmedStep int) error {
			return useChain(fs, func(chain *execution.Chain) error {
				require.GreaterOrEqual(t, int(chain.Head().Load().Height()), confirmedStep)
				for _, payload := range payloads[chain.Head().Load().Height():] {
					if _, err := chain.Execute(t.Context(), payload); err != nil {
						return err
					}
				}
				requireEqualBlocks(t, h.Chain.Head().Load(), chain.Head().Load())
				return nil
			})
		},
	})
}

func TestDecodeBlockAcceptsNoChangedByte(t *testing.T) {
	h := newHarness(t)
	for _, expected := range executeLoggingBlocks(h)[1:4] {
		payload := &protocol.SealedPayload{Payload: protocol.Payload{PayloadHeader: expected.Payload}, Hash: expected.PayloadHash()}
		payload.Transactions = make([][]byte, len(expected.Transactions()))
		encoding := execution.EncodeBlock(expected)
		decoded, err := h.Chain.DecodeBlock(encoding, expected.Hash(), payload)
		require.NoError(t, err)
		requireEqualBlocks(t, expected, decoded)
		for offset := range encoding {
			changed := slices.Clone(encoding)
			changed[offset] ^= 1
			_, err := h.Chain.DecodeBlock(changed, expected.Hash(), payload)
			require.ErrorIs(t, err, errkind.ErrInvalid, "offset %d", offset)
		}
	}
}

func TestDecodeBlockCountsItemsBeforeItAllocatesThem(t *testing.T) {
	const itemCount = 100_000
	h := newHarness(t)
	expected := h.ExecuteBlock(h.External.MineBlock(h.External.Genesis), h.SignCall(h.Accounts[0], nil, nil))
	transactions := slices.Repeat(types.Transactions{types.NewTx(&types.LegacyTx{})}, itemCount)
	receipts := slices.Repeat([]*types.ReceiptForStorage{{}}, itemCount)
	for _, fields := range [][]any{{expected.Header(), transactions, receipts}, {expected.Header(), expected.Transactions(), receipts}} {
		encoding := protocol.MustEncodeRLP(fields)
		allocationCount := testing.AllocsPerRun(1, func() {
			_, err := h.Chain.DecodeBlock(encoding, expected.Hash(), h.GetHeadPayload())
			require.ErrorIs(t, err, errkind.ErrInvalid)
		})
		require.Less(t, allocationCount, float64(itemCount))
	}
}

func FuzzDecodeBlock(f *testing.F) {
	h := executiontest.NewHarness(f)
	expected := h.ExecuteBlock(h.External.MineBlock(h.External.Genesis), h.SignCall(h.Accounts[0], nil, nil))
	payload := h.GetHeadPayload()
	costtest.AddRLPSeeds(f, execution.EncodeBlock(expected))
	inflated := *expected
	inflated.Receipts = append(types.Receipts{{Logs: slices.Repeat([]*types.Log{{}}, 50_000)}}, expected.Receipts[1:]...)
	f.Add(execution.EncodeBlock(&inflated))
	f.Fuzz(func(t *testing.T, encoding []byte) {
		var decoded *execution.Block
		if costtest.Check(t, len(encoding), func() (err error) {
			decoded, err = h.Chain.DecodeBlock(encoding, expected.Hash(), payload)
			return err
		}) == nil {
			requireEqualBlocks(t, expected, decoded)
		}
	})
}
