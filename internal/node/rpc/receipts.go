package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/peerblocks"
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
// about to be certified here, because after a null result stock clients sleep for 4 s. It also holds one for an unknown
// transaction before it reports missing blocks: a wallet may have sent it to another node, and an error ends the client's wait.
func (api ethAPI) GetTransactionReceipt(ctx context.Context, hash common.Hash) (json.RawMessage, error) {
	s := api.server
	holdCtx, cancel := context.WithDeadline(ctx, jsonrpc.GetArrivalTime(ctx).Add(maxReceiptHold))
	defer cancel()
	if sendTime, _ := s.sendTimes.Peek(hash); time.Since(sendTime) < minReceiptAge && jsonrpc.BeginWait(ctx) == nil {
		concurrency.Sleep(holdCtx, minReceiptAge-time.Since(sendTime))
	}
	for isHolding := true; ; {
		_, certifiedChanged := s.config.Checkpoints.Certified().Watch()
		_, fetchedChanged := s.config.PeerBlocks.Watch()
		isHeld := false
		receipt, err := s.serveFetched(ctx, false, func(_ context.Context, chain snapshot, fetched peerblocks.Blocks) (any, error) {
			receipt, isExpected, err := s.findReceipt(chain, fetched, hash)
			switch isHeld = isHolding && isExpected; {
			case isHeld: // Only an absence that the client is told needs a confirmation.
				return nil, errNullResult
			case receipt == nil && (err == nil || errors.Is(err, gaps.ErrMissing)):
				return nil, chain.checkVisible(0, false, err)
			default:
				return receipt, err
			}
		})
		if err != nil || !isHeld {
			return receipt, err
		}
		if isHolding = jsonrpc.BeginWait(ctx) == nil; isHolding {
			select {
			case <-certifiedChanged:
			case <-fetchedChanged:
			case <-holdCtx.Done():
				isHolding = false
			case <-s.lifetime.Done():
				isHolding = false
			}
		}
	}
}

// findReceipt returns nil without a certified receipt. isExpected then reports whether the
// transaction is executed, is in the mempool and follows no nonce gap, or is unknown to a node with missing blocks.
func (s *Server) findReceipt(chain snapshot, fetched peerblocks.Blocks, hash common.Hash) (receipt *receiptJSON, isExpected bool, err error) {
	if location, isFetched := fetched.FindTransaction(hash); isFetched {
		receipt, err = s.readReceipt(fetched.FindBlock(location.Height), location)
		return receipt, false, err
	}
	lookup, err := s.lookUpTransaction(chain, hash)
	switch {
	case err != nil:
		return nil, errors.Is(err, gaps.ErrMissing), err
	case lookup.isExecuted && lookup.location.Height <= chain.latest:
		receipt, err = s.readReceipt(nil, lookup.location)
		return receipt, false, err
	case lookup.isExecuted || lookup.pooled == nil:
		return nil, lookup.isExecuted, nil
	case len(fetched) > 0: // The fetched blocks may fill a gap that the mempool sees.
		return nil, true, nil
	}
	pendingNonce, err := s.config.Pool.GetPendingNonce(lookup.pooled.Sender)
	return nil, lookup.pooled.Nonce() < pendingNonce, err
}

// readReceipt returns the receipt at location, which is in fetched or, if that is nil, in a certified block.
func (s *Server) readReceipt(fetched *peerblocks.Block, location execution.TransactionLocation) (_ *receiptJSON, err error) {
	var included *execution.IncludedTransaction
	if fetched != nil {
		included, err = fetched.GetTransaction(location.Index)
	} else {
		included, err = s.config.Chain.GetTransaction(location)
	}
	if err != nil {
		return nil, err
	}
	return newReceiptJSON(included), nil
}
