package custodian

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader/readertest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

const (
	coin     = 100_000_000
	firstFee = 2 * paymentVirtualBytes
)

var (
	payeeScript    = append([]byte{0, 20}, bytes.Repeat([]byte{7}, 20)...)
	attackerScript = append([]byte{0, 20}, bytes.Repeat([]byte{8}, 20)...)
)

// fixture runs a custodian round by round, against the real contract and the real peer protocol.
// The borrower is registered.
type fixture struct {
	*lendtest.Node
	t                  *testing.T
	operator, borrower *lend.Client
	scheme             lend.DepositScheme
	chain              *readertest.Fixture
	// nodeByURL initially holds only the honest node.
	nodeByURL    map[string]Node
	config       Config
	custodian    *custodian
	rebroadcasts []*wire.MsgTx
}

func newFixture(t *testing.T) *fixture { return newVersionFixture(t, lend.Deploy) }

// runOnEachVersion runs test on the contract of release 0.1.0 and on the current one.
func runOnEachVersion(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	for name, deploy := range lendtest.DeployerByVersion {
		t.Run(name, func(t *testing.T) { test(t, newVersionFixture(t, deploy)) })
	}
}

func newVersionFixture(t *testing.T, deploy lendtest.Deployer) *fixture {
	t.Parallel()
	f := &fixture{Node: lendtest.NewNode(t), t: t}
	key, publicKey := btcec.PrivKeyFromBytes(crypto.FromECDSA(f.Accounts[2].Key))
	parameters := lend.DefaultParameters(publicKey)
	parameters.Risk.InterestRateBps = 0
	deployment, err := deploy(t.Context(), f.Node, f.Accounts[0].Key, parameters)
	require.NoError(t, err)
	f.operator, f.borrower = lend.NewClient(f.Node, deployment, f.Accounts[0].Key), lend.NewClient(f.Node, deployment, f.Accounts[1].Key)
	f.scheme, err = f.operator.GetDepositScheme()
	require.NoError(t, err)
	f.nodeByURL = map[string]Node{"honest": f.Node}
	f.config = Config{
		Network: f.Network, Deployment: deployment, Key: key, RPCURLs: []string{"honest"},
		Dial:         func(_ context.Context, url string) (Node, error) { return f.nodeByURL[url], nil },
		AccountsPath: filepath.Join(t.TempDir(), "accounts.txt"), Directory: t.TempDir(),
		TrustCheckpoint: f.Verifier().TrustCheckpoint, Fees: DefaultFeePolicy(), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	f.writeAccounts(f.borrower.Address().Hex())
	f.restartCustodian()
	return f
}

func (f *fixture) writeAccounts(content string) {
	require.NoError(f.t, os.WriteFile(f.config.AccountsPath, []byte(content), 0o600))
}

// restartCustodian discards everything but the state file, as a kill does.
func (f *fixture) restartCustodian() {
	f.chain = readertest.StartReader(f.t, f.External, f.Pin)
	f.config.Chain = f.chain.Reader
	var err error
	f.custodian, err = newCustodian(f.config)
	require.NoError(f.t, err)
	f.custodian.timeSlice = time.Hour // On the real clock, a busy machine would end rounds early.
}

// replaceDisk restarts the custodian without its state file.
func (f *fixture) replaceDisk() {
	f.config.Directory = f.t.TempDir()
	f.restartCustodian()
}

func (f *fixture) requirePayoutStatus(expected lend.PayoutStatus, outpoint wire.OutPoint) {
	f.t.Helper()
	view, err := f.borrower.GetPayout(f.t.Context(), bitcoin.NewOutputID(outpoint))
	require.NoError(f.t, err)
	require.Equal(f.t, expected, lend.PayoutStatus(view.Status))
}

// runRounds runs one round for each node, with the external tip pin_lag above the pin, and returns
// the payments that the custodian sent. It appends the rebroadcasts, which follow those in a round, to f.rebroadcasts.
func (f *fixture) runRounds() (payments []*wire.MsgTx) {
	f.chain.SetTip(f.External.MineEmptyBlocks(f.Pin, int(f.Network.External.PinLag)))
	for range f.config.RPCURLs {
		previousCount := f.custodian.status.sentPaymentCount
		require.NoError(f.t, f.custodian.runRound(f.t.Context()))
		transactions, sentCount := f.chain.TakeTransactions(), f.custodian.status.sentPaymentCount-previousCount
		payments, f.rebroadcasts = append(payments, transactions[:sentCount]...), append(f.rebroadcasts, transactions[sentCount:]...)
	}
	return payments
}

// mineDeposit pays value to the deposit address of owner.
func (f *fixture) mineDeposit(owner *lend.Client, value int64, confirmations int) (*wire.MsgTx, wire.OutPoint) {
	transaction := f.External.NewPayment(f.Pin, wire.NewTxOut(value, f.scheme.BuildOutputScript(owner.Address())))
	f.MineBlocks(confirmations, transaction)
	return transaction, bitcointest.GetOutpoint(transaction, 0)
}

// creditDeposit has the custodian claim one coin for the borrower.
func (f *fixture) creditDeposit() (*wire.MsgTx, wire.OutPoint) {
	transaction, outpoint := f.mineDeposit(f.borrower, coin, lend.MinConfirmations)
	require.Empty(f.t, f.runRounds())
	f.requireState(lend.DepositCredited, outpoint)
	return transaction, outpoint
}

func (f *fixture) releaseDeposit() (*wire.MsgTx, wire.OutPoint) {
	transaction, outpoint := f.creditDeposit()
	f.requireSuccess(f.borrower.RequestRelease(f.t.Context(), bitcoin.NewOutputID(outpoint), payeeScript))
	return transaction, outpoint
}

// reorganizeChain pins a longer branch of empty blocks from fork.
func (f *fixture) reorganizeChain(fork *bitcointest.Block) {
	f.MineBranch(fork, int(f.Pin.Ref.Height-fork.Ref.Height)+1)
}

func (f *fixture) requireSuccess(_ *types.Receipt, err error) {
	f.t.Helper()
	require.NoError(f.t, err)
}

// requireState takes 0 for an output that was never credited.
func (f *fixture) requireState(expected lend.DepositState, outpoint wire.OutPoint) {
	f.t.Helper()
	deposit, err := f.borrower.GetDeposit(f.t.Context(), outpoint)
	require.True(f.t, err == nil || lend.IsRevert(err, "UnknownDeposit"), err)
	require.Equal(f.t, expected, lend.DepositState(deposit.State))
}

// requirePayment requires that the next rounds send one valid spend of the borrower's outpoint.
func (f *fixture) requirePayment(outpoint wire.OutPoint, expectedOutputs ...*wire.TxOut) *wire.MsgTx {
	f.t.Helper()
	transactions := f.runRounds()
	require.Len(f.t, transactions, 1)
	payment, script := transactions[0], f.scheme.BuildOutputScript(f.borrower.Address())
	require.Len(f.t, payment.TxIn, 1)
	require.Equal(f.t, outpoint, payment.TxIn[0].PreviousOutPoint)
	require.Equal(f.t, expectedOutputs, payment.TxOut)
	fetcher := txscript.NewCannedPrevOutputFetcher(script, coin)
	engine, err := txscript.NewEngine(script, payment, 0, txscript.StandardVerifyFlags, nil, txscript.NewTxSigHashes(payment, fetcher), coin, fetcher)
	require.NoError(f.t, err)
	require.NoError(f.t, engine.Execute())
	return payment
}

func (f *fixture) requireRelease(outpoint wire.OutPoint, expectedFee int64) *wire.MsgTx {
	f.t.Helper()
	return f.requirePayment(outpoint, wire.NewTxOut(coin-expectedFee, payeeScript))
}
