package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// maxReceiptHold bounds the wait of a request or a whole batch for pending transactions. It is far below
	// the 10 s after which viem abandons a request.
	maxReceiptHold = 2 * time.Second
	// minReceiptAge is the time for which ethers caches a nonce. After an earlier receipt, it would sign
	// the next transaction with the same nonce.
	minReceiptAge = 250 * time.Millisecond
	// maxSendTimes covers minReceiptAge at 30,000 transactions a second.
	maxSendTimes = 8192
)

// GetTransactionReceipt implements eth_getTransactionReceipt. It holds the request while the transaction is
// about to be certified here, because after a null result stock clients sleep for 4 s.
func (api ethAPI) GetTransactionReceipt(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	s := api.server
	holdCtx, cancel := context.WithDeadline(ctx, jsonrpc.GetArrivalTime(ctx).Add(maxReceiptHold))
	defer cancel()
	if sendTime, _ := s.sendTimes.Peek(hash); time.Since(sendTime) < minReceiptAge && jsonrpc.BeginWait(ctx) == nil {
		concurrency.Sleep(holdCtx, minReceiptAge-time.Since(sendTime))
	}
	for {
		_, changed := s.config.Checkpoints.Certified().Watch()
		isExpected := false
		receipt, err := s.serveImmutable(ctx, func(_ context.Context, chain snapshot) (receipt any, err error) {
			receipt, isExpected, err = s.findReceipt(chain, hash)
			return receipt, err
		})
		if err != nil || !isExpected || jsonrpc.BeginWait(ctx) != nil {
			return receipt, err
		}
		select {
		case <-changed:
			continue
		case <-holdCtx.Done():
		case <-s.lifetime.Done():
		}
		return receipt, nil
	}
}

// findReceipt returns errNullResult without a certified receipt. isExpected then reports whether the
// transaction is executed, or is in the mempool and follows no nonce gap.
func (s *Server) findReceipt(chain snapshot, hash common.Hash) (receipt *receiptJSON, isExpected bool, err error) {
	// A transaction moves from the mempool to the chain, so this order of reads cannot miss it.
	pooled := s.config.Pool.GetPendingTransaction(hash)
	location, isExecuted, err := chain.executed.GetTransactionLocation(hash)
	switch {
	case errors.Is(chain.checkVisible(location.Height, isExecuted, err), errUnconfirmed):
		return nil, false, errUnconfirmed
	case err != nil && (pooled == nil || !errors.Is(err, gaps.ErrMissing)):
		return nil, false, err
	case isExecuted && location.Height <= chain.latest:
		receipt, err = s.readReceipt(location)
		return receipt, false, err
	case isExecuted || pooled == nil:
		return nil, isExecuted, errNullResult
	}
	pendingNonce, err := s.config.Pool.GetPendingNonce(pooled.Sender)
	return nil, pooled.Nonce() < pendingNonce, cmp.Or(err, errNullResult)
}

// readReceipt returns the receipt at a certified location.
func (s *Server) readReceipt(location execution.TransactionLocation) (*receiptJSON, error) {
	included, err := s.config.Chain.GetTransaction(location)
	if err != nil {
		return nil, err
	}
	return newReceiptJSON(included), nil
}
