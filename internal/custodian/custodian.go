// Package custodian is the service that holds the key of Dolmen Lend's deposits. It claims deposits
// to registered accounts, audits positions after reorgs, and pays releases and liquidations.
//
// Invariants:
//   - It signs a payment only for a payout in a verified receipt whose block is superfinal by its own
//     scan of the external chain. No other statement of a node can cause a payment.
//   - A payment spends exactly the deposit's output, so all attempts to pay one payout conflict.
//   - Payouts are verified in index order with no gaps, and each stays open for as long as the
//     scanned chain has no spend of its output.
//   - The state file is a cache: all of it is recomputed from the two chains if it is lost.
package custodian

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/external"
	"github.com/pinchain/pinchain/internal/external/follower"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/process"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/verify"
)

const (
	// roundInterval separates two rounds. Each round uses the next node.
	roundInterval = time.Second
	// dialTimeout and taskTimeout bound the time for which one node can delay a round. A task that
	// times out continues in a later round.
	dialTimeout = 5 * time.Second
	taskTimeout = 30 * time.Second
	// saveInterval bounds the work that is repeated after a kill.
	saveInterval = 30 * time.Second
	// warningInterval is the least time between two warnings about one task.
	warningInterval = time.Minute
	// anchorIntervalBlocks is the number of old external blocks for which the state keeps one anchor.
	anchorIntervalBlocks = 256
)

// Node is the part of *client.Client that the custodian uses.
type Node interface {
	lend.Node
	verify.HeaderSource
	GetPin(ctx context.Context, block pinapi.BlockID) (pinapi.Pin, error)
	GetReorgs(ctx context.Context, firstIndex, count uint64) ([]pinapi.Reorg, error)
	Close()
}

// Config configures the custodian.
type Config struct {
	Network    *protocol.Network
	Deployment lend.Deployment
	// Key signs the payments. Its local account pays the gas of claims and audits.
	Key *btcec.PrivateKey
	// RPCURLs lists at least one node, and none twice. Dial connects to one of them.
	RPCURLs []string
	Dial    func(ctx context.Context, url string) (Node, error)
	Chain   *follower.Follower
	// AccountsPath is the file of registered accounts. Empty registers none.
	AccountsPath string
	// Directory holds the state file.
	Directory string
	Fees      FeePolicy
	Logger    *slog.Logger
}

// custodian runs in one goroutine.
type custodian struct {
	Config
	// schemes is indexed by key version.
	schemes  []lend.DepositScheme
	state    *state
	verifier *verify.Verifier
	registry registry
	// auditors has one entry for each of RPCURLs, so that no node can suppress another's reorgs.
	auditors map[string]*auditor
	// watchedOutputs holds the outputs of this round's open payouts, verified or not.
	watchedOutputs map[external.OutputID]bool

	roundCount   int
	warningTimes map[string]time.Time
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
	c.Logger.Info("custodian started", "gas_account", crypto.PubkeyToAddress(c.Key.ToECDSA().PublicKey), "external_height", c.state.Cursor.Height)
	for rounds, saves := time.Tick(roundInterval), time.Tick(saveInterval); ; {
		select {
		case <-rounds:
			c.runRound(ctx)
		case rejection := <-c.Chain.Rejections():
			c.reportFailure(ctx, "relay a payment", fmt.Errorf("peer %s refused %s: %s", rejection.Peer, rejection.Txid, rejection.Reason))
		case <-saves:
			if err := c.state.save(c.Directory); err != nil {
				return err
			}
		case <-ctx.Done():
			return c.state.save(c.Directory)
		}
	}
}

func newCustodian(config Config) (_ *custodian, err error) {
	if err := config.Fees.validate(); err != nil {
		return nil, err
	}
	c := &custodian{Config: config, auditors: make(map[string]*auditor), warningTimes: make(map[string]time.Time)}
	for _, url := range c.RPCURLs {
		c.auditors[url] = &auditor{affectedAccounts: make(map[common.Address]struct{})}
	}
	if c.schemes, err = c.Deployment.ListDepositSchemes(c.Network.ChainID); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(c.schemes, c.holdsKey) {
		return nil, fmt.Errorf("public key %x is not among the deployment's custodian_keys", c.Key.PubKey().SerializeCompressed())
	}
	if c.state, err = loadState(config); err != nil {
		return nil, err
	}
	c.verifier = verify.New(c.Network, &c.state.Anchors)
	return c, c.reloadAccounts()
}

func (c *custodian) holdsKey(scheme lend.DepositScheme) bool {
	return scheme.CustodianKey.IsEqual(c.Key.PubKey())
}

// session is the connection of one round.
type session struct {
	url  string
	node Node
	lend *lend.Client
}

// runRound runs every task once, with the next node.
func (c *custodian) runRound(ctx context.Context) {
	s := session{url: c.RPCURLs[c.roundCount%len(c.RPCURLs)]}
	c.roundCount++
	runTask := func(name string, timeout time.Duration, task func(context.Context) error) (succeeded bool) {
		taskCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		err := task(taskCtx)
		c.reportFailure(ctx, name+" at "+s.url, err)
		return err == nil
	}
	if !runTask("connect", dialTimeout, func(ctx context.Context) (err error) { s.node, err = c.Dial(ctx, s.url); return err }) {
		return
	}
	defer s.node.Close()
	s.lend = lend.NewClient(s.node, c.Deployment, crypto.ToECDSAUnsafe(c.Key.Serialize()))

	// Payouts are listed before the scan, so that a scan of old blocks recognizes their payments.
	var payoutHeights []uint64
	listPayouts := func(ctx context.Context) (err error) { payoutHeights, err = c.listNewPayouts(ctx, s); return err }
	if !runTask("list payouts", taskTimeout, listPayouts) && len(payoutHeights) == 0 {
		return
	}
	c.reportFailure(ctx, "read the registered accounts", c.reloadAccounts())
	tip, err := c.Chain.Scan(ctx, &c.state.Cursor, c)
	c.reportFailure(ctx, "scan the external chain", err)
	if tip == nil {
		return
	}
	runTask("resolve anchors", taskTimeout, func(ctx context.Context) error { return c.resolveAnchors(ctx, s) })
	runTask("verify payouts", taskTimeout, func(ctx context.Context) error { return c.verifyPayouts(ctx, s, payoutHeights) })
	runTask("send payments", taskTimeout, func(ctx context.Context) error { return c.sendPayments(ctx, s) })
	runTask("audit positions", taskTimeout, func(ctx context.Context) error { return c.auditors[s.url].auditPositions(ctx, s, c.Logger) })
	runTask("claim deposits", taskTimeout, func(ctx context.Context) error { return c.claimDeposits(ctx, s) })
}

func (c *custodian) resolveAnchors(ctx context.Context, s session) error {
	knownCount := len(c.verifier.Conflicts)
	err := c.verifier.ResolveAnchors(ctx, s.node)
	for _, conflict := range c.verifier.Conflicts[knownCount:] {
		c.Logger.Error("a quorum certified a second history; the earlier anchor wins", "conflict", conflict)
	}
	c.verifier.PruneAnchors(anchorIntervalBlocks)
	return err
}

// reportFailure logs err, unless it is nil, ctx has ended or task had a warning recently.
func (c *custodian) reportFailure(ctx context.Context, task string, err error) {
	if err != nil && ctx.Err() == nil && time.Since(c.warningTimes[task]) >= warningInterval {
		c.warningTimes[task] = time.Now()
		c.Logger.Warn("task failed; retrying", "task", task, "error", err)
	}
}

// ConnectBlock implements follower.Scanner.
func (c *custodian) ConnectBlock(height external.Height, block *btcutil.Block) {
	c.verifier.ConnectBlock(height, block)
	for _, transaction := range block.Transactions() {
		c.recordPayments(height, transaction)
		c.recordDeposits(height, transaction)
	}
}

// DisconnectBlocks implements follower.Scanner.
func (c *custodian) DisconnectBlocks(forkHeight external.Height) {
	c.verifier.DisconnectBlocks(forkHeight)
	c.state.Deposits = slices.DeleteFunc(c.state.Deposits, func(d *deposit) bool { return d.Height > forkHeight })
	for id, height := range c.state.PaymentHeights {
		if height > forkHeight {
			delete(c.state.PaymentHeights, id)
			c.watchedOutputs[id] = true
		}
	}
}
