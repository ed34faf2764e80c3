// Package withdrawal moves the coins of an anchor wallet to another address.
//
// It needs only the key and an external peer, so it also serves a removed validator and a replaced key.
// It stores nothing: the external chain is its only state, so an interrupted withdrawal can start again.
package withdrawal

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/bitcoin/wallet"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
)

const (
	// maxInputs bounds the coins of one transaction, and so the fee that a replacement with fewer coins must outbid.
	maxInputs = 200
	// overheadVirtualBytes bounds the virtual size of a transaction with one output, without its inputs and its script.
	overheadVirtualBytes = 20
	// maxFeeRate is the highest valid Config.MaxFeeRate.
	maxFeeRate = 100_000
	// pollInterval is the period at which the chain is scanned for new blocks.
	pollInterval = 200 * time.Millisecond
)

// Config describes a withdrawal.
type Config struct {
	Params *chaincfg.Params
	Chain  *chainreader.Reader
	Key    *btcec.PrivateKey
	// Destination is the output script that receives the coins.
	Destination []byte
	// FromHeight is the first external block in which coins are searched.
	FromHeight bitcoin.Height
	// FeeRate is that of the first version of a transaction, and MaxFeeRate caps its replacements. Both are in satoshis per virtual byte.
	FeeRate, MaxFeeRate int64
	Logger              *slog.Logger
}

// Result is the outcome of a withdrawal. Values are in satoshis.
type Result struct {
	// Txids are the transactions that were mined during the run, also if an interrupted run sent them.
	// Together they pay Value to the destination, and Fee to miners.
	Txids      []chainhash.Hash
	Value, Fee int64
	// RemainingValue is that of the coins that are worth less than their fee, or are immature coinbase outputs.
	RemainingValue int64
}

// version is a signed transaction.
type version struct {
	transaction  *wire.MsgTx
	fee, feeRate int64
	// sentHeight is the tip's height when transaction was signed.
	sentHeight bitcoin.Height
}

type withdrawal struct {
	Config
	wallet transferScanner
	// earlierTransfers were mined before the first version was signed. It is nil until then.
	earlierTransfers map[chainhash.Hash]bool
	// pending is the latest version while it can be mined, or nil.
	pending *version
}

// Run sends transactions until the wallet has no coin that is worth its fee, and all of them have one confirmation.
func Run(ctx context.Context, config Config) (Result, error) {
	script := publisher.WalletScript(config.Key.PubKey())
	w := &withdrawal{Config: config, wallet: transferScanner{Wallet: wallet.New(config.Params, script), destination: config.Destination}}
	if config.FeeRate < 1 || config.FeeRate > config.MaxFeeRate || config.MaxFeeRate > maxFeeRate {
		return Result{}, fmt.Errorf("the fee rate is %d and its maximum %d, expected 1 <= rate <= maximum <= %d", config.FeeRate, config.MaxFeeRate, maxFeeRate)
	}
	if bytes.Equal(config.Destination, script) {
		return Result{}, errors.New("the destination is the address of the anchor wallet itself")
	}
	tip, err := config.Chain.WaitForHeaders(ctx)
	if err != nil {
		return Result{}, err
	}
	if config.FromHeight > tip.Height() {
		return Result{}, fmt.Errorf("the first height to search is %d, expected at most the external tip's %d", config.FromHeight, tip.Height())
	}
	config.Logger.Info("searching the external chain for coins", "from_height", config.FromHeight, "tip_height", tip.Height())
	if err := w.followChain(ctx, chainreader.NewCursor(tip.Ancestor(max(config.FromHeight, 1)-1).Ref())); err != nil {
		return Result{}, err
	}
	return w.summarizeResult(), nil
}

// followChain calls handleTip at each new tip, until nothing is pending. It outlasts an outage of the peers.
func (w *withdrawal) followChain(ctx context.Context, cursor chainreader.Cursor) error {
	var tipHash chainhash.Hash
	for loggedError := ""; ; {
		tip, err := w.Chain.Scan(ctx, &cursor, &w.wallet)
		switch {
		case ctx.Err() != nil:
			return fmt.Errorf("the withdrawal is not complete, and a sent transaction can still be mined: %w", ctx.Err())
		case err != nil && err.Error() != loggedError:
			loggedError = err.Error()
			w.Logger.Warn("the scan of the external chain failed; retrying", "error", err)
		case err == nil && tip.Hash() != tipHash:
			tipHash = tip.Hash()
			w.handleTip(tip.Height())
			if w.pending == nil {
				return nil
			}
		}
		select {
		case rejection := <-w.Chain.Rejections():
			w.Logger.Warn("external peer refused a transaction", "txid", rejection.Txid, "peer", rejection.Peer, "reason", rejection.Reason)
		case <-time.After(pollInterval):
		case <-ctx.Done():
		}
	}
}

// handleTip sends what the tip at tipHeight calls for. A running validator, or the holder of a leaked key, may have spent coins of the pending version.
func (w *withdrawal) handleTip(tipHeight bitcoin.Height) {
	if w.earlierTransfers == nil {
		w.earlierTransfers = make(map[chainhash.Hash]bool)
		for _, mined := range w.wallet.transfers {
			w.earlierTransfers[mined.txid] = true
		}
	}
	feeRate := min(max(w.FeeRate, (w.Chain.GetMinFeeRate()+999)/1000), w.MaxFeeRate)
	switch previous := w.pending; {
	case previous == nil:
		w.sendVersion(tipHeight, feeRate)
	case !w.wallet.HasUnspentInputs(previous.transaction):
		w.pending = nil
		// At a constant rate, the anchors of a running validator would outbid every version.
		if w.wallet.hasConflictingSpend(previous.transaction) {
			w.sendVersion(tipHeight, w.doubleFeeRate(previous, feeRate))
		}
		if w.pending == nil {
			w.sendVersion(tipHeight, feeRate)
		}
	case tipHeight >= previous.sentHeight+publisher.ReplacementBlocks && previous.feeRate < w.MaxFeeRate:
		w.sendVersion(tipHeight, w.doubleFeeRate(previous, feeRate))
	}
	w.Chain.RebroadcastTransactions(w.wallet.HasUnspentInputs)
}

func (w *withdrawal) doubleFeeRate(previous *version, minFeeRate int64) int64 {
	return min(max(minFeeRate, 2*previous.feeRate), w.MaxFeeRate)
}

// sendVersion makes a transaction of the largest coins the pending one, unless they cannot pay feeRate.
func (w *withdrawal) sendVersion(tipHeight bitcoin.Height, feeRate int64) {
	var inputs []publisher.SpentOutput
	var value int64
	for _, c := range w.wallet.ListUnspentCoins() {
		if len(inputs) < maxInputs && c.SpendableHeight <= tipHeight && c.Value > feeRate*publisher.InputVirtualBytes {
			inputs, value = append(inputs, publisher.SpentOutput{Outpoint: c.Outpoint, Value: c.Value}), value+c.Value
		}
	}
	virtualBytes := int64(overheadVirtualBytes + len(w.Destination) + len(inputs)*publisher.InputVirtualBytes)
	fee := feeRate * virtualBytes
	if w.pending != nil {
		fee = max(fee, w.pending.fee+virtualBytes) // BIP 125, for a replacement that drops small coins.
	}
	if value-fee < publisher.MinCoinValue {
		return
	}
	transaction := publisher.SignTransaction(w.Key, inputs, wire.NewTxOut(value-fee, w.Destination))
	w.pending = &version{transaction: transaction, fee: fee, feeRate: feeRate, sentHeight: tipHeight}
	w.Logger.Info("sending a transaction; waiting until it is mined", "txid", transaction.TxHash(), "coins", len(inputs), "satoshis", value-fee, "fee", fee)
	if err := w.Chain.BroadcastTransaction(transaction); err != nil {
		w.Logger.Warn("the transaction reached no external peer; retrying after each block", "error", err)
	}
}

func (w *withdrawal) summarizeResult() (result Result) {
	for _, mined := range w.wallet.transfers {
		if !w.earlierTransfers[mined.txid] {
			result.Txids = append(result.Txids, mined.txid)
			result.Value += mined.value
			result.Fee += mined.fee
		}
	}
	for _, c := range w.wallet.ListUnspentCoins() {
		result.RemainingValue += c.Value
	}
	return result
}
