package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/settlement"
)

func (s *lendSession) newQueryVerbs() []*cobra.Command {
	payouts := s.newQueryVerb("payouts", "List releases and liquidations with their payment status", s.printPayouts)
	payouts.Flags().Uint64("start", 0, "index of the first payout")
	waitPayout := s.newVerb("wait-payout OUTPUT", "Show progress until a released or seized output is paid", s.waitForPayment)
	keys := s.newQueryVerb("keys", "List the custodian keys, and what each still controls", s.printKeys)
	for _, verb := range []*cobra.Command{payouts, waitPayout, keys} {
		s.addSpendFlags(verb)
	}
	return []*cobra.Command{
		s.newQueryVerb("status", "Show the contract's addresses, pool, price and parameters", s.printStatus),
		s.newQueryVerb("operations", "List the operations that wait for the timelock", s.printOperations),
		s.newVerb("address [ACCOUNT]", "Print an account's deposit address on the external chain", s.printDepositAddress),
		s.newQueryVerb("balance [ACCOUNT]", "Print an account's loan tokens", s.printBalance),
		s.newQueryVerb("position [ACCOUNT]", "Show an account's collateral, debt and deposits", s.printPosition),
		s.newPositionsVerb(),
		s.newFindVerb(),
		s.newQueryVerb("output OUTPUT", "Show the state of a credited output", s.printOutput),
		markLongRunning(payouts),
		markLongRunning(waitPayout),
		markLongRunning(s.addAccountsFlag(keys)),
		s.newReconcileVerb(),
		s.newExportVerb(),
	}
}

// verbsOfWholeBook can outlast the nodes' state history.
var verbsOfWholeBook = []string{"accounts", "export", "find", "keys", "payouts", "positions"}

// newQueryVerb is newVerb for an action whose reads use one snapshot.
func (s *lendSession) newQueryVerb(usage, summary string, action lendAction) *cobra.Command {
	return s.newVerb(usage, summary, func(ctx context.Context, args []string) error {
		if err := s.confirmFetchedDeployment(ctx); err != nil {
			return err
		}
		s.reader = s.reader.NewSnapshot()
		if slices.Contains(verbsOfWholeBook, s.command.Name()) {
			s.reader = s.reader.NewAdvancingSnapshot(func(height uint64) {
				fmt.Fprintf(s.command.ErrOrStderr(), "Warning: the nodes have dropped the state at which this query began, so it continues at block %d.\n", height)
			})
		}
		return action(ctx, args)
	})
}

// confirmFetchedDeployment reads the deployment of --contract again from a snapshot, because the first answer may be one node's.
func (s *lendSession) confirmFetchedDeployment(ctx context.Context) (err error) {
	if s.contract != "" {
		s.reader.Deployment, err = s.reader.NewSnapshot().FetchDeployment(ctx)
	}
	return err
}

func (s *lendSession) printStatus(ctx context.Context, _ []string) error {
	isPaused, err := s.reader.IsPaused(ctx)
	if err != nil {
		return err
	}
	pool, err := s.reader.GetBalance(ctx, s.reader.Deployment.Lend)
	if err != nil {
		return err
	}
	price, err := s.reader.GetPrice(ctx)
	if err != nil {
		return err
	}
	parameters, err := s.reader.GetParameters(ctx)
	if err != nil {
		return err
	}
	version, versionErr := s.reader.GetVersion(ctx)
	maxPriceChange, boundErr := s.reader.GetMaxPriceChange(ctx)
	isDisputed, disputeErr := s.reader.IsPriceDisputed(ctx)
	if err := errors.Join(versionErr, boundErr, disputeErr); err != nil {
		return err
	}
	s.printField("contract", s.reader.Deployment.Lend)
	s.printField("token", s.reader.Deployment.Token)
	s.printField("paused", isPaused)
	s.printField("pool", lend.FormatAmount(pool))
	s.printResult(formatField("price", fmt.Sprintf("%s per coin, set %s ago", lend.FormatAmount(price.Price), time.Duration(price.Age)*time.Second)),
		jsonObject{"price": lend.FormatAmount(price.Price), "price_age_seconds": price.Age})
	if err := s.printSettings(ctx, version, lend.Parameters{Risk: parameters, MaxPriceChangeBps: maxPriceChange}); err != nil {
		return err
	}
	s.printField("contract version", version)
	if isDisputed {
		s.printLine("The price is disputed, so loans, liquidations and redemptions wait for new reports or a forced price.")
	}
	if network := s.getExternalNetwork(); time.Duration(parameters.MaxPinAge)*time.Second < lend.GetDefaultMaxPinAge(network) {
		s.printLine("max-pin-age is below the default of %s for %s, so ordinary gaps between external blocks can refuse loans.", lend.GetDefaultMaxPinAge(network), network)
	}
	return nil
}

func (s *lendSession) printDepositAddress(ctx context.Context, args []string) error {
	account, err := s.parseOptionalAccount(args)
	if err != nil {
		return err
	}
	script, err := s.reader.BuildConfirmedDepositScript(ctx, account, s.contract == "")
	if err != nil {
		return err
	}
	s.printValue("address", s.formatScript(script))
	return nil
}

func (s *lendSession) printBalance(ctx context.Context, args []string) error {
	account, err := s.parseOptionalAccount(args)
	if err != nil {
		return err
	}
	balance, err := s.reader.GetBalance(ctx, account)
	if err != nil {
		return err
	}
	s.printValue("balance", lend.FormatAmount(balance))
	return nil
}

func (s *lendSession) printPosition(ctx context.Context, args []string) error {
	account, err := s.parseOptionalAccount(args)
	if err != nil {
		return err
	}
	position, err := s.reader.GetPosition(ctx, account)
	if err != nil {
		return err
	}
	s.printField("account", account)
	s.printField("collateral", lend.FormatValue(position.Collateral))
	s.printField("debt", lend.FormatAmount(position.Debt))
	s.printField("debt limit", lend.FormatAmount(position.DebtLimit))
	s.printField("bad debt", lend.FormatAmount(position.BadDebt))
	s.printField("liquidatable", position.Liquidatable)
	s.startList("", "deposits")
	for _, deposit := range position.Deposits {
		s.printItem("deposits", func() { s.printDeposit(deposit) })
	}
	return nil
}

func (s *lendSession) printOutput(ctx context.Context, args []string) error {
	deposit, err := s.findDeposit(ctx, args[0])
	if lend.IsRevert(err, "UnknownDeposit") {
		return fmt.Errorf("%w; `pinchain lend find %s` tells why", err, args[0])
	} else if err != nil {
		return err
	}
	s.printField("account", deposit.Account)
	s.printField("key version", deposit.KeyVersion)
	s.printDeposit(deposit)
	return nil
}

func (s *lendSession) printDeposit(deposit contracts.DepositView) {
	output, value, state := lend.GetOutpoint(deposit).String(), lend.FormatValue(deposit.Value), describeState(deposit)
	s.printResult(formatField("deposit", output+"  "+value+"  "+state), jsonObject{"output": output, "value": value, "state": state})
}

func describeState(deposit contracts.DepositView) string {
	switch state := lend.DepositState(deposit.State); {
	case state == lend.DepositCredited && !deposit.Spendable:
		return "credited (counts as zero; impairment not recorded yet)"
	case state == lend.DepositImpaired && deposit.Spendable:
		return "impaired (counts again; restoration not recorded yet)"
	default:
		return state.String()
	}
}

func (s *lendSession) printPayouts(ctx context.Context, _ []string) error {
	startIndex, err := s.command.Flags().GetUint64("start")
	if err != nil {
		return err
	}
	payouts, err := s.listPayouts(ctx, startIndex)
	if err != nil {
		return err
	}
	s.startList("", "payouts")
	for offset, payout := range payouts {
		s.printItem("payouts", func() { s.printPayout(startIndex+uint64(offset), payout) })
	}
	s.printField("payouts listed", len(payouts))
	return nil
}

func (s *lendSession) printPayout(index uint64, payout *settlement.Payout) {
	s.printResult(formatField(fmt.Sprintf("payout %d", index), fmt.Sprintf("%s, created in block %d", payout.GetStatus(), payout.LocalHeight)),
		jsonObject{"index": index, "status": payout.GetStatus().String(), "block": payout.LocalHeight})
	switch status := payout.GetStatus(); {
	case status == lend.PayoutStolen:
		s.printField("caution", payout.Theft)
	case status == lend.PayoutSpent:
		s.printField("caution", "the spending transaction was not found, and may be a theft; give an --external-peer that has its block")
	case status.HasOrphanedBlock():
		s.printField("caution", "the pin shows neither the output nor its payment; it is unpaid only if `lend reconcile` says orphaned")
	}
	s.printDeposit(payout.Deposit)
	s.printPayee("payee", payout.PayeeScript, payout.PayeeValue)
	if payout.SurplusValue != 0 {
		s.printPayee("surplus", payout.SurplusScript, payout.SurplusValue)
	}
	s.printBlankLine()
}

func (s *lendSession) printPayee(name string, script []byte, satoshis uint64) {
	address, value := s.formatScript(script), lend.FormatValue(satoshis)
	s.printResult(formatField(name, address+"  "+value), jsonObject{name: jsonObject{"address": address, "value": value}})
}

func (s *lendSession) formatScript(script []byte) string {
	return lend.FormatScript(script, s.node.Verifier().ExternalParams())
}
