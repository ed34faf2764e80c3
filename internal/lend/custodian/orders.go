package custodian

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/finality"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxListedPayouts bounds the unannounced payouts of one round.
const maxListedPayouts = 1024 * lend.PayoutPageLength

// listNewPayouts sets watchedOutputs, and returns what the node reports of the payouts after the
// announced ones. On failure it returns those that it has read.
func (c *custodian) listNewPayouts(ctx context.Context, s session) (views []contracts.PayoutView, err error) {
	defer func() { c.watchPayouts(s, views) }()
	for {
		page, err := s.lend.ListPayouts(ctx, uint64(len(c.state.Payouts)+len(views)))
		for index := range page {
			page[index].PayeeScript, page[index].SurplusScript = nil, nil // They would retain the whole reply.
		}
		if views = append(views, page...); err != nil || len(page) < lend.PayoutPageLength || len(views) >= maxListedPayouts {
			return views, err
		}
	}
}

// watchPayouts watches the open payouts, and those in the last list of each node. views is that of s.
func (c *custodian) watchPayouts(s session, views []contracts.PayoutView) {
	listedHeights := make(map[bitcoin.OutputID]bitcoin.Height)
	for _, view := range views {
		listedHeights[view.Deposit.OutputId] = c.getWatchHeight(view.Deposit.OutputId)
	}
	s.listedHeights = listedHeights
	c.watchedOutputs, c.openPayouts = make(map[bitcoin.OutputID]bool), make(map[bitcoin.OutputID]*payout)
	for _, p := range c.state.Payouts {
		if !c.isSpent(p) {
			c.watchedOutputs[p.OutputID], c.openPayouts[p.OutputID] = true, p
		}
	}
	for _, progress := range c.progressByURL {
		for id := range progress.listedHeights {
			c.watchedOutputs[id] = true
		}
	}
}

// getWatchHeight returns the height above which the scan has watched the output of an unannounced payout.
func (c *custodian) getWatchHeight(id bitcoin.OutputID) bitcoin.Height {
	for _, progress := range c.progressByURL {
		if height, isListed := progress.listedHeights[id]; isListed {
			return height
		}
	}
	return c.state.Cursor.Height
}

// setPayout appends or replaces the payout at index. It sets RescanHeight if the payout may have been superfinal
// before any node listed it.
func (c *custodian) setPayout(index int, order lend.PayoutOrder) {
	p, genesisHeight := &payout{PayoutOrder: order}, c.Network.External.Pin().Height
	if c.watchedOutputs[order.OutputID] = true; index == len(c.state.Payouts) {
		c.state.Payouts = append(c.state.Payouts, p)
	} else {
		c.state.Payouts[index] = p
	}
	paymentFloor := genesisHeight
	if localHeight := protocol.Height(order.LocalHeight); localHeight > c.tracker.TrustedBlock.Height {
		covering, isAnchored := c.tracker.FindFirstAnchor(localHeight)
		if !isAnchored {
			return
		}
		paymentFloor = max(covering.ExternalHeight, genesisHeight)
	}
	if c.getWatchHeight(order.OutputID) > paymentFloor {
		// The first anchor may be one that the state has not kept.
		p.RescanHeight = max(paymentFloor-min(paymentFloor, finality.AnchorIntervalBlocks), genesisHeight, 1)
	}
}

// announceNewPayouts appends the payouts that the node lists to the state, with the terms of verified receipts.
func (c *custodian) announceNewPayouts(ctx context.Context, s session) error {
	for startTime := time.Now(); len(c.state.Payouts) < s.firstNewIndex+len(s.newPayouts) && time.Since(startTime) < roundTimeSlice; {
		startIndex := len(c.state.Payouts)
		if err := c.announcePage(ctx, s, startIndex); err != nil {
			return err
		} else if len(c.state.Payouts) == startIndex {
			return fmt.Errorf("the node lists payout %d, which a verified receipt lacks", startIndex)
		}
	}
	return nil
}

// announcePage announces one page of payouts from startIndex on. A payment keeps its earlier announcement unless the payout at
// startIndex had it too, because a new one has to become superfinal again.
func (c *custodian) announcePage(ctx context.Context, s session, startIndex int) error {
	var replaced common.Hash
	if startIndex < len(c.state.Payouts) && c.state.Payouts[startIndex].Payment != nil {
		replaced = c.state.Payouts[startIndex].Payment.Announcement
	}
	payments, receipt, err := s.lend.AnnouncePayments(ctx, uint64(startIndex))
	if lend.IsRevert(err, "") {
		return fmt.Errorf("%w: only the custodian of its own release can pay until `pinchain lend upgrade`", lend.ErrContractOutdated)
	} else if err != nil {
		return fmt.Errorf("announce the payments from %d on: %w", startIndex, err)
	}
	for _, payment := range payments {
		index := int(payment.Index)
		if err := c.appendEarlierPayouts(ctx, s, index); err != nil {
			return err
		} else if index > len(c.state.Payouts) {
			return fmt.Errorf("transaction %s announces payout %d, which a verified list lacks", receipt.TxHash, index)
		}
		order := lend.PayoutOrder{OutputID: bitcoin.NewOutputID(payment.GetOutpoint()), Account: payment.Account, LocalHeight: payment.LocalHeight, Txid: payment.Transaction.TxHash()}
		if index == len(c.state.Payouts) || c.state.Payouts[index].Txid != order.Txid {
			c.setPayout(index, order)
		}
		if p := c.state.Payouts[index]; p.Payment == nil || (p.Payment.Announcement == replaced && !p.isSigned()) {
			if p.Payment != nil {
				p.EarlierAnnouncement = p.getSuperfinalAnnouncement()
			}
			p.Payment, p.AnnouncementBlock, p.AnnouncedHeight = &payment, verify.GetReceiptBlock(receipt), c.state.Cursor.Height
			p.IsSuperfinal, p.unprovableHeight = false, 0
		}
	}
	if len(payments) > 0 {
		c.Logger.Info("announced payments; they are signed once the receipt is superfinal", "start_index", startIndex, "payment_count", len(payments), "transaction", receipt.TxHash)
		return nil
	}
	if replaced != (common.Hash{}) {
		c.state.Payouts = c.state.Payouts[:startIndex] // The earlier receipt belongs to a second history.
		return nil
	}
	return c.appendEarlierPayouts(ctx, s, startIndex+1)
}

// appendEarlierPayouts extends the state toward endIndex with payouts from before contract version 4, which have no announcement.
func (c *custodian) appendEarlierPayouts(ctx context.Context, s session, endIndex int) error {
	if len(c.state.Payouts) >= endIndex {
		return nil
	}
	views, err := s.lend.NewVerifiedReader().ListPayouts(ctx, uint64(len(c.state.Payouts)))
	for _, view := range views {
		c.setPayout(len(c.state.Payouts), lend.NewPayoutOrder(view))
	}
	return err
}

// verifyAnnouncements checks each announcement against the deep anchors, whatever a node reports of its payout. One of a second
// history is so replaced, with the payout that it invented. It returns the last failure.
func (c *custodian) verifyAnnouncements(ctx context.Context, s session) (lastErr error) {
	superfinal, _ := c.tracker.GetSuperfinalAnchor()
	errByBlock := make(map[protocol.Checkpoint]error)
	for index := 0; index < len(c.state.Payouts) && ctx.Err() == nil; index++ {
		p := c.state.Payouts[index]
		if p.Payment == nil || p.IsSuperfinal {
			continue
		}
		block := p.AnnouncementBlock
		// The anchors would have reached a true block, and none below the trusted block is accepted.
		isSkipped := superfinal.ExternalHeight > p.AnnouncedHeight+lend.OverdueBlocks || block.Height < c.tracker.TrustedBlock.Height
		if block.Height > superfinal.Height && !isSkipped {
			continue
		}
		err, isChecked := errByBlock[block]
		if !isChecked {
			_, err = c.tracker.CheckSuperfinal(ctx, s.node, block)
			errByBlock[block] = err
		}
		if err == nil {
			p.IsSuperfinal, p.unprovableHeight = true, 0
			continue
		} else if isSkipped || finality.IsUnprovable(err) {
			err = errors.Join(err, c.renewAnnouncement(ctx, s, index))
		}
		lastErr = fmt.Errorf("payout %d: %w", index, err)
	}
	return lastErr
}

// renewAnnouncement announces the payout at index again once its announcement has been unprovable for a whole external block.
// The wait lets the other nodes and signers answer first.
func (c *custodian) renewAnnouncement(ctx context.Context, s session, index int) error {
	p := c.state.Payouts[index]
	if p.unprovableHeight == 0 {
		p.unprovableHeight, p.unprovableRound = c.state.Cursor.Height, c.roundCount
	}
	if c.state.Cursor.Height < p.unprovableHeight+2 || c.roundCount < p.unprovableRound+len(c.RPCURLs) {
		return nil
	}
	return c.announcePage(ctx, s, index)
}
