package custodian

import (
	"context"
	"errors"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/keystore"
)

// listProblemNames assumes that the rounds during delay saw no change.
func (f *fixture) listProblemNames(delay time.Duration) (names []string) {
	later := *f.custodian.publishedStatus.Load()
	later.scanTime, later.publishTime = later.scanTime.Add(delay), later.publishTime.Add(delay)
	for _, found := range later.listProblems(time.Now().Add(delay)) {
		names = append(names, found.name)
	}
	return names
}

func TestRefusingSignerMakesThePayoutOverdueUntilItSigns(t *testing.T) {
	f := newFixture(t)
	f.config.SingleKeys = []keystore.Store{newApprovingSigner(f.config.Key, func(wire.OutPoint) error { return errors.ErrUnsupported })}
	f.restartCustodian()
	_, outpoint := f.releaseDeposit()
	f.AnchorHead()
	require.Empty(t, f.runRounds())
	require.NotContains(t, f.listProblemNames(0), "overdue payouts")
	f.MineBlocks(lend.OverdueBlocks)
	require.Empty(t, append(f.runRounds(), f.runRounds()...))
	require.Equal(t, []string{"cannot send payments", "stale external tip", "overdue payouts"}, f.listProblemNames(2*maxTaskFailureTime))

	f.config.SingleKeys = nil
	f.replaceDisk()
	f.anchorAnnouncements()
	payment := f.requirePayment(outpoint)
	require.Contains(t, f.listProblemNames(0), "overdue payouts")
	f.MineBlocks(1, payment)
	f.runRounds()
	require.Equal(t, []string{"stale external tip", "stale price"}, f.listProblemNames(time.Hour+time.Second))
}

func TestPayoutThatIsNeverAnchoredBecomesOverdue(t *testing.T) {
	f := newFixture(t)
	f.releaseDeposit()
	f.runRounds()
	f.MineBlocks(lend.OverdueBlocks)
	f.runRounds()
	require.Contains(t, f.listProblemNames(0), "overdue payouts")
}

func TestAgeOfThePinIsMeasuredWithTheChainsTime(t *testing.T) {
	f := newFixture(t) // The test chain's time is years behind the system clock.
	f.runRounds()
	require.NotContains(t, f.listProblemNames(0), "stale pin")
	maxAge := f.custodian.status.contract.maxPinAge
	f.custodian.progressByURL["honest"].headReadTime = time.Now().Add(-maxAge - time.Second)
	f.runRounds()
	require.Contains(t, f.listProblemNames(0), "stale pin", "the node has had no new block")
	f.MineBlocks(1)
	f.runRounds()
	require.NotContains(t, f.listProblemNames(0), "stale pin")
	f.AdvanceTime(maxAge + 2*time.Second)
	f.runRounds()
	require.Contains(t, f.listProblemNames(0), "stale pin")
}

// drainedNode reports a balance of 1 wei.
type drainedNode struct{ Node }

func (drainedNode) BalanceAt(context.Context, common.Address, *big.Int) (*big.Int, error) {
	return big.NewInt(1), nil
}

func TestBalanceThatPaysForNoTransactionIsAProblem(t *testing.T) {
	f := newFixture(t)
	f.nodeByURL["honest"] = drainedNode{f.Node}
	f.runRounds()
	require.Contains(t, f.listProblemNames(0), "no gas")
}

func TestEveryMetricInTheAlertsExists(t *testing.T) {
	f := newFixture(t)
	f.runRounds()
	response := httptest.NewRecorder()
	f.custodian.newMonitoringServer().Handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	rules, err := os.ReadFile("../../../deploy/custodian-alerts.yml")
	require.NoError(t, err)
	names := regexp.MustCompile(metricPrefix+`\w+`).FindAllString(string(rules), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.Contains(t, response.Body.String(), "\n"+name+" ")
	}
}

func TestBadDebtEndsWithItsWriteOff(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.requireSuccess(f.operator.OpenVault(ctx, f.operator.Address()))
	fork := f.Pin
	f.creditDeposit()
	f.requireSuccess(f.borrower.Borrow(ctx, lend.NewAmount(1000)))
	f.reorganizeChain(fork)
	f.runRounds()
	require.Contains(t, f.listProblemNames(0), "bad debt")
	f.requireSuccess(f.operator.WriteOffDebt(ctx, f.borrower.Address()))
	f.restartWithState()
	f.runRounds()
	require.NotContains(t, f.listProblemNames(0), "bad debt")
}
