package check

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// The layout of an anchor script. That of an epoch's last block has the change hash before the bitmap.
//
//	| OP_RETURN OP_PUSHDATA1 length | tag, 4 | version, 1 | epoch, 4 | height, 8 | hash, 32 | bitmap | signature, 48 |
const (
	anchorTagOffset      = 3
	anchorTagBytes       = 4
	anchorEpochOffset    = 8
	anchorHeightOffset   = 12
	anchorHashOffset     = 20
	anchorSignatureBytes = 48
)

// checkAnchors finds each accepted anchor in the simulator's blocks, and derives the superfinal and
// anchored heights of every block.
func (c *checker) checkAnchors(ctx context.Context) error {
	// active has the accepted anchors that no reorg has removed, by ascending local height.
	var active []anchorEvent
	for parentHeight, block := range c.blocks[1:] {
		parent := c.blocks[parentHeight]
		active = c.removeOrphanedAnchors(active, block, block.pin.FindForkPoint(parent.pin).Height)
		for _, anchor := range block.accepted {
			if err := c.checkAnchor(ctx, block, anchor); err != nil {
				return err
			}
		}
		for _, conflict := range block.conflicts {
			c.addViolation(Superfinal, "block %d records that a quorum certified the conflicting block %d with hash %s", block.Height, conflict.localHeight, conflict.blockHash)
		}
		if active = append(active, block.accepted...); len(active) > 0 {
			block.anchoredHeight = active[len(active)-1].localHeight
		}
		block.superfinalHeight = max(parent.superfinalHeight, block.anchoredHeight)
	}
	return nil
}

// removeOrphanedAnchors requires an AnchorOrphaned event for exactly the anchors above forkHeight.
func (c *checker) removeOrphanedAnchors(active []anchorEvent, block *localBlock, forkHeight uint32) []anchorEvent {
	remaining := slices.DeleteFunc(active, func(anchor anchorEvent) bool {
		isOrphaned := anchor.externalHeight > forkHeight
		if isOrphaned && !slices.Contains(block.orphaned, anchor) {
			c.addViolation(ReorgVisible, "block %d orphans the anchor of block %d without an AnchorOrphaned event", block.Height, anchor.localHeight)
		}
		return isOrphaned
	})
	if removedCount := len(active) - len(remaining); len(block.orphaned) > removedCount {
		c.addViolation(ReorgVisible, "block %d has %d AnchorOrphaned events, expected %d", block.Height, len(block.orphaned), removedCount)
	}
	return remaining
}

func (c *checker) checkAnchor(ctx context.Context, block *localBlock, anchor anchorEvent) error {
	c.addChecked(Superfinal, 1)
	if anchor.localHeight >= block.Height || c.blocks[anchor.localHeight].hash != anchor.blockHash {
		c.addViolation(Superfinal, "block %d accepts an anchor of block %d with hash %s, which is not its ancestor", block.Height, anchor.localHeight, anchor.blockHash)
	}
	if confirmations := int64(block.pin.Height) - int64(anchor.externalHeight) + 1; confirmations < int64(c.network.ConfirmationDepth) {
		c.addViolation(Superfinal, "block %d accepts an anchor with %d confirmations, expected at least %d", block.Height, confirmations, c.network.ConfirmationDepth)
	}
	// The source does not serve the genesis block, which holds no anchor.
	container := block.pin.GetAncestor(max(1, anchor.externalHeight))
	body, err := c.source.GetBlock(ctx, bitcoin.FromDisplayOrder(container.Hash))
	if err != nil {
		return err
	}
	txid, vout := bitcoin.FromDisplayOrder(anchor.outpoint.Txid), int(anchor.outpoint.Vout)
	for _, transaction := range body.Transactions {
		if vout < len(transaction.TxOut) && c.isAnchorScript(transaction.TxOut[vout].PkScript, anchor) && transaction.TxHash() == txid {
			return nil
		}
	}
	c.addViolation(Superfinal, "block %d accepts %s:%d as an anchor of block %d, but pinned external block %d holds no such anchor",
		block.Height, anchor.outpoint.Txid, vout, anchor.localHeight, anchor.externalHeight)
	return nil
}

// isAnchorScript reports whether script names the network, the checkpoint of anchor and a quorum of
// that block's epoch. It does not verify the signature.
func (c *checker) isAnchorScript(script []byte, anchor anchorEvent) bool {
	epoch := c.getEpoch(anchor.localHeight)
	checkpoint := append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, epoch.Epoch), anchor.localHeight), anchor.blockHash[:]...)
	if next := c.getEpoch(anchor.localHeight + 1); next != epoch {
		checkpoint = append(checkpoint, next.ChangeHash[:]...)
	}
	bitmapStart := anchorEpochOffset + len(checkpoint)
	bitmapEnd := bitmapStart + (len(epoch.Members)+7)/8
	if len(script) != bitmapEnd+anchorSignatureBytes || script[0] != txscript.OP_RETURN {
		return false
	}
	signerCount := 0
	for _, bitmapByte := range script[bitmapStart:bitmapEnd] {
		signerCount += bits.OnesCount8(bitmapByte)
	}
	return bytes.HasPrefix(script[anchorTagOffset:], c.network.GenesisHash[:anchorTagBytes]) &&
		bytes.HasPrefix(script[anchorEpochOffset:], checkpoint) && signerCount > (len(epoch.Members)+getFaultLimit(epoch))/2
}
