package main

import (
	"context"
	"fmt"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/locate"
)

// spendSearch connects a locate.SpendScanner to the external peers at the first payout that needs it.
type spendSearch struct {
	*lendSession
	scanner *locate.SpendScanner
}

// hasExternalPeers reports whether --external-peer or the devnet names a peer.
func (s *lendSession) hasExternalPeers() bool {
	_, err := s.directory.ReadEndpoints()
	return err == nil || len(s.externalPeers) > 0
}

// correctStatuses is that of locate.SpendScanner. It changes nothing without an external peer.
func (s *spendSearch) correctStatuses(ctx context.Context, unpayable ...*contracts.PayoutView) error {
	if len(unpayable) == 0 || !s.hasExternalPeers() {
		return nil
	}
	if s.scanner == nil {
		_, chain, err := s.syncChainReader(ctx, s.command.Name())
		if err != nil {
			return err
		}
		s.scanner = &locate.SpendScanner{Reader: s.reader, Chain: chain}
	}
	return s.scanner.CorrectStatuses(ctx, unpayable...)
}

func (s *spendSearch) close() {
	if s.scanner != nil {
		s.scanner.Chain.Stop()
	}
}

// listPayouts returns the payouts from startIndex on, with each UNPAYABLE and UNPROVEN checked against the external chain.
func (s *lendSession) listPayouts(ctx context.Context, startIndex uint64) (payouts []*contracts.PayoutView, _ error) {
	var unpayable []*contracts.PayoutView
	if err := s.reader.VisitPayouts(ctx, startIndex, func(_ uint64, payout contracts.PayoutView) {
		if payouts = append(payouts, &payout); lend.PayoutStatus(payout.Status).HasOrphanedBlock() {
			unpayable = append(unpayable, &payout)
		}
	}); err != nil {
		return nil, err
	}
	spends := spendSearch{lendSession: s}
	defer spends.close()
	if err := spends.correctStatuses(ctx, unpayable...); err != nil {
		fmt.Fprintf(s.command.ErrOrStderr(), "Cannot search the external chain for the payments of unpayable payouts: %v.\n", err)
	}
	return payouts, nil
}
