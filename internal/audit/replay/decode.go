package replay

import (
	"encoding/binary"
	"math/big"
	"reflect"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/node/execution/precompile"
)

const (
	// outpointBytes is an item of getOutputBatch: the txid, then vout big-endian.
	outpointBytes = common.HashLength + 4
	bitsPerWord   = 8 * common.HashLength
)

// fields is a JSON object whose keys are names in IExternalChain.sol.
type fields map[string]any

// query is a single call, or one item of a batch in the form of the corresponding single call.
type query struct {
	Arguments fields `json:"arguments"`
	Answer    any    `json:"answer,omitempty"`
	Revert    string `json:"revert,omitempty"`
}

// decodeCall depends only on the public ABI, so it shows the answer as the contract received it.
func decodeCall(call precompile.Call) (methodName string, queries []query, err error) {
	contractABI, err := contracts.IExternalChainMetaData.ParseABI()
	if err != nil {
		return "", nil, err
	}
	method, err := contractABI.MethodById(call.Input)
	if err != nil {
		return "", nil, err
	}
	encodedArguments := call.Input[len(method.ID):]
	if call.IsReverted {
		// The arguments stay encoded, because they may be out of range for their types.
		reason, err := abi.UnpackRevert(call.Output)
		return method.Name, []query{{Arguments: fields{"encoded": hexutil.Bytes(encodedArguments)}, Revert: reason}}, err
	}
	arguments, err := method.Inputs.Unpack(encodedArguments)
	if err != nil {
		return "", nil, err
	}
	results, err := method.Outputs.Unpack(call.Output)
	if err != nil {
		return "", nil, err
	}
	return method.Name, listQueries(method, arguments, results, call.StoredIDs), nil
}

func listQueries(method *abi.Method, arguments, results []any, storedIDs []common.Hash) (queries []query) {
	addQuery := func(arguments fields, answer any) {
		queries = append(queries, query{Arguments: arguments, Answer: answer})
	}
	switch method.Name {
	case "getOutputBatch":
		for outpoint := range slices.Chunk(arguments[0].([]byte), outpointBytes) {
			vout := binary.BigEndian.Uint32(outpoint[common.HashLength:])
			addQuery(fields{"txid": common.Hash(outpoint), "vout": vout}, unpackOutput(results[0].([][32]byte), len(queries)))
		}
	case "getOutputByIdBatch":
		for index, id := range arguments[0].([][32]byte) {
			addQuery(fields{"outputId": common.Hash(id)}, unpackOutput(results[0].([][32]byte), index))
		}
	case "isUnspentBatch":
		for index, id := range arguments[0].([][32]byte) {
			addQuery(fields{"outputId": common.Hash(id)}, results[0].([]*big.Int)[index/bitsPerWord].Bit(index%bitsPerWord) == 1)
		}
	case "getConfirmationsBatch":
		for index, txid := range arguments[0].([][32]byte) {
			confirmations := results[0].([]*big.Int)[index].Uint64()
			addQuery(fields{"txid": common.Hash(txid)}, fields{"confirmations": confirmations, "found": confirmations > 0})
		}
	case "sumStoredSpendable":
		for index, id := range storedIDs {
			addQuery(fields{"outputId": id, "minConfirmations": formatValue(arguments[3])},
				fields{"excluded": results[1].(*big.Int).Bit(index) == 1, "value": formatValue(results[0])})
		}
	default:
		answer := formatValue(results[0])
		if len(results) > 1 {
			answer = formatValues(method.Outputs, results)
		}
		addQuery(formatValues(method.Inputs, arguments), answer)
	}
	return queries
}

// unpackOutput decodes the answer at index, in the layout of IExternalChain.getOutputBatch.
func unpackOutput(packed [][32]byte, index int) fields {
	summary := packed[2*index]
	return fields{
		"coinbase":      summary[10] == 1,
		"status":        bitcoin.Status(summary[11]).String(),
		"spentHeight":   binary.BigEndian.Uint32(summary[12:]),
		"confirmations": binary.BigEndian.Uint32(summary[16:]),
		"height":        binary.BigEndian.Uint32(summary[20:]),
		"value":         binary.BigEndian.Uint64(summary[24:]),
		"scriptHash":    common.Hash(packed[2*index+1]),
	}
}

func formatValues(parameters abi.Arguments, values []any) fields {
	formatted := fields{}
	for index, parameter := range parameters {
		formatted[parameter.Name] = formatValue(values[index])
	}
	return formatted
}

// formatValue converts a value that package abi unpacked to its form in the trace.
func formatValue(value any) any {
	switch value := value.(type) {
	case [32]byte:
		return common.Hash(value)
	case []byte:
		return hexutil.Bytes(value)
	case *big.Int:
		return (*hexutil.Big)(value)
	}
	switch composite := reflect.ValueOf(value); composite.Kind() {
	case reflect.Slice:
		elements := make([]any, composite.Len())
		for index := range elements {
			elements[index] = formatValue(composite.Index(index).Interface())
		}
		return elements
	case reflect.Struct:
		formatted := fields{}
		for field, member := range composite.Fields() {
			if name := field.Tag.Get("json"); name == "status" { // The ABI has no enum types.
				formatted[name] = bitcoin.Status(member.Interface().(uint8)).String()
			} else {
				formatted[name] = formatValue(member.Interface())
			}
		}
		return formatted
	default:
		return value
	}
}
