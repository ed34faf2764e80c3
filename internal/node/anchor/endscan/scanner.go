// Package endscan compares a node's epochs with the end anchors on the external chain. Retired keys can sign a history
// without the change that retired them, and only the external chain shows this to a node that has not seen the change.
//
// The scan finds the earliest certified end anchor of one epoch after another. It stays at one until the node has that
// end, and the node must not answer while that anchor is deep.
//
// A snapshot skips external blocks, and so does the scan. It downloads them only if it then meets an anchor of a later
// epoch that it cannot verify, as every current anchor is for a node on a false history.
package endscan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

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
	// retryInterval separates two steps while the tip does not change.
	retryInterval = 200 * time.Millisecond
	// maxUnsavedBlocks bounds the scanned blocks that the file does not reflect.
	maxUnsavedBlocks = 256
	// maxUnsavedDuration bounds the work that a restart repeats.
	maxUnsavedDuration = 5 * time.Second
	// errorLogInterval exceeds the time in which a returning node normally learns the changes that it missed.
	errorLogInterval = 30 * time.Second
	// downloadRetryInterval follows a skipped block that no external peer delivered.
	downloadRetryInterval = 10 * time.Minute
)

// ErrEpochEnded means that a deep anchor ends an epoch in a way that the node does not know.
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

// Scanner runs for the lifetime of a node. Only CheckEpochs and CheckEnd may be called beside Run.
type Scanner struct {
	config    Config
	codec     anchorscript.Codec
	startTime time.Time

	progress
	savedHeight bitcoin.Height
	saveTime    time.Time
	// downloader is set while skipped blocks are scanned.
	downloader        *chainreader.Reader
	downloadRetryTime time.Time
	// downloaded has the blocks of the last batch that are not yet scanned.
	downloaded []*btcutil.Block

	published watch.Value[progress]
	startup
}

// Open loads the progress.
func Open(config Config) (*Scanner, error) {
	s := &Scanner{config: config, codec: anchorscript.NewCodec(config.Network), startTime: time.Now()}
	pin := config.Network.External.Pin()
	s.Scanned = position{Hash: pin.Hash, Height: pin.Height}
	var answered position
	if err := errors.Join(loadRecord(config, progressFileName, &s.progress), loadRecord(config, answeredFileName, &answered)); err != nil {
		return nil, err
	}
	s.published.Store(s.progress)
	s.answered.Store(answered)
	return s, nil
}

// CheckEnd is CheckEpochs without the wait for the scan.
func (s *Scanner) CheckEnd() error { return s.checkEnd(s.published.Load()) }

func (s *Scanner) checkEnd(p progress) error {
	if !p.IsEndDeep || s.hasEnd(p.Scanned.Epoch, p.End) {
		return nil
	}
	return errkind.Unavailablef("%w: epoch %d ended with block %d (%s), by the anchor at external height %d",
		ErrEpochEnded, p.Scanned.Epoch, p.End.Height, p.End.BlockHash, p.Scanned.Height)
}

func (s *Scanner) hasEnd(epoch quorum.Epoch, end protocol.Checkpoint) bool {
	next, err := s.config.Network.Epochs.Get(epoch + 1)
	return err == nil && next.ParentCheckpoint.Checkpoint == end
}

// Run scans until ctx ends or a local failure occurs.
func (s *Scanner) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.followTip(ctx) })
	group.Go(func() error { return s.trackAnsweredBlocks(ctx) })
	return group.Wait()
}

func (s *Scanner) followTip(ctx context.Context) error {
	defer s.stopDownloader()
	for logTime := time.Now().Add(errorLogInterval); ; {
		tip, changed := s.config.Observer.Tip().Watch()
		if err := s.ScanChain(ctx, tip); err != nil {
			return err
		}
		if err := s.CheckEnd(); err == nil {
			logTime = time.Now().Add(errorLogInterval)
		} else if time.Now().After(logTime) {
			logTime = time.Now().Add(errorLogInterval)
			s.config.Logger.Error("not answering clients, because no peer supplies an anchored change: name a current validator in validators.seed_addresses", "error", err)
		}
		select {
		case <-changed:
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// ScanPeerChain is ScanChain for the tip of the external peers, whose blocks it downloads.
func (s *Scanner) ScanPeerChain(ctx context.Context) (err error) {
	if s.downloader, err = s.connectPeers(); err != nil {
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
	return s.Scanned.Epoch, s.End, s.checkEnd(s.progress)
}

// ScanChain advances to tip, or to an end anchor whose end the node lacks.
func (s *Scanner) ScanChain(ctx context.Context, tip *headertree.Node) error {
	for ctx.Err() == nil {
		previous := s.progress
		if next := s.selectNextBlock(tip); next == nil {
			s.stopDownloader()
		} else if err := s.scanBlock(ctx, next, tip); err != nil {
			return fmt.Errorf("scan external block %s for end anchors: %w", next.Ref(), err)
		}
		if s.progress == previous {
			break
		}
		if s.IsEndDeep != previous.IsEndDeep || s.Scanned.Height >= s.savedHeight+maxUnsavedBlocks || time.Since(s.saveTime) >= maxUnsavedDuration {
			if err := saveRecord(s.config, progressFileName, s.progress); err != nil {
				return err
			}
			s.savedHeight, s.saveTime = s.Scanned.Height, time.Now()
		}
		s.published.Store(s.progress)
	}
	return ctx.Err()
}

// selectNextBlock applies a reorg and the node's epochs to the progress. It returns nil if the scan must wait.
func (s *Scanner) selectNextBlock(tip *headertree.Node) *headertree.Node {
	if tip.Height() < s.Scanned.Height {
		return nil
	}
	scanned := s.findScannedAncestor(tip)
	if scanned.Hash() != s.Scanned.Hash {
		s.moveTo(position{scanned.Hash(), scanned.Height(), s.Scanned.Epoch})
	}
	switch {
	case s.End == protocol.Checkpoint{}:
		return tip.Ancestor(scanned.Height() + 1)
	case s.hasEnd(s.Scanned.Epoch, s.End):
		s.moveTo(position{scanned.Hash(), scanned.Height(), s.Scanned.Epoch + 1})
		return scanned // It may end the next epoch too.
	default:
		s.IsEndDeep = tip.Ref().CountConfirmations(scanned.Height()) >= s.config.Network.External.SuperfinalDepth()
		return nil
	}
}

// findScannedAncestor compares hashes, because tip may be in the downloader's header tree.
func (s *Scanner) findScannedAncestor(tip *headertree.Node) *headertree.Node {
	if ancestor := tip.Ancestor(s.Scanned.Height); ancestor.Hash() == s.Scanned.Hash {
		return ancestor
	}
	for node := s.config.Observer.Headers().Get(s.Scanned.Hash); node != nil; node = node.Parent() {
		if ancestor := tip.Ancestor(node.Height()); ancestor.Hash() == node.Hash() {
			return ancestor
		}
	}
	return tip.Ancestor(min(s.Scanned.Height, s.config.Network.External.PinHeight))
}

func (s *Scanner) scanBlock(ctx context.Context, node, tip *headertree.Node) error {
	block, err := s.loadBlock(node)
	if errors.Is(err, errkind.ErrUnavailable) && s.downloader != nil {
		block, err = s.downloadBlock(ctx, node, tip)
	}
	if errors.Is(err, errkind.ErrUnavailable) {
		s.BeforeGap = cmp.Or(s.BeforeGap, s.Scanned)
		s.moveTo(position{node.Hash(), node.Height(), s.config.Network.Epochs.Latest().Load().Epoch()})
		return nil
	}
	if err != nil {
		return err
	}
	s.moveTo(position{node.Hash(), node.Height(), s.Scanned.Epoch})
	anchors := s.listAnchors(block)
	if s.BeforeGap != (position{}) && time.Now().After(s.downloadRetryTime) {
		unverifiable, err := s.findAnchor(ctx, anchors, func(anchor anchorscript.Anchor) bool {
			return anchor.Epoch > s.BeforeGap.Epoch && !s.isCertified(anchor)
		})
		if err != nil {
			return err
		}
		if unverifiable != nil {
			return s.startDownloader()
		}
	}
	end, err := s.findAnchor(ctx, anchors, func(anchor anchorscript.Anchor) bool {
		return anchor.IsEnd() && anchor.Epoch == s.Scanned.Epoch && s.isCertified(anchor)
	})
	if end != nil {
		s.End = end.Checkpoint
	}
	return err
}

// findAnchor returns the first of anchors that matches, or nil. It takes one core from a node that answers, and otherwise half of them.
func (s *Scanner) findAnchor(ctx context.Context, anchors []anchorscript.Anchor, matches func(anchorscript.Anchor) bool) (*anchorscript.Anchor, error) {
	workerCount, isMatch := max(1, runtime.GOMAXPROCS(0)/2), make([]bool, len(anchors))
	for start := 0; start < len(anchors); start += workerCount {
		if s.hasCaughtUp.Load() {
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
	s.config.Logger.Warn("an anchor is not from a known epoch; searching the skipped external blocks for a change of validators",
		"anchor_height", s.Scanned.Height, "first_skipped_height", s.BeforeGap.Height+1)
	s.progress = progress{Scanned: s.BeforeGap}
	s.downloader, err = s.connectPeers()
	return err
}

func (s *Scanner) connectPeers() (*chainreader.Reader, error) {
	return chainreader.Start(chainreader.Config{
		Params: s.config.Network.ExternalParams, Peers: s.config.Peers, Name: "end-scan", Logger: s.config.Logger,
	})
}

func (s *Scanner) stopDownloader() {
	if s.downloader != nil {
		s.downloader.Stop()
		s.downloader, s.downloaded = nil, nil
	}
}

func (s *Scanner) downloadBlock(ctx context.Context, node, tip *headertree.Node) (_ *wire.MsgBlock, err error) {
	if len(s.downloaded) == 0 || *s.downloaded[0].Hash() != node.Hash() {
		if _, s.downloaded, err = s.downloader.FetchBatch(ctx, node.Parent(), tip); len(s.downloaded) == 0 {
			if _, err = s.downloader.WaitForHeaders(ctx); err == nil { // The peers may not have been connected.
				_, s.downloaded, err = s.downloader.FetchBatch(ctx, node.Parent(), tip)
			}
		}
	}
	if len(s.downloaded) == 0 {
		s.config.Logger.Warn("cannot search the skipped external blocks", "error", err)
		s.stopDownloader()
		s.downloadRetryTime = time.Now().Add(downloadRetryInterval)
		return nil, err
	}
	block := s.downloaded[0]
	s.downloaded = s.downloaded[1:]
	return block.MsgBlock(), nil
}
