// Package lendtest runs Dolmen Lend on the real execution layer and precompile, over test chains.
package lendtest

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/protocol"
)

// SpentWindow is short, so that tests can mine past it.
const SpentWindow = 20

// Node is a lend.Node that executes each transaction in a block of its own, and answers calls
// at the requested height. It builds no receipt proofs. Only the test's goroutine may use it.
type Node struct {
	*executiontest.Harness
	// Pin is the pin of the head.
	Pin *bitcointest.Block

	t                   testing.TB
	verifier            *client.Verifier
	firstRetainedHeight uint64
}

// NewNode returns a Node whose pin is high enough for bitcointest.Chain.NewPayment.
func NewNode(t testing.TB) *Node { return NewNodeWithSpentWindow(t, SpentWindow) }

// NewNodeWithSpentWindow is NewNode with a spent window of blockCount.
func NewNodeWithSpentWindow(t testing.TB, blockCount uint32) *Node {
	t.Helper()
	return NewCustomNode(t, func(genesis *protocol.Genesis) { genesis.External.SpentWindow = blockCount })
}

// NewCustomNode is NewNode with the genesis that editGenesis makes of the default one.
func NewCustomNode(t testing.TB, editGenesis func(*protocol.Genesis)) *Node {
	t.Helper()
	harness := executiontest.NewHarness(t, editGenesis)
	genesisPath := filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, configfile.WriteJSON(genesisPath, &harness.Network.Genesis, 0o600))
	verifier, err := client.LoadVerifier(genesisPath)
	require.NoError(t, err)
	node := &Node{Harness: harness, Pin: harness.External.Genesis, t: t, verifier: verifier}
	node.MineBlocks(int(harness.External.Params.CoinbaseMaturity))
	return node
}

// Verifier implements lend.Node.
func (n *Node) Verifier() *client.Verifier { return n.verifier }

// resolveHeight takes nil for the head.
func (n *Node) resolveHeight(height *big.Int) protocol.Height {
	if height == nil {
		return n.Chain.Head().Load().Height()
	}
	return protocol.Height(height.Uint64())
}

// CallContract implements lend.Node.
func (n *Node) CallContract(ctx context.Context, message ethereum.CallMsg, height *big.Int) ([]byte, error) {
	state, err := n.Chain.GetState(n.resolveHeight(height))
	if err != nil {
		return nil, err
	}
	output, err := state.Call(ctx, message)
	return output, convertToRPCError(err)
}

// EstimateGas implements lend.Node.
func (n *Node) EstimateGas(ctx context.Context, message ethereum.CallMsg) (uint64, error) {
	gas, err := n.GetHeadState().EstimateGas(ctx, message)
	return gas, convertToRPCError(err)
}

// SuggestGasTipCap implements lend.Node.
func (*Node) SuggestGasTipCap(context.Context) (*big.Int, error) { return big.NewInt(1), nil }

// HeaderByNumber implements lend.Node.
func (n *Node) HeaderByNumber(context.Context, *big.Int) (*types.Header, error) {
	return n.Chain.Head().Load().Header(), nil
}

// PendingNonceAt implements lend.Node.
func (n *Node) PendingNonceAt(_ context.Context, account common.Address) (uint64, error) {
	return n.GetHeadState().GetNonce(account)
}

// StorageAt implements lend.Node.
func (n *Node) StorageAt(_ context.Context, account common.Address, key common.Hash, _ *big.Int) ([]byte, error) {
	word, err := n.GetHeadState().GetStorage(account, key)
	return word[:], err
}

// BalanceAt is client.Client.BalanceAt.
func (n *Node) BalanceAt(_ context.Context, account common.Address, _ *big.Int) (*big.Int, error) {
	balance, err := n.GetHeadState().GetBalance(account)
	return balance.ToBig(), err
}

// SendTransactionVerified implements lend.Node.
func (n *Node) SendTransactionVerified(_ context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	raw, err := transaction.MarshalBinary()
	if err != nil {
		return nil, err
	}
	block := n.ExecuteBlock(nil, raw)
	if len(block.Skipped) != 0 {
		return nil, fmt.Errorf("transaction left out: %w", block.Skipped[0].Reason)
	}
	return block.Receipts[0], nil
}

// ExecuteCalls sends one transaction for each of inputs from the account at senderIndex, all in one
// block, and returns their receipts. A nil recipient creates contracts.
func (n *Node) ExecuteCalls(senderIndex int, recipient *common.Address, inputs ...[]byte) types.Receipts {
	n.t.Helper()
	sender := n.Accounts[senderIndex]
	var err error
	sender.Nonce, err = n.GetHeadState().GetNonce(sender.Address)
	require.NoError(n.t, err)
	var transactions [][]byte
	for _, input := range inputs {
		transactions = append(transactions, n.SignCall(sender, recipient, input))
	}
	block := n.ExecuteBlock(nil, transactions...)
	require.Empty(n.t, block.Skipped)
	return block.Receipts
}

// rpcRevertError has the code and data with which JSON-RPC reports a revert.
type rpcRevertError struct{ *execution.RevertError }

func (rpcRevertError) ErrorCode() int   { return 3 }
func (e rpcRevertError) ErrorData() any { return hexutil.Encode(e.Data) }

func convertToRPCError(err error) error {
	if revert, ok := errors.AsType[*execution.RevertError](err); ok {
		return rpcRevertError{revert}
	}
	return err
}

// GetEpochProofs is client.Client.GetEpochProofs. The node stays in epoch 0.
func (*Node) GetEpochProofs(context.Context, uint64, uint64) ([]hexutil.Bytes, error) {
	return nil, nil
}

// ListEpochSources implements reconcile.PinSource.
func (n *Node) ListEpochSources() []verify.EpochSource { return []verify.EpochSource{n} }
