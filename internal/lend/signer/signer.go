// Package signer is the service that holds one key of Dolmen Lend's deposits. It trusts neither the custodian nor a node.
//
// Invariants:
//   - A request names only a receipt and a payout. The signed transaction comes from the contract's event in that receipt.
//   - That receipt is verified, and its block is superfinal by the signer's own scan of the external chain.
//   - A payment that is mined in that scan is refused, and so is one that can never be mined according to every node that
//     answers. So requests for old payouts cannot exhaust the daily limit.
//   - The charge against the daily limit is on disk before the key store is asked.
package signer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/sync/semaphore"

	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/finality"
	"github.com/pinchain/pinchain/internal/lend/keystore"
	"github.com/pinchain/pinchain/internal/lend/spending"
	"github.com/pinchain/pinchain/internal/platform/process"
)

const (
	roundInterval = time.Second
	saveInterval  = 30 * time.Second
	// roundTimeout and proofTimeout bound the use of one node by a round and by a request.
	roundTimeout = 30 * time.Second
	proofTimeout = 5 * time.Second
	// suspensionFactor is the multiple of the time that a node took, for which the other nodes then go first.
	suspensionFactor = 10
	// maxProvenAnnouncements and maxCachedSignatures bound the caches.
	maxProvenAnnouncements = 256
	maxCachedSignatures    = 1 << 14
	// maxReceiptReads bounds the concurrent reads of receipts.
	maxReceiptReads    = 16
	stateFormatVersion = 1
)

// ErrUnprovable means that the signer has no proof of an announcement, and that one of its nodes may never supply it.
var ErrUnprovable = errors.New("the node cannot prove the announcement")

// errNotAnnounced means that no repetition of a request can succeed.
var errNotAnnounced = errors.New("announces no payment")

// Node is the part of *client.Client that the signer uses.
type Node interface {
	lend.Node
	verify.HeaderSource
	Close()
}

// Config configures a signer.
type Config struct {
	finality.Config
	// Dial connects to one of RPCURLs.
	Dial func(ctx context.Context, url string) (Node, error)
	Key  keystore.Store
	// DailyLimit bounds the satoshis that the payments of any 24 hours take out of custody.
	DailyLimit uint64
	// Custodians lists the accounts whose keys may sign requests. If it is empty, any request is served, but only on a loopback address.
	Custodians []common.Address
}

// state is a cache of the scan.
type state struct {
	GenesisHash common.Hash
	Contract    common.Address
	Cursor      chainreader.Cursor
	Anchors     verify.State
	Spends      spendIndex
}

// Service is safe for concurrent use.
type Service struct {
	Config
	schemes []lend.DepositScheme
	// These fields need no lock, so a request for an unknown or a signed payment never takes it.
	publishedStatus atomic.Pointer[status]
	refusalCount    atomic.Int64
	unprovable      atomic.Pointer[unprovableSeries]
	receiptReads    *semaphore.Weighted
	// provenPayments holds the payments of superfinal announcements, and signatures the results by txid.
	provenPayments *lru.Cache[common.Hash, []lend.Payment]
	signatures     *lru.Cache[chainhash.Hash, []byte]
	// resumeTimes holds the end of each node's suspension.
	resumeTimes *lru.Cache[string, time.Time]

	// lock is a mutex whose wait can time out. It guards the fields below.
	lock    chan struct{}
	state   *state
	tracker *finality.Tracker
	ledger  *spending.Ledger
	// keyStoreErrors holds the failures at the scanned tip. Those payments wait for the next block.
	keyStoreErrors map[chainhash.Hash]error
	status         status
}

// New opens the files in config.Directory, which the caller has locked.
func New(config Config) (_ *Service, err error) {
	s := &Service{
		Config: config, lock: make(chan struct{}, 1), state: new(state), keyStoreErrors: make(map[chainhash.Hash]error),
		provenPayments: lru.NewCache[common.Hash, []lend.Payment](maxProvenAnnouncements), signatures: lru.NewCache[chainhash.Hash, []byte](maxCachedSignatures),
		resumeTimes: lru.NewCache[string, time.Time](len(config.RPCURLs)), receiptReads: semaphore.NewWeighted(maxReceiptReads),
		status: status{tipTime: time.Now(), syncTime: time.Now(), maxTipAge: lend.GetDefaultMaxPinAge(config.Network.External.Network)},
	}
	if s.schemes, err = s.Deployment.ListDepositSchemes(s.Network.ChainID); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(s.schemes, func(scheme lend.DepositScheme) bool { return scheme.Keys.HasKey(s.Key.PublicKey) }) {
		return nil, fmt.Errorf("public key %x is not among the deployment's custodian_keys", s.Key.PublicKey.SerializeCompressed())
	}
	if isLoaded, err := s.LoadState(s.state, stateFormatVersion); err != nil {
		return nil, err
	} else if !isLoaded {
		s.state = &state{GenesisHash: s.Network.GenesisHash, Contract: s.Deployment.Lend, Cursor: chainreader.NewCursor(s.Network.External.Pin())}
	}
	if len(s.state.Spends.Cursor.Locator) == 0 { // A new state has no index, and neither has that of release 0.2.0.
		s.state.Spends.Cursor = chainreader.NewCursor(s.Network.External.Pin())
	}
	if s.tracker, err = finality.NewTracker(s.Config.Config, &s.state.Anchors); err != nil {
		return nil, err
	}
	if s.ledger, err = spending.OpenLedger(s.Directory, s.DailyLimit); err != nil {
		return nil, err
	}
	s.publishStatus()
	return s, nil
}

// Run serves on listener until ctx ends. It returns an error only for a bad Config or a local failure.
func Run(ctx context.Context, config Config, listener net.Listener) error {
	if err := checkListenAddress(listener.Addr(), config.Custodians); err != nil {
		return err
	}
	lock, err := process.LockDirectory(config.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	s, err := New(config)
	if err != nil {
		return err
	}
	server := s.NewServer()
	defer server.Close()
	go func() { _ = server.Serve(process.LimitMonitoringListener(listener)) }()
	s.Logger.Info("signer started", "url", "http://"+listener.Addr().String(),
		"public_key", fmt.Sprintf("%x", s.Key.PublicKey.SerializeCompressed()), "daily_limit", lend.FormatValue(s.DailyLimit))
	for rounds, saves := time.Tick(roundInterval), time.Tick(saveInterval); ; {
		select {
		case <-rounds:
			s.RunRound(ctx)
		case <-saves:
			if err := s.saveState(); err != nil {
				return err
			}
		case <-ctx.Done():
			_ = server.Close() // That cancels the requests that wait for the lock.
			return s.saveState()
		}
	}
}

// runLocked takes a free lock even if ctx has ended.
func (s *Service) runLocked(ctx context.Context, action func() error) error {
	select {
	case s.lock <- struct{}{}:
	default:
		select {
		case s.lock <- struct{}{}:
		case <-ctx.Done():
			return fmt.Errorf("the signer is busy: %w", ctx.Err())
		}
	}
	defer func() { s.publishStatus(); <-s.lock }()
	return action()
}

func (s *Service) saveState() error {
	return s.runLocked(context.Background(), func() error { return s.SaveState(s.state, stateFormatVersion) })
}

// RunRound scans the external chain, and follows the anchors with the node that has waited longest.
func (s *Service) RunRound(ctx context.Context) {
	_ = s.runLocked(ctx, func() error {
		scanErr, url := s.scanChain(ctx), s.listNodes()[0]
		nodeErr := s.useNode(ctx, url, roundTimeout, func(ctx context.Context, node Node) error {
			return errors.Join(s.tracker.RecordBlockHashes(ctx, url, node), s.tracker.AdvanceAnchors(ctx, url, node))
		})
		if s.status.syncErr = errors.Join(scanErr, nodeErr); s.status.syncErr == nil {
			s.status.syncTime = time.Now()
		}
		s.rebuildSpendIndex(ctx)
		s.logProblems()
		return nil
	})
}

func (s *Service) scanChain(ctx context.Context) error {
	scanners, isIndexCurrent := scannerGroup{s.tracker}, s.state.isSpendIndexCurrent()
	if isIndexCurrent {
		scanners = append(scanners, &s.state.Spends)
	}
	tip, err := s.Chain.Scan(ctx, &s.state.Cursor, scanners)
	if isIndexCurrent {
		s.state.Spends.Cursor = s.state.Cursor
	}
	if tip != nil && tip.Height() != s.status.externalHeight {
		s.status.externalHeight, s.status.tipTime = tip.Height(), time.Now()
		s.ledger.SetChainTime(tip.ComputeMedianTime())
		clear(s.keyStoreErrors)
	}
	return err
}

// listNodes returns RPCURLs by the end of their suspension.
func (s *Service) listNodes() []string {
	resumeTimes := make(map[string]time.Time)
	for _, url := range s.RPCURLs {
		resumeTimes[url], _ = s.resumeTimes.Peek(url)
	}
	return slices.SortedStableFunc(slices.Values(s.RPCURLs), func(a, b string) int { return resumeTimes[a].Compare(resumeTimes[b]) })
}

// useNode suspends the node in proportion to the time that it takes, so a slow one gets a small share of the signer's time.
func (s *Service) useNode(ctx context.Context, url string, timeout time.Duration, action func(context.Context, Node) error) error {
	defer func(startTime time.Time) {
		s.resumeTimes.Add(url, time.Now().Add(suspensionFactor*time.Since(startTime)))
	}(time.Now())
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	node, err := s.Dial(ctx, url)
	if err == nil {
		defer node.Close()
		err = action(ctx, node)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", url, err)
	}
	return nil
}

// SignPayment returns the signature of the payment of the payout at request.Index, as request.Announcement states it.
//
// The end of ctx stops only the waits for other requests. A custodian cancels at its quorum, so otherwise the slowest
// signer would never learn that its key store hangs. The nodes and the key store have their own timeouts.
func (s *Service) SignPayment(ctx context.Context, request Request) (signature []byte, err error) {
	defer func() {
		if err != nil {
			s.refusalCount.Add(1)
		}
	}()
	payments, err := s.provePayments(ctx, request.Announcement)
	if s.recordProof(err); err != nil {
		return nil, err
	}
	index := slices.IndexFunc(payments, func(payment lend.Payment) bool { return payment.Index == request.Index })
	if index < 0 {
		return nil, fmt.Errorf("transaction %s %w of payout %d of contract %s", request.Announcement, errNotAnnounced, request.Index, s.Deployment.Lend)
	}
	if signature, isSigned := s.signatures.Get(payments[index].Transaction.TxHash()); isSigned {
		return signature, nil
	}
	if err := s.checkDepositUnspent(ctx, payments[index]); err != nil {
		return nil, err
	}
	err = s.runLocked(ctx, func() (err error) {
		signature, err = s.signPayment(context.WithoutCancel(ctx), payments[index])
		return err
	})
	return signature, err
}

func (s *Service) signPayment(ctx context.Context, payment lend.Payment) ([]byte, error) {
	txid := payment.Transaction.TxHash()
	spend, err := payment.NewSpend(s.schemes)
	if err != nil {
		s.status.recordErr = err
		return nil, err
	} else if !spend.Scheme.Keys.HasKey(s.Key.PublicKey) {
		return nil, fmt.Errorf("the signer's key is not in key version %d", payment.KeyVersion)
	} else if height, isSpent := s.state.Spends.HeightByOutpoint[payment.GetOutpoint()]; isSpent {
		return nil, fmt.Errorf("payout %d: %w at external height %d", payment.Index, errDepositSpent, height)
	} else if err := s.keyStoreErrors[txid]; err != nil {
		return nil, err
	}
	outflow := s.computeOutflow(payment)
	if err := s.ledger.Charge(payment.Account, txid, outflow); err != nil {
		s.status.limitErr, s.status.limitTime = fmt.Errorf("payout %d: %w", payment.Index, err), time.Now()
		return nil, err
	}
	signature, err := s.Key.Sign(ctx, spend)
	if s.status.keyStoreErr = err; err != nil {
		s.keyStoreErrors[txid] = err
		return nil, err
	}
	s.signatures.Add(txid, signature)
	s.status.signatureCount++
	s.Logger.Info("signed a payment", "index", payment.Index, "output", payment.GetOutpoint(), "txid", txid.String(), "outflow", lend.FormatValue(outflow))
	return signature, nil
}

// computeOutflow excludes a surplus or a successor that pays a key version of the signer's own deployment record.
// An older version does not count as custody, because its keys may have leaked.
func (s *Service) computeOutflow(payment lend.Payment) uint64 {
	outflow := payment.Value
	for _, output := range payment.Transaction.TxOut {
		if slices.ContainsFunc(s.schemes[payment.KeyVersion:], func(scheme lend.DepositScheme) bool {
			return bytes.Equal(output.PkScript, scheme.BuildOutputScript(payment.Account))
		}) {
			outflow -= min(outflow, uint64(output.Value))
		}
	}
	return outflow
}

// provePayments asks each node until one proves that the receipt of announcement is superfinal.
func (s *Service) provePayments(ctx context.Context, announcement common.Hash) ([]lend.Payment, error) {
	if payments, isProven := s.provenPayments.Get(announcement); isProven {
		return payments, nil
	}
	var errs []error
	for _, url := range s.listNodes() {
		receipt, err := s.readReceipt(ctx, url, announcement)
		if err == nil {
			err = s.runLocked(ctx, func() error { return s.checkSuperfinal(context.WithoutCancel(ctx), url, receipt) })
		}
		if err != nil {
			errs = append(errs, err)
			continue
		}
		payments, err := s.Deployment.ListAnnouncedPayments(receipt)
		if len(payments) > 0 {
			s.provenPayments.Add(announcement, payments)
		}
		return payments, err
	}
	return nil, errors.Join(errs...)
}

func (s *Service) readReceipt(ctx context.Context, url string, announcement common.Hash) (receipt *types.Receipt, _ error) {
	if !s.receiptReads.TryAcquire(1) {
		if err := s.receiptReads.Acquire(ctx, 1); err != nil {
			return nil, fmt.Errorf("the signer is busy: %w", err)
		}
	}
	defer s.receiptReads.Release(1)
	err := s.useNode(context.WithoutCancel(ctx), url, proofTimeout, func(ctx context.Context, node Node) (err error) {
		if receipt, err = node.GetVerifiedReceipt(ctx, announcement); err != nil {
			return fmt.Errorf("%w: %w", ErrUnprovable, err) // The node has pruned the receipt, or lacks its certificate.
		}
		return nil
	})
	return receipt, err
}

func (s *Service) checkSuperfinal(ctx context.Context, url string, receipt *types.Receipt) error {
	scanCtx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	scanErr := s.scanChain(scanCtx) // The custodian may have seen a block first.
	return s.useNode(ctx, url, proofTimeout, func(ctx context.Context, node Node) error {
		anchorErr := s.tracker.AdvanceAnchors(ctx, url, node)
		switch _, err := s.tracker.CheckSuperfinal(ctx, node, verify.GetReceiptBlock(receipt)); {
		case err == nil:
			return nil
		case finality.IsUnprovable(err):
			return fmt.Errorf("%w: %w", ErrUnprovable, err)
		default:
			return errors.Join(scanErr, anchorErr, err)
		}
	})
}
