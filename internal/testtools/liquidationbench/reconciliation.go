package liquidationbench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/testtools/bench/dataset"
)

const balanceReaderCount = 8

// countAssets compares the state of one block with the dataset and the borrowers' receipts. It reads no logs from a node.
func (b *benchmark) countAssets(ctx context.Context, repayments []*repayment) error {
	snapshot := b.reader.NewSnapshot()
	payeeValue, err := b.countDeposits(ctx, snapshot)
	if err != nil {
		return fmt.Errorf("count the deposits: %w", err)
	}
	if err := b.countTokens(ctx, snapshot, repayments, payeeValue); err != nil {
		return fmt.Errorf("count the tokens: %w", err)
	}
	return nil
}

// countDeposits finds each deposit of the dataset once, in its owner's position or in a seizure. Any other deposit must be the
// surplus of a seizure. It returns the satoshis that the seizures owe the liquidator.
func (b *benchmark) countDeposits(ctx context.Context, snapshot *lend.Reader) (payeeValue int64, _ error) {
	type holding struct {
		account common.Address
		value   uint64
	}
	expected := make(map[wire.OutPoint]holding)
	for index, position := range b.dataset.Positions {
		for _, deposit := range position.Deposits {
			expected[deposit.Outpoint] = holding{b.dataset.Addresses[index], uint64(deposit.Value)}
		}
	}
	var mismatch error
	isSurplus, isLiquidated := make(map[holding]bool), make(map[common.Address]bool)
	countDeposit := func(deposit contracts.DepositView) {
		outpoint, actual := lend.GetOutpoint(deposit), holding{deposit.Account, deposit.Value}
		switch {
		case expected[outpoint] == actual:
			delete(expected, outpoint)
		case isSurplus[actual]:
			delete(isSurplus, actual)
		default:
			mismatch = fmt.Errorf("deposit %s of %s with %d satoshis is unexpected", outpoint, deposit.Account, deposit.Value)
		}
	}
	if err := snapshot.VisitPayouts(ctx, 0, func(index uint64, payout contracts.PayoutView) {
		countDeposit(payout.Deposit)
		isSurplus[holding{payout.Deposit.Account, payout.SurplusValue}], isLiquidated[payout.Deposit.Account] = true, true
		payeeValue += int64(payout.PayeeValue)
		if payout.PayeeValue+payout.SurplusValue != payout.Deposit.Value {
			mismatch = fmt.Errorf("the outputs of payout %d do not add up to its deposit", index)
		}
	}); err != nil {
		return 0, err
	}
	b.report.LiquidatedPositionCount = len(isLiquidated)
	err := snapshot.VisitListedPositions(ctx, func(position lend.Position) {
		for _, deposit := range position.Deposits {
			countDeposit(deposit)
		}
		if position.Liquidatable && position.Collateral > 0 {
			mismatch = fmt.Errorf("the position of %s is still liquidatable", position.Account)
		}
	})
	if err == nil && len(expected) > 0 {
		err = fmt.Errorf("%d deposits are in no position or payout", len(expected))
	}
	return payeeValue, errors.Join(err, mismatch)
}

// countTokens checks the balance of each account and of the pool, and that the liquidator has paid for payeeValue less the bonus.
func (b *benchmark) countTokens(ctx context.Context, snapshot *lend.Reader, repayments []*repayment, payeeValue int64) error {
	parameters := b.dataset.GetParameters()
	poolAmount, changes := parameters.PoolAmount.Int64(), make([]int64, b.dataset.Config.AccountCount)
	for index, position := range b.dataset.Positions {
		changes[index], poolAmount = position.Principal, poolAmount-position.Principal
	}
	for _, r := range repayments {
		if r.err != nil {
			return fmt.Errorf("the repayment of account %d has no receipt: %w", r.accountIndex, r.err)
		}
		amount := getRepaidAmount(r.receipt)
		changes[r.accountIndex], poolAmount = changes[r.accountIndex]-amount, poolAmount+amount
	}
	poolBalance, err := snapshot.GetBalance(ctx, b.dataset.Deployment.Lend)
	if err != nil {
		return err
	}
	liquidatedAmount := poolBalance.Int64() - poolAmount
	changes[b.getLiquidatorIndex()] = -liquidatedAmount
	// Each seizure rounds by less than one satoshi.
	paidValue := big.NewInt(liquidatedAmount)
	paidValue.Mul(paidValue, big.NewInt(btcutil.SatoshiPerBitcoin/10_000*(10_000+int64(parameters.Risk.LiquidationBonusBps)))).Div(paidValue, b.finalPrice)
	if difference := paidValue.Int64() - payeeValue; difference < 0 || difference > int64(b.report.SeizureCount) {
		return fmt.Errorf("the liquidator has paid for %d satoshis, but receives %d", paidValue, payeeValue)
	}
	return concurrency.RunParallel(ctx, len(changes), balanceReaderCount, func(ctx context.Context, index int) error {
		balance, err := snapshot.GetBalance(ctx, b.dataset.Addresses[index])
		if expected := dataset.AccountTokenBalance + changes[index]; err == nil && balance.Int64() != expected {
			return fmt.Errorf("account %d has %d base units, expected %d", index, balance, expected)
		}
		return err
	})
}

func getRepaidAmount(receipt *types.Receipt) int64 {
	for _, log := range receipt.Logs {
		if event, err := lendBinding.UnpackRepaidEvent(log); err == nil {
			return event.Amount.Int64()
		}
	}
	return 0
}

// runReconciliation runs the shipped checks: the ledger against the contract, and the loan book against the external chain.
func (b *benchmark) runReconciliation(ctx context.Context) error {
	_, exportErr := b.runLendQuery(ctx, &b.report.ExportSeconds, "export")
	output, err := b.runLendQuery(ctx, &b.report.ReconcileSeconds, "reconcile", "--from-height", "1")
	if err == nil && !bytes.HasSuffix(output, []byte("The loan book agrees with the external chain.\n")) {
		err = errors.New("`lend reconcile` has left outputs unchecked")
	}
	return errors.Join(exportErr, err)
}

// runLendQuery saves the output of verb in the run's directory.
func (b *benchmark) runLendQuery(ctx context.Context, seconds *float64, verb string, args ...string) ([]byte, error) {
	b.Logger.Info("running lend " + verb)
	startTime := time.Now()
	var errorText bytes.Buffer
	command := exec.CommandContext(ctx, b.Executable, append([]string{"lend", verb, "--dir", b.Directory, "--rpc", b.getArchiveValidator().RPCURL}, args...)...)
	command.Stderr = &errorText
	output, err := command.Output()
	if *seconds = time.Since(startTime).Seconds(); err != nil {
		err = fmt.Errorf("lend %s: %w: %s", verb, err, &errorText)
	}
	return output, errors.Join(err, os.WriteFile(filepath.Join(b.Directory, verb+".txt"), output, 0o600))
}
