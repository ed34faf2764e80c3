package main

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/lend"
)

// addAccountsFlag adds the flag that loadKnownAccounts reads.
func (s *lendSession) addAccountsFlag(verb *cobra.Command) *cobra.Command {
	verb.Flags().StringVar(&s.accountsPath, "accounts", "", "file of further accounts, such as the custodian's (default: the devnet's, or none with --deployment)")
	return verb
}

func (s *lendSession) loadKnownAccounts() ([]common.Address, error) {
	if s.accountsPath != "" {
		return lend.LoadAccounts(s.accountsPath)
	}
	if s.deploymentPath != "" {
		return nil, nil
	}
	accounts, err := lend.LoadAccounts(s.directory.RegisteredAccountsPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return accounts, err
}

// visitPositions fails if it may have missed an account, unless --accounts is given.
func (s *lendSession) visitPositions(ctx context.Context, visit func(lend.Position)) error {
	accounts, err := s.loadKnownAccounts()
	if err != nil {
		return err
	}
	book := lend.NewBook(accounts)
	if err = book.VisitPositions(ctx, s.reader, visit); err == nil && !book.IsComplete() && s.accountsPath == "" {
		return lend.ErrAccountsPruned
	}
	return err
}

func (s *lendSession) newPositionsVerb() *cobra.Command {
	var listsAll, listsLiquidatable bool
	verb := s.newQueryVerb("positions", "List the borrowers, largest debt first, and the totals of the loan book", func(ctx context.Context, _ []string) error {
		return s.printPositions(ctx, func(position lend.Position) bool {
			return listsAll || position.Liquidatable || (!listsLiquidatable && position.Debt.Sign() > 0)
		})
	})
	verb.Flags().BoolVar(&listsAll, "all", false, "also list the positions without a debt")
	verb.Flags().BoolVar(&listsLiquidatable, "liquidatable", false, "list only the positions that can be liquidated")
	verb.MarkFlagsMutuallyExclusive("all", "liquidatable")
	return markLongRunning(s.addAccountsFlag(verb))
}

func (s *lendSession) printPositions(ctx context.Context, isListed func(lend.Position) bool) error {
	var totals lend.Totals
	var listed []lend.Position
	if err := s.visitPositions(ctx, func(position lend.Position) {
		totals.AddPosition(position)
		if position.Deposits = nil; isListed(position) {
			listed = append(listed, position)
		}
	}); err != nil {
		return err
	}
	slices.SortStableFunc(listed, func(a, b lend.Position) int { return b.Debt.Cmp(a.Debt) })
	var rows [][]any
	for _, p := range listed {
		rows = append(rows, []any{p.Account, lend.FormatValue(p.Collateral), lend.FormatAmount(p.Debt), lend.FormatAmount(p.DebtLimit), lend.FormatAmount(p.BadDebt), p.Liquidatable})
	}
	if err := s.printTable("positions", []string{"ACCOUNT", "COLLATERAL", "DEBT", "DEBT LIMIT", "BAD DEBT", "LIQUIDATABLE"}, rows); err != nil {
		return err
	}
	s.printBlankLine()
	s.printField("borrowers", totals.BorrowerCount)
	s.printField("liquidatable", totals.LiquidatableCount)
	s.printField("total collateral", lend.FormatValue(totals.Collateral))
	s.printField("total debt", lend.FormatAmount(&totals.Debt))
	s.printField("total bad debt", lend.FormatAmount(&totals.BadDebt))
	return nil
}
