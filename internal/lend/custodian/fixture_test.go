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
	"github.com/pinchain/pinchain/internal/lend/finality"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

const (
	coin = 100_000_000
	// releaseCost is the fee and the anchor of a release of a single key's deposit, at the contract's initial 5 satoshis for each virtual byte.
	releaseCost  = 5*132 + lend.AnchorValue
	migrationFee = 600
)

var (
	payeeScript    = append([]byte{0, 20}, bytes.Repeat([]byte{7}, 20)...)
	anchorOutput   = wire.NewTxOut(lend.AnchorValue, txscript.PayToAnchorScript)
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
	signerChains       []*readertest.Fixture
	// nodeByURL initially holds only the honest node.
	nodeByURL        map[string]Node
	config           Config
	custodian        *custodian
	defaultTimeSlice time.Duration
	// pausesHistoryScan leaves the earlier deposits to the searches.
	pausesHistoryScan bool
	// children and rebroadcasts collect what runRounds does not return.
	children, rebroadcasts []*wire.MsgTx
}

func newFixture(t *testing.T) *fixture { return newVersionFixture(t, lend.Deploy) }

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
		Config: f.newServiceConfig(deployment), Key: key, AccountsPath: filepath.Join(t.TempDir(), "accounts.txt"), Fees: DefaultFeePolicy(),
		Dial: func(_ context.Context, url string) (Node, error) { return f.nodeByURL[url], nil },
	}
	f.writeAccounts(f.borrower.Address().Hex())
	f.restartCustodian()
	return f
}

func (f *fixture) newServiceConfig(deployment lend.Deployment) finality.Config {
	return finality.Config{
		Network: f.Network, Deployment: deployment, RPCURLs: []string{"honest"}, Directory: f.t.TempDir(),
		TrustCheckpoint: f.Verifier().TrustCheckpoint, Logger: slog.New(slog.NewTextHandler(f.t.Output(), nil)),
	}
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
	f.defaultTimeSlice, f.custodian.timeSlice = f.custodian.timeSlice, time.Hour // On the real clock, a busy machine would end rounds early.
	f.custodian.searchTime, f.custodian.historyIdleFactor = time.Hour, 0
	if f.pausesHistoryScan {
		f.custodian.lastHistoryStep.resumeTime = time.Now().Add(time.Hour)
	}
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

// runRounds runs one round for each node, with the external tip pin_lag above the pin, and returns the payments that
// the custodian sent. It appends the new children to f.children, and all other transactions to f.rebroadcasts.
func (f *fixture) runRounds() (payments []*wire.MsgTx) {
	tip := f.External.MineEmptyBlocks(f.Pin, int(f.Network.External.PinLag))
	f.chain.SetTip(tip)
	for _, chain := range f.signerChains {
		chain.SetTip(tip)
	}
	for range f.config.RPCURLs {
		previous := f.custodian.status
		require.NoError(f.t, f.custodian.runRound(f.t.Context()))
		paymentCount, childCount := f.custodian.status.sentPaymentCount-previous.sentPaymentCount, f.custodian.status.sentChildCount-previous.sentChildCount
		for _, transaction := range f.chain.TakeTransactions() {
			switch isChild := len(transaction.TxIn) > 1; {
			case !isChild && paymentCount > 0:
				payments, paymentCount = append(payments, transaction), paymentCount-1
			case isChild && childCount > 0:
				f.children, childCount = append(f.children, transaction), childCount-1
			default:
				f.rebroadcasts = append(f.rebroadcasts, transaction)
			}
		}
	}
	return payments
}

// anchorAnnouncements has the custodian announce the new payouts, and makes that superfinal.
func (f *fixture) anchorAnnouncements() {
	f.t.Helper()
	require.Empty(f.t, f.runRounds(), "the announcement is not superfinal")
	f.AnchorHead()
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

// releaseDeposit creates a payout, which the custodian announces.
func (f *fixture) releaseDeposit() (*wire.MsgTx, wire.OutPoint) {
	transaction, outpoint := f.creditDeposit()
	f.requestRelease(outpoint)
	require.Empty(f.t, f.runRounds())
	return transaction, outpoint
}

func (f *fixture) requestRelease(outpoint wire.OutPoint) {
	f.requireSuccess(f.borrower.RequestRelease(f.t.Context(), bitcoin.NewOutputID(outpoint), payeeScript))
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

// requirePayment requires that the next rounds send the contract's payment of the borrower's outpoint, with a valid witness.
func (f *fixture) requirePayment(outpoint wire.OutPoint) *wire.MsgTx {
	f.t.Helper()
	transactions := f.runRounds()
	require.Len(f.t, transactions, 1)
	expected, err := f.borrower.GetPaymentTransaction(f.t.Context(), bitcoin.NewOutputID(outpoint))
	require.NoError(f.t, err)
	require.Equal(f.t, expected.TxHash(), transactions[0].TxHash())
	deposit, err := f.borrower.GetDeposit(f.t.Context(), outpoint)
	require.NoError(f.t, err)
	script := f.custodian.schemes[deposit.KeyVersion].BuildOutputScript(f.borrower.Address())
	require.NoError(f.t, lendtest.VerifyInput(transactions[0], 0, wire.NewTxOut(int64(deposit.Value), script)))
	return transactions[0]
}
