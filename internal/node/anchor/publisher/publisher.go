// Package publisher writes quorum-certified checkpoints into the external chain.
//
// Publisher is a deterministic state machine: blocks, announcements and the time go in, and Effects
// come out. It watches the live tip, because under the pin its own anchor would be invisible for
// pin_lag blocks. Its invariants:
//
//   - A transaction is durable in the Store before it is sent.
//   - At most one anchor is pending, that is, not mined on the live chain. All its versions spend the
//     same first input, so only one can be mined, and it costs at most MaxFee however long miners ignore it.
//   - Every version pays at least the base fee, or all that the wallet can, so only a lack of funds stops signing.
//   - One validator at a time raises its fee above twice the market fee, which bounds the network's cost.
//   - Only confirmed coins are spent.
//   - The wallet file is a cache: the key and the retained external blocks are enough to resume.
package publisher

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// ReplacementBlocks is the number of blocks without the pending anchor after which it is
	// replaced. An eviction is not observable, and the first block may predate the broadcast.
	ReplacementBlocks = 2
	// maxUnsavedBlocks bounds the scanned blocks that the wallet file does not reflect.
	maxUnsavedBlocks = 32
)

// Config identifies the publishing validator.
type Config struct {
	Network  *protocol.Network
	Self     quorum.ValidatorIndex
	Key      *btcec.PrivateKey
	Settings Settings
}

// Input is the node's state at one step.
type Input struct {
	// Now is read from a monotonic clock.
	Now time.Time
	// Checkpoint is the newest checkpoint with a quorum certificate, or zero if there is none yet.
	Checkpoint protocol.CertifiedCheckpoint
	// MinedHeight is the highest local height that anyone has anchored on the live chain.
	MinedHeight protocol.Height
	// AnchorHeight is the external height of that anchor, at most that of the tip.
	AnchorHeight bitcoin.Height
	// RingSeed is the hash of the live chain's block at GetRingSeedHeight.
	RingSeed chainhash.Hash
	// PeerFeeRate is the lowest fee rate that an external peer accepts, in satoshis per 1,000 virtual bytes.
	PeerFeeRate    int64
	ConnectedPeers []quorum.ValidatorIndex
}

// Effects are the results of one step. The caller performs them in field order.
type Effects struct {
	// Save, unless nil, must be durable before Send leaves the node.
	Save *Snapshot
	// Send, unless nil, goes to the external peers, after its Announcement has gone to the validators.
	Send *Publication
	// WakeTime, unless zero, is when Step must be called again even if nothing else has changed.
	WakeTime time.Time
}

// Publication is a signed anchor transaction.
type Publication struct {
	Announcement Announcement
	Transaction  *wire.MsgTx
}

// followedAnchor is the latest version of an anchor that is not yet deep under the pin.
type followedAnchor struct {
	transaction *wire.MsgTx
	fee         int64
	// sentHeight is the tip's height when transaction was signed.
	sentHeight bitcoin.Height
	// wasMined is set once the input has been seen spent, so on a pending anchor it means orphaned.
	wasMined bool
	// descendantFees is the sum of the fees of later anchors that were orphaned with this one.
	descendantFees int64
	// earlierFee is the highest fee of the versions that transaction replaces, or 0.
	earlierFee int64
}

// outbidsEarlierVersions reports whether a peer that holds an earlier version accepts this one, by the rule of BIP 125.
func (a *followedAnchor) outbidsEarlierVersions() bool {
	return a.fee >= a.earlierFee+countAnchorVirtualBytes(a.transaction)
}

func (a *followedAnchor) getInput() wire.OutPoint { return a.transaction.TxIn[0].PreviousOutPoint }

// Publisher is one validator's anchor wallet and schedule. It is not safe for concurrent use.
type Publisher struct {
	config Config
	codec  anchorscript.Codec
	wallet wallet
	duty   duty
	market feeMarket
	// anchorBytes is the length of the script that the next anchor has.
	anchorBytes int

	scannedHash       chainhash.Hash
	unsavedBlockCount int
	tip               bitcoin.BlockRef

	mined   []*followedAnchor // on the live chain, oldest first
	pending *followedAnchor
	// mustResend is set until the first step after a start: the saved transaction may not have been sent.
	mustResend bool
	status     pinapi.PublisherStatus
}

// New returns a publisher that resumes from saved, which is zero if there is no wallet file.
func New(config Config, saved Snapshot) (*Publisher, error) {
	if err := config.Settings.Validate(); err != nil {
		return nil, fmt.Errorf("anchor settings: %w", err)
	}
	walletAddress, err := DeriveWalletAddress(config.Key.PubKey(), config.Network.ExternalParams)
	if err != nil {
		return nil, fmt.Errorf("derive anchor wallet address: %w", err)
	}
	codec := anchorscript.NewCodec(config.Network)
	publisher := &Publisher{
		config: config,
		codec:  codec,
		wallet: wallet{
			script:           WalletScript(config.Key.PubKey()),
			codec:            codec,
			coinbaseMaturity: uint32(config.Network.ExternalParams.CoinbaseMaturity),
			coins:            slices.Clone(saved.coins),
			hasUnlistedCoins: saved.hasUnlistedCoins,
		},
		duty:        newDuty(config.Network, config.Self, config.Settings),
		scannedHash: saved.ScannedHash,
		mustResend:  true,
	}
	publisher.status = pinapi.PublisherStatus{Address: walletAddress.EncodeAddress(), MinCoinValue: MinCoinValue}
	for _, followed := range saved.anchors {
		followed.earlierFee = followed.fee                   // The wallet file does not show whether a peer holds an earlier version.
		publisher.mined = append(publisher.mined, &followed) // ObserveTip finds the pending one
	}
	return publisher, nil
}

// IsWalletScript reports whether ScanBlock needs a transaction that pays to script.
func (p *Publisher) IsWalletScript(script []byte) bool { return bytes.Equal(script, p.wallet.script) }

// ScanBlock finds the wallet's coins in block. The caller passes the live chain's blocks in
// ascending order, from the fork point after a reorg, and may omit pruned ones.
func (p *Publisher) ScanBlock(ref bitcoin.BlockRef, block *wire.MsgBlock) {
	p.wallet.scanBlock(ref.Height, block)
	p.market.scanBlock(p.codec, block)
	p.scannedHash = ref.Hash
	p.unsavedBlockCount++
}

// AddCoin adds an output that pays the wallet in a block that is not scanned. ObserveTip must follow.
func (p *Publisher) AddCoin(outpoint wire.OutPoint, height bitcoin.Height) {
	p.wallet.coins = append(p.wallet.coins, coin{outpoint: outpoint, seenHeight: height})
	p.unsavedBlockCount = maxUnsavedBlocks // no scan finds the coin again, so the next Step saves it
}

// ObserveTip updates the coins and the followed anchors from view, which answers at the live tip.
// The caller calls it before the first Step, and between every ScanBlock and the next Step.
func (p *Publisher) ObserveTip(view bitcoin.View, executedPin bitcoin.BlockRef) error {
	if err := cmp.Or(p.wallet.refreshCoins(view, p.isFollowedInput), p.market.readFees(view)); err != nil {
		return err
	}
	p.tip = view.Pin()
	p.duty.observeTip(p.tip.Height)
	p.classifyAnchors()
	if view.ContainsBlock(executedPin.Hash) {
		p.mined = slices.DeleteFunc(p.mined, func(followed *followedAnchor) bool {
			height := p.wallet.getCoin(followed.getInput()).atTip.SpentHeight
			return height <= executedPin.Height && executedPin.CountConfirmations(height) >= p.config.Network.External.ConfirmationDepth
		})
	}
	return nil
}

// classifyAnchors sorts the followed anchors into mined and pending by the status of their inputs.
// Of several that a reorg orphaned, only the oldest stays: one replacement covers them all.
func (p *Publisher) classifyAnchors() {
	anchors := p.listFollowedAnchors()
	p.mined, p.pending = nil, nil
	for _, followed := range anchors {
		input := p.wallet.getCoin(followed.getInput())
		switch {
		case input.atTip.Status == bitcoin.StatusRecentlySpent:
			if !followed.wasMined {
				followed.wasMined, p.status.Rejection = true, nil
			}
			p.mined = append(p.mined, followed)
		case p.pending == nil && p.wallet.isSpendable(input):
			p.pending = followed
		case p.pending != nil && input.atTip.Status == bitcoin.StatusAbsent:
			p.pending.descendantFees += followed.fee
		}
	}
}

func (p *Publisher) isFollowedInput(outpoint wire.OutPoint) bool {
	return slices.ContainsFunc(p.listFollowedAnchors(), func(followed *followedAnchor) bool { return followed.getInput() == outpoint })
}

// listFollowedAnchors returns the followed anchors, oldest first.
func (p *Publisher) listFollowedAnchors() []*followedAnchor {
	if p.pending == nil {
		return p.mined
	}
	return append(slices.Clip(p.mined), p.pending)
}

// ObserveAnnouncement records that validator from has published an anchor.
func (p *Publisher) ObserveAnnouncement(from quorum.ValidatorIndex, announcement Announcement) {
	checkpoint, _ := p.codec.DecodeScript(announcement.Script) // A malformed script anchors height 0.
	p.duty.observeAnnouncement(from, announcement.TipHeight, checkpoint.Height)
}

// Step decides what to do now. It publishes nothing until the scan has reached the tip.
func (p *Publisher) Step(input Input) Effects {
	var effects Effects
	input.Checkpoint = p.selectCheckpoint(input)
	isSigned := false
	if p.scannedHash == p.tip.Hash {
		p.anchorBytes = len(p.encodeScript(input.Checkpoint))
		input.AnchorHeight = p.duty.updateFreshAnchorHeight(input)
		p.updateMarketRate(input)
		if input.RingSeed != p.duty.ringSeed {
			p.duty.shuffleRing(input.RingSeed)
		}
		effects.WakeTime = p.duty.scheduleTurn(input)
		isTurn := !effects.WakeTime.IsZero() && !input.Now.Before(effects.WakeTime)
		if isTurn || p.isReplacementDue(input) && input.Checkpoint.Height > 0 {
			p.duty.isDone, effects.WakeTime = true, time.Time{}
			isSigned = p.signAnchor(input)
		}
		if p.pending != nil && (isSigned || p.mustResend) {
			transaction := p.pending.transaction
			announcement := Announcement{TipHeight: p.pending.sentHeight, Script: transaction.TxOut[anchorVout].PkScript}
			effects.Send = &Publication{Announcement: announcement, Transaction: transaction}
		}
		p.mustResend = false
	}
	if isSigned || p.unsavedBlockCount >= maxUnsavedBlocks {
		effects.Save, p.unsavedBlockCount = p.takeSnapshot(), 0
	}
	return effects
}

// selectCheckpoint returns the end of the oldest epoch without a mined end anchor, or else the newest checkpoint.
func (p *Publisher) selectCheckpoint(input Input) protocol.CertifiedCheckpoint {
	for _, epoch := range p.config.Network.Epochs.List()[1:] {
		if epoch.ParentCheckpoint.Height > input.MinedHeight && input.Checkpoint.Height > 0 {
			return epoch.ParentCheckpoint
		}
	}
	return input.Checkpoint
}

func (p *Publisher) encodeScript(checkpoint protocol.CertifiedCheckpoint) []byte {
	return anchorscript.NewCodec(p.config.Network.Epochs.GetByHeight(checkpoint.Height)).EncodeScript(checkpoint)
}

// isReplacementDue reports whether the pending anchor is replaced outside this validator's turn.
func (p *Publisher) isReplacementDue(input Input) bool {
	if p.pending == nil {
		return false
	}
	isOverdue := p.tip.Height >= p.pending.sentHeight+ReplacementBlocks
	return p.pending.wasMined || isOverdue && p.computeFee(input, len(p.pending.transaction.TxIn)) >= min(2*p.pending.fee, p.config.Settings.MaxFee)
}

// signAnchor makes an anchor of the newest checkpoint the pending one. It returns false if the
// wallet cannot pay the lowest fee.
func (p *Publisher) signAnchor(input Input) bool {
	first, signedCount := p.wallet.selectFirstCoin(p.computeFee(input, 1)), &p.status.PublishedCount
	if p.pending != nil {
		first, signedCount = p.wallet.getCoin(p.pending.getInput()), &p.status.ReplacedCount
	}
	coins, fee := p.wallet.fundAnchor(first, func(inputCount int) int64 { return p.computeFee(input, inputCount) })
	if fee < p.computeCappedFee(p.computeMinRate(input), len(coins)) {
		p.status.UnfundedCount++
		if p.pending != nil {
			p.pending.sentHeight, p.pending.wasMined = p.tip.Height, false // so that not every step retries
		}
		return false
	}
	*signedCount++
	transaction := signAnchorTransaction(p.config.Key, coins, p.encodeScript(input.Checkpoint), fee)
	signed := &followedAnchor{transaction: transaction, fee: fee, sentHeight: p.tip.Height}
	if p.pending != nil {
		signed.earlierFee = max(p.pending.earlierFee, p.pending.fee)
	}
	p.pending = signed
	if signed.outbidsEarlierVersions() {
		p.status.Rejection = nil // The higher fee may cure it.
	}
	// The scan would miss the change if the block that holds it were pruned first.
	change := wire.OutPoint{Hash: transaction.TxHash(), Index: changeVout}
	p.wallet.coins = append(p.wallet.coins, coin{outpoint: change, seenHeight: p.tip.Height})
	return true
}

func (p *Publisher) takeSnapshot() *Snapshot {
	snapshot := &Snapshot{ScannedHash: p.scannedHash, coins: slices.Clone(p.wallet.coins), hasUnlistedCoins: p.wallet.hasUnlistedCoins}
	for _, followed := range p.listFollowedAnchors() {
		snapshot.anchors = append(snapshot.anchors, *followed)
	}
	return snapshot
}
