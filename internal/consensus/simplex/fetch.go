package simplex

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/quorum"
)

const (
	// fetchDelay precedes the first request for an item, which is usually in transit already.
	// It doubles with each attempt, up to the retry interval.
	fetchDelay = 40 * time.Millisecond
	// maxFetchFanout bounds the peers that one attempt asks. Attempt k asks k peers.
	maxFetchFanout = 4
)

// missingItem is a certified block, or else the certificates from firstView on.
type missingItem struct {
	block     BlockRef
	firstView View
}

type fetchAttempt struct {
	item    missingItem
	fanout  int
	retryAt time.Duration
}

type fetchState struct {
	attempts []fetchAttempt
	// lastParent is the parent of the last fetched block. It is older still, so it is not in transit.
	lastParent BlockRef
}

// listMissingItems returns what this validator needs to propose, vote, leave its view and deliver.
func (m *Machine) listMissingItems() []missingItem {
	var items []missingItem
	addBlock := func(ref BlockRef) {
		if _, found := m.findParentPayload(ref); !found && !slices.Contains(items, missingItem{block: ref}) {
			items = append(items, missingItem{block: ref})
		}
	}
	addBlock(m.notarized.BlockRef)
	if ref := m.delivery.missingBlock; ref.Height >= m.delivery.lowestRetainedHeight {
		addBlock(ref)
	}
	r := m.getRound(m.view)
	if r.hasTimedOut {
		items = append(items, missingItem{firstView: m.view})
	}
	if len(r.candidates) == 0 || r.candidates[0].Header.Parent.View < m.finalized.View {
		return items
	}
	header := r.candidates[0].Header
	if view := m.findMissingNullification(header); view != 0 {
		items = append(items, missingItem{firstView: view})
	}
	if m.isNotarized(header.Parent) {
		addBlock(header.Parent)
	} else if header.Parent.View > m.finalized.View {
		items = append(items, missingItem{firstView: header.Parent.View})
	}
	return items
}

func (m *Machine) fetchMissing() {
	var attempts []fetchAttempt
	for _, item := range m.listMissingItems() {
		attempt := fetchAttempt{item: item, retryAt: m.now + fetchDelay}
		if index := m.fetch.findAttempt(item); index >= 0 {
			attempt = m.fetch.attempts[index]
		} else if item == (missingItem{block: m.fetch.lastParent}) {
			attempt.retryAt = m.now
		}
		if attempt.retryAt <= m.now {
			attempt.fanout = min(attempt.fanout+1, maxFetchFanout)
			attempt.retryAt = m.now + min(fetchDelay<<attempt.fanout, m.timing.getRetryInterval())
			m.sendRequests(attempt)
		}
		m.wakeAt(attempt.retryAt)
		attempts = append(attempts, attempt)
	}
	m.fetch.attempts = attempts
}

func (f *fetchState) findAttempt(item missingItem) int {
	return slices.IndexFunc(f.attempts, func(attempt fetchAttempt) bool { return attempt.item == item })
}

// sendRequests prefers peers that vote and are past the item's view. The last request of a full
// fanout goes to any peer, because that knowledge may be stale.
func (m *Machine) sendRequests(attempt fetchAttempt) {
	var request Message = &BlockRequest{attempt.item.block}
	lowestView := attempt.item.block.View
	if view := attempt.item.firstView; view != 0 {
		request, lowestView = &CertificateRequest{view}, view+1
		// The leader holds every certificate that its proposal needs.
		if leader := m.leaders.getLeader(m.view); view < m.view && leader != m.self {
			m.emit(Send{leader, request})
		}
	}
	for index := range attempt.fanout {
		m.sendToRandomPeer(request, func(peer quorum.ValidatorIndex) bool {
			return index == maxFetchFanout-1 || (m.peers[peer].view >= lowestView && !m.leaders.records[peer].isSilent)
		})
	}
}

// handleFetchedBlock accepts a block only if its digest is one that a certificate covers.
func (m *Machine) handleFetchedBlock(block *Block) {
	if ref := block.Header.ComputeRef(); m.fetch.findAttempt(missingItem{block: ref}) >= 0 || m.isNotarized(ref) {
		m.fetch.lastParent = block.Header.Parent
		m.logBlock(ref, block)
	}
}

func (m *Machine) serveBlock(from quorum.ValidatorIndex, request *BlockRequest) {
	if block := m.blocks[request.Ref]; block != nil && m.reserveReply(from, len(block.Payload)) {
		m.emit(Send{from, block})
	}
}

func (m *Machine) serveCertificates(from quorum.ValidatorIndex, request *CertificateRequest) {
	if !m.reserveReply(from, 0) {
		return
	}
	certificates := m.listLatestCertificates()
	for view := max(request.FirstView, m.finalized.View+1); view < m.view && len(certificates)+2 <= maxMessageCertificates; view++ {
		for _, kind := range []VoteKind{Notarize, Nullify} {
			if certificate := m.getCertificate(kind, view); certificate != nil {
				certificates = append(certificates, certificate)
			}
		}
	}
	m.emit(Send{from, m.buildUpdate(certificates, nil)})
}
