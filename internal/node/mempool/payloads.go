package mempool

import (
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/protocol"
)

// maxTrackedPayloads bounds the proposals, and separately the finalized payloads, that await execution.
const maxTrackedPayloads = 64

// maxUnexecutedBlocks is the number of finalized blocks that may await execution without forming a backlog.
const maxUnexecutedBlocks = 1

// payloadTracker holds the payloads above the executed height, in order of arrival.
type payloadTracker struct {
	proposals, finalized            []*protocol.SealedPayload
	executedHeight, finalizedHeight protocol.Height
	// fingerprintsByHash has those of the transactions of each payload, which is read up to six times while it is tracked.
	fingerprintsByHash map[common.Hash][]uint64
}

// ObservePayload records a payload that this validator has built or verified.
func (p *Pool) ObservePayload(payload *protocol.SealedPayload) {
	fingerprints := p.table.computeFingerprints(payload.Transactions)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if payload.Height > p.payloads.finalizedHeight {
		p.payloads.fingerprintsByHash[payload.Hash] = fingerprints
		p.markOrdered(payload)
		if p.payloads.findPayload(payload.Hash) == nil {
			p.payloads.proposals = append(p.payloads.proposals, payload)
		}
		p.payloads.prunePayloads()
	}
}

// FinalizePayload records a finalized payload. Calls are in height order.
func (p *Pool) FinalizePayload(payload *protocol.SealedPayload) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.markOrdered(payload)
	p.payloads.finalized = append(p.payloads.finalized, payload)
	p.payloads.finalizedHeight = max(p.payloads.finalizedHeight, payload.Height)
	p.payloads.prunePayloads()
	p.backlogHeight.Store(uint64(max(payload.Height, maxUnexecutedBlocks) - maxUnexecutedBlocks))
}

// GetFinalizedHeight returns that of the last finalized payload.
func (p *Pool) GetFinalizedHeight() protocol.Height {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.payloads.finalizedHeight
}

// HasBacklog implements Load.
func (p *Pool) HasBacklog() bool {
	return uint64(p.environment.Chain.Head().Load().Height()) < p.backlogHeight.Load()
}

// listFingerprints returns those of the transactions of payload.
func (p *Pool) listFingerprints(payload *protocol.SealedPayload) []uint64 {
	fingerprints, isKnown := p.payloads.fingerprintsByHash[payload.Hash]
	if !isKnown {
		fingerprints = p.table.computeFingerprints(payload.Transactions)
		p.payloads.fingerprintsByHash[payload.Hash] = fingerprints
	}
	return fingerprints
}

func (p *Pool) markOrdered(payload *protocol.SealedPayload) {
	for _, fingerprint := range p.listFingerprints(payload) {
		if e := p.table.entryByFingerprint[fingerprint]; e != nil {
			e.orderedHeight = max(e.orderedHeight, payload.Height)
			rank := e.rank
			rank.isOrdered = p.isOrdered(e)
			e.setRank(rank)
		}
	}
}

// IsBehind reports whether the payloads between the head and networkHeight may hold more than a window of work.
// It counts a block interval for each one, unless it knows that one to be empty.
func (p *Pool) IsBehind(networkHeight protocol.Height) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maxHeight := p.payloads.executedHeight + p.capacity.CountWindowBlocks()
	for _, payload := range p.payloads.finalized {
		if len(payload.Transactions) == 0 && payload.Height <= networkHeight {
			maxHeight++
		}
	}
	return networkHeight > maxHeight
}

// DiscardProposals follows a change of leader, which may abandon the unfinalized proposals. Their transactions wait again.
// If an executable submission has waited for a window, the change ends an outage.
func (p *Pool) DiscardProposals() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if wait, weight := p.measureExecutableBacklog(); wait >= p.capacity.Window && !p.congestion.showsOverload(p.capacity.Window) {
		p.congestion.drain.startRecovery(wait, p.local.weight+weight) // The executable submissions may double.
		p.followsOutage.Store(true)
	}
	p.saturation.StartTerm(p.payloads.getKnownHeight())
	p.resetOrderedHeights()
}

// measureExecutableBacklog covers the submissions that continue their senders' executed nonces. A sender waits from its last
// progress on, or from the arrival of its next nonce, so the time behind a gap does not count.
func (p *Pool) measureExecutableBacklog() (longestWait time.Duration, weight int) {
	now, head := p.config.Now(), p.head.Load()
	for _, a := range p.table.accounts {
		if len(a.submissions) == 0 {
			continue
		}
		chain := a.startChain(a.Nonce, head)
		if first := chain.entry; first != nil && first.submission != nil && !chain.isRestricted {
			longestWait = max(longestWait, min(now.Sub(first.submission.admittedAt), now.Sub(a.advancedAt)))
		}
		for ; chain.entry != nil && !chain.isRestricted; chain.advance() {
			if chain.entry.submission != nil {
				weight += ComputeWeight(chain.entry.Raw)
			}
		}
	}
	return longestWait, weight
}

func (p *Pool) resetOrderedHeights() {
	for e := range p.table.iterateEntries() {
		e.wasDeferred = false
		if e.orderedHeight > p.payloads.finalizedHeight {
			e.orderedHeight = 0
		}
	}
}

// IsOrdered reports whether raw is pooled, and an unexecuted payload holds it.
func (p *Pool) IsOrdered(raw []byte) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	e := p.table.findEncoding(raw)
	return e != nil && p.isOrdered(e)
}

func (p *Pool) isOrdered(e *Entry) bool { return e.orderedHeight > p.payloads.executedHeight }

// findUnorderedNonce returns the first nonce of a that no unexecuted payload holds.
func (p *Pool) findUnorderedNonce(a *account) uint64 {
	return a.skipNonces(p.isOrdered)
}

// skipNonces returns the first nonce of a that has no entry for which isSkipped is true.
func (a *account) skipNonces(isSkipped func(*Entry) bool) uint64 {
	nonce := a.Nonce
	for _, oldest := range a.entries {
		for e := range oldest.iterateVariants {
			if e.nonce == nonce && isSkipped(e) {
				nonce++
				break
			}
		}
		if nonce <= oldest.nonce {
			break
		}
	}
	return nonce
}

func (t *payloadTracker) dropProposals() { t.proposals = nil }

// getKnownHeight returns the highest height of a payload or block.
func (t *payloadTracker) getKnownHeight() protocol.Height {
	height := t.finalizedHeight
	for _, payload := range t.proposals {
		height = max(height, payload.Height)
	}
	return height
}

func (t *payloadTracker) setExecutedHeight(height protocol.Height) {
	t.executedHeight, t.finalizedHeight = height, max(t.finalizedHeight, height)
	t.prunePayloads()
}

func (t *payloadTracker) findPayload(hash common.Hash) *protocol.SealedPayload {
	for _, payloads := range [][]*protocol.SealedPayload{t.proposals, t.finalized} {
		if index := slices.IndexFunc(payloads, func(payload *protocol.SealedPayload) bool { return payload.Hash == hash }); index >= 0 {
			return payloads[index]
		}
	}
	return nil
}

// prunePayloads drops executed payloads, decided proposals, and the oldest beyond the limit.
func (t *payloadTracker) prunePayloads() {
	prune := func(payloads []*protocol.SealedPayload, decidedHeight protocol.Height) []*protocol.SealedPayload {
		payloads = slices.DeleteFunc(payloads, func(payload *protocol.SealedPayload) bool { return payload.Height <= decidedHeight })
		return slices.Delete(payloads, 0, max(len(payloads)-maxTrackedPayloads, 0))
	}
	t.proposals, t.finalized = prune(t.proposals, t.finalizedHeight), prune(t.finalized, t.executedHeight)
	maps.DeleteFunc(t.fingerprintsByHash, func(hash common.Hash, _ []uint64) bool { return t.findPayload(hash) == nil })
}
