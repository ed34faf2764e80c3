package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/devnet/layout"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
	"github.com/pinchain/pinchain/internal/protocol/receiptproof/prooftest"
)

const lendPayeeAddress = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080"

// lendFixture is a devnet directory whose node runs in the test's process.
type lendFixture struct {
	*lendtest.Node
	t         *testing.T
	directory layout.Directory
	verifier  *client.Verifier
}

func newLendFixture(t *testing.T) *lendFixture { return newLendFixtureAtNode(t, lendtest.NewNode(t)) }

func newLendFixtureAtNode(t *testing.T, node *lendtest.Node) *lendFixture {
	f := &lendFixture{node, t, layout.Directory(t.TempDir()), nil}
	require.NoError(t, f.directory.WriteEndpoints([]string{"unused"}, nil))
	require.NoError(t, os.Mkdir(filepath.Dir(f.directory.AccountKeyPath("0")), 0o700))
	for index, name := range []string{layout.OperatorAccount, "0", "1"} {
		require.NoError(t, crypto.SaveECDSA(f.directory.AccountKeyPath(name), f.Accounts[index].Key))
	}
	require.NoError(t, crypto.SaveECDSA(f.directory.CustodianKeyPath(), f.Accounts[3].Key))
	f.requireOutput("deploy --interest-rate 0 --pool 100000", "contract:")
	return f
}

func (f *lendFixture) runCommand(commandLine string) (string, error) {
	command := newLendCommand(func(context.Context, []string, string) (lendNode, error) { return f, nil })
	var output strings.Builder
	command.SetOut(&output)
	command.SetErr(&output)
	command.SetArgs(append([]string{"--dir", string(f.directory)}, strings.Fields(commandLine)...))
	err := command.ExecuteContext(f.t.Context())
	f.t.Logf("lend %s\n%s", commandLine, &output)
	return strings.Join(strings.Fields(output.String()), " "), err
}

func (f *lendFixture) requireOutput(commandLine, expected string) string {
	f.t.Helper()
	output, err := f.runCommand(commandLine)
	require.NoError(f.t, err)
	require.Contains(f.t, output, expected)
	return output
}

func (f *lendFixture) formatPublicKey(accountIndex int) string {
	return hex.EncodeToString(crypto.CompressPubkey(&f.Accounts[accountIndex].Key.PublicKey))
}

// payDepositAddress mines a deposit of one coin for account 0, and returns it as TXID:VOUT.
func (f *lendFixture) payDepositAddress(confirmations int) string {
	script, err := lend.ParseExternalAddress(f.requireOutput("address", "bcrt1q"), f.External.Params)
	require.NoError(f.t, err)
	payment := f.External.NewPayment(f.Pin, wire.NewTxOut(100_000_000, script))
	f.MineBlocks(confirmations, payment)
	return payment.TxID() + ":0"
}

func TestLendCoversDepositToRelease(t *testing.T) {
	f := newLendFixture(t)
	output := f.payDepositAddress(2)
	_, err := f.runCommand("claim " + output)
	require.ErrorContains(t, err, "2 of 6 required confirmations")
	f.MineBlocks(4)
	f.requireOutput("claim "+output+" 0 --account 1", "value=1 coin")
	f.requireOutput("borrow 1250.75", "debt=1250.75 DUSD")
	f.requireOutput("position", "collateral: 1 coin debt: 1250.75 DUSD debt limit: 35000 DUSD")
	f.requireOutput("repay 0.75", "debt=1250 DUSD")
	f.requireOutput("balance "+f.Accounts[1].Address.Hex(), "1250 DUSD")
	f.requireOutput("check", "collateral=1 coin")
	f.requireOutput("audit 0 1", "collaterals=[1 coin, 0 coin]")
	f.requireOutput("repay all", "debt=0 DUSD")
	f.requireOutput("release "+output+" "+lendPayeeAddress, "DepositReleased")
	f.requireOutput("output "+output, "released")
	f.AnchorHead()
	require.Contains(t, f.requireOutput("payouts", "payout 0: payable, created in block"), "payee: "+lendPayeeAddress+" 1 coin")
}

func TestLendCoversOperationAndLiquidation(t *testing.T) {
	f := newLendFixture(t)
	f.requireOutput("add-custodian-key "+f.formatPublicKey(4), "keyVersion=1")
	output := f.payDepositAddress(6)
	f.requireOutput("claim "+output, "DepositCredited")
	f.requireOutput("borrow 32000", "Borrowed")
	f.requireOutput("transfer 32000 1", "receipt verified")
	f.requireOutput("grant price-feed 1", "role=price-feed")
	f.requireOutput("price 35000 --key-file "+f.directory.AccountKeyPath("1"), "price=35000 DUSD")
	f.requireOutput("liquidate "+output+" "+lendPayeeAddress+" --account 1", "payeeValue=0.96 coin surplusValue=0.04 coin")
	f.requireOutput("revoke price-feed 1", "RoleRevoked")
	f.requireOutput("status", "The price is disputed")
	f.requireOutput("payouts", "surplus: "+f.requireOutput("address 0", "bcrt1q"))
	f.requireOutput("mint 5", "receipt verified")
	f.requireOutput("fund 5", "PoolFunded")
	f.requireOutput("withdraw 2", "PoolWithdrawn")
	f.requireOutput("configure --interest-rate 7.25% --max-pin-age 2m", "ParametersUpdated")
	f.requireOutput("upgrade", "Upgraded")
	f.requireOutput("pause", "Paused")
	deployment, err := lend.LoadDeployment(f.directory.LendPath())
	require.NoError(t, err)
	status := f.requireOutput("status --contract "+deployment.Lend.Hex(), "paused: true pool: 100003 DUSD")
	require.Contains(t, status, "interest-rate: 7.25% max-pin-age: 2m0s")
	f.requireOutput("unpause", "Unpaused")
}

func TestLendErrorsNameTheCause(t *testing.T) {
	f := newLendFixture(t)
	secondRecord := filepath.Join(t.TempDir(), "second.json")
	for _, test := range []struct{ commandLine, expected string }{
		{"borow 1", `unknown command "borow" for "lend" (did you mean borrow?)`},
		{"borrow", "usage: lend borrow AMOUNT"},
		{"borrow 1,000", `invalid number "1,000"`},
		{"borrow 1 --account 9", `devnet account "9"`},
		{"borrow 1 --timeout 0s", "--timeout"},
		{"claim abc:0", "expected TXID:VOUT"},
		{"position 0x1234", "expected 40 hex digits"},
		{"price 1 --account 0", "does not have the price-feed role"},
		{"grant owner 0", `unknown role "owner"`},
		{"configure", "no flag changes a parameter"},
		{"configure --loan-to-value 700", "exceeds the maximum of 655.35%"},
		{"configure --loan-to-value 0.7", "could be a fraction or a percentage"},
		{"configure --max-pin-age 30", "--max-pin-age: invalid duration"},
		{"configure --fee-rate-bounds 9..1", "expected MIN..MAX"},
		{"configure --timelock 1000h", "InvalidParameter: delay"},
		{"fee-rate 1.5", "invalid fee rate"},
		{"fee-rate 201", "outside the bounds 1..200"},
		{"cancel 12", "expected 64 hex digits"},
		{"cancel " + strings.Repeat("A", 64), "is not scheduled"},
		{"pause --safe 1", "does not have the pauser role"},
		{"add-custodian-key", "give --signer-key and --cold-key"},
		{"add-custodian-key --signer-key " + f.formatPublicKey(0), "there are 0 cold keys"},
		{"add-custodian-key --cold-threshold 2 " + f.formatPublicKey(0), "excludes the --signer and --cold flags"},
		{"deploy --admin 0x12 --deployment " + secondRecord, "--admin: "},
		{"deploy", "--deployment must name a new file"},
		{"deploy --loan-to-value 90 --deployment " + secondRecord, "loanToValueBps"},
		{"status --dir " + t.TempDir(), "no devnet found"},
		{"status --contract 0x" + strings.Repeat("1", 40), "no contract at address"},
		{"release " + strings.Repeat("1", 64) + ":0 " + lendPayeeAddress + "x", "invalid regtest address"},
	} {
		_, err := f.runCommand(test.commandLine)
		require.ErrorContains(t, err, test.expected)
	}
	require.NoFileExists(t, secondRecord)
}

func TestCreateKeyPrintsThePublicPartsAndReplacesNoFile(t *testing.T) {
	f, path := newLendFixture(t), filepath.Join(t.TempDir(), "custodian.key")
	output, err := f.runCommand("create-key " + path)
	require.NoError(t, err)
	_, err = f.runCommand("create-key " + path)
	require.ErrorIs(t, err, os.ErrExist)

	key, err := lend.LoadKey(path)
	require.NoError(t, err)
	require.Contains(t, output, crypto.PubkeyToAddress(key.PublicKey).Hex())
	require.Contains(t, output, hex.EncodeToString(crypto.CompressPubkey(&key.PublicKey)))
}

// Verifier lets a test choose the external network that the commands see.
func (f *lendFixture) Verifier() *client.Verifier { return cmp.Or(f.verifier, f.Node.Verifier()) }

func (f *lendFixture) setExternalNetwork(name bitcoin.Network) {
	network, err := *f.Network, error(nil)
	network.External.Network = name
	f.verifier, err = client.LoadVerifier(prooftest.WriteGenesis(f.t, &network))
	require.NoError(f.t, err)
}

func TestDeployDerivesThePinAgeFromTheExternalNetwork(t *testing.T) {
	f := newLendFixture(t)
	require.NotContains(t, f.requireOutput("status", "max-pin-age: 30s"), "below the default")
	for _, name := range []bitcoin.Network{bitcoin.Mainnet, bitcoin.Signet, bitcoin.Testnet4} {
		f.setExternalNetwork(name)
		f.requireOutput("status", "below the default of 2h30m0s")
		flag := " --deployment " + filepath.Join(t.TempDir(), "lend.json")
		f.requireOutput("deploy --max-price-change 20 --timelock 48h"+f.formatSeparateKeyFlags()+flag, "contract:")
		require.Contains(t, f.requireOutput("status"+flag, "max-pin-age: 2h30m0s"), "max-price-change: 20%")
	}
}
