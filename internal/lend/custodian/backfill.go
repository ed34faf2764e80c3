package custodian

import (
	"context"
	"maps"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

// An account's deposit addresses are valid before its registration. So each new account joins one pass over the blocks
// from the genesis pin to the cursor. A registration waits for the next pass instead of restarting the current one,
// which frequent registrations would otherwise never let end.

// backfillStage is the progress of the search for an account's earlier deposits.
type backfillStage uint8

const (
	backfillQueued backfillStage = iota
	backfillRunning
	backfillDone
)

// backfillTimePerRound bounds the time by which a pass delays the next payments.
const backfillTimePerRound = time.Second

// registerAccounts replaces the set of accounts, and reports whether one of them is new.
func (s *state) registerAccounts(accounts []common.Address, genesisHeight bitcoin.Height) (hasNewAccount bool) {
	stages := make(map[common.Address]backfillStage, len(accounts))
	for _, account := range accounts {
		stage, isKnown := s.BackfillStages[account]
		if s.Cursor.Height <= genesisHeight {
			stage = backfillDone
		}
		stages[account], hasNewAccount = stage, hasNewAccount || !isKnown
	}
	s.BackfillStages = stages
	return hasNewAccount
}

func (s *state) countAccounts(stage backfillStage) (count int) {
	for other := range maps.Values(s.BackfillStages) {
		if other == stage {
			count++
		}
	}
	return count
}

func (s *state) replaceStage(previous, next backfillStage) {
	for account, stage := range s.BackfillStages {
		if stage == previous {
			s.BackfillStages[account] = next
		}
	}
}

// backfillDeposits continues the current pass, or starts one for the queued accounts.
func (c *custodian) backfillDeposits(ctx context.Context, s session) error {
	if c.failedBackfillTip == s.tip {
		return nil // A peer that withholds a block costs a timeout for each request.
	}
	if c.state.countAccounts(backfillRunning) == 0 {
		if c.state.countAccounts(backfillQueued) == 0 {
			return nil
		}
		c.state.replaceStage(backfillQueued, backfillRunning)
		c.state.BackfillHeight = c.Network.External.Pin().Height
	}
	isRunning := func(account common.Address) bool { return c.state.BackfillStages[account] == backfillRunning }
	defer c.compactDeposits()
	for startTime := time.Now(); c.state.BackfillHeight < s.tip.Height(); {
		if time.Since(startTime) > backfillTimePerRound {
			return nil
		}
		_, blocks, err := c.Chain.FetchBatch(ctx, s.tip.Ancestor(c.state.BackfillHeight), s.tip)
		for _, block := range blocks {
			c.state.BackfillHeight++
			for _, transaction := range block.Transactions() {
				c.recordDepositSpends(c.state.BackfillHeight, transaction.MsgTx())
				c.recordDeposits(c.state.BackfillHeight, transaction, isRunning)
			}
		}
		if err != nil {
			c.failedBackfillTip = s.tip
			return err
		}
	}
	c.state.replaceStage(backfillRunning, backfillDone)
	return nil
}
