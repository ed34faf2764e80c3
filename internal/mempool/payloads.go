package mempool

import (
	"hash/maphash"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/execution"
	"github.com/pinchain/pinchain/internal/protocol"
)

// maxTrackedPayloads bounds the proposals, and separately the finalized payloads, that await
// execution. With more finalized ones, execution counts as behind whatever their gas.
const maxTrackedPayloads = 32

// fingerprint identifies a raw transaction much faster than its Keccak hash. Its key is secret, and
// a collision would only delay a transaction.
type fingerprint uint64

type trackedPayload struct {
	*protocol.SealedPayload
	fingerprints []fingerprint
	isFinalized  bool
}

type finalizedGas struct {
	height protocol.Height
	gas    uint64
}

// occurrenceCount is the number of tracked payloads of each kind that hold a transaction.
type occurrenceCount struct{ proposed, finalized int }

// payloadTracker holds the payloads above the executed height.
type payloadTracker struct {
	seed maphash.Seed
	// maxBacklogGas is the unexecuted gas above which execution is behind.
	maxBacklogGas uint64

	// payloads is in order of arrival.
	payloads []*trackedPayload
	// occurrences counts each transaction in payloads.
	occurrences map[fingerprint]occurrenceCount
	// recentGas covers the latest finalized payloads, executed or not, by height modulo its length.
	recentGas [maxTrackedPayloads]finalizedGas

	executedHeight, finalizedHeight, proposedHeight protocol.Height
	// isExecutionBehind means that this node's unexecuted payloads exceed maxBacklogGas.
	isExecutionBehind bool
	// isExecutionFarBehind means more than maxTrackedPayloads blocks. It may be read without the pool's mutex.
	isExecutionFarBehind atomic.Bool
}

func newPayloadTracker(maxBacklogGas uint64) *payloadTracker {
	return &payloadTracker{seed: maphash.MakeSeed(), maxBacklogGas: maxBacklogGas, occurrences: make(map[fingerprint]occurrenceCount)}
}

// computeFingerprint is the only method that needs no lock.
func (t *payloadTracker) computeFingerprint(raw []byte) fingerprint {
	return fingerprint(maphash.Bytes(t.seed, raw))
}

func (t *payloadTracker) containsTransaction(key fingerprint) bool {
	return t.occurrences[key] != occurrenceCount{}
}

// countOccurrences adds delta for each transaction of payload.
func (t *payloadTracker) countOccurrences(payload *trackedPayload, delta int) {
	for _, key := range payload.fingerprints {
		count := t.occurrences[key]
		if payload.isFinalized {
			count.finalized += delta
		} else {
			count.proposed += delta
		}
		if count == (occurrenceCount{}) {
			delete(t.occurrences, key)
		} else {
			t.occurrences[key] = count
		}
	}
}

func (t *payloadTracker) addProposal(payload *protocol.SealedPayload) {
	if payload.Height > t.finalizedHeight {
		t.trackPayload(payload)
		t.prunePayloads()
	}
}

func (t *payloadTracker) addFinalized(payload *protocol.SealedPayload) {
	t.finalizedHeight = max(t.finalizedHeight, payload.Height)
	tracked := t.trackPayload(payload)
	t.recentGas[payload.Height%maxTrackedPayloads] = finalizedGas{payload.Height, t.sumNewGas(tracked)}
	t.countOccurrences(tracked, -1)
	tracked.isFinalized = true
	t.countOccurrences(tracked, 1)
	t.prunePayloads()
}

// sumNewGas sums the gas limits of the transactions of payload that no tracked finalized payload holds.
// A repeated transaction is executed at most once, so it must not make honest leaders wait twice.
func (t *payloadTracker) sumNewGas(payload *trackedPayload) (sum uint64) {
	for index, raw := range payload.Transactions {
		if gas, err := execution.ReadGasLimit(raw); err == nil && t.occurrences[payload.fingerprints[index]].finalized == 0 {
			sum += gas
		}
	}
	return sum
}

func (t *payloadTracker) setExecutedHeight(height protocol.Height) {
	t.executedHeight, t.finalizedHeight = height, max(t.finalizedHeight, height)
	t.prunePayloads()
}

func (t *payloadTracker) findPayload(hash common.Hash) *trackedPayload {
	for _, tracked := range t.payloads {
		if tracked.Hash == hash {
			return tracked
		}
	}
	return nil
}

func (t *payloadTracker) trackPayload(payload *protocol.SealedPayload) *trackedPayload {
	if known := t.findPayload(payload.Hash); known != nil {
		return known
	}
	tracked := &trackedPayload{SealedPayload: payload, fingerprints: make([]fingerprint, len(payload.Transactions))}
	for index, raw := range payload.Transactions {
		tracked.fingerprints[index] = t.computeFingerprint(raw)
	}
	t.countOccurrences(tracked, 1)
	t.payloads = append(t.payloads, tracked)
	t.proposedHeight = max(t.proposedHeight, payload.Height)
	return tracked
}

// prunePayloads drops executed payloads, proposals that lost, and the oldest beyond the limits.
// It ends every update.
func (t *payloadTracker) prunePayloads() {
	var proposalCount, finalizedCount int
	for index, tracked := range slices.Backward(t.payloads) {
		count, decidedHeight := &proposalCount, t.finalizedHeight
		if tracked.isFinalized {
			count, decidedHeight = &finalizedCount, t.executedHeight
		}
		if tracked.Height > decidedHeight && *count < maxTrackedPayloads {
			*count++
			continue
		}
		t.countOccurrences(tracked, -1)
		t.payloads = slices.Delete(t.payloads, index, index+1)
	}
	t.isExecutionBehind = t.exceedsBacklogLimit(t.executedHeight)
	t.isExecutionFarBehind.Store(t.finalizedHeight > t.executedHeight+maxTrackedPayloads)
}

// exceedsBacklogLimit sums the finalized payloads above executedHeight except the newest, which is
// unexecuted for a moment in normal operation. An unknown payload, as after a restart, counts as too much gas.
func (t *payloadTracker) exceedsBacklogLimit(executedHeight protocol.Height) bool {
	var backlogGas uint64
	for height := executedHeight + 1; height < t.finalizedHeight; height++ {
		recent := t.recentGas[height%maxTrackedPayloads]
		if backlogGas += recent.gas; recent.height != height || backlogGas > t.maxBacklogGas {
			return true
		}
	}
	return false
}

// isSaturated reports whether the newest finalized payload has nine tenths of the gas limit, or its parent
// is above executedHeight.
func (t *payloadTracker) isSaturated(executedHeight protocol.Height) bool {
	return t.recentGas[t.finalizedHeight%maxTrackedPayloads].gas >= t.maxBacklogGas/10*9 || max(t.finalizedHeight, 1)-1 > executedHeight
}

// listUnexecuted returns tip and its ancestors above the executed height, up to the first unknown one.
func (t *payloadTracker) listUnexecuted(tip *protocol.SealedPayload) (payloads []*trackedPayload, isComplete bool) {
	hash := tip.Hash
	for height := tip.Height; height > t.executedHeight; height-- {
		tracked := t.findPayload(hash)
		if tracked == nil {
			return payloads, false
		}
		payloads, hash = append(payloads, tracked), tracked.ParentHash
	}
	return payloads, true
}
