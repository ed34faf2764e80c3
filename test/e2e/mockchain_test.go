package e2e

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/lend"
)

// mockChain is an external chain behind one loopback peer, on which the test decides what is mined.
type mockChain struct {
	*bitcointest.Chain
	t    *testing.T
	peer *peerstest.Peer
	tip  *bitcointest.Block
	// validators must see each block before the next is mined.
	validators []*client.Client
	// unmined has the transactions that the peer has received, including replaced ones.
	unmined []*wire.MsgTx
}

func startMockChain(t *testing.T, chain *bitcointest.Chain, tip *bitcointest.Block) *mockChain {
	return &mockChain{Chain: chain, t: t, peer: peerstest.StartPeer(t, chain, tip), tip: tip}
}

// startRegtestChain starts a chain whose first coinbases are mature.
func startRegtestChain(t *testing.T) *mockChain {
	chain := bitcointest.NewChain(0)
	return startMockChain(t, chain, chain.MineEmptyBlocks(chain.Genesis, 110))
}

func (c *mockChain) mineBlock(transactions ...*wire.MsgTx) {
	c.tip = c.MineCustomBlock(c.tip, func(block *wire.MsgBlock) {
		block.Header.Timestamp = time.Unix(max(block.Header.Timestamp.Unix(), time.Now().Unix()), 0)
		block.Transactions = append(block.Transactions, transactions...)
	})
	c.peer.SetTip(c.tip)
	for _, validator := range c.validators {
		waitForStatus(c.t, validator, func(status pinapi.NodeStatus) bool { return status.ObserverTip.Height == uint32(c.tip.Ref.Height) })
	}
}

func (c *mockChain) fundAddresses(value int64, addresses ...string) {
	payment := c.NewPayment(c.tip)
	for _, address := range addresses {
		script, err := lend.ParseExternalAddress(address, c.Params)
		require.NoError(c.t, err)
		payment.AddTxOut(wire.NewTxOut(value, script))
	}
	c.mineBlock(payment)
}

// receiveAnchors waits for at least one more transaction.
func (c *mockChain) receiveAnchors() {
	require.Eventually(c.t, func() bool {
		received := c.peer.TakeTransactions()
		c.unmined = append(c.unmined, received...)
		return len(received) > 0
	}, waitTimeout, pollInterval)
}

// mineAnchors mines the version of each received anchor that has the highest fee, and returns their fees.
func (c *mockChain) mineAnchors() (fees []int64) {
	c.receiveAnchors()
	getChange := func(anchor *wire.MsgTx) int64 { return anchor.TxOut[0].Value + anchor.TxOut[1].Value }
	slices.Reverse(c.unmined)
	slices.SortStableFunc(c.unmined, func(a, b *wire.MsgTx) int { return cmp.Compare(getChange(a), getChange(b)) })
	var selected []*wire.MsgTx
	view, isSpent := c.NewView(c.tip), make(map[wire.OutPoint]bool)
	for _, anchor := range c.unmined {
		require.Len(c.t, anchor.TxIn, 1)
		outpoint := anchor.TxIn[0].PreviousOutPoint
		input, err := view.GetOutput(outpoint)
		require.NoError(c.t, err)
		if input.Status == bitcoin.StatusUnspent && !isSpent[outpoint] {
			isSpent[outpoint], selected, fees = true, append(selected, anchor), append(fees, int64(input.Value)-getChange(anchor))
		}
	}
	c.unmined = nil
	c.mineBlock(selected...)
	return fees
}

// mineUntilSuperfinal requires that the latest local block becomes superfinal within maxBlockCount external blocks.
func (c *mockChain) mineUntilSuperfinal() {
	const maxBlockCount = 14
	height := waitForStatus(c.t, c.validators[0], func(status pinapi.NodeStatus) bool { return status.CertifiedHeight > 0 }).CertifiedHeight
	// An anchor needs a quorum's certificate, which follows the certified height.
	for _, validator := range c.validators {
		waitForStatus(c.t, validator, func(status pinapi.NodeStatus) bool { return status.CertifiedHeight > height+10 })
	}
	for range maxBlockCount {
		c.mineAnchors()
	}
	waitForStatus(c.t, c.validators[0], func(status pinapi.NodeStatus) bool { return status.SuperfinalHeight >= height })
}
