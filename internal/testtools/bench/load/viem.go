package load

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/errgroup"
)

const (
	// viemFeePercent is viem's default baseFeeMultiplier.
	viemFeePercent     = 120
	codeMethodNotFound = -32601
)

// viemLibrary is the walletLibrary of sendTransaction and waitForTransactionReceipt, with a local account and a chain.
type viemLibrary struct {
	node *rpc.Client
	// lacksFill is set once node has reported that it has no eth_fillTransaction.
	lacksFill      *atomic.Bool
	hasTransaction bool
}

func (v *viemLibrary) fillTransaction(ctx context.Context, draft *walletDraft) error {
	if v.lacksFill.Load() {
		return v.fillSeparately(ctx, draft)
	}
	var filled struct{ Tx walletDraft }
	err := v.node.CallContext(ctx, &filled, "eth_fillTransaction", draft)
	if err == nil && filled.Tx.FeeCap != nil {
		draft.Nonce, draft.Gas, draft.Tip, draft.FeeCap = filled.Tx.Nonce, filled.Tx.Gas, filled.Tx.Tip, scaleFee(filled.Tx.FeeCap, viemFeePercent)
		return nil
	}
	if refusal, isRefusal := errors.AsType[rpc.Error](err); isRefusal && refusal.ErrorCode() == codeMethodNotFound {
		v.lacksFill.Store(true)
		return v.fillSeparately(ctx, draft)
	}
	return err
}

func (v *viemLibrary) fillSeparately(ctx context.Context, draft *walletDraft) error {
	var block latestBlock
	var requests errgroup.Group
	draft.Tip = new(hexutil.Big)
	requests.Go(func() error {
		return v.node.CallContext(ctx, &draft.Nonce, "eth_getTransactionCount", draft.From, "pending")
	})
	requests.Go(func() error { return v.node.CallContext(ctx, &block, "eth_getBlockByNumber", "latest", false) })
	requests.Go(func() error { return v.node.CallContext(ctx, draft.Tip, "eth_maxPriorityFeePerGas") })
	if err := requests.Wait(); err != nil {
		return err
	}
	draft.setFeeCap(block, viemFeePercent)
	return v.node.CallContext(ctx, &draft.Gas, "eth_estimateGas", draft)
}

func (v *viemLibrary) sendTransaction(ctx context.Context, raw hexutil.Bytes) error {
	return v.node.CallContext(ctx, nil, "eth_sendRawTransaction", raw)
}

func (v *viemLibrary) getReceipt(ctx context.Context, hash common.Hash) (receipt *types.Receipt, err error) {
	err = v.node.CallContext(ctx, &receipt, "eth_getTransactionReceipt", hash)
	return receipt, err
}

func (v *viemLibrary) checkReplacement(ctx context.Context, _ common.Address, hash common.Hash) error {
	if err := v.node.CallContext(ctx, nil, "eth_blockNumber"); err != nil || v.hasTransaction {
		return err
	}
	var transaction *json.RawMessage
	err := v.node.CallContext(ctx, &transaction, "eth_getTransactionByHash", hash)
	v.hasTransaction = transaction != nil
	return err
}
