package monitor

import (
	"context"
	"errors"
	"math/big"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// mockValidator serves empty blocks. Its height starts at fetchBatchLength and rises with each poll.
type mockValidator struct {
	isPaused, isOverloaded, hasLostBlocks bool

	genesisHash common.Hash
	pollCount   atomic.Uint64
}

func (v *mockValidator) GetStatus(ctx context.Context) pinapi.NodeStatus {
	if v.isPaused {
		<-ctx.Done()
	}
	return pinapi.NodeStatus{GenesisHash: v.genesisHash, CertifiedHeight: fetchBatchLength + v.pollCount.Add(1)}
}

func (v *mockValidator) BlockNumber() hexutil.Uint64 {
	return hexutil.Uint64(fetchBatchLength + v.pollCount.Load())
}

func (v *mockValidator) GetBlockByNumber(height rpc.BlockNumber, _ bool) (any, error) {
	switch {
	case v.isOverloaded:
		return nil, errors.New("overloaded")
	case v.hasLostBlocks:
		return nil, nil
	}
	return &types.Header{Number: big.NewInt(height.Int64()), Difficulty: common.Big0, TxHash: types.EmptyTxsHash, UncleHash: types.EmptyUncleHash}, nil
}

func (*mockValidator) GetHeaders(firstHeight int64, _ uint64) []hexutil.Bytes {
	return []hexutil.Bytes{protocol.MustEncodeRLP(&types.Header{Number: big.NewInt(firstHeight)})}
}

func (*mockValidator) GetBlockReceipts(rpc.BlockNumberOrHash) types.Receipts { return types.Receipts{} }

func (*mockValidator) GetBlockSummaries(firstHeight, _ uint64) []pinapi.BlockSummary {
	return []pinapi.BlockSummary{{TimestampMs: firstHeight}}
}

func (*mockValidator) GetReorgs(_, _ uint64) []pinapi.Reorg {
	return []pinapi.Reorg{{LocalHeight: 1}, {LocalHeight: 1 << 40}}
}

// newMonitor returns a monitor of validators, and a function that completes and scans its record.
func newMonitor(t *testing.T, validators ...*mockValidator) (*Monitor, func(...record.Visitor)) {
	network, recordPath := protocoltest.NewFixture(t, len(validators)).Network, filepath.Join(t.TempDir(), "record")
	writer, err := record.Create(recordPath)
	require.NoError(t, err)
	config := Config{
		GenesisPath: filepath.Join(t.TempDir(), "genesis.json"), Writer: writer,
		GetSimulatorStatus: func(context.Context) (record.SimulatorStatus, error) {
			return record.SimulatorStatus{IsSplit: true}, nil
		},
	}
	require.NoError(t, configfile.WriteJSON(config.GenesisPath, &network.Genesis, 0o600))
	for _, validator := range validators {
		validator.genesisHash = network.GenesisHash
		handler := rpc.NewServer()
		require.NoError(t, errors.Join(handler.RegisterName("eth", validator), handler.RegisterName("pin", validator)))
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		config.URLs = append(config.URLs, server.URL)
	}
	monitor, err := New(config)
	require.NoError(t, err)
	t.Cleanup(monitor.Close)
	return monitor, func(visitors ...record.Visitor) {
		require.NoError(t, writer.Close())
		require.NoError(t, record.Scan([]string{recordPath}, visitors...))
	}
}

func TestRunRecordsPausedValidatorAndKeepsPollingOthers(t *testing.T) {
	monitor, scanRecord := newMonitor(t, &mockValidator{isPaused: true}, &mockValidator{})
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	group.Go(func() error { return monitor.Run(ctx) })
	require.Eventually(t, func() bool {
		statuses := monitor.GetStatuses()
		return statuses[0].Error != "" && statuses[1].CertifiedHeight > fetchBatchLength+5
	}, time.Minute, pollSpacing)
	cancel()
	require.NoError(t, group.Wait())

	var statuses []*record.ValidatorStatus
	var simulatorStatuses []*record.SimulatorStatus
	scanRecord(record.Collect(&statuses), record.Collect(&simulatorStatuses))
	require.True(t, slices.ContainsFunc(statuses, (*record.ValidatorStatus).IsServing))
	require.True(t, slices.ContainsFunc(statuses, func(status *record.ValidatorStatus) bool { return status.Validator == 0 && status.Error != "" }))
	require.True(t, simulatorStatuses[0].IsSplit)
	require.NotZero(t, simulatorStatuses[0].Time)
}

func TestCollectBlocksFailsOverAndSkipsExcludedValidators(t *testing.T) {
	healthy := &mockValidator{}
	healthy.pollCount.Store(1)
	monitor, scanRecord := newMonitor(t, &mockValidator{isOverloaded: true}, healthy, &mockValidator{hasLostBlocks: true})
	lastHeight, err := monitor.CollectBlocks(t.Context(), []uint{2})
	require.NoError(t, err)

	var blocks []*record.Block
	var lists []*record.ReorgList
	scanRecord(record.Collect(&blocks), record.Collect(&lists))
	require.Greater(t, lastHeight, uint64(fetchBatchLength))
	require.Len(t, blocks, int(lastHeight)+1)
	for height, block := range blocks {
		require.EqualValues(t, height, block.Header.Number.Uint64())
		require.EqualValues(t, height, block.TimestampMs)
	}
	require.Equal(t, []*record.ReorgList{{Reorgs: []pinapi.Reorg{{LocalHeight: 1}}}}, lists)
}

func TestCollectBlocksReportsValidatorThatLostCertifiedBlock(t *testing.T) {
	monitor, scanRecord := newMonitor(t, &mockValidator{}, &mockValidator{hasLostBlocks: true})
	_, err := monitor.CollectBlocks(t.Context(), nil)
	require.ErrorContains(t, err, "validator 1: fetch certified block")
	scanRecord()
}
