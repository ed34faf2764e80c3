package simplex

import (
	"maps"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// maxDeliveries bounds the incomplete Deliver effects.
	maxDeliveries = 4
	// retainedBlocks is how many delivered blocks stay in memory for peers that fetch by digest.
	retainedBlocks = 16
	// maxUndeliveredBlocks bounds the finalized blocks that must be retained. Above it, voting pauses.
	maxUndeliveredBlocks = 64
	// maxBufferedBlocks bounds those that are retained although peers serve them.
	maxBufferedBlocks = 256
	// syncDelay gives shards and the fetch by digest time to fill a gap before the Syncer does.
	syncDelay = 200 * time.Millisecond
)

type deliveryState struct {
	// queuedHeight is the last height in a Deliver, and deliveredHeight that in a complete one.
	queuedHeight, deliveredHeight protocol.Height
	incompleteCount               int
	// missingBlock is the highest finalized block above queuedHeight that is not held, or zero.
	missingBlock BlockRef
	// syncAt is when the Syncer starts, while there is a missingBlock.
	syncAt               time.Duration
	lowestRetainedHeight protocol.Height
	// prunedView is the finalized view at the last pruneState.
	prunedView View
}

// deliverBlocks queues the finalized blocks in order, from the Syncer and from memory.
func (m *Machine) deliverBlocks() {
	d := &m.delivery
	for d.incompleteCount < maxDeliveries {
		segment := m.syncer.TakeSegment(d.queuedHeight + 1)
		if segment == nil {
			break
		}
		// Otherwise a validator that gets its blocks only from segments would never learn the leader.
		if header := segment.Headers[0]; header.View <= m.finalized.View {
			m.succession.recordLeader(header)
		}
		m.queueSegment(segment)
	}
	segment, missing := m.collectFinalized()
	if d.missingBlock.Height == 0 {
		d.syncAt = m.now + syncDelay
	}
	d.missingBlock = missing
	// A queued segment would start its syncs without the blocks that are finalized while it waits.
	if segment != nil && d.incompleteCount == 0 {
		m.queueSegment(segment)
	}
	if missing.Height > 0 && m.isDue(d.syncAt) {
		m.wakeAt(m.syncer.RequestSegments(m.now, d.queuedHeight+1, missing.Height, func(peer int, request *SegmentRequest) {
			m.emit(Send{quorum.ValidatorIndex(peer), request})
		}))
	}
	if d.prunedView != m.finalized.View {
		m.pruneState()
	}
}

// collectFinalized returns all finalized blocks above queuedHeight, or else the highest missing one.
func (m *Machine) collectFinalized() (*Segment, BlockRef) {
	if m.finalized.Height <= m.delivery.queuedHeight {
		return nil, BlockRef{}
	}
	segment := &Segment{Finalization: m.finalized}
	for ref := m.finalized.BlockRef; ref.Height > m.delivery.queuedHeight; {
		block := m.findCertifiedBlock(ref)
		if block == nil {
			return nil, ref
		}
		segment.Headers, segment.Payloads = append(segment.Headers, block.Header), append(segment.Payloads, block.Payload)
		ref = block.Header.Parent
	}
	slices.Reverse(segment.Headers)
	slices.Reverse(segment.Payloads)
	return segment, BlockRef{}
}

func (m *Machine) queueSegment(segment *Segment) {
	m.delivery.queuedHeight = segment.LastHeight()
	m.delivery.incompleteCount++
	m.emit(Deliver{segment})
}

func (m *Machine) handleDelivered(height protocol.Height) {
	m.delivery.deliveredHeight = max(m.delivery.deliveredHeight, height)
	m.delivery.incompleteCount--
	m.scheduleRules()
}

func (m *Machine) handleSkipped(height protocol.Height) {
	if d := &m.delivery; height > d.queuedHeight {
		d.queuedHeight, d.deliveredHeight = height, height
		m.scheduleRules()
	}
}

func (m *Machine) handleSegment(from quorum.ValidatorIndex, segment *Segment) {
	if m.syncer.AddSegment(int(from), segment) != nil {
		m.banPeer(from)
	}
	m.scheduleRules()
}

// getArchivedHeight returns a finalized height up to which a correct validator serves segments.
func (m *Machine) getArchivedHeight() protocol.Height {
	// A group of this size is larger than f, and has a member in every quorum.
	claimCount := m.set.Size() - m.set.Quorum() + 1
	return min(m.finalized.Height, max(m.delivery.deliveredHeight, m.syncer.getHeightClaimedBy(claimCount)))
}

func (m *Machine) isDeliveryBehind() bool {
	return m.finalized.Height > m.delivery.deliveredHeight+maxUndeliveredBlocks &&
		m.finalized.Height > m.getArchivedHeight()+maxUndeliveredBlocks
}

// findLowestBufferedHeight returns the height from which undelivered blocks wait for the segment below them. If they were
// dropped instead, a validator whose segments take longer than retainedBlocks block intervals would never close its gap.
func (m *Machine) findLowestBufferedHeight() protocol.Height {
	lowestHeight := max(m.delivery.queuedHeight+1, subtractOrZero(m.finalized.Height, maxBufferedBlocks))
	byteCount := 0
	for ref, block := range m.blocks {
		if ref.Height >= lowestHeight {
			byteCount += len(block.Payload)
		}
	}
	if byteCount > maxUndeliveredBlocks*m.maxContentBytes {
		return m.finalized.Height
	}
	return lowestHeight
}

// pruneState drops old rounds and blocks. The log keeps the highest finalization, which forbids
// votes in the views whose records are deleted.
func (m *Machine) pruneState() {
	d := &m.delivery
	d.prunedView, d.lowestRetainedHeight = m.finalized.View, subtractOrZero(m.getArchivedHeight(), retainedBlocks)
	maps.DeleteFunc(m.rounds, func(view View, _ *round) bool { return view < m.getLowestView() })
	lowestHeight := min(d.lowestRetainedHeight, m.findLowestBufferedHeight())
	maps.DeleteFunc(m.blocks, func(ref BlockRef, _ *Block) bool { return ref.Height < lowestHeight })
	m.log.obsoleteBelow = m.finalized.View
	for ref := range m.blocks {
		m.log.obsoleteBelow = min(m.log.obsoleteBelow, ref.View)
	}
}
