package publisher

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
)

const (
	// fundingLookbackBlocks is how far below the genesis pin a new wallet looks for its coins.
	fundingLookbackBlocks = 100
	// maxInactiveCoins bounds the spent and orphaned coins, which a reorg can make unspent again;
	// the latest are kept. See MayHaveForgottenCoins.
	maxInactiveCoins = 256
	// maxUnspentCoins bounds the other coins, which anyone can add; the largest are kept. See NeedsCoinSearch.
	maxUnspentCoins = 16384
)

// GetFirstFundingHeight returns the height of the first external block in which a new wallet looks for its coins.
func GetFirstFundingHeight(network *protocol.Network) bitcoin.Height {
	return max(network.External.PinHeight, fundingLookbackBlocks+1) - fundingLookbackBlocks
}

// coin is an output that pays the wallet. It need not be on the live chain.
type coin struct {
	outpoint wire.OutPoint
	// seenHeight is the external height at which the wallet learned of the coin.
	seenHeight bitcoin.Height
	// atTip is the index's answer at the live tip.
	atTip bitcoin.Output
}

// wallet lists the outpoints that may hold its funds. The output index at the live tip is the only
// source of their status, so a reorg or a skipped body needs no undo data and cannot make a spent
// coin look spendable.
type wallet struct {
	script           []byte
	codec            anchorscript.Codec
	coinbaseMaturity uint32
	coins            []coin
	// hasUnlistedCoins is set while maxUnspentCoins may have excluded a coin.
	hasUnlistedCoins bool
}

// scanBlock adds the outputs of block that pay the wallet. For an anchor it also adds the inputs,
// whose own blocks may be pruned.
func (w *wallet) scanBlock(height bitcoin.Height, block *wire.MsgBlock) {
	for _, transaction := range btcutil.NewBlock(block).Transactions() {
		inputs, outputs := transaction.MsgTx().TxIn, transaction.MsgTx().TxOut
		for vout, output := range outputs {
			if !bytes.Equal(output.PkScript, w.script) || output.Value < MinCoinValue {
				continue
			}
			if _, isAnchor := w.codec.DecodeScript(outputs[anchorVout].PkScript); isAnchor && vout == changeVout {
				for _, input := range inputs[:min(len(inputs), maxInputs)] {
					w.coins = append(w.coins, coin{outpoint: input.PreviousOutPoint, seenHeight: height})
				}
			}
			w.coins = append(w.coins, coin{outpoint: wire.OutPoint{Hash: *transaction.Hash(), Index: uint32(vout)}, seenHeight: height})
		}
	}
}

// refreshCoins reads every coin's status from view, removes duplicates and applies
// maxInactiveCoins and maxUnspentCoins. The latter excludes no coin for which isInput holds.
func (w *wallet) refreshCoins(view bitcoin.View, isInput func(wire.OutPoint) bool) error {
	scriptHash := sha256.Sum256(w.script)
	isListed := make(map[wire.OutPoint]bool, len(w.coins))
	var unspent, inactive []coin
	for _, c := range w.coins {
		if isListed[c.outpoint] {
			continue
		}
		isListed[c.outpoint] = true
		var err error
		if c.atTip, err = view.GetOutput(c.outpoint); err != nil {
			return fmt.Errorf("read anchor wallet output %s: %w", c.outpoint, err)
		}
		if c.atTip.Status != bitcoin.StatusUnspent {
			inactive = append(inactive, c)
		} else if c.atTip.ScriptHash == scriptHash {
			unspent = append(unspent, c)
		}
	}
	slices.SortStableFunc(unspent, func(a, b coin) int { return cmp.Compare(b.atTip.Value, a.atTip.Value) })
	slices.SortStableFunc(inactive, func(a, b coin) int { return cmp.Compare(b.getLastActiveHeight(), a.getLastActiveHeight()) })
	if len(unspent) > maxUnspentCoins {
		inputs := slices.DeleteFunc(unspent[maxUnspentCoins:], func(c coin) bool { return !isInput(c.outpoint) })
		unspent, w.hasUnlistedCoins = unspent[:maxUnspentCoins+len(inputs)], true
	}
	w.coins = slices.Concat(unspent, inactive[:min(len(inactive), maxInactiveCoins)])
	return nil
}

func (c coin) getLastActiveHeight() bitcoin.Height { return max(c.seenHeight, c.atTip.SpentHeight) }

// MayHaveForgottenCoins reports whether a reorg from tipHeight down to forkHeight can restore a coin that the
// wallet no longer lists. It must precede ObserveTip for the new branch.
func (p *Publisher) MayHaveForgottenCoins(forkHeight, tipHeight bitcoin.Height) bool {
	laterCount := 0
	for _, c := range p.wallet.coins {
		if c.atTip.Status != bitcoin.StatusUnspent && c.getLastActiveHeight() > forkHeight {
			laterCount++
		}
	}
	// The wallet file has no spend heights, so after a start only the depth shows how many coins were spent.
	return forkHeight < tipHeight && max(laterCount, int(tipHeight-forkHeight)*maxInputs) >= maxInactiveCoins
}

// NeedsCoinSearch reports whether the wallet has room for unspent coins that it no longer lists.
func (p *Publisher) NeedsCoinSearch() bool {
	return p.wallet.hasUnlistedCoins && len(p.wallet.coins) < maxUnspentCoins/2
}

// FinishCoinSearch follows the ObserveTip after every coin has been passed to AddCoin. A wallet that still has room lists them all.
func (p *Publisher) FinishCoinSearch() {
	if p.NeedsCoinSearch() {
		p.wallet.hasUnlistedCoins = false
	}
}

// getCoin returns the coin at outpoint; an unknown one is absent.
func (w *wallet) getCoin(outpoint wire.OutPoint) coin {
	if index := slices.IndexFunc(w.coins, func(c coin) bool { return c.outpoint == outpoint }); index >= 0 {
		return w.coins[index]
	}
	return coin{outpoint: outpoint}
}

func (w *wallet) isSpendable(c coin) bool {
	isMature := !c.atTip.Coinbase || c.atTip.Confirmations >= w.coinbaseMaturity
	return c.atTip.Status == bitcoin.StatusUnspent && int64(c.atTip.Value) >= MinCoinValue && isMature
}

// selectFirstCoin returns the oldest coin that pays fee and change alone, because the oldest is the least exposed to a reorg.
// If none does, it returns the largest, or the zero coin. So small coins, which anyone can send, add no inputs while a large one exists.
func (w *wallet) selectFirstCoin(fee int64) (selected coin) {
	for _, c := range w.coins { // refreshCoins has sorted them
		paysAlone := int64(c.atTip.Value) >= fee+MinCoinValue
		if w.isSpendable(c) && (!w.isSpendable(selected) || paysAlone && c.atTip.Height < selected.atTip.Height) {
			selected = c
		}
	}
	return selected
}

// fundAnchor adds the largest coins to first until they pay computeFee and change. It adds no coin that is worth less than
// the fee of its input. If the coins do not suffice, the returned fee is what they can pay, and may be negative.
func (w *wallet) fundAnchor(first coin, computeFee func(inputCount int) int64) (coins []coin, fee int64) {
	coins, fee = []coin{first}, computeFee(1)
	available, nextFee := int64(first.atTip.Value)-MinCoinValue, computeFee(2)
	for _, c := range w.coins { // refreshCoins has sorted them
		if available >= fee || len(coins) == maxInputs {
			break
		}
		if value := int64(c.atTip.Value); w.isSpendable(c) && c.outpoint != first.outpoint && value > nextFee-fee {
			coins, fee, available = append(coins, c), nextFee, available+value
			nextFee = computeFee(len(coins) + 1)
		}
	}
	return coins, min(fee, available)
}

func (w *wallet) computeBalance() int64 {
	var balance int64
	for _, c := range w.coins {
		if w.isSpendable(c) {
			balance += int64(c.atTip.Value)
		}
	}
	return balance
}
