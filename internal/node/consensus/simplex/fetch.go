package simplex

import (
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// fetchDelay precedes the first request for a block, which is usually in transit already.
	// It doubles with each attempt, up to retryInterval.
	fetchDelay = 40 * time.Millisecond
	// maxFetchFanout bounds the peers that one attempt asks. Attempt k asks k peers.
	maxFetchFanout = 4
)

type fetchAttempt struct {
	ref     BlockRef
	fanout  int
	retryAt time.Duration
}

type fetchState struct {
	attempts []fetchAttempt
	// lastParent is the parent of the last fetched block. It is older still, so it is not in transit.
	lastParent BlockRef
}

// listMissingBlocks returns the certified blocks that this validator needs to propose, vote and deliver.
// They are fetched in parallel, because a round trip can take longer than the block interval.
func (m *Machine) listMissingBlocks() (refs []BlockRef) {
	addBlock := func(ref BlockRef) {
		if _, found := m.findParentPayload(ref); !found && !slices.Contains(refs, ref) {
			refs = append(refs, ref)
		}
	}
	addBlock(m.notarized.BlockRef)
	addBlock(m.finalized.BlockRef) // Its seed names the next leaders, also if a segment has delivered it.
	if ref := m.delivery.missingBlock; ref.Height >= m.delivery.lowestRetainedHeight {
		addBlock(ref)
	}
	for view := subtractOrZero(m.notarized.View, retainedViews); view < m.notarized.View; view++ {
		if notarization := m.getCertificate(Notarize, view); notarization != nil && notarization.Height > m.delivery.queuedHeight {
			addBlock(notarization.BlockRef)
		}
	}
	if r := m.rounds[m.getBaseView()+1]; r != nil && len(r.candidates) > 0 && m.isNotarized(r.candidates[0].Header.Parent) {
		addBlock(r.candidates[0].Header.Parent)
	}
	return refs
}

func (m *Machine) fetchMissing() {
	var attempts []fetchAttempt
	for _, ref := range m.listMissingBlocks() {
		attempt := fetchAttempt{ref: ref, retryAt: m.now + fetchDelay}
		if index := m.fetch.findAttempt(ref); index >= 0 {
			attempt = m.fetch.attempts[index]
		} else if ref == m.fetch.lastParent {
			attempt.retryAt = m.now
		}
		if attempt.retryAt <= m.now {
			attempt.fanout = min(attempt.fanout+1, maxFetchFanout)
			attempt.retryAt = m.now + min(fetchDelay<<attempt.fanout, retryInterval)
			m.sendRequests(attempt)
		}
		m.wakeAt(attempt.retryAt)
		attempts = append(attempts, attempt)
	}
	m.fetch.attempts = attempts
}

func (f *fetchState) findAttempt(ref BlockRef) int {
	return slices.IndexFunc(f.attempts, func(attempt fetchAttempt) bool { return attempt.ref == ref })
}

// sendRequests prefers the signers of the highest notarization. The last request of a full fanout
// goes to any peer, because the signers may have failed since.
func (m *Machine) sendRequests(attempt fetchAttempt) {
	signers := m.notarized.Votes.ListSigners()
	for index := range attempt.fanout {
		m.sendToRandomPeer(&BlockRequest{attempt.ref}, func(peer quorum.ValidatorIndex) bool {
			return index == maxFetchFanout-1 || (slices.Contains(signers, peer) && !m.peers[peer].isDisconnected)
		})
	}
}

// handleFetchedBlock accepts a block only if its digest is one that a certificate covers.
func (m *Machine) handleFetchedBlock(block *Block) {
	if ref := block.Header.ComputeRef(); m.fetch.findAttempt(ref) >= 0 || m.isNotarized(ref) {
		m.fetch.lastParent = block.Header.Parent
		m.logBlock(ref, block)
		m.observeCertifiedBlock(ref)
	}
}

func (m *Machine) serveBlock(from quorum.ValidatorIndex, request *BlockRequest) {
	m.reserveSuspendedUntil = m.now + reserveSuspension
	if block := m.blocks[request.Ref]; block != nil && m.reserveReply(from, len(block.Payload)) {
		m.emit(Send{from, block})
	}
}
