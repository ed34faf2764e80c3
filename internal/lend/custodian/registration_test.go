package custodian

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/node/external"
	"github.com/pinchain/pinchain/internal/node/external/externaltest"
	"github.com/pinchain/pinchain/internal/testtools/knownbug"
)

// upgradeFixture has two versions of a liquidation's payment that were signed under contract version 2. The surplus
// of the mined one is credited and released, and the contract is then upgraded.
type upgradeFixture struct {
	*fixture
	fork        *externaltest.Block
	unmined     *wire.MsgTx
	creditCount int
}

func newUpgradeFixture(t *testing.T, minedFee, unminedFee int64) upgradeFixture {
	f := newVersionFixture(t, lendtest.DeployVersion2)
	_, outpoint := f.creditDeposit()
	f.liquidateDeposit(outpoint)
	fork, mined, unmined := f.Pin, f.RegisterPayment(f.operator, external.NewOutputID(outpoint), minedFee), f.RegisterPayment(f.operator, external.NewOutputID(outpoint), unminedFee)
	require.Len(t, f.runRounds(), 1)
	f.MineBlocks(lend.MinConfirmations, mined)
	f.runRounds()
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), external.NewOutputID(externaltest.GetOutpoint(mined, 1)), payeeScript))
	f.requireSuccess(f.operator.UpgradeContract(t.Context()))
	return upgradeFixture{f, fork, unmined, f.countCredits()}
}

// useOlderStateFile restarts the custodian without the fields that release 171c36d does not write.
func (f *fixture) useOlderStateFile() {
	clear(f.custodian.state.CreditableOutputs)
	clear(f.custodian.state.UnregisteredVersions)
	f.restartWithState()
}

func (f upgradeFixture) exchangeVersions() {
	f.MineBranch(f.fork, lend.MinConfirmations+1, f.unmined)
}

func (f upgradeFixture) claimOtherVersion() {
	f.requireSuccess(f.borrower.ClaimDeposit(f.t.Context(), f.borrower.Address(), 0, externaltest.GetOutpoint(f.unmined, 1)))
}

func TestVersionsThatWereSignedBeforeTheUpgradeAreCreditedOnce(t *testing.T) {
	t.Parallel()
	changePolicy := func(f *fixture) { f.config.Fees.MinFeeRate = 5; f.restartWithState() }
	for name, test := range map[string]struct {
		unminedFee          int64
		restartCustodian    func(*fixture)
		isClaimedByBorrower bool
	}{
		"older state file":          {4 * firstFee, (*fixture).useOlderStateFile, true},
		"no state file":             {4 * firstFee, (*fixture).replaceDisk, true},
		"signed under a former fee": {firstFee, changePolicy, true},
		"fee outside the policy":    {777, (*fixture).useOlderStateFile, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newUpgradeFixture(t, 999, test.unminedFee)
			test.restartCustodian(f.fixture)
			f.runRounds()
			height := f.GetHeadPayload().Height
			f.restartWithState()
			f.runRounds()
			require.Equal(t, height, f.GetHeadPayload().Height, "the versions are registered once")

			if f.exchangeVersions(); test.isClaimedByBorrower {
				f.claimOtherVersion()
			}
			f.runRounds()
			require.Equal(t, f.creditCount, f.countCredits())
			f.requireState(lend.DepositReleased, externaltest.GetOutpoint(f.unmined, 1))
		})
	}
}

func TestClaimWaitsForABacklogOfRegistrations(t *testing.T) {
	f := newUpgradeFixture(t, firstFee, 777)
	f.runRounds()
	version := lend.GetPaymentVersion(f.unmined)
	f.custodian.state.recordMinedPayment(version.OutputId, f.unmined)
	for range lend.PayoutPageLength {
		version.FirstOutputValue--
		f.custodian.state.queueVersion(version)
	}
	f.exchangeVersions()
	f.creditDeposit() // An unrelated deposit does not wait.
	f.runRounds()
	f.requireState(lend.DepositReleased, externaltest.GetOutpoint(f.unmined, 1))
}

func TestUnknownVersionThatIsClaimedBeforeTheCustodianSeesItIsCreditedOnce(t *testing.T) {
	f := newUpgradeFixture(t, firstFee, 777)
	f.useOlderStateFile()
	f.runRounds()
	f.exchangeVersions()
	f.claimOtherVersion()
	f.runRounds()
	f.requireState(lend.DepositCredited, externaltest.GetOutpoint(f.unmined, 1))
	knownbug.ExpectFailure(t, "DepositCredited events", func(t testing.TB) {
		require.Equal(t, f.creditCount, f.countCredits(), "DepositCredited events")
	})
}
