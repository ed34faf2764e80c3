package main

import (
	"context"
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

const lendPollInterval = 500 * time.Millisecond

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
func (s *lendSession) claimWhenConfirmed(ctx context.Context, account common.Address, keyVersion uint8, outpoint wire.OutPoint) (*types.Receipt, error) {
	waiter := lend.ClaimWaiter{Client: s.client, Account: account, KeyVersion: keyVersion, Outpoint: outpoint}
	err := s.pollProgress(ctx, func() (string, error) { return waiter.PollProgress(ctx) })
	if err == nil && waiter.Receipt == nil {
		s.printLine("The output is already credited to %s.", account)
	}
	return waiter.Receipt, err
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
