package fault

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bench/scenario"
	"github.com/pinchain/pinchain/internal/errkind"
	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/powsim/ledger"
	"github.com/pinchain/pinchain/internal/powsim/mining"
)

const (
	maxReorgDepth = 100_000
	// externalFee, in satoshis, pays for a small transaction or raises the fee of a replacement.
	externalFee = 1000
	// maxCreditLookups bounds the read load that one reorg's evidence causes.
	maxCreditLookups = 200
	listPageLength   = 100
)

// fate is what happens to an orphaned transaction.
type fate string

const (
	remined fate = "remine"
	dropped fate = "drop"
	// replaced is dropped, followed by a copy with a higher fee and a new txid.
	replaced fate = "replace"
)

// reorg replaces the last Depth blocks. If the fault has a duration, the old branch returns at its end.
type reorg struct {
	Depth int `toml:"depth"`
	// Length is powsim.ReorgRequest.ReplacementLength.
	Length   int  `toml:"length"`
	Payments fate `toml:"payments"`
	Anchors  fate `toml:"anchors"`
}

func (a *reorg) prepare(_ *scenario.Scenario, fault *Fault) error {
	fault.requireEvidence(removedBlockCount, a.Depth)
	fault.requireEvidence(pinnedBranchCount, 1)
	if fault.Duration.Duration > 0 {
		fault.requireEvidence(pinnedBranchCount, 2)
	}
	return cmp.Or(
		scenario.CheckRange("depth", a.Depth, 1, maxReorgDepth), scenario.CheckRange("length", a.Length, 0, maxReorgDepth),
		checkFate("payments", a.Payments, remined, dropped, replaced), checkFate("anchors", a.Anchors, remined, dropped))
}

func checkFate(key string, value fate, allowed ...fate) error {
	if value == "" || slices.Contains(allowed, value) {
		return nil
	}
	return fmt.Errorf("%s is %q, expected one of %q", key, value, allowed)
}

func (a *reorg) applyToChain(ctx context.Context, run *faultRun) error {
	request := powsim.ReorgRequest{Depth: a.Depth, ReplacementLength: a.Length}
	if a.Payments == dropped || a.Payments == replaced {
		request.DropOrphaned |= ledger.Payments
	}
	if a.Anchors == dropped {
		request.DropOrphaned |= ledger.Anchors
	}
	result, err := run.Simulator.Reorg(ctx, request)
	if err != nil {
		return err
	}
	if err := run.completeReorg(ctx, result, a.Payments); err != nil || run.Duration.Duration == 0 {
		return err
	}
	if err := run.waitForEnd(ctx); err != nil {
		return err
	}
	if result, err = run.Simulator.RestoreBranch(ctx, result.OldTip.Hash); err != nil {
		return err
	}
	return run.completeReorg(ctx, result, remined)
}

// orphanedBranch is what a reorg removed.
type orphanedBranch struct {
	blockHashes, anchorTxids map[chainhash.Hash]bool
	payments                 []*btcutil.Tx
}

// completeReorg replaces the orphaned payments if that is their fate, and collects the evidence.
func (r *faultRun) completeReorg(ctx context.Context, result powsim.ReorgResult, paymentFate fate) error {
	orphaned, err := r.readOrphanedBranch(ctx, result)
	if err != nil {
		return err
	}
	if paymentFate == replaced {
		if err := r.replacePayments(ctx, orphaned.payments); err != nil {
			return err
		}
	}
	if err := r.queryNetwork(ctx, func(ctx context.Context, node *client.Client, _ pinapi.NodeStatus) error {
		r.countOrphanedCredits(ctx, node, orphaned.payments)
		return nil
	}); err != nil {
		return err
	}
	return r.queryNetwork(ctx, func(ctx context.Context, node *client.Client, status pinapi.NodeStatus) error {
		if status.Pin.Height <= uint32(result.ForkPoint.Height) || orphaned.blockHashes[external.FromDisplayOrder(status.Pin.Hash)] {
			return fmt.Errorf("the pin at height %d is not on the branch of %s", status.Pin.Height, result.NewTip)
		}
		return r.countEvents(ctx, node, orphaned)
	})
}

func (r *faultRun) readOrphanedBranch(ctx context.Context, result powsim.ReorgResult) (*orphanedBranch, error) {
	orphaned := &orphanedBranch{blockHashes: make(map[chainhash.Hash]bool), anchorTxids: make(map[chainhash.Hash]bool)}
	headers, err := r.Simulator.GetHeaders(ctx, result.OldTip.Hash, result.ForkPoint.Height+1)
	if err != nil {
		return nil, err
	}
	for _, header := range headers {
		block, err := r.Simulator.GetBlock(ctx, header.BlockHash())
		if err != nil {
			return nil, err
		}
		var raw bytes.Buffer
		_ = block.Serialize(&raw) // A bytes.Buffer cannot fail.
		prefix, err := mining.ParsePrefix(raw.Bytes())
		if err != nil {
			return nil, err
		}
		orphaned.blockHashes[header.BlockHash()] = true
		r.addEvidence(removedTransactionCount, len(block.Transactions))
		for _, transaction := range prefix.Transactions[1:] {
			if ledger.Anchors.Contains(transaction) {
				orphaned.anchorTxids[*transaction.Hash()] = true
			} else {
				orphaned.payments = append(orphaned.payments, transaction)
			}
		}
	}
	r.addEvidence(removedBlockCount, len(headers))
	r.addEvidence(orphanedAnchorCount, len(orphaned.anchorTxids))
	return orphaned, nil
}

// replacePayments submits a copy of each payment with less change. The simulator refuses a copy that
// spends a replaced payment or needs a new signature.
func (r *faultRun) replacePayments(ctx context.Context, payments []*btcutil.Tx) error {
	for _, payment := range payments {
		replacement := payment.MsgTx().Copy()
		replacement.TxOut[len(replacement.TxOut)-1].Value -= externalFee
		err := r.Simulator.SubmitTransaction(ctx, replacement)
		if err != nil && !errors.Is(err, errkind.ErrInvalid) {
			return err
		}
		r.countIf(replacedPaymentCount, err == nil)
	}
	return nil
}

// countOrphanedCredits gives a lower bound: it tries only the oldest outputs, and skips a failed lookup.
func (r *faultRun) countOrphanedCredits(ctx context.Context, node *client.Client, payments []*btcutil.Tx) {
	var outpoints []wire.OutPoint
	for _, payment := range payments {
		for index := range min(len(payment.MsgTx().TxOut), maxCreditLookups-len(outpoints)) {
			outpoints = append(outpoints, wire.OutPoint{Hash: *payment.Hash(), Index: uint32(index)})
		}
	}
	reader := lend.NewReader(node, r.Dataset.Deployment)
	r.addEvidence(orphanedCreditCount, 0)
	for _, outpoint := range outpoints {
		_, err := reader.GetDeposit(ctx, outpoint)
		r.countIf(orphanedCreditCount, err == nil)
	}
}

// countEvents reads what the local chain recorded about the loss of orphaned.
func (r *faultRun) countEvents(ctx context.Context, node *client.Client, orphaned *orphanedBranch) error {
	events, eventErr := listAllPages(ctx, node.GetReorgs)
	anchors, anchorErr := listAllPages(ctx, node.GetAnchors)
	if err := cmp.Or(eventErr, anchorErr); err != nil {
		return err
	}
	events = slices.DeleteFunc(events, func(event pinapi.Reorg) bool {
		return !orphaned.blockHashes[external.FromDisplayOrder(event.OldPin.Hash)]
	})
	r.addEvidence(pinnedBranchCount, 1)
	r.addEvidence(reorgEventCount, len(events))
	r.addEvidence(deepEventCount, len(slices.DeleteFunc(events, func(event pinapi.Reorg) bool { return !event.Deep })))
	r.addEvidence(orphanedDeepAnchorCount, len(slices.DeleteFunc(anchors, func(anchor pinapi.Anchor) bool {
		return !anchor.Orphaned || !orphaned.anchorTxids[external.FromDisplayOrder(anchor.Txid)]
	})))
	return nil
}

func listAllPages[Element any](ctx context.Context, getPage func(ctx context.Context, firstIndex, count uint64) ([]Element, error)) ([]Element, error) {
	var elements []Element
	for {
		page, err := getPage(ctx, uint64(len(elements)), listPageLength)
		if elements = append(elements, page...); err != nil || len(page) < listPageLength {
			return elements, err
		}
	}
}
