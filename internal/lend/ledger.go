package lend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
)

// ErrLedgerMismatch means that the contract's events do not add up to its state.
var ErrLedgerMismatch = errors.New("the ledger does not reconcile with the contract")

// LedgerEntry is one change of the loan book. A field that does not apply to Type has its zero value.
type LedgerEntry struct {
	Height      uint64
	Transaction common.Hash
	Type        string
	Account     common.Address
	// Counterparty is the payer, the liquidator, or the external address of a payee.
	Counterparty string
	// Output is the deposit to which Value belongs, as TXID:VOUT.
	Output string
	Value  uint64
	Amount *big.Int
	// Status is that of a payout, at the height of the export.
	Status string
}

// ledger converts events to entries, and keeps the totals that the contract's state must match.
type ledger struct {
	reader *Reader
	visit  func(LedgerEntry)
	// height and transaction locate the current event.
	height      uint64
	transaction common.Hash

	payoutByID    map[[32]byte]*contracts.PayoutView
	debtByAccount map[common.Address]*big.Int
	// evictedIDs holds each deposit that was ever outside its position without a payout.
	evictedIDs     map[[32]byte]bool
	depositValue   uint64
	payoutCount    int
	writtenOffDebt big.Int
	// err is the first failure.
	err error
}

// VisitLedger calls visit with the entries from block 0 on, and last with the interest that has accrued since each
// account's last entry. It then compares their totals with the contract's state. r must be a snapshot, and payouts all of its payouts.
func (r *Reader) VisitLedger(ctx context.Context, payouts []contracts.PayoutView, visit func(LedgerEntry)) error {
	header, err := r.node.HeaderByNumber(ctx, nil)
	if err != nil {
		return err
	}
	l := &ledger{reader: r, visit: visit, payoutByID: map[[32]byte]*contracts.PayoutView{}, debtByAccount: map[common.Address]*big.Int{}, evictedIDs: map[[32]byte]bool{}}
	for index := range payouts {
		l.payoutByID[payouts[index].Deposit.OutputId] = &payouts[index]
	}
	// Most nodes have pruned the genesis state, and few deployments have loans in it. If this one has, the totals differ.
	genesisErr := l.addGenesisEntries(ctx)
	handlerByName := l.buildEventHandlers()
	handlerByID := make(map[common.Hash]func(*types.Log))
	for name, handler := range handlerByName {
		handlerByID[lendBinding.GetABI().Events[name].ID] = handler
	}
	err = r.visitLogs(ctx, 0, header.Number.Uint64(), func(log *types.Log) {
		if len(log.Topics) > 0 && handlerByID[log.Topics[0]] != nil {
			l.height, l.transaction = log.BlockNumber, log.TxHash
			handlerByID[log.Topics[0]](log)
		}
	}, slices.Sorted(maps.Keys(handlerByName))...)
	if client.IsPruned(err) {
		return fmt.Errorf("the ledger needs nodes that have the logs of all blocks, such as archive followers: %w", err)
	} else if err != nil {
		return err
	}
	l.height, l.transaction = header.Number.Uint64(), common.Hash{}
	if err = l.reconcileTotals(ctx); errors.Is(err, ErrLedgerMismatch) && genesisErr != nil {
		return fmt.Errorf(`%w; loans in the genesis state need nodes with state.history = "all", and reading it failed: %s`, err, genesisErr.Error())
	}
	return err
}

// addGenesisEntries enters the deposits and debts of the genesis state, which have no events.
func (l *ledger) addGenesisEntries(ctx context.Context) error {
	genesis := l.reader.newSnapshotAt(common.Big0)
	err := NewBook(nil).VisitPositions(ctx, genesis, func(position Position) {
		for _, deposit := range position.Deposits {
			l.addCredit(position.Account, deposit.Txid, deposit.Vout, deposit.Value)
		}
		if position.Debt.Sign() > 0 {
			l.debtByAccount[position.Account] = position.Debt
			l.addEntry(LedgerEntry{Type: "borrow", Account: position.Account, Amount: position.Debt})
		}
	})
	if errors.Is(err, errNoContract) {
		return nil
	}
	return err
}

func newEventHandler[Event any](l *ledger, unpack func(*types.Log) (*Event, error), handle func(*Event)) func(*types.Log) {
	return func(log *types.Log) {
		if event, err := unpack(log); err != nil {
			l.err = cmp.Or(l.err, fmt.Errorf("decode an event of transaction %s: %w", log.TxHash, err))
		} else {
			handle(event)
		}
	}
}

func (l *ledger) buildEventHandlers() map[string]func(*types.Log) {
	return map[string]func(*types.Log){
		contracts.DolmenLendDepositCreditedEventName: newEventHandler(l, lendBinding.UnpackDepositCreditedEvent, func(e *contracts.DolmenLendDepositCredited) {
			l.addCredit(e.Account, e.Txid, e.Vout, e.Value)
		}),
		contracts.DolmenLendBorrowedEventName: newEventHandler(l, lendBinding.UnpackBorrowedEvent, func(e *contracts.DolmenLendBorrowed) {
			l.updateDebt(e.Account, new(big.Int).Sub(e.Debt, e.Amount), e.Debt)
			l.addEntry(LedgerEntry{Type: "borrow", Account: e.Account, Amount: e.Amount})
		}),
		contracts.DolmenLendRepaidEventName: newEventHandler(l, lendBinding.UnpackRepaidEvent, func(e *contracts.DolmenLendRepaid) {
			l.updateDebt(e.Account, new(big.Int).Add(e.Debt, e.Amount), e.Debt)
			l.addEntry(LedgerEntry{Type: "repayment", Account: e.Account, Counterparty: e.Payer.Hex(), Amount: e.Amount})
		}),
		contracts.DolmenLendDepositSeizedEventName: newEventHandler(l, lendBinding.UnpackDepositSeizedEvent, func(e *contracts.DolmenLendDepositSeized) {
			l.updateDebt(e.Account, new(big.Int).Add(e.Debt, e.Repayment), e.Debt)
			l.removeDeposit(e.OutputId, LedgerEntry{Type: "liquidation", Counterparty: e.Liquidator.Hex(), Amount: e.Repayment})
		}),
		contracts.DolmenLendDebtWrittenOffEventName: newEventHandler(l, lendBinding.UnpackDebtWrittenOffEvent, func(e *contracts.DolmenLendDebtWrittenOff) {
			l.writtenOffDebt.Add(&l.writtenOffDebt, e.Debt)
			l.addEntry(LedgerEntry{Type: "write-off", Account: e.Account, Amount: e.Debt})
		}),
		contracts.DolmenLendDepositReleasedEventName: newEventHandler(l, lendBinding.UnpackDepositReleasedEvent, func(e *contracts.DolmenLendDepositReleased) {
			l.removeDeposit(e.OutputId, LedgerEntry{Type: "release"})
		}),
		contracts.DolmenLendDepositMigratedEventName: newEventHandler(l, lendBinding.UnpackDepositMigratedEvent, func(e *contracts.DolmenLendDepositMigrated) {
			value := l.removeDeposit(e.OutputId, LedgerEntry{Type: "migration"})
			successor := l.addCredit(e.Account, e.SuccessorTxid, 0, value-min(value, e.FeeValue))
			if l.evictedIDs[e.OutputId] {
				l.evictedIDs[bitcoin.NewOutputID(successor)] = true
			}
		}),
		contracts.DolmenLendDepositEvictedEventName: newEventHandler(l, lendBinding.UnpackDepositEvictedEvent, func(e *contracts.DolmenLendDepositEvicted) {
			l.evictedIDs[e.OutputId] = true
		}),
		contracts.DolmenLendPayoutCreatedEventName: newEventHandler(l, lendBinding.UnpackPayoutCreatedEvent, func(e *contracts.DolmenLendPayoutCreated) {
			l.addPayout(l.getPayout(e.OutputId))
		}),
	}
}

func (l *ledger) addEntry(entry LedgerEntry) {
	entry.Height, entry.Transaction = l.height, l.transaction
	l.visit(entry)
}

func (l *ledger) recordMismatch(format string, args ...any) {
	if l.err == nil {
		l.err = fmt.Errorf("%w: %s", ErrLedgerMismatch, fmt.Sprintf(format, args...))
	}
}

func (l *ledger) addCredit(account common.Address, txid [32]byte, vout uint32, value uint64) wire.OutPoint {
	outpoint := GetOutpoint(contracts.DepositView{Txid: txid, Vout: vout})
	l.depositValue += value
	l.addEntry(LedgerEntry{Type: "credit", Account: account, Output: outpoint.String(), Value: value})
	return outpoint
}

func (l *ledger) getPayout(id [32]byte) *contracts.PayoutView {
	if l.payoutByID[id] == nil {
		l.recordMismatch("the contract lists no payout of the output ID %x", id)
	}
	return cmp.Or(l.payoutByID[id], new(contracts.PayoutView))
}

// removeDeposit completes entry with the deposit id, and returns its value.
func (l *ledger) removeDeposit(id [32]byte, entry LedgerEntry) uint64 {
	deposit := l.getPayout(id).Deposit
	entry.Account, entry.Output, entry.Value = deposit.Account, GetOutpoint(deposit).String(), deposit.Value
	l.depositValue -= deposit.Value
	l.addEntry(entry)
	return deposit.Value
}

func (l *ledger) addPayout(payout *contracts.PayoutView) {
	l.payoutCount++
	addOutput := func(entryType string, script []byte, value uint64) {
		l.addEntry(LedgerEntry{
			Type: entryType, Account: payout.Deposit.Account, Counterparty: FormatScript(script, l.reader.node.Verifier().ExternalParams()),
			Output: GetOutpoint(payout.Deposit).String(), Value: value, Status: PayoutStatus(payout.Status).String(),
		})
	}
	addOutput("payout", payout.PayeeScript, payout.PayeeValue)
	if payout.SurplusValue != 0 {
		addOutput("surplus", payout.SurplusScript, payout.SurplusValue)
	}
}

// updateDebt enters the growth of the debt up to debtBefore as interest, for which the contract emits no event.
func (l *ledger) updateDebt(account common.Address, debtBefore, debtAfter *big.Int) {
	recordedDebt := cmp.Or(l.debtByAccount[account], common.Big0)
	switch interest := new(big.Int).Sub(debtBefore, recordedDebt); {
	case interest.Sign() == 0:
	case interest.Sign() < 0 || recordedDebt.Sign() == 0:
		l.recordMismatch("in block %d, %s owes %s, but its entries total %s", l.height, account, FormatAmount(debtBefore), FormatAmount(recordedDebt))
	default:
		l.addEntry(LedgerEntry{Type: "interest", Account: account, Amount: interest})
	}
	if l.debtByAccount[account] = debtAfter; debtAfter.Sign() == 0 {
		delete(l.debtByAccount, account)
	}
}

func (l *ledger) reconcileTotals(ctx context.Context) error {
	var depositValue uint64
	if err := NewBook(nil).VisitPositions(ctx, l.reader, func(position Position) {
		l.updateDebt(position.Account, position.Debt, common.Big0)
		for _, deposit := range position.Deposits {
			depositValue += deposit.Value
		}
	}); err != nil {
		return err
	}
	for id := range l.evictedIDs {
		deposit, err := readContract(ctx, l.reader.node, l.reader.Deployment.Lend, lendBinding.PackGetDeposit(id), lendBinding.UnpackGetDeposit)
		if err != nil {
			return err
		}
		if DepositState(deposit.State) == DepositEvicted {
			depositValue += deposit.Value
		}
	}
	vault, err := l.reader.GetVault(ctx)
	if err != nil {
		return err
	}
	switch writtenOffDebt := cmp.Or(vault.WrittenOffDebt, common.Big0); {
	case depositValue != l.depositValue:
		l.recordMismatch("the contract has deposits of %d satoshis, but the entries total %d", depositValue, int64(l.depositValue))
	case len(l.payoutByID) != l.payoutCount:
		l.recordMismatch("the contract has %d payouts, but the ledger %d", len(l.payoutByID), l.payoutCount)
	case len(l.debtByAccount) > 0:
		l.recordMismatch("the contract lists no position for %d accounts with a debt", len(l.debtByAccount))
	case writtenOffDebt.Cmp(&l.writtenOffDebt) != 0:
		l.recordMismatch("the contract has written off %s, but the entries total %s", FormatAmount(writtenOffDebt), FormatAmount(&l.writtenOffDebt))
	}
	return l.err
}
