package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

func TestLendersEarnThePremiumAndBearAWriteOff(t *testing.T) {
	f := newLendFixture(t)
	deposit := f.creditDeposit()
	f.requireOutput("borrow 30000", "Borrowed")
	f.requireError("supply 1", "VaultNotOpen")
	f.requireOutput("open-vault operator", "VaultOpened")
	f.requireOutput("vault operator", "assets: 100000 DUSD pool: 70000 DUSD total debt: 30000 DUSD")
	for _, commandLine := range []string{"open-vault 1", "withdraw 1", "fund 1"} {
		f.requireError(commandLine, "VaultExists")
	}

	f.requireOutput("mint 100000 1", "receipt verified")
	f.requireOutput("supply 20000 --account 1", "receipt verified")
	f.requireError("redeem all --account operator", "cannot pay all of these shares")
	f.requireOutput("redeem 80000 --account operator", "receipt verified")
	f.requireError("redeem 10001 --account 1", "10001 DUSD exceeds the 10000 DUSD")
	f.requireOutput("configure --debt-ceiling 31000 --target-utilization 50% --max-premium 20%", "interestRateBps=1000")
	f.requireError("borrow 1001", "DebtCeilingExceeded")

	f.AdvanceTime(365 * 24 * time.Hour)
	require.Regexp(t, `total debt: 33000(\.\d+)? DUSD .* rate with premium: 10% .* value of shares: 21(500|499\.9)`, f.requireOutput("vault 1", ""))
	f.requireOutput("status", "interest-rate: 0%")
	f.requireOutput("configure --max-premium 0 --max-pin-age 9000h", "interestRateBps=0")
	f.requireOutput("price 21000 --force", "PriceUpdated")
	f.requireError("write-off 0", "still has 1 coin of collateral")
	f.requireOutput("liquidate "+deposit.String()+" "+lendPayeeAddress+" --account 1", "DebtWrittenOff")
	require.Regexp(t, `assets: 30000 DUSD .* written off: 13000\.\d+ DUSD .* debt-ceiling: 31000 DUSD .* value of shares: 1(5000|4999\.9)`, f.requireOutput("vault 1", ""))

	f.requireOutput("repay 2000", "Repaid") // The borrower still owes the debt.
	f.requireOutput("vault", "unvested recovery: 2000 DUSD")
	f.AdvanceTime(365 * 24 * time.Hour)
	f.requireOutput("vault", "assets: 32000 DUSD pool: 32000 DUSD total debt: 0 DUSD")
	f.requireOutput("pause", "Paused")
	f.requireError("supply 1 --account 1", "takes no deposit")
	f.requireOutput("redeem all --account 1", "receipt verified")
	f.requireOutput("vault 1", "value of shares: 0 DUSD")
}

func TestSafeOpensAVaultOverTheLoansOfVersion3AfterTheTimelock(t *testing.T) {
	f := newReleasedFixture(t, lendtest.NewNode(t), lendtest.DeployVersion3)
	fork := f.Pin
	f.creditDeposit()
	f.requireOutput("borrow 30000", "Borrowed")
	f.requireError("vault", "VaultNotOpen")
	f.requireOutput("upgrade", "Upgraded")
	f.requireOutput("configure --timelock 1h", "TimelockUpdated")
	f.sendBatchFile("open-vault operator")
	f.requireError("open-vault operator", "OperationNotReady")
	f.AdvanceTime(time.Hour)
	f.sendBatchFile("open-vault operator")
	f.requireOutput("open-vault operator --safe operator --account 1", "VaultOpened")
	f.requireOutput("vault", "total debt: 30000 DUSD")
	f.requireOutput("configure --debt-ceiling 1", "OperationScheduled")

	f.MineBranch(fork, 9)
	f.requireOutput("write-off 0", "debt=30000 DUSD")
	f.sendBatchFile("redeem all")
	f.requireOutput("vault", "assets: 0 DUSD")
}
