package endscan

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/node/external"
	"github.com/pinchain/pinchain/internal/node/external/headertree"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/watch"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/anchorscript"
)

// indexStallTimeout bounds the wait of a starting node for the next announced block. Peers that serve none
// then count as unreachable ones, for which the node does not wait either.
const indexStallTimeout = 20 * time.Second

// startup decides when a started node first answers: once the blocks that became deep while it was
// stopped hold no end that it lacks. Anyone can delay the scan with uncertified anchors, so a node
// waits neither for the blocks that it saw before it stopped, nor for those that follow its start.
type startup struct {
	// hasCaughtUp is set at the first success of CheckEpochs, so that a slow scan never interrupts a working node.
	// A success before the first announcement or during a stalled download does not count, because missing blocks may hold an end.
	hasCaughtUp atomic.Bool
	// answered is the highest deep block at which the node has answered, or zero. Before
	// hasCaughtUp, checkMissedBlocks advances it over blocks without an end that the node lacks.
	answered watch.Value[position]

	mutex sync.Mutex
	// target is the highest deep block at the time when the observer reached the tip of its peers, or nil.
	target *headertree.Node
	// announcedHeight is the highest recent observer.Status.AnnouncedHeight, last seen at announcedTime.
	// maxAnnouncedHeight is the highest since the start.
	announcedHeight, maxAnnouncedHeight external.Height
	announcedTime                       time.Time
	// indexedHeight has not changed since indexedTime, which is zero unless many announced blocks are above it.
	indexedHeight external.Height
	indexedTime   time.Time
}

// CheckEpochs returns an error that wraps errkind.ErrUnavailable while a node that is otherwise current must not answer.
func (s *Scanner) CheckEpochs() error {
	published := s.published.Load()
	if err := s.checkEnd(published); err != nil || s.hasCaughtUp.Load() {
		return err
	}
	status := s.config.Observer.GetStatus()
	target, isStalled := s.selectTarget(status)
	if target == nil || !s.coversBlock(s.answered.Load(), target) && !s.hasPassed(published, target) {
		return errkind.Unavailablef("this node has searched for changes of validators up to external block %d of %d", published.Scanned.Height, status.HeaderHeight)
	}
	if !isStalled {
		s.hasCaughtUp.Store(true)
	}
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

// selectTarget returns nil while the observer has not reached the tip of its peers.
func (s *Scanner) selectTarget(status observer.Status) (_ *headertree.Node, isStalled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if status.Tip.Height == 0 && time.Since(s.startTime) < firstTipTimeout || s.isIndexingChain(status) {
		s.target = nil
	} else if tip := s.config.Observer.Headers().Get(status.Tip.Hash); s.target == nil || s.target.Height() == 0 || !tip.Contains(s.target) {
		s.target = s.findDeepBlock(tip)
	}
	s.maxAnnouncedHeight = max(s.maxAnnouncedHeight, status.AnnouncedHeight)
	return s.target, status.Tip.Height == 0 || s.maxAnnouncedHeight > max(status.Tip.Height, s.config.GetPinHeight())+maxUnindexedBlocks
}

// findDeepBlock returns the highest block in which an end anchor is deep under tip, or else the genesis block.
func (s *Scanner) findDeepBlock(tip *headertree.Node) *headertree.Node {
	return tip.Ancestor(tip.Height() - min(tip.Height(), external.Height(s.config.Network.External.SuperfinalDepth()-1)))
}

// isIndexingChain reports whether a connected peer has announced many blocks above the tip, and they arrive. Neither a branch
// that forks below the tip nor stored headers count, because their bodies may be invalid or never arrive.
func (s *Scanner) isIndexingChain(status observer.Status) bool {
	height := max(status.Tip.Height, s.config.GetPinHeight())
	// An announcement outlasts a short disconnection.
	if status.AnnouncedHeight >= s.announcedHeight || time.Since(s.announcedTime) >= indexStallTimeout {
		s.announcedHeight, s.announcedTime = status.AnnouncedHeight, time.Now()
	}
	if s.announcedHeight <= height+maxUnindexedBlocks {
		s.indexedTime = time.Time{}
		return false
	}
	if s.indexedTime.IsZero() || height != s.indexedHeight {
		s.indexedHeight, s.indexedTime = height, time.Now()
	}
	return time.Since(s.indexedTime) < indexStallTimeout
}

// trackAnsweredBlocks runs beside the scan, which may spend many seconds in one block.
func (s *Scanner) trackAnsweredBlocks(ctx context.Context) error {
	for concurrency.Sleep(ctx, retryInterval) {
		if !s.hasCaughtUp.Load() {
			s.selectTarget(s.config.Observer.GetStatus()) // It records the announcements that precede the first CheckEpochs.
		}
		if err := s.advanceAnswered(ctx, s.config.Observer.Tip().Load()); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *Scanner) advanceAnswered(ctx context.Context, tip *headertree.Node) error {
	deep := s.findDeepBlock(tip)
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
