package custodian

import (
	"bytes"
	"context"
	"math/big"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

// upgradeFixture has two versions of a liquidation's payment that were signed under contract version 2. The surplus
// of the mined one is credited and released, and the contract is then upgraded.
type upgradeFixture struct {
	*fixture
	fork        *bitcointest.Block
	unmined     *wire.MsgTx
	creditCount int
}

func newUpgradeFixture(t *testing.T, minedFee, unminedFee int64) upgradeFixture {
	f := newVersionFixture(t, lendtest.DeployVersion2)
	_, outpoint := f.creditDeposit()
	f.liquidateDeposit(outpoint)
	fork, mined, unmined := f.Pin, f.RegisterPayment(f.operator, bitcoin.NewOutputID(outpoint), minedFee), f.RegisterPayment(f.operator, bitcoin.NewOutputID(outpoint), unminedFee)
	require.Len(t, f.runRounds(), 1)
	f.MineBlocks(lend.MinConfirmations, mined)
	f.runRounds()
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(bitcointest.GetOutpoint(mined, 1)), payeeScript))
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
	f.requireSuccess(f.borrower.ClaimDeposit(f.t.Context(), f.borrower.Address(), 0, bitcointest.GetOutpoint(f.unmined, 1)))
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
			f.requireState(lend.DepositReleased, bitcointest.GetOutpoint(f.unmined, 1))
		})
	}
}

// olderVersionNode reports contract version 2.
type olderVersionNode struct{ Node }

func (n olderVersionNode) CallContract(ctx context.Context, message ethereum.CallMsg, height *big.Int) ([]byte, error) {
	if bytes.Equal(message.Data, contracts.NewDolmenLend().PackGetVersion()) {
		return common.BigToHash(common.Big2).Bytes(), nil
	}
	return n.Node.CallContract(ctx, message, height)
}

func TestCustodianRegistersAnOrphanedCreditBeforeItClaimsAnotherVersion(t *testing.T) {
	t.Parallel()
	for name, restartCustodian := range map[string]func(*fixture){
		"older state file": (*fixture).useOlderStateFile,
		"false version":    func(f *fixture) { f.nodeByURL["honest"] = olderVersionNode{f.Node} },
		"pruned receipt":   func(f *fixture) { f.PruneHistory(); f.replaceDisk(); f.trustHead() },
		"hidden payouts":   func(f *fixture) { f.replaceDisk(); f.useNodes(lyingNode{hidesPayouts: true}, "liar") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newUpgradeFixture(t, 999, 777)
			f.exchangeVersions()
			restartCustodian(f.fixture)
			f.runRounds()
			f.requireState(lend.DepositReleased, bitcointest.GetOutpoint(f.unmined, 1))
		})
	}
}

func TestReturnedSuccessorThatAnOlderStateFileLacksIsClaimed(t *testing.T) {
	f := newFixture(t)
	_, outpoint := f.creditDeposit()
	f.liquidateDeposit(outpoint)
	fork, scanned, missed := f.Pin, f.runRounds()[0], f.RegisterPayment(f.operator, bitcoin.NewOutputID(outpoint), 777)
	f.MineBlocks(lend.MinConfirmations, scanned)
	f.runRounds()
	f.addKey()
	f.restartWithState()
	f.requireSuccess(f.operator.MigrateDeposit(t.Context(), bitcoin.NewOutputID(bitcointest.GetOutpoint(scanned, 1)), firstFee))
	f.AnchorHead()
	migration := f.runRounds()[0]
	f.MineBlocks(lend.MinConfirmations, migration)
	f.runRounds()
	f.useOlderStateFile()
	f.runRounds()

	scannedTip := f.Pin
	f.reorganizeChain(fork)
	f.MineBlocks(lend.MinConfirmations, missed)
	f.requireSuccess(f.borrower.ClaimDeposit(t.Context(), f.borrower.Address(), 0, bitcointest.GetOutpoint(missed, 1)))
	f.requireState(lend.DepositEvicted, bitcointest.GetOutpoint(migration, 0))
	f.reorganizeChain(scannedTip)
	require.Empty(t, append(f.runRounds(), f.runRounds()...))
	f.requireState(lend.DepositCredited, bitcointest.GetOutpoint(migration, 0))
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
	f.requireState(lend.DepositReleased, bitcointest.GetOutpoint(f.unmined, 1))
}

func TestUnknownVersionThatIsClaimedBeforeTheCustodianSeesItIsCreditedOnce(t *testing.T) {
	f := newUpgradeFixture(t, firstFee, 777)
	f.useOlderStateFile()
	f.runRounds()
	f.exchangeVersions()
	f.claimOtherVersion()
	f.runRounds()
	require.Equal(t, f.creditCount, f.countCredits(), "DepositCredited events")
	f.requireState(lend.DepositReleased, bitcointest.GetOutpoint(f.unmined, 1))
}

func TestDepositWithTheFormOfAPaymentIsClaimed(t *testing.T) {
	runOnEachVersion(t, func(_ *testing.T, f *fixture) {
		transaction := lend.BuildPayment(f.External.NewPayment(f.Pin).TxIn[0].PreviousOutPoint, wire.NewTxOut(coin, f.scheme.BuildOutputScript(f.borrower.Address())))
		f.MineBlocks(lend.MinConfirmations, transaction)
		f.runRounds()
		f.requireState(lend.DepositCredited, bitcointest.GetOutpoint(transaction, 0))
	})
}

func TestOrphanedCreditIsFoundIfTheCustodianSeesTheReorgBeforeThePin(t *testing.T) {
	f := newUpgradeFixture(t, 999, 777)
	f.useOlderStateFile()
	first := f.External.MineCustomBlock(f.fork, func(block *wire.MsgBlock) { block.Transactions = append(block.Transactions, f.unmined) })
	tip := f.External.MineEmptyBlocks(first, 2*lend.MinConfirmations)
	f.chain.SetTip(tip)
	require.NoError(t, f.custodian.runRound(t.Context()))
	f.MineBranch(tip, 1)
	f.runRounds()
	f.requireState(lend.DepositReleased, bitcointest.GetOutpoint(f.unmined, 1))
}

func TestPausedContractCostsNoRegistrations(t *testing.T) {
	f := newVersionFixture(t, lendtest.DeployVersion2)
	_, outpoint := f.creditDeposit()
	f.liquidateDeposit(outpoint)
	payment := f.runRounds()[0]
	f.requireSuccess(f.operator.Pause(t.Context()))
	f.MineBlocks(lend.MinConfirmations, payment)
	f.runRounds()
	height := f.GetHeadPayload().Height
	f.runRounds()
	require.Equal(t, height, f.GetHeadPayload().Height, "each transaction adds a block")
	f.requireSuccess(f.operator.Unpause(t.Context()))
	f.runRounds()
	f.requireState(lend.DepositCredited, bitcointest.GetOutpoint(payment, 1))
}

func TestOutputsThatResembleAnEarlierSurplusDelayNoOtherDeposit(t *testing.T) {
	for name, isClaimable := range map[string]bool{"claimable": true, "below the minimum deposit": false} {
		t.Run(name, func(t *testing.T) {
			f := newUpgradeFixture(t, firstFee, 777)
			f.exchangeVersions()
			f.runRounds()
			surplus, expectedSearchCount := f.unmined.TxOut[1], len(f.config.RPCURLs)
			if !isClaimable {
				f.setMinDeposit(surplus.Value + 1)
				expectedSearchCount = 0
			}
			f.MineBlocks(1, f.External.NewPayment(f.Pin, wire.NewTxOut(coin, payeeScript), surplus, wire.NewTxOut(coin, payeeScript)))
			_, outpoint := f.mineDeposit(f.borrower, coin, lend.MinConfirmations)
			height := f.GetHeadPayload().Height
			f.runRounds()
			require.EqualValues(t, expectedSearchCount+1, f.GetHeadPayload().Height-height, "each transaction adds a block")
			f.requireState(lend.DepositCredited, outpoint)
			require.Equal(t, isClaimable, len(f.custodian.state.Deposits) > 0, "the output stays queued")
		})
	}
}

func TestSmallVersionIsClaimedAfterItsSearch(t *testing.T) {
	f := newVersionFixture(t, lendtest.DeployVersion2)
	_, outpoint := f.creditDeposit()
	f.liquidateDeposit(outpoint)
	fork, first, second := f.Pin, f.runRounds()[0], f.RegisterPayment(f.operator, bitcoin.NewOutputID(outpoint), 777)
	f.MineBlocks(lend.MinConfirmations, first)
	f.runRounds()
	// The claim of second must search the payments of this release.
	f.requireSuccess(f.borrower.RequestRelease(t.Context(), bitcoin.NewOutputID(bitcointest.GetOutpoint(first, 1)), first.TxOut[1].PkScript))
	f.requireSuccess(f.operator.UpgradeContract(t.Context()))
	f.setMinDeposit(coin)
	f.MineBranch(fork, lend.MinConfirmations+1, second)
	for range 35 {
		f.MineBlocks(1) // The pin must not become stale.
		f.runRounds()
	}
	f.requireState(lend.DepositReleased, bitcointest.GetOutpoint(second, 1))
}

func (f *fixture) setMinDeposit(value int64) {
	parameters, err := f.operator.GetParameters(f.t.Context())
	require.NoError(f.t, err)
	parameters.MinDepositValue = uint64(value)
	f.requireSuccess(f.operator.SetParameters(f.t.Context(), parameters))
}
