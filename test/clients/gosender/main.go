// Command gosender is the Go client of the fault matrix in internal/portal/browser/faults.test.ts.
//
// Usage: gosender URL GENESIS_FILE
//
// It prints "connected" after its first answered request. It then sends the hex transaction on its standard input,
// and prints the block hash of its verified receipt.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
)

const (
	// timeout ends a process whose test has died.
	timeout    = 10 * time.Minute
	retryDelay = 100 * time.Millisecond
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: gosender URL GENESIS_FILE")
	}
	if err := sendTransaction(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func sendTransaction(url, genesisPath string) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	verifier, err := client.LoadVerifier(genesisPath)
	if err != nil {
		return err
	}
	nodes, err := client.NewMultiClient([]string{url}, verifier, 1)
	if err != nil {
		return err
	}
	defer nodes.Close()
	readStatus := func(_ int, node *client.Client) error {
		_, err := node.GetStatus(ctx)
		return err
	}
	for err = nodes.CallNode(ctx, client.Route{}, readStatus); err != nil; err = nodes.CallNode(ctx, client.Route{}, readStatus) {
		if ctx.Err() != nil {
			return err
		}
		time.Sleep(retryDelay)
	}
	fmt.Println("connected")

	var encoding string
	_, err = fmt.Scanln(&encoding)
	transaction := new(types.Transaction)
	if err := errors.Join(err, transaction.UnmarshalBinary(common.FromHex(encoding))); err != nil {
		return err
	}
	receipt, err := nodes.SendTransactionVerified(ctx, transaction, client.SendOptions{})
	if err != nil {
		return err
	}
	fmt.Println(receipt.BlockHash)
	return nil
}
