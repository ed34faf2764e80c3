package custodian

import (
	"context"
	"math/big"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// slowReadDelay is below the timeout of a probe.
const slowReadDelay = dialTimeout - time.Second

// slowReader delays each call of a contract by slowReadDelay.
type slowReader struct{ Node }

func (n slowReader) CallContract(ctx context.Context, message ethereum.CallMsg, height *big.Int) ([]byte, error) {
	if !concurrency.Sleep(ctx, slowReadDelay) {
		return nil, ctx.Err()
	}
	return n.Node.CallContract(ctx, message, height)
}

// runOnFakeClock runs test with a slow node and another one.
func (f *fixture) runOnFakeClock(other Node, test func(*testing.T)) {
	f.nodeByURL["slow"], f.nodeByURL["other"], f.config.RPCURLs = slowReader{f.startBubbleNode(&slowNode{})}, other, []string{"slow", "other"}
	f.restartWithState()
	f.chain.SetTip(f.External.MineEmptyBlocks(f.Pin, int(f.Network.External.PinLag)))
	f.custodian.scanChain(f.t.Context()) // The chain reader's goroutines are outside the bubble.
	f.custodian.timeSlice = f.defaultTimeSlice
	synctest.Test(f.t, test)
}

func TestSlowNodeGetsShortRoundsAndHalfOfTheTime(t *testing.T) {
	f := newFixture(t)
	f.runOnFakeClock(f.Node, func(t *testing.T) {
		const testDuration = 10 * time.Minute
		var slowTime time.Duration
		for endTime := time.Now().Add(testDuration); time.Now().Before(endTime); time.Sleep(roundInterval) {
			startTime := time.Now()
			require.NoError(t, f.custodian.runRound(t.Context()))
			require.Less(t, time.Since(startTime), taskTimeout)
			slowTime += time.Since(startTime)
		}
		require.Less(t, slowTime, testDuration/2+taskTimeout)
	})
}

func TestSlowNodeReachesItsLastTaskBesideAFailingNode(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.mineDeposit(f.borrower, coin, lend.MinConfirmations)
	f.runOnFakeClock(distantNode{f.Node}, func(t *testing.T) {
		for range 100 {
			require.NoError(t, f.custodian.runRound(t.Context()))
		}
	})
	f.requireState(lend.DepositCredited, outpoint)
}

// hangingNode answers dials, and no call of a contract.
type hangingNode struct{ Node }

func (hangingNode) CallContract(ctx context.Context, _ ethereum.CallMsg, _ *big.Int) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestRoundLeavesAHangingNodeAfterOneProbe(t *testing.T) {
	f := newFixture(t)
	f.runOnFakeClock(hangingNode{f.Node}, func(t *testing.T) {
		f.custodian.roundCount = slices.Index(f.config.RPCURLs, "other")
		startTime := time.Now()
		require.NoError(t, f.custodian.runRound(t.Context()))
		require.Equal(t, roundTimeSlice+dialTimeout, time.Since(startTime))
		require.ErrorContains(t, f.custodian.status.failures["list payouts"].lastErr, "the node has failed a probe")
	})
}

func TestLongRoundMakesNeitherThePinNorTheExternalTipStale(t *testing.T) {
	f := newFixture(t)
	f.AdvanceTime(time.Since(time.Unix(int64(f.GetHeadPayload().Timestamp.Seconds()), 0)) + time.Hour) // No delay of the test makes the pin stale.
	f.MineBlocks(1)
	f.runRounds()
	listNames := func(delay time.Duration) (names []string) {
		for _, found := range f.custodian.publishedStatus.Load().listProblems(time.Now().Add(delay)) {
			if found.name != "stale price" {
				names = append(names, found.name)
			}
		}
		return names
	}
	require.Empty(t, listNames(maxStatusAge/2))
	require.Equal(t, []string{"stale status"}, listNames(2*time.Hour))
}
