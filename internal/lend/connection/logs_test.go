package connection

import (
	"math/big"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

type tooManyLogsError struct{}

func (tooManyLogsError) Error() string  { return "too many logs" }
func (tooManyLogsError) ErrorCode() int { return pinapi.CodeInvalidParams }

// crowdedAPI refuses every eth_getLogs. Each of its blocks has two transactions.
type crowdedAPI struct{ genesisHash common.Hash }

func (a crowdedAPI) GetStatus() any           { return map[string]any{"genesisHash": a.genesisHash} }
func (crowdedAPI) GetLogs(any) ([]any, error) { return nil, tooManyLogsError{} }

func (crowdedAPI) GetBlockByNumber(hexutil.Uint64, bool) any {
	return map[string]any{"transactions": []common.Hash{{1}, {2}}}
}

func (crowdedAPI) GetTransactionReceipt(hash common.Hash) *types.Receipt {
	return &types.Receipt{TxHash: hash, Logs: []*types.Log{
		{Address: common.Address{1}, Topics: []common.Hash{{1}}, TxHash: hash},
		{Address: common.Address{1}, Topics: []common.Hash{{2}}},
		{Address: common.Address{2}, Topics: []common.Hash{{1}}},
		{Address: common.Address{1}, Topics: []common.Hash{}},
	}}
}

func TestBlockWithTooManyLogsIsReadFromItsReceipts(t *testing.T) {
	node, api := lendtest.NewNode(t), rpc.NewServer()
	for _, namespace := range []string{"eth", "pin"} {
		require.NoError(t, api.RegisterName(namespace, crowdedAPI{node.Verifier().GenesisHash()}))
	}
	server := httptest.NewServer(api)
	defer server.Close()
	group, err := DialGroup([]string{server.URL}, node.Verifier())
	require.NoError(t, err)
	defer group.Close()
	query := ethereum.FilterQuery{FromBlock: big.NewInt(7), ToBlock: big.NewInt(7), Addresses: []common.Address{{1}}, Topics: [][]common.Hash{{{1}, {3}}}}
	logs, err := group.FilterLogs(t.Context(), query)
	require.NoError(t, err)
	require.Len(t, logs, 2)
	require.Equal(t, []common.Hash{{1}, {2}}, []common.Hash{logs[0].TxHash, logs[1].TxHash})

	query.ToBlock = big.NewInt(8)
	_, err = group.FilterLogs(t.Context(), query)
	require.True(t, lend.HasTooManyLogs(err), "a longer range is split by the caller: %v", err)
}
