package e2e

import (
	"context"
	"crypto/sha256"
	"math"
	"math/big"
	"syscall"
	"testing"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node/execution/system"
)

// pinLag is that of a devnet.
const pinLag = 3

// addressState is what btcd's address index and UTXO set say about one address at the pin.
type addressState struct {
	values   map[pinapi.Outpoint]uint64
	spenders map[common.Hash]pinapi.Spender
	// deepValue sums the outputs with 6 confirmations.
	deepValue uint64
}

// readAddress needs the blocks above the pin to be empty, because btcd answers at its tip.
func (n *btcdNode) readAddress(text string, pinHeight uint32) addressState {
	decoded, err := address.DecodeAddress(text, &chaincfg.RegressionNetParams)
	require.NoError(n.t, err)
	transactions, err := n.SearchRawTransactionsVerbose(decoded, 0, math.MaxInt16, false, false, nil)
	require.NoError(n.t, err)
	state := addressState{values: map[pinapi.Outpoint]uint64{}, spenders: map[common.Hash]pinapi.Spender{}}
	for _, transaction := range transactions {
		if transaction.Confirmations == 0 {
			continue
		}
		txid, confirmations := common.HexToHash(transaction.Txid), uint32(transaction.Confirmations)-pinLag
		for index, input := range transaction.Vin {
			if !input.IsCoinBase() {
				id := bitcoin.NewOutputID(wire.OutPoint{Hash: bitcoin.FromDisplayOrder(common.HexToHash(input.Txid)), Index: input.Vout})
				state.spenders[common.Hash(id)] = pinapi.Spender{Txid: txid, InputIndex: uint32(index), Height: pinHeight + 1 - confirmations, Confirmations: confirmations}
			}
		}
		for _, output := range transaction.Vout {
			unspent, err := n.GetTxOut(new(bitcoin.FromDisplayOrder(txid)), output.N, false)
			require.NoError(n.t, err)
			if unspent == nil || unspent.ScriptPubKey.Address != text {
				continue
			}
			value, err := btcutil.NewAmount(unspent.Value)
			require.NoError(n.t, err)
			if state.values[pinapi.Outpoint{Txid: txid, Vout: output.N}] = uint64(value); confirmations >= 6 {
				state.deepValue += uint64(value)
			}
		}
	}
	return state
}

// requireSameAddresses mines the pin up to btcd's tip, and compares the answers of node for addresses with btcd's.
func (n *btcdNode) requireSameAddresses(node *client.Client, addresses ...string) {
	pinHash, pinHeight, err := n.GetBestBlock()
	require.NoError(n.t, err)
	for range pinLag {
		n.submitBlock(nil)
	}
	waitForStatus(n.t, node, func(status pinapi.NodeStatus) bool {
		return status.Pin.Hash == bitcoin.ToDisplayOrder(*pinHash) && *status.ScriptIndexHeight > 0
	})
	for _, text := range addresses {
		expected, actual := n.readAddress(text, uint32(pinHeight)), addressState{}
		require.NotEmpty(n.t, expected.values)
		require.EventuallyWithT(n.t, func(t *assert.CollectT) { // A starved node refuses reads at times.
			actual = readNodeAddress(n.t.Context(), t, node, text, expected)
		}, waitTimeout, pollInterval)
		require.Equal(n.t, expected, actual)
	}
}

// readNodeAddress asks for the spenders of the outputs that have one in expected.
func readNodeAddress(ctx context.Context, t require.TestingT, node *client.Client, text string, expected addressState) addressState {
	balance, err := node.GetBalance(ctx, text, 6, pinapi.AtLatest())
	require.NoError(t, err)
	state := addressState{map[pinapi.Outpoint]uint64{}, map[common.Hash]pinapi.Spender{}, balance.Value}
	for cursor := new(common.Hash); cursor != nil; {
		page, err := node.ListOutputs(ctx, text, cursor, 25, pinapi.AtLatest())
		require.NoError(t, err)
		for _, output := range page.Outputs {
			state.values[output.Outpoint] = output.Value
		}
		cursor = page.NextCursor
	}
	for id := range expected.spenders {
		answer, err := node.GetSpender(ctx, id, pinapi.AtLatest())
		require.NoError(t, err)
		if answer.Spender != nil {
			state.spenders[id] = *answer.Spender
		}
	}
	return state
}

func TestScriptQueriesMatchBtcdThroughAReorgAndReplay(t *testing.T) {
	runInParallel(t)
	btcd := startBtcd(t, "--addrindex")
	blockHashes := btcd.mineBlocks(110)
	program := sha256.Sum256(minerWitnessScript)
	minerScript := append([]byte{txscript.OP_0, txscript.OP_DATA_32}, program[:]...)
	minerAddress := lend.FormatScript(minerScript, &chaincfg.RegressionNetParams)
	d := startDevnet(t, t.TempDir(), "--validators", "1", "--external-peer", btcd.peerAddress)
	node := d.dialValidator(0)

	btcd.payAddresses(blockHashes[0], payeeAddress, minerAddress, payeeAddress)
	btcd.mineBlocks(6)
	btcd.payAddresses(blockHashes[1], payeeAddress)
	orphanedHash := btcd.mineBlocks(1)[0]
	btcd.requireSameAddresses(node, minerAddress, payeeAddress)
	sendScriptQueries(t, d, node, sha256.Sum256(minerScript), btcd.getCoinbaseID(blockHashes[1]))

	require.NoError(t, btcd.InvalidateBlock(orphanedHash))
	for range pinLag + 2 {
		btcd.submitBlock(nil)
	}
	btcd.requireSameAddresses(node, minerAddress, payeeAddress)
	sendScriptQueries(t, d, node, sha256.Sum256(minerScript), btcd.getCoinbaseID(blockHashes[0]))

	require.NoError(t, d.stop(syscall.SIGTERM))
	runProgram(t, "pinchain", "replay", "--config", d.getConfigPath(0))
}

func (n *btcdNode) getCoinbaseID(blockHash *chainhash.Hash) bitcoin.OutputID {
	block, err := n.GetBlock(blockHash)
	require.NoError(n.t, err)
	return bitcoin.NewOutputID(wire.OutPoint{Hash: block.Transactions[0].TxHash()})
}

// sendScriptQueries puts each query in a block, whose hash then covers the answer.
func sendScriptQueries(t *testing.T, d *runningDevnet, node *client.Client, scriptHash [32]byte, spent bitcoin.OutputID) {
	key, err := crypto.LoadECDSA(d.directory.AccountKeyPath("0"))
	require.NoError(t, err)
	binding, sender := contracts.NewIExternalChain(), bind.NewKeyedTransactor(key, big.NewInt(devnet.ChainID))
	sender.NoSend = true
	for _, input := range [][]byte{binding.PackGetBalance(scriptHash, 6), binding.PackListOutputs(scriptHash, [32]byte{}, 100), binding.PackGetSpender(spent)} {
		var transaction *types.Transaction
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			transaction, err = bind.Transact(binding.Instance(node, system.Address), sender, input)
			require.NoError(t, err)
		}, waitTimeout, pollInterval)
		var receipt *types.Receipt
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			receipt, err = node.SendTransactionVerified(t.Context(), transaction)
			require.NoError(collect, err)
		}, waitTimeout, pollInterval)
		require.Equal(t, types.ReceiptStatusSuccessful, receipt.Status)
	}
}
