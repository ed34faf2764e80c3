package custodian

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxListedPayouts bounds the unverified payouts of one round.
const maxListedPayouts = 1024 * lend.PayoutPageLength

// recordedPage holds consecutive payouts from a verified receipt in Block, until Block is superfinal.
type recordedPage struct {
	Block      protocol.Checkpoint
	StartIndex int
	Orders     []lend.PayoutOrder
}

// failureMarker tells whether a node fails on the same subject in two of its rounds. Between them,
// every other node has had a round in which to succeed.
type failureMarker[Subject comparable] struct{ last *Subject }

func (m *failureMarker[Subject]) recordFailure(subject Subject) (isRepeated bool) {
	isRepeated = m.last != nil && *m.last == subject
	m.last = &subject
	return isRepeated
}

// listNewPayouts sets watchedOutputs, and returns what the node reports of the payouts after the
// verified ones. On failure it returns those that it has read.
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
		if !c.isPaid(p) {
			c.watchedOutputs[p.OutputID], c.openPayouts[p.OutputID] = true, p
		}
	}
	for _, progress := range c.progressByURL {
		for id := range progress.listedHeights {
			c.watchedOutputs[id] = true
		}
	}
}

// getWatchHeight returns the height above which the scan has watched the output of an unverified payout.
func (c *custodian) getWatchHeight(id bitcoin.OutputID) bitcoin.Height {
	for _, progress := range c.progressByURL {
		if height, isListed := progress.listedHeights[id]; isListed {
			return height
		}
	}
	return c.state.Cursor.Height
}

// appendPayout sets RescanHeight if the payout may have been superfinal before any node listed it.
func (c *custodian) appendPayout(order lend.PayoutOrder) {
	p, genesisHeight := &payout{PayoutOrder: order}, c.Network.External.Pin().Height
	c.state.Payouts, c.watchedOutputs[order.OutputID] = append(c.state.Payouts, p), true
	watchHeight, paymentFloor := c.getWatchHeight(order.OutputID), genesisHeight
	if localHeight := protocol.Height(order.LocalHeight); localHeight > c.TrustedBlock.Height {
		covering, _ := c.verifier.FindFirstAnchor(localHeight)
		paymentFloor = max(covering.ExternalHeight, genesisHeight)
	}
	if watchHeight > paymentFloor {
		// The first anchor may be one that the state has not kept.
		p.RescanHeight = max(paymentFloor-min(paymentFloor, anchorIntervalBlocks), genesisHeight, 1)
		for _, progress := range c.progressByURL {
			progress.affectedPayouts[order.OutputID] = common.Hash{}
		}
	}
}

func (c *custodian) resolveAnchors(ctx context.Context, s session) error {
	knownCount := len(c.verifier.Conflicts)
	err := c.verifier.ResolveAnchors(ctx, s.node)
	if client.IsPruned(err) {
		err = fmt.Errorf("%w; add such a node with --rpc, or name a recent block with --trusted-block", err)
	}
	if checkpoint := c.verifier.EncodeCheckpoint(); !bytes.Equal(checkpoint, c.trustedCheckpoint) {
		c.trustedCheckpoint, err = checkpoint, errors.Join(err, c.TrustCheckpoint(checkpoint))
		c.Logger.Info("the deep anchors establish the epoch", "epoch", len(c.verifier.EpochEnds))
	}
	for _, conflict := range c.verifier.Conflicts[knownCount:] {
		c.Logger.Error("a quorum certified a second history; the earlier anchor wins", "conflict", conflict)
	}
	c.verifier.PruneAnchors(anchorIntervalBlocks)
	return err
}

// recordBlockHashes also runs while the external chain is unreachable, because the nodes continue to prune.
func (c *custodian) recordBlockHashes(ctx context.Context, s session) error {
	return errors.Join(c.verifier.ExtendHashLog(ctx, s.hashLog, s.node), c.removeFormerHashLogs())
}

func (c *custodian) listFormerHashLogs() error {
	names, err := fs.Glob(os.DirFS(c.Directory), hashLogPrefix+strings.Repeat("[0-9a-f]", 32))
	for _, name := range names {
		if log := verify.HashLog(filepath.Join(c.Directory, name)); !slices.Contains(c.verifier.HashLogs, log) {
			c.formerHashLogs = append(c.formerHashLogs, log)
		}
	}
	return err
}

// removeFormerHashLogs keeps a log while it may be the only link between two anchors, in case its URL is configured again.
func (c *custodian) removeFormerHashLogs() (err error) {
	c.formerHashLogs = slices.DeleteFunc(c.formerHashLogs, func(log verify.HashLog) bool {
		isObsolete := c.verifier.IsHashLogObsolete(log, anchorIntervalBlocks)
		if isObsolete {
			err = errors.Join(err, os.Remove(string(log)))
		}
		return isObsolete
	})
	return err
}

// verifyPayouts appends the new payouts that are superfinal to the state. If no node proves the
// receipt that created one, it has the rest of the contract's list recorded in new receipts.
func (c *custodian) verifyPayouts(ctx context.Context, s session) error {
	firstIndex := len(c.state.Payouts)
	superfinal, _ := c.verifier.GetSuperfinalAnchor()
	// The receipts below the trusted block may be pruned, so they are recorded again without waiting for an anchor.
	provableHeight := max(superfinal.Height, c.TrustedBlock.Height)
	if err := c.acceptRecordedPayouts(ctx, s, superfinal.Height); err != nil {
		return err
	}
	for index := len(c.state.Payouts); index-firstIndex < len(s.newPayouts); index++ {
		localHeight := s.newPayouts[index-firstIndex].LocalHeight
		if localHeight > uint64(provableHeight) {
			break
		}
		order, receipt, err := s.lend.GetVerifiedPayout(ctx, uint64(index), localHeight)
		if err == nil {
			_, err = c.verifier.CheckSuperfinal(ctx, s.node, verify.GetReceiptBlock(receipt))
		}
		if err != nil {
			if s.unprovenPayout.recordFailure(index) {
				err = errors.Join(err, c.recordPayouts(ctx, s))
			}
			return fmt.Errorf("payout %d: %w", index, err)
		}
		c.appendPayout(order)
	}
	return nil
}

// recordPayouts extends RecordedPages until a page has reached the end of the contract's list.
func (c *custodian) recordPayouts(ctx context.Context, s session) error {
	for {
		startIndex := len(c.state.Payouts)
		if pages := c.state.RecordedPages; len(pages) > 0 {
			last := pages[len(pages)-1]
			if len(last.Orders) < lend.PayoutPageLength {
				return nil
			}
			startIndex = last.StartIndex + len(last.Orders)
		}
		orders, receipt, err := s.lend.RecordPayouts(ctx, uint64(startIndex))
		if err != nil {
			return fmt.Errorf("record the payouts from %d on: %w", startIndex, err)
		}
		c.state.RecordedPages = append(c.state.RecordedPages, recordedPage{verify.GetReceiptBlock(receipt), startIndex, orders})
		c.Logger.Info("recorded payouts in a new receipt; they are paid once it is superfinal",
			"start_index", startIndex, "payout_count", len(orders), "transaction", receipt.TxHash)
	}
}

func (c *custodian) acceptRecordedPayouts(ctx context.Context, s session, superfinalHeight protocol.Height) error {
	for len(c.state.RecordedPages) > 0 && c.state.RecordedPages[0].Block.Height <= superfinalHeight {
		page := c.state.RecordedPages[0]
		if _, err := c.verifier.CheckSuperfinal(ctx, s.node, page.Block); err != nil {
			if (client.IsPruned(err) || errors.Is(err, verify.ErrContradiction)) && s.unprovenPage.recordFailure(page.Block) {
				c.state.RecordedPages = nil
			}
			return fmt.Errorf("a node must retain block %d, which records payouts, until it is superfinal: %w", page.Block.Height, err)
		}
		for offset, order := range page.Orders {
			if page.StartIndex+offset == len(c.state.Payouts) {
				c.appendPayout(order)
			}
		}
		c.state.RecordedPages = c.state.RecordedPages[1:]
	}
	return nil
}
