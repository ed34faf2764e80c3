package rpc

import (
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
)

func TestScriptQueriesTakeAddressesAndHashes(t *testing.T) {
	node, ctx := startNode(t), t.Context()
	script := append([]byte{0, 20}, make([]byte, 20)...)
	address, scriptHash := lend.FormatScript(script, node.Network.ExternalParams), common.Hash(sha256.Sum256(script))
	base := node.External.MineEmptyBlocks(node.External.Genesis, 100)
	payment := node.External.NewPayment(base, wire.NewTxOut(30, script), wire.NewTxOut(500, script))
	paid := node.External.MineEmptyBlocks(node.External.MineBlock(base, payment), 2)
	before, firstID := pinapi.AtHash(node.commitPin(paid).Hash()), common.Hash(bitcoin.NewOutputID(bitcointest.GetOutpoint(payment, 0)))
	spend := bitcointest.NewTransaction([]wire.OutPoint{bitcointest.GetOutpoint(payment, 1), bitcointest.GetOutpoint(payment, 0)}, wire.NewTxOut(7, script))
	node.commitPin(node.External.MineBlock(paid, spend))
	pin := mustSucceed(node.client.GetPin(ctx, before))(t)

	for _, text := range []string{address, " " + strings.ToUpper(address), scriptHash.Hex(), strings.ToUpper(scriptHash.Hex())} {
		require.Equal(t, pinapi.BalanceAtPin{LocalHeight: 2, Pin: pin, ScriptHash: scriptHash, Value: 530, OutputCount: 2}, mustSucceed(node.client.GetBalance(ctx, text, 3, before))(t))
	}
	require.Zero(t, mustSucceed(node.client.GetBalance(ctx, address, 4, before))(t).Value)
	require.EqualValues(t, 7, mustSucceed(node.client.GetBalance(ctx, address, 0, pinapi.AtLatest()))(t).Value)

	var cursor *common.Hash
	for vout := range uint32(2) {
		outpoint := pinapi.Outpoint{Txid: common.HexToHash(payment.TxHash().String()), Vout: vout}
		output := mustSucceed(node.client.GetOutputs(ctx, []pinapi.Outpoint{outpoint}, before))(t).Outputs[0]
		page := mustSucceed(node.client.ListOutputs(ctx, address, cursor, 1, before))(t)
		require.Equal(t, []pinapi.ListedOutput{{Outpoint: outpoint, Output: output}}, page.Outputs)
		cursor = page.NextCursor
	}
	require.Nil(t, cursor)
	require.Equal(t, []pinapi.ListedOutput{}, mustSucceed(node.client.ListOutputs(ctx, common.Hash{}.Hex(), nil, pinapi.MaxListedOutputs, before))(t).Outputs)

	require.Equal(t, pinapi.SpenderAtPin{LocalHeight: 2, Pin: pin, Status: pinapi.StatusUnspent}, mustSucceed(node.client.GetSpender(ctx, firstID, before))(t))
	require.Equal(t, &pinapi.Spender{Txid: common.HexToHash(spend.TxHash().String()), InputIndex: 1, Height: 104, Confirmations: 1},
		mustSucceed(node.client.GetSpender(ctx, firstID, pinapi.AtLatest()))(t).Spender)

	for text, message := range map[string]string{
		"":                    "invalid regtest address",
		address + "q":         "invalid regtest address",
		scriptHash.Hex()[:64]: "64 hex digits",
		"bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4": "does not belong",
		strings.Repeat("1", 257):                     "length of the script",
	} {
		requireCode(t, pinapi.CodeInvalidParams, message, getError(node.client.GetBalance(ctx, text, 0, before)))
	}
	for _, count := range []uint64{0, pinapi.MaxListedOutputs + 1} {
		requireCode(t, pinapi.CodeInvalidParams, "expected 1 to 100", getError(node.client.ListOutputs(ctx, address, nil, count, before)))
	}
}
