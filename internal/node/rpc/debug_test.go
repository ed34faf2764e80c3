package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"math"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/meter"
	"github.com/pinchain/pinchain/internal/node/rpc/tracer"
	"github.com/pinchain/pinchain/internal/testtools/costtest"
)

type callFrame struct {
	GasUsed hexutil.Uint64
	Error   string
	Logs    []struct{ Index hexutil.Uint }
}

func decodeResult[Result any](n *testNode, method string, parameters ...any) (result Result) {
	require.NoError(n.t, n.client.Client.Client().Call(&result, method, parameters...))
	return result
}

func TestTraceRepeatsEachTransactionAfterItsPredecessors(t *testing.T) {
	node := startNode(t)
	register := node.deployRegister()
	block := node.commitBlock(node.signCall(0, register, encodeSet(7)), node.signCall(1, register, encodeSet(0)), node.signCall(2, register, encodeSet(8)))
	node.commitBlock(node.signCall(0, register, encodeSet(9)))
	for _, receipt := range block.Receipts {
		frame := decodeResult[callFrame](node, "debug_traceTransaction", receipt.TxHash, jsonObject{"tracer": "callTracer", "tracerConfig": jsonObject{"withLog": true}})
		require.EqualValues(t, receipt.GasUsed, frame.GasUsed)
		require.Equal(t, receipt.Status == 1, frame.Error == "")
		require.Len(t, frame.Logs, len(receipt.Logs))
		for index, log := range receipt.Logs {
			require.EqualValues(t, log.Index, frame.Logs[index].Index)
		}
	}
	type accounts = map[common.Address]struct{ Storage map[common.Hash]common.Hash }
	difference := decodeResult[map[string]struct{ Pre, Post accounts }](node, "debug_traceTransaction", block.Receipts[2].TxHash,
		jsonObject{"tracer": "muxTracer", "tracerConfig": jsonObject{"prestateTracer": jsonObject{"diffMode": true}}})["prestateTracer"]
	require.Equal(t, encodeWord(7), difference.Pre[*register].Storage[common.Hash{}])
	require.Equal(t, encodeWord(8), difference.Post[*register].Storage[common.Hash{}])

	uncertified := node.executeBlock(node.signTransfer(0)).Receipts[0].TxHash
	requireCode(t, codeRefused, "not found", getError(node.callMethod("debug_traceTransaction", uncertified)))
	for _, options := range []jsonObject{{"tracer": "{result: function() {}}"}, {"tracer": "muxTracer"}, {"txIndex": "0x0"}} {
		requireCode(t, pinapi.CodeInvalidParams, "", getError(node.callMethod("debug_traceCall", jsonObject{}, "latest", options)))
	}
}

func TestTraceShowsAFailureForLackOfWork(t *testing.T) {
	node := startNode(t)
	const blsMultiplicationAddress, inputBytes = 0x0c, 160
	call := jsonObject{"to": common.BytesToAddress([]byte{blsMultiplicationAddress}), "data": make(hexutil.Bytes, inputBytes)}
	gasLimit := decodeResult[hexutil.Uint64](node, "eth_estimateGas", call) * 9 / 10
	call["gas"] = gasLimit
	requireCode(t, codeRefused, "metered work", getError(node.callMethod("eth_call", call)))
	frame := decodeResult[callFrame](node, "debug_traceCall", call, "latest", jsonObject{"tracer": "callTracer"})
	require.Equal(t, callFrame{GasUsed: gasLimit, Error: meter.ErrOutOfWork.Error()}, frame)
}

// buildLoop repeats body until the gas is exhausted.
func buildLoop(body *program.Program) []byte {
	return program.New().Op(vm.JUMPDEST).Append(body.Bytes()).Jump(0).Bytes()
}

func TestTracesStayWithinTheirReservation(t *testing.T) {
	node := startNode(t)
	register := node.deployRegister()
	code := buildLoop(program.New().Op(vm.GAS, vm.GAS, vm.SSTORE, vm.GAS, vm.GAS, vm.TSTORE, vm.GAS).Push(4).Op(vm.MSTORE).
		Push(2000).Push(0).Op(vm.KECCAK256).Push(500).Push(0).Op(vm.LOG1).Call(nil, *register, 0, 0, 3000, 0, 0))
	for _, name := range []string{"", "callTracer", "flatCallTracer", "prestateTracer", "4byteTracer", "erc7562Tracer", "keccak256PreimageTracer"} {
		reservedBytes := 0
		config := tracer.Config{Tracer: name, TracerConfig: json.RawMessage(`{"withLog":true}`), EnableMemory: true}
		recorder := mustSucceed(tracer.New(config, new(tracers.Context), execution.NewChainConfig(node.Network), func(byteCount int) error {
			reservedBytes = byteCount
			return nil
		}))(t)
		require.NoError(t, node.GetHeadState().TraceCall(t.Context(), ethereum.CallMsg{Data: code, Gas: 5_000_000}, recorder.GetHooks()))
		result := mustSucceed(recorder.GetResult())(t)
		require.Greater(t, len(result), len("{}"), name)
		require.LessOrEqual(t, len(result), reservedBytes, name)
	}
}

func TestTraceOfGigabytesIsRefusedAtTheResultLimit(t *testing.T) {
	node := startNode(t)
	call := jsonObject{"data": hexutil.Bytes(buildLoop(program.New().StaticCall(nil, 0xaa, 0, 1<<20, 0, 0).Op(vm.POP)))}
	requireCode(t, pinapi.CodeInvalidParams, "size of the result", costtest.Limit{BaseBytes: maxResultBytes}.Check(t, 0, func() error {
		return getError(node.callMethod("debug_traceCall", call, "latest", jsonObject{"tracer": "callTracer"}))
	}))
}

func TestTraceIndexesLogsWithoutThoseOfRevertedFrames(t *testing.T) {
	node := startNode(t)
	emitLog := program.New().Push0().Push0().Op(vm.LOG0).Bytes()
	reverting, succeeding := common.Address{0xaa}, common.Address{0xbb}
	overrides := map[common.Address]jsonObject{
		succeeding: {"code": hexutil.Bytes(emitLog)},
		reverting:  {"code": hexutil.Bytes(program.New().Append(emitLog).Call(nil, succeeding, 0, 0, 0, 0, 0).Push0().Push0().Op(vm.REVERT).Bytes())},
	}
	code := program.New().Append(emitLog).Call(nil, reverting, 0, 0, 0, 0, 0).Append(emitLog).Call(nil, succeeding, 0, 0, 0, 0, 0).Append(emitLog)
	frame := decodeResult[callFrame](node, "debug_traceCall", jsonObject{"data": hexutil.Bytes(code.Bytes())}, "latest",
		jsonObject{"tracer": "callTracer", "tracerConfig": jsonObject{"withLog": true}, "stateOverrides": overrides})
	require.Equal(t, []struct{ Index hexutil.Uint }{{0}, {1}, {3}}, frame.Logs)
}

func TestTraceStopsInCodeWithoutJumps(t *testing.T) {
	node := startNode(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	recorder := mustSucceed(tracer.New(tracer.Config{}, new(tracers.Context), execution.NewChainConfig(node.Network), func(int) error { return nil }))(t)
	hooks, opcodeCount := recorder.GetHooks(), 0
	hooks.OnOpcode = func(uint64, byte, uint64, uint64, tracing.OpContext, []byte, int, error) {
		opcodeCount++
		cancel()
	}
	err := node.GetHeadState().TraceCall(ctx, ethereum.CallMsg{Data: bytes.Repeat([]byte{byte(vm.JUMPDEST)}, 1000)}, hooks)
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 1, opcodeCount)
}

func TestTracersAcceptEveryOpcodeWithMissingOrExtremeOperands(t *testing.T) {
	node := startNode(t)
	members := jsonObject{}
	for _, name := range []string{"callTracer", "flatCallTracer", "prestateTracer", "4byteTracer", "erc7562Tracer", "keccak256PreimageTracer"} {
		members[name] = jsonObject{}
	}
	prefixes := [][]byte{nil, program.New().Push(1).Bytes()}
	for _, operand := range []*big.Int{big.NewInt(math.MaxInt64), new(big.Int).SetUint64(math.MaxUint64), common.MaxHash.Big()} {
		prefixes = append(prefixes, bytes.Repeat(program.New().Push(operand).Bytes(), 7))
	}
	for _, prefix := range prefixes {
		for opcode := range 256 {
			code := append(hexutil.Bytes(slices.Clone(prefix)), byte(opcode))
			for _, options := range []jsonObject{{"tracer": "muxTracer", "tracerConfig": members}, {}} {
				require.NoError(t, getError(node.callMethod("debug_traceCall", jsonObject{"data": code}, "latest", options)), code.String())
			}
		}
	}
}
