package endscan

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
)

const (
	// firstTipTimeout bounds the wait of a starting node for every external peer to announce its chain.
	// It includes the redial 6.3 s after the start, which reaches a peer that was unreachable for the first 5 s.
	firstTipTimeout = 8 * time.Second
	// indexStallTimeout bounds the wait of a starting node for the next announced block. Peers that serve none
	// then count as unreachable ones, for which the node does not wait either.
	indexStallTimeout = 20 * time.Second
)

// startup decides when a started node answers: once the blocks that became deep while it was stopped hold no end
// that it lacks. Any external peer may be the only one that has them, so the node waits once for the chain of each.
// Anyone can delay the scan with uncertified anchors, so a node waits neither for the blocks that it saw
// before it stopped, nor for those that a peer announces after that wait.
type startup struct {
	// hasCaughtUp is set at a success of CheckEpochs, so that a slow scan never interrupts a working node. Only a
	// download that is not done clears it. It changes under mutex.
	hasCaughtUp atomic.Bool
	// answered is the highest deep block at which the node has answered, or zero. Without
	// hasCaughtUp, checkMissedBlocks advances it over blocks without an end that the node lacks.
	answered watch.Value[position]

	mutex sync.Mutex
	// downloads has one element for each of observer.Status.PeerChains.
	downloads []initialDownload
	// targetHeight is the highest initialDownload.indexedHeight.
	targetHeight bitcoin.Height
}

// initialDownload is the observer's progress through the deep blocks of one peer's chain after a start.
type initialDownload struct {
	// indexedHeight is the highest of them that the observer's tip has contained.
	indexedHeight bitcoin.Height
	// connectedBlocks has the highest observer.PeerChain.ConnectedBlock of each branch.
	connectedBlocks []*headertree.Node
	// downloadedHeight is the highest observer.PeerChain.DownloadedHeight.
	downloadedHeight bitcoin.Height
	// progressTime is when connectedBlocks or downloadedHeight last changed, or blocks became missing. It is zero while none is missing.
	progressTime time.Time
	// The peer's chain grows, so the download has rounds. The current one ends at roundEndHeight, and began with roundBlockCount missing blocks.
	roundEndHeight, roundBlockCount bitcoin.Height
	// isGrowing is set if roundBlockCount exceeds that of the previous round, and hasPeaked once such a rise has ended.
	isGrowing, hasPeaked bool
	isDone               bool
}

// startRound continues the download while its backlog rises, as it does from a peer that is catching up, and then while it falls.
// Delayed bodies of a growing chain leave a backlog forever, so the download also ends if that is constant or peaks a second time.
func (d *initialDownload) startRound(endHeight, missingCount bitcoin.Height) {
	isPeak := d.isGrowing && missingCount <= d.roundBlockCount
	isConstant := !d.isGrowing && missingCount == d.roundBlockCount
	d.isDone = missingCount == 0 || isConstant || isPeak && d.hasPeaked
	d.isGrowing, d.hasPeaked = d.roundBlockCount > 0 && missingCount > d.roundBlockCount, d.hasPeaked || isPeak
	d.roundEndHeight, d.roundBlockCount = endHeight, missingCount
}

// recordConnectedBlock reports whether block is new, so that a peer cannot renew its timeout by alternating between branches.
func (d *initialDownload) recordConnectedBlock(block *headertree.Node) bool {
	if slices.ContainsFunc(d.connectedBlocks, func(known *headertree.Node) bool { return known.Contains(block) }) {
		return false
	}
	d.connectedBlocks = append(slices.DeleteFunc(d.connectedBlocks, block.Contains), block)
	return true
}

// recordProgress takes the highest deep block of chain.
func (d *initialDownload) recordProgress(chain observer.PeerChain, deep, tip *headertree.Node) {
	indexedHeight, missingCount := headertree.FindFork(tip, deep).Height(), bitcoin.Height(0)
	if chain.Tip.HasMoreWork(tip) {
		missingCount = deep.Height() - indexedHeight
	}
	if chain.IsComplete && (missingCount == 0 || indexedHeight >= d.roundEndHeight) {
		d.startRound(deep.Height(), missingCount)
	}
	if missingCount == 0 || d.isDone {
		d.progressTime = time.Time{}
	} else if d.recordConnectedBlock(chain.ConnectedBlock) || chain.DownloadedHeight > d.downloadedHeight || d.progressTime.IsZero() {
		d.progressTime = time.Now()
	}
	d.indexedHeight, d.downloadedHeight = max(d.indexedHeight, indexedHeight), max(d.downloadedHeight, chain.DownloadedHeight)
}

// scanTarget is what a starting node must scan before it answers.
type scanTarget struct {
	// block is the last block to scan of those that the observer has.
	block *headertree.Node
	// isWaiting is set while further blocks are expected, and isProvisional also after the timeout for them.
	isWaiting, isProvisional bool
}

// CheckEpochs returns an error that wraps errkind.ErrUnavailable while a node that is otherwise current must not answer.
func (s *Scanner) CheckEpochs() error {
	published := s.published.Load()
	if err := s.checkEnd(published); err != nil || s.hasCaughtUp.Load() {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := s.config.Observer.GetStatus()
	target := s.selectTarget(status)
	if target.isWaiting || !s.coversBlock(s.answered.Load(), target.block) && !s.hasPassed(published, target.block) {
		return errkind.Unavailablef("this node has searched for changes of validators up to external block %d of %d, and %d of %d external peers are connected",
			published.Scanned.Height, status.HeaderHeight, status.PeerCount, len(status.PeerChains))
	}
	s.hasCaughtUp.Store(!target.isProvisional)
	return nil
}

// hasPassed reports whether the scan has left no end undecided up to the height of target.
func (s *Scanner) hasPassed(p progress, target *headertree.Node) bool {
	return p.Scanned.Height > target.Height() || p.Scanned.Height == target.Height() && (p.End == protocol.Checkpoint{} || s.hasEnd(p.Scanned.Epoch, p.End))
}

func (s *Scanner) coversBlock(last position, block *headertree.Node) bool {
	node := s.config.Observer.Headers().Get(last.Hash)
	return node != nil && node.Contains(block)
}

// selectTarget advances the downloads. The caller has held s.mutex since it read status.
func (s *Scanner) selectTarget(status observer.Status) scanTarget {
	if s.downloads == nil {
		s.downloads = make([]initialDownload, len(status.PeerChains))
	}
	tip, previousHeight := s.config.Observer.Headers().Get(status.Tip.Hash), s.targetHeight
	target := scanTarget{isProvisional: tip.Height() == 0}
	for index, chain := range status.PeerChains {
		download := &s.downloads[index]
		if download.isDone {
			continue
		}
		download.recordProgress(chain, s.findDeepBlock(chain.Tip), tip)
		s.targetHeight = max(s.targetHeight, download.indexedHeight)
		hasMissingBlocks := !download.progressTime.IsZero()
		target.isProvisional = target.isProvisional || hasMissingBlocks
		if !chain.IsComplete && time.Since(s.startTime) < firstTipTimeout || hasMissingBlocks && time.Since(download.progressTime) < indexStallTimeout {
			target.isWaiting = true
		}
	}
	if target.isProvisional || s.targetHeight > previousHeight {
		s.hasCaughtUp.Store(false)
	}
	target.block = tip.Ancestor(min(tip.Height(), s.targetHeight))
	return target
}

// findDeepBlock returns the highest block in which an end anchor is deep under tip, or else the genesis block.
func (s *Scanner) findDeepBlock(tip *headertree.Node) *headertree.Node {
	return tip.Ancestor(tip.Height() - min(tip.Height(), bitcoin.Height(s.config.Network.External.SuperfinalDepth()-1)))
}

// trackAnsweredBlocks runs beside the scan, which may spend many seconds in one block.
func (s *Scanner) trackAnsweredBlocks(ctx context.Context) error {
	for concurrency.Sleep(ctx, retryInterval) {
		if err := s.advanceAnswered(ctx, s.config.Observer.Tip().Load()); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// advanceAnswered first applies the announcements that led to tip, so that it takes no missed block for an answered one.
func (s *Scanner) advanceAnswered(ctx context.Context, tip *headertree.Node) error {
	s.mutex.Lock()
	target := s.selectTarget(s.config.Observer.GetStatus())
	s.mutex.Unlock()
	deep := s.findDeepBlock(tip)
	if target.block.Height() > deep.Height() { // Headers above tip make it deep.
		deep = target.block
	}
	if s.coversBlock(s.answered.Load(), deep) || errors.Is(s.CheckEnd(), ErrEpochEnded) {
		return nil
	}
	if !s.hasCaughtUp.Load() {
		return s.checkMissedBlocks(ctx, deep)
	}
	answered := position{deep.Hash(), deep.Height(), s.published.Load().Scanned.Epoch}
	s.answered.Store(answered)
	return saveRecord(s.config, answeredFileName, answered)
}

// checkMissedBlocks stops before a block that is not held, or that has a certified end that the node lacks. The scan then decides.
func (s *Scanner) checkMissedBlocks(ctx context.Context, deep *headertree.Node) error {
	answered := s.answered.Load()
	last := s.config.Observer.Headers().Get(answered.Hash)
	if last == nil {
		return nil
	}
	for _, node := range headertree.ListPath(headertree.FindFork(last, deep), deep) {
		block, err := s.loadBlock(node)
		if errors.Is(err, errkind.ErrUnavailable) || s.hasCaughtUp.Load() {
			return nil
		} else if err != nil {
			return err
		}
		missing, err := s.findAnchor(ctx, s.listAnchors(block), func(anchor anchorscript.Anchor) bool {
			return anchor.IsEnd() && anchor.Epoch >= answered.Epoch && !s.hasEnd(anchor.Epoch, anchor.Checkpoint) && s.isCertified(anchor)
		})
		if err != nil || missing != nil {
			return err
		}
		s.answered.Store(position{node.Hash(), node.Height(), answered.Epoch})
	}
	return nil
}
