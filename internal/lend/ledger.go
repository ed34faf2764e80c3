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
	// valueByID holds each deposit without a payout, and isEvicted those outside their positions. valueByAccount sums the others.
	valueByID      map[[32]byte]uint64
	isEvicted      map[[32]byte]bool
	valueByAccount map[common.Address]uint64
	// isListed holds the accounts whose positions were compared.
	isListed       map[common.Address]bool
	payoutCount    int
	writtenOffDebt big.Int
	// err is the first failure.
	err error
}

// VisitLedger calls visit with the entries from block 0 on, and compares their totals with state. At the height at which state has
// a position, it enters the interest since that account's last entry. r must be a snapshot, and payouts a list of all payouts
// that was read after state.
func (r *Reader) VisitLedger(ctx context.Context, state *LedgerState, payouts []contracts.PayoutView, visit func(LedgerEntry)) error {
	l := &ledger{
		reader: r, visit: visit, payoutByID: map[[32]byte]*contracts.PayoutView{}, debtByAccount: map[common.Address]*big.Int{},
		valueByID: map[[32]byte]uint64{}, isEvicted: map[[32]byte]bool{}, valueByAccount: map[common.Address]uint64{}, isListed: map[common.Address]bool{},
	}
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
	handleLog := func(log *types.Log) {
		if len(log.Topics) > 0 && handlerByID[log.Topics[0]] != nil {
			l.height, l.transaction = log.BlockNumber, log.TxHash
			handlerByID[log.Topics[0]](log)
		}
	}
	var nextHeight uint64
	for index, segment := range state.segments {
		if err := r.visitLogs(ctx, nextHeight, segment.height, handleLog, slices.Sorted(maps.Keys(handlerByName))...); client.IsPruned(err) {
			return fmt.Errorf("the ledger needs nodes that have the logs of all blocks, such as archive followers: %w", err)
		} else if err != nil {
			return err
		}
		l.height, l.transaction, nextHeight = segment.height, common.Hash{}, segment.height+1
		l.reconcilePositions(segment.positions)
		if index == 0 && state.writtenOffDebt.Cmp(&l.writtenOffDebt) != 0 {
			l.recordMismatch("the contract has written off %s, but the entries total %s", FormatAmount(state.writtenOffDebt), FormatAmount(&l.writtenOffDebt))
		}
	}
	if err := l.reconcileEvictedDeposits(ctx); err != nil {
		return err
	}
	if l.reconcileLists(payouts); errors.Is(l.err, ErrLedgerMismatch) && genesisErr != nil {
		return fmt.Errorf(`%w; loans in the genesis state need nodes with state.history = "all", and reading it failed: %s`, l.err, genesisErr.Error())
	}
	return l.err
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
			wasEvicted := l.isEvicted[e.OutputId]
			value := l.removeDeposit(e.OutputId, LedgerEntry{Type: "migration"})
			successor := l.addCredit(e.Account, e.SuccessorTxid, 0, value-min(value, e.FeeValue))
			l.setEvicted(e.Account, bitcoin.NewOutputID(successor), wasEvicted)
		}),
		contracts.DolmenLendDepositEvictedEventName: newEventHandler(l, lendBinding.UnpackDepositEvictedEvent, func(e *contracts.DolmenLendDepositEvicted) {
			l.setEvicted(e.Account, e.OutputId, true)
		}),
		contracts.DolmenLendDepositReinstatedEventName: newEventHandler(l, lendBinding.UnpackDepositReinstatedEvent, func(e *contracts.DolmenLendDepositReinstated) {
			l.setEvicted(e.Account, e.OutputId, false)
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
	l.valueByID[bitcoin.NewOutputID(outpoint)] = value
	l.valueByAccount[account] += value
	l.addEntry(LedgerEntry{Type: "credit", Account: account, Output: outpoint.String(), Value: value})
	return outpoint
}

func (l *ledger) setEvicted(account common.Address, id [32]byte, isEvicted bool) {
	switch {
	case isEvicted == l.isEvicted[id]:
	case isEvicted:
		l.isEvicted[id] = true
		l.valueByAccount[account] -= l.valueByID[id]
	default:
		delete(l.isEvicted, id)
		l.valueByAccount[account] += l.valueByID[id]
	}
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
	l.setEvicted(deposit.Account, id, false)
	l.valueByAccount[deposit.Account] -= deposit.Value
	delete(l.valueByID, id)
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

// reconcilePositions takes positions at the current height.
func (l *ledger) reconcilePositions(positions []positionTotals) {
	for _, position := range positions {
		l.isListed[position.account] = true
		l.updateDebt(position.account, position.debt, position.debt)
		if value := l.valueByAccount[position.account]; value != position.depositValue {
			l.recordMismatch("in block %d, %s has deposits of %d satoshis, but its entries total %d", l.height, position.account, position.depositValue, int64(value))
		}
	}
}

// reconcileEvictedDeposits may read at any later height, because the value of a deposit never changes.
func (l *ledger) reconcileEvictedDeposits(ctx context.Context) error {
	for id := range l.isEvicted {
		deposit, err := readContract(ctx, l.reader.node, l.reader.Deployment.Lend, lendBinding.PackGetDeposit(id), lendBinding.UnpackGetDeposit)
		if err != nil {
			return err
		} else if deposit.Value != l.valueByID[id] {
			l.recordMismatch("the evicted deposit %s has %d satoshis, but its credit %d", GetOutpoint(deposit), deposit.Value, l.valueByID[id])
		}
	}
	return nil
}

// reconcileLists follows the last segment. Payouts after the current height have no entries.
func (l *ledger) reconcileLists(payouts []contracts.PayoutView) {
	for account, value := range l.valueByAccount {
		if value != 0 && !l.isListed[account] {
			l.recordMismatch("the contract lists no position for %s, which has deposits", account)
		}
	}
	for account := range l.debtByAccount {
		if !l.isListed[account] {
			l.recordMismatch("the contract lists no position for %s, which has a debt", account)
		}
	}
	if l.payoutCount > len(payouts) || (l.payoutCount < len(payouts) && payouts[l.payoutCount].LocalHeight <= l.height) {
		l.recordMismatch("the contract has %d payouts, but the ledger %d", len(payouts), l.payoutCount)
	}
}
