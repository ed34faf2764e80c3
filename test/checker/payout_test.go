package checker

import (
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/testtools/bench/check"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// custody is a network with one released, one seized and one credited deposit.
type custody struct {
	*network
	// payments has the right transactions for the release and the seizure. They are not mined yet.
	payments       []*wire.MsgTx
	credited       wire.OutPoint
	isAnchored     bool
	injectedSpends []*record.InjectedSpend
}

func newCustody(t *testing.T) *custody {
	const borrowerIndex, otherIndex = 1, 2
	c, payeeScript := &custody{network: newNetwork(t), isAnchored: true}, lendtest.ListPayeeScripts()[0]
	funding := c.External.NewPayment(c.Pin, c.newDeposit(borrowerIndex, depositValue), c.newDeposit(borrowerIndex, depositValue), c.newDeposit(otherIndex, depositValue))
	released, seized := bitcointest.GetOutpoint(funding, 0), bitcointest.GetOutpoint(funding, 1)
	c.credited = bitcointest.GetOutpoint(funding, 2)
	c.MineBlocks(lend.MinConfirmations, funding)
	c.callLend(borrowerIndex, c.packClaim(borrowerIndex, released), c.packClaim(borrowerIndex, seized), c.packClaim(otherIndex, c.credited),
		lendBinding.PackBorrow(lend.NewAmount(1000)))
	c.ExecuteCalls(borrowerIndex, &c.book.Token, tokenBinding.PackApprove(c.book.Lend, math.MaxBig256))
	c.callLend(otherIndex, lendBinding.PackBorrow(lend.NewAmount(10)))
	c.ExecuteCalls(otherIndex, &c.book.Token, tokenBinding.PackTransfer(c.Accounts[borrowerIndex].Address, lend.NewAmount(10)))
	orderPayout := func(outpoint wire.OutPoint, input []byte) {
		c.callLend(borrowerIndex, input)
		payment, err := lend.NewReader(c.Node, lend.Deployment{Lend: c.book.Lend}).GetPaymentTransaction(t.Context(), bitcoin.NewOutputID(outpoint))
		require.NoError(t, err)
		c.payments = append(c.payments, payment)
	}
	orderPayout(released, lendBinding.PackRequestRelease(bitcoin.NewOutputID(released), payeeScript))
	c.setPrice(lend.NewAmount(1200))
	orderPayout(seized, lendBinding.PackLiquidate(bitcoin.NewOutputID(seized), math.MaxBig256, payeeScript))
	c.callLend(otherIndex, lendBinding.PackAnnouncePayments(common.Big0, common.Big32))
	return c
}

func (c *custody) checkPayments() check.Verdict {
	if c.isAnchored {
		c.AnchorHead()
	}
	c.MineBlocks(1, c.payments...)
	h := c.buildHistory()
	h.Network.HasCustodian, h.InjectedSpends = true, c.injectedSpends
	_, verdicts := c.checkHistory(c.t, h)
	return verdicts[check.PayoutOnce]
}

func TestQueriesOfRecordedViewsAreCounted(t *testing.T) {
	c := newCustody(t)
	for _, input := range [][]byte{
		lendBinding.PackListPayouts(common.Big1, common.Big32), lendBinding.PackGetPosition(c.Accounts[2].Address),
		lendBinding.PackGetPayout(bitcoin.NewOutputID(c.payments[0].TxIn[0].PreviousOutPoint)), lendBinding.PackGetPayout(bitcoin.NewOutputID(c.credited)),
		lendBinding.PackGetDeposit(bitcoin.NewOutputID(c.credited)), lendBinding.PackGetDeposit(common.Hash{1}),
	} {
		c.recordView(c.book.Lend, input)
	}
	input := contracts.NewIExternalChain().PackGetConfirmations(bitcoin.ToDisplayOrder(c.credited.Hash))
	c.recordView(system.Address, input)
	_, verdicts := c.checkHistory(t, c.buildHistory())
	require.Empty(t, verdicts[check.QueryAnswers].Violations)
}

func TestPayoutOnce(t *testing.T) {
	payAgain := func(c *custody) {
		c.payments = append(c.payments, bitcointest.NewTransaction([]wire.OutPoint{c.credited}, c.payments[0].TxOut...))
	}
	for _, test := range []struct {
		name, expected string
		change         func(*custody)
	}{
		{"right payments", "", func(*custody) {}},
		{"spend by a fault", "", func(c *custody) {
			payAgain(c)
			c.injectedSpends = []*record.InjectedSpend{{Txid: bitcoin.ToDisplayOrder(c.payments[2].TxHash())}}
		}},
		{"second payment", "which has no payout", payAgain},
		{"no payment", "was never paid", func(c *custody) { c.payments = c.payments[:1] }},
		{"payment on an orphaned branch", "was never paid", func(c *custody) {
			c.AnchorHead()
			forkPoint := c.Pin
			c.MineBlocks(1, c.payments...)
			c.MineBranch(forkPoint, 2)
			c.payments = nil
		}},
		{"before superfinality", "was superfinal", func(c *custody) { c.isAnchored = false }},
		{"other payee", "expected its only payment", func(c *custody) { c.payments[0].TxOut[0].PkScript = lendtest.ListPayeeScripts()[1] }},
		{"other fee", "expected its only payment", func(c *custody) { c.payments[0].TxOut[0].Value-- }},
		{"other sequence", "expected its only payment", func(c *custody) { c.payments[0].TxIn[0].Sequence++ }},
		{"fee from the surplus", "expected its only payment", func(c *custody) { c.payments[1].TxOut[1].Value-- }},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCustody(t)
			test.change(c)
			verdict := c.checkPayments()
			require.Contains(t, strings.Join(verdict.Violations, "\n"), test.expected)
			require.Equal(t, test.expected == "", verdict.Passed, verdict.Violations)
			require.EqualValues(t, 2, verdict.CheckedCount)
		})
	}
}
