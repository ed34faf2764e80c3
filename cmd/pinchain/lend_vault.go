package main

import (
	"context"
	"math/big"
	"strings"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/lend"
)

func (s *lendSession) newLenderVerbs() []*cobra.Command {
	return append(s.addSafeFlag([]*cobra.Command{
		markLongRunning(s.newTransactionVerb("supply AMOUNT", "Lend tokens through the vault", s.bindAmount((*lend.Client).SupplyTokens))),
		markLongRunning(s.newTransactionVerb("redeem AMOUNT|all", "Withdraw tokens from the vault", s.redeemShares)),
	}), s.newQueryVerb("vault [ACCOUNT]", "Show the vault's totals and terms, and the value of an account's shares", s.printVault))
}

func (s *lendSession) newVaultVerbs() []*cobra.Command {
	return []*cobra.Command{
		markLongRunning(s.newTransactionVerb("open-vault ACCOUNT", "Irrevocably give the pool to a vault; ACCOUNT gets the shares of today's assets", s.openVault)),
		s.newTransactionVerb("write-off ACCOUNT", "Remove a debt without collateral from the vault's assets", s.writeOffDebt),
	}
}

func (s *lendSession) openVault(ctx context.Context, args []string) (*types.Receipt, error) {
	initialHolder, err := s.parseAccount(args[0])
	if err != nil {
		return nil, err
	}
	return s.client.OpenVault(ctx, initialHolder)
}

func (s *lendSession) writeOffDebt(ctx context.Context, args []string) (*types.Receipt, error) {
	account, err := s.parseAccount(args[0])
	if err != nil {
		return nil, err
	}
	return s.client.WriteOffDebt(ctx, account)
}

func (s *lendSession) redeemShares(ctx context.Context, args []string) (*types.Receipt, error) {
	if strings.EqualFold(strings.TrimSpace(args[0]), "all") {
		return s.client.RedeemShares(ctx, nil)
	}
	return s.bindAmount((*lend.Client).RedeemShares)(ctx, args)
}

func (s *lendSession) printVault(ctx context.Context, args []string) error {
	state, err := s.reader.GetOpenVault(ctx)
	if err != nil {
		return err
	}
	unvestedAmount, err := s.reader.GetUnvestedRecovery(ctx)
	if err != nil {
		return err
	}
	s.printField("vault", state.Vault)
	s.printField("assets", lend.FormatAmount(new(big.Int).Add(state.PoolBalance, state.TotalDebt)))
	s.printField("pool", lend.FormatAmount(state.PoolBalance))
	s.printField("total debt", lend.FormatAmount(state.TotalDebt))
	s.printField("written off", lend.FormatAmount(state.WrittenOffDebt))
	s.printField("unvested recovery", lend.FormatAmount(unvestedAmount))
	s.printField("rate with premium", lend.FormatDecimal(big.NewInt(int64(state.InterestRateBps)), lend.PercentDecimals)+"%")
	for _, setting := range lend.ListVaultSettings(&state.Terms) {
		s.printField(setting.Name, setting.Format())
	}
	if len(args) == 0 {
		return nil
	}
	account, err := s.parseAccount(args[0])
	if err != nil {
		return err
	}
	_, amount, err := s.reader.GetShares(ctx, state.Vault, account)
	if err == nil {
		s.printField("value of shares", lend.FormatAmount(amount))
	}
	return err
}
