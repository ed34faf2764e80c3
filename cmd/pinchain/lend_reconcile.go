package main

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/custodian"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/reconcile"
)

func (s *lendSession) newReconcileVerb() *cobra.Command {
	var maxFee uint64
	verb := s.newVerb("reconcile", "Compare the loan book with the outputs on the external chain", func(ctx context.Context, _ []string) error {
		network, chain, err := s.syncFollower(ctx, "reconcile")
		if err != nil {
			return err
		}
		defer chain.Stop()
		entries, tip, err := reconcile.CompareOutputs(ctx, reconcile.Config{Reader: s.reader, Chain: chain, Start: network.External.Pin(), MaxFee: maxFee})
		if err != nil {
			return err
		}
		s.printField("external tip", tip)
		return s.printReconciliation(entries)
	})
	s.addExternalPeerFlag(verb.Flags())
	verb.Flags().Uint64Var(&maxFee, "max-fee", uint64(custodian.DefaultFeePolicy().MaxFee), "highest fee of a correct payment, in satoshis")
	return markLongRunning(verb)
}

// printReconciliation lists the outputs that are neither held nor paid, then the total of each result.
func (s *lendSession) printReconciliation(entries []reconcile.Entry) error {
	counts, values := make(map[reconcile.Result]int), make(map[reconcile.Result]uint64)
	discrepancyCount := 0
	for _, entry := range entries {
		counts[entry.Result]++
		values[entry.Result] += entry.Value
		if entry.Result.IsDiscrepancy() {
			discrepancyCount++
		}
		if entry.Result != reconcile.Held && entry.Result != reconcile.Paid {
			s.printField("output", fmt.Sprintf("%s  %s  %s  %s", entry.Outpoint, lend.FormatValue(entry.Value), entry.Account, entry.Result))
		}
	}
	for _, result := range slices.Sorted(maps.Keys(counts)) {
		s.printField(result.String(), fmt.Sprintf("%d, with %s", counts[result], lend.FormatValue(values[result])))
	}
	if discrepancyCount > 0 {
		return fmt.Errorf("the loan book and the external chain disagree on %d of %d outputs", discrepancyCount, len(entries))
	}
	s.printLine("The loan book agrees with the external chain.")
	return nil
}
