package lend_test

import (
	"context"
	"crypto/ecdsa"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

func TestUpgradeOfVersion3KeepsLoansAndPayoutsAndMigratesToAQuorum(t *testing.T) {
	f, ctx := newVersionFixture(t, lendtest.DeployVersion3), t.Context()
	deposits := f.creditDeposits(coin, coin, coin, coin)
	f.requireSuccess(f.borrower.RequestRelease(ctx, deposits.getID(0), payeeScript))
	f.requireSuccess(f.borrowTokens(10_000))
	f.addKey()
	earlierMigration := f.migrateDeposit(deposits, 1)
	require.ErrorIs(t, f.operator.CheckUpgradable(ctx), lend.ErrUnsettled)
	require.ErrorContains(t, f.operator.CheckUpgradable(ctx, deposits.getOutpoint(0), deposits.getOutpoint(1)),
		deposits.getOutpoint(1).String()+": it is pending", "version 4 can never pay an earlier migration")
	f.MineBlocks(lendtest.SpentWindow+1, earlierMigration.MsgTx, lend.BuildPayment(deposits.getOutpoint(0), wire.NewTxOut(coin-maxFee, payeeScript)))
	require.NoError(t, f.operator.CheckUpgradable(ctx))
	// This release follows the check, so no custodian of version 3 pays it.
	f.requireSuccess(f.borrower.RequestRelease(ctx, deposits.getID(2), payeeScript))

	readState := func() (outputs [][]byte) {
		for _, input := range [][]byte{
			binding.PackGetPosition(f.borrower.Address()), binding.PackListPayouts(common.Big0, common.Big32), binding.PackGetParameters(),
			binding.PackGetToken(), binding.PackGetDepositScript(f.borrower.Address(), 0), binding.PackHasRole(lend.RolePauser, f.operator.Address()),
		} {
			outputs = append(outputs, f.callLend(input))
		}
		return outputs
	}
	expected := readState()
	f.requireSuccess(f.operator.UpgradeContract(ctx))
	require.Equal(t, expected, readState())
	require.NoError(t, f.operator.CheckUpgradable(ctx))

	require.Nil(t, f.getPayment(deposits.getID(2)))
	f.requireRevert("PayoutNotReissuable")(f.operator.ReissuePayout(ctx, deposits.getID(0)))
	f.requireRevert("AccessControlUnauthorizedAccount")(f.borrower.ReissuePayout(ctx, deposits.getID(2)))
	f.requireSuccess(f.operator.ReissuePayout(ctx, deposits.getID(2)))
	f.requireRevert("PayoutNotReissuable")(f.operator.ReissuePayout(ctx, deposits.getID(2)))

	f.addKey()
	f.MineBlocks(1, f.getPayment(deposits.getID(2)), f.migrateDeposit(deposits, 3).MsgTx, f.migrateDeposit(earlierMigration, 0).MsgTx)
	payouts, err := f.operator.ListPayouts(ctx, 0)
	require.NoError(t, err)
	require.Len(t, payouts, 5)
	for _, payout := range payouts {
		require.Equal(t, lend.PayoutPaid, lend.PayoutStatus(payout.Status))
	}
	require.EqualValues(t, 2*coin-3*migrationFee, f.getPosition().Collateral)
	f.requireSuccess(f.borrower.Repay(ctx, f.borrower.Address(), lend.NewAmount(10_000)))
}

func TestFrequentOperationsCostNoMoreGasThanInVersion3(t *testing.T) {
	measureGas := func(deploy lendtest.Deployer) map[string]uint64 {
		f, ctx, gasByName := newVersionFixture(t, deploy), t.Context(), make(map[string]uint64)
		f.requireSuccess(f.borrower.RequestRelease(ctx, f.creditDeposits(coin, coin, coin, coin).getID(0), payeeScript))
		deposits := f.confirmPayment(coin, coin)
		record := func(name string) func(*types.Receipt, error) {
			return func(receipt *types.Receipt, err error) { gasByName[name] = f.requireSuccess(receipt, err).GasUsed }
		}
		f.requireSuccess(f.claimDeposit(f.borrower, deposits.getOutpoint(0)))
		record("claim")(f.claimDeposit(f.borrower, deposits.getOutpoint(1)))
		record("borrow")(f.borrowTokens(100_000))
		record("repay")(f.borrower.Repay(ctx, f.borrower.Address(), common.Big1))
		record("check")(f.checkCollateral(), nil)
		record("audit")(f.borrower.AuditPositions(ctx, slices.Repeat([]common.Address{f.borrower.Address()}, 10)))
		record("release")(f.borrower.RequestRelease(ctx, deposits.getID(0), payeeScript))
		f.setPrice(30_000)
		record("liquidate")(f.liquidateDeposit(deposits.getID(1)))
		return gasByName
	}
	t.Log("with a vault:", measureGas(func(ctx context.Context, node lend.Node, key *ecdsa.PrivateKey, parameters lend.Parameters) (lend.Deployment, error) {
		deployment, err := lend.Deploy(ctx, node, key, parameters)
		require.NoError(t, err)
		operator := lend.NewClient(node, deployment, key)
		_, err = operator.OpenVault(ctx, operator.Address())
		return deployment, err
	}))
	earlier := measureGas(lendtest.DeployVersion3)
	for name, gas := range measureGas(lend.Deploy) {
		t.Logf("%s: %d gas, and %d in version 3", name, gas, earlier[name])
		require.LessOrEqual(t, gas, earlier[name]+earlier[name]/1000, name) // The zero bytes of an input differ.
	}
}

func TestContractAcceptsExactlyTheKeySetsThatThisPackageDoes(t *testing.T) {
	f := newFixture(t)
	keys, largest := lendtest.DeriveKeys(1).Set, lend.KeySet{Signers: lend.Quorum{Threshold: lend.MaxQuorumKeys}, Cold: lend.Quorum{Threshold: 1}}
	for seed := range byte(lend.MaxQuorumKeys) {
		more := lendtest.DeriveKeys(seed + 2).Set.Cold.Keys
		largest.Signers.Keys, largest.Cold.Keys = append(largest.Signers.Keys, more[0]), append(largest.Cold.Keys, more[1])
	}
	duplicate, tooLarge := keys, largest
	duplicate.Cold.Keys = append(slices.Clone(keys.Cold.Keys), keys.Signers.Keys[0])
	tooLarge.Cold.Keys = append(slices.Clone(largest.Cold.Keys), keys.Signers.Keys[0])
	encodings := append(listScriptMutations(keys.Encode()), duplicate.Encode(), largest.Encode(), tooLarge.Encode())
	for length := range len(keys.Encode()) {
		encodings = append(encodings, keys.Encode()[:length])
	}
	for _, encoding := range encodings {
		_, parseErr := lend.ParseKeySet(encoding)
		if parseErr != nil && strings.Contains(parseErr.Error(), "not on the secp256k1 curve") {
			continue // The contract has no curve arithmetic.
		}
		_, err := f.CallContract(t.Context(), ethereum.CallMsg{From: f.operator.Address(), To: &f.deployment.Lend, Data: binding.PackAddCustodianKey(encoding)}, nil)
		require.Equal(t, parseErr == nil, err == nil, "keys %x: %v, %v", encoding, parseErr, err)
	}
}
