// Package reconcile compares the loan book that a node reports with the external chain, which it
// reads over its own connection. Unlike the contract, it sees whom a spend of a deposit paid.
package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/external/follower"
	"github.com/pinchain/pinchain/internal/lend"
)

// Result is the outcome of the comparison for one output.
type Result uint8

// The results from Missing on are discrepancies.
const (
	Held Result = iota
	Paid
	AwaitingPayment
	Unclaimed
	Orphaned
	Missing
	Mismatched
	SpentWithoutPayout
	Mispaid
)

func (r Result) String() string {
	return [...]string{
		"held", "paid", "awaiting payment", "unclaimed", "orphaned", "MISSING", "MISMATCHED", "SPENT WITHOUT PAYOUT", "MISPAID",
	}[r]
}

// IsDiscrepancy reports whether the loan book and the external chain disagree.
func (r Result) IsDiscrepancy() bool { return r >= Missing }

// Entry is the result for one output.
type Entry struct {
	Outpoint wire.OutPoint
	Account  common.Address
	Value    uint64
	Result   Result
}

// Config configures a comparison.
type Config struct {
	Reader *lend.Reader
	Chain  *follower.Follower
	// Start is the external block after which the scan begins.
	Start external.BlockRef
	// MaxFee is the most by which the payees of a payout may together receive less than its value.
	MaxFee uint64
}

// CompareOutputs returns an entry for each output, ordered by result, and the external tip.
func CompareOutputs(ctx context.Context, config Config) (entries []Entry, tip external.BlockRef, err error) {
	s, err := newScanner(ctx, config.Reader)
	if err != nil {
		return nil, tip, err
	}
	tipNode, err := config.Chain.Scan(ctx, new(follower.NewCursor(config.Start)), s)
	if err != nil {
		return nil, tip, err
	}
	for outpoint := range s.credits {
		if _, isFound := s.outputs[outpoint]; !isFound {
			s.outputs[outpoint] = nil
		}
	}
	// States are read after the scan, so the payout of every payment that it saw is in the book.
	for outpoint, found := range s.outputs {
		entry, err := config.compareOutput(ctx, outpoint, found)
		if err != nil {
			return nil, tip, fmt.Errorf("read deposit %s: %w", outpoint, err)
		}
		entries = append(entries, entry)
	}
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Result, b.Result), bytes.Compare(a.Outpoint.Hash[:], b.Outpoint.Hash[:]), cmp.Compare(a.Outpoint.Index, b.Outpoint.Index))
	})
	return entries, tipNode.Ref(), nil
}

// compareOutput takes nil for an output that is not on the scanned chain.
func (c Config) compareOutput(ctx context.Context, outpoint wire.OutPoint, found *output) (Entry, error) {
	deposit, err := c.Reader.GetDeposit(ctx, outpoint)
	if found != nil && lend.IsRevert(err, "UnknownDeposit") {
		if found.spend != nil {
			return Entry{outpoint, found.account, found.value, SpentWithoutPayout}, nil
		}
		return Entry{outpoint, found.account, found.value, Unclaimed}, nil
	} else if err != nil {
		return Entry{}, err
	}
	entry := Entry{Outpoint: outpoint, Account: deposit.Account, Value: deposit.Value}
	state := lend.DepositState(deposit.State)
	switch hasPayout := state == lend.DepositReleased || state == lend.DepositSeized; {
	case found == nil && state == lend.DepositCredited:
		entry.Result = Missing
	case found == nil:
		entry.Result = Orphaned
	case found.value != deposit.Value || found.account != deposit.Account:
		entry.Result = Mismatched
	case found.spend == nil && hasPayout:
		entry.Result = AwaitingPayment
	case found.spend == nil:
		entry.Result = Held
	case !hasPayout:
		entry.Result = SpentWithoutPayout
	default:
		payout, err := c.Reader.GetPayout(ctx, deposit.OutputId)
		entry.Result = c.classifyPayment(payout, found.spend)
		return entry, err
	}
	return entry, nil
}

// classifyPayment requires a single input, or else one output could count for several payouts.
func (c Config) classifyPayment(payout contracts.PayoutView, spend *wire.MsgTx) Result {
	owedByScript := map[string]uint64{string(payout.PayeeScript): payout.PayeeValue}
	owedByScript[string(payout.SurplusScript)] += payout.SurplusValue
	unpaidValue := payout.Deposit.Value
	for _, paid := range spend.TxOut {
		if uint64(paid.Value) > owedByScript[string(paid.PkScript)] {
			return Mispaid
		}
		owedByScript[string(paid.PkScript)] -= uint64(paid.Value)
		unpaidValue -= uint64(paid.Value)
	}
	if len(spend.TxIn) != 1 || unpaidValue > c.MaxFee {
		return Mispaid
	}
	return Paid
}

// output is an output of the scanned chain.
type output struct {
	value uint64
	// account owns the deposit address that the output pays, and is zero for any other script.
	account common.Address
	height  external.Height
	// spend is nil while the output is unspent.
	spend       *wire.MsgTx
	spentHeight external.Height
}

// scanner collects the credited outputs, and all others that pay an account of the loan book.
type scanner struct {
	credits         map[wire.OutPoint]common.Address
	accountByScript map[string]common.Address
	outputs         map[wire.OutPoint]*output
}

func newScanner(ctx context.Context, reader *lend.Reader) (*scanner, error) {
	schemes, err := reader.ListDepositSchemes()
	if err != nil {
		return nil, err
	}
	s := &scanner{accountByScript: make(map[string]common.Address), outputs: make(map[wire.OutPoint]*output)}
	if s.credits, err = reader.ListCredits(ctx); err != nil {
		return nil, fmt.Errorf("list the credited outputs: %w", err)
	}
	for _, account := range s.credits {
		for _, scheme := range schemes {
			s.accountByScript[string(scheme.BuildOutputScript(account))] = account
		}
	}
	return s, nil
}

// ConnectBlock implements follower.Scanner.
func (s *scanner) ConnectBlock(height external.Height, block *btcutil.Block) {
	for _, transaction := range block.Transactions() {
		for _, input := range transaction.MsgTx().TxIn {
			if spent := s.outputs[input.PreviousOutPoint]; spent != nil {
				spent.spend, spent.spentHeight = transaction.MsgTx().Copy(), height
			}
		}
		for vout, created := range transaction.MsgTx().TxOut {
			outpoint := wire.OutPoint{Hash: *transaction.Hash(), Index: uint32(vout)}
			_, isCredited := s.credits[outpoint]
			if account, paysAccount := s.accountByScript[string(created.PkScript)]; isCredited || paysAccount {
				s.outputs[outpoint] = &output{value: uint64(created.Value), account: account, height: height}
			}
		}
	}
}

// DisconnectBlocks implements follower.Scanner.
func (s *scanner) DisconnectBlocks(forkHeight external.Height) {
	maps.DeleteFunc(s.outputs, func(_ wire.OutPoint, o *output) bool { return o.height > forkHeight })
	for _, o := range s.outputs {
		if o.spentHeight > forkHeight {
			o.spend, o.spentHeight = nil, 0
		}
	}
}
