package custodian

import (
	"testing"

	"github.com/pinchain/pinchain/internal/lend"
)

func TestOldDepositOfANewAccountIsClaimed(t *testing.T) {
	t.Parallel()
	for name, restartsCustodian := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, outpoint := f.mineDeposit(f.operator, coin, 2*rescanBlocks)
			f.runRounds()
			f.requireState(0, outpoint)
			f.writeAccounts(f.borrower.Address().Hex() + "\n" + f.operator.Address().Hex())
			if restartsCustodian {
				f.restartWithState()
			}
			for range rescanBlocks { // Each round searches at least one batch of blocks.
				f.MineBlocks(1)
				f.runRounds()
				if f.custodian.publishedStatus.Load().backfillAccountCount == 0 {
					break
				}
			}
			f.requireState(lend.DepositCredited, outpoint)
		})
	}
}
