package rpc

import (
	"context"
	"encoding/json"
	"math/big"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"unicode/utf8"

	"github.com/ethereum/go-ethereum/common"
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
	data := newRevert(make([]byte, reasonBytes)).Data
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

func newRevert(reason []byte) *execution.RevertError {
	return &execution.RevertError{Data: slices.Concat(crypto.Keccak256([]byte("Error(string)"))[:4], encodeWord(32).Bytes(), common.BigToHash(big.NewInt(int64(len(reason)))).Bytes(), reason)}
}

func TestRevertAllocatesAtMostItsReservation(t *testing.T) {
	revert := newRevert(make([]byte, 1<<20))
	var before, after runtime.MemStats
	runtime.GC()
	runtime.GC() // Empties the buffer pool of encoding/json.
	runtime.ReadMemStats(&before)
	reply := newRevertReply(revert)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2*len(reply.encoding)))
}

func TestRevertEncodingEqualsThatOfTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	fragments := []string{"a", "\x00", "\n", "\x1f", "\x7f", `"`, `\`, "<", "é", "\u2028", "\U0001F600", "\x80", "\xf0", "\ufffd"}
	for length := range 200 {
		var reason []byte
		for range length {
			reason = append(reason, fragments[random.IntN(len(fragments))]...)
		}
		revert := newRevert(reason)
		expected := mustSucceed(json.Marshal(map[string]any{"code": pinapi.CodeReverted, "message": revert.Error(), "data": hexutil.Bytes(revert.Data)}))(t)
		encoding := newRevertReply(revert).encoding
		require.True(t, utf8.Valid(encoding))
		require.Len(t, encoding, cap(encoding))
		require.JSONEq(t, string(expected), string(encoding))
	}
}
