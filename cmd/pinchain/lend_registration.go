package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
)

// maxGrantBits is the width of the contract's GasGrantTerms.grantWei.
const maxGrantBits = 96

func (s *lendSession) newRegistrationVerbs() []*cobra.Command {
	return []*cobra.Command{
		s.newTransactionVerb("register [ACCOUNT]", "Have the custodian claim an account's deposits", s.registerAccount),
		markLongRunning(s.newQueryVerb("accounts", "List the registered accounts, in the format of --accounts", s.printRegisteredAccounts)),
		s.newQueryVerb("gas-grants", "Show the terms and the budget of the gas that new borrowers get", s.printGasGrants),
	}
}

func (s *lendSession) newGasGrantVerbs() []*cobra.Command {
	configure := s.newTransactionVerb("configure-gas-grants NATIVE_AMOUNT", "Set the gas that a first deposit brings; 0 ends the grants", s.configureGasGrants)
	configure.Flags().String("min-collateral", "0.001", "collateral that an account needs for its grant, in coins; the default applies only the first time")
	configure.Flags().Uint32("daily-count", 100, "most grants in one UTC day; the default applies only the first time")
	configure.Flags().String("fund", "0", "native tokens to add to the budget")
	return []*cobra.Command{configure, s.newTransactionVerb("withdraw-gas NATIVE_AMOUNT", "Take native tokens out of the budget of the gas grants", s.withdrawGasBudget)}
}

func (s *lendSession) registerAccount(ctx context.Context, args []string) (*types.Receipt, error) {
	account, err := s.parseOptionalAccount(args)
	if err != nil {
		return nil, err
	}
	return s.client.RegisterAccounts(ctx, []common.Address{account})
}

func (s *lendSession) printRegisteredAccounts(ctx context.Context, _ []string) error {
	accounts, err := s.reader.ListAllRegisteredAccounts(ctx)
	if err != nil {
		return err
	}
	s.startList("", "accounts")
	for _, account := range accounts {
		s.printElement(account.Hex()+"\n", "accounts", account.Hex())
	}
	return nil
}

func (s *lendSession) printGasGrants(ctx context.Context, _ []string) error {
	grants, err := s.reader.GetGasGrants(ctx)
	if err != nil {
		return err
	}
	s.printField("grant", lend.FormatWei(grants.Terms.GrantWei))
	s.printField("min-collateral", lend.FormatValue(grants.Terms.MinCollateralValue))
	s.printField("daily-count", grants.Terms.MaxDailyCount)
	s.printField("budget", lend.FormatWei(grants.BudgetWei))
	s.printField("remaining today", grants.RemainingCount)
	return nil
}

func (s *lendSession) parseDecimalFlag(name string, decimals int) (*big.Int, error) {
	units, err := lend.ParseDecimal(s.command.Flag(name).Value.String(), decimals)
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", name, err)
	}
	return units, nil
}

func (s *lendSession) configureGasGrants(ctx context.Context, args []string) (*types.Receipt, error) {
	grantWei, grantErr := lend.ParseDecimal(args[0], lend.NativeDecimals)
	minCollateral, collateralErr := s.parseDecimalFlag("min-collateral", lend.CoinDecimals)
	addedWei, fundErr := s.parseDecimalFlag("fund", lend.NativeDecimals)
	dailyCount, countErr := s.command.Flags().GetUint32("daily-count")
	switch err := errors.Join(grantErr, collateralErr, fundErr, countErr); {
	case err != nil:
		return nil, err
	case grantWei.BitLen() > maxGrantBits:
		return nil, fmt.Errorf("the grant of %s exceeds the contract's limit of 2^%d wei", lend.FormatWei(grantWei), maxGrantBits)
	case !minCollateral.IsUint64():
		return nil, fmt.Errorf("--min-collateral exceeds %s", lend.FormatValue(math.MaxUint64))
	}
	return s.client.UpdateGasGrants(ctx, func(terms *contracts.GasGrantTerms) {
		// The contract stores a minimum of 0 only before the first terms.
		isFirstUse := terms.MinCollateralValue == 0
		terms.GrantWei = grantWei
		if isFirstUse || s.command.Flags().Changed("min-collateral") {
			terms.MinCollateralValue = minCollateral.Uint64()
		}
		if isFirstUse || s.command.Flags().Changed("daily-count") {
			terms.MaxDailyCount = dailyCount
		}
	}, addedWei)
}

func (s *lendSession) withdrawGasBudget(ctx context.Context, args []string) (*types.Receipt, error) {
	wei, err := lend.ParseDecimal(args[0], lend.NativeDecimals)
	if err != nil {
		return nil, err
	}
	return s.client.WithdrawGasBudget(ctx, wei)
}
