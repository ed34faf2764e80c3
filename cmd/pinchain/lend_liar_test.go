package main

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"math/big"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

// lyingNode replaces one word in the output of a view, and subtracts nonceLag from each nonce.
type lyingNode struct {
	*lendFixture
	viewName  string
	wordIndex int
	word      common.Hash
	nonceLag  uint64
	// output replaces the whole answer, unless it is nil.
	output []byte
}

func (n lyingNode) CallContract(ctx context.Context, message ethereum.CallMsg, number *big.Int) ([]byte, error) {
	output, err := n.lendFixture.CallContract(ctx, message, number)
	for _, contract := range []abi.ABI{contracts.NewDolmenLend().GetABI(), contracts.NewIExternalChain().GetABI()} {
		if method, exists := contract.Methods[n.viewName]; !exists || !bytes.HasPrefix(message.Data, method.ID) {
			continue
		} else if n.output != nil {
			return n.output, nil
		} else if err == nil {
			copy(output[n.wordIndex*common.HashLength:], n.word[:])
		}
	}
	return output, err
}

func (n lyingNode) PendingNonceAt(ctx context.Context, account common.Address) (uint64, error) {
	nonce, err := n.lendFixture.PendingNonceAt(ctx, account)
	return nonce - n.nonceLag, err
}

// SendTransactionVerified answers a repeated transaction with its receipt, as every node does.
func (n lyingNode) SendTransactionVerified(ctx context.Context, transaction *types.Transaction) (*types.Receipt, error) {
	if receipt, err := n.GetVerifiedReceipt(ctx, transaction.Hash()); err == nil {
		return receipt, nil
	}
	return n.lendFixture.SendTransactionVerified(ctx, transaction)
}

func (n lyingNode) executeCommand(commandLine string) error { return n.executeAtNode(n, commandLine) }

func (n lyingNode) executeAtNode(node lendNode, commandLine string) error {
	command := newLendCommand(func(context.Context, []string, string) (lendNode, error) { return node, nil })
	command.SetOut(n.t.Output())
	command.SilenceUsage, command.SilenceErrors = true, true
	command.SetArgs(append([]string{"--dir", string(n.directory)}, strings.Fields(commandLine)...))
	return command.ExecuteContext(n.t.Context())
}

func (f *lendFixture) creditDeposit() wire.OutPoint {
	output := f.payDepositAddress(lend.MinConfirmations)
	f.requireOutput("claim "+output, "DepositCredited")
	outpoint, err := lend.ParseOutpoint(output)
	require.NoError(f.t, err)
	return outpoint
}

func (f *lendFixture) getDepositScript() []byte {
	script, err := lend.ParseExternalAddress(f.requireOutput("address", "bcrt1q"), f.External.Params)
	require.NoError(f.t, err)
	return script
}

func (f *lendFixture) addKey() {
	f.requireOutput("add-custodian-key "+hex.EncodeToString(crypto.CompressPubkey(&f.Accounts[4].Key.PublicKey)), "keyVersion=1")
}

func TestRepeatedCommandNeverReportsTheEarlierReceipt(t *testing.T) {
	f := newLendFixture(t)
	for range 2 {
		f.requireOutput("mint 5", "receipt verified")
	}
	require.ErrorContains(t, lyingNode{lendFixture: f, nonceLag: 1}.executeCommand("mint 5"), "nonce")
}

func TestNodeCannotChooseTheReleasedDeposit(t *testing.T) {
	f := newLendFixture(t)
	named, other := f.creditDeposit(), f.creditDeposit()
	liar := lyingNode{lendFixture: f, viewName: "getDeposit", word: common.Hash(bitcoin.NewOutputID(other))}
	require.NoError(t, liar.executeCommand("release "+named.String()+" "+lendPayeeAddress))
	f.requireOutput("output "+named.String(), "released")
	f.requireOutput("output "+other.String(), "credited")
}

func TestNodeCannotChooseAParameterWithoutAFlag(t *testing.T) {
	f := newLendFixture(t)
	require.NoError(t, lyingNode{lendFixture: f, viewName: "getParameters", word: common.Hash{31: 100}}.executeCommand("configure --interest-rate 6%"))
	require.Contains(t, f.requireOutput("status", "loan-to-value: 70%"), "interest-rate: 6%")
}

func TestNodeCannotReduceTheRepaymentOfAll(t *testing.T) {
	f := newLendFixture(t)
	f.creditDeposit()
	f.requireOutput("borrow 100", "Borrowed")
	require.NoError(t, lyingNode{lendFixture: f, viewName: "getPosition", wordIndex: 2, word: common.Hash{31: 1}}.executeCommand("repay all"))
	f.requireOutput("position", "coin debt: 0 DUSD")
}

func TestNodeCannotCauseAMigration(t *testing.T) {
	const keyVersionWordIndex = 18
	f := newLendFixture(t)
	f.addKey()
	deposit := f.creditDeposit()
	require.NoError(t, lyingNode{lendFixture: f, viewName: "listPositions", wordIndex: keyVersionWordIndex}.executeCommand("migrate"))
	f.requireOutput("output "+deposit.String(), "credited")
}

func TestOnlyNodeCannotOmitAMigration(t *testing.T) {
	f := newLendFixture(t)
	deposit := f.creditDeposit()
	f.addKey()
	emptyPage := make([]byte, 3*common.HashLength)
	emptyPage[common.HashLength-1], emptyPage[2*common.HashLength-1] = 64, 96
	require.NoError(t, lyingNode{lendFixture: f, viewName: "listPositions", output: append(emptyPage, make([]byte, common.HashLength)...)}.executeCommand("migrate"))
	f.requireOutput("output "+deposit.String(), "migrated")
}

func TestRetirementWaitsForTheReleaseOfASmallSurplus(t *testing.T) {
	runAtVersions3And4(t, func(t *testing.T, f *lendFixture) {
		seized := f.creditDeposit()
		for _, commandLine := range []string{"borrow 33333", "price 35000", "liquidate " + seized.String() + " " + lendPayeeAddress} {
			f.requireOutput(commandLine, "receipt verified")
		}
		payment := f.getPayment(seized)
		f.addKey()
		f.MineBlocks(lend.MinConfirmations, payment)
		_, err := f.runCommand("retire-custodian-key 0")
		require.ErrorContains(t, err, "1 liquidations owe a surplus")
		const countWordIndex = 1
		err = lyingNode{lendFixture: f, viewName: "listPayouts", wordIndex: countWordIndex}.executeCommand("retire-custodian-key 0")
		require.ErrorContains(t, err, "1 liquidations owe a surplus", "the only node hides the payout")
		f.requireOutput("release "+payment.TxID()+":1 "+lendPayeeAddress, "DepositReleased")
		f.requireOutput("retire-custodian-key 0", "retired=true")
	})
}

func TestReleaseRefusesAnAddressThatDecodesToAnother(t *testing.T) {
	f := newLendFixture(t)
	_, err := f.runCommand("release " + f.creditDeposit().String() + " bcrt1pqypqxpq9qcrsszg2pvxq6rs0zqg3yyc5l4hvxz")
	require.ErrorContains(t, err, "is not P2PKH, P2SH, P2WPKH, P2WSH or P2TR")
}

func TestRetirementWaitsForTheCreditOfASurplus(t *testing.T) {
	runAtVersions3And4(t, func(t *testing.T, f *lendFixture) {
		script, err := lend.ParseExternalAddress(f.requireOutput("address", "bcrt1q"), f.External.Params)
		require.NoError(t, err)
		surplus, seized := wire.NewTxOut(4_000_000, script), f.creditDeposit()
		for _, commandLine := range []string{"borrow 32000", "price 35000", "liquidate " + seized.String() + " " + lendPayeeAddress} {
			f.requireOutput(commandLine, "receipt verified")
		}
		equalDeposit, payment := f.External.NewPayment(f.Pin, surplus), f.getPayment(seized)
		f.MineBlocks(lend.MinConfirmations, equalDeposit)
		f.requireOutput("claim "+equalDeposit.TxID()+":0", "DepositCredited")
		f.addKey()
		f.MineBlocks(lend.MinConfirmations, payment)
		_, err = f.runCommand("retire-custodian-key 0")
		require.ErrorContains(t, err, "1 liquidations owe a surplus")
		f.requireOutput("claim --key-version 0 "+payment.TxID()+":1", "DepositCredited")
		f.requireOutput("migrate", "migrations ordered: 2")
		f.requireOutput("retire-custodian-key 0", "retired=true")
	})
}

func TestRetirementCountsAnEvictedSurplusAsCredited(t *testing.T) {
	runAtVersions3And4(t, func(_ *testing.T, f *lendFixture) {
		const maxDepositCount = 32
		script, seized := f.getDepositScript(), f.creditDeposit()
		for _, commandLine := range []string{"borrow 32000", "price 35000", "liquidate " + seized.String() + " " + lendPayeeAddress} {
			f.requireOutput(commandLine, "receipt verified")
		}
		payment := f.getPayment(seized)
		larger := f.External.NewPayment(f.Pin, slices.Repeat([]*wire.TxOut{wire.NewTxOut(5_000_000, script)}, maxDepositCount)...)
		f.MineBlocks(lend.MinConfirmations, payment, larger)
		f.requireOutput("claim "+payment.TxID()+":1", "DepositCredited")
		for vout := range maxDepositCount {
			f.MineBlocks(1)
			f.requireOutput(fmt.Sprintf("claim %s:%d", larger.TxID(), vout), "DepositCredited")
		}
		f.requireOutput("output "+payment.TxID()+":1", "evicted")
		f.addKey()
		f.requireOutput("retire-custodian-key 0", "retired=true")
	})
}

func TestOutputBelowTheMinimumIsReleasedIfItCanBePaid(t *testing.T) {
	f := newLendFixture(t)
	script, err := lend.ParseExternalAddress(f.requireOutput("address", "bcrt1q"), f.External.Params)
	require.NoError(t, err)
	payment := f.External.NewPayment(f.Pin, wire.NewTxOut(9_999, script), wire.NewTxOut(720, script), wire.NewTxOut(10_000, script))
	f.MineBlocks(lend.MinConfirmations, payment)
	for arguments, expected := range map[string]string{":0 --account 1 ": "UnknownDeposit", ":1 ": "DepositTooSmall", ":2 ": "UnknownDeposit"} {
		_, err := f.runCommand("release " + payment.TxID() + arguments + lendPayeeAddress)
		require.ErrorContains(t, err, expected)
	}
	commandLine := "release " + payment.TxID() + ":0 " + lendPayeeAddress
	require.Contains(t, f.requireOutput(commandLine, "payeeValue=0.00009999 coin"), "collateral=0 coin")
	_, err = f.runCommand(commandLine)
	require.ErrorContains(t, err, "the deposit is released")
}

// addUnrecordedKey adds a key that the deployment record lacks.
func (f *lendFixture) addUnrecordedKey() {
	record, err := os.ReadFile(f.directory.LendPath())
	require.NoError(f.t, err)
	f.addKey()
	require.NoError(f.t, os.WriteFile(f.directory.LendPath(), record, 0o600))
}

func TestRecordWithoutTheNewestKeyServesAllButNewAddresses(t *testing.T) {
	f := newLendFixture(t)
	f.addUnrecordedKey()
	f.requireOutput("price 49000", "PriceUpdated")
	_, err := f.runCommand("address")
	require.ErrorContains(t, err, "custodian key that the deployment record lacks")
}

func TestRepeatedAddCustodianKeyCompletesTheRecord(t *testing.T) {
	f := newLendFixture(t)
	record, err := os.ReadFile(f.directory.LendPath())
	require.NoError(t, err)
	f.addKey()
	address := f.requireOutput("address", "bcrt1q")
	require.NoError(t, os.WriteFile(f.directory.LendPath(), record, 0o600))
	formatCommand := func(accountIndex int) string {
		return "add-custodian-key " + hex.EncodeToString(crypto.CompressPubkey(&f.Accounts[accountIndex].Key.PublicKey))
	}
	_, err = f.runCommand(formatCommand(2))
	require.ErrorIs(t, err, lend.ErrRecordOutdated)
	f.requireOutput(formatCommand(4), "already has the key as version 1")
	f.requireOutput("address", address)
}
