package anchoring

import (
	"errors"
	"fmt"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/btcsuite/btcd/txscript/v2"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
	"github.com/pinchain/pinchain/internal/node/anchor/tracker"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// maxScanBlocks bounds the blocks of one step, so that a long scan delays neither shutdown nor claims.
const maxScanBlocks = 32

// executedChain reads the executed local chain.
type executedChain interface {
	tracker.History
	// ReadHead calls read with the last executed block and its system storage.
	ReadHead(read func(protocol.PayloadHeader, anchor.Reader) error) error
}

// validatorLinks reaches the other validators.
type validatorLinks interface {
	Broadcast(message []byte)
	ListConnectedPeers() []quorum.ValidatorIndex
}

// driver performs the I/O of the tracker and the publisher, synchronously and without a clock.
// One goroutine calls runStep; others may use only inbox, claims and status.
type driver struct {
	config    Config
	chain     executedChain
	links     validatorLinks
	store     *publisher.Store
	tracker   *tracker.Tracker
	publisher *publisher.Publisher
	reporter  reporter

	inbox  *inbox
	claims watch.Value[tracker.Claims]
	status watch.Value[pinapi.PublisherStatus]

	executedPin bitcoin.BlockRef
	// savedScanHash is the last block that the wallet file reflects. It stays during a coin search, so that a restart repeats the cause of that search.
	savedScanHash chainhash.Hash
	// scanned is the last scanned block, or nil before the first scan.
	scanned *headertree.Node
	// scannedPin is the last pinned block that was scanned outside the live chain, or nil.
	scannedPin *headertree.Node
	// observedTipHash is the block at which the wallet last read the status of its coins.
	observedTipHash chainhash.Hash
	// unsearchedRangeCount is the number of index ranges that searchCoins has yet to read.
	unsearchedRangeCount int
}

func newDriver(config Config, chain executedChain, links validatorLinks, inbox *inbox) (*driver, error) {
	identity := publisher.Config{Network: config.Network, Self: config.Self, Key: config.Key, Settings: config.Settings}
	store, err := publisher.OpenStore(config.FS, config.Directory, identity)
	if err != nil {
		return nil, err
	}
	saved, err := store.LoadSnapshot()
	if errors.Is(err, errkind.ErrCorrupt) {
		config.Logger.Warn("rebuilding the anchor wallet from the external chain", "error", err)
	} else if err != nil {
		return nil, err
	}
	d := &driver{
		config:          config,
		chain:           chain,
		links:           links,
		store:           store,
		tracker:         tracker.New(config.Network, chain),
		reporter:        reporter{logger: config.Logger, warningTimes: make(map[string]time.Time)},
		inbox:           inbox,
		savedScanHash:   saved.ScannedHash,
		observedTipHash: saved.ScannedHash,
	}
	if d.publisher, err = publisher.New(identity, saved); err != nil {
		return nil, err
	}
	d.publishStatus()
	return d, nil
}

func (d *driver) publishStatus() pinapi.PublisherStatus {
	status := d.publisher.GetStatus()
	status.IsKeyReplaced = d.config.IsKeyReplaced
	d.status.Store(status)
	return status
}

// runStep feeds the current inputs to both state machines and performs their effects. It returns
// when the next step is due if no input changes, or the zero time.
func (d *driver) runStep(now time.Time) (time.Time, error) {
	err := d.chain.ReadHead(func(head protocol.PayloadHeader, storage anchor.Reader) error {
		d.executedPin = head.Pin.BlockRef
		return d.tracker.ObserveState(head, storage)
	})
	if err != nil {
		return time.Time{}, fmt.Errorf("read anchor state: %w", err)
	}
	d.inbox.drainAnnouncements(func(from quorum.ValidatorIndex, announcement publisher.Announcement) {
		d.tracker.ObserveAnnouncement(from, announcement.Script)
		d.publisher.ObserveAnnouncement(from, announcement)
	})
	hasMoreBlocks, err := d.scanLiveChain()
	if err != nil {
		return time.Time{}, err
	}
	hasMorePinnedBlocks, err := d.followExecutedPin()
	d.claims.Store(d.tracker.SnapshotClaims())
	if err != nil || d.scanned == nil {
		return time.Time{}, err
	}

	latest := d.tracker.FindLatestAnchor(d.scanned)
	effects := d.publisher.Step(publisher.Input{
		Now:            now,
		Checkpoint:     d.config.Checkpoints.Load(),
		MinedHeight:    latest.Height,
		AnchorHeight:   latest.ExternalHeight,
		RingSeed:       d.scanned.Ancestor(publisher.GetRingSeedHeight(latest.ExternalHeight)).Hash(),
		PeerFeeRate:    d.config.Observer.GetMinFeeRate(),
		ConnectedPeers: d.links.ListConnectedPeers(),
	})
	if err := d.performEffects(now, effects); err != nil {
		return time.Time{}, err
	}
	d.reporter.reportStatus(now, d.publishStatus())
	if hasMoreBlocks || hasMorePinnedBlocks {
		return now, nil
	}
	return effects.WakeTime, nil
}

func (d *driver) performEffects(now time.Time, effects publisher.Effects) error {
	if effects.Save != nil {
		if d.unsearchedRangeCount == 0 {
			d.savedScanHash = effects.Save.ScannedHash
		}
		effects.Save.ScannedHash = d.savedScanHash
		if err := d.store.SaveSnapshot(*effects.Save); err != nil {
			return err
		}
	}
	if effects.Send != nil {
		d.tracker.ObserveAnnouncement(d.config.Self, effects.Send.Announcement.Script)
		d.links.Broadcast(effects.Send.Announcement.Encode())
		if err := d.config.Observer.BroadcastTransaction(effects.Send.Transaction); err != nil {
			// To the publisher this is an eviction: it sends a replacement.
			d.reporter.logWarning(now, "anchor reached no external peer", "error", err)
		}
	}
	return nil
}

// scanLiveChain scans up to maxScanBlocks towards the tip, and reports whether more are ready.
func (d *driver) scanLiveChain() (hasMoreBlocks bool, err error) {
	tip := d.config.Observer.Tip().Load()
	// A tip below the pin is not live: the observer is syncing, or its peers are silent.
	if tip == d.scanned && d.unsearchedRangeCount == 0 || tip.Height() < d.executedPin.Height {
		return false, nil
	}
	view, err := d.config.Observer.GetView(tip.Hash())
	if errors.Is(err, errkind.ErrUnavailable) {
		return false, nil // the next tip or local block retries
	}
	if err != nil {
		return false, fmt.Errorf("open view at external tip %s: %w", tip.Ref(), err)
	}
	defer view.Release()

	if d.scanned == nil {
		d.scanned = d.findScanStart(tip)
	}
	if previous := d.config.Observer.Headers().Get(d.observedTipHash); previous != nil &&
		d.publisher.MayHaveForgottenCoins(headertree.FindFork(previous, tip).Height(), previous.Height()) {
		d.startCoinSearch()
	}
	d.observedTipHash = tip.Hash()
	fork := headertree.FindFork(d.scanned, tip)
	d.scanned = tip.Ancestor(min(tip.Height(), fork.Height()+maxScanBlocks))
	for _, node := range headertree.ListPath(fork, d.scanned) {
		if err := d.scanBlock(node); err != nil {
			return false, fmt.Errorf("scan external block %s: %w", node.Ref(), err)
		}
	}
	for _, outpoint := range d.config.ImportedCoins.takeOutpoints(tip.Height()) {
		d.publisher.AddCoin(outpoint, tip.Height())
	}
	isSearching := d.scanned == tip && d.unsearchedRangeCount > 0
	if isSearching {
		if err := d.searchCoins(); err != nil {
			return false, err
		}
	}
	if err := d.publisher.ObserveTip(view, d.executedPin); err != nil {
		return false, err
	}
	if d.unsearchedRangeCount == 0 && isSearching {
		d.publisher.FinishCoinSearch()
	} else if d.unsearchedRangeCount == 0 && d.publisher.NeedsCoinSearch() {
		d.startCoinSearch()
	}
	return d.scanned != tip, nil
}

// findScanStart returns the highest ancestor of tip that neither the wallet nor the tracker needs.
func (d *driver) findScanStart(tip *headertree.Node) *headertree.Node {
	walletHeight := publisher.GetFirstFundingHeight(d.config.Network) - 1
	if saved := d.config.Observer.Headers().Get(d.savedScanHash); saved != nil {
		walletHeight = headertree.FindFork(saved, tip).Height()
	}
	return tip.Ancestor(min(walletHeight, d.tracker.GetRetentionFloor()))
}

// scanBlock reads a block once for both state machines. A coin search replaces a body that is not held.
func (d *driver) scanBlock(node *headertree.Node) error {
	block, err := d.config.Observer.FilterBlock(node.Hash(), func(script []byte) bool {
		return d.publisher.IsWalletScript(script) || isDataScript(script)
	})
	if errors.Is(err, errkind.ErrUnavailable) {
		d.startCoinSearch()
		return nil
	}
	if err != nil {
		return err
	}
	d.publisher.ScanBlock(node.Ref(), block)
	return d.tracker.ScanBlock(node, block)
}

func isDataScript(script []byte) bool { return len(script) > 0 && script[0] == txscript.OP_RETURN }
