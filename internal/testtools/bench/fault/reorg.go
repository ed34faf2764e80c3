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
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim"
	"github.com/pinchain/pinchain/internal/powsim/ledger"
	"github.com/pinchain/pinchain/internal/powsim/mining"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

const (
	maxReorgDepth = 100_000
	// externalFee, in satoshis, pays for a small transaction or raises the fee of a replacement.
	externalFee = 1000
	// maxCreditLookups bounds the read load that one reorg's evidence causes.
	maxCreditLookups = 200
	listPageLength   = 100
)

// orphanPolicy is the treatment of an orphaned transaction.
type orphanPolicy string

const (
	remined orphanPolicy = "remine"
	dropped orphanPolicy = "drop"
	// replaced is dropped, followed by a copy with a higher fee and a new txid.
	replaced orphanPolicy = "replace"
)

// reorg replaces the last Depth blocks, or more: see findRemovedHeight. If the fault has a duration, the old branch returns at its end.
type reorg struct {
	Depth int `toml:"depth"`
	// FromPinAt, unless nil, counts Depth from the pin that the network had at that time of the run, and not from
	// the tip. The reorg then removes that pin however late the pin or the fault is.
	FromPinAt *scenario.Duration `toml:"from_pin_at"`
	// Length is powsim.ReorgRequest.ReplacementLength.
	Length   int          `toml:"length"`
	Payments orphanPolicy `toml:"payments"`
	Anchors  orphanPolicy `toml:"anchors"`
}

func (a *reorg) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	fault.requireEvidence(removedBlockCount, a.Depth)
	fault.requireEvidence(pinnedBranchCount, 1)
	if fault.Duration.Duration > 0 {
		fault.requireEvidence(pinnedBranchCount, 2)
	}
	if a.FromPinAt != nil && (a.FromPinAt.Duration < 0 || a.FromPinAt.Duration > fault.At.Duration) {
		return fmt.Errorf("from_pin_at is %s, expected 0s..%s, the time of the fault", a.FromPinAt, fault.At)
	}
	return cmp.Or(
		scenario.CheckRange("depth", a.Depth, 1, maxReorgDepth), scenario.CheckRange("length", a.Length, 0, maxReorgDepth),
		checkChoice("payments", cmp.Or(a.Payments, remined), remined, dropped, replaced),
		checkChoice("anchors", cmp.Or(a.Anchors, remined), remined, dropped))
}

func (a *reorg) applyOnCoordinator(ctx context.Context, run *faultRun) error {
	request := powsim.ReorgRequest{Depth: a.Depth, ReplacementLength: a.Length}
	if a.Payments == dropped || a.Payments == replaced {
		request.DropOrphaned |= ledger.Payments
	}
	if a.Anchors == dropped {
		request.DropOrphaned |= ledger.Anchors
	}
	replaceBranch := func() (_ powsim.ReorgResult, err error) {
		if request.RemovedHeight, err = a.findRemovedHeight(ctx, run); err != nil {
			return powsim.ReorgResult{}, err
		}
		return run.Simulator.Reorg(ctx, request)
	}
	result, err := run.observeReorg(ctx, replaceBranch, a.Payments)
	if err := cmp.Or(err, run.waitForEnd(ctx)); err != nil || run.Duration.Duration == 0 {
		return err
	}
	restoreBranch := func() (powsim.ReorgResult, error) { return run.Simulator.RestoreBranch(ctx, result.OldTip.Hash) }
	_, err = run.observeReorg(ctx, restoreBranch, remined)
	return err
}

// observeReorg counts what the local chain records from before inject until the pin has followed.
func (r *faultRun) observeReorg(ctx context.Context, inject func() (powsim.ReorgResult, error), paymentPolicy orphanPolicy) (powsim.ReorgResult, error) {
	var before Evidence
	if err := r.queryNetwork(ctx, func(ctx context.Context, node *client.Client, _ pinapi.NodeStatus) (err error) {
		before, err = countEvents(ctx, node)
		return err
	}); err != nil {
		return powsim.ReorgResult{}, err
	}
	result, err := inject()
	if err != nil {
		return result, err
	}
	return result, r.completeReorg(ctx, result, paymentPolicy, before)
}

// orphanedBranch is what a reorg removed.
type orphanedBranch struct {
	blockHashes map[chainhash.Hash]bool
	payments    []*btcutil.Tx
}

// completeReorg replaces the orphaned payments if paymentPolicy is replaced, and collects the evidence.
func (r *faultRun) completeReorg(ctx context.Context, result powsim.ReorgResult, paymentPolicy orphanPolicy, before Evidence) error {
	orphaned, err := r.readOrphanedBranch(ctx, result)
	if err != nil {
		return err
	}
	if paymentPolicy == replaced {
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
		if status.Pin.Height <= uint32(result.ForkPoint.Height) || orphaned.blockHashes[bitcoin.FromDisplayOrder(status.Pin.Hash)] {
			return fmt.Errorf("the pin at height %d is not on the branch of %s", status.Pin.Height, result.NewTip)
		}
		after, err := countEvents(ctx, node)
		if err != nil {
			return err
		}
		for name, count := range after {
			r.addEvidence(name, count-before[name])
		}
		r.addEvidence(pinnedBranchCount, 1)
		return nil
	})
}

func (r *faultRun) readOrphanedBranch(ctx context.Context, result powsim.ReorgResult) (*orphanedBranch, error) {
	orphaned := &orphanedBranch{blockHashes: make(map[chainhash.Hash]bool)}
	headers, err := r.Simulator.GetHeaders(ctx, result.OldTip.Hash, result.ForkPoint.Height+1)
	if err != nil {
		return nil, err
	}
	for _, header := range headers {
		block, submitted, err := r.readBlock(ctx, header.BlockHash())
		if err != nil {
			return nil, err
		}
		orphaned.blockHashes[header.BlockHash()] = true
		r.addEvidence(removedTransactionCount, len(block.Transactions))
		for _, transaction := range submitted {
			r.countIf(orphanedAnchorCount, ledger.Anchors.Contains(transaction))
			if ledger.Payments.Contains(transaction) {
				orphaned.payments = append(orphaned.payments, transaction)
			}
		}
	}
	r.addEvidence(removedBlockCount, len(headers))
	return orphaned, nil
}

// readBlock also returns the submitted transactions of the block, which exclude the background traffic.
func (r *faultRun) readBlock(ctx context.Context, hash chainhash.Hash) (block *wire.MsgBlock, submitted []*btcutil.Tx, err error) {
	if block, err = r.Simulator.GetBlock(ctx, hash); err != nil {
		return nil, nil, err
	}
	var raw bytes.Buffer
	_ = block.Serialize(&raw) // A bytes.Buffer cannot fail.
	prefix, err := mining.ParsePrefix(raw.Bytes())
	if err != nil {
		return nil, nil, err
	}
	return block, prefix.Transactions[1:], nil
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

// countOrphanedCredits gives a lower bound: it tries an evenly spaced sample, and skips a failed lookup.
func (r *faultRun) countOrphanedCredits(ctx context.Context, node *client.Client, payments []*btcutil.Tx) {
	var outpoints []wire.OutPoint
	for _, payment := range payments {
		for index := range payment.MsgTx().TxOut {
			outpoints = append(outpoints, wire.OutPoint{Hash: *payment.Hash(), Index: uint32(index)})
		}
	}
	reader := lend.NewReader(node, r.Dataset.Deployment)
	r.addEvidence(orphanedCreditCount, 0)
	sampleCount := min(len(outpoints), maxCreditLookups)
	for sample := range sampleCount {
		_, err := reader.GetDeposit(ctx, outpoints[sample*len(outpoints)/sampleCount])
		r.countIf(orphanedCreditCount, err == nil)
	}
}

// countEvents returns the totals since genesis.
func countEvents(ctx context.Context, node *client.Client) (Evidence, error) {
	events, eventErr := listAllPages(ctx, node.GetReorgs)
	anchors, anchorErr := listAllPages(ctx, node.GetAnchors)
	return Evidence{
		reorgEventCount:         len(events),
		deepEventCount:          len(slices.DeleteFunc(events, func(event pinapi.Reorg) bool { return !event.Deep })),
		orphanedDeepAnchorCount: len(slices.DeleteFunc(anchors, func(anchor pinapi.Anchor) bool { return !anchor.Orphaned })),
	}, cmp.Or(eventErr, anchorErr)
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
