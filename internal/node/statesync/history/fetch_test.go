package history

import (
	"context"
	"flag"
	"math/big"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

var loggingTransactionCount = flag.Uint64("history.transactions", 4, "transactions of 2 MB of logs in one block; the default gas limit fits 71")

func TestBlockThatSpendsAllGasOnLogsIsServedWithinTheLimits(t *testing.T) {
	t.Parallel()
	const logBytes = 100_000
	logger, code := common.Address{0xaa}, program.New()
	for range params.MaxTxGas / params.LogDataGas / logBytes {
		code.Push(logBytes).Push(0).Op(vm.LOG0)
	}
	h := newHarness(t, func(genesis *protocol.Genesis) {
		genesis.Limits = protocol.BlockLimits{Gas: *loggingTransactionCount * params.MaxTxGas, TransactionCount: 128, TransactionBytes: 128 << 10}
		genesis.Accounts = append(genesis.Accounts, protocol.Account{Address: logger, Code: code.Bytes()})
	})
	var transactions [][]byte
	for nonce := range *loggingTransactionCount {
		transactions = append(transactions, h.Source.SignTransaction(h.Source.Accounts[0], &types.DynamicFeeTx{
			Nonce: nonce, Gas: params.MaxTxGas, GasFeeCap: big.NewInt(executiontest.GasFeeCap), To: &logger,
		}))
	}
	unmetered := h.Source.NewPayload(h.Source.GetHeadPayload(), nil, transactions...)
	unmetered.RulesVersion = 1
	payload := unmetered.Seal()
	expected := h.Source.ExecutePayload(payload)
	require.Greater(t, uint64(len(execution.EncodeBlock(expected))), h.Source.Network.Limits.Gas/params.LogDataGas*9/10)

	// At this rate the block takes far longer than a request's timeout.
	for _, keeper := range h.servers {
		keeper.server.peerHistoryLimiters[len(h.servers)].SetLimit(rate.Limit(1 << 10))
	}
	h.cluster.Start()
	heights := gaps.Range{First: 1, Last: 1}
	require.Eventually(t, func() bool { return len(h.joiner.config.Mesh.ListConnectedPeers()) > 0 }, waitTimeout, 10*time.Millisecond)
	blocks, err := h.joiner.fetchBlocks(t.Context(), heights, expected.Hash(), func(protocol.Height) (*protocol.SealedPayload, error) { return payload, nil })
	require.NoError(t, err)
	require.Equal(t, expected.Hash(), blocks[0].Hash())

	s, request := h.servers[0].server, protocol.MustEncodeRLP(historyRequest{Kind: kindBlock, Heights: heights})
	s.peerHistoryLimiters[1].SetLimit(rate.Limit(1 << 10))
	s.historyLimiter.SetLimit(rate.Inf)
	_, err = s.serveHistory(1, request)
	require.NoError(t, err)
	_, err = s.serveHistory(1, request)
	require.ErrorIs(t, err, errkind.ErrUnavailable, "the first reply is charged to the peer")
}

func TestFrameFitsTheLargestBlockOfTheDefaultGenesis(t *testing.T) {
	network := protocoltest.NewFixture(t, executiontest.ValidatorCount).Network
	require.Less(t, getMaxHistoryReplyBytes(network), p2p.MaxFrameBytes)
}

// truncatingService has a validator 0 that sends one item for each request, and a validator 1 that sends all.
type truncatingService struct {
	peerfetch.Mesh
	items         [][]byte
	isHonestReady bool
}

func (*truncatingService) ListConnectedPeers() []quorum.ValidatorIndex {
	return []quorum.ValidatorIndex{0, 1}
}

func (s *truncatingService) Request(_ context.Context, to quorum.ValidatorIndex, _ []byte) ([]byte, error) {
	if to == 0 {
		return protocol.MustEncodeRLP(s.items[:1]), nil
	}
	if !s.isHonestReady {
		return nil, errkind.ErrUnavailable
	}
	return protocol.MustEncodeRLP(s.items), nil
}

func TestValidatorThatSendsShortHistoryRepliesLosesItsRank(t *testing.T) {
	t.Parallel()
	const blockCount = 5
	h := newHarness(t)
	h.ExtendSource(blockCount)
	heights := gaps.Range{First: 1, Last: blockCount}
	items, err := h.servers[0].server.readHistoryItems(historyRequest{kindHeader, heights})
	require.NoError(t, err)
	service := &truncatingService{Mesh: h.joiner.config.Mesh, items: items}
	// The simulated clock prevents hedged requests.
	synctest.Test(t, func(t *testing.T) {
		h.joiner.historyFetcher = peerfetch.New(service, service)
		countFetchedHeaders := func() int {
			headers, err := h.joiner.fetchHeaders(t.Context(), heights, h.Source.Chain.Head().Load().Hash())
			require.NoError(t, err)
			return len(headers)
		}
		for range 20 {
			require.Equal(t, 1, countFetchedHeaders())
		}
		service.isHonestReady = true
		countFetchedHeaders() // The ranks may be equal.
		for range 20 {
			require.Equal(t, blockCount, countFetchedHeaders())
		}
	})
}
