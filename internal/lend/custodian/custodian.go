// Package custodian is the service that coordinates Dolmen Lend's custody. It claims deposits to registered accounts, audits
// positions, collects the signers' signatures of each payment, relays it, and records its outcome.
//
// Invariants:
//   - It holds no key of a quorum. It may hold the single key of an old key version, and then verifies as a signer does.
//   - It requests signatures only for a payment in a verified receipt whose block is superfinal by its own scan of the
//     external chain. A payout has one txid, so only a child can add to its fee.
//   - It spends its fee wallet only on facts from its own scan and from verified receipts, and within a daily limit.
//   - Payouts are announced in index order with no gaps, and each stays open for as long as the
//     scanned chain has no spend of its output.
//   - Every spend of a deposit that it knows is checked by lend.CheckSpend, with terms from a verified receipt.
//   - The state file is a cache. If it is lost, all but the children is recomputed from the external
//     chain and the nodes. Package finality decides what replaces pruned headers.
package custodian

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/wallet"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/finality"
	"github.com/pinchain/pinchain/internal/lend/keystore"
	"github.com/pinchain/pinchain/internal/lend/spending"
	"github.com/pinchain/pinchain/internal/platform/process"
)

const (
	// roundInterval separates two rounds. Each round uses the next node.
	roundInterval = time.Second
	// dialTimeout also bounds the read of a probe. A task that times out continues in a later round.
	dialTimeout = 5 * time.Second
	taskTimeout = 30 * time.Second
	// saveInterval bounds the work that is repeated after a kill.
	saveInterval = 30 * time.Second
	// warningInterval is the least time between two warnings about one task.
	warningInterval = time.Minute
)

// Node is the part of *client.Client that the custodian uses.
type Node interface {
	lend.Node
	verify.HeaderSource
	BalanceAt(ctx context.Context, account common.Address, number *big.Int) (*big.Int, error)
	ListOutputs(ctx context.Context, script string, cursor *common.Hash, count uint64, block pinapi.BlockID) (pinapi.OutputPage, error)
	Close()
}

// Config configures the custodian.
type Config struct {
	finality.Config
	// Key pays the gas of the custodian's transactions, and controls the fee wallet. It may also be one of SingleKeys.
	Key *btcec.PrivateKey
	// SignerURLs lists the signers.
	SignerURLs []string
	// SingleKeys sign for key versions that are a single key.
	SingleKeys []keystore.Store
	// Dial connects to one of RPCURLs.
	Dial func(ctx context.Context, url string) (Node, error)
	// AllNodes is the group of RPCURLs, which checks the nonce and the base fee that one of them quotes.
	AllNodes lend.Node
	// AccountsPath is a file of accounts that count as registered, beside those in the contract. It may be empty.
	AccountsPath string
	// AcknowledgedThefts lists the stolen outputs that are no longer reported as a problem.
	AcknowledgedThefts []wire.OutPoint
	Fees               FeePolicy
	// Monitoring serves /healthz and /metrics, unless it is nil.
	Monitoring net.Listener
}

// custodian runs in one goroutine.
type custodian struct {
	Config
	// schemes is indexed by key version.
	schemes    []lend.DepositScheme
	singleKeys map[uint8]keystore.Store
	state      *state
	tracker    *finality.Tracker
	// feeLedger holds the fees of the children.
	feeLedger     *spending.Ledger
	registry      registry
	quoteChecker  lend.QuoteChecker
	progressByURL map[string]*nodeProgress
	// depositByOutpoint indexes state.Deposits.
	depositByOutpoint map[wire.OutPoint]*deposit
	// openPayouts holds the announced payouts that were open at the start of this round.
	openPayouts map[bitcoin.OutputID]*payout
	// watchedOutputs holds the outputs of this round's open payouts, announced or not.
	watchedOutputs  map[bitcoin.OutputID]bool
	backlogScan     backlogScan
	walletSearch    walletSearch
	lastHistoryStep historyStep
	// timeSlice is roundTimeSlice and searchTime is searchTimePerRound, except in tests that count the effects of whole rounds.
	timeSlice, searchTime time.Duration
	// These two are the constants of their names, except in tests.
	maxSearchBatchCount int
	historyIdleFactor   time.Duration
	// rebroadcastTip is the scanned tip of the last rebroadcast.
	rebroadcastTip *headertree.Node
	// hasCurrentContract is set once a verified receipt has shown at least lend.FixedPaymentVersion.
	hasCurrentContract bool
	// hasUnsavedFees means that a child was sent since the last save.
	hasUnsavedFees bool

	roundCount   int
	warningTimes map[string]time.Time
	status       status
	// publishedStatus is the only field that other goroutines read.
	publishedStatus atomic.Pointer[status]
}

// nodeProgress is kept for each of RPCURLs, so that no node can suppress what another reports.
type nodeProgress struct {
	turn
	book  *lend.Book
	sweep *sweep
	// watchedAccountCount is the length of the prefix of the node's credited accounts that the registry has.
	watchedAccountCount int
	// affectedAccounts holds each account with an impaired deposit or an unrecorded change, and unrecordedPayouts each spent payout
	// whose outcome the pin did not show. A value is the pin at which the entry last needed no transaction.
	affectedAccounts  map[common.Address]common.Hash
	unrecordedPayouts map[bitcoin.OutputID]common.Hash
	// locatedThefts holds the stolen outputs whose accounts were added to affectedAccounts.
	locatedThefts map[bitcoin.OutputID]bool
	// listedHeights holds the getWatchHeight of each unannounced payout in the last list.
	listedHeights map[bitcoin.OutputID]bitcoin.Height
	// waitHeights holds the external height since which each open payout waits.
	waitHeights map[bitcoin.OutputID]bitcoin.Height
	// headTimestamp is that of the node's last block, which the custodian first read at headReadTime.
	headTimestamp uint64
	headReadTime  time.Time
}

// Run serves until ctx ends. It returns an error only for a bad Config or a local failure.
func Run(ctx context.Context, config Config) error {
	lock, err := process.LockDirectory(config.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	c, err := newCustodian(config)
	if err != nil {
		return err
	}
	c.Logger.Info("custodian started", "gas_account", crypto.PubkeyToAddress(c.Key.ToECDSA().PublicKey), "external_height", c.state.Cursor.Height,
		"fee_wallet", lend.FormatScript(c.getWalletScript(), c.Network.ExternalParams))
	if c.Monitoring != nil {
		server := c.newMonitoringServer()
		defer server.Close()
		go func() { _ = server.Serve(process.LimitMonitoringListener(c.Monitoring)) }()
		c.Logger.Info("serving /healthz and /metrics", "url", "http://"+c.Monitoring.Addr().String())
	}
	for rounds, saves := time.Tick(roundInterval), time.Tick(saveInterval); ; {
		select {
		case <-rounds:
			if err := c.runRound(ctx); err != nil {
				return err
			}
		case rejection := <-c.Chain.Rejections():
			c.reportFailure(ctx, "relay a payment", fmt.Errorf("peer %s refused %s: %s", rejection.Peer, rejection.Txid, rejection.Reason))
		case <-saves:
			if err := c.saveState(); err != nil {
				return err
			}
		case <-ctx.Done():
			return c.saveState()
		}
	}
}

func newCustodian(config Config) (_ *custodian, err error) {
	if err := config.Fees.validate(); err != nil {
		return nil, err
	}
	c := &custodian{
		timeSlice: roundTimeSlice, searchTime: searchTimePerRound, maxSearchBatchCount: maxSearchBatchCount, historyIdleFactor: historyIdleFactor,
		Config: config, quoteChecker: lend.QuoteChecker{Nodes: config.AllNodes}, progressByURL: make(map[string]*nodeProgress), warningTimes: make(map[string]time.Time),
		depositByOutpoint: make(map[wire.OutPoint]*deposit),
		status:            status{failures: make(map[string]taskFailure), tipTime: time.Now(), scanTime: time.Now(), maxTipAge: lend.GetDefaultMaxPinAge(config.Network.External.Network)},
	}
	for _, url := range c.RPCURLs {
		c.progressByURL[url] = &nodeProgress{
			book: lend.NewBook(nil), affectedAccounts: make(map[common.Address]common.Hash), unrecordedPayouts: make(map[bitcoin.OutputID]common.Hash),
			locatedThefts: make(map[bitcoin.OutputID]bool),
		}
	}
	if c.schemes, err = c.Deployment.ListDepositSchemes(c.Network.ChainID); err != nil {
		return nil, err
	}
	if err := c.assignSingleKeys(); err != nil {
		return nil, err
	}
	if c.state, err = loadState(config); err != nil {
		return nil, err
	}
	for _, d := range c.state.Deposits {
		c.depositByOutpoint[d.Outpoint] = d
	}
	if c.tracker, err = finality.NewTracker(config.Config, &c.state.Anchors); err != nil {
		return nil, err
	}
	if c.feeLedger, err = spending.OpenLedger(c.Directory, c.Fees.DailyLimit); err != nil {
		return nil, err
	}
	if script := c.getWalletScript(); c.state.FeeWallet == nil || !c.state.FeeWallet.HasScript[string(script)] {
		c.state.FeeWallet = wallet.New(c.Network.ExternalParams, script)
	}
	c.walletSearch.Height = c.state.Cursor.Height
	c.publishStatus()
	return c, c.reloadAccounts()
}

// session is the connection of one round, and what the round has read.
type session struct {
	*nodeProgress
	url  string
	node Node
	lend *lend.Client
	// pin is read before newPayouts, which start at firstNewIndex and follow the payouts that were announced before this round.
	pin           contracts.IExternalChainPin
	newPayouts    []contracts.PayoutView
	firstNewIndex int
	tip           *headertree.Node
	// failedSigningTimes holds the duration of the failed requests for the signatures of each key version.
	failedSigningTimes map[uint8]time.Duration
}

// scanChain returns the scanned tip, or nil if the scan could not start.
func (c *custodian) scanChain(ctx context.Context) *headertree.Node {
	reportOutcome := func(task string, err error) {
		c.status.recordOutcome(task, c.roundCount, err)
		c.reportFailure(ctx, task, err)
	}
	reportOutcome("read the registered accounts", c.reloadAccounts())
	tip, err := c.Chain.Scan(ctx, &c.state.Cursor, c)
	c.compactDeposits()
	reportOutcome("scan the external chain", err)
	c.status.scanTime = time.Now()
	if tip != nil && tip.Height() != c.status.externalHeight {
		c.feeLedger.SetChainTime(tip.ComputeMedianTime())
		c.status.externalHeight, c.status.tipTime = tip.Height(), c.status.scanTime
	}
	return tip
}

// truncatedError has the start of its cause's text as one line, because a node can choose that text.
type truncatedError struct{ cause error }

func (e truncatedError) Unwrap() error { return e.cause }

func (e truncatedError) Error() string {
	const maxCharacterCount = 2000
	return strings.ReplaceAll(fmt.Sprintf("%.*s", maxCharacterCount, e.cause.Error()), "\n", "; ")
}

// reportFailure logs err, unless it is nil or ctx has ended.
func (c *custodian) reportFailure(ctx context.Context, task string, err error) {
	if err != nil && ctx.Err() == nil {
		c.logWarning(task, "task failed; retrying", "task", task, "error", err)
	}
}

// logWarning logs nothing if subject had a warning recently.
func (c *custodian) logWarning(subject, message string, attributes ...any) {
	if time.Since(c.warningTimes[subject]) >= warningInterval {
		c.warningTimes[subject] = time.Now()
		c.Logger.Warn(message, attributes...)
	}
}

// ConnectBlock implements chainreader.Scanner.
func (c *custodian) ConnectBlock(height bitcoin.Height, block *btcutil.Block) {
	c.tracker.ConnectBlock(height, block)
	c.state.FeeWallet.ConnectBlock(height, block)
	for _, transaction := range block.Transactions() {
		c.recordPayments(height, transaction)
		c.restartPayouts(transaction)
		c.recordDeposits(height, transaction, selectAllOutputs)
		c.recordDepositSpends(height, transaction.MsgTx())
	}
}

// DisconnectBlocks implements chainreader.Scanner.
func (c *custodian) DisconnectBlocks(forkHeight bitcoin.Height) {
	c.tracker.DisconnectBlocks(forkHeight)
	c.state.FeeWallet.DisconnectBlocks(forkHeight)
	c.walletSearch.disconnectBlocks(forkHeight)
	c.state.truncateRescans(forkHeight)
	c.state.History.NextHeight = min(c.state.History.NextHeight, forkHeight+1)
	maps.DeleteFunc(c.depositByOutpoint, func(_ wire.OutPoint, d *deposit) bool { return d.Height > forkHeight })
	maps.DeleteFunc(c.state.Spends, func(_ bitcoin.OutputID, s *spend) bool { return s.Height > forkHeight })
	for outpoint, output := range c.state.DepositOutputs {
		if output.Height > forkHeight {
			delete(c.state.DepositOutputs, outpoint)
		} else if output.SpentHeight > forkHeight {
			output.SpentHeight = 0
			c.state.DepositOutputs[outpoint] = output
		}
	}
	for id, height := range c.state.PaymentHeights {
		if height > forkHeight {
			delete(c.state.PaymentHeights, id)
			delete(c.state.RecordedOutcomes, id)
			c.watchedOutputs[id] = true
		}
	}
}
