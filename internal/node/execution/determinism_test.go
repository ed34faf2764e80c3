package execution_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

// drawWindowLimits returns a change to rules version 4 or later whose limits include the extremes of their valid ranges.
func (g *workloadGenerator) drawWindowLimits(change *protocol.NetworkChange) {
	interval := drawElement[uint64](g.Rand, 1, 10, 100, 10_000)
	maxRate := 1 << 29 / interval
	change.RulesVersion = max(change.RulesVersion, drawElement[uint32](g.Rand, protocol.MinWindowRulesVersion, protocol.CurrentRulesVersion))
	change.Limits = protocol.BlockLimits{
		Gas: drawElement[uint64](g.Rand, 1<<24, 1<<40), TransactionCount: 64, TransactionBytes: 128 << 10,
		BlockIntervalMilliseconds: interval, WindowMilliseconds: drawElement(g.Rand, 0, 3*interval, 600_000),
		TotalWorkRate: drawElement(g.Rand, 0, 0, 1000, maxRate), SerialWorkRate: drawElement(g.Rand, 0, 0, 1000, maxRate), ByteRate: drawElement(g.Rand, 0, 0, 100, maxRate),
	}
}

// generateListPayload returns a child of the head of chain with a random timestamp, acknowledged height and turn count.
func (g *workloadGenerator) generateListPayload(t *rapid.T, chain *execution.Chain, parent *protocol.SealedPayload) *protocol.Payload {
	headState, err := chain.GetState(parent.Height)
	require.NoError(t, err)
	nonces := make(map[common.Address]uint64)
	for _, sender := range g.senders {
		nonces[sender.Address], err = headState.GetNonce(sender.Address)
		require.NoError(t, err)
	}
	payload := parent.NewChild(parent.Timestamp + drawElement[protocol.Timestamp](g.Rand, 1, 100, 1<<40))
	payload.Transactions = g.generateTransactions(t, nonces)
	if payload.RulesVersion >= protocol.MinWindowRulesVersion {
		payload.TurnCount = uint32(g.IntN(len(payload.Transactions) + 1))
		payload.AcknowledgedHeight = drawElement(g.Rand, payload.AcknowledgedHeight, payload.AcknowledgedHeight, parent.Height)
	}
	return payload
}

func TestWindowAccountingDoesNotDependOnThreadsSpeculationOrRestartsAcrossEpochs(t *testing.T) {
	t.Parallel()
	const epochCount, blocksPerEpoch = 3, 4
	h, keys := newHarness(t), protocoltest.DeriveKeys(0, 4)
	propertytest.Check(t, func(property *rapid.T) {
		g, network := newWorkloadGenerator(h, rapid.Uint64Min(1<<32).Draw(property, "seed"))
		network.InitialRulesVersion = drawElement[uint32](g.Rand, 2, 3, 4, 5)
		config := h.Config
		config.Network = network.CopyGenesisEpoch()
		serial := openInMemory(property, config, 1, 0)
		config.FS, config.ThreadCount, config.Transactions = vfs.NewMem(), 4, execution.NewTransactionCache(network)
		parallel, err := execution.Open(config)
		require.NoError(property, err)
		defer func() { require.NoError(property, parallel.Close()) }()

		parent := config.Network.GenesisPayload()
		executePayload := func(payload *protocol.Payload) *execution.Block {
			parent = payload.Seal()
			switch g.IntN(6) {
			case 0:
				require.NoError(property, parallel.Close())
				parallel, err = execution.Open(config)
				require.NoError(property, err)
			case 1, 2:
				parallel.Speculate(parent)
			}
			expected, err := serial.Execute(property.Context(), parent)
			require.NoError(property, err)
			actual, err := parallel.Execute(property.Context(), parent)
			require.NoError(property, err)
			require.Equal(property, expected.Charges, actual.Charges)
			requireEqualBlocks(property, expected, actual)
			return actual
		}
		for range epochCount {
			for range blocksPerEpoch - 1 {
				executePayload(g.generateListPayload(property, serial, parent))
			}
			epoch := protocoltest.NewEpochFixture(t, config.Network.Epochs.Latest().Load(), keys)
			last := executePayload(parent.NewLastChild(parent.Timestamp+1, epoch.SignChange(keys, g.drawWindowLimits)))
			require.NoError(property, config.Network.Epochs.Append(epoch.SignEnd(parent, last.Header()), nil))
		}
	})
}
