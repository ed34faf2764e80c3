package main

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"strings"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

func (s *lendSession) newUserVerbs() []*cobra.Command {
	claim := s.newTransactionVerb("claim OUTPUT [ACCOUNT]", "Credit an output that pays an account's deposit address", s.claimDeposit)
	claim.Flags().Uint8("key-version", 0, "custodian key version of the deposit address (default: the newest)")
	claim.Flags().Bool("wait", false, "show progress until the output has enough confirmations, then claim it")
	liquidate := s.newPayoutVerb("liquidate OUTPUT EXTERNAL_ADDRESS", "Repay an unhealthy position's debt and seize one of its deposits", s.liquidateDeposit)
	liquidate.Flags().String("max-repayment", "all", `highest AMOUNT to repay, or "all" for the whole debt`)
	return []*cobra.Command{
		claim,
		liquidate,
		s.newTransactionVerb("borrow AMOUNT", "Borrow against your deposits", s.bindAmount((*lend.Client).Borrow)),
		s.newTransactionVerb("repay AMOUNT|all [ACCOUNT]", "Repay an account's debt", s.repayDebt),
		s.newTransactionVerb("check [ACCOUNT]", "Recheck a position and record impaired and restored deposits", s.checkCollateral),
		s.newTransactionVerb("audit ACCOUNT...", "Recheck several positions in one transaction", s.auditPositions),
		s.newPayoutVerb("release OUTPUT EXTERNAL_ADDRESS", "Irrevocably order the payout of one of your deposits", s.requestRelease),
		s.newTransactionVerb("reinstate OUTPUT", "Return an evicted deposit to its position", s.bindDeposit((*lend.Client).ReinstateDeposit)),
		s.newTransactionVerb("refresh-payout OUTPUT", "Record that a payout is paid or stolen, so that its status outlasts the spent window", s.bindDeposit((*lend.Client).RefreshPayout)),
		s.newTransactionVerb("transfer AMOUNT ACCOUNT", "Send loan tokens", s.bindAmountAndAccount((*lend.Client).TransferTokens)),
	}
}

// bindAmount adapts an operation to the argument AMOUNT.
func (s *lendSession) bindAmount(operation func(*lend.Client, context.Context, *big.Int) (*types.Receipt, error)) lendTransaction {
	return func(ctx context.Context, args []string) (*types.Receipt, error) {
		amount, err := lend.ParseDecimal(args[0], lend.TokenDecimals)
		if err != nil {
			return nil, err
		}
		return operation(s.client, ctx, amount)
	}
}

// bindAmountAndAccount adapts an operation to the arguments AMOUNT [ACCOUNT].
func (s *lendSession) bindAmountAndAccount(
	operation func(*lend.Client, context.Context, common.Address, *big.Int) (*types.Receipt, error),
) lendTransaction {
	return func(ctx context.Context, args []string) (*types.Receipt, error) {
		amount, amountErr := lend.ParseDecimal(args[0], lend.TokenDecimals)
		account, accountErr := s.parseOptionalAccount(args[1:])
		if err := errors.Join(amountErr, accountErr); err != nil {
			return nil, err
		}
		return operation(s.client, ctx, account, amount)
	}
}

// bindDeposit adapts an operation to the argument OUTPUT.
func (s *lendSession) bindDeposit(operation func(*lend.Client, context.Context, bitcoin.OutputID) (*types.Receipt, error)) lendTransaction {
	return func(ctx context.Context, args []string) (*types.Receipt, error) {
		deposit, err := s.findDeposit(ctx, args[0])
		if err != nil {
			return nil, err
		}
		return operation(s.client, ctx, deposit.OutputId)
	}
}

func (s *lendSession) claimDeposit(ctx context.Context, args []string) (*types.Receipt, error) {
	outpoint, outpointErr := lend.ParseOutpoint(args[0])
	account, accountErr := s.parseOptionalAccount(args[1:])
	keyVersion, flagErr := s.command.Flags().GetUint8("key-version")
	if err := errors.Join(outpointErr, accountErr, flagErr); err != nil {
		return nil, err
	}
	if !s.command.Flags().Changed("key-version") {
		keyVersion = uint8(len(s.client.Deployment.CustodianKeys) - 1)
	}
	if s.isWaiting() {
		return s.claimWhenConfirmed(ctx, account, keyVersion, outpoint)
	}
	return s.client.ClaimDeposit(ctx, account, keyVersion, outpoint)
}

func (s *lendSession) repayDebt(ctx context.Context, args []string) (*types.Receipt, error) {
	account, err := s.parseOptionalAccount(args[1:])
	if err != nil {
		return nil, err
	}
	maxAmount, err := parseRepayment(args[0], func() (*big.Int, error) { return s.client.ComputeFullRepayment(ctx, account) })
	if err != nil {
		return nil, err
	}
	return s.client.Repay(ctx, account, maxAmount)
}

// parseRepayment parses AMOUNT, or "all" for the result of computeAll.
func parseRepayment(text string, computeAll func() (*big.Int, error)) (*big.Int, error) {
	if strings.EqualFold(strings.TrimSpace(text), "all") {
		return computeAll()
	}
	return lend.ParseDecimal(text, lend.TokenDecimals)
}

func (s *lendSession) checkCollateral(ctx context.Context, args []string) (*types.Receipt, error) {
	account, err := s.parseOptionalAccount(args)
	if err != nil {
		return nil, err
	}
	return s.client.CheckCollateral(ctx, account)
}

func (s *lendSession) auditPositions(ctx context.Context, args []string) (*types.Receipt, error) {
	if len(args) > lend.MaxAuditAccounts {
		return nil, fmt.Errorf("%d accounts exceed the limit of %d for one audit", len(args), lend.MaxAuditAccounts)
	}
	var accounts []common.Address
	for _, text := range args {
		account, err := s.parseAccount(text)
		if err != nil {
			return nil, err
		}
		accounts = append(accounts, account)
	}
	return nil, s.client.AuditInBatches(ctx, accounts, s.printReceipt)
}

func (s *lendSession) requestRelease(ctx context.Context, args []string) (*types.Receipt, error) {
	outpoint, payeeScript, err := s.parsePayout(args)
	if err != nil {
		return nil, err
	}
	return s.client.ReleaseOutput(ctx, outpoint, payeeScript)
}

func (s *lendSession) liquidateDeposit(ctx context.Context, args []string) (*types.Receipt, error) {
	outpoint, payeeScript, err := s.parsePayout(args)
	if err != nil {
		return nil, err
	}
	deposit, err := s.reader.GetDeposit(ctx, outpoint)
	if err != nil {
		return nil, err
	}
	maxRepayment, err := parseRepayment(s.command.Flag("max-repayment").Value.String(), func() (*big.Int, error) {
		return s.client.ComputeOwnersRepayment(ctx, outpoint)
	})
	if err != nil {
		return nil, err
	}
	return s.client.Liquidate(ctx, deposit.OutputId, maxRepayment, payeeScript)
}

// parsePayout parses the arguments OUTPUT EXTERNAL_ADDRESS.
func (s *lendSession) parsePayout(args []string) (wire.OutPoint, []byte, error) {
	outpoint, outpointErr := lend.ParseOutpoint(args[0])
	payeeScript, addressErr := lend.ParseExternalAddress(args[1], s.node.Verifier().ExternalParams())
	return outpoint, payeeScript, errors.Join(outpointErr, addressErr)
}
