package rpc

import (
	"context"
	"encoding/json"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
)

func TestRevertIsReservedBeforeItLeavesItsWorker(t *testing.T) {
	node := startNode(t)
	const reasonBytes, jsonBytesPerByte = 1 << 20, len(`\u0000`) + len("00")
	data := slices.Concat(crypto.Keccak256([]byte("Error(string)"))[:4], encodeWord(32).Bytes(), encodeWord(reasonBytes).Bytes(), make([]byte, reasonBytes))
	reservedBytes := make(chan int64, 1)
	require.NoError(t, node.server.RegisterAPI("test", scanAPI(func(ctx context.Context) (json.RawMessage, error) {
		defer func() { reservedBytes <- node.server.GetMemoryUsage() }()
		return node.server.serveLookup(ctx, func(snapshot) (any, error) { return nil, &execution.RevertError{Data: data} })
	})))
	_, err := node.callMethod("test_scan")
	requireCode(t, pinapi.CodeReverted, "execution reverted: \x00", err)
	var detailed ethrpc.DataError
	require.ErrorAs(t, err, &detailed)
	require.Equal(t, hexutil.Encode(data), detailed.ErrorData())
	require.Greater(t, <-reservedBytes, int64(reasonBytes*jsonBytesPerByte))
}
