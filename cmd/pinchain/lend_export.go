package main

import (
	"context"
	"encoding/csv"
	"math/big"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
)

var ledgerColumnNames = []string{"block", "transaction", "type", "account", "counterparty", "output", "coins", "tokens", "status"}

func (s *lendSession) newExportVerb() *cobra.Command {
	return markLongRunning(s.addSpendFlags(s.newQueryVerb("export", "Print the ledger as CSV, and check its totals against the contract", s.exportLedger)))
}

func (s *lendSession) exportLedger(ctx context.Context, _ []string) error {
	state, err := s.reader.ReadLedgerState(ctx)
	if err != nil {
		return err
	}
	payouts, err := s.listPayouts(ctx, 0)
	if err != nil {
		return err
	}
	views := make([]contracts.PayoutView, len(payouts))
	for index, payout := range payouts {
		views[index] = payout.PayoutView
		views[index].Status = uint8(payout.GetStatus())
	}
	s.startList(formatCSVRow(ledgerColumnNames), "entries")
	return s.reader.VisitLedger(ctx, state, views, func(entry lend.LedgerEntry) {
		row := formatLedgerEntry(entry)
		object := buildRowObject(ledgerColumnNames, row)
		object["block"] = entry.Height
		s.printElement(formatCSVRow(row), "entries", object)
	})
}

// formatLedgerEntry returns the cells of ledgerColumnNames. Those that do not apply are empty.
// No cell copies bytes of the chain, so none can be a formula: a payee script becomes an address, or "script HEX".
func formatLedgerEntry(entry lend.LedgerEntry) []string {
	var transaction, coins, tokens string
	if entry.Transaction != (common.Hash{}) {
		transaction = entry.Transaction.Hex()
	}
	if entry.Output != "" {
		coins = lend.FormatDecimal(new(big.Int).SetUint64(entry.Value), lend.CoinDecimals)
	}
	if entry.Amount != nil {
		tokens = lend.FormatDecimal(entry.Amount, lend.TokenDecimals)
	}
	return []string{
		strconv.FormatUint(entry.Height, 10), transaction, entry.Type, entry.Account.Hex(),
		entry.Counterparty, entry.Output, coins, tokens, entry.Status,
	}
}

func formatCSVRow(cells []string) string {
	var text strings.Builder
	_ = csv.NewWriter(&text).WriteAll([][]string{cells}) // A strings.Builder returns no error.
	return text.String()
}
