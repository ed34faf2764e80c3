package precompile_test

import (
	"bytes"
	"encoding/binary"
	"math/big"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
)

const (
	pinMovedAt  = 1_700_000_123
	spentWindow = 1024
)

// reference answers one call with go-ethereum's reflective codec and the compiled ABI.
type reference struct {
	t     require.TestingT
	view  bitcoin.ScriptView
	state fixtureState

	output       []byte
	revertReason string
	lookupCount  uint64
}

func (f *fixture) computeReference(t require.TestingT, input []byte) *reference {
	malformed := &reference{revertReason: "malformed input"}
	compiled := binding.GetABI()
	method, err := compiled.MethodById(input)
	if err != nil {
		return malformed
	}
	arguments, err := method.Inputs.Unpack(input[4:])
	if err != nil {
		return malformed
	}
	if canonical, err := method.Inputs.Pack(arguments...); err != nil || !bytes.Equal(canonical, input[4:]) {
		return malformed
	}
	r := &reference{t: t, view: f.view, state: fixtureState{storage: f.storedIDs}}
	if results := r.computeResults(method.Name, arguments); r.revertReason == "" {
		r.output, err = method.Outputs.Pack(results...)
		require.NoError(t, err)
	}
	return r
}

func (r *reference) computeResults(method string, arguments []any) []any {
	switch method {
	case "getOutput":
		return []any{convertOutput(r.lookUpOutpoint(arguments[0].([32]byte), arguments[1].(uint32)))}
	case "getOutputById":
		return []any{convertOutput(r.lookUpID(arguments[0].([32]byte)))}
	case "isUnspent":
		return []any{r.lookUpID(arguments[0].([32]byte)).Status == bitcoin.StatusUnspent}
	case "getConfirmations":
		confirmations := r.lookUpConfirmations(arguments[0].([32]byte))
		return []any{confirmations, confirmations != 0}
	case "getOutputBatch":
		return []any{r.computeOutpointBatch(arguments[0].([]byte))}
	case "sumStoredSpendable":
		return r.computeStoredSum(arguments[0].(common.Address), arguments[1].([32]byte), arguments[2].(uint8), arguments[3].(*big.Int))
	case "getBalance", "listOutputs", "getSpender":
		return r.computeScriptResults(method, arguments)
	case "getPin":
		pin := r.view.Pin()
		return []any{contracts.IExternalChainPin{
			Height: uint32(pin.Height), BlockHash: common.HexToHash(pin.Hash.String()), Work: pin.Work, MovedAt: pinMovedAt, ReorgCount: 1,
		}}
	case "getPinCaughtUpAt":
		if arguments[0].(uint64) < pinMovedAt {
			return []any{uint64(pinMovedAt)}
		}
		return []any{uint64(0)}
	case "getSpentWindow":
		return []any{uint32(spentWindow)}
	case "getHeader":
		header, found := r.view.GetHeader(bitcoin.Height(arguments[0].(uint32)))
		if !found {
			r.revertReason = "height is above the pin"
		}
		var encoding bytes.Buffer
		require.NoError(r.t, header.Serialize(&encoding))
		return []any{common.HexToHash(header.BlockHash().String()), encoding.Bytes()}
	case "isOnPinnedChain":
		return []any{r.view.ContainsBlock(bitcoin.FromDisplayOrder(arguments[0].([32]byte)))}
	case "getReorg":
		if arguments[0].(uint64) != 0 {
			r.revertReason = "reorg index is out of range"
		}
		return []any{contracts.IExternalChainReorg{
			LocalHeight: 9, OldPinHash: [32]byte{31: 1}, OldPinHeight: 20, NewPinHash: [32]byte{31: 2}, NewPinHeight: 21,
			ForkHash: [32]byte{31: 3}, ForkHeight: 13, Depth: 7, Deep: true,
		}}
	case "getSuperfinalHeight":
		return []any{uint64(0)}
	}
	return []any{r.computeWordBatch(method, arguments[0].([][32]byte))}
}

func (r *reference) computeScriptResults(method string, arguments []any) []any {
	if method == "listOutputs" && (arguments[2].(uint8) < 1 || arguments[2].(uint8) > 100) {
		r.revertReason = "count is not from 1 to 100"
		return nil
	}
	r.lookupCount++
	switch key := arguments[0].([32]byte); method {
	case "getBalance":
		balance, err := r.view.GetBalance(key, arguments[1].(uint32))
		require.NoError(r.t, err)
		return []any{balance.Value, balance.OutputCount}
	case "listOutputs":
		page, err := r.view.ListOutputs(key, arguments[1].([32]byte), int(arguments[2].(uint8)))
		require.NoError(r.t, err)
		var outputs []contracts.IExternalChainListedOutput
		for _, output := range page.Outputs {
			outputs = append(outputs, contracts.IExternalChainListedOutput{
				OutputId: output.ID, Txid: common.HexToHash(output.Outpoint.Hash.String()), Vout: output.Outpoint.Index, Value: output.Value,
				Height: uint32(output.Height), Confirmations: output.Confirmations, Coinbase: output.Coinbase,
			})
		}
		return []any{outputs, [32]byte(page.NextCursor)}
	default:
		spender, err := r.view.GetSpender(key)
		require.NoError(r.t, err)
		return []any{contracts.IExternalChainSpender{
			Status: uint8(spender.Status), Txid: common.HexToHash(spender.Txid.String()), InputIndex: spender.InputIndex,
			Height: uint32(spender.Height), Confirmations: spender.Confirmations,
		}}
	}
}

func (r *reference) computeOutpointBatch(outpoints []byte) (packed [][32]byte) {
	if len(outpoints)%36 != 0 {
		r.revertReason = "malformed input"
		return nil
	}
	for outpoint := range slices.Chunk(outpoints, 36) {
		packed = append(packed, packOutput(r.lookUpOutpoint([32]byte(outpoint), binary.BigEndian.Uint32(outpoint[32:])))...)
	}
	return packed
}

func (r *reference) computeStoredSum(account common.Address, firstSlot common.Hash, count uint8, minConfirmations *big.Int) []any {
	value, excludedMask := new(big.Int), new(big.Int)
	for index := range int(count) {
		slot := common.BigToHash(new(big.Int).Add(firstSlot.Big(), big.NewInt(int64(index))))
		output := r.lookUpID(bitcoin.OutputID(r.state.GetState(account, slot)))
		isImmature := output.Coinbase && output.Confirmations < 100
		if output.Status != bitcoin.StatusUnspent || isImmature || big.NewInt(int64(output.Confirmations)).Cmp(minConfirmations) < 0 {
			excludedMask.SetBit(excludedMask, index, 1)
		} else {
			value.Add(value, new(big.Int).SetUint64(output.Value))
		}
	}
	return []any{value, excludedMask}
}

func (r *reference) computeWordBatch(method string, keys [][32]byte) any {
	var (
		packed   [][32]byte
		integers []*big.Int
	)
	for index, key := range keys {
		switch method {
		case "getOutputByIdBatch":
			packed = append(packed, packOutput(r.lookUpID(key))...)
		case "getConfirmationsBatch":
			integers = append(integers, big.NewInt(int64(r.lookUpConfirmations(key))))
		case "isUnspentBatch":
			if index%256 == 0 {
				integers = append(integers, new(big.Int))
			}
			if word := integers[index/256]; r.lookUpID(key).Status == bitcoin.StatusUnspent {
				word.SetBit(word, index%256, 1)
			}
		}
	}
	if method == "getOutputByIdBatch" {
		return packed
	}
	return integers
}

func (r *reference) lookUpOutpoint(txid [32]byte, vout uint32) bitcoin.Output {
	r.lookupCount++
	output, err := r.view.GetOutput(wire.OutPoint{Hash: bitcoin.FromDisplayOrder(txid), Index: vout})
	require.NoError(r.t, err)
	return output
}

func (r *reference) lookUpID(id bitcoin.OutputID) bitcoin.Output {
	r.lookupCount++
	outputs := make([]bitcoin.Output, 1)
	require.NoError(r.t, r.view.GetOutputsByID([]bitcoin.OutputID{id}, outputs))
	return outputs[0]
}

func (r *reference) lookUpConfirmations(txid [32]byte) uint32 {
	r.lookupCount++
	confirmations, err := r.view.GetConfirmations(bitcoin.FromDisplayOrder(txid))
	require.NoError(r.t, err)
	return confirmations
}

func convertOutput(output bitcoin.Output) contracts.IExternalChainOutput {
	return contracts.IExternalChainOutput{
		OutputId: output.ID, Status: uint8(output.Status), Value: output.Value, ScriptHash: output.ScriptHash,
		Height: uint32(output.Height), Confirmations: output.Confirmations, Coinbase: output.Coinbase, SpentHeight: uint32(output.SpentHeight),
	}
}

// packOutput follows the bit positions that IExternalChain.sol documents.
func packOutput(output bitcoin.Output) [][32]byte {
	summary := new(big.Int).SetUint64(output.Value)
	for firstBit, field := range map[uint]uint32{64: uint32(output.Height), 96: output.Confirmations, 128: uint32(output.SpentHeight), 160: uint32(output.Status)} {
		summary.Or(summary, new(big.Int).Lsh(big.NewInt(int64(field)), firstBit))
	}
	if output.Coinbase {
		summary.SetBit(summary, 168, 1)
	}
	return [][32]byte{common.BigToHash(summary), output.ScriptHash}
}
