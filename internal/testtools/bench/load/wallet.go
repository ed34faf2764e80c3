package load

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

// walletPollingInterval is the default of both libraries.
const walletPollingInterval = 4 * time.Second

// walletLibrary makes the requests of a JavaScript library on its default settings, for one transaction. testdata/wallet-calls.json
// lists them, and test/clients/wallet-calls.test.ts compares that file with the real libraries.
type walletLibrary interface {
	// fillTransaction sets the nonce, the gas limit and the fees of draft.
	fillTransaction(ctx context.Context, draft *walletDraft) error
	sendTransaction(ctx context.Context, raw hexutil.Bytes) error
	// getReceipt returns nil if the node has none.
	getReceipt(ctx context.Context, hash common.Hash) (*types.Receipt, error)
	// checkReplacement makes the requests that precede each further getReceipt, apart from the scan of full blocks.
	checkReplacement(ctx context.Context, sender common.Address, hash common.Hash) error
}

// walletDraft is the transaction object of eth_estimateGas and eth_fillTransaction.
type walletDraft struct {
	From   common.Address  `json:"from"`
	To     common.Address  `json:"to"`
	Data   hexutil.Bytes   `json:"data"`
	Nonce  *hexutil.Uint64 `json:"nonce,omitempty"`
	Gas    hexutil.Uint64  `json:"gas,omitempty"`
	FeeCap *hexutil.Big    `json:"maxFeePerGas,omitempty"`
	Tip    *hexutil.Big    `json:"maxPriorityFeePerGas,omitempty"`
}

// latestBlock is the part of the result of eth_getBlockByNumber that wallets use.
type latestBlock struct {
	BaseFee hexutil.Big `json:"baseFeePerGas"`
}

// setFeeCap makes the fee cap baseFeePercent of the base fee, plus the tip.
func (d *walletDraft) setFeeCap(block latestBlock, baseFeePercent int64) {
	feeCap := scaleFee(&block.BaseFee, baseFeePercent).ToInt()
	d.FeeCap = (*hexutil.Big)(feeCap.Add(feeCap, d.Tip.ToInt()))
}

func scaleFee(fee *hexutil.Big, percent int64) *hexutil.Big {
	product := new(big.Int).Mul(fee.ToInt(), big.NewInt(percent))
	return (*hexutil.Big)(product.Div(product, big.NewInt(100)))
}

// sendFromWallet runs the whole sequence of a wallet at the sender's home node, and stores the outcome in sample.
// An error before the node has accepted the transaction is a refusal: the user would see it.
func (g *generator) sendFromWallet(ctx context.Context, r *request, sample *Sample) error {
	_, home := g.Plan.getHome(r.arrival)
	var library walletLibrary = ethersLibrary{g.stockClients[home].Client.Client()}
	if r.stage.stream.wallet == scenario.Viem {
		library = &viemLibrary{node: g.stockClients[home].Client.Client(), lacksFill: &g.lacksFill[home]}
	}
	content := r.buildCall()
	draft := &walletDraft{From: g.Plan.dataset.Addresses[r.sender], To: content.to, Data: content.input}
	sample.SentAt, sample.AttemptCount = g.Clock.GetOffset(), 1
	refuse := func(err error) error {
		g.countError(r, err)
		sample.IsRefused = ctx.Err() == nil
		sample.IsRejected = sample.IsRefused && !client.IsSyncing(err)
		return nil
	}
	if err := library.fillTransaction(ctx, draft); err != nil {
		return refuse(err)
	}
	if draft.Nonce == nil || draft.Tip == nil || draft.FeeCap == nil {
		return refuse(errors.New("the filled transaction lacks its nonce or a fee"))
	}
	// The checker has no model of gas, and another transaction can raise the need after the estimate.
	content.gasLimit = max(content.gasLimit, uint64(draft.Gas))
	transaction, err := r.signCall(content, uint64(*draft.Nonce), Fees{draft.Tip.ToInt(), draft.FeeCap.ToInt()})
	if err != nil {
		return fmt.Errorf("sign the transaction that node %d filled: %w", home, err)
	}
	raw, _ := transaction.MarshalBinary() // It fails only for a negative fee.
	if err := library.sendTransaction(ctx, raw); err != nil {
		g.recordAttempt(r, raw, home, nil, err)
		return refuse(err)
	}
	receipt := pollReceipt(ctx, library, draft.From, transaction.Hash(), func(err error) { g.countError(r, err) })
	g.recordAttempt(r, raw, home, receipt, ctx.Err())
	sample.recordReceipt(receipt, g.Clock.GetOffset())
	return nil
}

// pollReceipt returns nil if ctx ends first. Both libraries repeat the first request at once, and then poll.
func pollReceipt(ctx context.Context, library walletLibrary, sender common.Address, hash common.Hash, observeError func(error)) *types.Receipt {
	for delay := time.Duration(0); ; delay = walletPollingInterval {
		receipt, err := library.getReceipt(ctx, hash)
		if observeError(err); err == nil && receipt != nil {
			return receipt
		}
		if !concurrency.Sleep(ctx, delay) {
			return nil
		}
		observeError(library.checkReplacement(ctx, sender, hash))
	}
}
