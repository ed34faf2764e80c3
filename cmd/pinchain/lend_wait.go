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
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	lendPollInterval = 500 * time.Millisecond
	// confirmationInterval bounds the rate of the transactions that a lying node can cause by reporting a payment
	// or by estimating a refused claim.
	confirmationInterval = 5 * time.Second
	// unconfirmedPaymentTimeout bounds the wait for unreachable nodes, if all others report a payment.
	unconfirmedPaymentTimeout = time.Minute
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
		if hasFailedTransaction && !concurrency.Sleep(ctx, confirmationInterval) {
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
	reader := s.client.NewVerifiedReader()
	deposit, err := reader.GetDeposit(ctx, outpoint)
	if err != nil || deposit.Account != account {
		return false
	}
	hasLostCredit, err := reader.HasLostCredit(ctx, deposit)
	return err == nil && !hasLostCredit
}

// confirmPayment returns an empty progress text if a verified receipt shows the payout as paid. A command without
// a key needs the answers of more nodes than may lie. unpaidTime is the last time at which a node reported no payment.
func (s *lendSession) confirmPayment(ctx context.Context, id bitcoin.OutputID, unpaidTime *time.Time) (progress string, err error) {
	errUnpaid := errors.New("the payout is not paid")
	checkPaid := func(ctx context.Context, reader *lend.Reader) (struct{}, error) {
		payout, err := reader.GetEffectivePayout(ctx, id)
		if err == nil && lend.PayoutStatus(payout.Status) != lend.PayoutPaid {
			err = errUnpaid
		}
		return struct{}{}, err
	}
	if s.client != nil {
		_, err = checkPaid(ctx, s.client.NewVerifiedReader())
	} else {
		pollContext, cancel := context.WithTimeout(ctx, confirmationInterval)
		defer cancel()
		_, err = lend.CollectAnswers(pollContext, s.reader, checkPaid)
	}
	switch {
	case errors.Is(err, errUnpaid):
		*unpaidTime = time.Now()
	case !errors.Is(err, lend.ErrUnconfirmed):
		return "", err
	case time.Since(*unpaidTime) > unconfirmedPaymentTimeout:
		// The error omits the failures of the nodes, which would make it retryable.
		return "", fmt.Errorf("the reported payment is not confirmed, because %w for %s: add an --rpc node", lend.ErrUnconfirmed, unconfirmedPaymentTimeout)
	}
	concurrency.Sleep(ctx, confirmationInterval)
	return "one node reports the payment, which is not confirmed", nil
}

// waitForPayment follows the payout of the argument OUTPUT until it is paid.
func (s *lendSession) waitForPayment(ctx context.Context, args []string) error {
	outpoint, err := lend.ParseOutpoint(args[0])
	if err != nil {
		return err
	}
	spends := spendSearch{lendSession: s}
	defer spends.close()
	unpaidTime := time.Now()
	err = s.pollProgress(ctx, func() (string, error) {
		payout, err := s.reader.PollPayout(ctx, outpoint)
		if s.client != nil && lend.IsRevert(err, "UnknownDeposit", "UnknownPayout") {
			return "the node has not reached the block of the receipt", nil
		} else if err != nil {
			return "", err
		}
		if lend.PayoutStatus(payout.Status) == lend.PayoutPaid {
			return s.confirmPayment(ctx, bitcoin.NewOutputID(outpoint), &unpaidTime)
		}
		unpaidTime = time.Now()
		switch lend.PayoutStatus(payout.Status) {
		case lend.PayoutPending:
			return fmt.Sprintf("block %d is not superfinal", payout.LocalHeight), nil
		case lend.PayoutPayable:
			return "the payout is superfinal, and the pin has not reached the custodian's payment", nil
		}
		if err := spends.correctStatuses(ctx, &payout); err != nil {
			return "a reorg has removed the output's block, and the search for its payment failed: " + err.Error(), nil
		} else if lend.PayoutStatus(payout.Status) != lend.PayoutPaid {
			return "a reorg has removed the output's block; `lend reconcile` tells whether it was mined again and paid", nil
		}
		return "", nil
	})
	if err == nil {
		s.printLine("The payout of %s is paid.", outpoint)
	}
	return err
}
