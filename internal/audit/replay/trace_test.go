package replay

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/node/execution/precompile"
	"github.com/pinchain/pinchain/internal/protocol"
)

func packAnswer(t *testing.T, methodName string, results ...any) []byte {
	contractABI, err := contracts.IExternalChainMetaData.ParseABI()
	require.NoError(t, err)
	encoding, err := contractABI.Methods[methodName].Outputs.Pack(results...)
	require.NoError(t, err)
	return encoding
}

func TestTraceKeepsTheStoredIDsOfEachCall(t *testing.T) {
	var recorder tracer
	call := precompile.Call{
		Input:  binding.PackSumStoredSpendable(common.Address{1}, common.Hash{}, 1, common.Big1),
		Output: packAnswer(t, "sumStoredSpendable", common.Big0, common.Big0), StoredIDs: make([]common.Hash, 1),
	}
	expectedIDs := []common.Hash{{1}, {2}}
	for _, call.StoredIDs[0] = range expectedIDs { // The precompile reuses its buffer.
		recorder.recordCall(common.Hash{}, call)
	}
	var trace strings.Builder
	require.NoError(t, recorder.writeQueries(&trace, protocol.PayloadHeader{}))
	lines := strings.Split(trace.String(), "\n")
	for index, id := range expectedIDs {
		require.Contains(t, lines[index], id.Hex())
	}
}

func TestTraceFormatsAListOfOutputs(t *testing.T) {
	id, txid := common.Hash{1}, common.Hash{2}
	for _, count := range []uint8{1, 100} {
		_, queries, err := decodeCall(precompile.Call{
			Input:  binding.PackListOutputs(common.Hash{}, common.Hash{}, count),
			Output: packAnswer(t, "listOutputs", []contracts.IExternalChainListedOutput{{OutputId: id, Txid: txid, Value: 7}}, common.Hash{}),
		})
		require.NoError(t, err)
		encoding, err := json.Marshal(queries)
		require.NoError(t, err)
		require.JSONEq(t, fmt.Sprintf(`[{"arguments":{"scriptHash":%[1]q,"cursor":%[1]q,"count":%d},"answer":{"nextCursor":%[1]q,"outputs":[
			{"outputId":%[3]q,"txid":%q,"vout":0,"value":7,"height":0,"confirmations":0,"coinbase":false}]}}]`, common.Hash{}, count, id, txid), string(encoding))
	}
}
