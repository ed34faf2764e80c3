package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/settlement"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	lendPollInterval = 500 * time.Millisecond
	// failedClaimInterval bounds the rate of the transactions that a lying node can cause by estimating a refused claim.
	failedClaimInterval = 5 * time.Second
)

// isFlagSet reports whether the verb has the Boolean flag name, and it is set.
func (s *lendSession) isFlagSet(name string) bool {
	isSet, _ := s.command.Flags().GetBool(name)
	return isSet
}

func (s *lendSession) isWaiting() bool { return s.isFlagSet("wait") }

// pollProgress calls getProgress until it returns an empty text or an error that is not retryable.
// It prints each new text to standard error.
func (s *lendSession) pollProgress(ctx context.Context, getProgress func() (string, error)) error {
	for lastProgress := ""; ; {
		progress, err := getProgress()
		if ctx.Err() == nil && client.IsRetryable(err) {
			progress = err.Error()
		} else if err != nil || progress == "" {
			return err
		}
		if progress != lastProgress {
			fmt.Fprintf(s.command.ErrOrStderr(), "Waiting: %s.\n", progress)
			lastProgress = progress
		}
		if !concurrency.Sleep(ctx, lendPollInterval) {
			return fmt.Errorf("stopped waiting while %s: %w", progress, ctx.Err())
		}
	}
}

// claimWhenConfirmed returns no receipt if someone else, such as the custodian, credits account first.
func (s *lendSession) claimWhenConfirmed(ctx context.Context, account common.Address, keyVersion uint8, outpoint wire.OutPoint) (receipt *types.Receipt, err error) {
	hasFailedTransaction := false
	err = s.pollProgress(ctx, func() (progress string, err error) {
		if hasFailedTransaction && !concurrency.Sleep(ctx, failedClaimInterval) {
			return "", fmt.Errorf("stopped waiting after a failed claim: %w", ctx.Err())
		}
		receipt, err = s.client.ClaimDeposit(ctx, account, keyVersion, outpoint)
		_, hasFailedTransaction = errors.AsType[*lend.FailedTransactionError](err)
		// err can join the refusals of several nodes, so the one that a receipt can prove comes first.
		if lend.IsRevert(err, "AlreadyCredited") && s.isCreditProven(ctx, account, outpoint) {
			s.printLine("The output is already credited to %s.", account)
			return "", nil
		}
		if lend.IsRevert(err, "OutputNotFound") {
			return "the pin has not reached the output", nil
		}
		if revert := lend.FindRevert(err, "InsufficientConfirmations"); revert != nil {
			return revert.Reason, nil
		}
		if lend.IsRevert(err, "StalePin") {
			return "the pin is stale", nil
		}
		return "", err
	})
	return receipt, err
}

// isCreditProven reports whether verified receipts show that outpoint is credited to account.
func (s *lendSession) isCreditProven(ctx context.Context, account common.Address, outpoint wire.OutPoint) bool {
	deposit, err := s.client.NewVerifiedReader().GetDeposit(ctx, outpoint)
	return err == nil && deposit.Account == account
}

// waitForPayment follows the payout of the argument OUTPUT until it is paid.
func (s *lendSession) waitForPayment(ctx context.Context, args []string) error {
	outpoint, err := lend.ParseOutpoint(args[0])
	if err != nil {
		return err
	}
	waiter := settlement.Waiter{Checker: s.newSpendChecker(), Outpoint: outpoint, Client: s.client}
	defer waiter.Close()
	err = s.pollProgress(ctx, func() (string, error) { return waiter.PollProgress(ctx) })
	if err == nil {
		s.printLine("The payout of %s is paid.", outpoint)
	}
	return err
}
