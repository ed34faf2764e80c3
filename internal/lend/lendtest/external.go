package lendtest

import (
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
)

// MineBranch pins the last of blockCount new blocks on parent. The first of them holds transactions.
// None is older than the local block that pins them.
func (n *Node) MineBranch(parent *bitcointest.Block, blockCount int, transactions ...*wire.MsgTx) {
	n.t.Helper()
	now := time.Unix(int64((n.GetHeadPayload().Timestamp + executiontest.BlockInterval).Seconds()), 0)
	first := n.External.MineCustomBlock(parent, func(block *wire.MsgBlock) {
		block.Transactions = append(block.Transactions, transactions...)
		if block.Header.Timestamp.Before(now) {
			block.Header.Timestamp = now
		}
	})
	n.Pin = n.External.MineEmptyBlocks(first, blockCount-1)
	n.ExecuteBlock(n.Pin)
}

// MineBlocks is MineBranch on the pin, so transactions get blockCount confirmations.
func (n *Node) MineBlocks(blockCount int, transactions ...*wire.MsgTx) {
	n.t.Helper()
	n.MineBranch(n.Pin, blockCount, transactions...)
}

// AdvanceTime executes an empty block that is duration later than the head, and keeps the pin.
func (n *Node) AdvanceTime(duration time.Duration) {
	n.t.Helper()
	head := n.GetHeadPayload()
	n.ExecutePayload(head.NewChild(head.Timestamp + protocol.Timestamp(duration.Milliseconds())).Seal())
}

// AnchorHead makes the current head superfinal.
func (n *Node) AnchorHead() {
	n.t.Helper()
	head := n.Chain.Head().Load()
	checkpoint := protocol.Checkpoint{Height: head.Height(), BlockHash: head.Hash()}
	script := anchorscript.NewCodec(n.Network).EncodeScript(protocol.CertifiedCheckpoint{
		Checkpoint: checkpoint, Certificate: n.SignCertificate(checkpoint.Statement(), len(n.Signers)),
	})
	transaction := n.External.NewPayment(n.Pin, wire.NewTxOut(0, script))
	n.MineBlocks(int(n.Network.External.ConfirmationDepth), transaction)
	payload := n.NewPayload(n.GetHeadPayload(), nil)
	payload.AnchorClaim = &protocol.AnchorClaim{Outpoint: bitcointest.GetOutpoint(transaction, 0), Script: script}
	n.ExecutePayload(payload.Seal())
}
