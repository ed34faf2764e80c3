package e2e

import (
	"context"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/devnet"
	"github.com/pinchain/pinchain/internal/node/execution/system"
)

func TestUnmodifiedEthclient(t *testing.T) {
	runInParallel(t)
	d := startDevnet(t, t.TempDir())
	waitForStatus(t, d.dialValidator(0), func(status pinapi.NodeStatus) bool {
		d.runCommand("sim", "mine")
		return status.SuperfinalHeight > 0
	})
	urls, err := d.directory.ReadRPCURLs()
	require.NoError(t, err)
	key, err := crypto.LoadECDSA(d.directory.AccountKeyPath("0"))
	require.NoError(t, err)
	for _, scheme := range []string{"http", "ws"} {
		t.Run(scheme, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			defer cancel()
			node, err := ethclient.DialContext(ctx, strings.Replace(urls[0], "http", scheme, 1))
			require.NoError(t, err)
			defer node.Close()
			checkContractUse(ctx, t, node, bind.NewKeyedTransactor(key, big.NewInt(devnet.ChainID)))
			checkSystemBlock(ctx, t, node)
		})
	}
}

func checkContractUse(ctx context.Context, t *testing.T, node *ethclient.Client, sender *bind.TransactOpts) {
	token := contracts.NewLoanToken()
	address, deployment, err := bind.DeployContract(sender, common.FromHex(contracts.LoanTokenMetaData.Bin), node, token.PackConstructor(sender.From))
	require.NoError(t, err)
	_, err = bind.WaitDeployed(ctx, node, deployment.Hash())
	require.NoError(t, err)
	instance, transfers := token.Instance(node, address), make(chan *contracts.LoanTokenTransfer, 1)
	if node.Client().SupportsSubscriptions() {
		subscription, err := bind.WatchEvents(instance, nil, token.UnpackTransferEvent, transfers)
		require.NoError(t, err)
		defer subscription.Unsubscribe()
	}

	mint, err := bind.Transact(instance, sender, token.PackMint(sender.From, common.Big1))
	require.NoError(t, err)
	receipt, err := bind.WaitMined(ctx, node, mint.Hash())
	require.NoError(t, err)
	for expectedSupply, height := range []*big.Int{new(big.Int).Sub(receipt.BlockNumber, common.Big1), receipt.BlockNumber} {
		supply, err := bind.Call(instance, &bind.CallOpts{BlockNumber: height}, token.PackTotalSupply(), token.UnpackTotalSupply)
		require.NoError(t, err)
		require.EqualValues(t, expectedSupply, supply.Int64())
	}
	if node.Client().SupportsSubscriptions() {
		require.Eventually(t, func() bool { return len(transfers) == 1 }, waitTimeout, pollInterval)
		require.Equal(t, receipt.Logs[0], (<-transfers).Raw)
	}

	_, err = bind.Transact(instance, sender, token.PackTransfer(address, common.Big2))
	revertData, isRevert := ethclient.RevertErrorData(err)
	require.True(t, isRevert, "%v", err)
	reason, err := token.UnpackError(revertData)
	require.NoError(t, err)
	require.IsType(t, &contracts.LoanTokenERC20InsufficientBalance{}, reason)
}

func checkSystemBlock(ctx context.Context, t *testing.T, node *ethclient.Client) {
	logs, err := node.FilterLogs(ctx, ethereum.FilterQuery{Addresses: []common.Address{system.Address}})
	require.NoError(t, err)
	require.NotEmpty(t, logs)
	block, err := node.BlockByHash(ctx, logs[0].BlockHash)
	require.NoError(t, err)
	require.Equal(t, logs[0].BlockHash, block.Hash())
	require.Equal(t, block.TxHash(), types.DeriveSha(block.Transactions(), trie.NewStackTrie(nil)))

	var (
		receipts   types.Receipts
		superfinal types.Header
	)
	batch := []rpc.BatchElem{
		{Method: "eth_getBlockReceipts", Args: []any{block.Hash()}, Result: &receipts},
		{Method: "eth_getBlockByNumber", Args: []any{"superfinal", false}, Result: &superfinal},
	}
	require.NoError(t, node.Client().BatchCallContext(ctx, batch))
	for _, element := range batch {
		require.NoError(t, element.Error, element.Method)
	}
	require.Equal(t, block.ReceiptHash(), types.DeriveSha(receipts, trie.NewStackTrie(nil)))
	require.Positive(t, superfinal.Number.Uint64())
}
