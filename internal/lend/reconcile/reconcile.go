// Package reconcile compares the loan book that the nodes report with the external chain, which it
// reads over its own connection. Unlike the contract, it sees every spend, however old.
package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/protocol"
)

// Result is the outcome of the comparison for one output.
type Result uint8

// The results from Overdue on are discrepancies.
const (
	Held Result = iota
	Paid
	Migrated
	AwaitingPayment
	Unclaimed
	Orphaned
	// Unchecked means that the output is older than the scan, or that the age of its payout is unknown.
	Unchecked
	Overdue
	Missing
	Mismatched
	SpentWithoutPayout
	Mispaid
)

func (r Result) String() string {
	return [...]string{
		"held", "paid", "migrated", "awaiting payment", "unclaimed", "orphaned", "unchecked",
		"OVERDUE", "MISSING", "MISMATCHED", "SPENT WITHOUT PAYOUT", "MISPAID",
	}[r]
}

// IsDiscrepancy reports whether the loan book and the external chain disagree.
func (r Result) IsDiscrepancy() bool { return r >= Overdue }

// Entry is the result for one output.
type Entry struct {
	Outpoint wire.OutPoint
	Account  common.Address
	Value    uint64
	Result   Result
}

// PinSource is the part of *connection.Group that dates a payout by its anchor or its pin.
type PinSource interface {
	ListEpochSources() []verify.EpochSource
	GetPin(ctx context.Context, block pinapi.BlockID) (pinapi.Pin, error)
}

// Config configures a comparison.
type Config struct {
	Network *protocol.Network
	// FromHeight is the first external block of the scan, unless it is 0 or above the genesis pin: the scan then follows that pin.
	FromHeight bitcoin.Height
	Reader     *lend.Reader
	Pins       PinSource
	Chain      *chainreader.Reader
	// Accounts lists accounts whose deposit addresses are scanned beside those of the loan book.
	Accounts []common.Address
	// MaxFee is that of lend.CheckSpend.
	MaxFee uint64
	// OverdueBlocks has the meaning of lend.OverdueBlocks.
	OverdueBlocks uint32
}

// GetSkippedHeight returns the last external block before the scan.
func (c Config) GetSkippedHeight() bitcoin.Height {
	if c.FromHeight == 0 {
		return c.Network.External.Pin().Height
	}
	return min(c.FromHeight-1, c.Network.External.Pin().Height)
}

// Report is the outcome and the scope of a comparison.
type Report struct {
	// Entries has an entry for each output, ordered by result.
	Entries []Entry
	Tip     bitcoin.BlockRef
	// AccountCount is the number of accounts whose deposit addresses were scanned.
	AccountCount int
	// IsBookComplete is lend.Book.IsComplete.
	IsBookComplete bool
}

// comparison is a Config with a finished scan.
type comparison struct {
	Config
	*scanner
	tipHeight bitcoin.Height
}

// CompareOutputs scans the external chain and compares each output with the loan book.
func CompareOutputs(ctx context.Context, config Config) (Report, error) {
	book := lend.NewBook(config.Accounts)
	// The payouts are read after the positions, so a later height can only replace a deposit with its payout.
	config.Reader = config.Reader.NewAdvancingSnapshot(nil)
	s, err := newScanner(ctx, config, book)
	if err != nil {
		return Report{}, err
	}
	cursor := chainreader.NewCursor(config.Network.External.Pin())
	cursor.Height = config.GetSkippedHeight() // The scan starts at that ancestor of the pin.
	tip, err := config.Chain.Scan(ctx, &cursor, s)
	if err == nil {
		err = s.anchors.FollowEndAnchors(ctx, config.Pins.ListEpochSources()...)
	}
	if err != nil {
		return Report{}, err
	}
	config.Reader = config.Reader.NewAdvancingSnapshot(nil) // The scan may have seen payments of later payouts.
	for outpoint := range s.credits {
		if _, isFound := s.outputs[outpoint]; !isFound {
			s.outputs[outpoint] = nil
		}
	}
	report := Report{Tip: tip.Ref(), AccountCount: s.accountCount, IsBookComplete: book.IsComplete()}
	for outpoint, found := range s.outputs {
		entry, err := comparison{config, s, tip.Height()}.compareOutput(ctx, outpoint, found)
		if err != nil {
			return Report{}, fmt.Errorf("read deposit %s: %w", outpoint, err)
		}
		if entry != nil {
			report.Entries = append(report.Entries, *entry)
		}
	}
	slices.SortFunc(report.Entries, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Result, b.Result), bytes.Compare(a.Outpoint.Hash[:], b.Outpoint.Hash[:]), cmp.Compare(a.Outpoint.Index, b.Outpoint.Index))
	})
	return report, nil
}

// compareOutput takes nil for an output that is not on the scanned chain. It returns nil for the
// output of an unmined migration, whose coins the entry of its input has.
func (c comparison) compareOutput(ctx context.Context, outpoint wire.OutPoint, found *output) (_ *Entry, err error) {
	deposit, isCredited := c.credits[outpoint]
	if !isCredited || found == nil || (found.spend != nil && !lend.DepositState(deposit.State).HasPayout()) {
		// This read follows the scan, so the payout of every payment that the scan saw is in the book.
		deposit, err = c.Reader.GetDeposit(ctx, outpoint)
	}
	if found != nil && lend.IsRevert(err, "UnknownDeposit") {
		if found.spend != nil {
			return &Entry{outpoint, found.account, found.value, SpentWithoutPayout}, nil
		}
		return &Entry{outpoint, found.account, found.value, Unclaimed}, nil
	} else if err != nil {
		return nil, err
	}
	entry := &Entry{Outpoint: outpoint, Account: deposit.Account, Value: deposit.Value}
	switch {
	case found == nil && c.isSuccessor[outpoint] && deposit.Spendable:
		return nil, nil
	case found == nil:
		entry.Result, err = c.classifyAbsentOutput(ctx, deposit)
	case found.value != deposit.Value || found.account != deposit.Account:
		entry.Result = Mismatched
	case lend.DepositState(deposit.State).HasPayout():
		entry.Result, err = c.classifyPayout(ctx, deposit, found)
	case found.spend == nil:
		entry.Result = Held
	default:
		entry.Result = SpentWithoutPayout
	}
	return entry, err
}

func (c comparison) classifyAbsentOutput(ctx context.Context, deposit contracts.DepositView) (Result, error) {
	pinned, err := c.Reader.GetOutput(ctx, lend.GetOutpoint(deposit))
	status, state := bitcoin.Status(pinned.Status), lend.DepositState(deposit.State)
	isOld := status != bitcoin.StatusAbsent && bitcoin.Height(pinned.Height) <= c.GetSkippedHeight()
	switch {
	case err != nil:
		return 0, err
	case isOld && status == bitcoin.StatusUnspent && state.HasPayout():
		return c.classifyPayout(ctx, deposit, &output{})
	case isOld && status == bitcoin.StatusRecentlySpent && !state.HasPayout():
		return SpentWithoutPayout, nil
	case isOld:
		return Unchecked, nil
	case state == lend.DepositCredited:
		return Missing, nil
	case state.HasPayout():
		if payout, err := c.Reader.GetPayout(ctx, deposit.OutputId); err != nil || lend.PayoutStatus(payout.Status) == lend.PayoutPaid {
			return Unchecked, err
		}
	}
	return Orphaned, nil
}

func (c comparison) classifyPayout(ctx context.Context, deposit contracts.DepositView, found *output) (Result, error) {
	payout, isListed := c.payouts[deposit.OutputId]
	if !isListed {
		var err error
		if payout, err = c.Reader.GetPayout(ctx, deposit.OutputId); err != nil {
			return 0, err
		}
	}
	if found.spend != nil {
		return c.classifyPayment(ctx, payout, found.spend)
	}
	startHeight, err := c.findWaitStart(ctx, payout.LocalHeight)
	switch {
	case client.IsPruned(err):
		return Unchecked, nil
	// A reorg can have mined the output after the payout was created.
	case uint64(max(startHeight, found.height))+uint64(c.OverdueBlocks) <= uint64(c.tipHeight):
		return Overdue, err
	default:
		return AwaitingPayment, err
	}
}

// findWaitStart returns the external height of the first anchor that covers a local block, or else that of its pin.
func (c comparison) findWaitStart(ctx context.Context, localHeight uint64) (bitcoin.Height, error) {
	if covering, isAnchored := c.anchors.FindFirstAnchor(protocol.Height(localHeight)); isAnchored {
		return covering.ExternalHeight, nil
	}
	pin, err := c.Pins.GetPin(ctx, pinapi.AtHeight(localHeight))
	return bitcoin.Height(pin.Height), err
}

func (c Config) classifyPayment(ctx context.Context, payout contracts.PayoutView, spend *wire.MsgTx) (Result, error) {
	switch order, err := c.Reader.GetPayoutOrder(ctx, payout); {
	case err != nil:
		return 0, err
	case lend.CheckSpend(spend, order, c.MaxFee) != nil:
		return Mispaid, nil
	case lend.DepositState(payout.Deposit.State) == lend.DepositMigrated:
		return Migrated, nil
	default:
		return Paid, nil
	}
}
