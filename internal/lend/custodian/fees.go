package custodian

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/wallet"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
)

// A payment has one txid, so only a child can add to its fee. The child spends the payment's pay-to-anchor output and one
// mined coin of the fee wallet, and returns the rest. BIP 431 requires it to have version 3 and no other unmined parent.
const (
	childVersion = 3
	// childVirtualBytes bounds the virtual size of a child.
	childVirtualBytes = 151
	// The external blocks before the next child grow by childIntervalBlocks with each one, up to maxRetryBlocks.
	childIntervalBlocks = 3
	// walletInputIndex is the input of a child that spends the wallet's coin.
	walletInputIndex = 1
)

// FeePolicy bounds the fees of children, in satoshis.
type FeePolicy struct {
	// MinFeeRate is the lowest rate of a payment together with its child, per virtual byte.
	MinFeeRate int64
	// MaxFee bounds one child, and DailyLimit the children of any 24 hours.
	MaxFee     int64
	DailyLimit uint64
}

// DefaultFeePolicy returns the defaults of `pinchain custodian`.
func DefaultFeePolicy() FeePolicy {
	return FeePolicy{MinFeeRate: 2, MaxFee: lend.DefaultMaxFee, DailyLimit: 100 * lend.DefaultMaxFee}
}

func (p FeePolicy) validate() error {
	if p.MaxFee < childVirtualBytes || p.MaxFee > btcutil.SatoshiPerBitcoin {
		return fmt.Errorf("the maximum fee is %d, expected %d..%d", p.MaxFee, childVirtualBytes, int64(btcutil.SatoshiPerBitcoin))
	}
	if maxRate := p.MaxFee / childVirtualBytes; p.MinFeeRate < 1 || p.MinFeeRate > maxRate {
		return fmt.Errorf("the minimum fee rate is %d, expected 1..%d for a maximum fee of %d", p.MinFeeRate, maxRate, p.MaxFee)
	}
	return nil
}

// relay is the progress of a signed payment toward a block.
type relay struct {
	// Child is nil or the last of ChildCount children. The next one is due at ChildHeight, which is 0 until the payment is sent.
	Child       *wire.MsgTx
	ChildFee    int64
	ChildCount  int
	ChildHeight bitcoin.Height

	// isSent is set once this process has broadcast the payment.
	isSent bool
	// checkedHeight is the scanned height of the last call of raiseFee, and err its result.
	checkedHeight bitcoin.Height
	err           error
}

func (c *custodian) getWalletScript() []byte { return publisher.WalletScript(c.Key.PubKey()) }

func (c *custodian) sumWalletCoins() (total uint64) {
	for _, coin := range c.state.FeeWallet.Coins {
		if coin.SpentHeight == 0 {
			total += uint64(coin.Value)
		}
	}
	return total
}

// broadcastPackage also makes the chain reader serve the payment to a peer that requests it for its child.
func (c *custodian) broadcastPackage(p *payout) error {
	err := c.Chain.BroadcastTransaction(p.Payment.Transaction)
	if p.Relay.Child != nil {
		err = errors.Join(err, c.Chain.BroadcastTransaction(p.Relay.Child))
	}
	return err
}

// computeChildFee returns the fee that the child of p needs now. It is 0 for none, and p.Relay.ChildFee for no replacement.
// A due child doubles the rate of the package. The peers' fee filter applies at once, because nothing below it is relayed.
func (c *custodian) computeChildFee(p *payout) int64 {
	parent, parentFee := p.Payment.Transaction, p.Payment.ComputeFee()
	parentBytes := int64(3*parent.SerializeSizeStripped()+parent.SerializeSize()+3) / 4
	packageBytes := parentBytes + childVirtualBytes
	// Rates are in satoshis per 1,000 virtual bytes.
	rate := 1000 * parentFee / parentBytes
	if p.Relay.Child != nil {
		rate = 1000 * (parentFee + p.Relay.ChildFee) / packageBytes
	}
	targetRate := max(c.Chain.GetMinFeeRate(), 1000*c.Fees.MinFeeRate)
	if c.state.Cursor.Height >= p.Relay.ChildHeight {
		targetRate = max(targetRate, 2*rate)
	} else if c.Chain.GetFeeFilter() <= rate {
		return p.Relay.ChildFee
	}
	// BIP 125 requires a replacement to pay for its own relay too.
	minFee := p.Relay.ChildFee + childVirtualBytes
	if minFee > c.Fees.MaxFee {
		return p.Relay.ChildFee
	}
	return min(max((targetRate*packageBytes+999)/1000-parentFee, minFee), c.Fees.MaxFee)
}

// feeRound is what one call of raiseFees has read.
type feeRound struct {
	// freeCoins lists the spendable coins that no child uses, largest first.
	freeCoins []*wallet.Coin
	// verifiedStatuses holds statuses from receipts of this round.
	verifiedStatuses map[bitcoin.OutputID]lend.PayoutStatus
}

// raiseFees checks each sent payment once for each external block, and returns the last failure.
func (c *custodian) raiseFees(ctx context.Context, s session) (lastErr error) {
	height, coins := c.state.Cursor.Height, c.state.FeeWallet.Coins
	maps.DeleteFunc(coins, func(_ wire.OutPoint, coin *wallet.Coin) bool {
		return coin.SpentHeight > 0 && coin.SpentHeight+retainedPaymentBlocks < height
	})
	indexes, isReserved := c.listOpenPayouts(), make(map[wire.OutPoint]bool)
	for _, index := range indexes {
		if child := c.state.Payouts[index].Relay.Child; child != nil {
			isReserved[child.TxIn[walletInputIndex].PreviousOutPoint] = true
		}
	}
	r := &feeRound{verifiedStatuses: make(map[bitcoin.OutputID]lend.PayoutStatus)}
	r.freeCoins = slices.DeleteFunc(c.state.FeeWallet.ListUnspentCoins(), func(coin *wallet.Coin) bool {
		return isReserved[coin.Outpoint] || coin.SpendableHeight > height
	})
	for _, index := range indexes {
		p := c.state.Payouts[index]
		if p.Relay.isSent && p.Relay.checkedHeight != height && ctx.Err() == nil {
			if err := c.raiseFee(ctx, s, r, index); err != nil {
				return fmt.Errorf("payout %d: %w", index, err)
			}
			// The chain reader's pool is bounded, so it may have dropped a payment that gets no child.
			if p.Relay.checkedHeight = height; p.Relay.err != nil && (int(height)+index)%lend.OverdueBlocks == 0 {
				c.reportFailure(ctx, "relay a payment", c.broadcastPackage(p))
			}
		}
		if p.Relay.err != nil {
			lastErr = fmt.Errorf("payout %d: %w", index, p.Relay.err)
		}
	}
	return lastErr
}

// raiseFee returns a failure of the node, which the next round retries. It keeps any other failure in Relay.err.
func (c *custodian) raiseFee(ctx context.Context, s session, r *feeRound, index int) error {
	p, height := c.state.Payouts[index], c.state.Cursor.Height
	fee, isDue := c.computeChildFee(p), height >= p.Relay.ChildHeight
	var coin *wallet.Coin
	if p.Relay.Child != nil && c.state.FeeWallet.IsUnspent(p.Relay.Child.TxIn[walletInputIndex].PreviousOutPoint) {
		coin = c.state.FeeWallet.Coins[p.Relay.Child.TxIn[walletInputIndex].PreviousOutPoint]
	}
	if p.Relay.err = nil; fee == p.Relay.ChildFee && (coin != nil || fee == 0) {
		if isDue {
			c.resendPackage(p)
		}
		return nil
	}
	isFree := len(r.freeCoins) > 0 && (coin == nil || coin.Value < fee+lend.MinOutputValue)
	if isFree {
		coin = r.freeCoins[0]
	}
	if coin == nil || coin.Value < fee+lend.MinOutputValue {
		p.Relay.err = fmt.Errorf("its child needs a free, mined coin of %d satoshis at %s",
			fee+lend.MinOutputValue, lend.FormatScript(c.getWalletScript(), c.Network.ExternalParams))
		return nil
	}
	// No fee gets the payment of an orphaned deposit mined, and only a receipt tells that it is not orphaned.
	if status, err := c.getVerifiedStatus(ctx, s, r, index); err != nil {
		return err
	} else if status != lend.PayoutPayable {
		p.Relay.ChildHeight = height + bitcoin.Height(childIntervalBlocks*(p.Relay.ChildCount+1))
		return nil
	}
	if p.Relay.err = c.feeLedger.Charge(p.Account, p.Txid, uint64(fee)); p.Relay.err != nil {
		return nil
	}
	if isFree {
		r.freeCoins = r.freeCoins[1:]
	}
	p.Relay.Child, p.Relay.ChildFee, c.hasUnsavedFees = c.buildChild(p.Payment.Transaction, coin, fee), fee, true
	p.Relay.ChildCount++
	c.resendPackage(p)
	c.status.sentChildCount++
	c.Logger.Info("sent a child", "payment", p.Txid.String(), "txid", p.Relay.Child.TxHash().String(), "fee", fee)
	return nil
}

// resendPackage also schedules the next child.
func (c *custodian) resendPackage(p *payout) {
	p.Relay.ChildHeight = c.state.Cursor.Height + bitcoin.Height(min(childIntervalBlocks*(p.Relay.ChildCount+1), maxRetryBlocks))
	p.Relay.err = c.broadcastPackage(p)
}

// getVerifiedStatus records one page of payouts from index on, unless this round has recorded that payout.
func (c *custodian) getVerifiedStatus(ctx context.Context, s session, r *feeRound, index int) (lend.PayoutStatus, error) {
	id := c.state.Payouts[index].OutputID
	if _, isRecorded := r.verifiedStatuses[id]; !isRecorded {
		views, err := s.lend.NewVerifiedReader().ListPayouts(ctx, uint64(index))
		if err != nil {
			return 0, err
		}
		for _, view := range views {
			r.verifiedStatuses[view.Deposit.OutputId] = lend.PayoutStatus(view.Status)
		}
	}
	return r.verifiedStatuses[id], nil
}

func (c *custodian) buildChild(parent *wire.MsgTx, coin *wallet.Coin, fee int64) *wire.MsgTx {
	anchorVout, script := len(parent.TxOut)-1, c.getWalletScript()
	child := &wire.MsgTx{Version: childVersion, TxOut: []*wire.TxOut{wire.NewTxOut(coin.Value+parent.TxOut[anchorVout].Value-fee, script)}}
	for _, outpoint := range []wire.OutPoint{{Hash: parent.TxHash(), Index: uint32(anchorVout)}, coin.Outpoint} {
		child.AddTxIn(&wire.TxIn{PreviousOutPoint: outpoint, Sequence: lend.ReplaceableSequence})
	}
	hashes := txscript.NewTxSigHashes(child, txscript.NewCannedPrevOutputFetcher(script, 0))
	witness, err := txscript.WitnessSignature(child, hashes, walletInputIndex, coin.Value, script, txscript.SigHashAll, c.Key, true)
	if err != nil {
		panic(fmt.Sprintf("sign P2WPKH input %s: %v", coin.Outpoint, err))
	}
	child.TxIn[walletInputIndex].Witness = witness
	return child
}
