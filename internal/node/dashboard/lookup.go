package dashboard

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

// maxQueryBytes is above the length of an outpoint, the longest valid query.
const maxQueryBytes = 128

// queryError is a lookup's failure that a retry does not cure.
type queryError struct {
	statusCode int
	message    string
}

func (e queryError) Error() string { return e.message }

// lookupResult is the reply of /api/lookup: a table of plain text.
type lookupResult struct {
	Title string      `json:"title"`
	Rows  [][2]string `json:"rows"`
}

func (r *lookupResult) addRow(label string, value any) {
	r.Rows = append(r.Rows, [2]string{label, fmt.Sprint(value)})
}

// lookUpQuery selects the kind of lookup from the form of query.
func (s *server) lookUpQuery(ctx context.Context, query string) (*lookupResult, error) {
	query = strings.TrimSpace(query)
	if len(query) > maxQueryBytes {
		return nil, queryError{http.StatusBadRequest, fmt.Sprintf("the query has %d bytes, and the limit is %d", len(query), maxQueryBytes)}
	}
	switch hash, hashErr := lend.ParseHash(query); {
	case strings.Contains(query, ":"):
		return s.lookUpOutput(ctx, query)
	case len(strings.TrimPrefix(strings.ToLower(query), "0x")) == 2*common.AddressLength:
		return s.lookUpLoan(ctx, query)
	case hashErr == nil:
		return s.lookUpTransaction(ctx, hash)
	}
	return nil, queryError{http.StatusBadRequest, fmt.Sprintf(
		"invalid query %q: expected a transaction hash of 64 hex digits, an output as TXID:VOUT, or an account of 40 hex digits", query)}
}

func (s *server) lookUpTransaction(ctx context.Context, hash common.Hash) (*lookupResult, error) {
	receipt, err := s.Client.TransactionReceipt(ctx, hash)
	switch {
	case errors.Is(err, ethereum.NotFound):
		return s.lookUpExternalTransaction(ctx, hash, queryError{http.StatusNotFound, fmt.Sprintf("transaction %s is in no finalized block", hash)})
	case client.IsPruned(err):
		return s.lookUpExternalTransaction(ctx, hash, queryError{http.StatusGone, err.Error()})
	case err != nil:
		return nil, err
	}
	finality, err := s.Client.GetFinality(ctx, pinapi.AtHeight(receipt.BlockNumber.Uint64()))
	if err != nil {
		return nil, err
	}
	outcome := "reverted"
	if receipt.Status == types.ReceiptStatusSuccessful {
		outcome = "succeeded"
	}
	result := &lookupResult{Title: "Transaction " + hash.Hex()}
	result.addRow("Outcome", outcome)
	result.addRow("Block", finality.Height)
	result.addRow("Finality", finality.Level)
	result.addRow("Gas used", receipt.GasUsed)
	result.addRow("Logs", len(receipt.Logs))
	if receipt.ContractAddress != (common.Address{}) {
		result.addRow("Contract address", receipt.ContractAddress)
	}
	return result, nil
}

// lookUpExternalTransaction extends localFailure, the result for the local chain, if txid is not found either.
func (s *server) lookUpExternalTransaction(ctx context.Context, txid common.Hash, localFailure queryError) (*lookupResult, error) {
	answer, err := s.Client.GetConfirmations(ctx, []common.Hash{txid}, pinapi.AtLatest())
	if err != nil {
		return nil, err
	}
	if answer.Confirmations[0] == 0 {
		localFailure.message += fmt.Sprintf("; on the external chain it has no unspent or recently spent output at pin %d", answer.Pin.Height)
		return nil, localFailure
	}
	result := &lookupResult{Title: fmt.Sprintf("External transaction %x", txid[:])}
	result.addRow("Confirmations", answer.Confirmations[0])
	result.addRow("At pin", answer.Pin.Height)
	return result, nil
}

func (s *server) lookUpOutput(ctx context.Context, query string) (*lookupResult, error) {
	outpoint, err := lend.ParseOutpoint(query)
	if err != nil {
		return nil, queryError{http.StatusBadRequest, err.Error()}
	}
	answer, err := s.Client.GetOutputs(ctx, []pinapi.Outpoint{{Txid: bitcoin.ToDisplayOrder(outpoint.Hash), Vout: outpoint.Index}}, pinapi.AtLatest())
	if err != nil {
		return nil, err
	}
	result, output := &lookupResult{Title: "Output " + outpoint.String()}, answer.Outputs[0]
	result.addRow("Status", output.Status)
	if output.Status != pinapi.StatusAbsent {
		result.addRow("Value", lend.FormatValue(output.Value))
		result.addRow("Height", output.Height)
		result.addRow("Confirmations", output.Confirmations)
		result.addRow("Script SHA-256", output.ScriptHash)
	}
	if output.Status == pinapi.StatusRecentlySpent {
		result.addRow("Spent at height", output.SpentHeight)
	}
	result.addRow("At pin", answer.Pin.Height)
	return result, nil
}

func (s *server) lookUpLoan(ctx context.Context, query string) (*lookupResult, error) {
	account, err := lend.ParseAddress(query)
	if err != nil {
		return nil, queryError{http.StatusBadRequest, err.Error()}
	}
	deployment, err := lend.LoadDeployment(s.LendPath)
	if err != nil { // The error names local paths, so it is not sent.
		return nil, queryError{http.StatusNotFound, fmt.Sprintf(
			"a loan lookup needs a valid Dolmen Lend deployment record, %s, beside the node's genesis file", filepath.Base(s.LendPath))}
	}
	position, err := lend.NewReader(s.Client, deployment).GetPosition(ctx, account)
	if err != nil {
		return nil, err
	}
	result := &lookupResult{Title: "Loan of " + account.Hex()}
	result.addRow("Collateral", lend.FormatValue(position.Collateral))
	result.addRow("Debt", lend.FormatAmount(position.Debt))
	result.addRow("Debt limit", lend.FormatAmount(position.DebtLimit))
	result.addRow("Bad debt", lend.FormatAmount(position.BadDebt))
	result.addRow("Liquidatable", position.Liquidatable)
	for _, deposit := range position.Deposits {
		description := fmt.Sprintf("%s, %s, %s", lend.GetOutpoint(deposit), lend.FormatValue(deposit.Value), lend.DepositState(deposit.State))
		if !deposit.Spendable {
			description += ", counts as zero at the pin"
		}
		result.addRow("Deposit", description)
	}
	return result, nil
}
