// Package loanmodel predicts the outcome of each call to Dolmen Lend, its token and the benchmark's contracts:
// success or revert, every log byte for byte except the error of a batch's item, and the number of external queries.
//
// It runs no EVM and uses no contract binding. It implements the functions that the benchmark calls,
// and assumes that gas limits suffice.
package loanmodel

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/pinchain/pinchain/internal/testtools/bench/check/chainmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

const pinDelaySeconds = 10

// Outcome is the predicted result of a call.
type Outcome struct {
	// Revert names the contract's error. It is nil if the call succeeds.
	Revert error
	Logs   []record.Log
	// QueryCount counts the output and confirmation lookups, also those before a revert.
	QueryCount uint64
}

// Model is the state of the contracts. Times are block timestamps in seconds.
type Model struct {
	book     *record.LoanBook
	chainID  uint64
	external *chainmodel.Model

	height, now, pinMovedAt uint64
	price                   uint256.Int
	priceUpdatedAt          uint64
	feeRate                 uint64
	payoutIDs               []common.Hash
	balances                map[common.Address]uint256.Int
	// allowances has those for the lending contract, the only spender.
	allowances map[common.Address]uint256.Int
	positions  map[common.Address]position
	// owners has the account of every output ID that was ever credited.
	owners map[common.Hash]common.Address
	// evicted has the deposits that have left a position without a payout.
	evicted    map[common.Hash]*chainmodel.Output
	payouts    map[common.Hash]*orderedPayout
	watchlists map[common.Address][]*chainmodel.Output

	// stallEndedAt is the last move of a stale pin other than the genesis pin. caughtUpAt is the first move from then on
	// after which the last minConfirmations headers are all at most pinDelaySeconds older, and 0 before it.
	stallEndedAt, caughtUpAt uint64
	hasLeftGenesisPin        bool

	// outcome and undoLog belong to the current call.
	outcome Outcome
	undoLog []func()
}

// New returns the state of book at genesisTime. The caller sets the pin of external for each block.
func New(book *record.LoanBook, chainID, genesisTime uint64, external *chainmodel.Model) *Model {
	m := &Model{
		book: book, chainID: chainID, external: external,
		pinMovedAt: genesisTime, price: *uint256.MustFromBig(book.Price), priceUpdatedAt: genesisTime, feeRate: initialFeeRate,
		balances:   map[common.Address]uint256.Int{book.Lend: *uint256.MustFromBig(book.PoolBalance)},
		allowances: make(map[common.Address]uint256.Int),
		positions:  make(map[common.Address]position),
		owners:     make(map[common.Hash]common.Address),
		evicted:    make(map[common.Hash]*chainmodel.Output),
		payouts:    make(map[common.Hash]*orderedPayout),
		watchlists: make(map[common.Address][]*chainmodel.Output),
	}
	for _, account := range book.Accounts {
		m.balances[account.Address] = *uint256.NewInt(account.TokenBalance)
		if account.HasApproved {
			m.allowances[account.Address] = maxAmount
		}
		for _, outpoint := range account.WatchedOutputs {
			m.watchlists[account.Address] = append(m.watchlists[account.Address], external.FindOutput(outpoint))
		}
		opened := position{principal: *uint256.NewInt(account.Principal), debtChangedAt: genesisTime}
		for _, outpoint := range account.Deposits {
			id := chainmodel.ComputeOutputID(outpoint)
			opened.deposits = append(opened.deposits, deposit{id: id, output: external.FindOutput(outpoint)})
			m.owners[id] = account.Address
		}
		if len(opened.deposits) > 0 || account.Principal > 0 {
			m.positions[account.Address] = opened
		}
	}
	return m
}

// GetOwner returns the account to which the output with id was credited, if it ever was.
func (m *Model) GetOwner(id common.Hash) (account common.Address, isCredited bool) {
	return m.owners[id], m.owners[id] != common.Address{}
}

// StartBlock sets the height and the time of the following calls.
func (m *Model) StartBlock(height, timestamp uint64, hasPinMoved bool) {
	m.height, m.now = height, timestamp
	if !hasPinMoved {
		return
	}
	if m.hasLeftGenesisPin && m.checkPinAge() != nil {
		m.stallEndedAt, m.caughtUpAt = timestamp, 0
	}
	if m.caughtUpAt < m.stallEndedAt && !m.external.HasHeaderBefore(minConfirmations, m.stallEndedAt-pinDelaySeconds) {
		m.caughtUpAt = timestamp
	}
	m.pinMovedAt, m.hasLeftGenesisPin = timestamp, true
}

// Prefetch starts the calldata queries of call in the background. The pin must not change until
// Execute has run call.
func (m *Model) Prefetch(call *Call) {
	if prepare := call.prepare; prepare != nil {
		call.prepare = nil
		call.preparation.Go(func() { prepare(m.external) })
	}
}

// Execute applies call, unless it reverts. A call is executed once.
func (m *Model) Execute(sender common.Address, call *Call) Outcome {
	m.Prefetch(call)
	call.preparation.Wait()
	m.outcome, m.undoLog = Outcome{}, m.undoLog[:0]
	m.outcome.Revert = m.runAtomically(sender, call)
	return m.outcome
}

// runAtomically undoes the writes and the logs of call if it reverts.
func (m *Model) runAtomically(sender common.Address, call *Call) error {
	undoCount, logCount := len(m.undoLog), len(m.outcome.Logs)
	err := call.execute(m, sender)
	if err != nil {
		for _, undo := range slices.Backward(m.undoLog[undoCount:]) {
			undo()
		}
		m.undoLog, m.outcome.Logs = m.undoLog[:undoCount], m.outcome.Logs[:logCount]
	}
	return err
}

// setEntry is an assignment that a revert undoes. A missing key and a zero value are equivalent.
func setEntry[Key comparable, Value any](m *Model, table map[Key]Value, key Key, value Value) {
	previous := table[key]
	m.undoLog = append(m.undoLog, func() { table[key] = previous })
	table[key] = value
}

func (m *Model) emitEvent(contract common.Address, emitted event, words ...common.Hash) {
	m.outcome.Logs = append(m.outcome.Logs, emitted.buildLog(contract, words))
}

func (m *Model) queryOutput(output *chainmodel.Output) chainmodel.Answer {
	m.outcome.QueryCount++
	return m.external.GetAnswer(output)
}
