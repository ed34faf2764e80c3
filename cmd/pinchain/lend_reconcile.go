package main

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/reconcile"
)

func (s *lendSession) newReconcileVerb() *cobra.Command {
	var config reconcile.Config
	verb := s.newQueryVerb("reconcile", "Compare the loan book with the outputs on the external chain", func(ctx context.Context, _ []string) (err error) {
		config.Reader, config.Pins, config.MaxFee = s.reader, s.node, s.maxFee
		if config.Accounts, err = s.loadKnownAccounts(); err != nil {
			return err
		}
		registered, err := s.reader.ListAllRegisteredAccounts(ctx)
		if err != nil {
			return err
		}
		config.Accounts = append(config.Accounts, registered...)
		if config.Network, config.Chain, err = s.syncChainReader(ctx, "reconcile"); err != nil {
			return err
		}
		defer config.Chain.Stop()
		report, err := reconcile.CompareOutputs(ctx, config)
		if err != nil {
			return err
		}
		printUnchecked := func(text string) { s.printElement(formatField("not checked", text), "not_checked", text) }
		s.printField("external tip", report.Tip)
		printUnchecked(fmt.Sprintf("deposits to unregistered accounts that have no credit; %d accounts are known (see --accounts)", report.AccountCount))
		if height := config.GetSkippedHeight(); height == config.Network.External.Pin().Height {
			printUnchecked(fmt.Sprintf("external blocks up to the genesis pin at height %d", height))
		} else if height > 0 {
			printUnchecked(fmt.Sprintf("external blocks up to height %d", height))
		}
		if !report.IsBookComplete {
			printUnchecked("the positions of other accounts: " + lend.ErrAccountsPruned.Error())
		}
		return s.printReconciliation(report)
	})
	verb.Flags().Uint32Var(&config.OverdueBlocks, "overdue-blocks", lend.OverdueBlocks, "external blocks after which an unpaid payout is overdue")
	verb.Flags().Uint32Var((*uint32)(&config.FromHeight), "from-height", 0, "first external block to scan, for deposits before the genesis pin (default: the block after that pin)")
	return markLongRunning(s.addAccountsFlag(s.addSpendFlags(verb)))
}

// printReconciliation lists the outputs that are not held, paid or migrated, then the total of each result.
func (s *lendSession) printReconciliation(report reconcile.Report) error {
	entries := report.Entries
	counts, values := make(map[reconcile.Result]int), make(map[reconcile.Result]uint64)
	discrepancyCount := 0
	s.startList("", "outputs")
	s.startList("", "totals")
	for _, entry := range entries {
		counts[entry.Result]++
		values[entry.Result] += entry.Value
		if entry.Result.IsDiscrepancy() {
			discrepancyCount++
		}
		if entry.Result > reconcile.Migrated {
			value := lend.FormatValue(entry.Value)
			s.printElement(formatField("output", fmt.Sprintf("%s  %s  %s  %s", entry.Outpoint, value, entry.Account, entry.Result)), "outputs",
				jsonObject{"output": entry.Outpoint.String(), "value": value, "account": entry.Account.Hex(), "result": entry.Result.String()})
		}
	}
	for _, result := range slices.Sorted(maps.Keys(counts)) {
		value := lend.FormatValue(values[result])
		s.printElement(formatField(result.String(), fmt.Sprintf("%d, with %s", counts[result], value)), "totals",
			jsonObject{"result": result.String(), "count": counts[result], "value": value})
	}
	if discrepancyCount > 0 {
		return fmt.Errorf("the loan book and the external chain disagree on %d of %d outputs, including %d overdue payouts", discrepancyCount, len(entries), counts[reconcile.Overdue])
	}
	if counts[reconcile.Unchecked] > 0 || !report.IsBookComplete {
		s.printLine("The checked part of the loan book has no discrepancy.")
		return nil
	}
	s.printLine("The loan book agrees with the external chain.")
	return nil
}
