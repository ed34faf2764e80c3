package recovery

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader/readertest"
	"github.com/pinchain/pinchain/internal/bitcoin/peers/peerstest"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/keystore"
	"github.com/pinchain/pinchain/internal/lend/lendtest"
)

// waitTimeout only ends a stuck test.
const waitTimeout = 2 * time.Minute

var keys = lendtest.DeriveKeys(0)

// fixture has one account, and a peer whose blocks the test mines.
type fixture struct {
	*testing.T
	external *bitcointest.Chain
	tip      *bitcointest.Block
	chain    *readertest.Fixture
	script   []byte
	config   Config
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	node := lendtest.NewNode(t)
	f := &fixture{T: t, external: node.External, tip: node.Pin, chain: readertest.StartReader(t, node.External, node.Pin)}
	f.config = Config{
		Network: node.Network, Deployment: lend.Deployment{CustodianKeys: []hexutil.Bytes{keys.Set.Encode()}}, Accounts: []common.Address{{1}}, Chain: f.chain.Reader,
		Destination: lendtest.ListPayeeScripts()[2], FeeRate: 1, Directory: filepath.Join(t.TempDir(), "sweep"), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	require.NoError(t, os.Mkdir(f.config.Directory, 0o700))
	f.script = lend.DepositScheme{ChainID: node.Network.ChainID, Keys: keys.Set}.BuildOutputScript(f.config.Accounts[0])
	return f
}

func (f *fixture) useColdKeys(firstIndex, endIndex int) {
	f.config.Keys = nil
	for _, key := range keys.Cold[firstIndex:endIndex] {
		f.config.Keys = append(f.config.Keys, keystore.NewMemoryStore(key))
	}
}

func (f *fixture) mineBlock(transactions ...*wire.MsgTx) {
	f.tip = f.external.MineCustomBlock(f.tip, func(block *wire.MsgBlock) { block.Transactions = append(block.Transactions, transactions...) })
	f.chain.SetTip(f.tip)
}

func (f *fixture) buildDeposits(count int) *wire.MsgTx {
	transaction := f.external.NewPayment(f.tip)
	for range count {
		transaction.AddTxOut(wire.NewTxOut(10_000, f.script))
	}
	return transaction
}

// startRun returns the function that waits for the result.
func (f *fixture) startRun() func() Result {
	var result Result
	errs := make(chan error, 1)
	go func() {
		var err error
		result, err = Run(f.Context(), f.config)
		errs <- err
	}()
	return func() Result {
		require.NoError(f, <-errs)
		return result
	}
}

// waitForSweeps returns count transactions that isKnown lacks, and adds them to it.
func (f *fixture) waitForSweeps(count int, isKnown map[chainhash.Hash]bool) (sweeps []*wire.MsgTx) {
	require.Eventually(f, func() bool {
		for _, transaction := range f.chain.Peer.TakeTransactions() {
			if txid := transaction.TxHash(); !isKnown[txid] {
				isKnown[txid], sweeps = true, append(sweeps, transaction)
			}
		}
		return len(sweeps) >= count
	}, waitTimeout, time.Millisecond)
	require.Len(f, sweeps, count)
	return sweeps
}

func TestAllSweepsReachThePeerBeforeOneBlockThroughDisconnects(t *testing.T) {
	const depositCount = 300
	f := newFixture(t)
	f.mineBlock(f.buildDeposits(depositCount))
	f.chain.Peer.SetBehavior(peerstest.Behavior{MaxRequestCount: 100})
	f.useColdKeys(0, 3)
	waitForResult := f.startRun()
	sweeps := f.waitForSweeps(depositCount, make(map[chainhash.Hash]bool))
	require.Greater(t, f.chain.Peer.CountConnections(), 3)
	require.NoError(t, lendtest.VerifyInput(sweeps[0], 0, wire.NewTxOut(10_000, f.script)))
	f.chain.Peer.SetBehavior(peerstest.Behavior{})
	f.mineBlock(sweeps...)
	require.Equal(t, depositCount, waitForResult().RecoveredCount)
}

func TestDepositThatIsMinedDuringTheRunIsSwept(t *testing.T) {
	f, isKnown := newFixture(t), make(map[chainhash.Hash]bool)
	f.mineBlock(f.buildDeposits(1))
	f.useColdKeys(0, 3)
	waitForResult := f.startRun()
	f.mineBlock(lend.BuildPayment(f.waitForSweeps(1, isKnown)[0].TxIn[0].PreviousOutPoint, wire.NewTxOut(9000, f.script)))
	f.mineBlock(f.waitForSweeps(1, isKnown)...)
	result := waitForResult()
	require.Equal(t, []int{1, 1}, []int{result.RecoveredCount, result.LostCount})
}

func TestSurplusAndMigrationToANewerKeyAreSweptIfTheyWinTheRace(t *testing.T) {
	f, isKnown, newKeys := newFixture(t), make(map[chainhash.Hash]bool), lendtest.DeriveKeys(1)
	f.config.Deployment.CustodianKeys = append(f.config.Deployment.CustodianKeys, newKeys.Set.Encode())
	newScript := lend.DepositScheme{ChainID: f.config.Network.ChainID, KeyVersion: 1, Keys: newKeys.Set}.BuildOutputScript(f.config.Accounts[0])
	f.mineBlock(f.buildDeposits(2))
	f.useColdKeys(0, 3)
	for _, key := range newKeys.Cold[:3] {
		f.config.Keys = append(f.config.Keys, keystore.NewMemoryStore(key))
	}
	waitForResult := f.startRun()
	sweeps := f.waitForSweeps(2, isKnown)
	migration := lend.BuildPayment(sweeps[0].TxIn[0].PreviousOutPoint, wire.NewTxOut(9000, newScript))
	liquidation := lend.BuildPayment(sweeps[1].TxIn[0].PreviousOutPoint, wire.NewTxOut(4000, lendtest.ListPayeeScripts()[0]), wire.NewTxOut(5000, newScript))
	f.mineBlock(migration, liquidation)
	sweeps = f.waitForSweeps(2, isKnown)
	require.ElementsMatch(t, []wire.OutPoint{bitcointest.GetOutpoint(migration, 0), bitcointest.GetOutpoint(liquidation, 1)},
		[]wire.OutPoint{sweeps[0].TxIn[0].PreviousOutPoint, sweeps[1].TxIn[0].PreviousOutPoint})
	f.mineBlock(sweeps...)
	require.Equal(t, 2, waitForResult().RecoveredCount)
}

func TestNextRunRepeatsNoSearchAndOneBadFileStopsNoOtherSweep(t *testing.T) {
	f := newFixture(t)
	f.mineBlock(f.buildDeposits(2))
	depositBlock := f.tip
	f.useColdKeys(0, 2)
	require.Equal(t, Result{UnsignedCount: 2}, f.startRun()())
	paths, err := filepath.Glob(filepath.Join(f.config.Directory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 2)
	require.NoError(t, os.WriteFile(paths[0], []byte("?"), 0o600))

	f.useColdKeys(2, 3)
	waitForResult := f.startRun()
	f.mineBlock(f.waitForSweeps(1, make(map[chainhash.Hash]bool))...)
	result := waitForResult()
	require.Equal(t, []int{1, 1}, []int{result.RecoveredCount, result.UnsignedCount})
	require.ErrorContains(t, result.FileError, paths[0])
	require.Equal(t, 1, f.chain.Peer.CountRequests(depositBlock))

	f.config.Accounts = append(f.config.Accounts, common.Address{2})
	require.ErrorContains(t, f.startRun()().FileError, paths[0], "the file is not overwritten")
	require.Equal(t, 2, f.chain.Peer.CountRequests(depositBlock), "other accounts need a new search")
}

func TestRecoveryThatFindsNoDepositFails(t *testing.T) {
	f := newFixture(t)
	_, err := Run(t.Context(), f.config)
	require.ErrorContains(t, err, "pays one of the 1 accounts")
	f.config.Accounts = nil
	_, err = Run(t.Context(), f.config)
	require.ErrorContains(t, err, "the list of accounts is empty")
}

func TestAccountsMayHaveCarriageReturnsAsLineEnds(t *testing.T) {
	path, account := filepath.Join(t.TempDir(), "accounts.txt"), common.Address{1}
	require.NoError(t, os.WriteFile(path, []byte("# accounts\r"+account.Hex()+"\r"), 0o600))
	accounts, err := lend.LoadAccounts(path)
	require.NoError(t, err)
	require.Equal(t, []common.Address{account}, accounts)
}
