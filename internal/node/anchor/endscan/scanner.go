// Package endscan compares a node's epochs with the end anchors on the external chain. Retired keys can sign a history
// without the change that retired them, and only the external chain shows this to a node that has not seen the change.
//
// A Scanner finds the earliest certified end anchor of one epoch after another, and stays at one until the node has that
// end. It searches every block, and downloads those that the node does not hold, as after a snapshot.
//
// A Gate runs the scan of a node, and decides from it whether the node may answer.
package endscan

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// maxUnsavedBlocks bounds the scanned blocks that the file does not reflect.
	maxUnsavedBlocks = 256
	// maxUnsavedDuration bounds the work that a restart repeats.
	maxUnsavedDuration = 5 * time.Second
	// downloadRetryInterval follows a block that no external peer delivered.
	downloadRetryInterval = 10 * time.Second
)

// ErrEpochEnded means that an anchor ends an epoch in a way that the node does not know.
var ErrEpochEnded = errors.New("the external chain shows a change of validators that this node lacks")

// Observer is the part of observer.Observer that a Scanner uses.
type Observer interface {
	Headers() *headertree.Tree
	Tip() *watch.Value[*headertree.Node]
	FilterBlock(hash chainhash.Hash, matchScript func([]byte) bool) (*wire.MsgBlock, error)
	GetStatus() observer.Status
}

// Config holds the dependencies of a Scanner.
type Config struct {
	Network  *protocol.Network
	Observer Observer
	// Peers are the external peers that supply the blocks that Observer does not hold.
	Peers []string
	// Directory, on FS, holds the progress.
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
}

// Scanner searches the external chain for end anchors. Its methods belong to one goroutine.
type Scanner struct {
	config Config
	codec  anchorscript.Codec
	// fileName is that of the progress.
	fileName string
	// isOffline prevents all downloads.
	isOffline bool
	// recordOmission, which a Gate sets, runs before the scan omits the child of parent.
	recordOmission func(parent position) error

	progress
	saved    progress
	saveTime time.Time
	// downloader is set while blocks that the node does not hold are scanned.
	downloader        *chainreader.Reader
	downloadRetryTime time.Time
	// downloaded has the blocks of the last batch that are not yet scanned.
	downloaded []*btcutil.Block

	// Other goroutines may use the remaining fields.
	published watch.Value[progress]
	// isAwaited gives the scan half of the cores instead of one.
	isAwaited atomic.Bool
	// waivedHeight is the height up to which the operator lets the scan omit blocks that no peer delivers.
	waivedHeight watch.Value[bitcoin.Height]
}

// Open loads the progress.
func Open(config Config) (*Scanner, error) { return openScanner(config, progressFileName) }

func openScanner(config Config, fileName string) (*Scanner, error) {
	saved, err := loadRecord[progress](config, fileName)
	if err != nil {
		return nil, err
	}
	if pin := config.Network.External.Pin(); saved == (progress{}) {
		saved.Scanned = position{Hash: pin.Hash, Height: pin.Height}
	} else if saved.BeforeGap != (position{}) {
		saved = progress{Scanned: saved.BeforeGap}
	}
	return newScanner(config, fileName, saved), nil
}

func newScanner(config Config, fileName string, start progress) *Scanner {
	s := &Scanner{config: config, fileName: fileName, codec: anchorscript.NewCodec(config.Network), progress: start, saved: start}
	s.published.Store(start)
	s.isAwaited.Store(true)
	return s
}

// checkEnd returns an error that wraps ErrEpochEnded if p is at an end anchor that the node's epochs lack.
func (s *Scanner) checkEnd(p progress) error {
	if !p.hasEndAnchor() || s.hasEnd(p.Scanned.Epoch, p.End) {
		return nil
	}
	return errkind.Unavailablef("%w: epoch %d ended with block %d (%s), by the anchor at external height %d",
		ErrEpochEnded, p.Scanned.Epoch, p.End.Height, p.End.BlockHash, p.Scanned.Height)
}

func (s *Scanner) hasEnd(epoch quorum.Epoch, end protocol.Checkpoint) bool {
	next, err := s.config.Network.Epochs.Get(epoch + 1)
	return err == nil && next.ParentCheckpoint.Checkpoint == end
}

// ScanPeerChain is ScanChain for the tip of the external peers, whose blocks it downloads.
func (s *Scanner) ScanPeerChain(ctx context.Context) error {
	if err := s.startDownloader(); err != nil {
		return err
	}
	defer s.stopDownloader()
	tip, err := s.downloader.WaitForHeaders(ctx)
	if err != nil {
		return err
	}
	return s.ScanChain(ctx, tip)
}

// FindMissingEnd returns the checkpoint of a deep end anchor that the node's epochs lack, with an error that wraps ErrEpochEnded.
func (s *Scanner) FindMissingEnd() (quorum.Epoch, protocol.Checkpoint, error) {
	if !s.IsEndDeep {
		return s.Scanned.Epoch, s.End, nil
	}
	return s.Scanned.Epoch, s.End, s.checkEnd(s.progress)
}

// ScanChain advances to tip, to an end anchor whose end the node lacks, or to a block that no peer delivers.
func (s *Scanner) ScanChain(ctx context.Context, tip *headertree.Node) error {
	for ctx.Err() == nil {
		previous := s.progress
		if next := s.selectNextBlock(tip); next == nil {
			s.stopDownloader()
		} else if err := s.scanBlock(ctx, next, tip); err != nil {
			return fmt.Errorf("scan external block %s for end anchors: %w", next.Ref(), err)
		}
		if err := s.saveProgress(); err != nil {
			return err
		}
		if s.progress == previous {
			break
		}
		s.published.Store(s.progress)
	}
	return ctx.Err()
}

// saveProgress saves a change of the end anchor at once, so that a restart does not forget it, and other progress in batches.
func (s *Scanner) saveProgress() error {
	isDue := s.End != s.saved.End || s.Scanned.Height >= s.saved.Scanned.Height+maxUnsavedBlocks || time.Since(s.saveTime) >= maxUnsavedDuration
	if s.progress == s.saved || !isDue {
		return nil
	}
	s.saved, s.saveTime = s.progress, time.Now()
	return locateFile[progress](s.config, s.fileName).Write(s.progress)
}

func (s *Scanner) moveTo(block *headertree.Node, epoch quorum.Epoch) {
	s.progress = progress{Scanned: position{block.Hash(), block.Height(), epoch}}
}

// selectNextBlock applies a reorg and the node's epochs to the progress. It returns nil if the scan must wait.
func (s *Scanner) selectNextBlock(tip *headertree.Node) *headertree.Node {
	if tip.Height() < s.Scanned.Height && !s.isScannedChainReplaced(tip) {
		return nil
	}
	scanned := s.findScannedAncestor(tip)
	if scanned.Hash() != s.Scanned.Hash {
		s.moveTo(scanned, s.Scanned.Epoch)
	}
	switch {
	case !s.hasEndAnchor():
		return tip.Ancestor(scanned.Height() + 1)
	case s.hasEnd(s.Scanned.Epoch, s.End):
		s.moveTo(scanned.Parent(), s.Scanned.Epoch+1)
		return scanned // It may end the next epoch too.
	default:
		s.IsEndDeep = tip.Ref().CountConfirmations(scanned.Height()) >= s.config.Network.External.SuperfinalDepth()
		return nil
	}
}

// isScannedChainReplaced tells a shorter chain with more work from a tip that lags, as after a restart.
func (s *Scanner) isScannedChainReplaced(tip *headertree.Node) bool {
	scanned := s.config.Observer.Headers().Get(s.Scanned.Hash)
	return scanned != nil && tip.HasMoreWork(scanned)
}

// findScannedAncestor compares hashes, because tip may be in the downloader's header tree.
func (s *Scanner) findScannedAncestor(tip *headertree.Node) *headertree.Node {
	if ancestor := tip.Ancestor(s.Scanned.Height); ancestor != nil && ancestor.Hash() == s.Scanned.Hash {
		return ancestor
	}
	for node := s.config.Observer.Headers().Get(s.Scanned.Hash); node != nil; node = node.Parent() {
		if ancestor := tip.Ancestor(node.Height()); ancestor != nil && ancestor.Hash() == node.Hash() {
			return ancestor
		}
	}
	return tip.Ancestor(min(tip.Height(), s.Scanned.Height, s.config.Network.External.PinHeight))
}

func (s *Scanner) scanBlock(ctx context.Context, node, tip *headertree.Node) error {
	block, err := s.loadBlock(node)
	if errors.Is(err, errkind.ErrUnavailable) && !s.isOffline && !time.Now().Before(s.downloadRetryTime) {
		block, err = s.downloadBlock(ctx, node, tip)
	}
	if errors.Is(err, errkind.ErrUnavailable) {
		return s.omitIfWaived(node)
	}
	if err != nil {
		return err
	}
	s.moveTo(node, s.Scanned.Epoch)
	end, err := s.findAnchor(ctx, s.listAnchors(block), func(anchor anchorscript.Anchor) bool {
		return anchor.IsEnd() && anchor.Epoch == s.Scanned.Epoch && s.isCertified(anchor)
	})
	if end != nil {
		s.End = end.Checkpoint
	}
	return err
}

func (s *Scanner) omitIfWaived(node *headertree.Node) error {
	if node.Height() > s.waivedHeight.Load() {
		return nil
	}
	if err := s.recordOmission(position{node.Parent().Hash(), node.Height() - 1, s.Scanned.Epoch}); err != nil {
		return err
	}
	s.moveTo(node, s.config.Network.Epochs.Latest().Load().Epoch()) // The block may have ended any earlier epoch.
	return nil
}

// findAnchor returns the first of anchors that matches, or nil.
func (s *Scanner) findAnchor(ctx context.Context, anchors []anchorscript.Anchor, matches func(anchorscript.Anchor) bool) (*anchorscript.Anchor, error) {
	workerCount, isMatch := max(1, runtime.GOMAXPROCS(0)/2), make([]bool, len(anchors))
	for start := 0; start < len(anchors); start += workerCount {
		if !s.isAwaited.Load() {
			workerCount = 1
		}
		batch := isMatch[start:min(start+workerCount, len(anchors))]
		if err := concurrency.RunParallel(ctx, len(batch), workerCount, func(_ context.Context, index int) error {
			batch[index] = matches(anchors[start+index])
			return nil
		}); err != nil {
			return nil, err
		}
		if index := slices.Index(batch, true); index >= 0 {
			return &anchors[start+index], nil
		}
	}
	return nil, nil
}

func (s *Scanner) isCertified(anchor anchorscript.Anchor) bool {
	epoch, err := s.config.Network.Epochs.Get(anchor.Epoch)
	return err == nil && anchor.IsCertifiedBy(epoch)
}

// loadBlock returns the transactions with anchors, or errkind.ErrUnavailable if the observer does not hold the block.
func (s *Scanner) loadBlock(node *headertree.Node) (*wire.MsgBlock, error) {
	return s.config.Observer.FilterBlock(node.Hash(), func(script []byte) bool {
		_, isAnchor := s.codec.DecodeScript(script)
		return isAnchor
	})
}

func (s *Scanner) listAnchors(block *wire.MsgBlock) (anchors []anchorscript.Anchor) {
	for _, transaction := range block.Transactions {
		for _, output := range transaction.TxOut {
			if anchor, isAnchor := s.codec.DecodeScript(output.PkScript); isAnchor {
				anchors = append(anchors, anchor)
			}
		}
	}
	return anchors
}

func (s *Scanner) startDownloader() (err error) {
	if s.downloader == nil {
		s.downloader, err = chainreader.Start(chainreader.Config{
			Params: s.config.Network.ExternalParams, Peers: s.config.Peers, Name: "end-scan", Logger: s.config.Logger,
		})
	}
	return err
}

func (s *Scanner) stopDownloader() {
	if s.downloader != nil {
		s.downloader.Stop()
		s.downloader, s.downloaded = nil, nil
	}
}

func (s *Scanner) downloadBlock(ctx context.Context, node, tip *headertree.Node) (_ *wire.MsgBlock, err error) {
	if err := s.startDownloader(); err != nil {
		return nil, err
	}
	if len(s.downloaded) == 0 || *s.downloaded[0].Hash() != node.Hash() {
		if _, s.downloaded, err = s.downloader.FetchBatch(ctx, node.Parent(), tip); len(s.downloaded) == 0 {
			if _, err = s.downloader.WaitForHeaders(ctx); err == nil { // The peers may not have been connected.
				_, s.downloaded, err = s.downloader.FetchBatch(ctx, node.Parent(), tip)
			}
		}
	}
	if len(s.downloaded) == 0 {
		s.config.Logger.Warn("cannot search an external block for end anchors", "height", node.Height(), "error", err)
		s.downloadRetryTime = time.Now().Add(downloadRetryInterval)
		return nil, err
	}
	block := s.downloaded[0]
	s.downloaded = s.downloaded[1:]
	return block.MsgBlock(), nil
}
