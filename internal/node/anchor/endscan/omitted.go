package endscan

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
)

const (
	omittedFileName = "end-scan-omitted"
	heldFileName    = "end-scan-held"
	// maxOmittedRetryInterval is long because each attempt can download all external headers. A start makes one at once.
	maxOmittedRetryInterval = 6 * time.Hour
)

// omittedScan searches the blocks that an operator has let the main scanner omit, once a peer delivers them. No answer waits
// for it. It has a second scanner, which starts below the first omitted block and is deleted when it has caught up.
type omittedScan struct {
	main *Scanner
	// scanner is nil while no block is omitted. It and its file are created and deleted under mutex.
	scanner atomic.Pointer[Scanner]
	mutex   sync.Mutex
	// held searches the blocks that the node holds above one that stops scanner, such as those that it has backfilled.
	// It downloads nothing, and finds only an end of the node's latest epoch, for which the order of anchors does not matter.
	held *Scanner

	// These belong to scanChain.
	retryTime     time.Time
	retryInterval time.Duration
}

func openOmittedScan(main *Scanner) (*omittedScan, error) {
	held, err := openScanner(main.config, heldFileName)
	if err != nil {
		return nil, err
	}
	o := &omittedScan{main: main, held: held}
	held.isAwaited.Store(false)
	held.isOffline, held.recordOmission, main.recordOmission = true, func(position) error { return nil }, o.recordOmission
	if _, err := main.config.FS.Stat(locateFile[progress](main.config, omittedFileName).Path); errors.Is(err, fs.ErrNotExist) {
		return o, nil
	}
	return o, o.openScanner()
}

func (o *omittedScan) openScanner() error {
	scanner, err := openScanner(o.main.config, omittedFileName)
	if err == nil {
		scanner.isAwaited.Store(false)
		o.scanner.Store(scanner)
	}
	return err
}

func (o *omittedScan) recordOmission(parent position) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.scanner.Load() != nil {
		return nil
	}
	if err := locateFile[progress](o.main.config, omittedFileName).Write(progress{Scanned: parent}); err != nil {
		return err
	}
	return o.openScanner()
}

func (o *omittedScan) scanChain(ctx context.Context, tip *headertree.Node) error {
	if o.held.hasEndAnchor() { // A reorg or a new epoch can settle it.
		if err := o.held.ScanChain(ctx, tip); err != nil {
			return err
		}
	}
	scanner := o.scanner.Load()
	if scanner == nil || time.Now().Before(o.retryTime) {
		return nil
	}
	defer scanner.stopDownloader()
	scanner.downloadRetryTime = time.Time{}
	if err := scanner.ScanChain(ctx, tip); err != nil {
		return err
	}
	if hasDownloadFailed := !scanner.downloadRetryTime.IsZero(); hasDownloadFailed {
		o.retryInterval = min(max(2*o.retryInterval, downloadRetryInterval), maxOmittedRetryInterval)
		o.retryTime = time.Now().Add(o.retryInterval)
		return o.scanHeldBlocks(ctx, scanner.Scanned, tip)
	}
	o.retryInterval = 0
	return o.removeIfCaughtUp(scanner)
}

func (o *omittedScan) scanHeldBlocks(ctx context.Context, start position, tip *headertree.Node) error {
	if o.held.hasEndAnchor() {
		return nil
	}
	o.held.progress = progress{Scanned: start}
	o.held.waivedHeight.Store(tip.Height())
	return o.held.ScanChain(ctx, tip)
}

// removeIfCaughtUp keeps a scanner that seeks the end of an earlier epoch than the main one does, which left that epoch without its anchor.
func (o *omittedScan) removeIfCaughtUp(scanner *Scanner) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	main := o.main.published.Load().Scanned
	if scanner.hasEndAnchor() || scanner.Scanned.Epoch < main.Epoch || scanner.Scanned.Height < max(main.Height, o.main.waivedHeight.Load()) {
		return nil
	}
	o.scanner.Store(nil)
	scanner.config.Logger.Info("searched the skipped external blocks for end anchors")
	return scanner.config.FS.Remove(locateFile[progress](scanner.config, omittedFileName).Path)
}
