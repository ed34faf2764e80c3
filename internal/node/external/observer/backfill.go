package observer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// backfillWindow bounds the old bodies of one branch behind which a new block can queue on a peer's connection.
const backfillWindow = 8

// exhaustiveFetchCount is the number of failed calls of Config.FetchFromValidators, each of which asks
// up to 8 other validators, after which all have been asked. They take at least a minute.
const exhaustiveFetchCount = 40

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

// HoldsPinnedBodies reports whether the store has every body of the chain of pinHash that pruning would keep.
func (o *Observer) HoldsPinnedBodies(pinHash chainhash.Hash) bool {
	pin := o.Headers().Get(pinHash)
	if pin == nil {
		return false
	}
	horizon := o.findRequiredHorizon(pin)
	isNeeded := func(node *headertree.Node) bool {
		return node.Height() > horizon.Height() && !o.store.HasBody(node.Hash()) && pin.Contains(node)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	fork := headertree.FindFork(cmp.Or(o.pinned.checkedPin, horizon), pin)
	for _, node := range headertree.ListPath(pin.Ancestor(max(fork.Height(), horizon.Height())), pin) {
		if isNeeded(node) {
			o.pinned.missing.nodes = append(o.pinned.missing.nodes, node)
		}
	}
	o.pinned.checkedPin = pin
	return len(o.pinned.missing.listNeeded(isNeeded)) == 0
}

// ExpectsPinnedBody reports whether a missing body at height of a pinned chain is one that this node retains and may still obtain.
func (o *Observer) ExpectsPinnedBody(height bitcoin.Height) bool {
	o.mutex.Lock()
	executedPin := o.Headers().Get(o.scheduler.executedPinHash)
	o.mutex.Unlock()
	return executedPin == nil || height > o.findRequiredHorizon(executedPin).Height() && !o.IsPinnedBackfillBlocked()
}

// IsPinnedBackfillBlocked reports whether every external peer has pruned the highest body that HoldsPinnedBodies
// misses, and no validator has it either, as after an upgrade from a release that did not retain it. The requests continue.
func (o *Observer) IsPinnedBackfillBlocked() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	s, missing := o.scheduler, o.pinned.missing.nodes
	return len(missing) > 0 && s.isPrunedByAllPeers(missing[len(missing)-1]) && slices.ContainsFunc(s.branches, func(b *branch) bool {
		return b.missing == &o.pinned.missing && b.pipelines[len(b.pipelines)-1].failureCount >= exhaustiveFetchCount
	})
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
// a body, it returns errkind.ErrUnavailable, and asks the external peers in the background. Unless this is
// an archive node, the branch instead ends at such a body if only archive nodes retain it.
func (o *Observer) StoreOrphanedBranch(ctx context.Context, tipHeight bitcoin.Height, tipHash, forkHash, pinHash chainhash.Hash) error {
	pin, err := o.getPinHeader(pinHash)
	var headers []wire.BlockHeader
	for hash, height := tipHash, tipHeight; err == nil && hash != forkHash; height-- {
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
			if !o.config.Archive && height <= o.findGenesisHorizon(pin).Height() {
				return o.store.Sync()
			}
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
