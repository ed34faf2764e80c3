package client_test

import (
	"context"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/pinchain/pinchain/client"
)

// This example sends a transfer and repeats the send until it has a verified receipt.
func Example() {
	// For a devnet, use "http://127.0.0.1:8545", "devnet/genesis.json" and
	// crypto.LoadECDSA("devnet/accounts/0.key").
	url, genesisPath, key, stopNode := startExampleNode()
	defer stopNode()

	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	node, err := client.Dial(ctx, url, genesisPath)
	if err != nil {
		fmt.Println(err)
		return
	}
	defer node.Close()

	transaction := types.MustSignNewTx(key, node.Verifier().Signer(), &types.DynamicFeeTx{
		Nonce:     0, // node.PendingNonceAt returns the next nonce of a used account
		To:        &common.Address{0xaa},
		Value:     big.NewInt(params.Ether),
		Gas:       params.TxGas,
		GasFeeCap: big.NewInt(2 * params.GWei),
	})
	receipt, err := node.SendTransactionVerified(ctx, transaction)
	for delay := 200 * time.Millisecond; client.IsRetryable(err) && ctx.Err() == nil; delay = min(2*delay, 3*time.Second) {
		time.Sleep(delay)
		receipt, err = node.SendTransactionVerified(ctx, transaction)
	}
	if err != nil {
		fmt.Println(err)
		return
	}
	fmt.Printf("block %d, status %d, gas used %d\n", receipt.BlockNumber, receipt.Status, receipt.GasUsed)
	// Output: block 7, status 1, gas used 21000
}
