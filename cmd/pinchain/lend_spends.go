package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/settlement"
)

// addSpendFlags adds the flags of a verb that tells payments from thefts.
func (s *lendSession) addSpendFlags(verb *cobra.Command) *cobra.Command {
	s.addExternalPeerFlag(verb.Flags())
	verb.Flags().Uint64Var(&s.maxFee, "max-fee", lend.DefaultMaxFee, "highest fee of a correct payment from before contract version 4, in satoshis")
	return verb
}

// hasExternalPeers reports whether --external-peer or the devnet names a peer.
func (s *lendSession) hasExternalPeers() bool {
	endpoints, err := s.directory.ReadEndpoints()
	return (err == nil && len(endpoints.ExternalPeers) > 0) || len(s.externalPeers) > 0
}

// newSpendChecker returns a Checker that the caller must close.
func (s *lendSession) newSpendChecker() *settlement.Checker {
	checker := &settlement.Checker{Reader: s.reader, MaxFee: s.maxFee}
	if s.hasExternalPeers() {
		checker.OpenChain = func(ctx context.Context) (*chainreader.Reader, error) {
			_, chain, err := s.syncChainReader(ctx, s.command.Name())
			return chain, err
		}
	}
	return checker
}

// listPayouts returns the payouts from startIndex on, with the statuses of settlement.Checker.
func (s *lendSession) listPayouts(ctx context.Context, startIndex uint64) (payouts []*settlement.Payout, _ error) {
	if err := s.reader.VisitPayouts(ctx, startIndex, func(_ uint64, view contracts.PayoutView) {
		payouts = append(payouts, &settlement.Payout{PayoutView: view})
	}); err != nil {
		return nil, err
	}
	checker := s.newSpendChecker()
	defer checker.Close()
	err := checker.CorrectStatuses(ctx, payouts...)
	if errors.Is(err, settlement.ErrScanFailed) {
		fmt.Fprintf(s.command.ErrOrStderr(), "Warning: %v.\n", err)
		return payouts, nil
	}
	return payouts, err
}
