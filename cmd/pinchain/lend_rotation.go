package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/custodian"
)

func (s *lendSession) newRotationVerbs() []*cobra.Command {
	retire := s.newTransactionVerb("retire-custodian-key KEY_VERSION", "Stop crediting the deposit addresses of an old key", s.retireKey)
	retire.Flags().Bool("undo", false, "credit them again")
	retire.Flags().Bool("force", false, "retire the key even if a liquidation's surplus is still owed to it")
	migrate := s.newVerb("migrate [OUTPUT]", "Move one deposit, or all of older keys, to the newest custodian key", s.migrateDeposits)
	migrate.Flags().Uint16("fee-rate", uint16(custodian.DefaultFeePolicy().MinFeeRate), "external fee, which each deposit pays, in satoshis per virtual byte")
	return []*cobra.Command{markLongRunning(retire), markLongRunning(s.addAccountsFlag(migrate))}
}

// parseKeyVersion parses an index of the deployment's custodian keys.
func parseKeyVersion(text string, deployment lend.Deployment) (uint8, error) {
	keyVersion, err := strconv.ParseUint(strings.TrimSpace(text), 10, 8)
	if err != nil || int(keyVersion) >= len(deployment.CustodianKeys) {
		return 0, fmt.Errorf("invalid key version %q: expected 0..%d", text, len(deployment.CustodianKeys)-1)
	}
	return uint8(keyVersion), nil
}

func (s *lendSession) retireKey(ctx context.Context, args []string) (*types.Receipt, error) {
	if err := s.client.VerifyDeployment(ctx); err != nil {
		return nil, err
	}
	keyVersion, versionErr := parseKeyVersion(args[0], s.client.Deployment)
	schemes, schemesErr := s.client.ListDepositSchemes()
	if err := errors.Join(versionErr, schemesErr); err != nil {
		return nil, err
	}
	if int(keyVersion) == len(schemes)-1 {
		return nil, fmt.Errorf("key version %d is the newest: run add-custodian-key first", keyVersion)
	}
	if !s.isFlagSet("force") && !s.isFlagSet("undo") {
		if err := s.client.CheckSurplusesCredited(ctx, schemes[keyVersion]); err != nil {
			return nil, err
		}
	}
	return s.client.SetKeyRetired(ctx, keyVersion, !s.isFlagSet("undo"))
}

// migrateDeposits continues after the contract refuses a deposit.
func (s *lendSession) migrateDeposits(ctx context.Context, args []string) error {
	feeRate, flagErr := s.command.Flags().GetUint16("fee-rate")
	if err := errors.Join(flagErr, s.reader.CheckCurrentVersion(ctx), s.openClient(ctx)); err != nil {
		return err
	}
	if err := s.client.VerifyDeployment(ctx); err != nil {
		return err
	}
	deposits, err := s.selectMigrations(ctx, args)
	schemes, schemesErr := s.client.ListDepositSchemes()
	if err := errors.Join(err, schemesErr); err != nil {
		return err
	}
	refusedCount := 0
	for _, deposit := range deposits {
		err := s.runTransaction(ctx, nil, func(ctx context.Context, _ []string) (*types.Receipt, error) {
			keys := schemes[min(int(deposit.KeyVersion), len(schemes)-1)].Keys
			return s.client.MigrateDeposit(ctx, deposit.OutputId, keys.ComputeMigrationFee(uint64(feeRate)))
		})
		if lend.IsRevert(err, "AlreadyMigrated", "DepositNotSpendable", "InvalidMigrationFee", "MigrationFeeTooLow", "PositionLiquidatable", "UnexpectedDepositState") {
			s.printLine("Deposit %s is not migrated: %v.", lend.GetOutpoint(deposit), err)
			refusedCount++
		} else if err != nil {
			return err
		}
	}
	s.printField("migrations ordered", len(deposits)-refusedCount)
	if refusedCount > 0 {
		return fmt.Errorf("the contract refused %d of %d migrations", refusedCount, len(deposits))
	}
	return nil
}

func (s *lendSession) selectMigrations(ctx context.Context, args []string) ([]contracts.DepositView, error) {
	if len(args) > 0 {
		deposit, err := s.findDeposit(ctx, args[0])
		return []contracts.DepositView{deposit}, err
	}
	return s.client.ListDepositsOfOlderKeys(ctx)
}

// printKeys shows what still needs each key: the deposits in positions, and the payouts that are not paid.
func (s *lendSession) printKeys(ctx context.Context, _ []string) error {
	depositCounts, values := make(map[uint8]int), make(map[uint8]uint64)
	if err := s.visitPositions(ctx, func(position lend.Position) {
		for _, deposit := range position.Deposits {
			depositCounts[deposit.KeyVersion]++
			values[deposit.KeyVersion] += deposit.Value
		}
	}); err != nil {
		return err
	}
	isRetired := make([]bool, len(s.reader.Deployment.CustodianKeys))
	for version := range isRetired {
		var err error
		if isRetired[version], err = s.reader.IsKeyRetired(ctx, uint8(version)); err != nil {
			return err
		}
	}
	payouts, err := s.listPayouts(ctx, 0)
	if err != nil {
		return err
	}
	payoutCounts := make(map[uint8]int)
	for _, payout := range payouts {
		if payout.GetStatus().IsUnpaid() {
			payoutCounts[payout.Deposit.KeyVersion]++
		}
	}
	schemes, err := s.reader.ListDepositSchemes()
	if err != nil {
		return err
	}
	var rows [][]any
	for _, scheme := range schemes {
		version := scheme.KeyVersion
		rows = append(rows, []any{version, isRetired[version], depositCounts[version], lend.FormatValue(values[version]), payoutCounts[version], scheme.Keys})
	}
	return s.printTable("keys", []string{"VERSION", "RETIRED", "DEPOSITS", "VALUE", "UNPAID PAYOUTS", "PUBLIC KEY"}, rows)
}
