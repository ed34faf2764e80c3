package lend_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/lend"
)

// The pin stalls for an hour, and then stops at headers that are dated after the stall, below the borrower's deposit.
func TestFutureHeadersPermitNoLiquidationWhileThePinIsBelowADeposit(t *testing.T) {
	for futureCount := 1; futureCount < lend.MinConfirmations; futureCount++ {
		t.Run(fmt.Sprint(futureCount, " headers"), func(t *testing.T) {
			f := newFixture(t)
			id := f.creditDeposits(coin).getID(0)
			f.requireSuccess(f.borrowTokens(35_000))
			deposit := f.newPayment(coin)
			f.AdvanceTime(time.Hour)
			futureTime := time.Unix(int64(f.GetHeadPayload().Timestamp.Seconds()), 0).Add(time.Hour)
			f.Pin = f.External.MineEmptyBlocks(f.Pin, 32-futureCount)
			for range futureCount {
				f.Pin = f.External.MineCustomBlock(f.Pin, func(block *wire.MsgBlock) { block.Header.Timestamp = futureTime })
			}
			f.setPrice(43_000)
			f.ExecuteBlock(f.Pin)
			f.AdvanceTime(20 * time.Second)
			f.requireRevert("PinCatchingUp")(f.liquidateDeposit(id))

			f.MineBlocks(lend.MinConfirmations, deposit.MsgTx)
			f.requireRevert("LiquidationGracePeriod")(f.liquidateDeposit(id))
			f.requireSuccess(f.claimDeposit(f.borrower, deposit.getOutpoint(0)))
			f.AdvanceTime(10 * time.Second)
			f.requireRevert("PositionHealthy")(f.liquidateDeposit(id))
		})
	}
}
