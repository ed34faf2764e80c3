package check

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/testtools/bench/check/loanmodel"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
)

// contractChecker follows the finalized transactions in order.
type contractChecker struct {
	*checker
	// isCredited follows the chain's events, so that credit_once does not rest on the model's state.
	isCredited map[pinapi.Outpoint]bool
	nextNonces map[common.Address]uint64
}

func (c *checker) checkContracts(ctx context.Context) error {
	c.model = loanmodel.New(c.book, c.network.ChainID, c.blocks[0].timestampMs/1000, c.external)
	follower := contractChecker{
		checker: c, isCredited: make(map[pinapi.Outpoint]bool), nextNonces: make(map[common.Address]uint64),
	}
	for _, account := range c.book.Accounts {
		for _, outpoint := range account.Deposits {
			follower.isCredited[outpoint] = true
		}
	}
	return record.Scan(c.paths, record.VisitConverted(c.decodeBlock, func(block decodedBlock) error { return cmp.Or(follower.checkBlock(block), ctx.Err()) }))
}

func (c *contractChecker) checkBlock(block decodedBlock) error {
	height := block.Header.Number.Uint64()
	pin := c.blocks[height].pin
	c.external.SetPin(pin)
	c.model.StartBlock(height, block.Header.Time, height > 0 && pin != c.blocks[height-1].pin)
	for _, transaction := range block.userTransactions {
		if transaction.call != nil {
			c.model.Prefetch(transaction.call)
		}
	}
	var queryCount uint64
	for _, transaction := range block.userTransactions {
		c.checkNonce(transaction)
		c.checkCredits(transaction)
		c.addPayouts(transaction)
		queryCount += c.checkOutcome(transaction)
	}
	c.addChecked(QueryAnswers, int(queryCount))
	if block.QueryCount != queryCount {
		c.addViolation(QueryAnswers, "block %d reports %d queries, expected %d", height, block.QueryCount, queryCount)
	}
	return nil
}

// checkNonce detects a transaction that executed twice, or is missing before a later one. Only the
// operator has used nonces at genesis.
func (c *contractChecker) checkNonce(transaction *userTransaction) {
	sender, nonce := transaction.Sender, transaction.signed.Nonce()
	if expected, isKnown := c.nextNonces[sender]; (isKnown || sender != c.book.Operator) && nonce != expected {
		c.addViolation(NoLoss, "%s has nonce %d of sender %s, expected %d", transaction, nonce, sender, expected)
	}
	c.nextNonces[sender] = nonce + 1
}

func (c *contractChecker) checkCredits(transaction *userTransaction) {
	for _, credit := range c.listCredits(transaction.Logs) {
		c.addChecked(CreditOnce, 1)
		if c.isCredited[credit.Outpoint] {
			c.addViolation(CreditOnce, "%s credits output %v a second time", transaction, credit.Outpoint)
		}
		c.isCredited[credit.Outpoint] = true
		if answer := c.external.GetOutput(credit.Outpoint); !loanmodel.IsSpendable(answer) || answer.Value != credit.Value {
			c.addViolation(CreditOnce, "%s credits %d satoshis for output %v, whose state at the pin is %+v", transaction, credit.Value, credit.Outpoint, answer)
		}
	}
}

// checkOutcome returns the number of queries that the model predicts.
func (c *contractChecker) checkOutcome(transaction *userTransaction) uint64 {
	call, actual := transaction.call, transaction.Transaction
	if err := transaction.callError; err != nil {
		c.addViolation(ContractOutcomes, "%s: %v", transaction, err)
		return 0
	}
	if call == nil {
		// A creation can emit anything, but only as the new contract.
		created := crypto.CreateAddress(actual.Sender, transaction.signed.Nonce())
		if slices.ContainsFunc(actual.Logs, func(log record.Log) bool { return transaction.signed.To() != nil || log.Address != created }) {
			c.addViolation(ContractOutcomes, "%s has %d logs, but calls no contract of the model", transaction, len(actual.Logs))
		}
		return c.countRecordedQueries(transaction)
	}
	c.addChecked(ContractOutcomes, 1)
	expected := c.model.Execute(actual.Sender, call)
	if difference := describeDifference(actual, expected); difference != "" {
		c.addViolation(ContractOutcomes, "%s (%s, gas limit %d): %s", transaction, call.Signature, transaction.signed.Gas(), difference)
		if expected.QueryCount > 0 {
			c.addViolation(QueryAnswers, "%s: the outcome of %d queries differs from the model's", transaction, expected.QueryCount)
		}
		if expectedCredits, credits := c.listCredits(expected.Logs), c.listCredits(actual.Logs); len(expectedCredits) > len(credits) {
			c.addViolation(CreditOnce, "%s is a valid first claim, but credits nothing", transaction)
		}
	}
	return expected.QueryCount
}

// describeDifference returns the first difference, or "" if there is none.
func describeDifference(actual record.Transaction, expected loanmodel.Outcome) string {
	if actual.Succeeded && expected.Revert != nil {
		return fmt.Sprintf("it succeeded, expected a revert: %v", expected.Revert)
	}
	if !actual.Succeeded && expected.Revert == nil {
		return fmt.Sprintf("it reverted after %d gas, expected success", actual.GasUsed)
	}
	for index := range min(len(actual.Logs), len(expected.Logs)) {
		if a, b := actual.Logs[index], expected.Logs[index]; !loanmodel.MatchLog(a, b) {
			return fmt.Sprintf("log %d is %.256x, expected %.256x", index, a, b)
		}
	}
	if len(actual.Logs) != len(expected.Logs) {
		return fmt.Sprintf("it has %d logs, expected %d", len(actual.Logs), len(expected.Logs))
	}
	return ""
}

func (c *checker) listCredits(logs []record.Log) (credits []loanmodel.Credit) {
	for _, log := range logs {
		if credit, isCredit := loanmodel.ParseCredit(log); isCredit && log.Address == c.book.Lend {
			credits = append(credits, credit)
		}
	}
	return credits
}
