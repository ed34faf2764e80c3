package observer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// backfillWindow bounds the old bodies of one branch behind which a new block can queue on a peer's connection.
const backfillWindow = 8

// bodyQueue lists blocks whose bodies were missing, lowest first. They are fetched from the end, because
// a reorg is likeliest to make the highest unobtainable.
type bodyQueue struct{ nodes []*headertree.Node }

// listNeeded returns the highest backfillWindow nodes for which isNeeded holds, and forgets the others above them.
func (q *bodyQueue) listNeeded(isNeeded func(*headertree.Node) bool) (needed []*headertree.Node) {
	count := len(q.nodes)
	for ; count > 0 && len(needed) < backfillWindow; count-- {
		if isNeeded(q.nodes[count-1]) {
			needed = append(needed, q.nodes[count-1])
		}
	}
	q.nodes = append(q.nodes[:count], needed...)
	slices.Reverse(q.nodes[count:])
	return needed
}

// pinnedBodies tracks the retained bodies of the pinned chain that the store lacks, as after a snapshot.
type pinnedBodies struct {
	missing bodyQueue
	// checkedPin is the end of the chain that missing covers, or nil.
	checkedPin *headertree.Node
}

// listHeights takes a binary search for each range, because the queue can hold a whole chain. Its heights must be distinct.
func (q *bodyQueue) listHeights() (heights gaps.Set) {
	for nodes := q.nodes; len(nodes) > 0; {
		first := nodes[0].Height()
		count := sort.Search(len(nodes), func(index int) bool { return nodes[index].Height() != first+bitcoin.Height(index) })
		heights = append(heights, gaps.Range{First: protocol.Height(first), Last: protocol.Height(nodes[count-1].Height())})
		nodes = nodes[count:]
	}
	return heights
}

// HoldsPinnedBodies reports whether the store has every body of the chain of pinHash that pruning would keep.
func (o *Observer) HoldsPinnedBodies(pinHash chainhash.Hash) bool {
	pin := o.Headers().Get(pinHash)
	return pin != nil && len(o.listMissingBodies(pin)) == 0
}

// ListMissingPinnedBodies returns the height up to which this node retains no body of the chain of pin, and the
// external heights above it whose bodies it may lack.
func (o *Observer) ListMissingPinnedBodies(pin bitcoin.BlockRef) (prunedHeight bitcoin.Height, missing gaps.Set) {
	node := o.Headers().Get(pin.Hash)
	if node == nil {
		return 0, missing.AddRange(gaps.Range{First: 1, Last: protocol.Height(pin.Height)})
	}
	return o.findRequiredHorizon(node).Height(), o.listMissingBodies(node)
}

func (o *Observer) listMissingBodies(pin *headertree.Node) gaps.Set {
	horizon := o.findRequiredHorizon(pin)
	isNeeded := func(node *headertree.Node) bool {
		return node.Height() > horizon.Height() && !o.store.HasBody(node.Hash()) && pin.Contains(node)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	fork := headertree.FindFork(cmp.Or(o.pinned.checkedPin, horizon), pin)
	queued := o.pinned.missing.nodes
	o.pinned.missing.nodes = queued[:sort.Search(len(queued), func(index int) bool { return queued[index].Height() > fork.Height() })]
	for _, node := range headertree.ListPath(pin.Ancestor(max(fork.Height(), horizon.Height())), pin) {
		if isNeeded(node) {
			o.pinned.missing.nodes = append(o.pinned.missing.nodes, node)
		}
	}
	o.pinned.checkedPin = pin
	o.pinned.missing.listNeeded(isNeeded) // This forgets the bodies that have arrived.
	return o.pinned.missing.listHeights()
}

// SetGivenUpBodies takes the external heights of the pinned bodies that the operator has given up. The requests for them continue.
func (o *Observer) SetGivenUpBodies(heights gaps.Set) { o.givenUpBodies.Store(heights) }

// ExpectsPinnedBody reports whether a missing body at height of a pinned chain is one that this node retains and waits for.
func (o *Observer) ExpectsPinnedBody(height bitcoin.Height) bool {
	o.mutex.Lock()
	executedPin := o.Headers().Get(o.scheduler.executedPinHash)
	o.mutex.Unlock()
	isGivenUp := o.givenUpBodies.Load().CheckStored(protocol.Height(height), protocol.Height(height)) != nil
	return !isGivenUp && (executedPin == nil || height > o.findRequiredHorizon(executedPin).Height())
}

// BackfillPinnedBodies requests the bodies that HoldsPinnedBodies misses, from external peers and validators.
// It does not block. The request expires after prefetchLifetime.
func (o *Observer) BackfillPinnedBodies(pinHash chainhash.Hash) error {
	if !o.HoldsPinnedBodies(pinHash) {
		// The pin moves, so the genesis block names this branch.
		o.updateScheduler(func(s *scheduler) { s.addBackfilledBranch(s.headers.Genesis().Hash(), &o.pinned.missing, time.Now()) })
	}
	return o.store.Sync()
}

// StoreOrphanedBranch restores the missing or damaged bodies and headers from tipHash down to forkHash,
// exclusive, apart from those that are on the chain of pinHash again. If no validator delivers
// a body, it returns errkind.ErrUnavailable, and asks the external peers in the background.
func (o *Observer) StoreOrphanedBranch(ctx context.Context, tipHash, forkHash, pinHash chainhash.Hash) error {
	pin, err := o.getPinHeader(pinHash)
	var headers []wire.BlockHeader
	for hash := tipHash; err == nil && hash != forkHash; {
		if ctx.Err() != nil {
			return errkind.Unavailablef("the verification of body %s was canceled", hash)
		}
		var header wire.BlockHeader
		node := o.Headers().Get(hash)
		if node != nil && pin.Contains(node) {
			break
		}
		if header, err = o.storeBody(ctx, hash); errors.Is(err, errkind.ErrUnavailable) {
			o.updateScheduler(func(s *scheduler) { s.requestOrphanedBodies(hash, pin, time.Now()) })
		}
		headers, hash = append(headers, header), header.PrevBlock
	}
	if err == nil {
		slices.Reverse(headers)
		err = o.AddCertifiedHeaders(headers)
	}
	return cmp.Or(o.store.Sync(), err)
}

// storeBody needs no header: a snapshot skips the pin proofs that carry those of orphaned pins.
func (o *Observer) storeBody(ctx context.Context, hash chainhash.Hash) (header wire.BlockHeader, err error) {
	raw, err := o.GetRawBlock(hash)
	if errors.Is(err, errkind.ErrUnavailable) {
		if raw, err = o.config.FetchFromValidators(ctx, hash); err != nil || VerifyRawBlock(hash, raw) != nil {
			return header, errkind.Unavailablef("no validator delivered body %s", hash)
		}
		err = o.store.PutBody(hash, raw)
	}
	if err == nil {
		err = header.Deserialize(bytes.NewReader(raw))
	}
	return header, err
}

// requestOrphanedBodies requests the body of hash and those of its ancestors that are not on the chain of pin.
func (s *scheduler) requestOrphanedBodies(hash chainhash.Hash, pin *headertree.Node, now time.Time) {
	var missing bodyQueue
	if tip := s.headers.Get(hash); tip != nil { // Otherwise planStep follows the parent hashes of the bodies.
		missing.nodes = headertree.ListPath(headertree.FindFork(tip, pin), tip)
	}
	s.addBackfilledBranch(hash, &missing, now)
}

func (s *scheduler) addBackfilledBranch(hash chainhash.Hash, missing *bodyQueue, now time.Time) {
	s.addExpiringBranch(backfilled, hash, now).missing = missing
}
