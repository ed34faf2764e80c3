package check

import (
	"context"
	"encoding/binary"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/loanmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// payout is a payment that the local block at height ordered.
type payout struct {
	loanmodel.Payout
	height uint64
}

// externalBranch is the state of the payments at one external block.
type externalBranch struct {
	// anchoredHeight is the highest local block that the external block or an ancestor anchors.
	anchoredHeight uint64
	// created has the IDs of the block's outputs that get a payout, and spent those of the deposits that it spends.
	created, spent []common.Hash
}

// payoutChecker follows the external blocks of the run, on all branches, in the order in which they were mined.
type payoutChecker struct {
	*timeline
	payoutsByID map[common.Hash]*payout
	isInjected  map[common.Hash]bool
	branches    map[*chainmodel.Block]externalBranch
	// superfinalHeight is the highest local block whose anchor has had the confirmation depth on any branch.
	superfinalHeight uint64
}

func (c *checker) addPayouts(transaction *userTransaction) {
	for _, log := range transaction.Logs {
		if created, isPayout := loanmodel.ParsePayout(log); isPayout && log.Address == c.book.Lend {
			c.payouts = append(c.payouts, &payout{created, transaction.height})
		}
	}
}

// checkPayouts requires that the custodian spends a deposit only with the one payment of its superfinal payout, and has paid
// each payout on the last best chain. An output is spent once on a chain, so a second payment would
// need the deposit of another payee.
func (t *timeline) checkPayouts(ctx context.Context) error {
	if !t.network.HasCustodian {
		return nil
	}
	c := &payoutChecker{
		timeline: t, payoutsByID: make(map[common.Hash]*payout), isInjected: make(map[common.Hash]bool),
		branches: make(map[*chainmodel.Block]externalBranch),
	}
	for _, created := range t.payouts {
		if earlier := c.payoutsByID[created.OutputID]; earlier != nil {
			c.addViolation(PayoutOnce, "blocks %d and %d both order a payout of output %s", earlier.height, created.height, created.OutputID)
		}
		c.payoutsByID[created.OutputID] = created
	}
	if err := record.Scan(t.paths, record.Visit(func(spend *record.InjectedSpend) error {
		c.isInjected[spend.Txid] = true
		return nil
	})); err != nil {
		return err
	}
	for _, state := range t.states {
		for _, tip := range state.Tips {
			if err := c.followBranch(ctx, t.tree.GetBlock(tip)); err != nil {
				return err
			}
		}
	}
	c.checkAllPaid(t.states[len(t.states)-1].tip)
	return nil
}

// followBranch checks the blocks up to tip that are new, parents first.
func (c *payoutChecker) followBranch(ctx context.Context, tip *chainmodel.Block) error {
	if _, isKnown := c.branches[tip]; isKnown || tip.Parent == nil {
		return nil
	}
	if err := c.followBranch(ctx, tip.Parent); err != nil {
		return err
	}
	body, err := c.source.GetBlock(ctx, bitcoin.FromDisplayOrder(tip.Hash))
	if err != nil {
		return err
	}
	branch := externalBranch{anchoredHeight: c.branches[tip.Parent].anchoredHeight}
	for _, transaction := range body.Transactions {
		c.applyTransaction(transaction, &branch)
	}
	c.branches[tip] = branch
	deep := tip.GetAncestor(tip.Height - min(tip.Height, c.network.ConfirmationDepth-1))
	c.superfinalHeight = max(c.superfinalHeight, c.branches[deep].anchoredHeight)
	return nil
}

func (c *payoutChecker) applyTransaction(transaction *wire.MsgTx, branch *externalBranch) {
	txid := common.Hash(bitcoin.ToDisplayOrder(transaction.TxHash()))
	for _, input := range transaction.TxIn {
		id := chainmodel.ComputeOutputID(pinapi.Outpoint{Txid: bitcoin.ToDisplayOrder(input.PreviousOutPoint.Hash), Vout: input.PreviousOutPoint.Index})
		if _, isCredited := c.model.GetOwner(id); isCredited {
			if branch.spent = append(branch.spent, id); !c.isInjected[txid] {
				c.checkPayment(transaction, id)
			}
		}
	}
	for vout, output := range transaction.TxOut {
		if id := chainmodel.ComputeOutputID(pinapi.Outpoint{Txid: txid, Vout: uint32(vout)}); c.payoutsByID[id] != nil {
			branch.created = append(branch.created, id)
		}
		if len(output.PkScript) < anchorHashOffset {
			continue
		}
		anchored := c.getBlock(binary.BigEndian.Uint64(output.PkScript[anchorHeightOffset:]))
		if anchored != nil && c.isAnchorScript(output.PkScript, anchorEvent{localHeight: anchored.Height, blockHash: anchored.hash}) {
			branch.anchoredHeight = max(branch.anchoredHeight, anchored.Height)
		}
	}
}

// checkPayment judges a transaction that spends the deposit with id.
func (c *payoutChecker) checkPayment(transaction *wire.MsgTx, id common.Hash) {
	ordered := c.payoutsByID[id]
	if ordered == nil {
		c.addViolation(PayoutOnce, "external transaction %s spends deposit %s, which has no payout", transaction.TxHash(), id)
		return
	}
	if ordered.height > c.superfinalHeight {
		c.addViolation(PayoutOnce, "the payout of output %s in block %d was paid while only block %d was superfinal", id, ordered.height, c.superfinalHeight)
	}
	if expected := c.model.BuildPayment(id); expected == nil {
		c.addViolation(PayoutOnce, "the model has no payout of output %s, which block %d orders", id, ordered.height)
	} else if transaction.TxHash() != expected.TxHash() {
		c.addViolation(PayoutOnce, "external transaction %s spends deposit %s with outputs of %v satoshis, expected its only payment %s with %v",
			transaction.TxHash(), id, listOutputValues(transaction), expected.TxHash(), listOutputValues(expected))
	}
}

func listOutputValues(transaction *wire.MsgTx) (values []int64) {
	for _, output := range transaction.TxOut {
		values = append(values, output.Value)
	}
	return values
}

// checkAllPaid skips the payouts whose output is not on the chain of tip, because a reorg removed it.
func (c *payoutChecker) checkAllPaid(tip *chainmodel.Block) {
	isSpent := make(map[common.Hash]bool)
	for block := tip; block != nil; block = block.Parent {
		for _, id := range c.branches[block].spent {
			isSpent[id] = true
		}
		for _, id := range c.branches[block].created {
			if c.addChecked(PayoutOnce, 1); !isSpent[id] {
				c.addViolation(PayoutOnce, "the payout of output %s in block %d was never paid", id, c.payoutsByID[id].height)
			}
		}
	}
}
